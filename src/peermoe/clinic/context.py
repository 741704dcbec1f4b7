"""What the parts of a clinic share."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.package import PackageCodec
from peermoe.blobs.store import BlobStore
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.records import NetworkCreated
from peermoe.masking.primitives import KeyPair
from peermoe.model.layout import ModelLayout
from peermoe.runtime.tasks import TaskOwner, Worker


@dataclass(frozen=True)
class ClinicContext:
    name: str
    genesis: NetworkCreated
    layout: ModelLayout
    codec: UpdateCodec
    packages: PackageCodec
    tasks: TaskOwner
    # For passes over blobs: hashing, summing, applying steps.
    worker: Worker
    store: BlobStore
    exchange: BlobExchange
    link: CoordinatorLink
    environment: Environment
    # New in each process. It encrypts own contributions' seeds, and receives those of shared updates.
    key_pair: KeyPair


@contextlib.contextmanager
def report_refusal(link: CoordinatorLink) -> Iterator[None]:
    """Suppress a RefusalError, and report it as a problem."""
    try:
        yield
    except RefusalError as error:
        link.report_problem(error.code, str(error))
