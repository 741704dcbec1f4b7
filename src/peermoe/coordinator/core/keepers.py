"""Which clinics can unmask a contribution. Its author keeps all three seeds, and a holder one key share."""

from collections.abc import Callable, Iterable, Mapping
from typing import TypeVar

from peermoe.coordinator.core.fleet import Fleet
from peermoe.masking.shares import ALL_SEEDS
from peermoe.transport.endpoint import Peer

T = TypeVar("T")
# By clinic, the bit mask of its seeds.
Keepers = Mapping[str, int]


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
    """Return two holders of record, which have different key shares, or nothing."""
    holders = [name for name in keepers if name != author]
    for first in holders:
        names = [first]
        for name in holders:
            if keepers[name] != keepers[first]:
                names.append(name)
        chosen = fleet.domains.choose_holders(names, author)
        if len(chosen) == 2 and keepers[chosen[0]] | keepers[chosen[1]] == ALL_SEEDS:
            return chosen
    return ()


def survives_one_failure(fleet: Fleet, keepers: Keepers) -> bool:
    """Whether the others can unmask after the loss of any keeper, or of its failure domain."""
    domains = fleet.domains.declared if fleet.domains.has_three_domains() else {}
    # failure domain -> the seeds that its keepers have together
    seed_sets: dict[str | tuple[str], int] = {}
    for name, seeds in keepers.items():
        key = domains.get(name) or (name,)
        seed_sets[key] = seed_sets.get(key, 0) | seeds
    seen = seen_twice = 0
    for seeds in seed_sets.values():
        seen, seen_twice = seen | seeds, seen_twice | (seen & seeds)
    return seen_twice == ALL_SEEDS


class KeyDirectory:
    """Gives each author the public keys and the domains of its holders, once a session."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._sent_keys: dict[str, dict[str, bytes]] = {}
        self._sent_domains: dict[str, dict[str, str]] = {}

    def forget_session(self, clinic: str) -> None:
        self._sent_keys.pop(clinic, None)
        self._sent_domains.pop(clinic, None)

    def take_new_domains(self, clinic: str, peers: Iterable[Peer]) -> dict[str, str]:
        domains = self._fleet.domains
        if not (domains.declared and domains.separates_shares()):
            return dict.fromkeys(self._sent_domains.pop(clinic, ()), "")
        current = {peer.name: domains.declared.get(peer.name, "") for peer in peers}
        return _take_changes(self._sent_domains.setdefault(clinic, {}), current)

    def take_new_keys(self, clinic: str, peers: Iterable[Peer]) -> dict[str, bytes]:
        members = self._fleet.members
        current = {peer.name: key for peer in peers if (key := members[peer.name].unmasking_key)}
        return _take_changes(self._sent_keys.setdefault(clinic, {}), current)


def _take_changes(sent: dict[str, T], current: dict[str, T]) -> dict[str, T]:
    if current.items() <= sent.items():
        return {}
    changes = {name: value for name, value in current.items() if sent.get(name) != value}
    sent |= changes
    return changes
