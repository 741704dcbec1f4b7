"""The oracle's model of failure domains, and which of them must not be able to unmask a contribution."""

from collections import defaultdict
from typing import NamedTuple

from peermoe.ledger import records


class Restriction(NamedTuple):
    # The ledger's sequence that the author knew when it masked.
    sequence: int
    # domain -> its members
    members: dict[str, list[str]]


class ShareDomains:
    def __init__(self):
        # By inbound member that is not being revoked.
        self.share_keys = {}
        self._configured, self._assigned, self._members = {}, {}, set()
        # By clinic, also after its revocation: its domain, and the sequence of that domain's last change.
        self._domains, self._change_sequences = {}, {}
        self._opening_sequences, self._known_sequences = {}, {}

    def apply_record(self, sequence, record):
        match record:
            case records.RoundOpened():
                self._opening_sequences[record.round] = sequence
            case records.ClinicJoined(clinic=name):
                self._configured[name], self.share_keys[name] = record.domain, record.share_key
                self._members.add(name)
                self._update_domains([name], sequence)
            case records.DomainAssigned():
                self._assigned |= dict.fromkeys(record.clinics, record.domain)
                self._update_domains(record.clinics, sequence)
            case records.ClinicExcluded():
                self.share_keys.pop(record.clinic, None)
            case records.NodeRevoked(role="clinic", name=name):
                self._configured[name] = self._assigned[name] = None
                self._members.discard(name)
                self.share_keys.pop(name, None)

    def _update_domains(self, names, sequence):
        for name in names:
            if (domain := self._assigned.get(name) or self._configured.get(name)) != self._domains.get(name):
                self._domains[name], self._change_sequences[name] = domain, sequence

    def get_domain(self, name):
        """A clinic without a domain is its own, and so is each clinic if all members declare the same."""
        is_divided = len(set(map(self._domains.get, self._members))) > 1
        return (is_divided and self._domains.get(name)) or (name,)

    def count_domains(self, names):
        return len(set(map(self.get_domain, names)))

    def count_other_domains(self, author):
        """Count the domains besides the author's that have an inbound member, whether or not it runs."""
        return self.count_domains([author, *filter(self.share_keys.get, self.share_keys)]) - 1

    def record_opening(self, clinic, round_number):
        """From now on, the clinic's holders must respect the domains as of that round's opening."""
        self._known_sequences[clinic] = self._opening_sequences[round_number]

    def create_restriction(self, author):
        sequence, members = self._known_sequences.get(author, 0), defaultdict(list)
        for name, domain in self._domains.items():
            if domain and self._change_sequences[name] <= sequence:
                members[domain].append(name)
        # The author's domain has its seeds anyway.
        members.pop(self._domains.get(author), None)
        return Restriction(sequence, members)

    def exempt_domain(self, restriction, author):
        """An author takes its seeds into the domain to which it moves."""
        restriction.members.pop(self._domains.get(author), None)

    def list_readers(self, restriction, seeds, known_seeds):
        """Return the restricted domains whose members have had all of `seeds` between them."""
        readers = []
        for domain, names in restriction.members.items():
            unmoved = [name for name in names if self._change_sequences[name] <= restriction.sequence]
            if all(any(seed in known_seeds[name] for name in unmoved) for seed in seeds):
                readers.append(domain)
        return readers
