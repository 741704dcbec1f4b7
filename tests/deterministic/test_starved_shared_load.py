"""A coordinator's tokens run out while it moves the shared parts, and only a round's grant brings more."""

import pytest

from peermoe.coordinator.core.events import RoundRequested
from peermoe.model.protocol import SHARED
from peermoe.transport.limiter import Priority
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import SHARED_LENGTH, open_hourly_network


@pytest.mark.parametrize("interrupts_load", [False, True])
def test_round_that_opens_without_the_shared_parts_or_their_tokens_has_its_shared_step(interrupts_load):
    with open_network(0, 7, 8, clinic_allowance_bytes=4e6, shared_length=5000) as network:
        version = network.get_context().state.get_head(SHARED).number
        for node in network.coordinators:
            node.stop_process()
        (active := network.coordinators[0]).start_process({})

        def is_loading():
            return any(item._inflows.flows for item in active.service.endpoint.connections)

        while not (find_active(network) and (is_loading() or not interrupts_load)):
            assert network.world.now < 100
            network.world.run_until(network.world.now + 0.001)

        def spend_bulk_tokens():
            for node in (active, *network.clinics.values()):
                limiter = node.service.endpoint.link.limiter
                byte_count = node.process.run_function(limiter.count_tokens, Priority.BULK)
                if not active.service.get_core().view.state.is_round_open:
                    node.process.run_function(limiter.charge_bytes, max(byte_count, 0))

        network.inject_faults = spend_bulk_tokens
        active.process.run_function(active.service.get_core().send_event, RoundRequested(3))
        network.run_until(lambda: network.find_result(3), timeout_s=30)
        assert network.get_context().state.get_head(SHARED).number == version + 1


def test_round_opens_although_the_previous_shared_weights_lacked_their_tokens():
    with open_hourly_network(3) as network:
        state = network.get_context().state
        version = state.get_head(SHARED).number

        counter, nodes = ServerByteCounter(network), network.list_nodes()

        def spend_tokens_after_the_last_vector():
            connections = (item for node in nodes for item in node.service.endpoint.connections)
            if counter.byte_count > 3 * 4 * SHARED_LENGTH and not any(
                item.count_uploads() for item in connections
            ):
                network.inject_faults = lambda: None
                for node in nodes:
                    limiter = node.service.endpoint.link.limiter
                    byte_count = node.process.run_function(limiter.count_tokens, Priority.BULK)
                    node.process.run_function(limiter.charge_bytes, max(byte_count, 0))

        network.inject_faults = spend_tokens_after_the_last_vector
        network.run_round()
        assert state.get_head(SHARED).number == version
        network.run_round()
        assert state.get_head(SHARED).number == version + 1
