"""Whole nodes on the virtual clock: when a start waits for `accept-loss`, and what follows the consent."""

import pytest

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.coordinator.monitor import Monitor
from peermoe.data.links import Link
from peermoe.errors import RefusalError
from peermoe.ledger.records import LossAccepted
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network

LINKS = [Link(100, 100, True, domain) for domain in 4 * ("east", "north", "west")]


@pytest.fixture
def network():
    with open_network(0, len(LINKS), 8, links=LINKS) as result:
        yield result


def list_hosts(network, domain=None):
    hosts = (node for node in network.clinics.values() if node.config.witness)
    return [node for node in hosts if domain in (None, node.config.domain)]


def get_state(network):
    return network.run_until(lambda: find_active(network)).service.get_view().state


def wait_for_refusal(network):
    def find_waiting():
        assert not find_active(network)
        return next(
            (node for node in network.coordinators if node.service.ledger.loss_gate.is_blocking), None
        )

    return network.run_until(find_waiting, 60)


def give_consent(network):
    waiting = wait_for_refusal(network)
    waiting.process.run_function(waiting.service.ledger.loss_gate.accept_loss, LossAccepted())
    return network.run_until(lambda: find_active(network), 30).service.get_view().state


def restart_nodes(images):
    for node in images:
        node.stop_process()
    for node, image in images.items():
        node.start_process(image)


def restore_east(network):
    """East and two of north commit a round. Return its number, and those two, which are then paused."""
    east, (*current, lagging) = list_hosts(network, "east"), list_hosts(network, "north")
    images = {node: node.copy_disk() for node in east} | {node: {} for node in network.coordinators}
    images |= {node: node.stop_process() for node in (lagging, *list_hosts(network, "west"))}
    network.advance_time(10)
    network.run_round()
    number = get_state(network).round_number
    for node in network.clinics.values():
        if node not in images and node not in current:
            node.stop_process()
    for node in current:
        node.process.pause(120)
    restart_nodes(images)
    return number, current


def test_start_waits_for_the_witnesses_that_an_old_domain_may_hide(network):
    number, current = restore_east(network)
    message = wait_for_refusal(network).service.ledger.describe_wait()
    assert f"no answer: {', '.join(sorted(f'witness-{node.name}' for node in current))};" in message
    assert "accept-loss" in message
    state = get_state(network)
    assert (state.round_number, state.losses.seen_sequence) == (number, 0)


def test_clinics_train_after_the_consent_although_they_have_seen_the_next_round(network):
    _, current = restore_east(network)
    state = give_consent(network)
    assert state.losses.seen_sequence
    seen_round = current[0].service.rounds.round_number
    network.advance_time(150)
    network.run_round()
    assert state.round_number > seen_round
    assert network.find_result(state.round_number).clinics[current[0].name].contribution_count
    assert not find_active(network).service.list_ledger_gaps()


def test_abandoned_log_with_later_epochs_does_not_replace_the_accepted_one(network):
    images = {node: node.copy_disk() for node in list_hosts(network, "east")}
    images |= {node: node.stop_process() for node in list_hosts(network, "north")}
    for _ in range(6):
        restart_nodes({node: node.stop_process() for node in network.coordinators})
        network.advance_time(30)
    abandoned_epoch = get_state(network).epoch
    west_images = {node: node.stop_process() for node in list_hosts(network, "west")}
    restart_nodes(images | {node: {} for node in network.coordinators})
    epoch = give_consent(network).epoch
    assert epoch > abandoned_epoch > 6
    for node, image in west_images.items():
        node.start_process(image)
    network.advance_time(60)
    assert (get_state(network).epoch, get_state(network).losses.accepted_epoch) == (epoch, epoch)
    assert all(node.get_witness_reply().position.last_epoch == epoch for node in west_images)


@pytest.mark.parametrize(("absent_count", "remedy"), [(3, "accept-loss"), (4, "invite --recover")])
def test_stopped_coordinator_names_accept_loss_only_with_a_recovery_quorum(network, absent_count, remedy):
    active = find_active(network)
    for node in (list_hosts(network, "north") + list_hosts(network, "west"))[:absent_count]:
        node.stop_process()
    restart_nodes({node: node.stop_process() for node in list_hosts(network, "east")})
    network.advance_time(10)
    assert active.process.run_function(active.service.ledger.describe_wait).endswith(f"{remedy}`")


def test_domain_with_most_witnesses_waits_for_a_witness_of_another():
    links = [Link(100, 100, True, domain) for domain in ("east", "east", "east", "north", "west")]
    with open_network(0, len(links), 8, links=links) as network:
        active, (north,), (west,) = (
            find_active(network),
            list_hosts(network, "north"),
            list_hosts(network, "west"),
        )
        service, image = active.service, north.stop_process()
        network.advance_time(10)
        check = active.process.run_function(
            active.tasks.start_task,
            catch_refusal(service.ledger.check_majority_without(f"witness-{west.name}")),
        )
        network.run_until(check.done)
        assert "only one domain's witnesses" in check.result()
        monitor = Monitor(service)
        assert active.process.run_function(monitor.has_commit_quorum)
        west.stop_process()
        network.advance_time(10)
        assert not active.process.run_function(monitor.has_commit_quorum)
        active.process.run_function(service.get_core().send_event, EnrolmentDecided([LossAccepted()]))
        network.advance_time(30)
        assert service.progress.sequence < service.get_view().state.sequence
        assert "a commit needs witnesses in two domains" in active.process.run_function(
            service.ledger.describe_wait
        )
        north.start_process(image)
        network.run_until(lambda: service.progress.sequence == service.get_view().state.sequence, 30)


async def catch_refusal(call):
    with pytest.raises(RefusalError) as error:
        await call
    return str(error.value)


def test_restart_of_all_nodes_and_then_the_loss_of_a_domain_need_no_consent(network):
    restart_nodes({node: node.stop_process() for node in network.list_nodes()})
    network.advance_time(30)
    epoch = get_state(network).epoch
    for node in (find_active(network), *list_hosts(network, "east")):
        node.stop_process()
    network.run_until(lambda: find_active(network), 5)
    assert (get_state(network).epoch, get_state(network).losses.seen_sequence) == (epoch + 1, 0)


@pytest.mark.parametrize("keeper", ["witness", "standby"])
def test_longer_copy_raises_the_alarm_and_is_kept_until_the_consent(network, keeper):
    """All other disks are old, which is beyond the fault model."""
    node = list_hosts(network)[0] if keeper == "witness" else network.coordinators[1]
    images = {other: other.copy_disk() for other in network.list_nodes() if other is not node}
    network.run_round()
    network.advance_time(5)
    kept_image = node.stop_process()
    restart_nodes(images)
    state = get_state(network)
    # Only the ledger's copy tells of the loss.
    node.start_process(
        {name: kept_image[name] for name in kept_image if name.startswith(("witness", "ledger"))}
    )

    def get_epoch():
        if keeper == "witness":
            return node.get_witness_reply().position.last_epoch
        return node.service.ledger.get_known_state().epoch

    assert network.run_until(lambda: state.losses.unaccepted, 60).clinics
    network.advance_time(10)
    assert get_epoch() < state.epoch
    active = find_active(network)
    consent = EnrolmentDecided([LossAccepted(epoch=state.epoch)])
    active.process.run_function(active.service.get_core().send_event, consent)
    network.run_until(lambda: get_epoch() == state.epoch, 60)
    assert not state.losses.unaccepted
