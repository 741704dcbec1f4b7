"""The cases in which a round's server bytes still exceed the allowance."""

from msgspec.structs import replace

from peermoe.config import RoundConfig
from peermoe.protocol.byte_limits import (
    check_model_size,
    compute_byte_limits,
    estimate_max_ledger_bytes,
    shrink_round,
)
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import (
    count_live_clinics,
    create_refusals,
    measure_old_disk_loop,
)
from tests.ledger.builders import create_genesis
from tests.support.known_bugs import expect_known_bug, mark_known_bug

CLINIC_COUNT, CLINIC_ALLOWANCE_BYTES = 3, 200e3
ALLOWANCE_BYTES = CLINIC_COUNT * CLINIC_ALLOWANCE_BYTES


def open_small_network(interval_s=300):
    return open_network(
        0, CLINIC_COUNT, 8, interval_s=interval_s, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES
    )


@mark_known_bug("Reconnections in a long outage exceed the byte allowance")
def test_disk_losses_in_an_outage_of_many_round_intervals_stay_within_one_allowance():
    with open_small_network(interval_s=30) as network:
        counter = ServerByteCounter(network)
        survivor, *others = network.clinics.values()
        for node in others:
            node.stop_process()
        survivor.config = replace(survivor.config, round_interval_s=30)
        for _ in range(40):
            survivor.stop_process()
            survivor.start_process({})
            network.world.run_until(network.world.now + 300)
    with expect_known_bug():
        assert counter.max_byte_count < ALLOWANCE_BYTES


@mark_known_bug("Undetected restart loops exceed the byte allowance")
def test_restart_loop_from_old_disks_with_new_certificates_stays_within_the_allowance():
    with open_small_network() as network:
        byte_count = measure_old_disk_loop(network, certificate_age_s=0, duration_s=300)
    with expect_known_bug():
        assert byte_count < ALLOWANCE_BYTES


@mark_known_bug("Many restarts in one round interval lock clinics out")
def test_clinics_reconnect_after_each_of_many_restarts():
    with open_network(0, CLINIC_COUNT, 8, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        ServerByteCounter(network)
        for _ in range(20):
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(60)
            with expect_known_bug():
                assert count_live_clinics(network) == CLINIC_COUNT


@mark_known_bug("Recovering a large ledger exceeds the byte allowance")
def test_recovery_of_a_large_ledger_stays_within_the_allowance():
    with open_small_network() as network:
        active, context = find_active(network), network.get_context()
        for record in create_refusals(context.state, 20_000):
            active.process.run_function(context.outbox.append_record, record)
        network.advance_time(5)
        for node in network.coordinators:
            node.stop_process()
            node.start_process({})
        counter = ServerByteCounter(network)
        network.run_until(lambda: find_active(network))
    with expect_known_bug():
        assert counter.max_byte_count < ALLOWANCE_BYTES


@mark_known_bug("A 0.1.0 network with tiny experts exceeds the byte allowance")
def test_reserves_fit_in_every_network_that_can_start():
    genesis = create_genesis(expert_count=64, expert_length=2048)
    check_model_size(genesis, 3, RoundConfig(interval_s=0))
    limits = compute_byte_limits(genesis, 3, 0, 30, standby_count=1)
    limits = shrink_round(genesis, limits, estimate_max_ledger_bytes(genesis, 3, 1))
    with expect_known_bug():
        assert limits.optional_bytes + limits.reconnect_bytes >= 0


@mark_known_bug("Many restarts in one round interval lock clinics out")
def test_clinics_of_a_small_network_reconnect_after_a_restart_loop():
    with open_small_network(interval_s=3600) as network:
        ServerByteCounter(network)
        for _ in range(20):
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(5)
        network.advance_time(60)
        with expect_known_bug():
            assert count_live_clinics(network) == CLINIC_COUNT
