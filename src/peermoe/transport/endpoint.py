"""A node's network endpoint: it listens, dials and authorises connections."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Mapping
from typing import Any, Final, Literal

from peermoe.config import BYTES_PER_MEGABIT, Credentials, LinkConfig, split_address
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport import tls
from peermoe.transport.connection import Connection, Handler, Link
from peermoe.transport.connection_limit import ConnectionLimit
from peermoe.transport.dial import find_proxy
from peermoe.transport.frames import PROTOCOL_VERSION, Greeting
from peermoe.transport.inflows import Downlink
from peermoe.transport.liveness import CLINIC_POLICY, COORDINATOR_POLICY, FailureDetector
from peermoe.transport.meter import ByteMeter
from peermoe.transport.network import TLS_NETWORK, Network
from peermoe.transport.pacer import Pacer
from peermoe.transport.pool import Peer as Peer
from peermoe.transport.pool import PeerPool
from peermoe.transport.stream import TlsStream
from peermoe.transport.uplink import Uplink

PartitionScope = Literal["all", "peers", "none"]
# Receives the remote host, the remote node's name unless the handshake failed, and whether the node was
# refused for a reason that lasts until an operator acts.
_HandshakeCallback = Callable[[str, str | None, bool], None]
# OpenSSL's X509_V_ERR_CERT_HAS_EXPIRED
_EXPIRED_VERIFY_CODE: Final = 10

# A handshake between peers gets this multiple of the operation timeout. No caller blocks on it, and a retry
# would add to the load that has delayed it.
_BACKGROUND_TIMEOUT_RATIO: Final = 3
# Above the handshakes of a whole fleet that reconnects at once.
_MAX_HANDSHAKE_COUNT: Final = 2048
# The share of a link's rate that is left after TCP/IP and Ethernet headers.
_PAYLOAD_SHARE: Final = 0.95


class Endpoint:
    def __init__(
        self,
        network: str,
        credentials: Credentials,
        link: LinkConfig,
        tasks: TaskOwner,
        source_host: str | None = None,
        streams: Network = TLS_NETWORK,
    ) -> None:
        self.identity = streams.load_identity(credentials)
        # role of the remote node -> its handler
        self.handlers: Mapping[str, Handler] = {}
        self.revoked_keys: set[str] = set()
        self.on_unreachable: Callable[[Peer], None] = lambda _: None
        # Takes over an accepted stream that selects HTTP or has no certificate, with its remote host.
        self.serve_http: Callable[[TlsStream, str], object] | None = None
        # Dictionaries keep the order of connections independent of their memory addresses.
        self.connections: dict[Connection, None] = {}
        # node name -> its protocol version, if its last connection was refused because of that
        self._mismatched_versions: dict[str, int] = {}
        self._credentials = credentials
        self._tasks = tasks
        self._streams = streams
        self._source_host = source_host
        self._partition: PartitionScope = "none"
        self._closed_peer_bytes = 0
        self._handshakes = ConnectionLimit(_MAX_HANDSHAKE_COUNT)
        uplink_rate, downlink_rate = (
            link.uplink_mbps * BYTES_PER_MEGABIT,
            link.downlink_mbps * BYTES_PER_MEGABIT,
        )
        downlink = Downlink(Pacer(downlink_rate) if link.enforce else None)
        uplink = Uplink(
            uplink_rate * (1 if link.enforce else _PAYLOAD_SHARE),
            downlink.set_uplink_backlog,
            is_capped=link.enforce,
        )
        self.detector = FailureDetector(
            COORDINATOR_POLICY if self.identity.role == tls.COORDINATOR_ROLE else CLINIC_POLICY,
            lambda: uplink.estimator.is_congested,
        )
        uplink.sample_idle_path = self.detector.sample_idle_path
        self.link = Link(
            Greeting(PROTOCOL_VERSION, network, downlink_rate if link.enforce else None),
            uplink,
            downlink,
            self.detector,
            Pacer(uplink_rate) if link.enforce else None,
            self._authorise_connection,
        )
        self._pool = PeerPool(self._dial_peer, self.detector, tasks)

    def start_listening(
        self,
        address: str,
        meter: ByteMeter | None = None,
        on_handshake: _HandshakeCallback = lambda *_: None,
        postpones_early: Callable[[], bool] = lambda: False,
        is_standby: Callable[[], bool] = lambda: False,
    ) -> None:
        """While `postpones_early()` is true, a handshake with `is_early` ends after its first message.

        So does one with `skips_standby` while `is_standby()` is true.
        """
        streams = self._streams.accept_streams(address, self._credentials, meter, postpones_early, is_standby)
        self._tasks.start_service(self._accept_connections(streams, on_handshake))

    def reload_credentials(self) -> None:
        """Use the current certificate files for new connections."""
        self._streams.reload_credentials()

    async def dial_node(
        self,
        address: str,
        credentials: Credentials | None = None,
        handshake_timeout_s: float = OPERATION_TIMEOUT_S,
        on_connect: Callable[[], None] = lambda: None,
        connect_timeout_s: float = OPERATION_TIMEOUT_S,
        is_early: bool = False,
        skips_standby: bool = False,
    ) -> Connection:
        """Open a connection outside the pool. Raises OSError, or RefusalError if either side refuses."""
        if self._partition == "all":
            raise ConnectionRefusedError("this node is partitioned")
        async with limit_running_time(connect_timeout_s):
            stream = await self._streams.connect_stream(
                address, credentials or self._credentials, self._source_host, is_early, skips_standby
            )
        on_connect()
        with contextlib.ExitStack() as cleanup:
            async with limit_running_time(handshake_timeout_s):
                connection = self._open_connection(stream, await _complete_handshake(stream))
                connection.lease.is_proxied = find_proxy(*split_address(address)) is not None
                cleanup.callback(connection.abort)
                if error := await asyncio.shield(connection.greeted):
                    raise error
            cleanup.pop_all()
        return connection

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

    def map_version_mismatches(self) -> dict[str, int]:
        """Map each node that is refused because of its protocol version to that version."""
        for connection in self.connections if self._mismatched_versions else ():
            self._record_version(connection)
        return self._mismatched_versions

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
        if self._is_partitioned(connection):
            connection.drop_frames()
        self.connections[connection] = None
        if identity.role == self.identity.role == tls.CLINIC_ROLE:
            self._pool.add_connection(connection)
        connection.closed.add_done_callback(lambda _: self._forget_connection(connection))
        return self.handlers[identity.role]

    def _record_version(self, connection: Connection) -> None:
        if connection.peer_protocol_version == self.link.greeting.protocol_version:
            self._mismatched_versions.pop(connection.identity.name, None)
        elif connection.peer_protocol_version is not None:
            self._mismatched_versions[connection.identity.name] = connection.peer_protocol_version

    def _forget_connection(self, connection: Connection) -> None:
        self._record_version(connection)
        self.connections.pop(connection, None)
        self._closed_peer_bytes += _get_peer_bytes(connection)

    async def _dial_peer(self, address: str, on_connect: Callable[[], None]) -> Connection:
        # Behind an injected partition, the peer's machine must look unreachable although TCP connects.
        callback = on_connect if self._partition == "none" else lambda: None
        return await self.dial_node(address, None, _BACKGROUND_TIMEOUT_RATIO * OPERATION_TIMEOUT_S, callback)

    async def _accept_connections(
        self, streams: AsyncIterator[tuple[TlsStream, str]], on_handshake: _HandshakeCallback
    ) -> None:
        async for stream, host in streams:
            self._tasks.start_task(self._serve_stream(stream, host, on_handshake))

    async def _serve_stream(self, stream: TlsStream, host: str, on_handshake: _HandshakeCallback) -> None:
        name, is_refused = None, False
        try:
            async with limit_running_time(_BACKGROUND_TIMEOUT_RATIO * OPERATION_TIMEOUT_S):
                with self._handshakes.track_connection(host):
                    certificate = await _complete_handshake(stream)
                if self.serve_http and (stream.is_http or not certificate):
                    self.serve_http(stream, host)
                    return
                if not certificate:
                    stream.close()
                    return
                connection = self._open_connection(stream, certificate)
                name = connection.identity.name
                is_refused = isinstance(await asyncio.shield(connection.greeted), RefusalError)
                if connection.peer_protocol_version is None and not is_refused:
                    # `doctor` sends no greeting. Its handshake is metered, but is no reconnection.
                    return
        except OSError as error:
            if tls.is_postponement(error):
                return
            is_refused = getattr(error, "verify_code", None) == _EXPIRED_VERIFY_CODE
        on_handshake(host, name, is_refused)

    def _open_connection(self, stream: TlsStream, certificate: dict[str, Any]) -> Connection:
        connection = Connection(self.link, stream, tls.parse_peer_identity(certificate))
        connection.send_greeting()
        return connection


async def _complete_handshake(stream: TlsStream) -> dict[str, Any]:
    try:
        return await stream.complete_handshake()
    except BaseException:
        stream.close()
        raise


def _get_peer_bytes(connection: Connection) -> int:
    return connection.sent_bytes if connection.identity.role == tls.CLINIC_ROLE else 0
