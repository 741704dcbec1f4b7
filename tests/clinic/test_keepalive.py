import asyncio
from unittest import mock

import pytest

from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from tests.deterministic.runtime import Process, World


@pytest.mark.parametrize(("dial_s", "expected_intervals"), [(0.1, [15, 4, 4]), (5, [15, 15, 15])])
def test_silent_connection_starts_keepalives_only_if_the_coordinator_was_up(dial_s, expected_intervals):
    world, intervals = World(0), []
    process = Process(world, "clinic")

    async def dial_node(address, credentials):
        await asyncio.sleep(dial_s)
        connection = mock.Mock(closed=process.create_future(), close_reason=ConnectionResetError())
        connection.identity.role, connection.lease.has_expired = "coordinator", True
        process.call_later(20, connection.closed.set_result, None)
        return connection

    async def serve(connection):
        await dialer.wait_for_disconnect(connection, 5)
        intervals.append(connection.watch_liveness.call_args.args[0])

    debt = mock.Mock(**{"compute_delay.return_value": 0})
    dialer = process.run_function(CoordinatorDialer, mock.Mock(dial_node=dial_node), debt)
    dialer.probe_interval_s = 12
    process.create_task(dialer.maintain_connection("primary", serve))
    world.run_until(80)
    process.kill()
    assert intervals == expected_intervals
