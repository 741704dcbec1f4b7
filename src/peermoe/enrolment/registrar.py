"""Decides which keys the authority certifies. See journal/enrolment.md."""

import asyncio
import contextlib
import copy
import logging
import time
from collections.abc import Collection, Mapping
from typing import Protocol

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey

from peermoe.config import EnrolmentConfig
from peermoe.durations import POLL_S
from peermoe.enrolment import authority
from peermoe.enrolment.claims import Claim, ClaimStore
from peermoe.enrolment.cutoffs import CutoffStore, compute_next_cutoff, select_later_cutoffs
from peermoe.enrolment.invitation import Invitation, format_time, verify_token
from peermoe.enrolment.messages import (
    EnrolmentReply,
    EnrolmentRequest,
    IssuedCertificate,
    OfflineChanges,
    WithdrawalReply,
    WithdrawalRequest,
)
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import (
    PLACEHOLDER_PREFIX,
    ClaimsWithdrawn,
    InvitationsWithdrawn,
    NodeEnrolled,
    NodeRevoked,
    Record,
)
from peermoe.ledger.recovery import count_majority
from peermoe.ledger.state import LedgerState, create_state
from peermoe.transport.tls import CLINIC_ROLE, WITNESS_ROLE, Identity

logger = logging.getLogger(__name__)


class Ledger(Protocol):
    def get_state(self) -> LedgerState | None:
        """Return None until this coordinator has recovered the ledger."""

    def get_known_state(self) -> LedgerState:
        """Return the last known state, also while the ledger is not running. Raises RefusalError."""

    async def check_majority_without(self, name: str) -> None:
        """Raise RefusalError if the ledger would stop without the witness `name`."""

    def list_connected_witnesses(self) -> Collection[str]: ...

    def get_connected_key(self, witness: str) -> str: ...

    def apply_records(self, *records: Record) -> None:
        """Apply `records` without waiting for their commit."""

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


def _create_provisional_record(name: str, key: str) -> NodeEnrolled:
    return NodeEnrolled(name=name, role=WITNESS_ROLE, key=key, invitation=f"provisional/{key}")


def _get_provisional_keys(state: LedgerState, name: str) -> set[str]:
    """Return the witness's key if it was enrolled without its claim, and no claim has confirmed it."""
    keys = set() if name in state.claim_cutoffs_ms else _get_keys(state, WITNESS_ROLE, name)
    return {key for key in keys if _create_provisional_record(name, key).invitation in state.used_invitations}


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


def _list_enrolment_records(
    state: LedgerState, claim: Claim, *, is_replacement: bool = False
) -> list[Record]:
    records = _list_missing_records(state, claim.clinic, claim.witness, is_replacement=is_replacement)
    if claim.witness in records:
        records.append(ClaimsWithdrawn(names=(claim.witness.name,), cutoff_ms=claim.issued_at_ms))
    return records


def _is_clinic_claim_valid(state: LedgerState, claim: Claim) -> bool:
    clinic = claim.clinic
    keys = state.get_enrolled_keys(CLINIC_ROLE, clinic.name)
    return (
        clinic.invitation not in state.used_invitations
        and clinic.key not in state.revoked_keys
        and not claim.is_withdrawn(state.invitation_cutoffs_ms)
        and not claim.is_withdrawn(state.claim_cutoffs_ms)
        and claim.issued_at_ms >= state.claim_cutoffs_ms.get(clinic.name, 0)
        and (not keys or clinic.key in keys)
    )


def _is_witness_claim_current(state: LedgerState, claim: Claim) -> bool:
    """Return False if the witness was revoked or given to another host since the claim's invitation."""
    name = claim.witness.name
    other_keys = _get_keys(state, WITNESS_ROLE, name) - {claim.witness.key, state.genesis.witnesses[name]}
    other_keys -= _get_provisional_keys(state, name)
    if other_keys and claim.is_founding:
        return False
    # Release 0.1.0 recorded no claim cutoff with a replacement.
    default_ms = state.invitation_cutoffs_ms.get(name, 0) if other_keys else 0
    return claim.issued_at_ms >= state.claim_cutoffs_ms.get(name, default_ms)


