"""What the parts of a clinic share."""

from dataclasses import dataclass

from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.ledger.records import NetworkCreated
from peermoe.model.layout import ModelLayout
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.storage.blob_store import BlobStore
from peermoe.sync.codec import Encoding
from peermoe.sync.exchange import BlobExchange


@dataclass(frozen=True)
class ClinicContext:
    name: str
    genesis: NetworkCreated
    layout: ModelLayout
    encoding: Encoding
    tasks: TaskOwner
    # For passes over blobs: hashing, summing, applying steps.
    worker: Worker
    store: BlobStore
    exchange: BlobExchange
    link: CoordinatorLink

    @property
    def step_size(self) -> int:
        """The bytes of a contribution or a step."""
        return self.encoding.get_size(self.layout.expert.element_count)
