"""Limits the certified clients of a coordinator that have no bucket, such as `doctor` and `invite`.

Each key may borrow a few requests, and then waits until the coordinator's spare tokens have repaid them. A
node's new process has no tokens yet, so its first handshake also waits for the coordinator's or its own.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Final, NamedTuple

from peermoe.durations import POLL_S
from peermoe.transport import tls
from peermoe.transport.allowance import DIAL_BYTES, HANDSHAKE_BYTES
from peermoe.transport.limiter import ByteLimiter

# About two runs of `doctor`. They leave the key a renewal or an invitation.
_MAX_DIAGNOSTIC_DEBT_BYTES, _MAX_DEBT_BYTES = 48 << 10, 72 << 10
# A key also repays this share of one clinic's refill, and all of it while no clinic is connected.
_RATE_SHARE: Final = 0.05
# A client that waits for its replies has fewer handshakes in one period of debt.
_MAX_UNPAID_COUNT: Final = 16


class Source(NamedTuple):
    """What is known of a client before its handshake. Commands offer HTTP, and nodes do not."""

    host: str
    is_http: bool
    # Empty for a program that offers none.
    key_hint: str = ""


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
        if self.charge_bytes(key, HANDSHAKE_BYTES) > _MAX_DIAGNOSTIC_DEBT_BYTES:
            for variant in (source, source._replace(key_hint=tls.format_key_hint(key))):
                self._unpaid_keys[variant] = key
                self._unpaid_counts[variant] += 1

    def charge_bytes(self, key: str, byte_count: int) -> float:
        """Return the debt of `key`."""
        now, limiter = self._loop.time(), self._limiter
        debt, charged_at = self._debts.pop(key, (0.0, now))
        rate = limiter.refill_rate * (_RATE_SHARE if limiter.has_connections else 1)
        debt = max(debt - (now - charged_at) * rate, 0) + byte_count
        if (debt := debt - limiter.withdraw_spare_tokens(debt)) > 0:
            self._debts[key] = debt, now
        return debt

    async def wait_for_tokens(self, key: str, is_diagnostic: bool = True) -> None:
        while self.charge_bytes(key, 0) > (_MAX_DIAGNOSTIC_DEBT_BYTES if is_diagnostic else _MAX_DEBT_BYTES):
            await asyncio.sleep(min(HANDSHAKE_BYTES / self._limiter.refill_rate, POLL_S))
        for source in [source for source, other in self._unpaid_keys.items() if other == key]:
            del self._unpaid_keys[source], self._unpaid_counts[source]

    async def wait_before_handshake(self, host: str, peek_hello: Callable[[], Awaitable[bytes]]) -> bool:
        """Return whether this coordinator must pay for the handshake, should the client prove to be a node.

        A client that closes after each handshake can be slowed only here, where its key is not proved. One
        that offers a false hint could as well omit its certificate, and is then a stranger.
        """
        hint = tls.KEY_HINT_PATTERN.search(hello := await peek_hello())
        source = Source(host, tls.HTTP_PROTOCOL.encode() in hello, hint[0].decode() if hint else "")
        if self._unpaid_counts[source] > _MAX_UNPAID_COUNT:
            await self.wait_for_tokens(self._unpaid_keys[source])
        if not (hint := tls.WAIT_HINT_PATTERN.search(hello)):
            return False
        try:
            async with asyncio.timeout(int(hint[1])) as timeout:
                # The payment leaves as much again for a commit.
                await self._limiter.wait_for_tokens(2 * DIAL_BYTES)
        except TimeoutError:
            # It raises if the client is gone, and its tokens with it.
            await peek_hello()
        return not timeout.expired()
