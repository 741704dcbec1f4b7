"""Two witnesses and the standby return with their disks, and lack several allowances of batches."""

import contextlib

from peermoe.data.links import Link
from peermoe.transport.allowance import FAST_SHARES
from peermoe.transport.limiter import Priority
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import create_refusals, drain_buckets

CLINIC_COUNT = 7
ALLOWANCE_BYTES = CLINIC_COUNT * 200e3
INTERVAL_S = 120
# Without a commit there is no grant, so the clinics' refill pays for all three backlogs.
BACKLOG_TIMEOUT_S = 16 * INTERVAL_S
# The promise leaves only the refill, in which one backlog of 562 kB takes 161 s. See journal/token-waits.md.
BACKLOG_S = 562e3 / (FAST_SHARES.refill * ALLOWANCE_BYTES / INTERVAL_S)


def list_catching_up(network):
    return find_active(network).service.ledger.list_catching_up()


@contextlib.contextmanager
def open_lagging_network():
    """Yield the network after the return, its byte counter, and the clinics of the other witnesses."""
    links = [Link(100, 100, True)] * CLINIC_COUNT
    with open_network(
        0, CLINIC_COUNT, 4, INTERVAL_S, clinic_allowance_bytes=ALLOWANCE_BYTES / CLINIC_COUNT, links=links
    ) as network:
        active, context = find_active(network), network.get_context()
        hosts = [node for node in network.clinics.values() if node.config.witness]
        standbys = [node for node in network.coordinators if node is not active]
        stopped = [(node, node.stop_process()) for node in hosts[:2] + standbys]
        # These stand for the batches and the tokens of many rounds.
        limiter = active.service.limiter
        active.process.run_function(limiter.charge_bytes, -100 * ALLOWANCE_BYTES)
        for index, record in enumerate(create_refusals(context.state, 16_000), 1):
            active.process.run_function(context.outbox.append_record, record)
            if index % 1000 == 0:
                network.advance_time(2)
        active.process.run_function(limiter.charge_bytes, limiter.count_tokens(Priority.REFILL))
        counter = ServerByteCounter(network)
        for node, images in stopped:
            node.start_process(images)
        network.run_until(lambda: len(active.service.ledger.connections) == 5, timeout_s=300)
        network.advance_time(5)
        yield network, counter, hosts[2:]


def test_returning_nodes_catch_up_over_several_rounds():
    with open_lagging_network() as (network, counter, _):
        for _ in range(6):
            network.run_round()
            network.advance_time(10)
        assert counter.max_share < 1
        assert list_catching_up(network) == []
        assert len({node.service.ledger.get_known_state().sequence for node in network.coordinators}) == 1


def test_a_lagging_witness_that_the_majority_needs_catches_up_within_the_allowance():
    with open_lagging_network() as (network, counter, hosts):
        assert list_catching_up(network)
        network.pause_clinics([node.name for node in hosts[:2]], 2 * BACKLOG_TIMEOUT_S)
        network.round_timeout_s = 2 * 3 * BACKLOG_S
        network.run_round()
        assert counter.max_share < 1


def test_lagging_witnesses_count_for_the_revocation_of_a_current_witness():
    with open_lagging_network() as (network, counter, hosts):
        assert len(list_catching_up(network)) == 2
        active = find_active(network)
        check = active.service.ledger.check_majority_without(f"witness-{hosts[0].name}")
        task = active.process.run_function(active.process.create_task, check)
        network.run_until(task.done, BACKLOG_TIMEOUT_S)
        assert task.exception() is None
        assert counter.max_share < 1


def test_a_takeover_with_lagging_nodes_stays_within_the_allowance():
    with open_lagging_network() as (network, counter, _):
        (previous := find_active(network)).stop_process()
        network.run_until(lambda: find_active(network) not in (None, previous), 2 * BACKLOG_S)
        network.advance_time(60)
        assert counter.max_share < 1


def test_a_takeover_completes_if_its_first_commit_needs_a_lagging_witness():
    with open_lagging_network() as (network, _, hosts):
        hosts[0].stop_process()
        (previous := find_active(network)).stop_process()
        network.run_until(lambda: find_active(network) not in (None, previous), 2 * 3 * BACKLOG_S)


def test_a_required_witness_gets_its_interrupted_batch_with_an_empty_bucket():
    with open_network(0, 3, 4, INTERVAL_S, clinic_allowance_bytes=ALLOWANCE_BYTES / CLINIC_COUNT) as network:
        active, context = find_active(network), network.get_context()
        returning, stopped, _ = network.clinics.values()
        drain_buckets(network)
        stopped.stop_process()
        returning.process.pause(10)
        active.process.run_function(context.outbox.append_record, *create_refusals(context.state, 1))
        active.process.run_function(active.service.get_core().has_input.set)
        network.advance_time(2)
        sequence = context.state.sequence
        assert active.service.progress.sequence < sequence
        returning.start_process(returning.stop_process())
        network.run_until(lambda: active.service.progress.sequence >= sequence, INTERVAL_S)
