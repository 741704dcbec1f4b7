"""Audits a network while it runs: the ledger first, and then the holders that it names."""

import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Final, NamedTuple

import msgspec

from peermoe.audit.chain import ChainVerifier, ChainViolationError
from peermoe.ledger.batch import Batch
from peermoe.ledger.live_blobs import LiveBlob, list_live_blobs
from peermoe.ledger.losses import describe_loss
from peermoe.ledger.records import NetworkCreated, Record, format_expert
from peermoe.ledger.state import LedgerState

_CONCURRENT_REQUEST_COUNT: Final = 64
_RECHECK_INTERVAL_S: Final = 0.5

# The batches after an index; empty at the end of the chain.
BatchReader = Callable[[int], Sequence[Batch]]
# The digests that a clinic holds; None if it does not answer.
BlobLister = Callable[[str], Collection[str] | None]


class Holding(NamedTuple):
    holder: str
    digest: str
    subject: str


class AuditReport(msgspec.Struct, kw_only=True):
    batch_count: int = 0
    record_count: int = 0
    snapshot_count: int = 0
    last_hash: str = ""
    # Whether a majority of the witnesses has confirmed the end of the ledger.
    is_confirmed: bool = True
    confirmed_holding_count: int = 0
    # Missing when asked for, but merged, superseded or repaired before the audit ended.
    superseded_holding_count: int = 0
    # holder -> the number of its holdings that could not be checked
    unreachable_holders: dict[str, int] = {}
    violations: list[str] = []


def iterate_holdings(state: LedgerState) -> Iterator[Holding]:
    """Yield what the ledger obliges peers to hold: unmerged contributions, versions and remainders."""
    for expert in state.versions:
        for blob in list_live_blobs(state, expert):
            yield from (Holding(holder, blob.digest, _describe_blob(blob)) for holder in blob.holders)


def _describe_blob(blob: LiveBlob) -> str:
    if blob.contribution:
        return f"contribution {blob.key}"
    if blob.version is None:
        return f"a remainder of expert {blob.expert}"
    subject = f"version {blob.version.number} of expert {format_expert(blob.expert)}"
    return subject if blob.is_package else f"the rounding error of {subject}"


def audit_network(
    genesis: NetworkCreated,
    min_sequence: int,
    read_batches: BatchReader,
    list_blobs: BlobLister | None,
    repair_timeout_s: float,
    actions: list[tuple[int, Record]] | None = None,
) -> AuditReport:
    """`min_sequence` is a sequence known to be committed. Without `list_blobs` only the ledger is checked.

    The operators' records are appended to `actions`.
    """
    report, verifier = AuditReport(), ChainVerifier(genesis)

    def extend_replay() -> LedgerState:
        while batches := read_batches(verifier.last_index):
            for batch in batches:
                verifier.verify_batch(batch)
        return verifier.state

    try:
        state = extend_replay()
        if state.sequence < min_sequence:
            raise ChainViolationError(
                f"the chain ends at sequence {state.sequence}, but sequence {min_sequence} was committed"
            )
        if list_blobs:
            _check_holdings(state, extend_replay, list_blobs, repair_timeout_s, report)
    except ChainViolationError as error:
        report.violations.append(str(error))
    if loss := verifier.state.losses.unaccepted:
        report.violations.append(describe_loss(loss))
    report.batch_count, report.record_count = verifier.last_index, verifier.state.sequence
    if actions is not None:
        actions += verifier.actions
    report.snapshot_count, report.last_hash = verifier.snapshot_count, verifier.last_hash.hex()
    return report


def _check_holdings(
    state: LedgerState,
    extend_replay: Callable[[], LedgerState],
    list_blobs: BlobLister,
    repair_timeout_s: float,
    report: AuditReport,
) -> None:
    def list_member_blobs(holder: str) -> Collection[str] | None:
        """No peer can read from a revoked clinic."""
        return list_blobs(holder) if holder in state.joined_sequences else ()

    missing = _find_missing(set(iterate_holdings(state)), list_member_blobs, report)
    deadline = time.monotonic() + repair_timeout_s
    while missing:
        # A pin is released only after the record that ends it is committed, so reading the ledger
        # after the holders' answers accounts for every release.
        state = extend_replay()
        required = missing.intersection(iterate_holdings(state))
        report.superseded_holding_count += len(missing) - len(required)
        if not required or time.monotonic() >= deadline:
            for holder, digest, subject in sorted(required):
                cause = (
                    "does not hold" if holder in state.joined_sequences else "is revoked, but is a holder of"
                )
                report.violations.append(f"{holder} {cause} {subject} (digest {digest})")
            return
        time.sleep(_RECHECK_INTERVAL_S)
        missing = _find_missing(required, list_member_blobs, report)


def _find_missing(holdings: set[Holding], list_blobs: BlobLister, report: AuditReport) -> set[Holding]:
    holders = list({holding.holder for holding in holdings})
    with ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT) as executor:
        blobs = dict(zip(holders, executor.map(list_blobs, holders), strict=True))
    missing = set()
    for holding in holdings:
        if (digests := blobs[holding.holder]) is None:
            report.unreachable_holders[holding.holder] = report.unreachable_holders.get(holding.holder, 0) + 1
        elif holding.digest in digests:
            report.confirmed_holding_count += 1
        else:
            missing.add(holding)
    return missing
