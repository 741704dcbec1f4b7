"""Tells the coordinator which peers this clinic cannot reach, so that cut-off peers lose their roles."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable

from peermoe.blobs.messages import Fetch, Priority
from peermoe.blobs.store import compute_digest
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.durations import DEFERRAL_S, MAX_PEER_REDIAL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.protocol.control import MAX_UNREACHABLE_COUNT, PeersReached, Unreachable
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.endpoint import Endpoint, Peer

# A restart or a short pause of the peer ends before this many further attempts have failed.
_CONFIRMATION_COUNT = 2


async def probe_peers(endpoint: Endpoint, peers: Iterable[Peer]) -> PeersReached:
    """An idle connection outlasts a cut, so each peer must answer a request for a blob that nobody offers."""
    names, request = [], Fetch(compute_digest(b""), 0, 0, Priority.UPLOAD, None)

    async def probe_peer(peer: Peer) -> None:
        with contextlib.suppress(ConnectionError):
            connection = await endpoint.connect_peer(peer)
            with contextlib.suppress(RefusalError):
                await connection.start_call(request)
            names.append(peer.name)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(STALL_S):
            await asyncio.gather(*(probe_peer(peer) for peer in peers if peer.name != endpoint.identity.name))
    return PeersReached(tuple(names))


class ReachabilityReporter:
    def __init__(self, endpoint: Endpoint, link: CoordinatorLink, tasks: TaskOwner) -> None:
        self._endpoint = endpoint
        self._link = link
        self._tasks = tasks
        # name -> the peer's latest address and the task that dials it, oldest first
        self._redials: dict[str, tuple[Peer, asyncio.Task[None]]] = {}
        self._confirmed: set[str] = set()
        self._reported: tuple[str, ...] = ()
        self._is_report_scheduled = False
        endpoint.on_unreachable = self._handle_failure

    def handle_welcome(self) -> None:
        self._reported = ()
        self._schedule_report()

    def _handle_failure(self, peer: Peer) -> None:
        if (redial := self._redials.get(peer.name)) and redial[0] == peer:
            return
        if redial or len(self._redials) == MAX_UNREACHABLE_COUNT:
            name = peer.name if redial else next(iter(self._redials))
            self._redials[name][1].cancel()
            self._forget_peer(name)
        self._redials[peer.name] = peer, self._tasks.start_task(self._redial_peer(peer))

    async def _redial_peer(self, peer: Peer) -> None:
        """A peer without roles gets no other traffic that would show its return."""
        for attempt_count in itertools.count(1):
            await asyncio.sleep(min(STALL_S * max(attempt_count - 1, 1), MAX_PEER_REDIAL_S))
            with contextlib.suppress(ConnectionError):
                if not (await self._endpoint.connect_peer(peer)).lease.is_stalled:
                    self._forget_peer(peer.name)
                    return
            if attempt_count == _CONFIRMATION_COUNT:
                self._confirmed.add(peer.name)
                self._schedule_report()

    def _forget_peer(self, name: str) -> None:
        del self._redials[name]
        self._confirmed.discard(name)
        self._schedule_report()

    def _schedule_report(self) -> None:
        if not self._is_report_scheduled and tuple(sorted(self._confirmed)) != self._reported:
            self._is_report_scheduled = True
            self._tasks.start_task(self._send_report())

    async def _send_report(self) -> None:
        await asyncio.sleep(DEFERRAL_S / 2)
        self._is_report_scheduled = False
        if (names := tuple(sorted(self._confirmed))) != self._reported:
            self._reported = names
            self._link.send_message(Unreachable(names))
