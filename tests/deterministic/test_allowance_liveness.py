"""The byte allowance of the built-in model with hourly rounds must not stop the network."""

import errno
import socket

import pytest
from msgspec.structs import replace

from peermoe.coordinator.core.events import ReplacementRequested
from peermoe.ledger.models import describe_model
from peermoe.ledger.records import ContributionRefused
from peermoe.model.protocol import SHARED
from peermoe.transport.allowance import CLIENT_HELLO_BYTES, DIAL_BYTES, HANDSHAKE_BYTES, RECONNECTION_BYTES
from peermoe.transport.limiter import Priority
from tests.deterministic.failover import find_active
from tests.deterministic.floods import flood_with_deltas, save_valid_delta
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter
from tests.ledger.builders import create_digest

# An update of 160 kB, like the built-in model's.
SHARED_LENGTH = 40_000
# The post-quantum key shares of OpenSSL 3.5 lengthen it.
RESTART_TIMEOUT_S = 60 * DIAL_BYTES / 4840
# The coordinator pays for the rest of a restarted clinic's handshake.
CLINIC_RESTART_TIMEOUT_S = 15 * CLIENT_HELLO_BYTES / 900
# Without any tokens or grants, each clinic first earns a whole reconnection, beside its probes.
EMPTY_BUCKETS_TIMEOUT_S = 300 * RECONNECTION_BYTES / 16_800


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


def wait_for_clinics(network, timeout_s):
    def is_complete():
        links = (node.service.context.link for node in network.clinics.values())
        return count_live_clinics(network) == len(network.clinics) and all(link.is_welcomed for link in links)

    deadline = network.world.now + timeout_s
    while not is_complete():
        assert network.world.now < deadline, f"{count_live_clinics(network)} live after {timeout_s} s"
        network.world.run_until(network.world.now + 0.1)


def drain_buckets(network):
    """As if each node had spent all of its tokens."""
    for node in network.list_nodes():
        if node.process.is_alive:
            limiter = node.service.endpoint.link.limiter
            node.process.run_function(limiter.charge_bytes, limiter.count_tokens(Priority.CONTROL))


def test_clinics_reconnect_after_restarts_that_follow_a_flood_of_requests():
    with open_network(
        0, 7, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES, shared_length=SHARED_LENGTH
    ) as network:
        counter = ServerByteCounter(network)
        network.run_round()
        flood_with_deltas(network)
        for index in range(8):
            restart_node(network, find_active(network))
            wait_for_clinics(network, 10 if index < 5 else RESTART_TIMEOUT_S)
        assert counter.max_share < 1


def test_standby_takes_over_after_its_own_restarts():
    with open_hourly_network(5) as network:
        active = find_active(network)
        (standby,) = (node for node in network.coordinators if node is not active)
        for _ in range(8):
            restart_node(network, standby)
            network.advance_time(5)
        active.stop_process()
        wait_for_clinics(network, 10)


def test_each_of_eight_restarts_of_the_only_coordinator_takes_under_a_minute():
    with open_hourly_network(3) as network:
        network.coordinators[1].stop_process()
        for _ in range(8):
            restart_node(network, network.coordinators[0])
            wait_for_clinics(network, 60)


@pytest.mark.parametrize("is_drained", [False, True])
def test_clinics_that_restart_after_each_client_hello_stay_within_the_allowance(is_drained):
    with open_network(0, 3, 8, interval_s=600, clinic_allowance_bytes=200e3) as network:
        world, counter = network.world, ServerByteCounter(network)
        if is_drained:
            drain_buckets(network)
        ends_at = world.now + 600
        while world.now < ends_at:
            for node in list(network.clinics.values())[: 1 + 2 * is_drained]:
                node.start_process(node.stop_process())
            world.run_until(world.now + 12 * CLIENT_HELLO_BYTES / 900)
        assert 0.1 < counter.max_share < 1


def test_unmaskers_that_add_their_own_updates_yield_the_same_weights_from_fewer_bytes():
    def measure_round(allowance_bytes):
        with open_network(
            0, 3, 8, clinic_allowance_bytes=allowance_bytes, shared_length=SHARED_LENGTH
        ) as network:
            counter = ServerByteCounter(network)
            network.run_round()
            return network.get_context().state.get_head(SHARED), counter.byte_count

    (head, byte_count), (full_head, full_byte_count) = map(measure_round, (CLINIC_ALLOWANCE_BYTES, 256e6))
    assert (head.number, head.digest) == (3, full_head.digest)
    assert full_byte_count - byte_count > 1.8 * 4 * SHARED_LENGTH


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
        flood_with_deltas(network)
        network.run_until(lambda: network.find_result(next_round))
        assert state.get_head(SHARED).number == version + 1
        assert counter.max_share < 1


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


