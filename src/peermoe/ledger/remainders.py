"""The ledger's state and rules for deferred remainders: merged work that a version's weights still lack."""

from collections.abc import Collection
from typing import Protocol

import msgspec

from peermoe.ledger.pending import Pending
from peermoe.ledger.records import RemainderSaved, VersionCommitted


class ParentVersion(Protocol):
    holders: tuple[str, ...]
    package_size: int
    remainder_digest: str | None
    remainder_size: int
    remainder_ids: tuple[str, ...]

    @property
    def blob_digest(self) -> str: ...


class HeldBlob(msgspec.Struct, gc=False):
    """A part or an input of a deferred remainder."""

    digest: str
    # 0 if the network's encoding implies it.
    size: int
    holders: tuple[str, ...]

    @property
    def blob_digest(self) -> str:
        return self.digest

    @property
    def remainder_digest(self) -> None:
        """Unlike a version, it is held without a second blob."""


class MergeInputs(msgspec.Struct, kw_only=True):
    """The remainder is parent + contributions + `added_digests` - package - rounding remainder."""

    version: int
    round: int
    parent_digest: str
    contributions: dict[str, Pending]
    coefficients: list[float]
    added_digests: list[str]
    package_digest: str
    remainder_digest: str


class DeferredRemainder(msgspec.Struct):
    """It has either `inputs`, or once it is saved a lead. Its value is the sum of the lead and the tail."""

    inputs: MergeInputs | None = None
    lead_digest: str | None = None
    tail_digest: str | None = None

    def list_digests(self) -> list[str]:
        if inputs := self.inputs:
            return [
                inputs.parent_digest,
                *inputs.added_digests,
                inputs.package_digest,
                inputs.remainder_digest,
            ]
        return list(filter(None, (self.lead_digest, self.tail_digest)))

    def needs_blob(self, blob_id: str) -> bool:
        """`blob_id` is a contribution's id, or any other blob's digest."""
        return blob_id in self.list_digests() or blob_id in (self.inputs.contributions if self.inputs else ())


class RemainderIndex(msgspec.Struct):
    """One expert's deferred remainders."""

    # The id is the number of the merge's version, with the suffix "-parent" for its parent's rounding error.
    by_id: dict[str, DeferredRemainder] = {}
    blobs: dict[str, HeldBlob] = {}

    def describe_violation(self, record: VersionCommitted, parent: ParentVersion) -> str:
        """Return the rule that `record` breaks, or an empty string."""
        added_ids = record.added_remainder_ids
        saved_ids = {key for key in parent.remainder_ids if self.by_id[key].lead_digest}
        if len(saved_ids.intersection(added_ids)) != len(added_ids):
            return "an added remainder is not saved and missing from the parent"
        if not record.defers_remainder and any(self.by_id[key].tail_digest for key in added_ids):
            return "an added remainder's tail is dropped"
        if changes_remainders(record) and not (record.contributions and record.remainder_digest):
            return "only a merge under a lossy encoding has remainders"
        return ""

    def apply_merge(
        self, record: VersionCommitted, parent: ParentVersion, merged: list[Pending], round_number: int
    ) -> tuple[str, ...]:
        """Return the `remainder_ids` of the new version."""
        added = [digest for key in record.added_remainder_ids for digest in self.by_id[key].list_digests()]
        deferred = {}
        if parent.remainder_digest:
            digest = self._add_blob(parent.remainder_digest, parent.remainder_size, parent.holders)
            if record.defers_parent_remainder:
                deferred[f"{record.version}-parent"] = DeferredRemainder(lead_digest=digest)
            else:
                added.insert(0, digest)
        if record.defers_remainder and record.remainder_digest:
            inputs = MergeInputs(
                version=record.version,
                round=round_number,
                parent_digest=self._add_blob(parent.blob_digest, parent.package_size, parent.holders),
                contributions={pending.record.contribution_id: pending for pending in merged},
                coefficients=[entry.coefficient for entry in record.contributions],
                added_digests=added,
                package_digest=self._add_blob(record.blob_digest, record.package_size, record.holders),
                remainder_digest=self._add_blob(
                    record.remainder_digest, record.remainder_size, record.holders
                ),
            )
            deferred[str(record.version)] = DeferredRemainder(inputs)
        self.by_id |= deferred
        return *(key for key in parent.remainder_ids if key not in record.added_remainder_ids), *deferred

    def replace_inputs(self, record: RemainderSaved) -> None:
        self.by_id[str(record.version)] = DeferredRemainder(
            lead_digest=self._add_blob(record.lead_digest, record.lead_size, record.holders),
            tail_digest=self._add_blob(record.tail_digest, record.tail_size, record.holders),
        )

    def list_inputs(self) -> list[MergeInputs]:
        return [remainder.inputs for remainder in self.by_id.values() if remainder.inputs]

    def find_inputs(self, version: int) -> MergeInputs | None:
        """Return the inputs of the merge that made `version`, while its remainder is to be computed."""
        remainder = self.by_id.get(str(version))
        return remainder.inputs if remainder else None

    def find_contribution(self, contribution_id: str) -> Pending | None:
        for remainder in reversed(self.by_id.values()):
            if remainder.inputs and (pending := remainder.inputs.contributions.get(contribution_id)):
                return pending
        return None

    def prune_remainders(self, used_ids: Collection[str]) -> None:
        self.by_id = {key: remainder for key, remainder in self.by_id.items() if key in used_ids}
        digests = {digest for remainder in self.by_id.values() for digest in remainder.list_digests()}
        self.blobs = {digest: blob for digest, blob in self.blobs.items() if digest in digests}

    def _add_blob(self, digest: str, size: int, holders: tuple[str, ...]) -> str:
        self.blobs[digest] = HeldBlob(digest, size, holders)
        return digest


def changes_remainders(record: VersionCommitted) -> bool:
    return bool(record.added_remainder_ids) or record.defers_remainder or record.defers_parent_remainder
