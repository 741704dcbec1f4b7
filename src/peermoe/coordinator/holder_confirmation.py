"""Confirms with each holder that no blob is under-replicated. A lease can outlast a crashed process."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping

from peermoe.coordinator.core.views import CoreView
from peermoe.errors import RefusalError
from peermoe.protocol.control import ConfirmSession
from peermoe.transport.connection import Connection
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import FailureDetector

# One request and its response, with TLS and TCP/IP headers.
_CONFIRMATION_BYTES = 360


class HolderConfirmation:
    def __init__(
        self,
        view: CoreView,
        limiter: ByteLimiter,
        sessions: Mapping[str, Connection],
        detector: FailureDetector,
    ) -> None:
        self._view = view
        self._limiter = limiter
        self._sessions = sessions
        self._detector = detector

    async def list_under_replicated(self, *, is_optional: bool = True) -> list[str]:
        """Empty only if every live holder answers, in the session that reported its blobs, a request
        sent after this call began. Only a result that would be empty costs any bytes."""
        if subjects := self._view.list_under_replicated():
            return subjects
        connections = {name: self._sessions[name] for name in sorted(self._view.list_holders())}
        if not self._limiter.take_spare_tokens(len(connections) * _CONFIRMATION_BYTES) and is_optional:
            return ["unconfirmed: the byte allowance has no room to ask the holders; ask again later"]
        return [f"unconfirmed: the copies on {name}" for name in await self._list_silent(connections)]

    async def confirm_holders(self, names: Collection[str]) -> frozenset[str]:
        """Return those of the live clinics `names` that do not answer."""
        return frozenset(await self._list_silent({name: self._sessions[name] for name in names}))

    async def verify_copies(self, holder: str, digests: tuple[str, ...]) -> bool:
        """Return whether `holder` has read and hashed all `digests`. That has no timeout."""
        # An idle lease outlasts a pause, and repair replaces the holder only once the lease has expired.
        if not (connection := self._sessions.get(holder)) or await self._list_silent({holder: connection}):
            return False
        try:
            await connection.start_call(ConfirmSession(digests=digests), is_watched=False)
        except (ConnectionError, RefusalError):
            return False
        return True

    async def _list_silent(self, connections: Mapping[str, Connection]) -> list[str]:
        unconfirmed = dict(connections)

        async def confirm_holder(name: str) -> None:
            connection = connections[name]
            with contextlib.suppress(ConnectionError, RefusalError, TimeoutError):
                timeout_s = self._detector.compute_timeout() + connection.lease.round_trip_s
                await connection.call_within(ConfirmSession(), timeout_s)
                del unconfirmed[name]

        await asyncio.gather(*map(confirm_holder, connections))
        for connection in unconfirmed.values():
            # This expires the lease, so that later reads need no timeout and repair starts.
            connection.probe_peer()
        return list(unconfirmed)
