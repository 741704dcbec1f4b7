"""`link.enforce`, between endpoints on the virtual clock."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from peermoe.config import BYTES_PER_MEGABIT, Credentials, LinkConfig
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.meter import estimate_wire_bytes
from tests.deterministic.runtime import Process, World
from tests.deterministic.substitutes import SimulatedEnvironment

RATE_MBPS, BLOB_BYTES = 2.0, 1_000_000
CAPPED_LINK = LinkConfig(uplink_mbps=RATE_MBPS, downlink_mbps=RATE_MBPS, enforce=True)
BLOB_S = estimate_wire_bytes(BLOB_BYTES) / (RATE_MBPS * BYTES_PER_MEGABIT)


class BlobServer:
    max_frame_bytes = BLOB_BYTES + 100

    def handle_request(self, connection, body):
        """A request is a size and a priority. With priority 0, the response is a control frame."""
        size, priority = msgspec.msgpack.decode(body)
        return BulkData(memoryview(bytes(size)), priority) if priority else bytes(size)


def time_requests(requests, is_uplink, peer_count=4):
    """Return when each (delay, size, priority) request has ended. The peers take them in turn."""
    world, ended_at = World(0), {}

    async def run_node(name, link, servers, own_requests):
        credentials = Credentials(ca_file=Path(), certificate_file=Path("clinic", name), key_file=Path())
        network = SimulatedEnvironment(asyncio.get_running_loop(), None).network
        endpoint = Endpoint("test", credentials, link, TaskOwner(), streams=network)
        endpoint.handlers = {"clinic": BlobServer()}
        endpoint.start_listening(f"{name}:1")
        await asyncio.sleep(0.1)
        connections = [await endpoint.dial_node(f"{server}:1") for server in servers]

        async def call_server(index, delay_s, *request):
            await asyncio.sleep(1 + delay_s - world.now)
            await connections[index % len(connections)].start_call(request, is_watched=False)
            ended_at[index] = world.now - 1

        await asyncio.gather(*(call_server(index, *request) for index, request in own_requests))

    peers, numbered = [f"peer-{index}" for index in range(peer_count)], list(enumerate(requests))
    nodes = {"capped": (CAPPED_LINK, *(([], []) if is_uplink else (peers, numbered)))}
    for index, name in enumerate(peers):
        nodes[name] = (LinkConfig(), *((["capped"], numbered[index::peer_count]) if is_uplink else ([], [])))
    processes = [Process(world, name) for name in nodes]
    for process in processes:
        world.latencies_s[process.node] = 0.01
        process.run_function(process.create_task, run_node(process.node, *nodes[process.node]))
    world.run_until(100)
    for process in processes:
        process.kill()
    return [ended_at[index] for index in range(len(requests))]


@pytest.mark.parametrize("is_uplink", [False, True])
@pytest.mark.parametrize("idle_s", [0, 50])
def test_rate_holds_over_all_peers_and_an_idle_link_accumulates_no_burst(is_uplink, idle_s):
    times_s = time_requests([(idle_s, BLOB_BYTES, 5)] * 4, is_uplink)
    assert max(times_s) - idle_s == pytest.approx(4 * BLOB_S, rel=0.04)


def test_uplink_cap_also_delays_control_frames():
    times_s = time_requests([(0, BLOB_BYTES // 100, 0)] * 20, is_uplink=True, peer_count=20)
    assert max(times_s) == pytest.approx(BLOB_S / 5, rel=0.1)


def test_flows_leave_by_priority_and_then_in_order():
    requests = [(0.1 * index, BLOB_BYTES, priority) for index, priority in enumerate((5, 9, 5, 1, 5))]
    times_s = time_requests(requests, is_uplink=True)
    assert [round(time_s / BLOB_S) for time_s in times_s] == [2, 5, 3, 1, 4]


@pytest.mark.parametrize("is_uplink", [False, True])
def test_urgent_flow_preempts_a_background_flow_which_keeps_its_progress(is_uplink):
    times_s = time_requests([(0, BLOB_BYTES, 200), (BLOB_S / 2, BLOB_BYTES, 2)], is_uplink)
    assert times_s == pytest.approx([2 * BLOB_S, 1.5 * BLOB_S], rel=0.04)


@pytest.mark.parametrize("is_uplink", [False, True])
@pytest.mark.parametrize("peer_count", [1, 4, 5])
def test_control_frame_overtakes_bulk_data(is_uplink, peer_count):
    """With five peers, its connection has no bulk data."""
    assert time_requests([*[(0, BLOB_BYTES, 5)] * 4, (3, 10, 0)], is_uplink, peer_count)[-1] < 3.15


@pytest.mark.parametrize("is_uplink", [False, True])
def test_short_control_frame_does_not_overtake_a_long_one(is_uplink):
    long_s, short_s = time_requests([(0, BLOB_BYTES // 10, 0), (0.01, 10, 0)], is_uplink, peer_count=1)
    assert long_s <= short_s


@pytest.mark.parametrize("is_uplink", [False, True])
def test_later_short_flows_cannot_starve_a_long_one(is_uplink):
    short_flows = [(0.1 + index * BLOB_S / 25, BLOB_BYTES // 20, 5) for index in range(100)]
    assert time_requests([(0, BLOB_BYTES, 5), *short_flows], is_uplink)[0] < 5 * BLOB_S


def test_wire_bytes_include_tls_and_packet_headers():
    assert estimate_wire_bytes(16_384) == 16_384 + 22 + 12 * 52
