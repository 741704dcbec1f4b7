"""Finds the clinics that reach the coordinator but not their peers."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Mapping
from itertools import combinations

# One failed link does not show which end is cut off.
_MIN_FAILED_LINK_COUNT = 2
# An author needs two holders besides itself.
_MIN_HOLDER_COUNT = 3


def find_isolated_clinics(
    unreachable: Mapping[str, Collection[str]],
    inbound: Collection[str],
    get_domain: Callable[[str], Hashable] = str,
) -> set[str]:
    """`unreachable` maps live clinics to the peers that they fail to reach. `inbound` are the live peers.

    One domain cannot save alone. So if only one would remain, and two others reach each other, it is the
    isolated side, however many nodes it has.
    """
    isolated = _find_smaller_side(unreachable, inbound)
    larger_side = set(inbound) - isolated
    if not isolated or len(set(map(get_domain, larger_side))) > 1:
        return isolated
    reports = {name: peers for name, peers in unreachable.items() if name not in larger_side}
    remaining = isolated - _find_smaller_side(reports, isolated)
    can_save = any(
        get_domain(first) != get_domain(second)
        and first not in reports.get(second, ())
        and second not in reports.get(first, ())
        for first, second in combinations(remaining, 2)
    )
    return set(inbound) - remaining if can_save else isolated


def _find_smaller_side(unreachable: Mapping[str, Collection[str]], inbound: Collection[str]) -> set[str]:
    """Return the fewest peers that explain the failed links.

    A cut-off clinic reports healthy peers too, so the clinic with the most failed links explains them first.
    Outbound-only clinics only break ties: many of them that are cut off would outvote a few healthy peers.
    """
    links: dict[str, set[str]] = defaultdict(set)
    for reporter, names in unreachable.items():
        for name in names:
            if name in inbound and reporter in inbound and name != reporter:
                links[reporter].add(name)
                links[name].add(reporter)
    report_counts = Counter(
        name for reporter in unreachable.keys() - inbound for name in unreachable[reporter]
    )
    isolated: set[str] = set()
    while links:
        name = max(links, key=lambda name: (len(links[name]), report_counts[name], name))
        # The last two holders remain only if they reach each other.
        is_only_cause = sum(map(len, links.values())) == 2 * len(links[name])
        is_needed = len(inbound) - len(isolated) <= _MIN_HOLDER_COUNT and not is_only_cause
        if is_needed or len(links[name]) < _MIN_FAILED_LINK_COUNT:
            break
        isolated.add(name)
        for other in links.pop(name):
            links[other].remove(name)
            if not links[other]:
                del links[other]
    return isolated
