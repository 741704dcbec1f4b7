"""The failure domain of each clinic, and the rule that a blob's holders of record span two domains.

The rule depends on the members and their declarations, and never on who is available. See
journal/domain-rule.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import islice
from typing import Protocol

from peermoe.coordinator.core.outbox import Outbox
from peermoe.data.links import spread_domains
from peermoe.errors import RefusalError
from peermoe.ledger.records import DomainAssigned, DomainsAvailable
from peermoe.model.aggregation import SHARE_COUNT

# A declared name, or the name of a clinic that is a domain of its own.
Domain = str | tuple[str]


class _Availability(Protocol):
    def can_hold(self, *names: str) -> bool: ...

    def can_accept(self, *names: str) -> bool: ...

    def get_absence_s(self, name: str) -> float: ...


class FailureDomains:
    def __init__(self, outbox: Outbox, availability: _Availability) -> None:
        # Empty if one domain contains every member, and so separates nothing.
        self.declared: Mapping[str, str] = {}
        # How many domains could accept a blob at the last `record_availability`, up to SHARE_COUNT.
        self.accepting_count = 0
        self._outbox = outbox
        self._index = outbox.state.domains
        self._availability = availability
        # By declared domain, or by the empty string.
        self._inbound_names: dict[str, set[str]] = defaultdict(set)
        # The owners of a share key in up to three domains. None if outdated.
        self._key_owners: list[str] | None = None
        # The domains of those, and of the members that may still announce a key. None if outdated.
        self._key_domains: set[Domain] | None = None
        self._update_layout()

    def get_domain(self, name: str) -> Domain:
        return self.declared.get(name) or (name,)

    def count_domains(self, names: Collection[str]) -> int:
        return len(set(map(self.get_domain, names))) if self.declared else len(names)

    def is_one_domain(self, names: Collection[str]) -> bool:
        """Whether one declared domain contains all of `names`."""
        return self.count_domains(names) == 1 and self.declared.keys() >= set(names)

    def list_domains(self, names: Iterable[str]) -> set[str]:
        """Return the declared domains of `names`."""
        return set(filter(None, map(self.declared.get, names)))

    def spread_names(self, names: Iterable[str]) -> list[str]:
        return spread_domains(names, self.declared.get) if self.declared else list(names)

    def choose_holders(self, names: Sequence[str]) -> tuple[str, ...]:
        """Return the two holders of record for a new blob, or fewer unless `names` span two domains."""
        holders = names[:2] if self.count_domains(names[:2]) == 2 else self.spread_names(names)[:2]
        holders = holders[: self.count_domains(holders)]
        if not self._index.is_spread(holders):
            # The ledger's own check must know that the other domains have no members left.
            self.record_availability()
        return tuple(holders)

    def choose_copies(self, names: Sequence[str], author: str, count: int) -> tuple[str, ...]:
        """Return the best `count` holders of a committed blob, or fewer if another domain can take a copy."""
        holders = self.spread_names(names)[:count]
        is_improvable = self.needs_other_domain(holders, author, count)
        return tuple(holders[: self.count_domains(holders)] if is_improvable else holders)

    def needs_other_domain(self, holders: Collection[str], author: str = "", count: int = 2) -> bool:
        """Whether `holders` span fewer than `count` domains, although another can accept a copy."""
        if self.count_domains(holders) >= min(count, len(holders)):
            return False
        used = self.list_domains(holders)
        return any(
            name != author and name not in holders and self._availability.can_accept(name)
            for domain, names in self._inbound_names.items()
            if domain not in used
            for name in names
        )

    def list_reserve_holders(self, author: str) -> list[str]:
        """Return inbound members, live or not, of two domains other than the author's, or else nothing.

        With a key share in each of those, a contribution survives the loss of the author's domain.
        """
        if not self.declared:
            return []
        if self._key_owners is None:
            names = sorted(self._index.share_keys.keys() - self._outbox.state.excluded_clinics.keys())
            # A new coordinator cannot tell a recent failure from an old one, but the ledger can.
            names.sort(key=lambda name: self._index.key_owners.get(self.declared.get(name, "")) != name)
            owners = self.spread_names(sorted(names, key=self._availability.get_absence_s))[:SHARE_COUNT]
            self._key_owners = owners[: self.count_domains(owners)]
        others = [name for name in self._key_owners if self.get_domain(name) != self.get_domain(author)]
        return others[:2] if len(others) >= 2 else []

    def awaits_share_key(self, author: str) -> bool:
        """Whether the author lacks reserve holders only because a domain has not announced a key yet."""
        if not (self.declared and self._index.has_unannounced_members) or self.list_reserve_holders(author):
            return False
        if self._key_domains is None:
            names = [*(self._key_owners or ()), *self._index.list_keyless_members()]
            self._key_domains = set(map(self.get_domain, names))
        return len(self._key_domains - {self.get_domain(author)}) >= 2

    def index_member(self, name: str, is_inbound: bool) -> None:
        """Call it after each change of the member's domain or address."""
        for names in self._inbound_names.values():
            names.discard(name)
        if is_inbound:
            self._inbound_names[self._index.by_clinic.get(name, "")].add(name)
        self._update_layout()

    def assign_domain(self, names: Sequence[str], domain: str | None) -> None:
        members = self._outbox.state.keys.get("clinic", {})
        if unknown := ", ".join(repr(name[:64]) for name in names if name not in members):
            raise RefusalError("unknown_node", f"no enrolled clinic is named {unknown}")
        self._outbox.append_record(DomainAssigned(clinics=tuple(sorted(set(names))), domain=domain))
        for name in names:
            self.index_member(name, any(name in inbound for inbound in self._inbound_names.values()))

    def record_availability(self) -> None:
        self._update_layout()
        available, accepting_count = set(), 0
        for domain, names in self._inbound_names.items():
            if domain and any(map(self._availability.can_hold, names)):
                available.add(domain)
            max_count = 1 if domain and self.declared else SHARE_COUNT
            accepting_count += len(list(islice(filter(self._availability.can_accept, names), max_count)))
        self.accepting_count = min(accepting_count, SHARE_COUNT)
        domains = tuple(sorted(available))
        key_owners = tuple(filter(None, map(self._choose_key_owner, domains))) if self.declared else ()
        if available != self._index.available or any(
            self._index.key_owners.get(self.declared[name]) != name for name in key_owners
        ):
            self._outbox.append_record(DomainsAvailable(domains=domains, key_owners=key_owners))

    def _choose_key_owner(self, domain: str) -> str | None:
        """Keep the recorded one while it can hold, because each change is a record."""
        names, recorded = self._inbound_names[domain], self._index.key_owners.get(domain, "")
        if recorded in names and self._availability.can_hold(recorded):
            return recorded
        owners = (name for name in names if name in self._index.share_keys and name in self.declared)
        return min(filter(self._availability.can_hold, owners), default=None)

    def _update_layout(self) -> None:
        is_divided = self._index.has_several_domains(self._outbox.state.joined_sequences)
        self.declared = self._index.by_clinic if is_divided else {}
        self._key_owners = self._key_domains = None
