"""Work that needs more bytes than a small network has tokens for in a minute."""

from types import SimpleNamespace

import pytest

from peermoe.coordinator.core.events import PauseRequested
from peermoe.model.protocol import SHARED
from tests.deterministic import test_allowance_liveness as liveness
from tests.deterministic import test_ledger_backlog as backlog
from tests.deterministic import test_ledger_copies as copies
from tests.deterministic.failover import find_active
from tests.deterministic.floods import submit_delta
from tests.deterministic.test_history_download import open_network_with_stale_deltas
from tests.deterministic.test_promotion_bytes import list_served_releases, promote_release
from tests.support.known_bugs import expect_known_bug, mark_known_bug

MAX_WAIT_S = 60
# The waits depend on the size of a handshake, and so on the version of OpenSSL.
pytestmark = [
    mark_known_bug("A small network needs minutes after its tokens run out", is_intermittent=True),
    pytest.mark.exhaustive,
]


def test_stale_delta_gets_its_answer_within_a_minute_after_a_flood_and_a_disk_loss():
    with open_network_with_stale_deltas(follows_flood=True) as (network, _, clinic):
        base = SimpleNamespace(number=0, digest=clinic.genesis.initial_digests[0])
        answers = []
        for _ in range(MAX_WAIT_S):
            answers.append(submit_delta(clinic, 0, base, seed=1000))
            network.advance_time(1)
        with expect_known_bug():
            assert any(answer.done() and "retry" not in answer.result() for answer in answers)


def test_promotion_takes_effect_within_a_minute_with_empty_buckets():
    with liveness.open_hourly_network(5) as network:
        liveness.drain_buckets(network)
        promote_release(network, "first")
        network.advance_time(MAX_WAIT_S)
        with expect_known_bug():
            assert list_served_releases(network) == 5 * ["first"]


def test_round_that_needs_a_lagging_witness_closes_within_a_minute():
    with backlog.open_lagging_network() as (network, _, hosts):
        network.pause_clinics([node.name for node in hosts[:2]], 2 * backlog.BACKLOG_TIMEOUT_S)
        network.round_timeout_s = MAX_WAIT_S
        with expect_known_bug():
            network.run_round()


@pytest.mark.parametrize("stopped_host_count", [0, 1])
def test_takeover_beside_lagging_witnesses_takes_under_a_minute(stopped_host_count):
    with backlog.open_lagging_network() as (network, _, hosts):
        for node in (*hosts[:stopped_host_count], previous := find_active(network)):
            node.stop_process()
        with expect_known_bug():
            network.run_until(lambda: find_active(network) not in (None, previous), MAX_WAIT_S)


def test_three_clinics_with_empty_buckets_have_a_shared_step_in_the_round_after_a_takeover():
    with liveness.open_hourly_network(3) as network:
        liveness.restart_node(network, find_active(network))
        liveness.wait_for_clinics(network, MAX_WAIT_S)
        liveness.drain_buckets(network)
        state = network.get_context().state
        version = state.get_head(SHARED).number
        network.run_round()
        with expect_known_bug():
            assert state.get_head(SHARED).number == version + 1


def test_first_checkpoint_gets_its_third_copies_within_five_minutes_of_a_restart():
    with copies.open_hourly_schedule(0) as schedule:
        coordinator = copies.switch_to_hourly_rounds(schedule, round_count=1)
        schedule.call_coordinator(PauseRequested(True))
        schedule.advance_time(300)
        subjects = copies.call_service(schedule, coordinator, coordinator.service.list_under_replicated)
    with expect_known_bug():
        assert subjects == []
