"""Old disks beyond the fault model have started a second history. Neither replaces the other unnoticed."""

import pytest

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.ledger.records import LossAccepted
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_unproven_recovery import (
    get_state,
    give_consent,
    list_hosts,
    restart_nodes,
    wait_for_refusal,
)


@pytest.fixture
def network():
    with open_network(0, 6, 4) as result:
        yield result


def select_ledger_files(image):
    """A clinic's other files would report the loss."""
    return {name: image[name] for name in image if name.startswith(("witness", "ledger"))}


def get_position(node):
    return node.get_witness_reply().position


def run_until_snapshots(network, host, after_index):
    """Run rounds until the active coordinator's tail, which has two snapshots, starts after the index."""
    indices = set()
    while len(indices) < 2:
        network.run_round()
        network.advance_time(3)
        indices |= {index for index in [get_position(host).snapshot_index] if index > after_index}


def fork_ledger(network, keepers):
    """Return the images of `keepers` after a round that all nodes then forget. Those stay stopped."""
    common_images = {node: node.copy_disk() for node in network.list_nodes()}
    network.run_round()
    network.advance_time(5)
    images = {node: select_ledger_files(node.copy_disk()) for node in keepers}
    last_index = get_position(list_hosts(network)[0]).last_index
    restart_nodes(common_images)
    network.advance_time(30)
    assert find_active(network)
    return images, last_index


@pytest.mark.parametrize(
    ("keeper", "has_history"), [("witness", True), ("witness", False), ("standby", True), ("standby", False)]
)
def test_copy_of_another_fork_raises_the_alarm_despite_a_later_snapshot(network, keeper, has_history):
    host, other_host = list_hosts(network)[:2]
    node = host if keeper == "witness" else network.coordinators[1]
    images, last_index = fork_ledger(network, [node])
    node.stop_process()
    run_until_snapshots(network, other_host, last_index)
    if has_history:
        node.start_process(images[node])
    else:
        restart_nodes({other: {} for other in network.coordinators} | images)

    def get_epoch():
        return (
            get_position(node).last_epoch
            if keeper == "witness"
            else node.service.ledger.get_known_state().epoch
        )

    state = get_state(network)
    assert network.run_until(lambda: state.losses.unaccepted, 60).clinics
    network.advance_time(10)
    assert get_epoch() == 1
    active = find_active(network)
    consent = EnrolmentDecided([LossAccepted(epoch=state.epoch)])
    active.process.run_function(active.service.get_core().send_event, consent)
    network.run_until(lambda: get_epoch() == state.epoch, 60)
    network.run_until(lambda: not active.service.list_ledger_gaps(), 60)


def test_coordinator_with_another_fork_waits_despite_a_later_snapshot(network):
    node = network.coordinators[0]
    images, last_index = fork_ledger(network, [node])
    run_until_snapshots(network, list_hosts(network)[0], last_index)
    network.coordinators[1].stop_process()
    restart_nodes(images)
    assert wait_for_refusal(network).service.ledger.loss_gate.loss.clinics == ("this coordinator",)
    assert give_consent(network).losses.accepted_epoch


@pytest.mark.parametrize("keeps_coordinators", [False, True])
def test_lagging_copies_of_the_same_history_raise_no_alarm(network, keeps_coordinators):
    host, other_host = list_hosts(network)[:2]
    last_index, old_image = get_position(host).last_index, network.coordinators[0].copy_disk()
    images = {node: node.stop_process() for node in (host, network.coordinators[1])}
    run_until_snapshots(network, other_host, last_index)
    restart_nodes(images | ({} if keeps_coordinators else {network.coordinators[0]: old_image}))
    state = get_state(network)
    network.advance_time(10)
    assert get_position(host).last_index == get_position(other_host).last_index
    assert {node.service.ledger.get_known_state().sequence for node in network.coordinators} == {
        state.sequence
    }
    assert not (state.losses.unaccepted or state.losses.seen_sequence)


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_start_offers_the_consent_if_most_witnesses_have_another_fork(network, has_snapshot):
    hosts = list_hosts(network)
    images, last_index = fork_ledger(network, hosts[:3])
    if has_snapshot:
        run_until_snapshots(network, hosts[-1], last_index)
    restart_nodes({node: node.stop_process() for node in network.list_nodes()} | images)
    network.advance_time(60)
    assert len(wait_for_refusal(network).service.ledger.loss_gate.loss.clinics) == 3
    assert all(get_position(node).last_epoch == 1 for node in images)
    epoch = give_consent(network).epoch
    network.run_until(lambda: all(get_position(node).last_epoch == epoch for node in hosts), 60)
    network.run_until(lambda: not find_active(network).service.list_ledger_gaps(), 60)


def test_ledger_that_needs_a_witness_of_another_fork_resumes_when_its_own_returns(network):
    hosts = list_hosts(network)
    images, _ = fork_ledger(network, hosts[:2])
    restart_nodes(images)
    network.run_until(lambda: get_state(network).losses.unaccepted, 60)
    image = hosts[2].stop_process()
    network.advance_time(30)
    assert "accept-loss" in wait_for_refusal(network).service.ledger.describe_wait()
    hosts[2].start_process(image)
    assert not get_state(network).losses.accepted_epoch
    assert all(get_position(node).last_epoch == 1 for node in images)
