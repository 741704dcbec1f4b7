import asyncio
from unittest import mock

import pytest

from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.protocol.control import Welcome
from peermoe.transport.allowance import Allowance
from tests.deterministic.runtime import Process, World


@pytest.mark.parametrize(("dial_s", "expected_intervals"), [(0.1, [15, 4, 4]), (5, [15, 15, 15])])
def test_silent_connection_starts_keepalives_only_if_the_coordinator_was_up(dial_s, expected_intervals):
    world, intervals = World(0), []
    process = Process(world, "clinic")

    async def dial_coordinator(*_):
        await asyncio.sleep(dial_s)
        connection = mock.Mock(closed=process.create_future(), close_reason=ConnectionResetError())
        connection.identity.role, connection.lease.has_expired = "coordinator", True
        process.call_later(20, connection.closed.set_result, None)
        return connection

    async def serve_connection(connection):
        await dialer.wait_for_disconnect(connection, 5)
        intervals.append(connection.watch_liveness.call_args.args[0])

    endpoint = mock.Mock(dial_coordinator=dial_coordinator)
    endpoint.link.limiter = mock.AsyncMock(
        idle_probe_s=12, refill_rate=1e6, reconnection_s=0, allowance=Allowance(1, 1)
    )
    endpoint.link.limiter.compute_dial_wait_s = lambda: 0
    dialer = process.run_function(CoordinatorDialer, endpoint)
    process.create_task(dialer.maintain_connection("primary", serve_connection))
    world.run_until(80)
    process.kill()
    assert intervals == expected_intervals


@pytest.mark.parametrize(("answer_delay_s", "expected_timeout_s"), [(0.024, 5), (48, 48)])
async def test_only_a_large_fleet_lengthens_the_silence_timeout(answer_delay_s, expected_timeout_s):
    endpoint = mock.Mock(**{"link.limiter": mock.Mock(idle_probe_s=8, refill_rate=1e6)})
    link = CoordinatorLink(CoordinatorDialer(endpoint), ["primary"])
    link.connection = connection = mock.Mock(closed=asyncio.get_running_loop().create_future())
    connection.watch_liveness.side_effect = lambda *_: connection.closed.set_result(None)
    link.handle_welcome(Welcome(1, {}, [], 8.0, max_answer_delay_s=answer_delay_s))
    await link.dialer.wait_for_disconnect(connection, 5)
    assert connection.watch_liveness.call_args.args[1] == expected_timeout_s
