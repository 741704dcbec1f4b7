"""Finds the save of an API delta in the ledger's history, by the keys of the coordinator's index.

Versions with one digest are one base, unless a rollback lies between their numbers: a rollback republishes
the weights without the delta, which can then count again. Every rollback starts with the root lineage.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from peermoe.errors import RefusalError
from peermoe.ledger.models import get_founding_model
from peermoe.ledger.records import (
    ContributionLost,
    ContributionSaved,
    NodeRevoked,
    Record,
    VersionCommitted,
    VersionRolledBack,
    format_contribution_id,
    format_delta_key,
)
from peermoe.ledger.state import LedgerState

NumberedRecords = Sequence[tuple[int, Record]]
# Returns every record with the key, oldest first. The answer is complete up to the given sequence.
RecordLookup = Callable[[str, int], NumberedRecords]


class History:
    """The committed records by lookup key. This class has none, so it refuses every lookup."""

    def find_records(self, key: str, max_sequence: int) -> tuple[NumberedRecords, bool]:
        """Return the records with `key`, and whether those are all up to `max_sequence`."""
        return [], False

    def list_records(self, key: str, max_sequence: int) -> NumberedRecords:
        found, is_complete = self.find_records(key, max_sequence)
        if not is_complete:
            raise create_incomplete_error()
        return found

    def lookup_identity(self, key: str, max_sequence: int) -> tuple[int, ContributionSaved] | None:
        found, is_complete = self.find_records(key, max_sequence)
        for sequence, record in found:
            assert isinstance(record, ContributionSaved)
            return sequence, record
        if not is_complete:
            raise create_incomplete_error()
        return None


def create_incomplete_error() -> RefusalError:
    return RefusalError("catching_up", "the coordinator is still copying this part of the ledger's history")


class DeltaSave(NamedTuple):
    sequence: int
    record: ContributionSaved
    # Retired with its author or lost, so that another clinic may save the delta.
    is_revoked: bool = False


def list_lookup_keys(record: Record) -> list[str]:
    """Each key has the form of a contribution's identity."""
    match record:
        case ContributionSaved():
            return record.list_lookup_keys()
        case VersionCommitted() | VersionRolledBack() if record.expert >= 0:
            keys = [_format_version_key(record.expert, record.version)]
            if isinstance(record, VersionRolledBack) and _withdraws_bases(record):
                keys.append(_format_rollback_key(record.expert))
            # This includes every merge of release 0.1.0, which had no packages.
            if isinstance(record, VersionCommitted) and record.package_digest is None:
                keys.append(format_digest_key(record.expert, record.digest))
            return keys
        case ContributionLost():
            return [_format_revocation_key(record.contribution_id)]
        case NodeRevoked():
            return list(map(_format_revocation_key, record.retired_contributions))
    return []


def _withdraws_bases(record: VersionRolledBack) -> bool:
    return record.lineage == record.expert and not record.replaces_lost_head


def find_delta_save(
    state: LedgerState,
    list_records: RecordLookup,
    expert: int,
    base_version: int,
    base_digest: str,
    digest: str,
) -> DeltaSave | None:
    """Return the latest save of the delta `digest` on the base, by any clinic."""
    base, rollback_version = state.versions[expert].get(base_version), state.lineages[expert].min_base_version
    if not 0 <= base_version <= state.last_numbers[expert] or (base and base.digest != base_digest):
        return None
    is_current = base_version >= rollback_version
    latest = state.deltas.get_history(expert, base_digest, digest).save
    if latest and (not is_current or latest[1].base_version < rollback_version):
        latest = None
    if base and latest:
        return DeltaSave(*latest)
    if base and is_current and not _may_lack_save(state, expert, base_digest, digest):
        return None
    max_sequence = _compute_max_sequence(state, expert)
    for sequence, record in reversed(
        [latest] if latest else list_records(format_delta_key(digest, expert, base_digest), max_sequence)
    ):
        assert isinstance(record, ContributionSaved)
        if _has_base(state, list_records, max_sequence, record, base_version):
            revocations = list_records(_format_revocation_key(record.contribution_id), max_sequence)
            return DeltaSave(sequence, record, bool(revocations))
    return None


