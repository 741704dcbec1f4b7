"""Decides which failure domains must not be able to unmask a contribution.

The exception "unless no other domain can hold" is judged by the simulated machines, and not by the
coordinator's opinion of them.
"""

from collections import defaultdict
from typing import NamedTuple

from peermoe.ledger import records

# A clinic that no fault has hit for this long can hold a key share.
_HEALTHY_S = 3.0


class Restriction(NamedTuple):
    # The ledger's sequence that the author knew when it masked.
    sequence: int
    # domain -> its members
    members: dict[str, list[str]]


class ShareDomains:
    def __init__(self, nodes):
        self._nodes = nodes
        self._configured, self._assigned = {}, {}
        # By clinic: its domain, and the sequence of that domain's last change.
        self._domains, self._change_sequences = {}, {}
        self._opening_sequences, self._known_sequences = {}, {}

    def apply_record(self, sequence, record):
        match record:
            case records.RoundOpened():
                self._opening_sequences[record.round] = sequence
            case records.ClinicJoined():
                self._configured[record.clinic] = record.domain
            case records.DomainAssigned():
                self._assigned |= dict.fromkeys(record.clinics, record.domain)
            case records.NodeRevoked(role="clinic"):
                self._configured[record.name] = self._assigned[record.name] = None
            case _:
                return
        for name, configured in self._configured.items():
            if (domain := self._assigned.get(name) or configured) != self._domains.get(name):
                self._domains[name], self._change_sequences[name] = domain, sequence

    def record_opening(self, clinic, round_number):
        """From now on, the clinic's holders must respect the domains as of that round's opening."""
        self._known_sequences[clinic] = self._opening_sequences[round_number]

    def create_restriction(self, author):
        sequence, members = self._known_sequences.get(author, 0), defaultdict(list)
        for name, domain in self._domains.items():
            if (
                domain
                and self._change_sequences[name] <= sequence
                and self._nodes[name].config.listen_address
            ):
                members[domain].append(name)
        holders = {
            name
            for name, node in self._nodes.items()
            if name != author and self._domains.get(name) and node.can_hold(_HEALTHY_S)
        }
        has_three_domains = len(members) >= 3
        # The author's domain has its seeds anyway.
        members.pop(self._domains.get(author), None)
        return Restriction(
            sequence,
            {
                domain: names
                for domain, names in members.items()
                if has_three_domains and any(self._domains[name] != domain for name in holders)
            },
        )

    def list_readers(self, restriction, seeds, known_seeds):
        """Return the restricted domains whose members have had all of `seeds` between them."""
        readers = []
        for domain, names in restriction.members.items():
            unmoved = [name for name in names if self._change_sequences[name] <= restriction.sequence]
            if all(any(seed in known_seeds[name] for name in unmoved) for seed in seeds):
                readers.append(domain)
        return readers
