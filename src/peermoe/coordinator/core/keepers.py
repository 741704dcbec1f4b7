"""Which clinics can unmask a contribution. Its author keeps all three seeds, and a holder one key share."""

from collections.abc import Callable, Collection, Hashable, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple, TypeVar

from peermoe.coordinator.core.fleet import Fleet
from peermoe.ledger.domains import DomainIndex
from peermoe.masking.shares import ALL_SEEDS
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.transport.endpoint import Peer

T = TypeVar("T")
# By clinic, the bit mask of its seeds.
Keepers = Mapping[str, int]


class KeyUpdate(NamedTuple):
    """The fields of these names in `Assignment` and `Holders`."""

    keys: dict[str, bytes]
    domains: dict[str, str]
    reserve_holders: list[str]


def list_keepers(reports: Keepers, is_usable: Callable[[str], bool]) -> dict[str, int]:
    """Return the usable clinics that have reported the blob with a whole key share."""
    return {name: seeds for name, seeds in reports.items() if seeds.bit_count() >= 2 and is_usable(name)}


def list_live_keepers(fleet: Fleet, reports: Keepers, author: str) -> dict[str, int]:
    """Return the author, and the live inbound peers with a whole key share."""
    keepers, members = {}, fleet.members
    for name, seeds in reports.items():
        if name == author or (seeds.bit_count() >= 2 and (member := members[name]).is_live and member.peer):
            keepers[name] = seeds
    return keepers


def choose_masked_holders(fleet: Fleet, keepers: Keepers, author: str) -> tuple[str, ...]:
    """Return two holders with different key shares, in different domains if possible, or nothing."""
    chosen: tuple[str, ...] = ()
    for pair in combinations([name for name in keepers if name != author], 2):
        if keepers[pair[0]] | keepers[pair[1]] == ALL_SEEDS:
            if fleet.domains.count_domains(pair) == 2:
                return pair
            chosen = chosen or pair
    return chosen


def count_seed_copies(keepers: Keepers, get_domain: Callable[[str], Hashable] = str) -> int:
    """Count each seed in up to two domains. By default each keeper is its own."""
    # domain -> the seeds that its keepers have together
    seed_sets: dict[Hashable, int] = {}
    for name, seeds in keepers.items():
        domain = get_domain(name)
        seed_sets[domain] = seed_sets.get(domain, 0) | seeds
    seen = seen_twice = 0
    for seeds in seed_sets.values():
        seen, seen_twice = seen | seeds, seen_twice | (seen & seeds)
    return seen.bit_count() + seen_twice.bit_count()


def survives_one_failure(keepers: Keepers, get_domain: Callable[[str], Hashable] = str) -> bool:
    """Whether the other keepers can unmask after the loss of any one domain."""
    return count_seed_copies(keepers, get_domain) == 2 * SHARE_COUNT


class KeyDirectory:
    """Gives each author the share keys and the domains of its holders, once a session."""

    def __init__(self, fleet: Fleet, index: DomainIndex) -> None:
        self._domains = fleet.domains
        self._index = index
        self._sent_keys: dict[str, dict[str, bytes]] = {}
        self._sent_domains: dict[str, dict[str, str]] = {}

    def forget_session(self, clinic: str) -> None:
        self._sent_keys.pop(clinic, None)
        self._sent_domains.pop(clinic, None)

    def take_update(self, clinic: str, rankings: Collection[Sequence[Peer]]) -> KeyUpdate:
        """`rankings` are the candidates for each of the clinic's masked contributions."""
        declared, share_keys = self._domains.declared, self._index.share_keys
        lacks_third = any(len(peers) == 2 for peers in rankings)
        reserve_holders = self._domains.list_reserve_holders(clinic) if lacks_third else []
        names = [peer.name for peers in rankings for peer in peers] + reserve_holders
        keys = {name: key for name in names if (key := share_keys.get(name))}
        if declared:
            current = {name: declared.get(name, "") for name in names}
            domains = _take_changes(self._sent_domains.setdefault(clinic, {}), current)
        else:
            domains = dict.fromkeys(self._sent_domains.pop(clinic, ()), "")
        return KeyUpdate(
            _take_changes(self._sent_keys.setdefault(clinic, {}), keys), domains, reserve_holders
        )


def _take_changes(sent: dict[str, T], current: dict[str, T]) -> dict[str, T]:
    if current.items() <= sent.items():
        return {}
    changes = {name: value for name, value in current.items() if sent.get(name) != value}
    sent |= changes
    return changes
