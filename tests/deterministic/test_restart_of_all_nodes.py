"""Every node restarts, so that no bucket has tokens. Rounds are hourly."""

import pytest

from peermoe.coordinator.core.events import RoundRequested
from tests.deterministic.failover import find_active
from tests.deterministic.floods import save_valid_delta, submit_delta
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter
from tests.deterministic.test_allowance_liveness import (
    RESTART_TIMEOUT_S,
    SHARED_LENGTH,
    drain_buckets,
    open_hourly_network,
    wait_for_clinics,
)
from tests.support.sweeps import mark_exhaustive


@pytest.mark.parametrize("clinic_count", mark_exhaustive([3, 4, 7], excluding=[3]))
def test_builtin_model_is_back_within_a_minute_of_each_of_two_restarts(clinic_count):
    with open_network(
        0, clinic_count, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES, shared_length=SHARED_LENGTH
    ) as network:
        counter = ServerByteCounter(network)
        # The retention window is then full.
        for _ in range(8):
            network.run_round()
        for _ in range(2):
            network.advance_time(5)
            for node in network.list_nodes():
                node.start_process(node.stop_process())
            wait_for_clinics(network, RESTART_TIMEOUT_S)
        assert save_valid_delta(network, network.clinics["clinic-0"], RESTART_TIMEOUT_S) == "saved"
        assert counter.max_share < 1


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
def test_no_disk_of_the_coordinators_repeats_an_epoch_grant(disk):
    with open_hourly_network(3) as network:
        world, grants = network.world, []
        old_images = {node: node.copy_disk() if disk == "old" else {} for node in network.coordinators}
        for idle_s in (0, 0, 0, 0, 4000):
            world.run_until(world.now + idle_s)
            drain_buckets(network)
            for node, old_image in old_images.items():
                image = node.stop_process()
                node.start_process(image if disk == "current" else old_image)
            while not (active := find_active(network)):
                world.run_until(world.now + 1)
            grants.append(active.service.ledger._granted_epoch > 0)
        assert grants == [True, True, False, False, True]


def test_open_round_closes_within_a_minute_of_a_restart_of_all_nodes():
    with open_network(0, 8, 72, clinic_allowance_bytes=3.8e6) as network:
        active = find_active(network)
        active.process.run_function(active.service.get_core().send_event, RoundRequested(3))
        network.advance_time(0.2)
        for node in network.list_nodes():
            images = node.stop_process()
            node.start_process({} if node in network.coordinators else images)
        network.advance_time(60)
        assert network.find_result(3)


@pytest.mark.exhaustive
def test_delta_is_saved_within_a_minute_after_all_nodes_are_wiped_in_turn():
    with open_network(0, 8, 72, clinic_allowance_bytes=3.8e6) as network:
        for node in network.clinics.values():
            # The directed schedules run under such a load. Each wipe then needs these deltas repaired.
            state = network.get_context().state
            for index, author in enumerate(4 * list(network.clinics.values())):
                head = state.get_head(expert := network.world.random.randrange(2, 72))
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
        assert save_valid_delta(network, node, timeout_s=60) == "saved"
