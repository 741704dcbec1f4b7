"""Bounds the total size of the request bodies that a server handles at once."""

import contextlib
from collections.abc import AsyncIterator

from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal


class BodyBudget:
    """A waiting request's body stays unread. Two requests always fit, so one slow client blocks no other."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._sizes: list[int] = []
        self._released = Signal()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, size: int) -> AsyncIterator[None]:
        """Raises RefusalError if other requests use the budget for `HTTP_TIMEOUT_S`."""
        if not await self._released.wait_until(
            lambda: len(self._sizes) < 2 or sum(self._sizes) + size <= self._max_bytes, HTTP_TIMEOUT_S
        ):
            raise RefusalError("busy", f"{len(self._sizes)} other requests are in progress; retry later")
        self._sizes.append(size)
        try:
            yield
        finally:
            self._sizes.remove(size)
            self._released.notify_waiters()
