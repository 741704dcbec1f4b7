"""Confirms with a majority of the witnesses that a read is current, as Raft's ReadIndex does."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable

from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError

# The token bucket's sources. Pollers have their own, so that they cannot block an operator's requests.
STATUS_SOURCE, LEDGER_SOURCE, _OTHER_SOURCE = "status reads", "ledger reads", "other reads"
TOKEN_LEASE_SOURCE = "token lease"
# One request to a witness and its reply, with TLS and TCP/IP headers.
_CONFIRMATION_BYTES = 400
# The share of the optional bytes that open dashboards may use in all.
_POLL_SHARE = 0.1


class NoTokensError(RefusalError):
    """The token bucket has no room for a confirmation."""


class ReadConfirmation:
    def __init__(self, ledger: LedgerDriver, get_bucket: Callable[[], ByteBucket]) -> None:
        self._ledger = ledger
        self._get_bucket = get_bucket
        self._polled_at = -math.inf

    def poll_witnesses(self) -> None:
        """Send each witness a request, so that a frozen one shows between rounds too. Rate-limited."""
        bucket, now = self._get_bucket(), asyncio.get_running_loop().time()
        limits, byte_count = bucket.get_limits(), _CONFIRMATION_BYTES * len(self._ledger.connections)
        interval_s = limits.period_s * byte_count / max(_POLL_SHARE * limits.optional_bytes, 1)
        if now - self._polled_at > max(interval_s, STALL_S) and bucket.count_optional_bytes() > byte_count:
            self._polled_at, replication = now, self._ledger.get_replication()
            bucket.spend_bytes(byte_count)
            replication.start_poll()
            replication.require_poll()
            self._ledger.changed.notify_waiters()

    @contextlib.asynccontextmanager
    async def confirm_reads(self, source: str = _OTHER_SOURCE) -> AsyncIterator[None]:
        """Raise RefusalError after the block, unless no later epoch had started when it began."""
        bucket = self._get_bucket()
        ledger, replication = self._ledger, self._ledger.get_replication()
        poll = replication.start_poll()
        yield

        async def wait_for_majority(predicate: Callable[[], bool]) -> None:
            if not await ledger.changed.wait_until(predicate, STALL_S):
                message = f"another coordinator may have taken over; {ledger.describe_wait()}"
                raise RefusalError("ledger_unavailable", message)

        def is_covered() -> bool:
            return max(replication.confirmed_poll, replication.required_poll) >= poll

        if source == LEDGER_SOURCE:
            # A poller slows down as its tokens run out, which makes them last many times longer.
            spent_ratio = bucket.get_spent_bytes(source) / max(bucket.count_source_bytes(source), 1)
            await ledger.changed.wait_until(is_covered, STALL_S * min(spent_ratio, 1))
        # One confirmation is in flight at a time, and the reads that arrive meanwhile share the next.
        await wait_for_majority(
            lambda: is_covered() or replication.confirmed_poll >= replication.required_poll
        )
        if not is_covered():
            byte_count = _CONFIRMATION_BYTES * len(ledger.connections)
            if bucket.count_source_bytes(source, is_paced=source == TOKEN_LEASE_SOURCE) <= 0:
                raise NoTokensError(
                    "ledger_unavailable", "the byte allowance has no room to confirm this read"
                )
            bucket.spend_bytes(byte_count, source)
            replication.require_poll()
            ledger.changed.notify_waiters()
        await wait_for_majority(lambda: replication.confirmed_poll >= poll)
