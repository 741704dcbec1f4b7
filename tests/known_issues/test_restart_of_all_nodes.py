"""The directed schedule `kill_every_node`, with hourly rounds and the allowance of 72 experts of 256 kB."""

from peermoe.coordinator.core.events import RoundRequested
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A small network needs minutes after its tokens run out")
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
