"""Confirms with a majority of the witnesses that a read is current, as Raft's ReadIndex does."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable

from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.transport.limiter import ByteLimiter

# One request to a witness and its reply, with TLS and TCP/IP headers.
_CONFIRMATION_BYTES = 400


class NoTokensError(RefusalError):
    """The limiter has no spare tokens for a poller's confirmation."""

    def __init__(self) -> None:
        super().__init__("ledger_unavailable", "the byte allowance has no room to confirm this read")


class ReadConfirmation:
    def __init__(
        self, ledger: LedgerDriver, limiter: ByteLimiter, check_active: Callable[[], object]
    ) -> None:
        """`check_active` raises RefusalError unless this coordinator has an epoch."""
        self._check_active = check_active
        self._ledger = ledger
        self._limiter = limiter
        self._polled_at = -math.inf

    def poll_witnesses(self) -> None:
        """Send each witness a request, so that a frozen one shows between rounds too. Rate-limited."""
        self._check_active()
        now, replication = asyncio.get_running_loop().time(), self._ledger.get_replication()
        if now - self._polled_at > max(self._limiter.idle_probe_s / 4, STALL_S) and self._take_tokens():
            self._polled_at = now
            replication.start_poll()
            replication.require_poll()
            self._ledger.changed.notify_waiters()

    @contextlib.asynccontextmanager
    async def confirm_reads(self, *, is_optional: bool = False) -> AsyncIterator[None]:
        """Raise RefusalError after the block, unless no later epoch had started when it began.

        Without spare tokens, a read that `is_optional` raises NoTokensError, and any other waits.
        """
        self._check_active()
        ledger, replication = self._ledger, self._ledger.get_replication()
        poll = replication.start_poll()
        yield

        async def wait_for_majority(predicate: Callable[[], bool]) -> None:
            if (
                is_optional
                and ledger.is_throttled
                and not await ledger.changed.wait_until(predicate, STALL_S)
                # Tokens are not the cause if the witnesses that got their calls are silent.
                and ledger.membership.has_majority(
                    ledger.connections.keys() - ledger.list_stalled_witnesses()
                )
            ):
                raise NoTokensError()
            if not await ledger.wait_for_witnesses(ledger.changed, predicate, STALL_S):
                message = f"another coordinator may have taken over; {ledger.describe_wait()}"
                raise RefusalError("ledger_unavailable", message)

        def is_covered() -> bool:
            return max(replication.confirmed_poll, replication.required_poll) >= poll

        # One confirmation is in flight at a time, and the reads that arrive meanwhile share the next.
        await wait_for_majority(
            lambda: is_covered() or replication.confirmed_poll >= replication.required_poll
        )
        if not is_covered():
            if not self._take_tokens() and is_optional:
                raise NoTokensError()
            replication.require_poll()
            ledger.changed.notify_waiters()
        await wait_for_majority(lambda: replication.confirmed_poll >= poll)

    def _take_tokens(self) -> bool:
        return self._limiter.take_spare_tokens(_CONFIRMATION_BYTES * len(self._ledger.connections))
