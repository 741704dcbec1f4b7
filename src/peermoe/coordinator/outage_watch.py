"""Slows the probes of all connections while the ledger is down, because no round then refills the bucket."""

import asyncio
from collections.abc import Callable, Iterable

from peermoe.durations import POLL_S
from peermoe.protocol.byte_limits import HOST_PROBE_BYTES
from peermoe.protocol.link import LedgerOutage
from peermoe.protocol.reconnects import ReconnectRateLimiter
from peermoe.transport.connection import Connection

# The duration is stated again once it has grown by this factor.
_UPDATE_RATIO = 1.25


class OutageWatch:
    def __init__(self, limiter: ReconnectRateLimiter) -> None:
        self._limiter = limiter
        self._duration_s = 0.0

    def compute_probe_interval(self) -> float:
        """Return the least interval between a connection's probes. It is 0 unless an outage is long."""
        return self._limiter.compute_outage_interval(self._duration_s, HOST_PROBE_BYTES)

    async def announce_outages(
        self, get_outage_key: Callable[[], float | None], list_connections: Callable[[], Iterable[Connection]]
    ) -> None:
        """Run until cancelled. An outage lasts while `get_outage_key` returns one value other than None."""
        loop, key, started_at = asyncio.get_running_loop(), None, 0.0
        stated_durations: dict[Connection, float] = {}
        while True:
            await asyncio.sleep(POLL_S)
            previous_key, key = key, get_outage_key()
            if key is None or key != previous_key:
                started_at = loop.time()
            self._duration_s = loop.time() - started_at
            duration_s = self._duration_s if self.compute_probe_interval() else 0.0
            previous_durations, stated_durations = stated_durations, {}
            for connection in list_connections() if duration_s or previous_durations else ():
                stated_s = previous_durations.get(connection, 0.0)
                if not stated_s <= duration_s <= _UPDATE_RATIO * stated_s:
                    connection.send_notification(LedgerOutage(stated_s := duration_s))
                if stated_s:
                    stated_durations[connection] = stated_s
