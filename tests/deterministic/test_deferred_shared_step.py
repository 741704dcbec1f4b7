"""A large sample's shared updates reach the coordinator only after the experts' merges."""

from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.protocol import SHARED
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def test_shared_updates_wait_for_the_merges_and_enter_the_same_round():
    options = {"expert_count": 2, "shared_sample_size": 65}
    settings = ModelSettings(model="synthetic", expert_bytes=280, options=options)
    with open_network(0, 65, shared_length=500, settings=settings) as network:
        service, state, phases = find_active(network).service, network.get_context().state, set()
        version = state.get_head(SHARED).number

        def record_phase():
            if any(item._inflows.flows for item in service.endpoint.connections):
                phases.add(service.get_core().view.get_progress().phase)

        network.inject_faults = record_phase
        assert network.run_round().inclusion == 1
    assert phases == {"serving"}
    assert state.get_head(SHARED).number == version + 1