def test_copies_of_a_large_snapshot_stay_within_the_allowance():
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
        assert counter.max_share < 1
        assert len(snapshot_sizes) > 1


@pytest.mark.parametrize("is_drained", [False, True])
def test_repair_for_a_paused_holder_waits_while_the_buckets_are_empty(is_drained):
    with open_hourly_network(7) as network:
        ServerByteCounter(network)
        active, state = find_active(network), network.get_context().state
        holder = state.get_head(0).holders[0]
        if is_drained:
            drain_buckets(network)
        network.advance_time(1)
        sequence = state.sequence
        network.pause_clinics([holder], 1000)
        for _ in range(12):
            network.advance_time(10)
            if is_drained:
                drain_buckets(network)
        assert active.process.run_function(lambda: active.service.limiter.is_depleted) == is_drained
        assert (state.sequence == sequence) == is_drained
        network.run_round()
        network.run_round()
        network.run_until(lambda: not active.service.get_core().view.list_under_replicated())


def measure_old_disk_loop(network, certificate_age_s, duration_s):
    """Restart every node from one snapshot as soon as the ledger runs, and return the allowances used."""
    world, counter = network.world, ServerByteCounter(network)
    ends_at = world.now + duration_s
    for node in network.list_nodes():
        node.enrolled_at = world.now - certificate_age_s
    images = {node: node.copy_disk() for node in network.list_nodes()}
    while world.now < ends_at:
        for node, image in images.items():
            node.stop_process()
            node.start_process(image, 0.05)
        while world.now < ends_at and not find_active(network):
            world.run_until(world.now + 0.5)
        world.run_until(world.now + 2)
    return counter.max_share


@pytest.mark.parametrize("certificate_age_s", [0, 86_400])
@pytest.mark.parametrize("allowance_bytes", [CLINIC_ALLOWANCE_BYTES, 200e3])
def test_restart_loop_of_all_nodes_from_old_disks_stays_within_the_allowance(
    certificate_age_s, allowance_bytes
):
    with open_network(0, 3, interval_s=300, clinic_allowance_bytes=allowance_bytes) as network:
        assert 0 < measure_old_disk_loop(network, certificate_age_s, duration_s=300) < 1


def test_clinics_reconnect_once_a_restart_loop_of_the_coordinators_ends():
    with open_hourly_network(3) as network:
        counter = ServerByteCounter(network)
        for _ in range(30):
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(5)
        wait_for_clinics(network, RESTART_TIMEOUT_S)
        assert counter.max_share < 1


@pytest.mark.parametrize("stopped_role", ["witnesses", "coordinators", "both"])
def test_ledger_outage_of_many_round_intervals_stays_within_the_allowance(stopped_role):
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
        world.run_until(world.now + outage_s)
        for node, image in images.items():
            node.start_process(image)
        network.run_until(lambda: count_live_clinics(network) == 3 and network.find_result(4), timeout_s=120)
        assert counter.max_share < 1
        # The probes are frequent again, so the clinics notice a frozen coordinator.
        session = survivor.service.context.link.connection
        find_active(network).process.pause(100)
        network.run_until(session.closed.done, timeout_s=60)


def wipe_old_clinic(network, has_witness, enrolled_at=-86_400):
    node = next(node for node in network.clinics.values() if bool(node.config.witness) == has_witness)
    node.enrolled_at = enrolled_at
    node.stop_process()
    node.start_process({})


@pytest.mark.parametrize(("age_s", "timeout_s"), [(20, 10), (500, RESTART_TIMEOUT_S)])
def test_wiped_witness_host_with_a_new_certificate_waits_for_a_fraction_of_its_age(age_s, timeout_s):
    with open_hourly_network(7) as network:
        wipe_old_clinic(network, True, network.world.now - age_s)
        wait_for_clinics(network, timeout_s)


@pytest.mark.parametrize("has_witness", [False, True])
@pytest.mark.parametrize("keeps_disk", [False, True])
@pytest.mark.parametrize(
    ("allowance_bytes", "timeout_s"), [(CLINIC_ALLOWANCE_BYTES, CLINIC_RESTART_TIMEOUT_S), (256e6, 1)]
)
def test_restarted_clinic_waits_for_one_client_hello(has_witness, keeps_disk, allowance_bytes, timeout_s):
    with open_network(0, 7, clinic_allowance_bytes=allowance_bytes) as network:
        node = next(node for node in network.clinics.values() if bool(node.config.witness) == has_witness)
        images = node.stop_process()
        node.start_process(images if keeps_disk else {})
        wait_for_clinics(network, timeout_s)
        network.advance_time(2)
        assert len(find_active(network).service.ledger.connections) == 5
        assert save_valid_delta(network, node) == "saved"
        # The repair of its blobs may have taken the spare tokens that the standby's connections need.
        ledgers = [node.service.ledger for node in network.coordinators]
        network.run_until(lambda: all(len(ledger.connections) == 5 for ledger in ledgers), 5 * timeout_s)