def find_misnumbered_save(
    state: LedgerState,
    list_records: RecordLookup,
    expert: int,
    base_version: int,
    base_digest: str,
    digest: str,
) -> tuple[int, ContributionSaved] | None:
    """Return the latest save of `digest` on `base_digest`, unless `base_version` has that base digest."""
    max_sequence = _compute_max_sequence(state, expert)
    if _find_version_digest(state, list_records, expert, base_version, max_sequence) == base_digest:
        return None
    if latest := state.deltas.get_history(expert, base_digest, digest).save:
        return latest
    key = format_delta_key(digest, expert, base_digest)
    for sequence, record in reversed(list_records(key, max_sequence)):
        assert isinstance(record, ContributionSaved)
        return sequence, record
    return None


def find_version_record(
    list_records: RecordLookup, expert: int, number: int, max_sequence: int
) -> VersionCommitted | VersionRolledBack | None:
    for _, record in list_records(_format_version_key(expert, number), max_sequence):
        assert isinstance(record, VersionCommitted | VersionRolledBack)
        return record
    return None


def _compute_max_sequence(state: LedgerState, expert: int) -> int:
    """`state.deltas` has any save after both the last pruning and the last rollback."""
    rollback = state.versions[expert].get(state.lineages[expert].min_base_version)
    return max(state.pruned_sequences.get(expert, 0), rollback.sequence if rollback else 0)


def _find_version_digest(
    state: LedgerState, list_records: RecordLookup, expert: int, number: int, max_sequence: int
) -> str | None:
    if not 0 <= number <= state.last_numbers[expert]:
        return None
    version = state.versions[expert].get(number) or find_version_record(
        list_records, expert, number, max_sequence
    )
    return version.digest if version else get_founding_model(state.genesis).initial_digests[expert]


def _may_lack_save(state: LedgerState, expert: int, base_digest: str, digest: str) -> bool:
    """`state.deltas` has no save that precedes a snapshot of the first 0.1.0 release, or that was revoked."""
    histories = state.deltas.histories.get(expert, {}).get(base_digest, {}).values()
    known = {(item.save[1].clinic, item.save[1].base_version) for item in histories if item.save}
    for version in state.versions[expert].values():
        if version.digest == base_digest and version.number >= state.lineages[expert].min_base_version:
            for clinic in version.authors:
                if expert in state.followed.get(clinic, ()) and (clinic, version.number) not in known:
                    pending = state.find_pending(clinic, expert, version.number)
                    if pending is None or pending.record.digest == digest:
                        return True
    return False


def _has_base(
    state: LedgerState, list_records: RecordLookup, max_sequence: int, saved: ContributionSaved, number: int
) -> bool:
    """Whether the version `number` is the base of `saved`, under that or another number."""
    expert = saved.expert
    if number == saved.base_version:
        return True
    digest = _find_version_digest(state, list_records, expert, number, max_sequence)
    low, high = sorted((number, saved.base_version))
    return digest == saved.base_digest and not any(
        isinstance(record, VersionRolledBack) and low < record.version <= high
        for _, record in list_records(_format_rollback_key(expert), max_sequence)
    )


def format_digest_key(expert: int, digest: str) -> str:
    return format_contribution_id(f"/digest/{digest}", expert, -2)


def _format_version_key(expert: int, number: int) -> str:
    return format_contribution_id("/version", expert, number)


def _format_rollback_key(expert: int) -> str:
    return format_contribution_id("/rollback", expert, -1)


def _format_revocation_key(contribution_id: str) -> str:
    return f"/revoked/{contribution_id}"
