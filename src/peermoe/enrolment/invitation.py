"""Invitation tokens. The authority's key authenticates them, and the ledger has their identifiers."""

import base64
import hmac
import secrets
import time
from datetime import UTC, datetime
from typing import Final

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding

from peermoe.config import Address
from peermoe.enrolment.authority import Authority
from peermoe.errors import RefusalError

_PREFIX: Final = "peermoe1_"
_TAG_LENGTH: Final = 16


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    identifier: str
    clinic: str
    # The witness that this clinic will also host.
    witness: str | None
    expires_at: int
    enrolment_addresses: list[Address]
    # In DER. `join` trusts only this authority.
    ca_certificate: bytes
    # The witness is lost: its replacement may join while the ledger is down, and revokes its key.
    is_recovery: bool = False
    # Releases up to 0.2 withdrew invitations by this Unix time.
    issued_at_ms: int = 0
    # The clinic's machine is lost: joining revokes its keys, and its saved contributions stay valid.
    is_replacement: bool = False
    # False from those releases, which did not record `identifier` until its use.
    is_recorded: bool = False

    @property
    def names(self) -> tuple[str, ...]:
        return (self.clinic, self.witness) if self.witness else (self.clinic,)


def format_time(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time, UTC):%Y-%m-%d %H:%M} UTC"


def create_invitation(
    authority: Authority,
    clinic: str,
    witness: str | None,
    lifetime_s: float,
    addresses: list[str],
    *,
    is_recovery: bool = False,
    is_replacement: bool = False,
) -> Invitation:
    ca_certificate = authority.certificate.public_bytes(Encoding.DER)
    return Invitation(
        secrets.token_hex(8),
        clinic,
        witness,
        int(time.time() + lifetime_s),
        addresses,
        ca_certificate,
        is_recovery,
        is_replacement=is_replacement,
        is_recorded=True,
    )


def _compute_tag(authority: Authority, payload: bytes) -> bytes:
    secret = authority.key.private_numbers().private_value.to_bytes(32)
    key = hmac.digest(secret, b"peermoe invitation key", "sha256")
    return hmac.digest(key, payload, "sha256")[:_TAG_LENGTH]


def encode_token(authority: Authority, invitation: Invitation) -> str:
    payload = msgspec.msgpack.encode(invitation)
    return _PREFIX + base64.urlsafe_b64encode(_compute_tag(authority, payload) + payload).decode().rstrip("=")


def _split_token(token: str) -> tuple[bytes, bytes, Invitation]:
    # Mail programs wrap long lines.
    token = "".join(token.split())
    try:
        # A byte-order mark, a quote or the other cells of its row in `invite`'s table may precede it.
        _, *bodies = token.split(_PREFIX)
        if len(bodies) != 1:
            raise ValueError(f"expected one token that starts with {_PREFIX!r}, found {len(bodies)}")
        content = base64.urlsafe_b64decode(bodies[0] + "==")
        tag, payload = content[:_TAG_LENGTH], content[_TAG_LENGTH:]
        return tag, payload, msgspec.msgpack.decode(payload, type=Invitation)
    except (ValueError, msgspec.MsgspecError, RecursionError) as error:
        message = f"the token of {len(token)} characters is incomplete or not an invitation: {error}"
        raise RefusalError("invalid_invitation", message) from error


def decode_token(token: str) -> Invitation:
    """Only the authority can tell whether the result is authentic."""
    return _split_token(token)[2]


def verify_token(authority: Authority, token: str, now: float) -> Invitation:
    tag, payload, invitation = _split_token(token)
    if not hmac.compare_digest(tag, _compute_tag(authority, payload)):
        raise RefusalError("invalid_invitation", "the token was altered, or issued by another network")
    if now > invitation.expires_at:
        message = f"the invitation of {invitation.clinic} expired at {format_time(invitation.expires_at)}"
        raise RefusalError("expired_invitation", message)
    return invitation
