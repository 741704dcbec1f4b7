"""The records with which the ledger decides an enrolment, or a machine's offline changes. No I/O."""

from collections.abc import Iterator, Mapping, Sequence, Set

from peermoe.enrolment.offline_store import Entry, OfflineChanges
from peermoe.errors import RefusalError
from peermoe.ledger.records import InvitationsChanged, InvitationsWithdrawn, NodeEnrolled, NodeRevoked, Record
from peermoe.ledger.state import LedgerState
from peermoe.transport.tls import CLINIC_ROLE, WITNESS_ROLE


def create_enrolments(identifier: str, names: Sequence[str], keys: Sequence[str]) -> list[NodeEnrolled]:
    """Return the clinic's record, and the witness's if there is one."""
    return [
        NodeEnrolled(name=name, role=role, key=key, invitation=f"{identifier}/{role}")
        for role, name, key in zip((CLINIC_ROLE, WITNESS_ROLE), names, keys, strict=False)
    ]


def is_used(state: LedgerState, identifier: str) -> bool:
    return f"{identifier}/{CLINIC_ROLE}" in state.used_invitations


def is_decided(state: LedgerState, identifier: str) -> bool:
    index = state.invitations
    return identifier in index.unused or identifier in index.withdrawn or is_used(state, identifier)


def is_released_invitation_withdrawn(state: LedgerState, names: Sequence[str], issued_at_ms: int) -> bool:
    """Releases up to 0.2 withdrew by time. Every invitation or revocation of a newer release is later."""
    return any(
        name in state.invitations.sequences
        or issued_at_ms < max(state.invitation_cutoffs_ms.get(name, 0), state.claim_cutoffs_ms.get(name, 0))
        for name in names
    )


def check_enrolment(state: LedgerState, record: NodeEnrolled, *, may_replace: bool) -> None:
    """A repeat with the enrolled key passes, so that a lost answer does not waste the invitation."""
    if record.key in (keys := state.get_keys(record.role, record.name)):
        return
    if record.invitation in state.used_invitations:
        raise RefusalError("used_invitation", f"this invitation for {record.name} was already used")
    if record.key in state.revoked_keys:
        raise RefusalError("revoked", f"this key of {record.name} is revoked; join into a new directory")
    if keys and not may_replace:
        message = f"{record.name} is enrolled with another key; if that key is lost, use `invite --replace`"
        raise RefusalError("name_in_use", message)


def list_enrolment_records(state: LedgerState, *enrolments: NodeEnrolled) -> list[Record]:
    """A new key revokes the name's other keys."""
    records: list[Record] = []
    for item in enrolments:
        if item.invitation not in state.used_invitations:
            if (keys := state.get_keys(item.role, item.name)) and item.key not in keys:
                records.append(
                    NodeRevoked(name=item.name, role=item.role, keys=tuple(sorted(keys)), reason="replaced")
                )
            records.append(item)
    return records


def iterate_offline_records(
    state: LedgerState,
    changes: OfflineChanges,
    starting_keys: Mapping[str, str] | None = None,
    current_identifiers: Set[str] = frozenset(),
) -> Iterator[Record]:
    """The caller applies each record to `state` before it takes the next. A repeat yields nothing.

    `starting_keys` has each connected witness's key while an epoch starts. A ledger that already runs did not
    need the recovery, which may be much older than the witness's present key. `current_identifiers` are
    known to follow all records of `state`.
    """
    index, known_ms = state.invitations, state.invitation_cutoffs_ms
    new_entries = [entry for entry in changes.entries if not is_decided(state, entry.identifier)]
    # An entry of a machine that missed a name's last change may be the older of the two.
    issued = {
        entry.identifier: entry.names
        for entry in new_entries
        if entry.kind == "issued"
        and all(index.sequences.get(name, 0) <= entry.sequence for name in entry.names)
    }
    # So may a `join`. The sequence 0 is that of a machine without a copy, whose entries have no known order.
    stale = {
        entry.identifier
        for entry in changes.list_entries("used")
        if 0 < entry.sequence < index.sequences.get(entry.names[1], 0)
        and not (entry.identifier in current_identifiers or entry.identifier in index.unused)
    }
    if later_ms := {
        name: value for name, value in changes.cutoffs_ms.items() if value > known_ms.get(name, 0)
    }:
        yield InvitationsWithdrawn(cutoffs_ms=later_ms)
    for entry in new_entries:
        if entry.kind == "revocation":
            yield InvitationsChanged(withdrawn=(entry.identifier,), revoked_names=entry.names)
    yield from _iterate_used_records(state, changes.list_entries("used"), stale, starting_keys)
    void_entries = [
        entry
        for entry in changes.entries
        if (entry.kind == "replaced" and entry.identifier in index.unused)
        or (
            entry.kind != "used"
            and entry.identifier not in issued
            and not is_decided(state, entry.identifier)
        )
    ]
    if void_entries:
        yield InvitationsChanged(
            withdrawn=tuple(entry.identifier for entry in void_entries),
            withdrawn_names=tuple(sorted({name for entry in void_entries for name in entry.names})),
        )
    if issued:
        yield index.create_issue(issued)


def _iterate_used_records(
    state: LedgerState, entries: list[Entry], stale: Set[str], starting_keys: Mapping[str, str] | None
) -> Iterator[Record]:
    """Enrol or revoke each key of `entries`. A witness goes to its connected host, or else to the newest."""
    connected_keys, settled_witnesses = set((starting_keys or {}).values()), set()
    for entry in sorted(entries, key=lambda entry: entry.keys[1] in connected_keys)[::-1]:
        clinic, witness = create_enrolments(entry.identifier, entry.names, entry.keys)
        keys, accepted = state.get_keys(WITNESS_ROLE, witness.name), []
        if _is_valid(state, entry, clinic):
            has_host = state.has_had_host(witness.name)
            may_replace = (
                starting_keys is not None
                and entry.identifier not in stale
                and witness.name not in settled_witnesses
                and connected_keys.isdisjoint(keys)
                and not (entry.is_founding and has_host)
            )
            is_accepted = may_replace or witness.key in keys or not (has_host or keys)
            accepted = [clinic, witness][: 2 if is_accepted and witness.key not in state.revoked_keys else 1]
            if entry.issued_at_ms is None and not is_decided(state, entry.identifier):
                yield state.invitations.create_issue({entry.identifier: entry.names[: len(accepted)]})
            yield from list_enrolment_records(state, *accepted)
        if witness in accepted:
            settled_witnesses.add(witness.name)
    for entry in entries:
        enrolments = create_enrolments(entry.identifier, entry.names, entry.keys)
        void_keys = {item.key for item in enrolments if item.key not in state.get_keys(item.role, item.name)}
        if keys_to_revoke := tuple(sorted(void_keys - state.revoked_keys)):
            # Under this role, the names' other keys stay valid.
            yield NodeRevoked(name=entry.names[0], role="invitation", keys=keys_to_revoke, reason="withdrawn")


def _is_valid(state: LedgerState, entry: Entry, clinic: NodeEnrolled) -> bool:
    index, keys = state.invitations, state.get_keys(CLINIC_ROLE, clinic.name)
    if entry.issued_at_ms is not None and is_released_invitation_withdrawn(
        state, entry.names, entry.issued_at_ms
    ):
        return False
    return not (
        entry.identifier in index.withdrawn
        or is_used(state, entry.identifier)
        or (clinic.name in index.revoked_names and index.sequences[clinic.name] > entry.sequence)
        or clinic.key in state.revoked_keys
        or (keys and clinic.key not in keys)
    )
