"""Limits the certified clients of a coordinator that have no bucket, such as `doctor` and `invite`.

Each key may borrow a few requests, and then waits until the coordinator's spare tokens have repaid them.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Final, NamedTuple

from peermoe.durations import POLL_S
from peermoe.transport.allowance import HANDSHAKE_BYTES
from peermoe.transport.limiter import ByteLimiter

# About two runs of `doctor`.
_MAX_DEBT_BYTES: Final = 48 << 10
# A key also repays this share of one clinic's refill, and all of it while no clinic is connected.
_RATE_SHARE: Final = 0.05
# A client that waits for its replies has fewer handshakes in one period of debt.
_MAX_UNPAID_COUNT: Final = 16


class Source(NamedTuple):
    """What is known of a client before its handshake. Commands offer HTTP, and nodes do not."""

    host: str
    is_http: bool


class CommandLimit:
    def __init__(self, limiter: ByteLimiter) -> None:
        self._limiter = limiter
        self._loop = asyncio.get_running_loop()
        # key -> its debt, and the time of that value
        self._debts: dict[str, tuple[float, float]] = {}
        # source -> the key of its last unpaid handshake, and the number of those
        self._unpaid_keys: dict[Source, str] = {}
        self._unpaid_counts: Counter[Source] = Counter()

    def charge_handshake(self, key: str, source: Source) -> None:
        if self.charge_bytes(key, HANDSHAKE_BYTES) > _MAX_DEBT_BYTES:
            self._unpaid_keys[source] = key
            self._unpaid_counts[source] += 1

    def charge_bytes(self, key: str, byte_count: int) -> float:
        """Return the debt of `key`."""
        now, limiter = self._loop.time(), self._limiter
        debt, charged_at = self._debts.pop(key, (0.0, now))
        rate = limiter.refill_rate * (_RATE_SHARE if limiter.has_connections else 1)
        debt = max(debt - (now - charged_at) * rate, 0) + byte_count
        if (debt := debt - limiter.withdraw_spare_tokens(debt)) > 0:
            self._debts[key] = debt, now
        return debt

    async def wait_for_tokens(self, key: str, source: Source) -> None:
        while self.charge_bytes(key, 0) > _MAX_DEBT_BYTES:
            await asyncio.sleep(min(HANDSHAKE_BYTES / self._limiter.refill_rate, POLL_S))
        self._unpaid_keys.pop(source, None)
        self._unpaid_counts.pop(source, None)

    async def wait_before_handshake(self, host: str, peek_is_http: Callable[[], Awaitable[bool]]) -> None:
        """A client that closes after each handshake can be slowed only here, where its key is unknown."""
        if any(self._is_held(Source(host, is_http)) for is_http in (False, True)):
            source = Source(host, await peek_is_http())
            if self._is_held(source):
                await self.wait_for_tokens(self._unpaid_keys[source], source)

    def _is_held(self, source: Source) -> bool:
        return self._unpaid_counts[source] > _MAX_UNPAID_COUNT
