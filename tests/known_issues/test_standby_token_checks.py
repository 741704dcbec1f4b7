"""A standby has the active coordinator confirm each request's scoped token."""

import asyncio

from peermoe.coordinator.standby_tokens import StandbyTokenChecks
from peermoe.errors import RefusalError
from peermoe.transport.tls import COORDINATOR_ROLE
from tests.deterministic.failover import find_active
from tests.deterministic.test_allowance_liveness import open_hourly_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug

REQUEST_COUNT = 1500


async def count_confirmations(checks):
    for index in range(REQUEST_COUNT):
        try:
            await checks.fetch_cutoff("monitor")
        except RefusalError:
            return index
    return REQUEST_COUNT


def install_checks(service):
    checks = StandbyTokenChecks(service)
    service.endpoint.handlers = {**service.endpoint.handlers, COORDINATOR_ROLE: checks}
    return checks


@mark_known_bug("A standby refuses scoped tokens after many requests")
def test_standby_confirms_a_token_for_each_of_many_requests():
    with open_hourly_network(3) as network:
        active = find_active(network)
        standby = next(node for node in network.coordinators if node is not active)
        install_checks(active.service)
        # An open connection keeps its handler.
        standby.start_process(standby.stop_process())
        network.advance_time(60)
        task = standby.process.run_function(
            asyncio.ensure_future, count_confirmations(install_checks(standby.service))
        )
        network.run_until(task.done, timeout_s=600)
    assert task.result() > 0
    with expect_known_bug():
        assert task.result() == REQUEST_COUNT