def _list_claim_records(state: LedgerState, claim: Claim, *, defers_witness: bool = False) -> list[Record]:
    """Enrol or revoke each key that was certified for `claim`. The result is empty once that is done.

    With `defers_witness`, no witness key is revoked, so a valid claim yields no record.
    """
    clinic, witness = claim.clinic, claim.witness
    keys = {
        item.key
        for item in ([clinic] if defers_witness else [clinic, witness])
        if item.key not in state.get_enrolled_keys(item.role, item.name)
    } - state.revoked_keys
    records: list[Record] = []
    if _is_clinic_claim_valid(state, claim):
        if _is_witness_claim_current(state, claim):
            return [] if defers_witness else _list_enrolment_records(state, claim)
        records.append(clinic)
    elif clinic.key in keys and _get_keys(state, CLINIC_ROLE, clinic.name) == {clinic.key}:
        records.append(
            NodeRevoked(name=clinic.name, role=CLINIC_ROLE, keys=(clinic.key,), reason="withdrawn")
        )
    if keys := keys - {clinic.key} if records else keys:
        # Under this role, the names' other keys stay valid.
        records.append(
            NodeRevoked(name=clinic.name, role="invitation", keys=tuple(sorted(keys)), reason="withdrawn")
        )
    if not defers_witness and witness.key in _get_provisional_keys(state, witness.name):
        records.append(
            NodeRevoked(name=witness.name, role=WITNESS_ROLE, keys=(witness.key,), reason="withdrawn")
        )
    return records


