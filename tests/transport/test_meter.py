"""The byte meter in a one-way partition: a socket filter drops everything that the client is sent."""

import asyncio
import contextlib
import ctypes
import socket
import struct
from unittest import mock

import pytest

from peermoe.transport.meter import ByteMeter, read_statistics
from tests.transport.nodes import find_free_address, open_network

SO_ATTACH_FILTER, BPF_RETURN = 26, 0x06
HEADER_BYTES = 52


def drop_received_packets(connection):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )


async def read_meter_until(meter, predicate):
    async with asyncio.timeout(30):
        while not predicate():
            meter.count_bytes()
            await asyncio.sleep(0.1)


def count_timeouts(connection):
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2]


@contextlib.asynccontextmanager
async def open_metered_connection(directory):
    handlers = {"clinic": mock.Mock(max_frame_bytes=1 << 20)}
    async with open_network(directory) as network:
        server, _ = network.start_endpoint("server", handlers)
        client, _ = network.start_endpoint("client", handlers)
        server.start_listening(address := find_free_address(), meter := ByteMeter())
        connection = await client.dial_node(address)
        yield meter, address, connection, next(iter(server.connections))


@pytest.mark.parametrize("message_sizes", [[1000], [400, 400, 400], [12_000]])
async def test_meter_includes_the_payload_of_received_duplicates(tmp_path, message_sizes):
    async with open_metered_connection(tmp_path) as (meter, _, *connections):
        sockets = [connection._outflows.stream.socket for connection in connections]

        def count_sent_bytes():
            return sum(
                item.sent_bytes + HEADER_BYTES * item.segments_out for item in map(read_statistics, sockets)
            )

        await connections[1].greeted
        await asyncio.sleep(0.5)
        initial_metered_bytes, initial_sent_bytes = meter.count_bytes(), count_sent_bytes()
        drop_received_packets(sockets[0])
        for size in message_sizes:
            connections[0].send_notification(bytes(size))
        await read_meter_until(meter, lambda: count_timeouts(sockets[0]) >= 3)

        ratio = (meter.count_bytes() - initial_metered_bytes) / (count_sent_bytes() - initial_sent_bytes)
        assert 0.9 <= ratio <= 1.3


async def test_closing_a_retransmitting_connection_resets_it(tmp_path):
    async with open_metered_connection(tmp_path) as (meter, _, connection, accepted):
        drop_received_packets(client_socket := connection._outflows.stream.socket)
        connection.send_notification(bytes(1000))
        await read_meter_until(meter, lambda: count_timeouts(client_socket) >= 2)
        # A FIN would wait behind this data.
        connection.send_notification(bytes(200_000))
        connection.abort()
        await read_meter_until(meter, accepted.closed.done)
        assert not accepted.lease.has_expired


@pytest.mark.parametrize("info_bytes", [104, 216])
async def test_meter_counts_in_the_process_if_the_kernel_has_no_counters(tmp_path, info_bytes):
    async with open_metered_connection(tmp_path) as (meter, _, *connections):
        for connection in connections * 20:
            connection.send_notification(bytes(1000))
            await asyncio.sleep(0.005)
        await asyncio.sleep(0.1)
        kernel_bytes = meter.count_bytes()
        with mock.patch("ssl.SSLSocket.getsockopt", return_value=bytes(info_bytes)):
            assert 0.95 < meter.count_bytes() / kernel_bytes < 1.2
