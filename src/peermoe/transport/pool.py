"""A clinic's connections to other clinics, and its memory of those that it could not reach."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, Final

import msgspec

from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection import Connection, PeerStalledError
from peermoe.transport.liveness import TICK_S, FailureDetector, Target
from peermoe.transport.tls import CLINIC_ROLE

# Connections stay open between rounds. Many NATs drop a mapping after 30 s without traffic.
_KEEPALIVE_S: Final = 25.0
# The delay after a failed dial doubles from two ticks up to this many.
_MAX_BACKOFF_TICKS: Final = 40
_MIN_ISOLATION_COUNT: Final = 3


class Peer(msgspec.Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    name: str
    address: str


# Takes an address, and a callback for the moment at which the peer's machine has accepted the connection.
Dialer = Callable[[str, Callable[[], None]], Awaitable[Connection]]


class _Dial(Target):
    """The failure detector treats the handshake as an open call. The dial has its own timeout."""

    task: asyncio.Task[Connection | Exception]

    def __init__(self, detector: FailureDetector, on_stall: Callable[[bool], None]) -> None:
        self.is_partitioned = True
        self.stalled: asyncio.Future[None] = detector.loop.create_future()
        self.lease = detector.create_lease(self)
        self.lease.expect_answer()
        self._on_stall = on_stall

    def handle_connect(self) -> None:
        self.is_partitioned, self.lease.silence_s = False, 0.0

    def handle_stall(self) -> None:
        self.stalled.set_result(None)
        self._on_stall(self.is_partitioned)


class PeerPool:
    def __init__(self, dial_node: Dialer, detector: FailureDetector, tasks: TaskOwner) -> None:
        self._dial_node = dial_node
        self._detector = detector
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._connections: dict[str, Connection] = {}
        self._dials: dict[Peer, _Dial] = {}
        # peer -> when it may be dialled again, the delay in ticks, and why the last dial failed
        self._backoffs: dict[Peer, tuple[float, int, str]] = {}
        # name -> when its machine was found not to answer
        self._unreachable: dict[str, float] = {}

    @property
    def is_isolated(self) -> bool:
        """Whether several peers' machines have not answered, and no peer has been heard since."""
        if len(self._unreachable) >= _MIN_ISOLATION_COUNT:
            connections = filter(_is_open, self._connections.values())
            last_received_at = max(
                (connection.lease.last_received_at for connection in connections), default=0.0
            )
            self._unreachable = {
                name: time for name, time in self._unreachable.items() if time > last_received_at
            }
        return len(self._unreachable) >= _MIN_ISOLATION_COUNT

    def add_connection(self, connection: Connection) -> None:
        name = connection.identity.name
        self._connections[name] = connection
        # The dialling side probes more often, so this watch only closes the connection of a peer that is
        # gone.
        connection.watch_liveness(3 * _KEEPALIVE_S, None, partial(self._handle_change, connection))
        connection.closed.add_done_callback(lambda _: self._remove_connection(connection))

    def forget_failures(self) -> None:
        self._backoffs.clear()
        self._unreachable.clear()

    def find_connection(self, peer: Peer) -> Connection | None:
        connection = self._connections.get(peer.name)
        return connection if connection and _is_open(connection) else None

    async def connect_peer(self, peer: Peer) -> Connection:
        if connection := self.find_connection(peer):
            return connection
        if (dial := self._dials.get(peer)) is None:
            if (backoff := self._backoffs.get(peer)) and self._loop.time() < backoff[0]:
                raise ConnectionRefusedError(backoff[2])
            dial = self._dials[peer] = _Dial(self._detector, partial(self._record_stall, peer.name))
            dial.task = self._tasks.start_task(self._dial_peer(peer, dial))
        # A slow handshake goes on in the background, while the caller turns to another peer.
        if self.is_isolated:
            raise PeerStalledError(f"this node reaches no peer, so it does not wait for {peer.name}")
        outcomes: list[asyncio.Future[Any]] = [dial.task, dial.stalled]
        await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if not dial.task.done():
            raise PeerStalledError(f"{peer.name} at {peer.address} does not complete the handshake")
        result = dial.task.result()
        if isinstance(result, Exception):
            raise ConnectionRefusedError(str(result))
        return result

    async def _dial_peer(self, peer: Peer, dial: _Dial) -> Connection | Exception:
        try:
            connection = await self._dial_node(peer.address, dial.handle_connect)
            if connection.identity[:2] != (peer.name, CLINIC_ROLE):
                connection.abort()
                raise ConnectionError(f"the node there is {connection.identity.name}")
        except (OSError, OverflowError, ValueError, RefusalError) as error:
            message = f"cannot connect to {peer.name} at {peer.address}: {str(error) or type(error).__name__}"
            tick_count = min(2 * self._backoffs.get(peer, (0.0, 1))[1], _MAX_BACKOFF_TICKS)
            self._backoffs[peer] = (self._loop.time() + tick_count * TICK_S, tick_count, message)
            return ConnectionRefusedError(message)
        finally:
            del self._dials[peer]
            self._detector.remove_lease(dial.lease)
        self._backoffs.pop(peer, None)
        connection.set_probe_interval(_KEEPALIVE_S)
        return connection

    def _remove_connection(self, connection: Connection) -> None:
        if self._connections.get(connection.identity.name) is connection:
            del self._connections[connection.identity.name]

    def _handle_change(self, connection: Connection, is_live: bool) -> None:
        if not is_live:
            self._record_stall(connection.identity.name, not connection.lease.is_probe_delivered)

    def _record_stall(self, name: str, is_unreachable: bool) -> None:
        if not is_unreachable:
            return
        was_isolated, self._unreachable[name] = self.is_isolated, self._loop.time()
        if self.is_isolated and not was_isolated:
            # The remaining connections then fail together, not one timeout after another.
            for connection in self._connections.values():
                connection.probe_peer()


def _is_open(connection: Connection) -> bool:
    return connection.greeted.done() and not connection.closed.done()
