"""What the records and snapshots of release 0.1.0 do not state, and the ledger has to derive."""

from collections.abc import Sequence
from typing import Protocol

import msgspec


class _Version(Protocol):
    number: int
    digest: str
    sequence: int
    round: int
    parent_digest: str | None


class LegacyIndex(msgspec.Struct):
    """`Version.round` cannot hold these, because an audit compares it with the snapshots of 0.1.0."""

    # False in a state that was just decoded from such a snapshot.
    is_derived: bool = False
    # round -> the sequence of the first rollback after it closed
    rollback_sequences: dict[int, int] = {}
    # Rounds with a rollback that such a snapshot dates neither before nor after their end.
    ambiguous_rounds: set[int] = set()
    # The clinics that had joined at the upgrade. None until then.
    clinics: set[str] | None = None

    @property
    def is_upgraded(self) -> bool:
        return self.clinics is not None

    def is_in_round(self, version: _Version, round_number: int) -> bool:
        """Return whether `version` existed when the round closed."""
        rollback_sequence = self.rollback_sequences.get(round_number, version.sequence + 1)
        return version.round <= round_number and version.sequence < rollback_sequence

    def add_ambiguous_rounds(self, ancestries: Sequence[Sequence[_Version]], open_round: int | None) -> None:
        """Only rollbacks change the digest without a `parent_digest`. A later merge proves an open round."""
        merged_sequences: dict[int, int] = {}
        for version in (version for ancestry in ancestries for version in ancestry if version.parent_digest):
            merged_sequences[version.round] = max(version.sequence, merged_sequences.get(version.round, 0))
        self.ambiguous_rounds.update(
            version.round
            for ancestry in ancestries
            for parent, version in zip([None, *ancestry], ancestry, strict=False)
            if version.parent_digest is None
            and (version.digest != parent.digest if parent else version.number > 0)
            and version.round != open_round
            and version.sequence > merged_sequences.get(version.round, 0)
        )
