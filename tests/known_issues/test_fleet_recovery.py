"""Ordinary events after which a network with hourly rounds needs minutes, or loses work."""

import logging

import pytest

from peermoe.coordinator.core.events import PauseRequested, ReleaseRequested
from peermoe.data.links import Link
from peermoe.model.protocol import SHARED
from peermoe.protocol.byte_limits import compute_clinic_allowance
from tests.deterministic import test_allowance_liveness as liveness
from tests.deterministic.failover import find_active
from tests.deterministic.floods import UNKNOWN_BASE, save_valid_delta, submit_delta
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter
from tests.support.known_bugs import expect_known_bug, mark_known_bug

MAX_WAIT_S = 60


@mark_known_bug("Overloaded storage peers cause a retry storm")
def test_authors_do_not_repeat_uploads_to_storage_peers_that_are_only_busy(caplog):
    links = [Link(1000, 1000, True, f"domain-{index}", "storage") for index in range(3)]
    links += [Link(20, 100, False, f"domain-{index % 3}") for index in range(9)]
    caplog.set_level(logging.INFO, "peermoe.blobs.upload")
    with open_network(0, len(links), 8, links=links) as network:
        for node in network.clinics.values():
            node.process.callback_time_s = 0.005 * (node.config.role == "storage")
        caplog.clear()
        network.run_round()
    with expect_known_bug():
        assert sum("did not store a blob" in message for message in caplog.messages) == 0


@mark_known_bug("A long pause has several allowances")
def test_repeated_deltas_during_a_pause_stay_within_one_allowance():
    with open_network(0, 3, 8, interval_s=30, clinic_allowance_bytes=200e3) as network:
        active, counter = find_active(network), ServerByteCounter(network)
        active.process.run_function(active.service.get_core().send_event, PauseRequested(True))
        round_number = network.get_context().state.round_number
        for _ in range(400):
            for node in network.clinics.values():
                submit_delta(node, 0, UNKNOWN_BASE, seed=0)
            network.advance_time(0.5)
        assert network.get_context().state.round_number == round_number
    with expect_known_bug():
        assert counter.byte_count / (3 * compute_clinic_allowance(active.genesis)) <= 1


@mark_known_bug("A restart of all clinics waits minutes for tokens")
def test_delta_is_saved_within_a_minute_of_a_restart_of_all_clinics():
    with liveness.open_hourly_network(5) as network:
        for node in network.clinics.values():
            node.start_process(node.stop_process())
        answer = save_valid_delta(network, network.clinics["clinic-0"], MAX_WAIT_S)
        with expect_known_bug():
            assert answer == "saved"


@mark_known_bug("A takeover spends a private round without a sum")
def test_round_has_its_shared_step_although_the_coordinator_dies_after_the_first_update():
    """Every round's sum is lost alike, and the private model would need an encoder."""
    with open_network(0, 5, 2) as network:
        version, previous = network.get_context().state.get_head(SHARED).number, find_active(network)

        def kill_coordinator(_):
            nodes = network.clinics.values()
            network.run_until(
                lambda: any(node.service.rounds.shared_updates.offered_digests for node in nodes)
            )
            previous.stop_process()
            return ()

        network.run_round(kill_coordinator)
        assert find_active(network) is not previous
        with expect_known_bug():
            assert network.get_context().state.get_head(SHARED).number == version + 1


# The wait depends on the size of a handshake, and so on the version of OpenSSL.
@mark_known_bug("Rebuilding a domain stops the others for minutes", is_intermittent=True)
@pytest.mark.exhaustive
def test_surviving_domain_saves_a_delta_within_a_minute_while_another_is_rebuilt():
    links = [Link(100, 100, True, f"domain-{index % 3}") for index in range(6)]
    options = {"clinic_allowance_bytes": CLINIC_ALLOWANCE_BYTES, "shared_length": liveness.SHARED_LENGTH}
    with open_network(0, len(links), links=links, **options) as network:
        active = find_active(network)
        for index in range(16):
            network.run_round()
            active.process.run_function(active.service.get_core().send_event, ReleaseRequested(f"v{index}"))
        nodes = [node for node in network.clinics.values() if node.config.domain == "domain-2"]
        for node in nodes:
            node.stop_process()
        network.advance_time(90)
        for node in nodes:
            node.start_process({})
        network.advance_time(45)
        answer = save_valid_delta(network, network.clinics["clinic-0"], MAX_WAIT_S)
        with expect_known_bug():
            assert answer == "saved"
