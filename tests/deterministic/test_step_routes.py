"""A step is pushed to its authors even if the previous head's holders do not compute it."""

from peermoe.blobs.step_feed import compute_topic
from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.hourly_network import open_network


def test_step_is_pushed_to_every_author_after_its_roots_have_paused():
    options = {"expert_count": 1, "used_expert_count": 1, "experts_per_round": 1}
    settings = ModelSettings(model="synthetic", expert_bytes=280, options=options)
    links = [*32 * [Link(100, 100, True)], *32 * [Link(100, 100, False)]]
    with open_network(0, len(links), links=links, settings=settings) as network:
        context = network.get_context()
        paused_names = network.pause_clinics(context.state.get_head(0).holders, 60)
        network.advance_time(20)
        topic = compute_topic(context.step_key, 0)
        network.run_round()
        assert set(context.state.get_head(0).holders).isdisjoint(paused_names)
        for name in network.list_plain_clinics():
            # An empty name replaces the publisher's when its push arrives.
            assert network.clinics[name].service.step_feed._publishers[topic] == ""
