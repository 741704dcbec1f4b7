"""The byte allowance's scenarios, with a minute for each wait that their own tests allow more."""

import pytest

from tests.deterministic import test_allowance_liveness as liveness
from tests.deterministic import test_history_download as history
from tests.deterministic import test_ledger_backlog as backlog
from tests.deterministic.failover import find_active
from tests.deterministic.test_promotion_bytes import list_served_releases, promote_release
from tests.support.known_bugs import expect_known_bug, mark_known_bug

MAX_WAIT_S = 60
# The waits depend on the size of a handshake, and so on the version of OpenSSL.
pytestmark = [
    mark_known_bug("A small network needs minutes after its tokens run out", is_intermittent=True),
    pytest.mark.exhaustive,
]


@pytest.fixture
def limit_reconnections(monkeypatch):
    """Return a function that shortens the timeout of every `wait_for_clinics`."""
    wait_for_clinics = liveness.wait_for_clinics

    def set_limit(limit_s=MAX_WAIT_S):
        def wait_within_limit(network, timeout_s):
            with expect_known_bug():
                wait_for_clinics(network, min(timeout_s, limit_s))

        for module in (liveness, history):
            monkeypatch.setattr(module, "wait_for_clinics", wait_within_limit)

    return set_limit


@pytest.mark.parametrize(
    ("run_scenario", "arguments", "limit_s"),
    [
        (liveness.test_clinics_reconnect_after_restarts_that_follow_a_flood_of_requests, (), MAX_WAIT_S),
        (liveness.test_clinics_reconnect_once_a_restart_loop_of_the_coordinators_ends, (), MAX_WAIT_S),
        (liveness.test_clinics_reconnect_after_a_restart_loop_with_uneven_uptimes, (), MAX_WAIT_S),
        (
            liveness.test_clinics_of_a_small_network_reconnect_after_many_restarts_in_one_round,
            (5,),
            MAX_WAIT_S,
        ),
        (
            history.test_valid_delta_follows_a_flood_a_disk_loss_and_stale_deltas_without_a_new_round,
            (),
            MAX_WAIT_S,
        ),
        *(
            (
                liveness.test_clinics_reconnect_after_a_slow_restart_loop,
                (uptimes_s,),
                1.5 * max(uptimes_s) + MAX_WAIT_S,
            )
            for uptimes_s in [[30], [60], [5, 45, 25]]
        ),
    ],
)
def test_clinics_reconnect_in_time(limit_reconnections, run_scenario, arguments, limit_s):
    limit_reconnections(limit_s)
    run_scenario(*arguments)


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
