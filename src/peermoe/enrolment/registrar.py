"""Decides which keys the authority certifies. See journal/enrolment.md."""

import asyncio
import contextlib
import copy
import logging
import sys
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Protocol

import msgspec
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey

from peermoe.enrolment import authority, rules
from peermoe.enrolment.invitation import Invitation, verify_token
from peermoe.enrolment.messages import (
    EnrolmentReply,
    EnrolmentRequest,
    InvitationReply,
    InvitationRequest,
    IssuedCertificate,
)
from peermoe.enrolment.offline_store import Entry, OfflineChanges, OfflineStore
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import InvitationsChanged, NodeEnrolled, NodeRevoked, Record
from peermoe.ledger.state import LedgerState, create_state
from peermoe.transport.tls import WITNESS_ROLE, Identity

logger = logging.getLogger(__name__)


class Ledger(Protocol):
    def get_state(self) -> LedgerState | None:
        """Return None until this coordinator has recovered the ledger."""

    def get_known_state(self) -> LedgerState:
        """Return the last known state, also while the ledger is not running. Raises RefusalError."""

    async def check_majority_without(self, name: str) -> None:
        """Raise RefusalError if the ledger would stop without the witness `name`."""

    def map_connected_keys(self) -> Mapping[str, str]:
        """Return the key of each connected witness."""

    def apply_records(self, *records: Record) -> None:
        """Apply `records` without waiting for their commit."""

    async def commit_records(self, *records: Record) -> None:
        """Apply `records` at once, and return when they and all earlier ones are committed."""


def _parse_key(signing_request: bytes | None) -> EllipticCurvePublicKey:
    try:
        return authority.verify_signing_request(signing_request or b"")
    except ValueError as error:
        raise RefusalError("bad_request", f"invalid signing request: {error}") from error


