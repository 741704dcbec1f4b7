"""A contribution that peers must hold."""

from collections.abc import Mapping

import msgspec

from peermoe.blobs.merge_rule import MergeInput
from peermoe.ledger.records import ContributionSaved, Masking
from peermoe.model.aggregation import SHARE_COUNT


class Pending(msgspec.Struct, gc=False, omit_defaults=True):
    """A saved contribution that is unmerged, or is an input of a remainder that release 0.2 has left."""

    record: ContributionSaved
    sequence: int
    holders: tuple[str, ...]
    base_merge_count: int
    # The sequence of the record that has sealed it, or 0.
    batch: int = 0
    # Each clinic that has been assigned a key share since the save, with the share's index.
    later_key_holders: tuple[tuple[str, int], ...] = ()
    # Each domain that a key holder has left since the save, with the index of that holder's share.
    former_domains: tuple[tuple[str, int], ...] = ()

    @property
    def masking(self) -> Masking:
        assert self.record.masking
        return self.record.masking

    def list_share_indices(self) -> dict[str, int]:
        """Return the index of the key share of each clinic that may ever have received one."""
        indices = {name: position % SHARE_COUNT for position, name in enumerate(self.masking.key_holders)}
        return indices | dict(self.later_key_holders)

    def record_former_domains(self, domains: Mapping[str, str]) -> None:
        """`domains` maps each clinic that has been moved or revoked to the domain that it has left."""
        if self.record.masking:
            shares = [
                (domains[name], index) for name, index in self.list_share_indices().items() if name in domains
            ]
            self.former_domains = tuple(dict.fromkeys([*self.former_domains, *shares]))

    def list_possible_keepers(self) -> list[str]:
        """Return the clinics that may have its seeds, if it is masked."""
        return [self.record.clinic, *self.list_share_indices()] if self.record.masking else []

    def build_merge_input(self, head_merge_count: int) -> MergeInput:
        record, staleness = self.record, head_merge_count - self.base_merge_count
        return MergeInput(record.clinic, record.example_count, record.norm, staleness, record.is_external)
