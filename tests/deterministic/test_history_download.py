"""A coordinator that has lost its disk downloads the history while few tokens are left."""

import contextlib

from tests.deterministic.failover import find_active
from tests.deterministic.floods import flood_with_deltas, save_valid_delta, submit_delta
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import (
    RESTART_TIMEOUT_S,
    open_hourly_network,
    wait_for_clinics,
)

CLINIC_COUNT, ROUND_COUNT, STALE_COUNT = 7, 30, 20


@contextlib.contextmanager
def open_network_with_stale_deltas(follows_flood):
    """Yield the network, its byte counter and the author."""
    with open_hourly_network(CLINIC_COUNT) as network:
        counter, active = ServerByteCounter(network), find_active(network)
        next(node for node in network.coordinators if node is not active).stop_process()
        clinic, stale_base = network.clinics["clinic-0"], network.get_context().state.get_head(0)
        # The history must exceed what the buckets hold.
        for _ in range(ROUND_COUNT if follows_flood else 2 * ROUND_COUNT):
            network.run_round()
            network.advance_time(1)
        if follows_flood:
            flood_with_deltas(network)
        network.advance_time(5)
        active.stop_process()
        active.start_process({})
        wait_for_clinics(network, 20)
        for seed in range(STALE_COUNT):
            submit_delta(clinic, 0, stale_base, seed)
        network.advance_time(60)
        assert not active.service.archive.has_history
        yield network, counter, clinic


def test_history_download_leaves_tokens_for_a_valid_delta_after_stale_ones():
    with open_network_with_stale_deltas(follows_flood=False) as (network, counter, clinic):
        assert save_valid_delta(network, clinic) == "saved"
        for _ in range(3):
            network.run_round()
            network.advance_time(10)
        assert find_active(network).service.archive.has_history
        network.run_until(lambda: not clinic.service.author.core.submissions, timeout_s=400)
        assert counter.max_share < 1


def test_valid_delta_follows_a_flood_a_disk_loss_and_stale_deltas_without_a_new_round():
    with open_network_with_stale_deltas(follows_flood=True) as (network, _, clinic):
        assert save_valid_delta(network, clinic, RESTART_TIMEOUT_S) == "saved"
