"""The byte allowance of the built-in model with hourly rounds must not stop the network."""

import errno
import socket

import pytest
from msgspec.structs import replace

from peermoe.errors import RefusalError
from peermoe.ledger.records import ContributionRefused
from peermoe.model.protocol import SHARED
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter
from tests.ledger.builders import create_digest
from tests.support.known_bugs import expect_known_bug, mark_known_bug

# An update of 160 kB, like the built-in model's.
SHARED_LENGTH = 40_000


def open_hourly_network(clinic_count, shared_length=SHARED_LENGTH):
    return open_network(
        0, clinic_count, 8, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES, shared_length=shared_length
    )


def count_live_clinics(network):
    active = find_active(network)
    return active.service.get_core().view.count_live_clinics()[0] if active else 0


def restart_node(network, node):
    node.start_process(node.stop_process())
    network.advance_time(5)


def spend_request_tokens(network):
    """Use all that the bucket grants to the clinics' requests."""
    active = find_active(network)
    for _ in range(200):
        for node in network.clinics.values():
            link = node.service.context.link
            byte_count = max(link._limit._balance, 0)
            link._limit.spend_bytes(byte_count)
            network.world.count_bytes([active.name], byte_count)
            node.process.run_function(link._request_tokens)
        network.advance_time(0.2)
    assert all(node.service.context.link._limit.is_exhausted for node in network.clinics.values())


def test_clinics_reconnect_after_restarts_that_follow_a_flood_of_requests():
    with open_network(
        0, 7, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES, shared_length=SHARED_LENGTH
    ) as network:
        counter = ServerByteCounter(network)
        network.run_round()
        spend_request_tokens(network)
        for _ in range(8):
            restart_node(network, find_active(network))
            network.run_until(lambda: count_live_clinics(network) == 7, timeout_s=10)
        assert counter.max_byte_count < 7 * CLINIC_ALLOWANCE_BYTES


def test_standby_takes_over_after_its_own_restarts():
    with open_hourly_network(5) as network:
        active = find_active(network)
        (standby,) = (node for node in network.coordinators if node is not active)
        for _ in range(8):
            restart_node(network, standby)
            network.advance_time(5)
        active.stop_process()
        network.run_until(lambda: count_live_clinics(network) == 5, timeout_s=10)


def test_restart_does_not_load_the_shared_parts_again():
    with open_hourly_network(5) as network:
        active, counter = find_active(network), ServerByteCounter(network)
        next(node for node in network.coordinators if node is not active).stop_process()
        network.run_round()
        network.advance_time(5)
        start_bytes = counter.byte_count
        restart_node(network, active)
        assert count_live_clinics(network) == 5
        assert counter.byte_count - start_bytes < 4 * SHARED_LENGTH


@pytest.mark.parametrize("clinic_count", [5, 8])
def test_requests_and_probes_of_an_hour_leave_room_for_the_shared_aggregation(clinic_count):
    with open_hourly_network(clinic_count) as network:
        counter, state = ServerByteCounter(network), find_active(network).service.get_core().view.state
        network.run_round()
        version, next_round = state.get_head(SHARED).number, state.round_number + 1
        network.world.run_until(network.world.now + 3500)
        spend_request_tokens(network)
        network.run_until(lambda: network.find_result(next_round))
        assert state.get_head(SHARED).number == version + 1
        assert counter.max_byte_count < clinic_count * CLINIC_ALLOWANCE_BYTES


def create_refusals(state, count):
    base_digest = state.get_head(0).digest
    return [
        ContributionRefused(
            clinic="clinic-0",
            expert=0,
            base_digest=base_digest,
            digest=create_digest(index),
            code="conflicting_contribution",
        )
        for index in range(count)
    ]


def test_snapshot_waits_until_its_copies_fit_in_a_round():
    with open_hourly_network(5) as network:
        counter, service = ServerByteCounter(network), find_active(network).service
        state, snapshot_sizes = service.get_core().view.state, set()
        # They stay in the state until their base is too stale.
        for record in create_refusals(state, 25_000):
            state.deltas.add_record(state.sequence, record)
        for _ in range(state.genesis.max_staleness + 6):
            network.run_round()
            network.advance_time(1)
            snapshot_sizes.add(service.ledger._snapshot_bytes)
        assert counter.max_byte_count < 5 * CLINIC_ALLOWANCE_BYTES
        assert len(snapshot_sizes) > 1


@pytest.mark.parametrize("is_drained", [False, True])
def test_repair_for_a_paused_holder_waits_for_the_next_round_if_the_bucket_is_empty(is_drained):
    with open_hourly_network(7) as network:
        ServerByteCounter(network)
        active, state = find_active(network), network.get_context().state
        bucket, holder = active.service._get_bucket(), state.get_head(0).holders[0]
        free_bytes = bucket.count_optional_bytes() + bucket.get_limits().reconnect_bytes
        network.world.count_bytes([active.name], is_drained * int(free_bytes + CLINIC_ALLOWANCE_BYTES))
        network.advance_time(1)
        sequence = state.sequence
        network.pause_clinics([holder], 1000)
        network.advance_time(120)
        assert (state.sequence == sequence) == is_drained
        network.run_round()
        network.run_round()
        network.run_until(lambda: not active.service.get_core().view.list_under_replicated())