class Registrar:
    """Nothing awaits between a check and the change that it allows, so requests need no lock."""

    def __init__(
        self, issuer: authority.Authority, lifetime_days: float, store: OfflineStore, ledger: Ledger
    ) -> None:
        self._authority = issuer
        self._lifetime_days = lifetime_days
        self._store = store
        self._ledger = ledger
        # The used invitations and the revocations of other machines, until the next epoch starts.
        self._remote_entries: dict[Entry, None] = {}
        # Another coordinator may have been active since these were written.
        self._earlier_identifiers = {entry.identifier for entry in self.read_local_changes().entries}
        # The last changes that the ledger has decided, which a read-only disk keeps in the file.
        self._decided_changes = OfflineChanges()

    def read_local_changes(self) -> OfflineChanges:
        """A damaged file must not stop the ledger. `verify_invitation` and the commands report it."""
        try:
            return self._store.read_changes()
        except InputError:
            return OfflineChanges()

    def add_remote_changes(self, changes: OfflineChanges) -> None:
        """A recovery may need several replacements whose `join` different machines accepted."""
        self._remote_entries |= dict.fromkeys(
            changes.list_entries("used") + changes.list_entries("revocation")
        )

    def check_witness_key(self, state: LedgerState, name: str, key: str) -> None:
        """Raise RefusalError unless an epoch that starts from `state` would have the witness's `key`."""
        if key in state.get_keys(WITNESS_ROLE, name):
            return
        projected = create_state(state.genesis)
        for field in ("sequence", *LedgerState.CREDENTIAL_FIELDS):
            setattr(projected, field, copy.deepcopy(getattr(state, field)))
        for record in rules.iterate_offline_records(
            projected, self._collect_changes(), {}, self._list_current_identifiers()
        ):
            projected.apply_record(record)
        if key in projected.revoked_keys:
            raise RefusalError("forbidden", f"the invitation of this key of {name} is void")
        projected.check_key(WITNESS_ROLE, name, key)

    def start_epoch(self) -> None:
        """Call this before the epoch's first session, which may need one of the keys."""
        with contextlib.suppress(RefusalError):
            self._apply_changes(self._collect_changes(), self._ledger.map_connected_keys())
            self._remote_entries.clear()
            self.enrol_founders()

    def enrol_founders(self) -> None:
        """A witness's first host votes even if its `join` was lost with a coordinator's state."""
        state = self._require_state()
        for name, key in self._ledger.map_connected_keys().items():
            if state.is_unclaimed_witness(name) and key not in state.revoked_keys:
                self._ledger.apply_records(
                    NodeEnrolled(name=name, role=WITNESS_ROLE, key=key, invitation=f"founding/{key}")
                )

    async def commit_changes(self, changes: OfflineChanges) -> None:
        self._apply_changes(changes)
        await self._ledger.commit_records()

    async def flush_local_changes(self, forward: Callable[[OfflineChanges], Awaitable[None]] | None) -> None:
        """Have the ledger decide this machine's file. A standby passes `forward`. Raises RefusalError."""
        changes = await asyncio.to_thread(self._store.read_changes)
        if changes in (OfflineChanges(), self._decided_changes):
            return
        if forward:
            self._earlier_identifiers.update(entry.identifier for entry in changes.entries)
            await forward(changes)
        else:
            await self.commit_changes(self._mark_current(changes))
        self._decided_changes = changes
        await asyncio.to_thread(self._store.remove_changes, changes)

    async def change_invitations(self, request: InvitationRequest) -> InvitationReply:
        # The machine's earlier commands go first.
        self._apply_changes(self._mark_current(self.read_local_changes()))
        state = self._require_state()
        index, names = (
            state.invitations,
            [*request.revoked_names, *(item[0] for item in request.issued.values())],
        )
        invited_names = [
            name for name in names if index.was_invited(name) or name in state.invitation_cutoffs_ms
        ]
        records = [InvitationsChanged(revoked_names=request.revoked_names)] if request.revoked_names else []
        if issued := {key: item for key, item in request.issued.items() if not rules.is_decided(state, key)}:
            records.append(index.create_issue(issued))
        await self._ledger.commit_records(*records)
        return InvitationReply(sorted(invited_names))

    def verify_invitation(self, token: str) -> Invitation:
        invitation = verify_token(self._authority, token, time.time())
        try:
            changes = self._store.read_changes()
        except InputError as error:
            raise RefusalError("catching_up", f"cannot check for a withdrawal: {error}") from error
        if self._ledger.get_state():
            self._apply_changes(self._mark_current(changes))
        state, identifier = self._ledger.get_known_state(), invitation.identifier
        entry = changes.find_entry(identifier)
        if rules.is_used(state, identifier):
            is_withdrawn = invitation.clinic in state.invitations.revoked_names
        elif invitation.is_recorded:
            is_withdrawn = identifier in state.invitations.withdrawn or bool(
                entry and entry.kind == "replaced"
            )
        else:
            is_withdrawn = rules.is_released_invitation_withdrawn(
                state, invitation.names, invitation.issued_at_ms
            )
        if is_withdrawn:
            raise RefusalError(
                "withdrawn_invitation",
                f"this invitation was withdrawn when {' or '.join(invitation.names)} was revoked or invited "
                "again; ask the operator for the current token",
            )
        if not self._ledger.get_state():
            if not (invitation.witness and (entry or _is_released_founding(state, changes, invitation))):
                raise RefusalError(
                    "ledger_unavailable",
                    "the ledger is not running; until the witnesses' clinics have joined and started, only a "
                    "witness's token works, and only on the machine that issued it during this outage",
                )
        elif invitation.is_recorded and not rules.is_decided(state, identifier):
            raise RefusalError(
                "unknown_invitation",
                "this invitation was issued while the ledger was not running, and never reached it; start "
                "the coordinator of the machine that issued it, or run `invite` again",
            )
        return invitation

    async def enrol_clinic(self, request: EnrolmentRequest) -> EnrolmentReply:
        invitation = self.verify_invitation(request.token)
        witness, may_replace = invitation.witness, invitation.is_recovery or invitation.is_replacement
        if (
            witness
            and may_replace
            and witness in self._ledger.map_connected_keys()
            and self._ledger.get_state()
        ):
            await self._ledger.check_majority_without(witness)
            self.verify_invitation(request.token)
        if request.former_witness:
            self._check_former_witness(invitation.clinic, *request.former_witness)
        keys = [
            _parse_key(request.clinic_request),
            *([_parse_key(request.witness_request)] if witness else []),
        ]
        fingerprints = tuple(map(authority.compute_fingerprint, keys))
        enrolments = rules.create_enrolments(invitation.identifier, invitation.names, fingerprints)
        state, known_state = self._ledger.get_state(), self._ledger.get_known_state()
        is_founding = witness is not None and not (invitation.is_recovery or _has_host(known_state, witness))
        if not (state or is_founding or invitation.is_recovery):
            message = f"the ledger is not running, so {witness} needs a token from `invite --recover`"
            raise RefusalError("ledger_unavailable", message)
        # A stale copy may have an earlier key of a member.
        may_replace_clinic = invitation.is_replacement or (request.is_member and not state)
        for record, is_replaceable in zip(
            enrolments, (may_replace_clinic, may_replace or is_founding), strict=False
        ):
            rules.check_enrolment(known_state, record, may_replace=is_replaceable)
            is_new_use = record.invitation not in known_state.used_invitations
            if (
                invitation.is_replacement
                and is_new_use
                and record.key in known_state.get_keys(record.role, record.name)
            ):
                message = f"the token replaces this key of {record.name}; join into a new directory"
                raise RefusalError("revoked", message)
        if invitation.is_recovery or not state:
            self._store_use(invitation, fingerprints, is_founding, bool(state) or request.is_member)
        if state:
            try:
                await self._ledger.commit_records(*rules.list_enrolment_records(state, *enrolments))
            except RefusalError:
                # The commit may need this very witness, and the stored entry repeats it.
                if not invitation.is_recovery:
                    raise
        logger.info("enrolled %s with key %s (witness: %s)", invitation.clinic, fingerprints[0], witness)
        certificates = [
            self._issue_certificate(item.name, item.role, key)
            for item, key in zip(enrolments, keys, strict=True)
        ]
        return EnrolmentReply(certificates[0], certificates[1] if witness else None, is_founding)

    def check_member(self, identity: Identity) -> None:
        if (state := self._ledger.get_state()) and identity.key in state.revoked_keys:
            raise RefusalError("revoked", f"the key of {identity.name} is revoked")

    def renew_certificate(self, identity: Identity, key: EllipticCurvePublicKey) -> IssuedCertificate:
        self._require_keys(identity)
        return self._issue_certificate(identity.name, identity.role, key)

    async def add_key(self, identity: Identity, signing_request: bytes) -> IssuedCertificate:
        """The first step of a rotation. The caller's present key stays valid."""
        self._require_keys(identity)
        state, (name, role, _), key = self._require_state(), identity, _parse_key(signing_request)
        if name in state.excluded_clinics:
            raise RefusalError("revoked", f"{name} is being revoked")
        fingerprint = authority.compute_fingerprint(key)
        if fingerprint in state.revoked_keys or f"rotation/{fingerprint}" in state.used_invitations:
            raise RefusalError("bad_request", f"the key {fingerprint} is not new")
        record = NodeEnrolled(name=name, role=role, key=fingerprint, invitation=f"rotation/{fingerprint}")
        await self._ledger.commit_records(record)
        return self._issue_certificate(name, role, key)

    def list_rotation_records(self, identity: Identity) -> list[Record]:
        """Return the records of a rotation's second step. Under their role, the node stays a member."""
        keys = tuple(sorted(self._require_keys(identity) - {identity.key}))
        return [NodeRevoked(name=identity.name, role="rotation", keys=keys, reason="rotated")] if keys else []

    def _require_keys(self, identity: Identity) -> set[str]:
        if identity.key not in (keys := self._require_state().get_keys(identity.role, identity.name)):
            raise RefusalError(
                "forbidden", f"{identity.name} is not an enrolled {identity.role} with this key"
            )
        return keys

    def _check_former_witness(self, clinic: str, name: str, key: str) -> None:
        """Raise RefusalError if the witness that `clinic` has hosted may still be one."""
        if state := self._ledger.get_state():
            if key in state.get_keys(WITNESS_ROLE, name):
                raise RefusalError(
                    "name_in_use", f"{clinic} hosts {name}, and each witness needs its own clinic"
                )
        elif (
            key not in self._ledger.get_known_state().revoked_keys
            and self._ledger.map_connected_keys().get(name, key) == key
        ):
            raise RefusalError(
                "name_in_use",
                f"{clinic} hosts {name}, as far as is known while the ledger is not running; invite another "
                f"host or, if {name} was moved, start its present host and repeat `join`",
            )

    def _store_use(
        self, invitation: Invitation, keys: tuple[str, ...], is_founding: bool, is_name_checked: bool
    ) -> None:
        """The entry makes the invitation single-use until the ledger has it."""
        state = self._ledger.get_known_state()
        try:
            with self._store.edit_changes() as changes:
                entry = changes.find_entry(invitation.identifier)
                if entry and entry.keys == keys:
                    return
                for other in changes.list_entries("used"):
                    _check_other_use(other, invitation, keys, is_founding, is_name_checked)
                issued_at_ms = None if invitation.is_recorded else invitation.issued_at_ms
                sequence = entry.sequence if entry else 0
                if state.epoch and not (sequence and invitation.identifier in self._earlier_identifiers):
                    sequence = max(state.sequence, sequence)
                changes.entries = [other for other in changes.entries if other is not entry]
                changes.entries.append(
                    Entry(
                        invitation.identifier,
                        "used",
                        invitation.names,
                        sequence,
                        keys,
                        is_founding,
                        issued_at_ms,
                    )
                )
        except InputError as error:
            raise RefusalError("catching_up", f"cannot store the enrolment: {error}") from error

    def _mark_current(self, changes: OfflineChanges) -> OfflineChanges:
        """What was issued while this process waited for the ledger follows all of that ledger's records."""
        entries = [
            msgspec.structs.replace(entry, sequence=sys.maxsize)
            if entry.kind == "issued" and entry.identifier not in self._earlier_identifiers
            else entry
            for entry in changes.entries
        ]
        return msgspec.structs.replace(changes, entries=entries)

    def _list_current_identifiers(self) -> set[str]:
        return {entry.identifier for entry in self.read_local_changes().entries} - self._earlier_identifiers

    def _collect_changes(self) -> OfflineChanges:
        """This machine's entries count as the newest."""
        changes = self._mark_current(self.read_local_changes())
        return msgspec.structs.replace(changes, entries=[*self._remote_entries, *changes.entries])

    def _apply_changes(self, changes: OfflineChanges, starting_keys: Mapping[str, str] | None = None) -> None:
        current = self._list_current_identifiers() if starting_keys is not None else set()
        for record in rules.iterate_offline_records(self._require_state(), changes, starting_keys, current):
            self._ledger.apply_records(record)

    def _require_state(self) -> LedgerState:
        if (state := self._ledger.get_state()) is None:
            message = "the ledger is not running; the witnesses' clinics must join and start first"
            raise RefusalError("ledger_unavailable", message)
        return state

    def _issue_certificate(self, name: str, role: str, key: EllipticCurvePublicKey) -> IssuedCertificate:
        certificate = self._authority.issue_certificate(name, role, key, self._lifetime_days)
        return IssuedCertificate(authority.encode_certificate(certificate))