def _sort_claims(claims: Collection[Claim]) -> list[Claim]:
    """A witness's newest claim goes first, so that no abandoned one is ever enrolled."""
    return sorted(claims, key=lambda claim: (-claim.issued_at_ms, claim.claimed_at_ms))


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
        # The claims, also of other machines, that revoke a witness key which the majority may need.
        self._deferred_claims: set[Claim] = set()
        # From other machines' files, for a recovery that needs their witnesses.
        self._remote_claims: set[Claim] = set()
        self._remote_cutoffs_ms: dict[str, int] = {}

    async def read_local_changes(self) -> OfflineChanges:
        return OfflineChanges(await asyncio.to_thread(self._cutoffs.read_cutoffs), self._claims)

    async def add_remote_changes(self, changes: OfflineChanges) -> None:
        """The other machine may have accepted an invitation that only this one's file withdraws."""
        local_ms = await asyncio.to_thread(self._cutoffs.read_cutoffs)
        self._remote_claims.update(claim for claim in changes.claims if not claim.is_withdrawn(local_ms))
        self._remote_cutoffs_ms |= select_later_cutoffs(changes.cutoffs_ms, self._remote_cutoffs_ms)

    def check_claimed_key(self, state: LedgerState, name: str, key: str) -> None:
        """Raise RefusalError if the witness `key` is invalid once `state` has all known claims."""
        if key in _get_keys(state, WITNESS_ROLE, name):
            return
        projected = create_state(state.genesis)
        projected.keys = copy.deepcopy(state.keys)
        projected.revoked_keys = set(state.revoked_keys)
        projected.unenrolled_keys = set(state.unenrolled_keys)
        projected.used_invitations = set(state.used_invitations)
        projected.invitation_cutoffs_ms = dict(state.invitation_cutoffs_ms)
        projected.claim_cutoffs_ms = dict(state.claim_cutoffs_ms)
        for claim in _sort_claims([*self._claims, *self._remote_claims]):
            if claim.is_withdrawn(self._remote_cutoffs_ms):
                continue
            for record in _list_claim_records(projected, claim):
                projected.apply_record(record)
        if key in projected.revoked_keys:
            raise RefusalError("forbidden", f"the claim of this key of {name} is void")
        projected.check_key(WITNESS_ROLE, name, key)

    def verify_invitation(self, token: str) -> Invitation:
        invitation = verify_token(self._authority, token, time.time())
        try:
            local_ms = self._cutoffs.read_cutoffs()
        except InputError as error:
            raise RefusalError("catching_up", f"cannot check for a withdrawal: {error}") from error
        state, ledger_ms = self._ledger.get_state(), self._ledger.get_known_state().invitation_cutoffs_ms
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
        if (
            (invitation.is_recovery or invitation.is_replacement)
            and invitation.witness in self._ledger.list_connected_witnesses()
            and self._ledger.get_state()
        ):
            assert invitation.witness
            await self._ledger.check_majority_without(invitation.witness)
            self.verify_invitation(request.token)
        if request.former_witness:
            self._check_former_witness(invitation.clinic, *request.former_witness)
        clinic_key = _parse_key(request.clinic_request)
        record = _create_record(invitation, CLINIC_ROLE, invitation.clinic, clinic_key)
        witness, is_founding = None, False
        if invitation.witness:
            witness, is_founding = await self._enrol_witness(invitation, invitation.witness, record, request)
        else:
            state = self._require_state()
            _check_record(state, record, may_replace=invitation.is_replacement)
            records = _list_missing_records(state, record, is_replacement=invitation.is_replacement)
            await self._ledger.commit_records(*records)
        logger.info("enrolled %s with key %s (witness: %s)", record.name, record.key, invitation.witness)
        return EnrolmentReply(
            IssuedCertificate(self._issue_certificate(record.name, CLINIC_ROLE, clinic_key)),
            witness,
            is_founding,
        )

    def _check_former_witness(self, clinic: str, name: str, key: str) -> None:
        """Raise RefusalError if the witness that `clinic` has hosted may still be one."""
        state = self._ledger.get_state()
        if state and key in _get_keys(state, WITNESS_ROLE, name):
            raise RefusalError("name_in_use", f"{clinic} hosts {name}, and each witness needs its own clinic")
        if not state and key not in self._ledger.get_known_state().revoked_keys:
            raise RefusalError(
                "name_in_use",
                f"{clinic} hosts {name} unless that key was revoked, which cannot be checked while the "
                f"ledger is not running; invite another host or, only if {name} was moved away from "
                f"{clinic}, delete witness.crt and witness.key in --directory and repeat `join`",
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

    async def withdraw_invitations(self, request: WithdrawalRequest) -> WithdrawalReply:
        # A claim of this machine must not be voided in place of a revocation, which checks the majority.
        await self.commit_offline_changes(OfflineChanges({}, self._claims))
        state, local_ms = self._require_state(), request.local_cutoffs_ms
        invited_names = [name for name in local_ms if local_ms[name] or name in state.invitation_cutoffs_ms]
        names = invited_names if request.is_revocation else list(local_ms)
        cutoff_ms = compute_next_cutoff(names, local_ms, state.invitation_cutoffs_ms, state.claim_cutoffs_ms)
        records: list[Record] = [InvitationsWithdrawn(cutoffs_ms=dict.fromkeys(names, cutoff_ms))]
        # A witness's claims are voided with its keys, because its revocation can be refused.
        if request.is_revocation and (
            clinics := tuple(name for name in names if name not in self._founding_keys)
        ):
            records.append(ClaimsWithdrawn(names=clinics, cutoff_ms=cutoff_ms))
        await self._ledger.commit_records(*records if names else ())
        return WithdrawalReply(cutoff_ms, sorted(invited_names))

    async def find_offline_changes(self) -> OfflineChanges | None:
        """Return what this machine's files have, and its copy of the ledger lacks."""
        local_ms = await asyncio.to_thread(self._cutoffs.read_cutoffs)
        state = self._ledger.get_known_state()
        cutoffs_ms = select_later_cutoffs(local_ms, state.invitation_cutoffs_ms)
        claims = [claim for claim in self._claims if _list_claim_records(state, claim)]
        return OfflineChanges(cutoffs_ms, claims) if cutoffs_ms or claims else None

    async def commit_offline_changes(self, changes: OfflineChanges) -> None:
        state = self._require_state()
        sequence = state.sequence
        self._apply_changes(state, changes)
        if state.sequence > sequence:
            await self._ledger.commit_records()

    def apply_local_changes(self) -> None:
        """Call this before an epoch's first session, which could otherwise join with a withdrawn key."""
        # `synchronise_cutoffs` reports a damaged file.
        with contextlib.suppress(InputError, RefusalError):
            cutoffs_ms = self._cutoffs.read_cutoffs()
            cutoffs_ms |= select_later_cutoffs(self._remote_cutoffs_ms, cutoffs_ms)
            changes = OfflineChanges(cutoffs_ms, [*self._claims, *self._remote_claims])
            self._apply_changes(self._require_state(), changes)

    def _apply_changes(self, state: LedgerState, changes: OfflineChanges) -> None:
        """Apply all at once, because a name with a cutoff is refused until its claim is enrolled."""
        if later_ms := select_later_cutoffs(changes.cutoffs_ms, state.invitation_cutoffs_ms):
            self._ledger.apply_records(InvitationsWithdrawn(cutoffs_ms=later_ms))
        claims, self._deferred_claims = {*changes.claims, *self._deferred_claims}, set()
        for claim in _sort_claims(claims):
            if not (records := _list_claim_records(state, claim)):
                continue
            name = claim.witness.name
            has_newer_claim = any(other.witness.name == name for other in self._deferred_claims)
            if has_newer_claim or self._revokes_voter(state, name, records):
                self._deferred_claims.add(claim)
                records = _list_claim_records(state, claim, defers_witness=True)
            if records:
                self._ledger.apply_records(*records)

    def _revokes_voter(self, state: LedgerState, name: str, records: list[Record]) -> bool:
        """The absent key that a recovery replaces is lost, and the commit may need its replacement."""
        keys = _get_provisional_keys(state, name)
        if name in self._ledger.list_connected_witnesses():
            keys.add(self._ledger.get_connected_key(name))
        elif any(isinstance(record, NodeEnrolled) and record.role == WITNESS_ROLE for record in records):
            return False
        return any(isinstance(record, NodeRevoked) and keys.intersection(record.keys) for record in records)

    async def _commit_deferred_claims(self) -> None:
        """Each revocation is committed before the next check, because its key answers until then."""
        blocked_names = set()
        for claim in _sort_claims(self._deferred_claims):
            name = claim.witness.name
            other_count = len(set(self._ledger.list_connected_witnesses()) - {name})
            # The check polls the witnesses, which costs server bytes.
            if name in blocked_names or other_count < count_majority(len(self._founding_keys)):
                blocked_names.add(name)
                continue
            try:
                await self._ledger.check_majority_without(name)
            except RefusalError:
                blocked_names.add(name)
            else:
                await self._ledger.commit_records(*_list_claim_records(self._require_state(), claim))

    async def resolve_claims(self) -> None:
        """Move claims into the ledger, and delete each founding key once its witness has a host."""
        waiting_names = set(self._founding_keys)
        while True:
            await asyncio.sleep(POLL_S)
            with contextlib.suppress(RefusalError):
                await self.commit_offline_changes(OfflineChanges({}, self._claims))
                self._enrol_connected_witnesses()
                await self._commit_deferred_claims()
            # A standby deletes its copies too.
            with contextlib.suppress(RefusalError):
                for name in list(waiting_names):
                    state = self._ledger.get_known_state()
                    if name in self._ledger.list_connected_witnesses() or not self._is_unclaimed(state, name):
                        waiting_names.remove(name)
                        self._store.remove_founding_key(name)

    def _enrol_connected_witnesses(self) -> None:
        """A founding witness whose claim was lost votes, so it must be renewable and keep its name."""
        state = self._require_state()
        for name in list(self._ledger.list_connected_witnesses()):
            if not (_get_keys(state, WITNESS_ROLE, name) or name in state.claim_cutoffs_ms):
                record = _create_provisional_record(name, self._ledger.get_connected_key(name))
                if records := _list_missing_records(state, record):
                    self._ledger.apply_records(*records)

    async def synchronise_cutoffs(self) -> None:
        """Copy later cutoffs from the file to the ledger and from the ledger to the file, until cancelled."""
        while True:
            await asyncio.sleep(POLL_S)
            try:
                local_ms = await asyncio.to_thread(self._cutoffs.read_cutoffs)
                await self.commit_offline_changes(OfflineChanges(local_ms, self._claims))
                ledger_ms = self._require_state().invitation_cutoffs_ms
                if later_ms := select_later_cutoffs(ledger_ms, local_ms):
                    await asyncio.to_thread(self._cutoffs.merge_cutoffs, later_ms)
            except RefusalError:
                continue
            except InputError as error:
                logger.error("cannot synchronise the invitation cutoffs: %s", error)
                await asyncio.sleep(10 * POLL_S)

    def _is_unclaimed(self, state: LedgerState, name: str) -> bool:
        """Whether the witness has had no host, as far as `state` knows."""
        if (key := self._founding_keys[name]).startswith(PLACEHOLDER_PREFIX):
            return not _get_keys(state, WITNESS_ROLE, name) and name not in state.claim_cutoffs_ms
        # A standby or a backup may have been copied before the key files were deleted.
        enrolled_count = sum(invitation.endswith(f"/{WITNESS_ROLE}") for invitation in state.used_invitations)
        return (
            self._store.get_founding_key_file(name).exists()
            and key not in state.revoked_keys
            and enrolled_count < len(self._founding_keys)
        )

    async def _enrol_witness(
        self, invitation: Invitation, name: str, clinic_record: NodeEnrolled, request: EnrolmentRequest
    ) -> tuple[IssuedCertificate, bool]:
        """Also return whether it is a founding witness."""
        state, known_state = self._ledger.get_state(), self._ledger.get_known_state()
        is_founding = self._is_unclaimed(known_state, name) and not invitation.is_recovery
        needs_claim, is_replacement = is_founding or invitation.is_recovery, invitation.is_replacement
        if not (state or needs_claim):
            message = f"the ledger is not running, so {name} needs a token from `invite --recover`"
            raise RefusalError("ledger_unavailable", message)
        key = _parse_key(request.witness_request)
        witness_record = _create_record(invitation, WITNESS_ROLE, name, key)
        now_ms = time.time_ns() // 10**6
        claim = Claim(clinic_record, witness_record, invitation.issued_at_ms, now_ms, is_founding)
        _check_record(
            known_state, claim.clinic, may_replace=is_replacement or (request.is_member and not state)
        )
        _check_record(known_state, claim.witness, may_replace=needs_claim or is_replacement)
        if needs_claim:
            # A running ledger has checked the name.
            self._add_claim(invitation, claim, is_name_checked=bool(state) or request.is_member)
        if state:
            records = _list_enrolment_records(state, claim, is_replacement=is_replacement)
            try:
                await self._ledger.commit_records(*records)
            except RefusalError:
                # The commit may need this very witness, and the stored claim repeats it.
                if not invitation.is_recovery:
                    raise
        return IssuedCertificate(self._issue_certificate(name, WITNESS_ROLE, key)), is_founding

    def _add_claim(self, invitation: Invitation, claim: Claim, *, is_name_checked: bool) -> None:
        if any((other.clinic, other.witness) == (claim.clinic, claim.witness) for other in self._claims):
            return
        revoked_keys = self._ledger.get_known_state().revoked_keys
        for other in self._claims:
            is_taken = other.witness.name == claim.witness.name and other.witness.key not in revoked_keys
            if (claim.is_founding and is_taken) or other.witness.invitation == claim.witness.invitation:
                raise RefusalError(
                    "used_invitation",
                    f"{other.clinic.name} already joined as {other.witness.name}; while the ledger is not "
                    "running, another `join` needs a new token from `invite --recover`",
                )
            is_name_in_use = other.clinic.name == claim.clinic.name and other.clinic.key != claim.clinic.key
            if is_name_in_use and not is_name_checked and other.clinic.key not in revoked_keys:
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
