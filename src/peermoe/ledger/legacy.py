"""What the records and snapshots of earlier releases do not state, and the ledger has to derive."""

from collections.abc import Sequence
from typing import Protocol

import msgspec

from peermoe.ledger.blobs import BlobTable, MergeInputs, Remainder
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import RemainderHoldersChanged, RemainderSaved, VersionCommitted


class _Version(Protocol):
    number: int
    digest: str
    sequence: int
    round: int
    parent_digest: str | None
    holders: tuple[str, ...]
    package_digest: str | None
    package_size: int
    remainder_digest: str | None
    remainder_size: int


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


def replay_merge(
    tables: dict[int, BlobTable], record: VersionCommitted, parent: _Version, merged: list[Pending]
) -> tuple[str, ...]:
    """Return the id of the remainder that a merge of release 0.2 has left to be computed, if any."""
    if not (record.added_remainder_ids or record.defers_remainder or record.defers_parent_remainder):
        return ()
    table = tables.setdefault(record.expert, BlobTable())
    added = [digest for key in record.added_remainder_ids for digest in table.remainders[key].list_digests()]
    if parent.remainder_digest:
        digest = table.set_blob(parent.remainder_digest, parent.remainder_size, parent.holders)
        added = added if record.defers_parent_remainder else [digest, *added]
    if not (record.defers_remainder and record.remainder_digest):
        return ()
    inputs = MergeInputs(
        parent_digest=table.set_blob(
            parent.package_digest or parent.digest, parent.package_size, parent.holders
        ),
        contributions={pending.record.contribution_id: pending for pending in merged},
        coefficients=[entry.coefficient for entry in record.contributions],
        added_digests=added,
        package_digest=table.set_blob(record.blob_digest, record.package_size, record.holders),
        remainder_digest=table.set_blob(record.remainder_digest, record.remainder_size, record.holders),
    )
    table.remainders[str(record.version)] = Remainder(inputs)
    return (str(record.version),)


def replay_remainder(table: BlobTable, record: RemainderSaved | RemainderHoldersChanged) -> bool:
    """Return False, and change nothing, if `table` lacks the record's subject."""
    if isinstance(record, RemainderHoldersChanged):
        if blob := table.blobs.get(record.digest):
            blob.holders = record.holders
        return blob is not None
    if not (remainder := table.remainders.get(str(record.version))) or not remainder.inputs:
        return False
    remainder.inputs = None
    remainder.lead_digest = table.set_blob(record.lead_digest, record.lead_size, record.holders)
    remainder.tail_digest = table.set_blob(record.tail_digest, record.tail_size, record.holders)
    return True
