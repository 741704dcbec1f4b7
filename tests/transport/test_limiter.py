"""The limiter between real endpoints, against the kernel's counters of both sockets."""

import asyncio
import contextlib
from unittest import mock

import msgspec
import pytest

from peermoe.config import LinkConfig
from peermoe.transport.allowance import FAST_SHARES, HANDSHAKE_BYTES, Allowance
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.limiter import ByteLimiter, Priority
from peermoe.transport.meter import ByteMeter
from tests.transport.nodes import find_free_address, open_network

ALLOWANCE_BYTES, PERIOD_S = 400_000, 2.0
RATE = FAST_SHARES.refill * ALLOWANCE_BYTES / PERIOD_S


class Recorder:
    max_frame_bytes = 1 << 20

    def __init__(self):
        self.messages = asyncio.Queue()

    def handle_notification(self, connection, body):
        self.messages.put_nowait(msgspec.msgpack.decode(body))

    def handle_request(self, connection, body):
        return BulkData(memoryview(bytes(msgspec.msgpack.decode(body))), 100)


@contextlib.asynccontextmanager
async def open_link(directory):
    """Yield each end's connection, handler and limiter, and a function that checks the bytes so far."""
    async with open_network(directory) as network:
        started_at, ends, meter = asyncio.get_running_loop().time(), {}, ByteMeter()
        for role, peer_role in (("clinic", "coordinator"), ("coordinator", "clinic")):
            limiter = ByteLimiter(Allowance(ALLOWANCE_BYTES, PERIOD_S), is_clinic=role == "clinic")
            credentials = network.issue_credentials(role, role)
            endpoint = Endpoint("test", credentials, LinkConfig(), network.tasks, limiter=limiter)
            endpoint.handlers = {peer_role: Recorder()}
            ends[role] = mock.Mock(endpoint=endpoint, limiter=limiter, handler=endpoint.handlers[peer_role])
            network.endpoints.append(endpoint)
        clinic, coordinator = ends.values()
        coordinator.limiter.set_fleet_size(1, 1)
        coordinator.endpoint.start_listening(address := find_free_address(), meter)
        clinic.connection = await clinic.endpoint.dial_coordinator(address)
        (coordinator.connection,) = coordinator.endpoint.connections
        await coordinator.connection.greeted

        def check_bytes(granted_bytes=0):
            elapsed_s = asyncio.get_running_loop().time() - started_at
            # An empty bucket's request for tokens is paid later.
            assert meter.count_bytes() < RATE * elapsed_s + granted_bytes + 1000

        yield clinic, coordinator, check_bytes


async def test_new_process_waits_for_its_handshake(tmp_path):
    started_at = asyncio.get_running_loop().time()
    async with open_link(tmp_path) as (*_, check_bytes):
        assert asyncio.get_running_loop().time() - started_at >= HANDSHAKE_BYTES / RATE
        check_bytes()


@pytest.mark.parametrize("is_from_clinic", [False, True])
async def test_frames_larger_than_any_bucket_arrive_in_order_within_the_rate(tmp_path, is_from_clinic):
    async with open_link(tmp_path) as (clinic, coordinator, check_bytes):
        sender, receiver = (clinic, coordinator) if is_from_clinic else (coordinator, clinic)
        messages = [b"first", bytes(range(256)) * 300, *range(50), b"last"]
        for message in messages:
            sender.connection.send_notification(message)
        for message in messages:
            assert await receiver.handler.messages.get() == message
            check_bytes()


async def test_grant_pays_for_a_download_at_once_and_expires_at_the_close(tmp_path):
    async with open_link(tmp_path) as (clinic, coordinator, check_bytes):
        clinic.limiter.set_period(1e9)
        coordinator.limiter.open_round()
        assert len(await coordinator.connection.start_call(100_000)) == 100_000
        check_bytes(FAST_SHARES.round * ALLOWANCE_BYTES)
        coordinator.limiter.close_round()
        await asyncio.sleep(0.1)
        levels = [end.limiter.count_tokens(Priority.CONTROL) for end in (clinic, coordinator)]
        assert sum(levels) <= 0.15 * ALLOWANCE_BYTES


async def test_large_frame_that_the_grant_covers_waits_for_no_further_iteration(tmp_path):
    async with open_link(tmp_path) as (_, coordinator, _):
        coordinator.limiter.open_round()
        coordinator.connection.send_notification(bytes(100_000))
        assert not coordinator.connection.is_throttled


async def test_stopping_clinic_passes_its_tokens_to_the_coordinator(tmp_path):
    async with open_link(tmp_path) as (clinic, coordinator, _):
        for end, level in ((clinic, 10_000), (coordinator, 0)):
            end.limiter.set_period(1e9)
            end.limiter.charge_bytes(end.limiter.count_tokens(Priority.CONTROL) - level)
        clinic.endpoint.close()
        await coordinator.connection.closed
        assert 8_000 < coordinator.limiter.count_tokens(Priority.CONTROL) < 12_001
        assert clinic.limiter.count_tokens(Priority.CONTROL) < 1000


async def test_download_may_use_the_whole_grant(tmp_path):
    async with open_link(tmp_path) as (clinic, coordinator, _):
        clinic.limiter.set_period(1e9)
        coordinator.limiter.open_round()
        byte_count = int(0.94 * coordinator.limiter.grant_bytes)
        async with asyncio.timeout(30):
            assert len(await coordinator.connection.start_call(byte_count)) == byte_count


async def test_node_without_tokens_answers_probes(tmp_path):
    async with open_link(tmp_path) as (clinic, coordinator, _):
        clinic.limiter.set_period(1e9)
        coordinator.limiter.open_round()
        clinic.limiter.charge_bytes(1e9)
        received_at = coordinator.connection.lease.last_received_at
        coordinator.connection.probe_peer()
        while coordinator.connection.lease.last_received_at == received_at:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        assert coordinator.connection.lease.probed_at is None
        assert not coordinator.connection.is_stalled
