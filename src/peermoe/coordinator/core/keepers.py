"""Which clinics can unmask a contribution. Its author keeps all three seeds, and a holder one key share."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.holdings import Reports
from peermoe.masking.shares import ALL_SEEDS, can_unmask
from peermoe.transport.endpoint import Peer

# By clinic, the bit mask of its seeds.
Keepers = Mapping[str, int]


def list_keepers(reports: Reports, is_usable: Callable[[str], bool]) -> dict[str, int]:
    """Return the usable clinics that have reported the blob with a whole key share."""
    seed_sets = reports.list_seed_sets()
    return {name: seeds for name, seeds in seed_sets.items() if seeds.bit_count() >= 2 and is_usable(name)}


def choose_masked_holders(fleet: Fleet, keepers: Keepers, author: str) -> tuple[str, ...]:
    """Return two holders of record, which have different key shares, or nothing."""
    holders = [name for name in keepers if name != author]
    for first in holders:
        others = [name for name in holders if keepers[name] != keepers[first]]
        chosen = fleet.domains.choose_holders([first, *others], author)
        if len(chosen) == 2 and can_unmask(keepers[name] for name in chosen):
            return chosen
    return ()


def survives_one_failure(fleet: Fleet, keepers: Keepers) -> bool:
    """Whether the others can unmask after the loss of any keeper, or of its failure domain."""
    domains = fleet.domains.declared if fleet.domains.has_three_domains() else {}
    # failure domain -> the seeds that its keepers have together
    seed_sets: dict[str | tuple[str], int] = defaultdict(int)
    for name, seeds in keepers.items():
        seed_sets[domains.get(name) or (name,)] |= seeds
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
        sent = self._sent_domains.setdefault(clinic, {})
        current = {peer.name: domains.declared.get(peer.name, "") for peer in peers}
        new_domains = {name: domain for name, domain in current.items() if sent.get(name) != domain}
        sent |= new_domains
        return new_domains

    def take_new_keys(self, clinic: str, peers: Iterable[Peer]) -> dict[str, bytes]:
        sent, members = self._sent_keys.setdefault(clinic, {}), self._fleet.members
        keys = {peer.name: members[peer.name].unmasking_key for peer in peers}
        new_keys = {name: key for name, key in keys.items() if key and sent.get(name) != key}
        sent |= new_keys
        return new_keys
