"""A coordinator's connections in real front-end processes."""

import asyncio
import contextlib
import os
import signal
import socket
import ssl
import time
from types import SimpleNamespace

import msgspec
import pytest

from peermoe.config import LinkConfig, split_address
from peermoe.errors import RefusalError
from peermoe.transport import tls
from peermoe.transport.channel import PIPE_BYTES
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.front_end import FrontEndPool, HangDetector, RemoteStream
from peermoe.transport.front_end_process import FrontEndServer
from peermoe.transport.meter import ByteMeter
from peermoe.transport.stream import TlsStream
from tests.transport.nodes import find_free_address, open_network


class Download(msgspec.Struct):
    content: bytes
    repeat_count: int


class Recorder:
    max_frame_bytes = 64 << 20

    def __init__(self):
        self.contents = []

    def handle_notification(self, connection, body):
        self.contents.append(msgspec.msgpack.decode(body))

    def handle_request(self, connection, body):
        request = msgspec.msgpack.decode(body, type=Download)
        return BulkData(memoryview(request.content * request.repeat_count), 50)


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def open_coordinator(directory, min_clinic_count=0):
    async def connect_node(name, role="clinic"):
        """Return the node's end, the coordinator's end, and the node's notifications."""
        node, _ = network.start_endpoint(name, {"coordinator": (recorder := Recorder())}, role, link=link)
        dialled = await node.dial_node(address, handshake_timeout_s=60)
        accepted = next(item for item in endpoint.connections if item.identity.name == name)
        await accepted.greeted
        return dialled, accepted, recorder.contents

    async with open_network(directory) as network:
        link = LinkConfig(uplink_mbps=10_000, downlink_mbps=10_000)
        credentials = network.issue_credentials("coordinator", "coordinator")
        network.endpoints.append(endpoint := Endpoint("test", credentials, link, network.tasks))
        endpoint.handlers = dict.fromkeys(["clinic", "witness"], handler := Recorder())
        endpoint.front_ends = pool = FrontEndPool(credentials, min_clinic_count, process_count=2)
        endpoint.start_listening(address := find_free_address(), meter := ByteMeter())
        yield SimpleNamespace(
            endpoint=endpoint,
            pool=pool,
            meter=meter,
            address=address,
            network=network,
            contents=handler.contents,
            connect_node=connect_node,
        )


def get_stream(connection):
    return connection._outflows.stream


async def test_only_the_clinics_of_a_large_fleet_use_front_ends(tmp_path):
    async with open_coordinator(tmp_path, min_clinic_count=1) as coordinator:
        assert type(get_stream((await coordinator.connect_node("first"))[1])) is TlsStream
        assert not coordinator.pool.front_ends
        for name in ("second", "third"):
            assert type(get_stream((await coordinator.connect_node(name))[1])) is RemoteStream
        assert type(get_stream((await coordinator.connect_node("witness", "witness"))[1])) is TlsStream
        assert [len(item.streams) for item in coordinator.pool.front_ends] == [1, 1]
        assert coordinator.pool.read_cpu_time() > 0


async def test_frames_of_any_size_keep_their_order_in_both_directions(tmp_path):
    contents = [os.urandom(size) for size in (0, 10, 70_000, 5 * PIPE_BYTES, *range(3000))]
    async with open_coordinator(tmp_path) as coordinator:
        dialled, accepted, received = await coordinator.connect_node("clinic")
        for content in contents:
            dialled.send_notification(content)
            accepted.send_notification(content)
        await wait_until(lambda: len(received) == len(coordinator.contents) == len(contents))
        assert received == coordinator.contents == contents
        for connection in (dialled, accepted):
            assert (
                await connection.start_call(Download(contents[2], 100), is_watched=False) == contents[2] * 100
            )


