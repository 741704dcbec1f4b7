"""Which invitations the ledger has issued, and which of them may still be used."""

from collections.abc import Collection, Mapping

import msgspec

from peermoe.ledger.records import InvitationsChanged, NodeRevoked


class InvitationIndex(msgspec.Struct):
    # identifier -> the names of its clinic, and of its witness if it has one
    unused: dict[str, tuple[str, ...]] = {}
    withdrawn: set[str] = set()
    # name -> the sequence of its last invitation or revocation
    sequences: dict[str, int] = {}
    # name that is revoked and not invited since -> whether it was ever invited
    revoked_names: dict[str, bool] = {}
    # Witnesses that have had a key, even if they have none now.
    revoked_witnesses: set[str] = set()

    def was_invited(self, name: str) -> bool:
        return self.revoked_names.get(name, name in self.sequences)

    def list_unused(self, names: Collection[str]) -> list[str]:
        """Return the identifiers of the unused invitations that have one of `names`."""
        name_set = set(names)
        return [identifier for identifier, item in self.unused.items() if not name_set.isdisjoint(item)]

    def create_issue(self, issued: Mapping[str, tuple[str, ...]]) -> InvitationsChanged:
        """Only the newest invitation of a name works."""
        withdrawn = self.list_unused([name for names in issued.values() for name in names])
        return InvitationsChanged(issued=dict(issued), withdrawn=tuple(withdrawn))

    def add_record(self, sequence: int, record: InvitationsChanged) -> None:
        unused = self.list_unused([*record.withdrawn_names, *record.revoked_names])
        for identifier in (*record.withdrawn, *unused):
            self.unused.pop(identifier, None)
            self.withdrawn.add(identifier)
        for name in record.revoked_names:
            self.revoked_names[name], self.sequences[name] = self.was_invited(name), sequence
        self.sequences |= dict.fromkeys(record.withdrawn_names, sequence)
        self.unused |= record.issued
        for name in (name for names in record.issued.values() for name in names):
            self.sequences[name] = sequence
            self.revoked_names.pop(name, None)

    def add_revocation(self, sequence: int, record: NodeRevoked) -> None:
        # The records of earlier releases must replay to the states of their snapshots.
        if self.sequences:
            if record.role == "witness":
                self.revoked_witnesses.add(record.name)
            if record.reason in ("revoked", "left"):
                self.add_record(sequence, InvitationsChanged(revoked_names=(record.name,)))
                self.revoked_names[record.name] = True
