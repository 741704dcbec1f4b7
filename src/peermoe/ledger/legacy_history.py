"""Finds in the ledger's history what the snapshots and state directories of release 0.1.0 do not state."""

from collections.abc import Iterable

from peermoe.blobs.merge_rule import NO_HISTORY, NormHistory
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import RecordLookup, find_version_record, format_digest_key
from peermoe.ledger.records import VersionCommitted, VersionRolledBack
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import LedgerState, Version

# After a damaged step, release 0.1.0 could store an expert's earlier weights under a later number.
_MIN_MISMATCH_COUNT = 2


def find_round_version(state: LedgerState, lineage: int, round_number: int) -> Version | None:
    retained = reversed(state.list_retained_versions(lineage))
    return next((item for item in retained if state.legacy.is_in_round(item, round_number)), None)


def list_legacy_targets(state: LedgerState, target: int | str) -> set[tuple[int, int]]:
    """Return the expert and number of each version of a round or release that has no `norm_history`."""
    versions: list[tuple[int, Version | ReleasedVersion | None]]
    if isinstance(target, str):
        items = release.lineages if (release := state.releases.by_name.get(target)) else []
        versions = [(item.expert, state.releases.find_version(item.expert, item.digest)) for item in items]
    else:
        chains = state.lineages.items()
        versions = [(chain.expert, find_round_version(state, lineage, target)) for lineage, chain in chains]
    return {
        (expert, version.number)
        for expert, version in versions
        if expert >= 0 and version and version.number and version.norm_history is None
    }


def find_norm_history(list_records: RecordLookup, expert: int, number: int) -> NormHistory:
    """Return the history with which the weights of a version were merged, or NO_HISTORY if it is unknown."""
    while number and (record := _find_copied_record(list_records, expert, number)):
        if record.norm_history:
            return record.norm_history
        if isinstance(record, VersionRolledBack):
            number = record.restored_version
        elif record.contributions:
            # The first release recorded no norms.
            break
        else:
            number = record.parent_version
    return NO_HISTORY


def match_stored_versions(
    state: LedgerState, list_records: RecordLookup, stored: Iterable[tuple[int, int, str]]
) -> bool | None:
    """Return whether `Hello.legacy_versions` come from this network, or None if they do not show it."""
    has_match, has_unknown_digest, mismatched_experts = False, False, set()
    for expert, number, digest in stored:
        versions = state.versions.get(expert, {})
        if any(version.digest == digest for version in versions.values()):
            has_match = True
        elif not number:
            # The first release stored no numbers, so this version is either pruned or foreign.
            try:
                if list_records(format_digest_key(expert, digest), state.pruned_sequences.get(expert, 0)):
                    has_match = True
                else:
                    mismatched_experts.add(expert)
            except RefusalError:
                has_unknown_digest = True
        elif number in versions or number > state.last_numbers.get(expert, 0):
            mismatched_experts.add(expert)
        elif record := _find_copied_record(list_records, expert, number):
            if record.digest == digest:
                has_match = True
            else:
                mismatched_experts.add(expert)
    if has_match:
        # Networks with equal seeds and notes can have some equal versions.
        return None if mismatched_experts or has_unknown_digest else True
    return False if len(mismatched_experts) >= _MIN_MISMATCH_COUNT else None


def _find_copied_record(
    list_records: RecordLookup, expert: int, number: int
) -> VersionCommitted | VersionRolledBack | None:
    """Neither a rollback nor a join waits for the copy of the history, which can take several rounds."""
    try:
        return find_version_record(list_records, expert, number, 0)
    except RefusalError:
        return None
