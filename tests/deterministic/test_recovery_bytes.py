"""P3 during restart loops and outages, with the built-in model's allowance or a smaller one."""

import pytest

from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.failover import find_active
from tests.deterministic.floods import flood_with_deltas
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter, measure_wipe_loop
from tests.support.sweeps import mark_exhaustive

# That of 64 experts of 8 kB, which release 0.1.0 accepted.
TINY_ALLOWANCE_BYTES = 105e3


@pytest.mark.parametrize(
    ("restored_count", "is_drained"), [(0, False), pytest.param(1, True, marks=pytest.mark.exhaustive)]
)
def test_repeated_disk_loss_of_the_coordinators_stays_within_the_allowance(restored_count, is_drained):
    used_share, first_recovery_s = measure_wipe_loop(5, 300, 1.0, restored_count, is_drained)
    assert used_share < 1
    assert first_recovery_s < 3


@pytest.mark.parametrize(
    ("restored_count", "idle_share"), mark_exhaustive([(0, 0.85), (1, 0.85), (1, 0)], excluding=[(1, 0)])
)
def test_disk_losses_after_a_shared_aggregation_stay_within_the_smallest_allowance(
    restored_count, idle_share
):
    used_share, first_recovery_s = measure_wipe_loop(
        3,
        3600,
        1.0,
        restored_count,
        is_drained=True,
        has_shared_parts=True,
        idle_share=idle_share,
    )
    assert used_share < 1
    assert restored_count or first_recovery_s < 3


def test_all_clinics_restored_from_snapshots_at_every_start_stay_within_the_allowance():
    used_share, _ = measure_wipe_loop(3, 300, 1.0, restored_count=3, restarts_all=True)
    assert used_share < 1


def test_coordinator_with_an_empty_disk_accepts_restarted_witnesses_within_a_round_interval():
    with open_network(0, 3, interval_s=300, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        for node in network.list_nodes():
            images = node.stop_process()
            node.start_process({} if node in network.coordinators else images)
        network.run_until(lambda: find_active(network), timeout_s=290)


@pytest.mark.parametrize("clinic_count", mark_exhaustive([3, 5, 8], excluding=[3]))
def test_reconnections_of_all_nodes_stay_within_a_tiny_allowance(clinic_count):
    used_share, first_recovery_s = measure_wipe_loop(
        clinic_count,
        300,
        1.0,
        restarts_all=True,
        keeps_disks=True,
        allowance_bytes=TINY_ALLOWANCE_BYTES,
    )
    assert used_share < 1
    assert first_recovery_s < 60


# With seed 7, the merges wait for tokens beyond the round's deadline.
@pytest.mark.parametrize("seed", mark_exhaustive([0, 7], excluding=[7]))
def test_rounds_of_a_tiny_model_merge_every_expert_within_the_allowance(seed):
    # With masks, three clinics would have only one expert in common.
    settings = ModelSettings(model="synthetic", expert_bytes=280, options={"expert_count": 64}, masking=False)

    def list_merged_experts(allowance_bytes):
        with open_network(
            seed, 3, interval_s=60, clinic_allowance_bytes=allowance_bytes, settings=settings
        ) as network:
            counter = ServerByteCounter(network)
            for _ in range(4):
                network.run_round()
            for node in network.coordinators:
                node.stop_process()
                node.start_process({})
            network.run_until(lambda: find_active(network))
            network.advance_time(20)
            network.run_round()
            assert counter.max_share < 1
            return {
                item.expert for item in find_active(network).service.results[-1].lineages if item.merged_count
            }

    assert list_merged_experts(TINY_ALLOWANCE_BYTES) == list_merged_experts(CLINIC_ALLOWANCE_BYTES)


@pytest.mark.parametrize("cause", ["keepalives", "no quorum"])
def test_probes_of_an_idle_hour_stay_within_the_allowance(cause):
    with open_network(0, 3, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        world, counter = network.world, ServerByteCounter(network)
        network.run_round()
        flood_with_deltas(network)
        for index, node in enumerate(network.clinics.values()):
            node.service.context.link.dialer.idle_drop_count = 1
            if cause == "no quorum":
                images = node.stop_process()
                if index:
                    node.start_process(images)
        for node in network.coordinators if cause == "no quorum" else ():
            node.start_process(node.stop_process())
        world.run_until(world.now + 3590)
        assert counter.max_share < 1


def test_alternating_disk_losses_of_the_coordinators_stay_within_the_allowance():
    with open_network(0, 5, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        counter = ServerByteCounter(network)
        network.run_round()
        for node in 30 * network.coordinators:
            node.stop_process()
            node.start_process({}, 1.0)
            network.advance_time(2.5)
        assert counter.max_share < 1
