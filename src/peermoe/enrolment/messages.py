"""The JSON bodies of the enrolment listener."""

from typing import Annotated

import msgspec

from peermoe.config import Address, NonNegative
from peermoe.ledger.records import NetworkCreated

_PRINTABLE_PATTERN = r"^[^\x00-\x1f\x7f-\x9f]*\Z"


class NetworkQuery(msgspec.Struct):
    """POST /v1/network. A node with a certificate needs no token."""

    protocol_version: int
    token: str | None = None


class NetworkDescription(msgspec.Struct, kw_only=True):
    genesis: NetworkCreated
    coordinator_addresses: list[Address]
    enrolment_addresses: list[Address]
    round_interval_s: NonNegative
    round_deadline_s: float | None = None
    # The coordinator's Unix time, and the IP address from which it sees the caller.
    time: float
    observed_host: str


class EnrolmentRequest(msgspec.Struct):
    """POST /v1/enrolments, with signing requests in DER."""

    token: str
    clinic_request: bytes
    witness_request: bytes | None = None
    # The directory was enrolled before. The ledger verifies this once it runs.
    is_member: bool = False
    # The name and the key's fingerprint of another witness that the directory has hosted.
    former_witness: tuple[str, str] | None = None


class IssuedCertificate(msgspec.Struct):
    """In PEM."""

    certificate: bytes


class EnrolmentReply(msgspec.Struct):
    clinic: IssuedCertificate
    witness: IssuedCertificate | None = None
    # The witness has never run on any machine.
    is_founding: bool = False


class KeyRequest(msgspec.Struct):
    """POST /v1/keys: enrol a further key for the caller."""

    signing_request: bytes


class RotationRequest(msgspec.Struct):
    """POST /v1/rotations: revoke the caller's other keys."""

    user: Annotated[str, msgspec.Meta(pattern=_PRINTABLE_PATTERN, max_length=64)] = ""
    reason: Annotated[str, msgspec.Meta(pattern=_PRINTABLE_PATTERN, max_length=500)] = ""


class InvitationRequest(msgspec.Struct):
    """POST /v1/invitations, with a coordinator's certificate. See `InvitationsChanged`."""

    issued: dict[str, tuple[str, ...]] = {}
    revoked_names: tuple[str, ...] = ()


class InvitationReply(msgspec.Struct):
    # Those of the request's names that had an earlier invitation.
    invited_names: list[str]


class ProbeRequest(msgspec.Struct):
    """POST /v1/probes: connect to this port on the caller's own IP address."""

    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]


class ProbeReply(msgspec.Struct):
    is_reachable: bool


class ErrorReply(msgspec.Struct):
    error: str
    message: str
