"""Asks holders whether they still answer and are reachable. A lease can outlast a crashed process."""

import asyncio
import contextlib
import random
from collections import Counter
from collections.abc import Collection, Mapping

from peermoe.coordinator.core.views import CoreView
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.protocol.control import ConfirmSession, PeersReached
from peermoe.transport.connection import Connection
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import FailureDetector

# One request and its response, with TLS and TCP/IP headers.
_CONFIRMATION_BYTES = 360
# One clinic that reaches a holder may be cut off together with it.
_PROBER_COUNT, _MIN_REACHING_COUNT = 4, 2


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
        names = sorted(self._view.list_holders())
        if not self._limiter.take_spare_tokens(len(names) * _CONFIRMATION_BYTES) and is_optional:
            return ["unconfirmed: the byte allowance has no room to ask the holders; ask again later"]
        return [f"unconfirmed: the copies on {name}" for name in sorted(await self.confirm_holders(names))]

    async def verify_copies(self, holder: str, digests: tuple[str, ...]) -> bool:
        """Return whether `holder` has read and hashed all `digests`. That has no timeout."""
        # An idle lease outlasts a pause, and repair replaces the holder only once the lease has expired.
        if not (connection := self._sessions.get(holder)) or await self.confirm_holders([holder]):
            return False
        try:
            await connection.start_call(ConfirmSession(digests=digests), is_watched=False)
        except (ConnectionError, RefusalError):
            return False
        return True

    async def confirm_holders(self, names: Collection[str]) -> set[str]:
        """Return those of the live clinics `names` that do not answer."""
        unconfirmed = {name: self._sessions[name] for name in names}

        async def confirm_holder(name: str, connection: Connection) -> None:
            with contextlib.suppress(ConnectionError, RefusalError, TimeoutError):
                timeout_s = self._detector.compute_timeout() + connection.lease.round_trip_s
                await connection.call_within(ConfirmSession(), timeout_s)
                del unconfirmed[name]

        await asyncio.gather(*map(confirm_holder, unconfirmed, unconfirmed.values()))
        for connection in unconfirmed.values():
            # This expires the lease, so that later reads need no timeout and repair starts.
            connection.probe_peer()
        return set(unconfirmed)

    async def find_unreachable_holders(self, groups: Collection[tuple[str, ...]]) -> set[str]:
        """Return the holders in the `groups` of which a sample of the other clinics reaches no holder.

        Between rounds, no transfer shows a cut between peers.
        """
        request = ConfirmSession(tuple(self._view.list_peers(sorted(set[str]().union(*groups)))))
        clinics = {name: self._sessions[name] for name in filter(self._view.is_reachable, self._sessions)}
        # Up to half of a small network's other clinics may themselves be cut off.
        missing_counts = Counter(
            {group: min(_MIN_REACHING_COUNT, (len(clinics.keys() - group) + 1) // 2) for group in groups}
        )

        async def request_probes(name: str) -> None:
            with contextlib.suppress(ConnectionError, RefusalError):
                reached = set((await clinics[name].call_peer(request, PeersReached, is_watched=False)).names)
                missing_counts.subtract(item for item in groups if name not in item and reached & set(item))

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STALL_S + self._detector.compute_timeout()):
                probers = random.sample(sorted(clinics), min(len(clinics), _PROBER_COUNT))
                await asyncio.gather(*map(request_probes, probers))
        return set[str]().union(*+missing_counts)
