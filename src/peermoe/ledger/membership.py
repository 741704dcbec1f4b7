"""Which witnesses vote, their quorums, and how further ones are added. See journal/witness-addition.md."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Set
from typing import Final, NamedTuple

MAX_WITNESS_COUNT: Final = 15

# witness -> its host's failure domain, which is empty if undeclared, or None without a host
GetDomain = Callable[[str], str | None]


def count_majority(witness_count: int) -> int:
    return witness_count // 2 + 1


def count_recovery_quorum(witness_count: int) -> int:
    """It shares two witnesses with every majority, because one of them may have returned with an old disk."""
    return witness_count + 2 - count_majority(witness_count)


def count_shortfall(domains: Collection[str | None]) -> int:
    """Return how many witnesses a takeover lacks after the worst loss of one of their `domains`."""
    lost_count = max(Counter(filter(None, domains)).values(), default=1)
    return max(count_recovery_quorum(len(domains)) - (len(domains) - lost_count), 0)


def count_domains(names: Iterable[str], get_domain: GetDomain) -> int:
    return len({get_domain(name) or (name,) for name in names})


def list_shared_domains(group: Collection[str], get_domain: GetDomain) -> list[set[str]]:
    """Return the sets of several witnesses whose disks can be old at once.

    A domain with the whole `group` is omitted, because no other witness could ever vouch for it.
    """
    by_domain = defaultdict(set)
    for name in group:
        if domain := get_domain(name):
            by_domain[domain].add(name)
    return [names for names in by_domain.values() if 1 < len(names) < len(group)]


def has_current_quorum(
    group: Collection[str], voters: Set[str], unconfirmed: Set[str], get_domain: GetDomain, quorum: int
) -> bool:
    """Whether `voters` are `quorum` of `group`, and at most one less without any domain's `unconfirmed` ones.

    A majority and a recovery quorum share two witnesses, so each covers one old disk but not a domain's.
    """
    members = voters & set(group)
    domains = list_shared_domains(group, get_domain) if unconfirmed else []
    return len(members) >= quorum and all(
        len(members - (names & unconfirmed)) >= quorum - 1 for names in domains
    )


class Membership(NamedTuple):
    """While witnesses are added, every quorum is needed among both `previous` and `names`."""

    names: tuple[str, ...]
    previous: tuple[str, ...] = ()

    @property
    def groups(self) -> tuple[tuple[str, ...], ...]:
        return (self.previous, self.names) if self.previous else (self.names,)

    def has_majority(self, names: Iterable[str]) -> bool:
        present = set(names)
        return all(len(present.intersection(group)) >= count_majority(len(group)) for group in self.groups)

    def is_spread(self, names: Set[str], get_domain: GetDomain) -> bool:
        """Whether a batch that `names` have stored survives the old disks of a domain with a majority.

        With witnesses in two domains, that would let the smaller one's failure stop the ledger. So it then
        applies only to an addition, without which a restored domain would not know the added witnesses.
        """
        return all(
            count_domains((name for name in group if get_domain(name) is not None), get_domain)
            < (2 if group is self.previous else 3)
            or count_domains(names & set(group), get_domain) > 1
            for group in self.groups
        )

    def can_commit(self, names: Set[str], get_domain: GetDomain) -> bool:
        return self.has_majority(names) and self.is_spread(names, get_domain)

    def allows_addition(self, names: Collection[str], get_domain: GetDomain) -> bool:
        """An addition never makes the loss of a domain worse."""
        domains, added = list(map(get_domain, self.names)), list(map(get_domain, names))
        return (
            not self.previous
            and len({*self.names, *names}) == len(domains) + len(added) <= MAX_WITNESS_COUNT
            and count_shortfall(domains + added) <= count_shortfall(domains)
        )

    def choose_additions(self, ready: Collection[str], get_domain: GetDomain) -> list[str]:
        """Return as many of `ready` as may be added, from the domains with the fewest witnesses first."""
        counts, remaining, ordered = Counter(map(get_domain, self.names)), sorted(ready), []
        while remaining:
            name = min(remaining, key=lambda name: counts[get_domain(name)] if get_domain(name) else 0)
            remaining.remove(name)
            ordered.append(name)
            counts[get_domain(name)] += 1
        while ordered and not self.allows_addition(ordered, get_domain):
            ordered.pop()
        return ordered
