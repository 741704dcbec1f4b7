"""Commits a matcher's splits and moves. It runs between rounds, when no merge is in flight."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.ledger.records import ClinicsMoved, LineageClosed, LineageSplit, VersionCommitted
from peermoe.ledger.state import LedgerState, Version
from peermoe.matching.protocol import Cohorts, Move, Split


def describe_cohorts(state: LedgerState) -> Cohorts:
    lineages: dict[int, dict[int, int]] = defaultdict(dict)
    for lineage, chain in state.lineages.items():
        if chain.expert >= 0:
            lineages[chain.expert][lineage] = chain.created_round
    return Cohorts(dict(lineages), state.assignments)


def count_users(context: Context) -> Counter[int]:
    """Return, per lineage, the number of members that route notes to its expert."""
    lineages: list[int] = []
    for member in context.fleet.members.values():
        experts = member.usage.keys() | member.followed
        lineages += context.state.iterate_lineages(member.name, experts)
    return Counter(lineages)


def apply_changes(context: Context, changes: Sequence[Split | Move]) -> None:
    state = context.state
    for change in changes:
        _apply_change(context, change)
    for move in _list_revoked_moves(state):
        _apply_change(context, move)
    populated = {lineage for assigned in state.assignments.values() for lineage in assigned.values()}
    for lineage, chain in list(state.lineages.items()):
        if lineage != chain.expert and lineage not in populated and not chain.pending:
            context.outbox.append_record(LineageClosed(expert=chain.expert, lineage=lineage))
            context.holdings.release_obsolete_pins(chain.expert)


def renumber_heads(context: Context, repairer: Repairer, *, may_commit: bool) -> None:
    """Give a new number to each head on which only retired contributions were saved.

    A name has one contribution on each base, so it could not contribute again until another's merge.
    Without `may_commit`, this only requests the copies that the new version needs.
    """
    state = context.state
    for lineage, chain in state.lineages.items():
        head = state.get_head(lineage)
        if chain.pending or all(state.get_lineage(name, chain.expert) != lineage for name in head.authors):
            continue
        if (holders := repairer.gather_holders(lineage, head)) and may_commit:
            _commit_empty_version(context, lineage, head, holders)
            context.heads.publish_head(lineage)


def move_clinics(context: Context, expert: int, lineage: int, clinics: Sequence[str]) -> None:
    for clinic in clinics:
        context.placement.leave_group(clinic, context.state.get_lineage(clinic, expert))
    context.outbox.append_record(ClinicsMoved(expert=expert, lineage=lineage, clinics=tuple(clinics)))


def _list_revoked_moves(state: LedgerState) -> list[Move]:
    """Return revoked clinics to the root lineages, so that theirs can close.

    A move rather than a deletion keeps a name's version numbers rising if it is invited again.
    """
    names: dict[int, list[str]] = defaultdict(list)
    for clinic in sorted(state.assignments.keys() - state.keys.get("clinic", {}).keys()):
        for expert in state.assignments[clinic]:
            names[expert].append(clinic)
    return [Move(expert, expert, clinics) for expert, clinics in names.items()]


def _apply_change(context: Context, change: Split | Move) -> None:
    """Commit `change`, unless the head of its lineage lacks two confirmed holders.

    The matcher sees the unchanged cohorts in the next round, and may propose the change again.
    """
    state, expert = context.state, change.expert
    is_split = isinstance(change, Split)
    lineage = change.source if isinstance(change, Split) else change.destination
    if lineage not in state.lineages or state.lineages[lineage].expert != expert:
        return
    clinics = [
        clinic for clinic in change.clinics if (state.get_lineage(clinic, expert) == lineage) == is_split
    ]
    head = state.get_head(lineage)
    confirmed = context.holdings.find_version_holders(expert, head.blob_digest, head.remainder_digest)
    holders = sorted(
        confirmed, key=lambda name: (not context.fleet.is_live(name), name not in head.holders, name)
    )
    if not clinics or len(holders) < 2:
        return
    if is_split:
        record = LineageSplit(
            expert=expert, lineage=state.next_lineage, source=lineage, round=state.round_number
        )
        context.outbox.append_record(record)
        lineage = record.lineage
    _commit_empty_version(context, lineage, head, holders)
    move_clinics(context, expert, lineage, clinics)
    context.heads.publish_head(lineage, clinics)


def _commit_empty_version(context: Context, lineage: int, head: Version, holders: Sequence[str]) -> None:
    state = context.state
    expert = state.lineages[lineage].expert
    context.outbox.append_record(
        VersionCommitted(
            expert=expert,
            lineage=lineage,
            version=state.last_numbers[expert] + 1,
            parent_version=head.number,
            digest=head.digest,
            round=state.round_number,
            holders=tuple(holders[:2]),
            # Both sides of a split descend from the source's merges, so both need its remainder.
            remainder_digest=head.remainder_digest,
            package_digest=head.package_digest,
            package_size=head.package_size,
        )
    )
