"""Chooses holders in different failure domains, and records which domains are available."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence

from peermoe.coordinator.core.outbox import Outbox
from peermoe.data.links import spread_domains
from peermoe.errors import RefusalError
from peermoe.ledger.records import DomainAssigned, DomainsAvailable
from peermoe.model.aggregation import SHARE_COUNT


class FailureDomains:
    """A clinic without a domain is a domain of its own."""

    def __init__(self, outbox: Outbox, can_hold: Callable[[str], bool]) -> None:
        self.declared = outbox.state.domains.by_clinic
        self._outbox = outbox
        self._can_hold = can_hold
        # By declared domain, or by the empty string.
        self._inbound_names: dict[str, set[str]] = defaultdict(set)

    def index_member(self, name: str, is_inbound: bool) -> None:
        """Call it after each change of the member's domain or address."""
        for names in self._inbound_names.values():
            names.discard(name)
        if is_inbound:
            self._inbound_names[self.declared.get(name, "")].add(name)

    def assign_domain(self, names: Sequence[str], domain: str | None) -> None:
        members = self._outbox.state.keys.get("clinic", {})
        if unknown := ", ".join(repr(name[:64]) for name in names if name not in members):
            raise RefusalError("unknown_node", f"no enrolled clinic is named {unknown}")
        self._outbox.append_record(DomainAssigned(clinics=tuple(sorted(set(names))), domain=domain))
        for name in names:
            self.index_member(name, any(name in inbound for inbound in self._inbound_names.values()))

    def record_availability(self) -> bool:
        """Return whether it has changed."""
        available = set()
        for domain, names in self._inbound_names.items():
            if domain and any(map(self._can_hold, names)):
                available.add(domain)
        if has_changed := available != self._outbox.state.domains.available:
            self._outbox.append_record(DomainsAvailable(domains=tuple(sorted(available))))
        return has_changed

    def list_domains(self, names: Iterable[str]) -> set[str]:
        """Return the declared domains of `names`."""
        return set(filter(None, map(self.declared.get, names)))

    def spread_names(self, names: Iterable[str]) -> list[str]:
        return spread_domains(names, self.declared.get) if self.declared else list(names)

    def choose_holders(self, names: Sequence[str], author: str = "", count: int = 2) -> tuple[str, ...]:
        """Return `count` of `names` that pass the ledger's rule now, or fewer if another copy is needed."""
        if self.count_domains(first := names[:count]) == len(first):
            return tuple(first)
        holders = self.spread_names(names)[:count]
        if self.needs_other_domain(holders, author, count):
            return tuple(holders[: self.count_domains(holders)])
        if not self._outbox.state.domains.is_spread(holders, author):
            self.record_availability()
        return tuple(holders)

    def separates_shares(self) -> bool:
        """Whether no domain may get two key shares of a contribution, with which its owner could read it."""
        state = self._outbox.state
        known = state.domains.available | state.domains.missing
        # With two domains only, each pause of a holder would cost its authors a new upload.
        return state.genesis.is_masked and (len(known) >= SHARE_COUNT or self.has_three_domains())

    def is_one_domain(self, holders: Sequence[str]) -> bool:
        domains = set(map(self.declared.get, holders))
        return len(domains) == 1 and None not in domains

    def needs_other_domain(self, holders: Sequence[str], author: str = "", count: int = 2) -> bool:
        """Whether `holders` span fewer than `count` domains, although a clinic of another could hold."""
        if not self.declared or self.count_domains(holders) >= min(count, len(holders)):
            return False
        used = set(map(self.declared.get, holders))
        return any(
            name != author and name not in holders and self._can_hold(name)
            for domain, names in self._inbound_names.items()
            if domain not in used
            for name in names
        )

    def has_three_domains(self) -> bool:
        """Whether three declared domains can hold, as far as the ledger and status show."""
        return len(self._outbox.state.domains.available) >= 3

    def count_domains(self, names: Collection[str]) -> int:
        # The default gives each clinic without a domain a key of its own.
        return len(set(map(self.declared.get, names, range(len(names)))))
