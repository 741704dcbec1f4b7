"""Confirms with each holder that no blob is under-replicated. A lease can outlast a crashed process."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping

from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.core.views import CoreView
from peermoe.errors import RefusalError
from peermoe.protocol.control import ConfirmSession
from peermoe.transport.connection import Connection
from peermoe.transport.liveness import FailureDetector

# One request and its response, with TLS and TCP/IP headers.
_CONFIRMATION_BYTES = 360
# Confirmations use at most this share of the spare bytes, so that polling the status leaves enough
# for shared updates.
_MAX_SPARE_SHARE = 0.1
_SOURCE = "holder confirmations"


class HolderConfirmation:
    def __init__(
        self,
        view: CoreView,
        bucket: ByteBucket,
        sessions: Mapping[str, Connection],
        detector: FailureDetector,
    ) -> None:
        self._view = view
        self._bucket = bucket
        self._sessions = sessions
        self._detector = detector
        # When the token bucket of confirmation bytes will be full again.
        self._refilled_at = 0.0

    async def list_under_replicated(self) -> list[str]:
        """Empty only if every live holder answers, in the session that reported its blobs, a request
        sent after this call began. Only a result that would be empty costs any bytes."""
        if subjects := self._view.list_under_replicated():
            return subjects
        connections = {name: self._sessions[name] for name in sorted(self._view.list_holders())}
        timeout_s = self._detector.compute_timeout()
        if not await self._reserve_bytes(len(connections) * _CONFIRMATION_BYTES, timeout_s):
            return ["unconfirmed: the byte allowance has no room to ask the holders; ask again later"]
        return [f"unconfirmed: the copies on {name}" for name in await self._list_silent(connections)]

    async def confirm_holders(self, names: Collection[str]) -> frozenset[str]:
        """Return those of the live clinics `names` that do not answer."""
        self._bucket.spend_bytes(len(names) * _CONFIRMATION_BYTES, _SOURCE)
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
                async with asyncio.timeout(self._detector.compute_timeout() + connection.lease.round_trip_s):
                    await connection.start_call(ConfirmSession(), is_watched=False)
                del unconfirmed[name]

        await asyncio.gather(*map(confirm_holder, connections))
        for connection in unconfirmed.values():
            # This expires the lease, so that later reads need no timeout and repair starts.
            connection.probe_peer()
        return list(unconfirmed)

    async def _reserve_bytes(self, byte_count: int, max_wait_s: float) -> bool:
        now, period_s = asyncio.get_running_loop().time(), self._view.period_s
        quota_bytes = _MAX_SPARE_SHARE * max(self._bucket.get_limits().spare_bytes, 1)
        refilled_at = max(self._refilled_at, now) + period_s * byte_count / quota_bytes
        wait_s = refilled_at - now - period_s
        if byte_count and (wait_s > max_wait_s or byte_count > self._bucket.count_source_bytes(_SOURCE)):
            return False
        self._refilled_at = refilled_at
        self._bucket.spend_bytes(byte_count, _SOURCE)
        await asyncio.sleep(wait_s)
        return True
