"""A standby checks scoped tokens under a lease from the active coordinator."""

import asyncio
import contextlib

import pytest

from peermoe.coordinator.token_lease import RevocationReader
from peermoe.errors import RefusalError
from peermoe.http_api.tokens import TokenSet
from tests.deterministic.failover import find_active
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import open_hourly_network

REQUEST_COUNT = 1500


def run_coroutine(network, node, coroutine):
    task = node.process.run_function(asyncio.ensure_future, coroutine)
    network.run_until(task.done, timeout_s=3600)
    return task.result()


@contextlib.contextmanager
def open_checked_network():
    """Yield the network, its standby, the standby's checks, and the getter of the active one's lease."""
    with open_hourly_network(3) as network:
        active = find_active(network)
        standby = next(node for node in network.coordinators if node is not active)
        yield network, standby, RevocationReader(standby.service), RevocationReader(active.service).get_lease


@pytest.mark.parametrize("interval_s", [0, 2])
def test_standby_confirms_a_token_for_each_of_many_requests(interval_s):
    with open_checked_network() as (network, standby, checks, _):

        async def fetch_repeatedly():
            return [
                await asyncio.sleep(interval_s, await checks.fetch_revocations("monitor"))
                for _ in range(REQUEST_COUNT)
            ]

        counter = ServerByteCounter(network)
        assert run_coroutine(network, standby, fetch_repeatedly()) == [TokenSet()] * REQUEST_COUNT
        assert counter.max_share < 1


def test_standby_lease_has_expired_when_a_revocation_is_confirmed():
    with open_checked_network() as (network, standby, checks, get_lease):
        active = find_active(network)
        assert run_coroutine(network, standby, checks.fetch_revocations("monitor")) == TokenSet()
        run_coroutine(network, active, get_lease().wait_for_earlier_leases("monitor"))
        active.process.pause(100)
        with pytest.raises(RefusalError, match="unconfirmed"):
            run_coroutine(network, standby, checks.fetch_revocations("monitor"))
