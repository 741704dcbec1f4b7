"""A rollback makes no peer store initial weights that every clinic can compute."""

from peermoe.coordinator.core.events import ReleaseRequested
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_rollback_holders import request_rollback


def test_rollback_stores_no_seeded_initial_weights():
    options = {"expert_count": 32, "used_expert_count": 2, "experts_per_round": 1}
    settings = ModelSettings(model="synthetic", expert_bytes=280, options=options)
    with open_network(0, 5, 4, settings=settings) as network:
        node, context = find_active(network), network.get_context()
        node.process.run_function(node.service.get_core().send_event, ReleaseRequested("reviewed"))
        expert = next(expert for expert in range(32) if not context.state.get_head(expert).number)
        digest = context.state.genesis.initial_digests[expert]
        assert not context.holdings.find_digest_holders(expert, digest)
        assert request_rollback(network) is None
        holders = context.holdings.find_digest_holders(expert, digest)
    assert not holders
