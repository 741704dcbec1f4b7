"""Deliberate bugs, patched into every node whose PYTHONPATH has this directory. See ../bugs.py."""

import os
from collections.abc import Callable
from functools import partial, partialmethod
from typing import Any

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.author import Author
from peermoe.clinic.holder import Holder
from peermoe.clinic.latest import LatestChannel
from peermoe.coordinator.core import batches
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.sessions import Sessions
from peermoe.ledger.records import VersionRolledBack
from peermoe.ledger.state import LedgerState
from peermoe.masking.batches import is_batch_concealing
from peermoe.serving.versions import ServedVersion

CHUNK_BYTES = 32 << 10


def wrap_method(owner: type, name: str, wrapper: Callable[..., Any]) -> None:
    """Replace the method with `wrapper(self, original, ...)`."""
    setattr(owner, name, partialmethod(wrapper, getattr(owner, name)))


def is_affected(blob: Any) -> bool:
    """Select one blob in 16."""
    return compute_digest(blob)[0] == "0"


def inject_one_holder() -> None:
    """The second holder reports a contribution but does not keep it, so the ledger looks correct."""

    async def store_and_discard(self: Any, original: Any, connection: Any, request: Any) -> Any:
        result = await original(self, connection, request)
        if request.forward_count == 0:
            self._context.store.release_pins([blob.pin for blob in request.blobs if blob.pin.clinic])
        return result

    wrap_method(Holder, "_store_and_forward", store_and_discard)


def scale_masked_terms(factor: int) -> None:
    """The plans give one masked contribution in four another multiplier than its batch has in the ledger."""
    original = batches.create_batch_node

    def create_node(terms: Any, unit: float, *arguments: Any) -> Any:
        # At twice the unit, the multipliers' sum stays within its limit.
        multipliers = [term.multiplier * (factor if term.digest[0] < "4" else 1) // 2 + 1 for term in terms]
        if not is_batch_concealing([term.clinic for term in terms], multipliers):
            return original(terms, unit, *arguments)
        pairs = zip(terms, multipliers, strict=True)
        scaled = [msgspec.structs.replace(term, multiplier=multiplier) for term, multiplier in pairs]
        return original(scaled, 2 * unit, *arguments)

    batches.create_batch_node = create_node  # type: ignore[assignment]


def inject_double_merge() -> None:
    """Both roots add one contribution in 16 twice, so their digests agree and the ledger looks correct."""

    def add_twice(self: Any, original: Any, total: Any, terms: Any, *options: Any) -> None:
        original(self, total, [*terms, *(term for term in terms if is_affected(term[0]))], *options)

    wrap_method(UpdateCodec, "add_contributions", add_twice)
    scale_masked_terms(2)


def inject_lost_contribution() -> None:
    """Both roots leave out one contribution in 16, which the ledger still lists as merged."""

    def skip_terms(self: Any, original: Any, total: Any, terms: Any, *options: Any) -> None:
        original(self, total, [term for term in terms if not is_affected(term[0])], *options)

    wrap_method(UpdateCodec, "add_contributions", skip_terms)
    scale_masked_terms(0)


def inject_dropped_remainders(is_rollback: bool) -> None:
    """The record of a rollback's version, or of a split's, lacks its source's rounding error."""

    def append_record(self: Any, original: Any, record: Any) -> Any:
        is_split = not getattr(record, "contributions", True) and record.lineage != record.expert
        is_dropped = isinstance(record, VersionRolledBack) if is_rollback else is_split
        return original(
            self, msgspec.structs.replace(record, remainder_digest=None) if is_dropped else record
        )

    wrap_method(Outbox, "append_record", append_record)


def inject_old_disk() -> None:
    """A restarted clinic serves the version on its disk, whatever its minimum version."""

    async def read_from_disk(self: Any, original: Any, expert: int, min_version: int = 0) -> Any:
        cache, name = self._weights._files[expert]._directory, f"served-{expert}"
        if expert not in self.versions and not min_version and name in cache.list_names():
            lineage, version, digest, weights = msgspec.msgpack.decode(cache.read_file(name))
            return ServedVersion(lineage, version, digest, lambda: weights, {})
        served = await original(self, expert, min_version)
        if name not in cache.list_names():
            cache.write_file(name, msgspec.msgpack.encode((*served[:3], served.weights)))
        return served

    wrap_method(LatestChannel, "read_version", read_from_disk)


def inject_accepted_fork() -> None:
    """The ledger compares only the base's number, not its digest."""

    def check_number(self: Any, original: Any, lineage: int, base_version: int, base_digest: str) -> Any:
        base = self.versions[self.lineages[lineage].expert].get(base_version)
        return original(self, lineage, base_version, base.digest if base else base_digest)

    wrap_method(LedgerState, "check_base", check_number)


def inject_expert_bytes() -> None:
    """Authors also upload each contribution to the coordinator: the first half of a relay."""

    def upload_to_coordinator(self: Any, original: Any, submission: Any, blob: Any) -> Any:
        data = blob.offer.transfer.data
        if self._context.link.is_welcomed:
            for start in range(0, len(data), CHUNK_BYTES):
                self._context.link.connection.send_notification(bytes(data[start : start + CHUNK_BYTES]))
        return original(self, submission, blob)

    def accept_upload(self: Any, original: Any, connection: Any, body: bytes) -> None:
        if not isinstance(msgspec.msgpack.decode(body), bytes):
            original(self, connection, body)

    wrap_method(Author, "_add_submission", upload_to_coordinator)
    wrap_method(Sessions, "handle_notification", accept_upload)


INJECTORS = {
    "one-holder": inject_one_holder,
    "double-merge": inject_double_merge,
    "lost-contribution": inject_lost_contribution,
    "split-drops-remainder": partial(inject_dropped_remainders, is_rollback=False),
    "rollback-drops-remainder": partial(inject_dropped_remainders, is_rollback=True),
    "old-disk": inject_old_disk,
    "accepted-fork": inject_accepted_fork,
    "expert-bytes": inject_expert_bytes,
}
if bug_name := os.environ.get("PEERMOE_INJECTED_BUG"):
    try:
        INJECTORS[bug_name]()
    except AttributeError as error:
        # Python would only print an Exception from this module, and run the nodes without the bug.
        raise SystemExit(f"cannot inject {bug_name}: {error}") from error
