"""A node's network endpoint: it listens, dials and authorises connections."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from typing import Any, Final, Literal, TypeVar

from peermoe.config import BYTES_PER_MEGABIT, Credentials, LinkConfig, split_address
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport import tls
from peermoe.transport.allowance import (
    ADVANCE_BYTES,
    CLIENT_HELLO_BYTES,
    DIAL_BYTES,
    HANDSHAKE_BYTES,
    SYN_BYTES,
)
from peermoe.transport.command_limit import CommandLimit, Source
from peermoe.transport.connection import Connection, Handler, Link
from peermoe.transport.connection_limit import ConnectionLimit
from peermoe.transport.dial import find_proxy
from peermoe.transport.frames import PROTOCOL_VERSION, Greeting
from peermoe.transport.front_end import FrontEndPool, RemoteStream
from peermoe.transport.inflows import Downlink
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import CLINIC_POLICY, COORDINATOR_POLICY, FailureDetector
from peermoe.transport.meter import ByteMeter
from peermoe.transport.network import TLS_NETWORK, Network
from peermoe.transport.pool import Peer as Peer
from peermoe.transport.pool import PeerPool
from peermoe.transport.stream import Stream, TlsStream
from peermoe.transport.uplink import Uplink

PartitionScope = Literal["all", "peers", "none"]
StreamT = TypeVar("StreamT", bound=Stream)

# A handshake between peers gets this multiple of the operation timeout. No caller blocks on it, and a retry
# would add to the load that has delayed it.
_BACKGROUND_TIMEOUT_RATIO: Final = 3
# Above the handshakes of a whole fleet that reconnects at once.
_MAX_HANDSHAKE_COUNT: Final = 2048
# The rest of a TCP handshake after SYN_BYTES, and the close.
_IDLE_CONNECTION_BYTES: Final = 210


class ShortUptimeError(ConnectionError):
    pass


class Endpoint:
    def __init__(
        self,
        network: str,
        credentials: Credentials,
        link: LinkConfig,
        tasks: TaskOwner,
        source_host: str | None = None,
        streams: Network = TLS_NETWORK,
        limiter: ByteLimiter | None = None,
    ) -> None:
        """`limiter` applies to every connection that has a coordinator at either end."""
        self.identity = streams.load_identity(credentials)
        # role of the remote node -> its handler
        self.handlers: Mapping[str, Handler] = {}
        self.revoked_keys: set[str] = set()
        self.on_unreachable: Callable[[Peer], None] = lambda _: None
        # Takes over an accepted stream that selects HTTP or has no certificate, with its remote host.
        self.serve_http: Callable[[TlsStream, str], object] | None = None
        self.front_ends: FrontEndPool | None = None
        # Dictionaries keep the order of connections independent of their memory addresses.
        self.connections: dict[Connection, None] = {}
        # node name -> its protocol version, if its last connection was refused because of that
        self.version_mismatches: dict[str, int] = {}
        self._credentials = credentials
        self.tasks = tasks
        self._streams = streams
        self._source_host = source_host
        self._partition: PartitionScope = "none"
        self._closed_peer_bytes = 0
        self.commands = CommandLimit(limiter) if limiter and not limiter.is_clinic else None
        self._handshakes = ConnectionLimit(_MAX_HANDSHAKE_COUNT)
        policy = COORDINATOR_POLICY if self.identity.role == tls.COORDINATOR_ROLE else CLINIC_POLICY
        self.detector = FailureDetector(policy, lambda: self.link.uplink.estimator.is_congested)
        downlink_cap = link.downlink_mbps * BYTES_PER_MEGABIT if link.enforce else None
        self.link: Link = Link(
            Greeting(PROTOCOL_VERSION, network, downlink_cap, int(min(1000 * link.downlink_mbps, 1e9))),
            Uplink(link.uplink_mbps * BYTES_PER_MEGABIT, link.enforce, self.detector.sample_idle_path),
            Downlink(downlink_cap),
            self.detector,
            self._authorise_connection,
            limiter,
        )
        self._pool = PeerPool(self._dial_peer, self.detector, tasks)

    def start_listening(self, address: str, meter: ByteMeter | None = None) -> None:
        streams = self._streams.accept_streams(address, self._credentials, meter)
        self.tasks.start_service(self._accept_connections(streams))

    def reload_credentials(self) -> None:
        """Use the current certificate files for new connections."""
        self._streams.reload_credentials()
        if self.front_ends:
            self.front_ends.reload_credentials()
        self.identity = self._streams.load_identity(self._credentials)

    async def dial_node(
        self,
        address: str,
        credentials: Credentials | None = None,
        handshake_timeout_s: float = OPERATION_TIMEOUT_S,
        on_connect: Callable[[], None] = lambda: None,
    ) -> Connection:
        """Open a connection outside the pool. Raises OSError, or RefusalError if either side refuses."""
        with _close_on_error(await self._connect_stream(address, credentials)) as stream:
            on_connect()
            async with limit_running_time(handshake_timeout_s):
                return await self._greet_peer(address, stream, await stream.complete_handshake())

    async def dial_coordinator(
        self,
        address: str,
        credentials: Credentials | None = None,
        handshake_timeout_s: float = OPERATION_TIMEOUT_S,
        on_connect: Callable[[], None] = lambda: None,
        rank: int = 0,
        min_uptime_s: float = 0.0,
        wait_s: int = 0,
    ) -> Connection:
        """Like `dial_node`, but first wait for the tokens of both ends' handshakes.

        The handshake starts once the TCP connection has lasted `min_uptime_s`. With `wait_s`, the tokens
        of the ClientHello suffice: the coordinator pays the rest, or answers only after that time.
        """
        limiter = self.link.limiter
        assert limiter
        # The bytes between two coordinators count at both addresses.
        cost_factor = 1 if limiter.is_clinic else 2
        await limiter.wait_for_tokens(CLIENT_HELLO_BYTES if wait_s else cost_factor * DIAL_BYTES, rank)
        limiter.charge_bytes(cost_factor * SYN_BYTES)
        hint = tls.WAIT_HINT_FORMAT.format(wait_s) if wait_s else ""
        with _close_on_error(await self._connect_stream(address, credentials, hint)) as stream:
            if min_uptime_s:
                limiter.charge_bytes(cost_factor * _IDLE_CONNECTION_BYTES)
                await _require_uptime(stream, min_uptime_s)
            async with limit_running_time(handshake_timeout_s + wait_s):
                # No tokens are held during the TCP handshake, so an unreachable address delays no other.
                byte_count = cost_factor * (HANDSHAKE_BYTES - SYN_BYTES)
                await limiter.wait_for_tokens(CLIENT_HELLO_BYTES - SYN_BYTES if wait_s else byte_count, -1)
                limiter.charge_bytes(byte_count)
                on_connect()
                try:
                    certificate = await stream.complete_handshake()
                except (OSError, asyncio.CancelledError) as error:
                    if not isinstance(error, ssl.SSLCertVerificationError):
                        # A client's handshake ends with the server's first answer, which is missing.
                        limiter.charge_bytes(cost_factor * CLIENT_HELLO_BYTES - byte_count)
                    raise
                connection = await self._greet_peer(address, stream, certificate)
        connection.send_advance(ADVANCE_BYTES)
        return connection

    def find_connection(self, peer: Peer) -> Connection | None:
        return self._pool.find_connection(peer)

    async def connect_peer(self, peer: Peer) -> Connection:
        """Return the pooled connection to a clinic. Raises ConnectionError if the clinic is unreachable."""
        try:
            connection = self._pool.find_connection(peer) or await self._pool.connect_peer(peer)
        except ConnectionError:
            self.on_unreachable(peer)
            raise
        if connection.lease.is_stalled:
            self.on_unreachable(peer)
        return connection

    def revoke_keys(self, keys: set[str]) -> None:
        self.revoked_keys |= keys
        for connection in list(self.connections):
            if connection.identity.key in keys:
                connection.reject_peer("revoked", f"the key of {connection.identity.name} is revoked")

    def set_partition(self, scope: PartitionScope) -> None:
        self._partition = scope
        self._pool.forget_failures()
        for connection in list(self.connections):
            if self._is_partitioned(connection):
                connection.drop_frames()
            elif connection.is_partitioned:
                connection.abort()

    def count_peer_bytes(self) -> int:
        """Return the bytes sent to clinics, without TLS and TCP/IP headers."""
        return self._closed_peer_bytes + sum(map(_get_peer_bytes, self.connections))

    def close(self) -> None:
        if self.link.limiter:
            self.link.limiter.release_tokens()
        for connection in list(self.connections):
            connection.abort()
        if self.front_ends:
            self.front_ends.stop_processes()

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
        if self._is_partitioned(connection):
            connection.drop_frames()
        self.connections[connection] = None
        if identity.role == self.identity.role == tls.CLINIC_ROLE:
            self._pool.add_connection(connection)
        connection.greeted.add_done_callback(lambda _: self._record_version(connection))
        connection.closed.add_done_callback(lambda _: self._forget_connection(connection))
        return self.handlers[identity.role]

    def _record_version(self, connection: Connection) -> None:
        if connection.peer_protocol_version == self.link.greeting.protocol_version:
            self.version_mismatches.pop(connection.identity.name, None)
        elif connection.peer_protocol_version is not None:
            self.version_mismatches[connection.identity.name] = connection.peer_protocol_version

    def _forget_connection(self, connection: Connection) -> None:
        del self.connections[connection]
        self._closed_peer_bytes += _get_peer_bytes(connection)

    async def _dial_peer(self, address: str, on_connect: Callable[[], None]) -> Connection:
        # Behind an injected partition, the peer's machine must look unreachable although TCP connects.
        callback = on_connect if self._partition == "none" else lambda: None
        return await self.dial_node(address, None, _BACKGROUND_TIMEOUT_RATIO * OPERATION_TIMEOUT_S, callback)

    async def _connect_stream(
        self, address: str, credentials: Credentials | None, hint: str = ""
    ) -> TlsStream:
        if self._partition == "all":
            raise ConnectionRefusedError("this node is partitioned")
        async with limit_running_time(OPERATION_TIMEOUT_S):
            return await self._streams.connect_stream(
                address, credentials or self._credentials, self._source_host, hint
            )

    async def _accept_connections(self, streams: AsyncIterator[tuple[TlsStream, str]]) -> None:
        async for stream, host in streams:
            self.tasks.start_task(self._serve_stream(stream, host))

    async def _serve_stream(self, local: TlsStream, host: str) -> None:
        # A clinic may first require an uptime of this coordinator.
        commands = self.commands
        idle_s = self.link.limiter.reconnection_s if commands and self.link.limiter else 0
        with contextlib.suppress(OSError):
            async with limit_running_time(_BACKGROUND_TIMEOUT_RATIO * OPERATION_TIMEOUT_S + idle_s):
                with self._handshakes.track_connection(host):
                    with _close_on_error(local):
                        is_unpaid = commands and await commands.wait_before_handshake(
                            host, local.peek_client_hello
                        )
                        stream = await self._offload_stream(local)
                    with _close_on_error(stream):
                        certificate = await stream.complete_handshake()
                if self.serve_http and stream is local and (local.is_http or not certificate):
                    self.serve_http(local, host)
                    return
                if not certificate:
                    stream.close()
                    return
                connection = self._open_connection(stream, certificate)
                await asyncio.shield(connection.greeted)
                is_member = connection.identity.key not in self.revoked_keys
                if connection.peer_protocol_version is None and commands and is_member:
                    # Only a node sends a greeting, and has paid for its handshake.
                    commands.charge_handshake(connection.identity.key, Source(host, False))
                elif is_unpaid and is_member and not connection.closed.done():
                    connection.send_advance(DIAL_BYTES)

    async def _offload_stream(self, stream: TlsStream) -> TlsStream | RemoteStream:
        if self.front_ends is None:
            return stream
        # Until it has read the ledger, a coordinator knows the fleet's size only from its connections.
        clinic_count = max(len(self.connections), self.link.limiter.clinic_count if self.link.limiter else 0)
        return await self.front_ends.offload_stream(stream, clinic_count)

    async def _greet_peer(self, address: str, stream: TlsStream, certificate: dict[str, Any]) -> Connection:
        connection = self._open_connection(stream, certificate)
        connection.lease.is_proxied = find_proxy(*split_address(address)) is not None
        try:
            if error := await asyncio.shield(connection.greeted):
                raise error
        except BaseException:
            connection.abort()
            raise
        return connection

    def _open_connection(self, stream: Stream, certificate: dict[str, Any]) -> Connection:
        connection = Connection(self.link, stream, tls.parse_peer_identity(certificate))
        connection.send_greeting()
        return connection


async def _require_uptime(stream: TlsStream, uptime_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(uptime_s):
            await stream.wait_until_ready()
        raise ShortUptimeError(f"the coordinator restarts in a loop, and must run for {uptime_s:.0f} s")


@contextlib.contextmanager
def _close_on_error(stream: StreamT) -> Iterator[StreamT]:
    try:
        yield stream
    except BaseException:
        stream.close()
        raise


def _get_peer_bytes(connection: Connection) -> int:
    return connection.sent_bytes if connection.identity.role == tls.CLINIC_ROLE else 0
