"""Decides which keys the authority certifies. See journal/enrolment.md."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection, Mapping
from typing import Protocol

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey

from peermoe.config import EnrolmentConfig
from peermoe.durations import POLL_S
from peermoe.enrolment import authority
from peermoe.enrolment.claims import Claim, ClaimStore
from peermoe.enrolment.cutoffs import CutoffStore, select_later_cutoffs
from peermoe.enrolment.invitation import Invitation, format_time, verify_token
from peermoe.enrolment.messages import EnrolmentReply, EnrolmentRequest, IssuedCertificate
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import InvitationsWithdrawn, NodeEnrolled, NodeRevoked, Record
from peermoe.ledger.state import LedgerState
from peermoe.storage.files import read_file
from peermoe.transport.tls import CLINIC_ROLE, WITNESS_ROLE, Identity

logger = logging.getLogger(__name__)


class Ledger(Protocol):
    def get_state(self) -> LedgerState | None:
        """Return None until this coordinator has recovered the ledger."""

    def get_invitation_cutoffs(self) -> Mapping[str, int]:
        """Return the last known cutoffs, also while the ledger is not running. Raises RefusalError."""

    def list_connected_witnesses(self) -> Collection[str]: ...

    async def commit_records(self, *records: Record) -> None:
        """Apply `records` at once, and return when they and all earlier ones are committed."""


def _parse_key(signing_request: bytes | None) -> EllipticCurvePublicKey:
    try:
        return authority.verify_signing_request(signing_request or b"")
    except ValueError as error:
        raise RefusalError("bad_request", f"invalid signing request: {error}") from error


def _create_record(invitation: Invitation, role: str, name: str, key: EllipticCurvePublicKey) -> NodeEnrolled:
    fingerprint = authority.compute_fingerprint(key)
    return NodeEnrolled(name=name, role=role, key=fingerprint, invitation=f"{invitation.identifier}/{role}")


def _get_keys(state: LedgerState, role: str, name: str) -> set[str]:
    return state.keys.get(role, {}).get(name, set())


def _check_record(state: LedgerState, record: NodeEnrolled, *, may_replace: bool = False) -> None:
    """A repeat with the enrolled key passes, so that a lost answer does not waste the invitation."""
    if record.key in (keys := _get_keys(state, record.role, record.name)):
        return
    if record.invitation in state.used_invitations:
        raise RefusalError("used_invitation", f"this invitation for {record.name} was already used")
    if record.key in state.revoked_keys:
        raise RefusalError("revoked", f"this key of {record.name} is revoked; join into a new directory")
    if keys and not may_replace:
        message = f"{record.name} is enrolled with another key; if that key is lost, use `invite --replace`"
        raise RefusalError("name_in_use", message)


def _list_missing_records(
    state: LedgerState, *enrolments: NodeEnrolled, is_replacement: bool = False
) -> list[Record]:
    """Enrolling a new key revokes the old ones of a witness, and with `is_replacement` of a clinic."""
    records: list[Record] = []
    for item in enrolments:
        if item.invitation in state.used_invitations or item.key in state.revoked_keys:
            continue
        keys = _get_keys(state, item.role, item.name)
        if (is_replacement or item.role == WITNESS_ROLE) and keys - {item.key}:
            records.append(NodeRevoked(name=item.name, role=item.role, keys=tuple(keys), reason="replaced"))
        records.append(item)
    return records


def _list_claim_records(state: LedgerState, claim: Claim) -> list[Record]:
    if claim.clinic.invitation in state.used_invitations or not claim.is_withdrawn(
        state.invitation_cutoffs_ms
    ):
        return _list_missing_records(state, claim.clinic, claim.witness)
    # Its certificates are issued already. Under this role, the names' other keys stay valid.
    keys = {claim.clinic.key, claim.witness.key} - state.revoked_keys
    keys -= _get_keys(state, WITNESS_ROLE, claim.witness.name)
    record = NodeRevoked(
        name=claim.clinic.name, role="invitation", keys=tuple(sorted(keys)), reason="withdrawn"
    )
    return [record] if keys else []


class Registrar:
    """Nothing awaits between a check and the change that it allows, so requests need no lock."""

    def __init__(
        self,
        config: EnrolmentConfig,
        issuer: authority.Authority,
        founding_keys: Mapping[str, str],
        ledger: Ledger,
    ) -> None:
        self._lifetime_days = config.certificate_lifetime_days
        self._authority = issuer
        self._founding_keys = founding_keys
        self._ledger = ledger
        self._store = ClaimStore(config)
        self._claims = self._store.read_claims()
        self._cutoffs = CutoffStore(config)

    def verify_invitation(self, token: str) -> Invitation:
        invitation = verify_token(self._authority, token, time.time())
        try:
            local_ms = self._cutoffs.read_cutoffs()
        except InputError as error:
            raise RefusalError("catching_up", f"cannot check for a withdrawal: {error}") from error
        state = self._ledger.get_state()
        ledger_ms = state.invitation_cutoffs_ms if state else self._ledger.get_invitation_cutoffs()
        cutoffs_ms = local_ms | select_later_cutoffs(ledger_ms, local_ms)
        for name in filter(None, (invitation.clinic, invitation.witness)):
            if invitation.issued_at_ms < (cutoff_ms := cutoffs_ms.get(name, 0)):
                raise RefusalError(
                    "withdrawn_invitation",
                    f"this invitation was withdrawn at {format_time(cutoff_ms / 1000)}, when {name} was "
                    "revoked or invited again; ask the operator for the current token",
                )
        # The issuing machine may have withdrawn it in its own file. Other tokens need the ledger anyway.
        if not state and invitation.witness and invitation.issued_at_ms > local_ms.get(invitation.witness, 0):
            raise RefusalError(
                "ledger_unavailable",
                "this invitation was issued on another machine, and the ledger is not running to confirm "
                "it; start that coordinator, or run `invite` on this one",
            )
        return invitation

    async def enrol_clinic(self, request: EnrolmentRequest) -> EnrolmentReply:
        invitation = self.verify_invitation(request.token)
        clinic_key = _parse_key(request.clinic_request)
        record = _create_record(invitation, CLINIC_ROLE, invitation.clinic, clinic_key)
        witness = None
        if invitation.witness:
            witness = await self._enrol_witness(
                invitation, invitation.witness, record, request.witness_request
            )
        else:
            state = self._require_state()
            _check_record(state, record, may_replace=invitation.is_replacement)
            records = _list_missing_records(state, record, is_replacement=invitation.is_replacement)
            await self._ledger.commit_records(*records)
        logger.info("enrolled %s with key %s (witness: %s)", record.name, record.key, invitation.witness)
        return EnrolmentReply(
            IssuedCertificate(self._issue_certificate(record.name, CLINIC_ROLE, clinic_key)), witness
        )

    def check_member(self, identity: Identity) -> None:
        if (state := self._ledger.get_state()) and identity.key in state.revoked_keys:
            raise RefusalError("revoked", f"the key of {identity.name} is revoked")

    def renew_certificate(self, identity: Identity, key: EllipticCurvePublicKey) -> IssuedCertificate:
        if identity.key not in _get_keys(self._require_state(), identity.role, identity.name):
            raise RefusalError(
                "forbidden", f"{identity.name} is not an enrolled {identity.role} with this key"
            )
        return IssuedCertificate(self._issue_certificate(identity.name, identity.role, key))

    async def resolve_claims(self) -> None:
        """Move claims into the ledger, and delete each founding key once its witness runs or is revoked."""
        waiting_names = set(self._founding_keys)
        while True:
            await asyncio.sleep(POLL_S)
            if (state := self._ledger.get_state()) is None:
                continue
            with contextlib.suppress(RefusalError):
                for claim in list(self._claims):
                    if records := _list_claim_records(state, claim):
                        await self._ledger.commit_records(*records)
            connected_names = self._ledger.list_connected_witnesses()
            for name in list(waiting_names):
                if name in connected_names or self._founding_keys[name] in state.revoked_keys:
                    self._store.remove_founding_key(name)
                    waiting_names.remove(name)

    async def synchronise_cutoffs(self) -> None:
        """Copy later cutoffs from the file to the ledger and from the ledger to the file, until cancelled."""
        while True:
            await asyncio.sleep(POLL_S)
            try:
                local_ms = await asyncio.to_thread(self._cutoffs.read_cutoffs)
                ledger_ms = self._require_state().invitation_cutoffs_ms
                if later_ms := select_later_cutoffs(local_ms, ledger_ms):
                    await self._ledger.commit_records(InvitationsWithdrawn(cutoffs_ms=later_ms))
                if later_ms := select_later_cutoffs(ledger_ms, local_ms):
                    await asyncio.to_thread(self._cutoffs.merge_cutoffs, later_ms)
            except RefusalError:
                continue
            except InputError as error:
                logger.error("cannot synchronise the invitation cutoffs: %s", error)
                await asyncio.sleep(10 * POLL_S)

    async def _enrol_witness(
        self, invitation: Invitation, name: str, clinic_record: NodeEnrolled, signing_request: bytes | None
    ) -> IssuedCertificate:
        state, key_file = self._ledger.get_state(), self._store.get_founding_key_file(name)
        is_revoked = state is not None and self._founding_keys.get(name) in state.revoked_keys
        is_founding = key_file.exists() and not is_revoked and not invitation.is_recovery
        founding_key = read_file(key_file) if is_founding else None
        key = authority.load_key(key_file).public_key() if is_founding else _parse_key(signing_request)
        witness_record = _create_record(invitation, WITNESS_ROLE, name, key)
        claim = Claim(clinic_record, witness_record, invitation.issued_at_ms, time.time_ns() // 10**6)
        is_replacement = invitation.is_replacement
        if state:
            _check_record(state, claim.clinic, may_replace=is_replacement)
            _check_record(state, claim.witness, may_replace=invitation.is_recovery or is_replacement)
        if is_founding or invitation.is_recovery:
            self._add_claim(invitation, claim, is_ledger_running=state is not None)
        elif state is None:
            message = f"the ledger is not running, so {name} needs a token from `invite --recover`"
            raise RefusalError("ledger_unavailable", message)
        if state:
            records = _list_missing_records(state, claim.clinic, claim.witness, is_replacement=is_replacement)
            await self._ledger.commit_records(*records)
        return IssuedCertificate(self._issue_certificate(name, WITNESS_ROLE, key), founding_key)

    def _add_claim(self, invitation: Invitation, claim: Claim, *, is_ledger_running: bool) -> None:
        if any((other.clinic, other.witness) == (claim.clinic, claim.witness) for other in self._claims):
            return
        for other in self._claims:
            is_used = (
                other.witness.key == claim.witness.key or other.witness.invitation == claim.witness.invitation
            )
            if is_used:
                raise RefusalError(
                    "used_invitation", f"{other.clinic.name} already joined as {other.witness.name}"
                )
            # Only the ledger knows whether a name was freed by a revocation.
            is_name_in_use = other.clinic.name == claim.clinic.name and other.clinic.key != claim.clinic.key
            if is_name_in_use and not is_ledger_running:
                raise RefusalError(
                    "name_in_use",
                    f"{other.clinic.name} joined with another key, which cannot be revoked while the ledger "
                    "is down; join in its existing directory, or invite a new clinic name",
                )
        self._store.write_claim(invitation.identifier, claim)
        self._claims.append(claim)

    def _require_state(self) -> LedgerState:
        if (state := self._ledger.get_state()) is None:
            message = "the ledger is not running; the witnesses' clinics must join and start first"
            raise RefusalError("ledger_unavailable", message)
        return state

    def _issue_certificate(self, name: str, role: str, key: EllipticCurvePublicKey) -> bytes:
        return authority.encode_certificate(
            self._authority.issue_certificate(name, role, key, self._lifetime_days)
        )