@pytest.mark.parametrize("clinic_count", [3, 7])
@pytest.mark.parametrize("has_standby", [False, True])
def test_restarted_coordinator_is_paid_by_the_clinics(clinic_count, has_standby):
    with open_network(0, clinic_count, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        if not has_standby:
            network.coordinators[1].stop_process()
        for _ in range(8):
            network.run_round()
            network.advance_time(3)
        (active := find_active(network)).start_process(active.stop_process())
        network.advance_time(0.2)
        wait_for_clinics(network, 5)


def test_round_after_a_long_downtime_of_all_nodes_includes_every_clinic():
    with open_hourly_network(7) as network:
        images = {node: node.stop_process() for node in network.list_nodes()}
        network.world.run_until(network.world.now + 3 * 3600)
        for index, (node, image) in enumerate(images.items()):
            node.start_process(image, 2.0 * index)
        network.world.run_until(network.world.now + 60)
        result = network.run_until(lambda: network.find_result(3), timeout_s=400)
        assert sum(entry.included_count > 0 for entry in result.clinics.values()) == 7


def test_blob_that_is_lost_repeatedly_is_repaired_without_tokens():
    with open_hourly_network(3) as network:
        ServerByteCounter(network)
        flood_with_deltas(network)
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


def test_clinics_reconnect_after_a_restart_loop_with_uneven_uptimes():
    with open_hourly_network(3) as network:
        counter = ServerByteCounter(network)
        for uptime_s in [3, 3, 9] * 10:
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(uptime_s)
        wait_for_clinics(network, RESTART_TIMEOUT_S)
        assert counter.max_share < 1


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
        wipe_old_clinic(network, has_witness)
        wait_for_clinics(network, RESTART_TIMEOUT_S)
        network.advance_time(2)
        assert len(second.service.ledger.connections) == 5


@pytest.mark.parametrize(("uptime_s", "keeps_disk"), [(2, True), (60, True), (120, True), (300, False)])
def test_reconnections_in_an_outage_of_many_round_intervals_stay_within_the_allowance(uptime_s, keeps_disk):
    with open_network(0, 3, 8, interval_s=30, clinic_allowance_bytes=200e3) as network:
        counter = ServerByteCounter(network)
        survivor, *others = network.clinics.values()
        images = {node: node.stop_process() for node in others}
        for _ in range(40):
            image = survivor.stop_process()
            survivor.start_process(image if keeps_disk else {})
            network.world.run_until(network.world.now + uptime_s)
        assert counter.max_share < 1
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
        wait_for_clinics(network, 1.5 * max(uptimes_s) + RESTART_TIMEOUT_S)
        assert counter.max_share < 1


@pytest.mark.parametrize(
    "error", [OSError(errno.EHOSTUNREACH, "no route"), socket.gaierror(socket.EAI_NONAME, "unknown name")]
)
def test_unreachable_address_leaves_the_first_wait_unused(error):
    with open_hourly_network(7) as network:
        network.coordinators[0].stop_process()
        network.advance_time(30)
        network.world.connect_error = error
        wipe_old_clinic(network, has_witness=True)
        wait_for_clinics(network, RESTART_TIMEOUT_S)


@pytest.mark.parametrize("uptime_s", [5, 60])
def test_clinics_of_a_small_network_reconnect_after_many_restarts_in_one_round(uptime_s):
    allowance_bytes = 200e3
    with open_network(0, 3, 8, clinic_allowance_bytes=allowance_bytes) as network:
        counter = ServerByteCounter(network)
        for _ in range(20):
            for node in network.coordinators:
                node.start_process(node.stop_process())
            network.advance_time(uptime_s)
        wait_for_clinics(network, EMPTY_BUCKETS_TIMEOUT_S * CLINIC_ALLOWANCE_BYTES / allowance_bytes)
        assert counter.max_share < 1


def test_recovery_of_a_ledger_larger_than_the_allowance_waits_for_its_tokens():
    with open_network(0, 3, 8, interval_s=300, clinic_allowance_bytes=200e3) as network:
        active, context = find_active(network), network.get_context()
        counter = ServerByteCounter(network)
        for record in create_refusals(context.state, 20_000):
            active.process.run_function(context.outbox.append_record, record)
        sequence = context.state.sequence
        while active.service.progress.sequence < sequence:
            network.world.run_until(network.world.now + 10)
        for node in network.coordinators:
            node.stop_process()
            node.start_process({})
        start_bytes, deadline = counter.byte_count, network.world.now + 40 * 300
        while not find_active(network):
            assert network.world.now < deadline
            network.world.run_until(network.world.now + 10)
        assert counter.byte_count - start_bytes > 3 * 200e3
        assert find_active(network).service.progress.sequence > sequence
        assert counter.max_share < 1


def test_flood_at_one_clinic_delays_neither_another_clinic_nor_the_next_round():
    with open_hourly_network(7) as network:
        counter, usual = ServerByteCounter(network), network.run_round()
        flooded, other, *_ = network.clinics.values()
        flood_with_deltas(network, [flooded])
        assert save_valid_delta(network, other) == "saved"
        assert network.run_round().closed_s < usual.closed_s + 1
        assert counter.max_share < 1


def test_valid_delta_follows_a_flood_without_a_new_round():
    with open_hourly_network(7) as network:
        flood_with_deltas(network)
        assert save_valid_delta(network, network.clinics["clinic-0"], RESTART_TIMEOUT_S) == "saved"


def test_coordinator_that_freezes_while_all_buckets_are_empty_is_replaced():
    with open_hourly_network(5) as network:
        drain_buckets(network)
        (active := find_active(network)).process.pause(3000)
        network.run_until(lambda: find_active(network) not in (None, active), EMPTY_BUCKETS_TIMEOUT_S)


def test_empty_buckets_make_no_node_look_absent():
    with open_hourly_network(5) as network:
        service, epoch = find_active(network).service, network.get_context().state.epoch
        connections = list(service.endpoint.connections)
        for _ in range(300):
            drain_buckets(network)
            network.advance_time(1)
            assert count_live_clinics(network) == 5
        assert (list(service.endpoint.connections), network.get_context().state.epoch) == (connections, epoch)


@pytest.mark.parametrize("restart_count", [2, 6])
def test_clinics_reconnect_within_a_minute_after_a_short_restart_loop(restart_count):
    with open_hourly_network(5) as network:
        for _ in range(restart_count):
            for node in network.coordinators:
                restart_time_s = network.world.now
                node.start_process(node.stop_process())
            network.advance_time(5)
        wait_for_clinics(network, restart_time_s + RESTART_TIMEOUT_S - network.world.now)


def test_all_nodes_of_a_large_model_are_back_within_seconds():
    with open_network(0, 5, 8) as network:
        for node in network.list_nodes():
            node.start_process(node.stop_process())
        wait_for_clinics(network, 5)


def test_clinic_with_an_outdated_round_interval_keeps_the_rate_of_the_coordinator():
    with open_hourly_network(5) as network:
        node = network.clinics["clinic-0"]
        node.config = replace(node.config, round_interval_s=0)
        restart_node(network, node)
        assert count_live_clinics(network) == 5
        counter = ServerByteCounter(network)
        for _ in range(20):
            restart_node(network, node)
        assert counter.byte_count < 20 * HANDSHAKE_BYTES


def test_clinics_rejoin_within_a_minute_of_each_of_five_model_changes():
    with open_network(
        0, 5, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES, shared_length=SHARED_LENGTH
    ) as network:
        counter = ServerByteCounter(network)
        for index in range(5):
            active, model = find_active(network), describe_model(network.get_context().state.genesis)
            spec = replace(model.spec, options=model.spec.options | {"shared_sample_size": 4 + index})
            event = ReplacementRequested(replace(model, spec=spec))
            active.process.run_function(active.service.get_core().send_event, event)
            network.advance_time(2)
            wait_for_clinics(network, 60)
        assert counter.max_share < 1


def test_cut_off_coordinator_with_empty_buckets_refuses_a_read_at_the_ledgers_end_within_a_minute():
    with open_hourly_network(5) as network:
        active, world = find_active(network), network.world
        drain_buckets(network)
        for node in network.list_nodes():
            world.blocked_until[node.name, active.name] = world.blocked_until[active.name, node.name] = 1e9
        read = active.service.read_records(active.service.progress.sequence, 1 << 20)
        task = active.process.run_function(active.process.create_task, read)
        network.run_until(task.done, timeout_s=60)
        assert task.exception().code == "ledger_unavailable"
