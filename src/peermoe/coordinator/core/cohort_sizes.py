"""With masks, a cohort needs the authors for a batch. Limits the matcher's changes, and corrects the rest."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from peermoe.coordinator.core.context import Context
from peermoe.matching.protocol import Move, Split
from peermoe.model.aggregation import MIN_TERM_COUNT


def limit_change(context: Context, change: Split | Move, clinics: list[str]) -> list[str]:
    """Return those of `clinics` that may change their lineage."""
    authors, expert = context.authors, change.expert
    users, min_count = authors.list_users(expert), authors.get_min_count()
    if isinstance(change, Split):
        moved_count = len(set(clinics).intersection(users[change.source]))
        return clinics if min_count <= moved_count <= len(users[change.source]) - min_count else []
    allowed = list(clinics)
    for source, names in list(users.items()):
        leaving = sorted(set(clinics).intersection(names))
        remaining_count = len(names) - len(leaving)
        # If half of a cohort leaves, `list_corrections` lets the others follow.
        if remaining_count > len(leaving) or authors.list_unsealed_contributions(source):
            for name in leaving[: max(min_count - remaining_count, 0)]:
                allowed.remove(name)
    return allowed if len(users[change.destination]) + len(allowed) >= min_count else []


def list_corrections(context: Context, user_counts: Counter[int]) -> Iterator[Move]:
    """Yield at most one move for each expert, because it changes the sizes on which the next depends."""
    lineages: dict[int, list[int]] = defaultdict(list)
    for lineage, chain in context.state.lineages.items():
        lineages[chain.expert].append(lineage)
    min_count = context.authors.get_min_count()
    for expert, candidates in lineages.items():
        # Listing an expert's users takes a pass over all clinics.
        may_be_small = len(candidates) > 1 and any(
            user_counts[lineage] < min_count or context.state.lineages[lineage].pending
            for lineage in candidates
        )
        if may_be_small and (move := _find_correction(context, expert, candidates, min_count)):
            yield move


def _find_correction(context: Context, expert: int, lineages: list[int], min_count: int) -> Move | None:
    """A cohort that is too small joins the largest other, unless its leftover work needs that one's users."""
    authors = context.authors
    users = authors.list_users(expert)
    ranked = sorted(lineages, key=lambda lineage: len(users[lineage]))
    drained = []
    for lineage in ranked:
        leftover_authors = {item.record.clinic for item in authors.list_unsealed_contributions(lineage)}
        missing_count = MIN_TERM_COUNT - len(leftover_authors.union(users[lineage]))
        donors = users[next(other for other in reversed(ranked) if other != lineage)]
        if leftover_authors and missing_count > 0 and donors:
            is_spare = len(donors) - missing_count >= min_count
            return Move(expert, lineage, donors[:missing_count] if is_spare else donors)
        if not leftover_authors and 0 < len(users[lineage]) < min_count and lineage != ranked[-1]:
            drained.append(lineage)
    return Move(expert, ranked[-1], users[drained[0]]) if drained else None