async def test_clinic_that_does_not_read_blocks_only_its_own_flow(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        dialled, accepted, _ = await coordinator.connect_node("slow")
        others = [(await coordinator.connect_node(name))[0] for name in ("second", "third")]
        call = dialled.start_call(Download(b"x", 8 << 20), is_watched=False)
        get_stream(dialled).stop_reading()
        await wait_until(lambda: accepted.sent_bytes > 16 << 10)
        for other in others:
            assert len(await other.start_call(Download(b"y", 8 << 20), is_watched=False)) == 8 << 20
        held_bytes = accepted.sent_bytes - get_stream(accepted).read_statistics().written_bytes
        assert held_bytes < 512 << 10
        assert accepted.sent_bytes < 8 << 20
        get_stream(dialled).start_reading(dialled._receive_data, dialled._handle_loss)
        assert await call == b"x" * (8 << 20)


async def test_front_end_stops_reading_while_the_coordinator_does_not(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        dialled, accepted, _ = await coordinator.connect_node("clinic")
        channel, loop = get_stream(accepted)._channel, asyncio.get_running_loop()
        loop.remove_reader(channel._read_descriptor)
        dialled.send_notification(content := os.urandom(60 << 20))

        def is_window_closed():
            statistics = get_stream(dialled).read_statistics()
            return statistics.acked_bytes > 2 * PIPE_BYTES and not statistics.unacked_segments

        await wait_until(is_window_closed)
        await asyncio.sleep(0.5)
        assert get_stream(dialled).unsent_bytes
        loop.add_reader(channel._read_descriptor, channel._read_messages)
        await wait_until(lambda: coordinator.contents)
        assert coordinator.contents == [content]


async def test_revoked_clinic_is_told_why_and_the_meter_counts_its_last_frames(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        dialled, accepted, received = await coordinator.connect_node("clinic")
        initial_bytes = coordinator.meter.count_bytes()
        accepted.send_notification(bytes(10_000))
        coordinator.endpoint.revoke_keys({accepted.identity.key})
        await dialled.closed
        assert (received, dialled.close_reason.code) == ([bytes(10_000)], "revoked")
        await wait_until(lambda: get_stream(accepted).local.is_closed)
        assert coordinator.meter.count_bytes() > initial_bytes + 10_000
        with pytest.raises(RefusalError, match="revoked"):
            await coordinator.network.endpoints[-1].dial_node(coordinator.address, handshake_timeout_s=60)


async def test_silent_clinic_stalls_and_recovers(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        await coordinator.connect_node("healthy")
        dialled, accepted, _ = await coordinator.connect_node("paused")
        get_stream(dialled).stop_reading()
        accepted.watch_liveness(0.1, 120, (changes := []).append)
        await wait_until(lambda: changes)
        get_stream(dialled).start_reading(dialled._receive_data, dialled._handle_loss)
        await wait_until(lambda: changes[:2] == [False, True])


async def test_killed_front_end_closes_only_its_connections(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        lost, kept = [await coordinator.connect_node(name) for name in ("lost", "kept")]
        coordinator.pool.front_ends[0].process.kill()
        await asyncio.gather(lost[0].closed, lost[1].closed)
        for connection in (kept[0], (await coordinator.connect_node("new"))[0]):
            assert await connection.start_call(Download(b"x", 3), is_watched=False) == b"xxx"


async def test_paused_front_end_is_killed_and_an_idle_one_is_not(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        lost, kept = [await coordinator.connect_node(name) for name in ("lost", "kept")]
        paused, idle = coordinator.pool.front_ends
        paused.process.send_signal(signal.SIGSTOP)
        await wait_until(lambda: paused.process.returncode == -signal.SIGKILL)
        await asyncio.gather(lost[0].closed, lost[1].closed)
        assert coordinator.pool.front_ends == [idle]
        for connection in (kept[0], (await coordinator.connect_node("new"))[0]):
            assert await connection.start_call(Download(b"x", 3), is_watched=False) == b"xxx"


@pytest.mark.parametrize(
    ("cpu_step_s", "is_runnable", "message_interval", "expected_check_number"),
    [
        pytest.param(0, False, 1000, 4, id="paused"),
        pytest.param(1, True, 1000, 6, id="infinite loop"),
        pytest.param(0, True, 1000, None, id="waits for a core"),
        pytest.param(0.001, False, 1000, None, id="waits for pages"),
        pytest.param(1, True, 1, None, id="busy"),
        pytest.param(0, False, 4, None, id="paused repeatedly for three checks"),
    ],
)
def test_only_a_hang_is_detected(cpu_step_s, is_runnable, message_interval, expected_check_number):
    def run_check(number):
        detector.has_message = number % message_interval == 0
        return detector.detect_hang(number * cpu_step_s, is_runnable)

    detector = HangDetector()
    assert next(filter(run_check, range(1, 100)), None) == expected_check_number


async def test_front_ends_outlive_a_signal_but_not_their_pipe(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        dialled, accepted, received = await coordinator.connect_node("clinic")
        front_end = coordinator.pool.front_ends[0]
        front_end.process.send_signal(signal.SIGTERM)
        accepted.send_notification("last")
        accepted.abort()
        front_end.channel.close()
        await wait_until(lambda: front_end.process.poll() is not None)
        await wait_until(lambda: received)
        assert (front_end.process.returncode, received) == (0, ["last"])
        coordinator.endpoint.close()
        await dialled.closed


async def test_front_end_does_not_wait_for_a_batch_on_its_closed_pipe(tmp_path, monkeypatch):
    async with open_network(tmp_path) as network:
        credentials = network.issue_credentials("coordinator", "coordinator")
    tls_files = [credentials.ca_file, credentials.certificate_file, credentials.key_file]
    read_descriptor, write_descriptor = os.pipe()
    output_descriptors = os.pipe()
    with monkeypatch.context() as patch:
        patch.setattr("sys.stdin", SimpleNamespace(fileno=lambda: read_descriptor))
        patch.setattr("sys.stdout", SimpleNamespace(fileno=lambda: output_descriptors[1]))
        server = FrontEndServer(None, tls_files)
        os.close(write_descriptor)
        await server.tasks.stopped
        server._read_at = read_at = time.monotonic() + 60
        server._wait_for_batch()
    os.close(output_descriptors[0])
    assert server._read_at == read_at


async def test_client_without_a_certificate_gets_no_connection_from_a_front_end(tmp_path):
    def read_answer():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols([tls.CLINIC_PROTOCOL])
        with context.wrap_socket(socket.create_connection(split_address(coordinator.address), 60)) as client:
            return client.recv(1)

    async with open_coordinator(tmp_path) as coordinator:
        assert await asyncio.to_thread(read_answer) == b""
        assert not coordinator.endpoint.connections
        await wait_until(lambda: not any(item.streams for item in coordinator.pool.front_ends))


async def test_server_name_does_not_select_a_front_end(tmp_path):
    def select_protocol():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols([tls.HTTP_PROTOCOL])
        plain = socket.create_connection(split_address(coordinator.address), 60)
        with context.wrap_socket(plain, server_hostname="peermoe.example.org") as client:
            return client.selected_alpn_protocol()

    async with open_coordinator(tmp_path) as coordinator:
        await coordinator.connect_node("first")
        adopted = []
        for front_end in coordinator.pool.front_ends:
            front_end.adopt_stream = adopted.append
        assert await asyncio.to_thread(select_protocol) == tls.HTTP_PROTOCOL
        assert coordinator.pool.front_ends and not adopted


async def test_front_ends_present_a_renewed_certificate(tmp_path):
    async with open_coordinator(tmp_path) as coordinator:
        for name in ("first", "second"):
            await coordinator.connect_node(name)
        coordinator.network.issue_credentials("coordinator", "coordinator")
        previous_key = coordinator.endpoint.identity.key
        coordinator.endpoint.reload_credentials()
        dialled, _, _ = await coordinator.connect_node("third")
        assert dialled.identity.key == coordinator.endpoint.identity.key != previous_key
