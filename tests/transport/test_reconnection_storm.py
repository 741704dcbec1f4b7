"""The defences against the accept-queue collapse in journal/control-plane.md."""

import asyncio
import contextlib
import socket
import ssl
import time
from unittest import mock

import uvloop

from peermoe.config import split_address
from peermoe.enrolment.client import create_node_context
from peermoe.transport.meter import ByteMeter
from tests.transport.nodes import find_free_address, open_network

ABANDONED_COUNT = 100


def abandon_handshake(address, context):
    """Send a ClientHello and close the socket, as a dialer does at its timeout."""
    plain = socket.create_connection(split_address(address))
    with context.wrap_socket(plain, do_handshake_on_connect=False) as connection:
        connection.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.do_handshake()


async def test_listener_starts_no_handshake_with_dialers_that_left_its_queue(tmp_path):
    handlers = {"clinic": mock.Mock(max_frame_bytes=1 << 20)}
    async with open_network(tmp_path) as network:
        listener, _ = network.start_endpoint("listener", handlers)
        dialer, _ = network.start_endpoint("dialer", handlers)
        meter = mock.Mock(wraps=ByteMeter())
        listener.start_listening(address := find_free_address(), meter)
        context = create_node_context(network.issue_credentials("absent"))
        # The event loop does not run in between, so these connections wait in the accept queue.
        for _ in range(ABANDONED_COUNT):
            abandon_handshake(address, context)

        assert (await dialer.dial_node(address)).identity.name == "listener"
        # The queue is FIFO, and the meter tracks each socket from the start of its handshake.
        assert meter.track_socket.call_count == 1


def test_busy_event_loop_accepts_many_connections_in_one_iteration(tmp_path):
    async def count_accepted_connections():
        async with open_network(tmp_path) as network:
            listener, _ = network.start_endpoint("listener", {})
            listener.start_listening(address := find_free_address(), meter := mock.Mock(wraps=ByteMeter()))
            with contextlib.ExitStack() as sockets:
                for _ in range(100):
                    sockets.enter_context(socket.create_connection(split_address(address)))
                for _ in range(20):
                    busy_until = time.thread_time() + 0.03
                    while time.thread_time() < busy_until:
                        pass
                    await asyncio.sleep(0)
                return meter.track_socket.call_count

    assert uvloop.run(count_accepted_connections()) >= 50
