"""Every node restarts, with hourly rounds and the allowance of 72 experts of 256 kB."""

import pytest

from peermoe.coordinator.core.events import RoundRequested
from tests.deterministic.failover import find_active
from tests.deterministic.floods import save_valid_delta, submit_delta
from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug

pytestmark = mark_known_bug("A small network needs minutes after its tokens run out")


def test_open_round_closes_within_a_minute_of_a_restart_of_all_nodes():
    with open_network(0, 8, 72, clinic_allowance_bytes=3.8e6) as network:
        active = find_active(network)
        active.process.run_function(active.service.get_core().send_event, RoundRequested(3))
        network.advance_time(0.2)
        for node in network.list_nodes():
            images = node.stop_process()
            node.start_process({} if node in network.coordinators else images)
        network.advance_time(60)
        with expect_known_bug():
            assert network.find_result(3)


@pytest.mark.exhaustive
def test_delta_is_saved_within_a_minute_after_all_nodes_are_wiped_in_turn():
    with open_network(0, 8, 72, clinic_allowance_bytes=3.8e6) as network:
        for node in network.clinics.values():
            # The directed schedules run under such a load. Each wipe then needs these deltas repaired.
            state = network.get_context().state
            for index, author in enumerate(4 * list(network.clinics.values())):
                head = state.get_head(expert := network.world.random.randrange(72))
                submit_delta(author, expert, head, seed=index)
                network.advance_time(0.2)
            images = node.stop_process()
            node.start_process({name: image for name, image in images.items() if name.startswith("witness")})
            network.run_until(lambda node=node: node.service.context.link.is_welcomed, timeout_s=600)
            network.run_until(
                lambda: not find_active(network).service.get_core().view.list_under_replicated(),
                timeout_s=600,
            )
        for coordinator in network.coordinators:
            coordinator.stop_process()
            coordinator.start_process({})
            network.run_until(lambda: find_active(network), timeout_s=600)
        with expect_known_bug():
            assert save_valid_delta(network, node, timeout_s=60) == "saved"
