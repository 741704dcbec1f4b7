"""What the TLS stream assumes about uvloop and OpenSSL."""

import asyncio
import select
import socket
import struct

import pytest
import uvloop

from peermoe.config import LinkConfig
from peermoe.enrolment.authority import Authority, load_certificate, load_key
from peermoe.transport.connection import BulkData
from tests.transport.nodes import open_network


class NotificationRecorder:
    max_frame_bytes = 1 << 20

    def __init__(self):
        self.bodies = []

    def handle_notification(self, connection, body):
        self.bodies.append(body)


def send_at_once(connection, content):
    connection.send_notification(content)
    connection._outflows.write_frames(0)


def wait_for_event(connection, event):
    """Blocks the event loop, so that it reads nothing in the meantime."""
    poller = select.poll()
    poller.register(connection._outflows.stream.socket, event)
    assert poller.poll(60_000)


async def open_connection(network, recorder):
    """Return its dialled and its accepted end. `recorder` handles the latter."""
    server, peer = network.start_endpoint("server", {"clinic": recorder})
    client, _ = network.start_endpoint("client", {"clinic": NotificationRecorder()})
    dialled = await client.dial_node(peer.address)
    (accepted,) = server.connections
    await accepted.greeted
    return dialled, accepted


async def test_one_wakeup_reads_a_backlog_of_short_records_up_to_a_limit(tmp_path):
    async with open_network(tmp_path) as network:
        dialled, accepted = await open_connection(network, recorder := NotificationRecorder())
        for number in range(100):
            send_at_once(dialled, number)
        # The FIN follows the data.
        socket.socket.shutdown(dialled._outflows.stream.socket, socket.SHUT_WR)
        wait_for_event(accepted, select.POLLRDHUP)
        accepted._outflows.stream._poller.read_streams()
        assert recorder.bodies == [bytes([number]) for number in range(64)]


async def test_write_after_an_idle_period_restarts_bbr_and_keeps_the_window(tmp_path):
    def read_state():
        """Return the window in segments, and BBR's estimate of the bandwidth."""
        tcp_cc_info = 26
        (window,) = struct.unpack_from("I", raw.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 84), 80)
        return window, struct.unpack_from("Q", raw.getsockopt(socket.IPPROTO_TCP, tcp_cc_info, 20))[0]

    async with open_network(tmp_path) as network:
        dialled, _ = await open_connection(network, NotificationRecorder())
        stream, raw = dialled._outflows.stream, dialled._outflows.stream.socket
        if not stream._uses_bbr:
            pytest.skip("the kernel does not offer BBR")
        window, bandwidth = read_state()
        assert bandwidth > 0
        stream._written_at = stream._restarted_at = stream._written_at - 10
        # The empty write sends nothing, so no acknowledgement adds a new sample.
        stream.write_data(b"")
        assert read_state() == (window, 0)


@pytest.mark.parametrize(("queue_delay_us", "is_limited"), [(25_000, True), (0, False)])
async def test_declared_downlink_limits_a_burst_unless_no_queue_forms(tmp_path, queue_delay_us, is_limited):
    def read_limit_mbps():
        so_max_pacing_rate = 47
        value = outflows.stream.socket.getsockopt(socket.SOL_SOCKET, so_max_pacing_rate, 4)
        return struct.unpack("I", value)[0] / 125_000

    async with open_network(tmp_path) as network:
        outflows = (await open_connection(network, NotificationRecorder()))[0]._outflows
        statistics = outflows.read_statistics()._replace(min_round_trip_us=50_000)
        outflows.add_flow(1, BulkData(memoryview(bytes(1000)), 5))
        outflows.start_burst(statistics)
        assert read_limit_mbps() == pytest.approx(1.05 * LinkConfig().downlink_mbps)
        outflows._limited_since -= 1
        outflows.adapt_to_path(statistics._replace(round_trip_us=50_000 + queue_delay_us))
        outflows.start_burst(statistics)
        assert (read_limit_mbps() < 1000) == is_limited


@pytest.mark.parametrize("run_loop", [uvloop.run, asyncio.run])
def test_reset_delivers_the_queued_frames_and_closes_the_connection(tmp_path, run_loop):
    async def reset_connection():
        async with open_network(tmp_path) as network, asyncio.timeout(20):
            dialled, accepted = await open_connection(network, recorder := NotificationRecorder())
            for number in range(3):
                send_at_once(dialled, number)
            # Closing a socket with unread data resets its connection.
            send_at_once(accepted, None)
            wait_for_event(dialled, select.POLLIN)
            dialled.abort()
            wait_for_event(accepted, select.POLLERR)
            await accepted.closed
            return recorder.bodies

    assert run_loop(reset_connection()) == [b"\0", b"\1", b"\2"]


async def test_certificate_that_a_clinic_has_issued_is_refused(tmp_path):
    async with open_network(tmp_path) as network:
        server, peer = network.start_endpoint("server", {"coordinator": NotificationRecorder()})
        client, _ = network.start_endpoint("client", {"clinic": NotificationRecorder()})
        clinic, forged = network.issue_credentials("issuer"), network.issue_credentials("forged")
        issuer = Authority(load_certificate(clinic.certificate_file), load_key(clinic.key_file))
        issuer.issue_credentials("coordinator", "coordinator", forged, 1)
        with forged.certificate_file.open("ab") as chain:
            chain.write(clinic.certificate_file.read_bytes())
        with pytest.raises(OSError, match=r"(?i)certificate|alert|lost"):
            await client.dial_node(peer.address, forged)
        assert not server.connections
