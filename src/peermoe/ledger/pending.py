"""A contribution that peers must hold."""

import msgspec

from peermoe.blobs.merge_rule import MergeInput
from peermoe.ledger.records import ContributionSaved


class Pending(msgspec.Struct, gc=False):
    """A saved contribution that is unmerged, or is an input of a remainder that release 0.2 has left."""

    record: ContributionSaved
    sequence: int
    holders: tuple[str, ...]
    base_merge_count: int

    def build_merge_input(self, head_merge_count: int) -> MergeInput:
        record, staleness = self.record, head_merge_count - self.base_merge_count
        return MergeInput(record.clinic, record.example_count, record.norm, staleness, record.is_external)
