"""Keeps the two holders of every blob in different failure domains."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from peermoe.data.links import spread_domains


class FailureDomains:
    """A clinic that declares no domain is a domain of its own."""

    def __init__(self, can_hold: Callable[[str], bool]) -> None:
        self.declared: dict[str, str] = {}
        self._can_hold = can_hold
        # By declared domain, or by the empty string.
        self._inbound_names: dict[str, set[str]] = defaultdict(set)

    def set_domain(self, name: str, domain: str | None, is_inbound: bool) -> None:
        self._inbound_names[self.declared.pop(name, "")].discard(name)
        if domain:
            self.declared[name] = domain.casefold()
        if is_inbound:
            self._inbound_names[self.declared.get(name, "")].add(name)

    def list_neighbours(self, names: Iterable[str]) -> set[str]:
        """Return the inbound clinics in the declared domains of `names`."""
        domains = {self.declared[name] for name in names if name in self.declared}
        return set[str]().union(*(self._inbound_names[domain] for domain in domains))

    def spread_names(self, names: Iterable[str]) -> list[str]:
        return spread_domains(names, self.declared.get) if self.declared else list(names)

    def choose_holders(self, names: Iterable[str], author: str = "") -> tuple[str, ...]:
        """Return two of `names`, or fewer if the blob needs another copy."""
        holders = self.spread_names(names)[:2]
        return tuple(holders[:1] if self.needs_other_domain(holders, author) else holders)

    def is_one_domain(self, holders: Sequence[str]) -> bool:
        domain = self.declared.get(holders[0]) if holders else None
        return domain is not None and all(self.declared.get(name) == domain for name in holders)

    def needs_other_domain(self, holders: Sequence[str], author: str = "") -> bool:
        """Whether `holders` share one domain, although a clinic of another could hold a copy."""
        return self.is_one_domain(holders) and any(
            name != author and self._can_hold(name)
            for other, names in self._inbound_names.items()
            if other != self.declared[holders[0]]
            for name in names
        )
