"""Each member's failure domain and role, and the rule that copies span domains."""

from collections.abc import Iterable, Sequence

import msgspec

from peermoe.ledger.records import ClinicJoined, DomainAssigned, DomainsAvailable


class DomainIndex(msgspec.Struct):
    """A member without a domain is a domain of its own."""

    by_clinic: dict[str, str] = {}
    # What each member's configuration declares. The operator's assignment takes precedence.
    configured: dict[str, str] = {}
    assigned: dict[str, str] = {}
    # The domains in which some member can hold a copy.
    available: set[str] = set()
    # Those that were available once, and are not now.
    missing: set[str] = set()
    storage_peers: set[str] = set()
    # witness -> the member that last joined with it
    witness_hosts: dict[str, str] = {}
    # witness -> the domain of its revoked host. The witness may still run and vote there.
    revoked_host_domains: dict[str, str] = {}
    # By inbound member, the public key to which authors encrypt its key shares.
    share_keys: dict[str, bytes] = {}
    # By domain, the last recorded owner of a share key that could hold a copy.
    key_owners: dict[str, str] = {}
    # The members of holders' domains that last joined on a release without share keys. None while all did.
    unannounced_members: set[str] | None = None
    # Likewise, members without a domain that are known to be inbound.
    unannounced_holders: set[str] = set()

    def await_holders(self, holders: Iterable[str]) -> None:
        """Call it at an epoch's start. Before share keys, only a copy or a role shows an inbound member."""
        if self.unannounced_members is None:
            self.unannounced_holders |= self.storage_peers.union(holders) - self.by_clinic.keys()

    def add_join(self, record: ClinicJoined) -> dict[str, str]:
        """Like the other changes, it returns the declared domain that each moved member has left."""
        name = record.clinic
        if record.share_key is not None and self.unannounced_members is None:
            domains = self.available | self.missing
            self.unannounced_members = {key for key, domain in self.by_clinic.items() if domain in domains}
        self._forget_declarations(name)
        if record.domain:
            self.configured[name] = record.domain
        if record.role == "storage":
            self.storage_peers.add(name)
        if record.share_key:
            self.share_keys[name] = record.share_key
        if record.witness:
            self.witness_hosts[record.witness] = name
            self.revoked_host_domains.pop(record.witness, None)
        return self._update_domains([name])

    def add_assignment(self, record: DomainAssigned) -> dict[str, str]:
        for name in record.clinics:
            self.assigned.pop(name, None)
            if record.domain:
                self.assigned[name] = record.domain
        return self._update_domains(record.clinics)

    def set_availability(self, record: DomainsAvailable) -> None:
        self.missing = (self.missing | self.available).difference(record.domains)
        self.available = set(record.domains)
        self.key_owners |= {
            self.by_clinic[name]: name for name in record.key_owners if name in self.by_clinic
        }

    def remove_member(self, name: str) -> dict[str, str]:
        for witness, host in self.witness_hosts.items():
            if host == name:
                self.revoked_host_domains[witness] = self.by_clinic.get(name, "")
        self._forget_declarations(name)
        self.assigned.pop(name, None)
        return self._update_domains([name])

    def has_several_domains(self, members: Iterable[str]) -> bool:
        """Whether a domain is declared, and does not contain all of `members`."""
        domains = map(self.by_clinic.get, members if self.by_clinic else ())
        first = next(domains, None)
        return any(domain != first for domain in domains)

    @property
    def has_unannounced_members(self) -> bool:
        return bool(self.unannounced_members or self.unannounced_holders)

    def list_keyless_members(self) -> list[str]:
        """Return the unannounced members of the domains that could hold once, and have no share key yet."""
        if not self.has_unannounced_members:
            return []
        domains = (self.available | self.missing).difference(map(self.by_clinic.get, self.share_keys))
        names = (name for name in self.unannounced_members or () if self.by_clinic.get(name) in domains)
        return sorted(self.unannounced_holders.union(names))

    def get_witness_domain(self, witness: str) -> str | None:
        """For quorums. Unlike `get_host_domain`, which stored additions passed, it outlasts a revocation."""
        domain = self.get_host_domain(witness)
        return self.revoked_host_domains.get(witness) if domain is None else domain

    def get_host_domain(self, witness: str) -> str | None:
        """Return None for a witness without a host, and an empty string if that has no domain."""
        return self.by_clinic.get(host, "") if (host := self.witness_hosts.get(witness)) else None

    def is_spread(self, holders: Sequence[str], author: str = "") -> bool:
        """Holders may share a domain only if they use every available one, except perhaps the author's.

        Every release's records pass this. `FailureDomains.choose_holders` is stricter.
        """
        domains = list(filter(None, map(self.by_clinic.get, holders)))
        return len(set(domains)) == len(domains) or self.available <= {*domains, self.by_clinic.get(author)}

    def _forget_declarations(self, name: str) -> None:
        self.configured.pop(name, None)
        self.share_keys.pop(name, None)
        if self.unannounced_members:
            self.unannounced_members.discard(name)
        self.unannounced_holders.discard(name)
        self.storage_peers.discard(name)
        self.witness_hosts = {key: host for key, host in self.witness_hosts.items() if host != name}

    def _update_domains(self, names: Sequence[str]) -> dict[str, str]:
        former_domains = {}
        for name in names:
            former = self.by_clinic.pop(name, None)
            if domain := self.assigned.get(name) or self.configured.get(name):
                self.by_clinic[name] = domain
            if former and former != domain:
                former_domains[name] = former
        return former_domains