def measure_old_disk_loop(network, certificate_age_s, duration_s):
    """Restart every node from one snapshot as soon as the ledger runs, and return the server bytes."""
    world, counter = network.world, ServerByteCounter(network)
    interval_s, ends_at = network.coordinators[0].config.rounds.interval_s, world.now + duration_s
    for node in network.list_nodes():
        node.enrolled_at = world.now - certificate_age_s
    for node in network.clinics.values():
        node.config = replace(node.config, round_interval_s=interval_s)
    images = {node: node.copy_disk() for node in network.list_nodes()}
    while world.now < ends_at:
        for node, image in images.items():
            node.stop_process()
            node.start_process(image, 0.05)
        while world.now < ends_at and not find_active(network):
            world.run_until(world.now + 0.5)
        world.run_until(world.now + 2)
    return counter.max_byte_count


def test_restart_loop_of_all_nodes_from_old_disks_stays_within_the_allowance():
    with open_network(0, 3, interval_s=300, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        byte_count = measure_old_disk_loop(network, certificate_age_s=86_400, duration_s=280)
    assert 0 < byte_count < 3 * CLINIC_ALLOWANCE_BYTES


def test_restart_loop_from_old_disks_with_new_certificates_stays_within_the_allowance():
    with open_network(0, 3, interval_s=300, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        byte_count = measure_old_disk_loop(network, certificate_age_s=0, duration_s=300)
    assert 0 < byte_count < 3 * CLINIC_ALLOWANCE_BYTES


def test_clinics_reconnect_once_a_restart_loop_of_the_coordinators_ends():
    with open_hourly_network(3) as network:
        counter = ServerByteCounter(network)
        for _ in range(30):
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(5)
        network.advance_time(60)
        assert count_live_clinics(network) == 3
        assert counter.max_byte_count < 3 * CLINIC_ALLOWANCE_BYTES


@pytest.mark.parametrize("stopped_role", ["witnesses", "coordinators", "both"])
def test_ledger_outage_of_many_round_intervals_stays_within_one_allowance(stopped_role):
    outage_s, clinic_allowance_bytes = 150 * 30, 200e3
    with open_network(0, 3, 8, interval_s=30, clinic_allowance_bytes=clinic_allowance_bytes) as network:
        world, counter = network.world, ServerByteCounter(network)
        survivor, *others = network.clinics.values()
        nodes = {
            "witnesses": others,
            "coordinators": network.coordinators,
            "both": [find_active(network), *others],
        }
        images = {node: node.stop_process() for node in nodes[stopped_role]}
        world.run_until(world.now + outage_s / 2)
        first_half_bytes = counter.byte_count
        world.run_until(world.now + outage_s / 2)
        assert counter.byte_count - first_half_bytes < first_half_bytes / 4
        for node, image in images.items():
            node.start_process(image)
        network.run_until(lambda: count_live_clinics(network) == 3 and network.find_result(4), outage_s / 5)
        assert counter.max_byte_count < 3 * clinic_allowance_bytes
        # The probes are frequent again, so the clinics notice a frozen coordinator.
        session = survivor.service.context.link.connection
        find_active(network).process.pause(100)
        network.run_until(session.closed.done, timeout_s=60)


def wipe_old_clinic(network, has_witness, enrolled_at=-86_400):
    node = next(node for node in network.clinics.values() if bool(node.config.witness) == has_witness)
    node.enrolled_at, node.config = enrolled_at, replace(node.config, round_interval_s=3600)
    node.stop_process()
    node.start_process({})


def test_wiped_witness_host_with_a_new_certificate_waits_for_a_tenth_of_its_age():
    with open_hourly_network(7) as network:
        wipe_old_clinic(network, True, network.world.now - 500)
        network.world.run_until(network.world.now + 75)
        assert count_live_clinics(network) == 7


@pytest.mark.parametrize("has_witness", [False, True])
def test_wiped_clinic_with_an_old_certificate_waits_for_one_handshake(has_witness):
    with open_hourly_network(7) as network:
        wipe_old_clinic(network, has_witness)
        network.world.run_until(network.world.now + 400)
        assert count_live_clinics(network) == 7
        assert all(len(node.service.ledger.connections) == 5 for node in network.coordinators)


def test_round_after_a_long_downtime_of_all_nodes_includes_every_clinic():
    with open_hourly_network(7) as network:
        images = {node: node.stop_process() for node in network.list_nodes()}
        network.world.run_until(network.world.now + 3 * 3600)
        for node in network.clinics.values():
            node.enrolled_at, node.config = -86_400, replace(node.config, round_interval_s=3600)
        for index, (node, image) in enumerate(images.items()):
            node.start_process(image, 2.0 * index)
        network.world.run_until(network.world.now + 60)
        result = network.run_until(lambda: network.find_result(3), timeout_s=400)
        assert sum(entry.included_count > 0 for entry in result.clinics.values()) == 7


def test_blob_that_is_lost_repeatedly_is_repaired_without_tokens():
    with open_hourly_network(3) as network:
        ServerByteCounter(network)
        spend_request_tokens(network)
        state = network.get_context().state
        stores = {name: node.service.context.store for name, node in network.clinics.items()}

        def list_pins(name):
            return [pin for pin in stores[name].pins if pin.digest == state.get_head(0).blob_digest]

        for _ in range(4):
            name = state.get_head(0).holders[0]
            pins, process = list_pins(name), network.clinics[name].process
            process.run_function(stores[name].release_pins, pins)
            process.run_function(stores[name].on_lost, pins)
            network.advance_time(20)
            assert not find_active(network).service.get_core().view.list_under_replicated()
            assert all(map(list_pins, state.get_head(0).holders))


@pytest.mark.parametrize("has_witness", [False, True])
def test_wiped_clinic_connects_within_the_documented_wait(has_witness):
    with open_hourly_network(7) as network:
        for node in network.clinics.values():
            # As `join` writes it.
            node.config = replace(node.config, round_deadline_s=30.5)
        wipe_old_clinic(network, has_witness)
        network.world.run_until(network.world.now + 3.7 * 60)
        assert count_live_clinics(network) == 7


def test_refused_command_names_the_remedy_for_a_pause():
    with open_hourly_network(3) as network:
        bucket = find_active(network).service._get_bucket()
        with bucket.admit_command("promotion", 0):
            bucket.spend_bytes(bucket.get_limits().allowance_bytes)
        with pytest.raises(RefusalError, match="peermoe resume"), bucket.admit_command("promotion", 0):
            pass


def test_clinics_reconnect_after_a_restart_loop_with_uneven_uptimes():
    with open_hourly_network(3) as network:
        counter = ServerByteCounter(network)
        for uptime_s in [3, 3, 9] * 10:
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(uptime_s)
        network.advance_time(60)
        assert count_live_clinics(network) == 3
        assert counter.max_byte_count < 3 * CLINIC_ALLOWANCE_BYTES


@pytest.mark.parametrize("has_witness", [False, True])
@pytest.mark.parametrize("is_first_running", [False, True])
def test_wiped_clinic_connects_to_an_active_standby_within_the_documented_wait(has_witness, is_first_running):
    with open_hourly_network(7) as network:
        first, second = network.coordinators
        images = first.stop_process()
        network.advance_time(30)
        if is_first_running:
            first.start_process(images)
            network.advance_time(30)
        assert find_active(network) is second
        assert count_live_clinics(network) == 7
        for node in network.clinics.values():
            node.config = replace(node.config, round_deadline_s=30.5)
        wipe_old_clinic(network, has_witness)
        network.world.run_until(network.world.now + 3.7 * 60)
        assert count_live_clinics(network) == 7
        assert len(second.service.ledger.connections) == 5


@pytest.mark.parametrize("uptime_s", [60, 120])
def test_reconnections_in_an_outage_of_many_round_intervals_stay_within_one_allowance(uptime_s):
    with open_network(0, 3, 8, interval_s=30, clinic_allowance_bytes=200e3) as network:
        counter = ServerByteCounter(network)
        survivor, *others = network.clinics.values()
        images = {node: node.stop_process() for node in others}
        for _ in range(40):
            survivor.start_process(survivor.stop_process())
            network.world.run_until(network.world.now + uptime_s)
        assert counter.max_byte_count < 3 * 200e3
        for node, image in images.items():
            node.start_process(image)
        network.run_until(lambda: count_live_clinics(network) == 3 and network.find_result(4))


@pytest.mark.parametrize("uptimes_s", [[30], [60], [5, 45, 25]])
def test_clinics_reconnect_after_a_slow_restart_loop(uptimes_s):
    with open_hourly_network(3) as network:
        world, counter = network.world, ServerByteCounter(network)
        for uptime_s in uptimes_s * (24 // len(uptimes_s)):
            for node in network.coordinators:
                node.start_process(node.stop_process())
            world.run_until(world.now + uptime_s)
        network.run_until(lambda: count_live_clinics(network) == 3, timeout_s=1.5 * max(uptimes_s) + 60)
        assert counter.max_byte_count < 3 * CLINIC_ALLOWANCE_BYTES


@pytest.mark.parametrize(
    "error", [OSError(errno.EHOSTUNREACH, "no route"), socket.gaierror(socket.EAI_NONAME, "unknown name")]
)
@mark_known_bug("A wiped clinic waits longer if a coordinator's host is unreachable")
def test_unreachable_address_leaves_the_first_wait_unused(error):
    with open_hourly_network(7) as network:
        network.coordinators[0].stop_process()
        network.advance_time(30)
        network.world.connect_error = error
        for node in network.clinics.values():
            node.config = replace(node.config, round_deadline_s=30.5)
        wipe_old_clinic(network, has_witness=True)
        network.world.run_until(network.world.now + 3.7 * 60)
        with expect_known_bug():
            assert count_live_clinics(network) == 7
