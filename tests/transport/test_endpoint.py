import asyncio
import random

import msgspec
import pytest

from peermoe.config import split_address
from peermoe.errors import InputError, RefusalError
from peermoe.transport.connection import PROTOCOL_VERSION, PeerStalledError
from peermoe.transport.endpoint import Peer
from tests.transport.nodes import open_network


class Echo(msgspec.Struct):
    content: bytes


class EchoHandler:
    def __init__(self, max_frame_bytes=16 << 20):
        self.max_frame_bytes = max_frame_bytes
        self.callers = []

    def handle_request(self, connection, body):
        request = msgspec.msgpack.decode(body, type=Echo)
        self.callers.append(connection.identity[:2])
        if not request.content:
            raise RefusalError("bad_request", "the content is empty")
        return request


@pytest.fixture
async def network(tmp_path):
    async with open_network(tmp_path) as network:
        yield network


def start_pair(network, /, handler=None, **client_options):
    server, peer = network.start_endpoint("server", {"clinic": handler or EchoHandler()})
    client, _ = network.start_endpoint("client", {"clinic": EchoHandler()}, **client_options)
    return client, server, peer


async def get_dial_refusal(client, peer):
    with pytest.raises(RefusalError) as refusal:
        await client.dial_node(peer.address)
    return refusal.value.code, str(refusal.value)


async def test_concurrent_calls_of_any_size_arrive_intact_under_the_caller_identity(network):
    client, _, peer = start_pair(network, handler := EchoHandler())
    connection = await client.connect_peer(peer)
    requests = [Echo(random.Random(size).randbytes(size)) for size in (1, 9 << 20, 16_384, 16_362, 300_000)]
    replies = await asyncio.gather(
        *(connection.call_peer(request, Echo, is_watched=False) for request in requests)
    )
    assert replies == requests
    assert set(handler.callers) == {("client", "clinic")}
    assert await client.connect_peer(peer) is connection


async def test_refusal_reaches_the_caller_and_keeps_the_connection(network):
    client, _, peer = start_pair(network)
    connection = await client.dial_node(peer.address)
    with pytest.raises(RefusalError, match="the content is empty"):
        await connection.call_peer(Echo(b""), Echo)
    assert await connection.call_peer(Echo(b"x"), Echo) == Echo(b"x")


async def test_role_without_a_handler_is_refused(network):
    client, _, peer = start_pair(network, role="witness")
    assert await get_dial_refusal(client, peer) == ("forbidden", "server does not accept the role 'witness'")


@pytest.mark.parametrize("foreign_field", ["ca_file", "certificate"])
async def test_certificate_of_another_authority_is_refused(network, tmp_path, foreign_field):
    client, server, peer = start_pair(network)
    own = network.issue_credentials("visitor")
    async with open_network(tmp_path / "other") as other:
        foreign = other.issue_credentials("visitor")
    holder, trusted = (own, foreign) if foreign_field == "ca_file" else (foreign, own)
    with pytest.raises(OSError, match=r"(?i)certificate|alert|lost"):
        await client.dial_node(peer.address, msgspec.structs.replace(holder, ca_file=trusted.ca_file))
    assert not server.connections


async def test_revoked_key_is_disconnected_and_cannot_return(network):
    client, server, peer = start_pair(network)
    connection = await client.dial_node(peer.address)
    server.revoke_keys({client.identity.key})
    await connection.closed
    assert connection.close_reason.code == "revoked"
    assert await get_dial_refusal(client, peer) == ("revoked", "the key of client is revoked")


async def test_other_protocol_version_is_named(network):
    client, _, peer = start_pair(network)
    client.link.greeting = msgspec.structs.replace(client.link.greeting, protocol_version=99)
    code, message = await get_dial_refusal(client, peer)
    assert code == "protocol_version_mismatch"
    assert {"99", str(PROTOCOL_VERSION)} <= set(message.split())


async def test_other_network_is_named(network):
    client, _, peer = start_pair(network, network="elsewhere")
    code, message = await get_dial_refusal(client, peer)
    assert code == "network_mismatch"
    assert "'elsewhere'" in message


async def test_peer_with_another_name_is_refused(network):
    client, _, peer = start_pair(network)
    with pytest.raises(ConnectionError, match="the node there is server"):
        await client.connect_peer(Peer("expected", peer.address))


async def test_oversized_frame_closes_the_connection_before_the_handler_sees_it(network):
    client, _, peer = start_pair(network, handler := EchoHandler(1000))
    connection = await client.dial_node(peer.address)
    with pytest.raises(ConnectionError, match="bytes exceed 1000"):
        await connection.call_peer(Echo(bytes(2000)), Echo)
    assert (connection.close_reason.code, handler.callers) == ("message_too_large", [])


async def test_call_to_a_silent_peer_fails(network):
    client, server, peer = start_pair(network)
    connection = await client.dial_node(peer.address)
    server.set_partition("all")
    with pytest.raises(PeerStalledError, match="server does not answer"):
        await connection.call_peer(Echo(b"x"), Echo)


async def test_busy_port_is_named(network):
    client, _, peer = start_pair(network)
    with pytest.raises(InputError, match=f"cannot listen on {peer.address}"):
        client.start_listening(peer.address)


async def test_deeply_nested_message_closes_the_connection(network):
    client, _, peer = start_pair(network)
    connection = await client.dial_node(peer.address)
    nested = msgspec.Raw(b"\x81\xa5other" + b"\x91" * 100_000 + b"\xc0")
    with pytest.raises(ConnectionError):
        await connection.call_peer(nested, Echo)
    assert connection.closed.done()
    assert connection.close_reason.code == "malformed_message"


async def test_failing_handler_closes_the_connection_and_sees_no_frame_twice(network):
    class FailingHandler(EchoHandler):
        def handle_request(self, connection, body):
            super().handle_request(connection, body)
            raise KeyError("a bug")

    client, _, peer = start_pair(network, handler := FailingHandler())
    connection = await client.dial_node(peer.address)
    with pytest.raises(ConnectionError):
        await connection.call_peer(Echo(bytes(1 << 20)), Echo)
    assert (len(handler.callers), connection.closed.done()) == (1, True)


async def test_greeting_with_an_invalid_rate_is_refused(network):
    client, server, peer = start_pair(network)
    server.link.greeting = msgspec.structs.replace(server.link.greeting, downlink_bytes_per_s=float("nan"))
    assert (await get_dial_refusal(client, peer))[0] == "malformed_message"


async def test_idle_handshakes_are_evicted_at_the_limit_and_a_node_still_connects(network, monkeypatch):
    monkeypatch.setattr("peermoe.transport.endpoint._MAX_HANDSHAKE_COUNT", 4)
    monkeypatch.setattr("peermoe.transport.endpoint._BACKGROUND_TIMEOUT_RATIO", 1000)
    client, _, peer = start_pair(network)
    streams = [await asyncio.open_connection(*split_address(peer.address)) for _ in range(10)]
    for reader, _ in streams[:6]:
        assert await asyncio.wait_for(reader.read(), 60) == b""
    connection = await client.connect_peer(peer)
    assert await connection.call_peer(Echo(b"content"), Echo) == Echo(b"content")
    for _, writer in streams:
        writer.close()
