"""Commits a matcher's splits and moves. It runs between rounds, when no merge is in flight."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from peermoe.coordinator.core.authors import find_usage
from peermoe.coordinator.core.cohort_sizes import limit_change, list_corrections
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.ledger.records import ClinicsMoved, LineageClosed, LineageSplit, VersionCommitted
from peermoe.ledger.state import LedgerState, Version
from peermoe.matching.protocol import Cohorts, Move, Split

# Versions expire only through merges, so clients cause at most this many empty ones in a row.
_MAX_EMPTY_VERSION_COUNT = 16
_MAX_STALLED_BATCH_COUNT = 2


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


def find_largest_lineages(context: Context) -> tuple[list[int], bool]:
    """Return each expert's lineage with the most users, and False if unreported usage could change that."""
    state, user_counts, unknown_counts = context.state, Counter[int](), Counter[int]()
    experts = [expert for expert in state.versions if len(state.list_lineages(expert)) > 1]
    for name in state.list_clinics():
        member = context.fleet.members.get(name)
        followed = {*state.followed.get(name, ()), *(member.followed if member else ())}
        for expert, lineage in zip(experts, state.iterate_lineages(name, experts), strict=True):
            is_used = expert in followed or (find_usage(member, expert) if member else None)
            # Only a user of an expert leaves its root lineage.
            if is_used or (is_used is None and lineage != expert):
                user_counts[lineage] += 1
            elif is_used is None:
                unknown_counts[lineage] += 1

    def list_largest(counts: Counter[int]) -> list[int]:
        return [max(state.list_lineages(expert), key=counts.__getitem__) for expert in state.versions]

    largest = list_largest(user_counts)
    return largest, largest == list_largest(user_counts + unknown_counts)


def require_numbers(context: Context, clinic: str, min_versions: Mapping[int, int]) -> None:
    """Let the clinic answer a client that has seen a higher number on another lineage."""
    state = context.state
    for expert, number in min_versions.items():
        lineage = state.get_lineage(clinic, expert)
        head, versions = state.get_head(lineage), state.versions[expert]
        recent = [versions[item] for item in state.lineages[lineage].ancestry][
            -_MAX_EMPTY_VERSION_COUNT - 1 :
        ]
        is_at_limit = len(recent) > _MAX_EMPTY_VERSION_COUNT and all(v.digest == head.digest for v in recent)
        if head.number < number <= state.last_numbers[expert] and not is_at_limit:
            context.required_numbers[lineage] = max(number, context.required_numbers.get(lineage, 0))


def apply_changes(context: Context, changes: Sequence[Split | Move]) -> None:
    state = context.state
    for change in changes:
        _apply_change(context, change, is_limited=state.genesis.is_masked)
    for move in _list_revoked_moves(state):
        _apply_change(context, move)
    if state.genesis.is_masked and state.assignments:
        for move in list_corrections(context, count_users(context)):
            _apply_change(context, move)
    populated = {lineage for assigned in state.assignments.values() for lineage in assigned.values()}
    for lineage, chain in list(state.lineages.items()):
        if lineage != chain.expert and lineage not in populated and not chain.pending:
            context.outbox.append_record(LineageClosed(expert=chain.expert, lineage=lineage))
            context.holdings.release_obsolete_pins(chain.expert)


def renumber_heads(context: Context, repairer: Repairer, *, may_commit: bool) -> None:
    """Give a new number to each head that is below its required one, or has a blocked author.

    A name has one contribution on each base, so it could not contribute again until another's merge.
    Without `may_commit`, this only requests the copies that the new version needs.
    """
    state = context.state
    for lineage, chain in state.lineages.items():
        head = state.get_head(lineage)
        is_required = head.number < context.required_numbers.get(lineage, 0)
        if not (is_required or ((may_commit or not chain.pending) and _has_blocked_author(state, lineage))):
            continue
        if (holders := repairer.gather_holders(lineage, head)) and may_commit:
            _commit_empty_version(context, lineage, head, holders)
            context.heads.publish_head(lineage)


def _has_blocked_author(state: LedgerState, lineage: int) -> bool:
    """Whether a member's contribution on the head is retired, or is in a batch that has stalled."""
    chain, head = state.lineages[lineage], state.get_head(lineage)
    if not all(item.record.masking for item in chain.pending.values()):
        return False
    # Most stalls end in the next round. With many batches or full disks, more work would not help.
    if chain.batches and (
        chain.merged_round >= state.round_number - 1
        or len(chain.batches) > _MAX_STALLED_BATCH_COUNT
        or state.retention_limit is not None
    ):
        return False
    members = (name for name in head.authors if state.get_lineage(name, chain.expert) == lineage)
    contributions = (state.find_pending(name, chain.expert, head.number) for name in members)
    return any(item is None or item.batch for item in contributions)


def move_clinics(context: Context, expert: int, lineage: int, clinics: Sequence[str]) -> None:
    for clinic in clinics:
        context.placement.leave_group(clinic, context.state.get_lineage(clinic, expert))
    context.outbox.append_record(ClinicsMoved(expert=expert, lineage=lineage, clinics=tuple(clinics)))
    for member in filter(None, map(context.fleet.members.get, clinics)):
        context.heads.follow_experts(member, member.followed)


def _list_revoked_moves(state: LedgerState) -> list[Move]:
    """Return revoked clinics to the root lineages, so that theirs can close.

    A move rather than a deletion keeps a name's version numbers rising if it is invited again.
    """
    names: dict[int, list[str]] = defaultdict(list)
    for clinic in sorted(state.assignments.keys() - state.keys.get("clinic", {}).keys()):
        for expert in state.assignments[clinic]:
            names[expert].append(clinic)
    return [Move(expert, expert, clinics) for expert, clinics in names.items()]


def _apply_change(context: Context, change: Split | Move, *, is_limited: bool = False) -> None:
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
    if is_limited:
        clinics = limit_change(context, change, clinics)
    head = state.get_head(lineage)
    confirmed = context.holdings.find_digest_holders(expert, head.blob_digest)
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
