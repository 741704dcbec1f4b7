"""The JSON bodies of the enrolment listener."""

from typing import Annotated

import msgspec

from peermoe.config import Address, NonNegative
from peermoe.enrolment.claims import Claim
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


class WithdrawalRequest(msgspec.Struct):
    """POST /v1/withdrawals, with a coordinator's certificate."""

    # name -> its cutoff in the caller's file, or 0
    local_cutoffs_ms: dict[str, int]
    # Also voids the claims that the ledger lacks, and skips names that were never invited.
    is_revocation: bool


class WithdrawalReply(msgspec.Struct):
    cutoff_ms: int
    invited_names: list[str]


class OfflineChanges(msgspec.Struct):
    """POST /v1/offline-changes, with a coordinator's certificate: what only the caller's files have.

    Also the reply to a coordinator's POST /v1/claims, with all that the answering machine's files have.
    """

    cutoffs_ms: dict[str, int]
    claims: list[Claim]


class ProbeRequest(msgspec.Struct):
    """POST /v1/probes: connect to this port on the caller's own IP address."""

    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]


class ProbeReply(msgspec.Struct):
    is_reachable: bool


class ErrorReply(msgspec.Struct):
    error: str
    message: str
