"""A session that ends between its Hello and its commit must not delay the next one."""

import pytest

from peermoe.protocol import link
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter
from tests.deterministic.test_allowance_liveness import (
    EMPTY_BUCKETS_TIMEOUT_S,
    RESTART_TIMEOUT_S,
    SHARED_LENGTH,
    drain_buckets,
    restart_node,
    wait_for_clinics,
)

CLINIC_COUNT = 4


def get_link(node):
    return node.service.context.link


def count_hello_bytes(node):
    return len(link.compress_frame([get_link(node)._create_hello()]))


def find_largest_holder(network):
    """It also hosts a witness."""
    return max((node for node in network.clinics.values() if node.config.witness), key=count_hello_bytes)


def wait_for_hello(network, node):
    network.run_until(lambda: get_link(node).connection and not get_link(node).is_welcomed)


def stop_standby(network):
    next(node for node in network.coordinators if node is not find_active(network)).stop_process()


@pytest.fixture
def network():
    with open_network(
        0, CLINIC_COUNT, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES, shared_length=SHARED_LENGTH
    ) as network:
        network.counter = ServerByteCounter(network)
        for _ in range(8):
            network.run_round()
            network.advance_time(3)
        yield network
        assert network.counter.max_share < 1


def test_clinic_that_is_killed_in_a_takeover_rejoins(network):
    holder = find_largest_holder(network)
    find_active(network).stop_process()
    wait_for_hello(network, holder)
    restart_node(network, holder)
    wait_for_clinics(network, 30)


def test_witness_host_that_restarts_twice_in_an_outage_completes_the_majority(network):
    holder = find_largest_holder(network)
    others = [node for node in network.clinics.values() if node.config.witness and node is not holder]
    images = [node.stop_process() for node in others]
    for _ in range(2):
        restart_node(network, holder)
    others[0].start_process(images[0])
    network.run_until(lambda: get_link(holder).is_welcomed, RESTART_TIMEOUT_S)


@pytest.mark.parametrize("delay_s", [0.0, 0.05, 0.1])
def test_clinics_rejoin_a_coordinator_that_is_killed_after_their_hellos(network, delay_s):
    holder, active = find_largest_holder(network), find_active(network)
    stop_standby(network)
    active.start_process(active.stop_process())
    wait_for_hello(network, holder)
    network.world.run_until(network.world.now + delay_s)
    restart_node(network, active)
    wait_for_clinics(network, 30)


def test_loop_of_coordinator_kills_after_each_hello_stays_within_the_allowance(network):
    holder, active, world = find_largest_holder(network), find_active(network), network.world
    stop_standby(network)
    ends_at = world.now + 3000
    while world.now < ends_at:
        active.start_process(active.stop_process())
        network.run_until(lambda: not get_link(holder).connection)
        while world.now < ends_at and not get_link(holder).connection:
            world.run_until(world.now + 0.02)


def test_session_that_empty_buckets_postpone_follows_without_a_new_round(network):
    holder = find_largest_holder(network)
    drain_buckets(network)
    for _ in range(2):
        restart_node(network, holder)
    network.advance_time(30)
    assert not get_link(holder).connection
    wait_for_clinics(network, EMPTY_BUCKETS_TIMEOUT_S)
