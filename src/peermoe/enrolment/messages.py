"""The JSON bodies of the enrolment listener."""

from typing import Annotated

import msgspec

from peermoe.config import Address, NonNegative
from peermoe.ledger.records import NetworkCreated


class NetworkQuery(msgspec.Struct):
    """POST /v1/network. A node with a certificate needs no token."""

    protocol_version: int
    token: str | None = None


class NetworkDescription(msgspec.Struct, kw_only=True):
    genesis: NetworkCreated
    coordinator_addresses: list[Address]
    enrolment_addresses: list[Address]
    round_interval_s: NonNegative
    # The coordinator's Unix time, and the IP address from which it sees the caller.
    time: float
    observed_host: str


class EnrolmentRequest(msgspec.Struct):
    """POST /v1/enrolments, with signing requests in DER."""

    token: str
    clinic_request: bytes
    witness_request: bytes | None = None


class IssuedCertificate(msgspec.Struct):
    """In PEM. `key` is present only for a founding witness, whose key `init` made."""

    certificate: bytes
    key: bytes | None = None


class EnrolmentReply(msgspec.Struct):
    clinic: IssuedCertificate
    witness: IssuedCertificate | None = None


class ProbeRequest(msgspec.Struct):
    """POST /v1/probes: connect to this port on the caller's own IP address."""

    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]


class ProbeReply(msgspec.Struct):
    is_reachable: bool


class ErrorReply(msgspec.Struct):
    error: str
    message: str
