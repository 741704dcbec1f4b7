"""A round waits only for work that is due, and no single node's fault stops the others."""

import pytest

from peermoe.coordinator.core.events import RollbackRequested, RoundRequested
from peermoe.model.protocol import SHARED
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def send_event(network, event):
    node = find_active(network)
    node.process.run_function(node.service.get_core().send_event, event)


def cut_off_from_peers(network, names, duration_s=200):
    world = network.world
    for name in names:
        for other in network.clinics.keys() - {name}:
            world.blocked_until[name, other] = world.blocked_until[other, name] = world.now + duration_s


def measure_takeover(network):
    """Return the time from the active coordinator's end until round 3 has closed."""
    stopped_at = network.world.now
    find_active(network).stop_process()
    network.run_until(lambda: network.find_result(3))
    return network.world.now - stopped_at


def test_takeover_does_not_await_contributions_that_a_rollback_has_retired():
    with open_network(0, 8, 8) as network:
        state = network.get_context().state
        network.throttle_node(network.list_plain_clinics()[0], 5, ["trainer"])
        send_event(network, RoundRequested(3))
        network.run_until(lambda: sum(len(chain.pending) for chain in state.lineages.values()) > 20)
        send_event(network, RollbackRequested(1, 5.0))
        network.advance_time(0.3)
        assert not network.find_result(3)
        assert measure_takeover(network) < 20


def test_takeover_does_not_await_a_clinic_that_has_withdrawn():
    """An expert without contributions makes the new coordinator wait for every clinic's Intent."""
    with open_network(0, 8, 64) as network:
        view = find_active(network).service.get_core().view
        cut_off_from_peers(network, [name := network.list_plain_clinics()[0]])
        send_event(network, RoundRequested(3))
        network.run_until(lambda: view.get_progress().phase in ("merging", "serving"))
        # A slow report keeps the round open until the cut-off clinic has given up its downloads.
        slow_job = network.list_roots()[0], "trainer"
        network.world.job_times_s[slow_job] = 10
        network.run_until(lambda: view.get_progress().phase == "closing")
        network.advance_time(8)
        network.world.job_times_s[slow_job] = 0.2
        assert not network.find_result(3)
        context = network.get_context()
        assert context.fleet.members[name].served_versions[0] < context.state.get_head(0).number
        assert measure_takeover(network) < 20


@pytest.mark.parametrize("expert", [SHARED, 0])
def test_training_goes_on_without_two_holders_that_reach_no_peer(expert):
    with open_network(0, 12, 8) as network:
        context = network.get_context()
        cut_off_from_peers(network, names := network.list_roots(expert)[:2])
        for _ in range(3):
            times = network.run_round(lambda _: names)
            network.advance_time(30)
        assert times.inclusion == 1
        assert context.fleet.isolated_names == set(names)
        network.advance_time(150)
        assert not context.fleet.isolated_names


@pytest.mark.parametrize(("outage_s", "overdue_s"), [(90, 10), (90, 60), (12, 6), (8, 0)])
def test_round_due_during_an_outage_includes_most_clinics(outage_s, overdue_s):
    with open_network(0, 20, 8, interval_s=130, clinic_allowance_bytes=840e3) as network:
        world = network.world
        healed_at = network.find_result(2).opened_at + 130 + overdue_s
        world.run_until(healed_at - outage_s)
        for node in network.coordinators:
            for name in network.clinics:
                world.blocked_until[node.name, name] = world.blocked_until[name, node.name] = healed_at
        result = network.run_until(lambda: network.find_result(3), 600)
    assert sum(entry.included_count > 0 for entry in result.clinics.values()) >= 18


def test_one_listed_holder_suffices_to_move_the_shared_head():
    """Three inbound clinics keep their roles, so a network of four lists only one of two cut-off holders."""
    with open_network(0, 8, 8) as network:
        context, view = network.get_context(), find_active(network).service.get_core().view
        assert not view.is_shared_head_isolated()
        context.fleet.isolated_names = {context.state.get_head(SHARED).holders[0]}
        assert view.is_shared_head_isolated()