def _has_host(state: LedgerState, witness: str) -> bool:
    """A genesis record of release 0.1.0 has keys, which were handed out before the first epoch."""
    return state.has_had_host(witness) or bool(state.epoch and state.get_keys(WITNESS_ROLE, witness))


def _is_released_founding(state: LedgerState, changes: OfflineChanges, invitation: Invitation) -> bool:
    """Whether the token is the newest one of a founding that release 0.2 or older began on this machine."""
    has_later_entry = any(not set(invitation.names).isdisjoint(entry.names) for entry in changes.entries)
    return (
        changes.is_released_founder
        and not (state.epoch or invitation.is_recorded or has_later_entry)
        and all(changes.cutoffs_ms.get(name, 0) == invitation.issued_at_ms for name in invitation.names)
    )


def _check_other_use(
    other: Entry, invitation: Invitation, keys: tuple[str, ...], is_founding: bool, is_name_checked: bool
) -> None:
    clinic, witness = other.names
    if other.identifier == invitation.identifier or (is_founding and witness == invitation.witness):
        raise RefusalError(
            "used_invitation",
            f"{clinic} already joined as {witness}; while the ledger is not running, another `join` needs "
            "a new token from `invite --recover`",
        )
    if clinic == invitation.clinic and other.keys[0] != keys[0] and not is_name_checked:
        raise RefusalError(
            "name_in_use",
            f"{clinic} joined with another key, which cannot be revoked while the ledger is down; join in "
            "its existing directory, or invite a new clinic name",
        )
