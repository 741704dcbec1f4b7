"""A promotion takes effect although requests have used up the byte allowance, and stays within it."""

from peermoe.coordinator.core.events import PromotionRequested, ReleaseRequested
from tests.deterministic.failover import find_active
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter
from tests.deterministic.test_allowance_liveness import open_hourly_network, spend_request_tokens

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
        spend_request_tokens(network)
        for name in ("first", "second", "third"):
            promote_release(network, name)
            assert list_served_releases(network) == CLINIC_COUNT * [name]
        assert counter.max_byte_count < CLINIC_COUNT * CLINIC_ALLOWANCE_BYTES


def test_empty_bucket_admits_one_promotion_and_the_last_one_after_a_refill():
    with open_hourly_network(CLINIC_COUNT) as network:
        ServerByteCounter(network)
        spend_request_tokens(network)
        active = find_active(network)
        network.world.count_bytes([active.name], active.service._get_bucket().get_limits().spare_bytes)
        for name in ("first", "second", "third"):
            promote_release(network, name)
            assert list_served_releases(network) == CLINIC_COUNT * ["first"]
        network.run_round()
        network.advance_time(10)
        assert list_served_releases(network) == CLINIC_COUNT * ["third"]
