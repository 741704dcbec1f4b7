"""A node's network endpoint: it listens, dials, pools connections and watches them for stalls."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Mapping
from typing import Any, Literal

import msgspec

from peermoe.config import Credentials, LinkConfig
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport import tls
from peermoe.transport.connection import (
    PROTOCOL_VERSION,
    Connection,
    Greeting,
    Handler,
    Link,
    PeerStalledError,
)
from peermoe.transport.liveness import SUSPICION_S, TICK_S, RoundTripEstimator
from peermoe.transport.meter import ByteMeter
from peermoe.transport.network import TLS_NETWORK, Network
from peermoe.transport.pacer import Pacer
from peermoe.transport.stream import TlsStream

logger = logging.getLogger(__name__)

PartitionScope = Literal["all", "peers", "none"]

_PROBE_AFTER_S = 0.35
_TIMER_RESOLUTION_S = 0.001
_MAX_SUSPECT_SHARE = 0.3
_OVERLOAD_FACTOR = 20
_CONNECT_TIMEOUT_S = 10.0
_HANDSHAKE_TIMEOUT_S = 30.0
# TCP backs off exponentially in a partition, so a new connection recovers sooner than the old one.
_STALLED_CLOSE_S = 10.0
_IDLE_CLOSE_S = 300.0


class Peer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    address: str


class _Dial:
    def __init__(self, task: asyncio.Task[Connection | Exception]) -> None:
        self.task = task
        self.stalled: asyncio.Future[None] = task.get_loop().create_future()
        # A handshake gets the time that an open connection has before it is probed.
        self.unanswered_s = -_PROBE_AFTER_S


class Endpoint:
    def __init__(
        self,
        network: str,
        credentials: Credentials,
        link: LinkConfig,
        tasks: TaskOwner,
        source_host: str | None = None,
        round_trip_sample_count: int = 32,
        streams: Network = TLS_NETWORK,
    ) -> None:
        self.identity = streams.load_identity(credentials)
        # role of the remote node -> its handler
        self.handlers: Mapping[str, Handler] = {}
        self.revoked_keys: set[str] = set()
        # Dictionaries keep the order of connections independent of their memory addresses.
        self.connections: dict[Connection, None] = {}
        self._credentials = credentials
        self._tasks = tasks
        self._streams = streams
        self._source_host = source_host
        self._loop = asyncio.get_running_loop()
        self._pool: dict[str, Connection] = {}
        self._dials: dict[Peer, _Dial] = {}
        self._watched: dict[Connection, None] = {}
        self._has_watched = asyncio.Event()
        self._partition: PartitionScope = "none"
        self._closed_peer_bytes = 0
        uplink, downlink = (
            Pacer(mbps * 125_000) if link.enforce else None for mbps in (link.uplink_mbps, link.downlink_mbps)
        )
        self.link = Link(
            Greeting(PROTOCOL_VERSION, network, uplink.bytes_per_s if uplink else None),
            uplink,
            downlink,
            link.latency_ms / 1000,
            RoundTripEstimator(round_trip_sample_count),
            self._authorise_connection,
            self._watch_connection,
        )
        tasks.start_service(self._detect_stalls())
        tasks.start_service(self._close_idle_connections())

    def start_listening(self, address: str, meter: ByteMeter | None = None) -> None:
        streams = self._streams.accept_streams(address, self._credentials, meter)
        self._tasks.start_service(self._accept_connections(streams))

    def reload_credentials(self) -> None:
        """Use the current certificate files for new connections."""
        self._streams.reload_credentials()

    async def dial_node(
        self,
        address: str,
        credentials: Credentials | None = None,
        handshake_timeout_s: float = _CONNECT_TIMEOUT_S,
    ) -> Connection:
        """Open a connection outside the pool. Raises OSError, or RefusalError if either side refuses."""
        if self._partition == "all":
            raise ConnectionRefusedError("this node is partitioned")
        with contextlib.ExitStack() as cleanup:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S) as timeout:
                stream = await self._streams.connect_stream(
                    address, credentials or self._credentials, self._source_host
                )
                timeout.reschedule(self._loop.time() + handshake_timeout_s)
                connection = await self._open_connection(stream)
                cleanup.callback(connection.abort)
                if error := await asyncio.shield(connection.greeted):
                    raise error
            cleanup.pop_all()
        return connection

    async def connect_peer(self, peer: Peer) -> Connection:
        """Return the pooled connection to a clinic. Raises ConnectionError if the clinic is unreachable."""
        connection = self._pool.get(peer.name)
        if connection and connection.greeted.done() and not connection.closed.done():
            return connection
        if peer not in self._dials:
            self._dials[peer] = _Dial(self._tasks.start_task(self._dial_peer(peer)))
            self._has_watched.set()
        # A slow handshake goes on in the background, while the caller turns to another peer.
        dial, stalled = self._dials[peer].task, self._dials[peer].stalled
        outcomes: list[asyncio.Future[Any]] = [dial, stalled]
        await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if not dial.done():
            raise PeerStalledError(f"{peer.name} at {peer.address} does not complete the handshake")
        result = dial.result()
        if isinstance(result, Exception):
            raise ConnectionRefusedError(f"cannot connect to {peer.name} at {peer.address}: {result}")
        return result

    def revoke_keys(self, keys: set[str]) -> None:
        self.revoked_keys |= keys
        for connection in list(self.connections):
            if connection.identity.key in keys:
                connection.reject_peer("revoked", f"the key of {connection.identity.name} is revoked")

    def set_partition(self, scope: PartitionScope) -> None:
        self._partition = scope
        for connection in list(self.connections):
            if self._is_partitioned(connection):
                connection.is_cut = True
            elif connection.is_cut:
                connection.abort()

    def count_peer_bytes(self) -> int:
        """Return the bytes sent to clinics, without TLS and TCP/IP headers."""
        return self._closed_peer_bytes + sum(map(_get_peer_bytes, self.connections))

    def close(self) -> None:
        for connection in list(self.connections):
            connection.abort()

    def _is_partitioned(self, connection: Connection) -> bool:
        is_peer_link = connection.identity.role == self.identity.role
        return self._partition == "all" or (self._partition == "peers" and is_peer_link)

    def _authorise_connection(self, connection: Connection) -> Handler:
        identity = connection.identity
        if identity.key in self.revoked_keys:
            raise RefusalError("revoked", f"the key of {identity.name} is revoked")
        if identity.role not in self.handlers:
            raise RefusalError(
                "forbidden", f"{self.identity.name} does not accept the role {identity.role!r}"
            )
        connection.is_cut = self._is_partitioned(connection)
        self.connections[connection] = None
        if identity.role == tls.CLINIC_ROLE:
            self._pool[identity.name] = connection
        connection.closed.add_done_callback(lambda _: self._forget_connection(connection))
        return self.handlers[identity.role]

    def _forget_connection(self, connection: Connection) -> None:
        self.connections.pop(connection, None)
        self._closed_peer_bytes += _get_peer_bytes(connection)
        if self._pool.get(connection.identity.name) is connection:
            del self._pool[connection.identity.name]

    async def _dial_peer(self, peer: Peer) -> Connection | Exception:
        started_at = self._loop.time()
        try:
            connection = await self.dial_node(peer.address, None, _HANDSHAKE_TIMEOUT_S)
        except (OSError, OverflowError, ValueError, RefusalError) as error:
            return error
        finally:
            del self._dials[peer]
        if connection.identity[:2] != (peer.name, tls.CLINIC_ROLE):
            connection.abort()
            return ConnectionError(f"the node there is {connection.identity.name}")
        # TCP, TLS and the greeting take three round trips.
        self.link.estimator.add_sample((self._loop.time() - started_at) / 3)
        return connection

    async def _accept_connections(self, streams: AsyncIterator[TlsStream]) -> None:
        async for stream in streams:
            self._tasks.start_task(self._serve_stream(stream))

    async def _serve_stream(self, stream: TlsStream) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                await self._open_connection(stream)

    async def _open_connection(self, stream: TlsStream) -> Connection:
        try:
            identity = tls.parse_peer_identity(await stream.complete_handshake())
        except BaseException:
            stream.close()
            raise
        connection = Connection(self.link, stream, identity)
        connection.send_greeting()
        return connection

    def _watch_connection(self, connection: Connection) -> None:
        if connection not in self._watched:
            connection.lease.renewed_at = self._loop.time()
            self._watched[connection] = None
            self._has_watched.set()

    def _compute_tick_delay(self) -> float:
        """Ticks count silence, so none is needed before the first probe is due."""
        if self._dials or any(connection.lease.is_probing for connection in self._watched):
            return TICK_S
        now = self._loop.time()
        renewed_at = min((connection.lease.renewed_at for connection in self._watched), default=now)
        return max(TICK_S, renewed_at + _PROBE_AFTER_S + _TIMER_RESOLUTION_S - now)

    async def _detect_stalls(self) -> None:
        while await self._has_watched.wait():
            await asyncio.sleep(self._compute_tick_delay())
            now = self._loop.time()
            self._watched = {
                connection: None
                for connection in self._watched
                if not connection.closed.done() and (connection.call_count or connection.is_stalled)
            }
            for connection in self._watched:
                connection.probe_if_silent(now, _PROBE_AFTER_S)
            dials = [dial for dial in self._dials.values() if not dial.stalled.done()]
            for dial in dials:
                dial.unanswered_s += TICK_S
            silences = [
                connection.lease.unanswered_s for connection in self._watched if not connection.is_stalled
            ]
            silences += [dial.unanswered_s for dial in dials]
            suspect_count = sum(silence > SUSPICION_S for silence in silences)
            self.link.estimator.note_suspects(
                now, suspect_count, _MAX_SUSPECT_SHARE * len(silences), _OVERLOAD_FACTOR
            )
            timeout = self.link.estimator.compute_timeout()
            for dial in dials:
                if dial.unanswered_s > timeout:
                    dial.stalled.set_result(None)
            for connection in list(self._watched):
                if connection.is_stalled and connection.lease.unanswered_s > _STALLED_CLOSE_S:
                    connection.abort()
                elif connection.lease.unanswered_s > timeout:
                    connection.mark_stalled()
            if not self._watched and not dials:
                self._has_watched.clear()

    async def _close_idle_connections(self) -> None:
        while True:
            await asyncio.sleep(_IDLE_CLOSE_S / 4)
            for connection in list(self.connections):
                is_idle = self._loop.time() - connection.lease.renewed_at > _IDLE_CLOSE_S
                if is_idle and connection.identity.role == self.identity.role:
                    connection.abort()


def _get_peer_bytes(connection: Connection) -> int:
    return connection.sent_bytes if connection.identity.role == tls.CLINIC_ROLE else 0
