"""Work that stalls every new coordinator does not make the coordinators replace each other for ever."""

import pytest

from tests.deterministic.failover import MAX_TAKEOVER_S, find_active
from tests.deterministic.hourly_network import open_network


@pytest.mark.parametrize("stall_s", [8, 25])
@pytest.mark.parametrize("phase", ["recovery", "epoch"])
def test_takeovers_end_although_each_new_coordinator_stalls(phase, stall_s):
    with open_network(0, 5, 8, interval_s=5) as network:
        stalled_epochs = set()

        def stall_new_coordinators():
            for node in network.coordinators:
                ledger = node.service.ledger
                is_in_phase = ledger._machine and bool(node.service._epoch) == (phase == "epoch")
                is_holder = any(view.is_held for view in ledger._votes.views.values())
                key = is_in_phase and is_holder and (node.name, ledger._machine.epoch)
                if node.is_running and key and key not in stalled_epochs:
                    stalled_epochs.add(key)
                    node.process.block_event_loop(stall_s)

        (active := find_active(network)).process.pause(2 * MAX_TAKEOVER_S)
        stalled_epochs.add((active.name, active.service.ledger._machine.epoch))
        network.inject_faults = stall_new_coordinators
        end_time = network.world.now + 10 * stall_s + 20
        network.run_until(lambda: network.world.now > end_time, 300)
        assert 2 <= len(stalled_epochs) <= 4
        round_number = find_active(network).service.get_core().view.state.round_number + 1
        network.run_until(lambda: network.find_result(round_number))


def test_pauses_do_not_delay_later_takeovers():
    with open_network(0, 5, 8, interval_s=2) as network:
        for _ in range(4):
            active = find_active(network)
            active.process.pause(10)
            network.advance_time(2 * MAX_TAKEOVER_S)
            assert find_active(network) not in (None, active)
            network.advance_time(10)


def test_coordinator_keeps_its_lease_during_a_long_backlog_of_frames():
    with open_network(0, 5, 8, interval_s=2) as network:
        active = find_active(network)
        network.run_round()
        epoch, sessions = active.service.get_core().view.state.epoch, active.service._epoch[1]
        active.process.pause(0.1)
        active.process.callback_time_s = 0.1
        # Three seconds of frames precede the witnesses' next probes and every timer.
        for connection in 6 * list(sessions.connections.values()):
            active.process.call_soon(active.service._clinic_links.handle_notification, connection, b"\x90")
        network.advance_time(3)
        active.process.callback_time_s = 0.0
        network.advance_time(2 * MAX_TAKEOVER_S)
        assert find_active(network).service.get_core().view.state.epoch == epoch
