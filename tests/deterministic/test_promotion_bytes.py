"""A promotion takes effect although requests have used up the byte allowance, and stays within it."""

from peermoe.coordinator.core.events import PromotionRequested, ReleaseRequested
from tests.deterministic.failover import find_active
from tests.deterministic.floods import flood_with_deltas
from tests.deterministic.restart_loops import ServerByteCounter
from tests.deterministic.test_allowance_liveness import (
    EMPTY_BUCKETS_TIMEOUT_S,
    drain_buckets,
    open_hourly_network,
)

CLINIC_COUNT = 5


def promote_release(network, name):
    active = find_active(network)
    for event in (ReleaseRequested(name), PromotionRequested(name, ())):
        active.process.run_function(active.service.get_core().send_event, event)
    network.advance_time(10)


def list_served_releases(network):
    models = (node.service.approved.served for node in network.clinics.values())
    return [model and model.promotion.release for model in models]


def test_clinics_without_tokens_serve_each_promotion():
    with open_hourly_network(CLINIC_COUNT) as network:
        counter = ServerByteCounter(network)
        flood_with_deltas(network)
        for name in ("first", "second", "third"):
            promote_release(network, name)
            assert list_served_releases(network) == CLINIC_COUNT * [name]
        assert counter.max_share < 1


def test_last_promotion_takes_effect_with_empty_buckets_and_without_a_new_round():
    with open_hourly_network(CLINIC_COUNT) as network:
        counter = ServerByteCounter(network)
        drain_buckets(network)
        for name in ("first", "second", "third"):
            promote_release(network, name)
        network.run_until(
            lambda: list_served_releases(network) == CLINIC_COUNT * ["third"], EMPTY_BUCKETS_TIMEOUT_S
        )
        assert counter.max_share < 1
