"""P3 during restart loops and outages, with the built-in model's allowance or a smaller one."""

import pytest
from msgspec.structs import replace

from tests.deterministic.failover import find_active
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
    ("restored_count", "follows_outage"),
    mark_exhaustive([(0, False), (1, False), (1, True)], excluding=[(1, True)]),
)
def test_disk_losses_after_a_shared_aggregation_stay_within_the_smallest_allowance(
    restored_count, follows_outage
):
    used_share, first_recovery_s = measure_wipe_loop(
        3,
        3600,
        1.0,
        restored_count,
        is_drained=True,
        has_shared_parts=True,
        follows_outage=follows_outage,
        idle_share=0 if follows_outage else 0.85,
    )
    assert used_share < 1
    assert restored_count or first_recovery_s < 3


def test_all_clinics_restored_from_snapshots_at_every_start_stay_within_the_allowance():
    used_share, _ = measure_wipe_loop(3, 300, 1.0, restored_count=3, restarts_all=True, follows_outage=True)
    assert used_share < 1


def test_coordinator_with_an_empty_disk_accepts_restarted_witnesses_within_a_round_interval():
    with open_network(0, 3, interval_s=300, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        for node in network.list_nodes():
            node.enrolled_at, images = -86_400, node.stop_process()
            node.start_process({} if node in network.coordinators else images)
        network.advance_time(10)
        assert not find_active(network)
        network.run_until(lambda: find_active(network), timeout_s=290)


@pytest.mark.parametrize("clinic_count", mark_exhaustive([3, 5, 8], excluding=[3]))
def test_reconnections_of_all_nodes_stay_within_a_tiny_allowance(clinic_count):
    used_share, first_recovery_s = measure_wipe_loop(
        clinic_count, 300, 1.0, restarts_all=True, keeps_disks=True, allowance_bytes=TINY_ALLOWANCE_BYTES
    )
    assert used_share < 1
    assert first_recovery_s < 3


def test_shrunk_rounds_train_every_expert_in_turn():
    def list_merged_experts(allowance_bytes, round_count):
        with open_network(0, 3, clinic_allowance_bytes=allowance_bytes) as network:
            for _ in range(round_count):
                network.run_round()
            results = find_active(network).service.results
            return [{item.expert for item in result.lineages if item.merged_count} for result in results]

    all_experts = list_merged_experts(CLINIC_ALLOWANCE_BYTES, 0)[-1]
    shrunk_rounds = list_merged_experts(TINY_ALLOWANCE_BYTES, 14)
    assert max(map(len, shrunk_rounds)) < len(all_experts) / 2
    assert set().union(*shrunk_rounds) == all_experts


@pytest.mark.parametrize("cause", ["keepalives", "no quorum"])
def test_probes_of_an_idle_hour_stay_within_the_allowance(cause):
    with open_network(0, 3, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        world, counter, active = network.world, ServerByteCounter(network), find_active(network)
        network.run_round()
        bucket = active.service._get_bucket()
        counter.count_bytes([active.name], bucket.count_optional_bytes())
        for index, node in enumerate(network.clinics.values()):
            node.service.context.link.dialer.idle_drop_count = 1
            if cause == "no quorum":
                node.config, images = replace(node.config, round_interval_s=3600), node.stop_process()
                if index:
                    node.start_process(images)
        for node in network.coordinators if cause == "no quorum" else ():
            node.start_process(node.stop_process())
        world.run_until(world.now + 3590)
        assert counter.max_byte_count < bucket.get_limits().allowance_bytes


def test_alternating_disk_losses_of_the_coordinators_stay_within_the_allowance():
    with open_network(0, 5, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        counter = ServerByteCounter(network)
        network.run_round()
        for node in 30 * network.coordinators:
            node.stop_process()
            node.start_process({}, 1.0)
            network.advance_time(2.5)
        assert counter.max_byte_count < 5 * CLINIC_ALLOWANCE_BYTES
