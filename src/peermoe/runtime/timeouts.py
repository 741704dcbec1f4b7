"""Timeouts that a suspension of this process does not trip.

The monotonic clock runs on while a process is stopped, so a plain timer fires on resumption before the
result that arrived meanwhile has been read, and reports a healthy disk or peer as failed.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

# A suspension of any length is charged as at most one step.
_STEP_COUNT = 4
_TIMER_RESOLUTION_S = 0.001


class Countdown:
    """For a loop that waits at most `next_check_s` between two calls of `has_expired`."""

    __slots__ = ("_checked_at", "_loop", "_remaining_s", "_step_s")

    def __init__(self, timeout_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._remaining_s = timeout_s
        self._step_s = timeout_s / _STEP_COUNT
        self._checked_at = self._loop.time()

    @property
    def next_check_s(self) -> float:
        return max(min(self._step_s, self._remaining_s), _TIMER_RESOLUTION_S)

    def has_expired(self) -> bool:
        now = self._loop.time()
        self._remaining_s -= min(now - self._checked_at, self.next_check_s)
        self._checked_at = now
        return self._remaining_s <= 0


class Timer:
    """Calls `callback` once this process has run for `timeout_s`."""

    def __init__(self, timeout_s: float, callback: Callable[[], object]) -> None:
        self._countdown = Countdown(timeout_s)
        self._callback = callback
        self._schedule_check()

    def cancel(self) -> None:
        self._handle.cancel()

    def _schedule_check(self) -> None:
        self._handle = asyncio.get_running_loop().call_later(self._countdown.next_check_s, self._check_expiry)

    def _check_expiry(self) -> None:
        if self._countdown.has_expired():
            self._callback()
        else:
            self._schedule_check()


@contextlib.asynccontextmanager
async def limit_running_time(timeout_s: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout`: raises TimeoutError once this process has run for `timeout_s`."""
    async with asyncio.timeout(None) as timeout:
        timer = Timer(timeout_s, lambda: timeout.reschedule(asyncio.get_running_loop().time()))
        try:
            yield
        finally:
            timer.cancel()
