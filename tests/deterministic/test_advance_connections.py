"""Authors learn of a new holder between rounds, so that no round waits for the handshakes."""

from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.hourly_network import open_network


def test_authors_connect_to_a_new_holder_before_the_next_round():
    options = {"expert_count": 1, "used_expert_count": 1, "experts_per_round": 1}
    settings = ModelSettings(model="synthetic", expert_bytes=256_000, masking=True, options=options)
    links = [*6 * [Link(100, 100, True)], *10 * [Link(100, 100, False)]]
    with open_network(0, len(links), links=links, settings=settings) as network:
        authors = network.list_plain_clinics()

        def list_connected_peers(author):
            return {item.identity.name for item in network.clinics[author].service.endpoint.connections}

        # The rebalancing after the round replaces it.
        slow_name = network.list_roots()[0]
        previous = set(network.list_roots())
        network.get_context().fleet.members[slow_name].uplink_mbps = 0.1
        network.run_round()
        network.advance_time(10)
        (new_name,) = set(network.list_roots()) - previous
        members, number = network.get_context().fleet.members, network.get_context().state.round_number
        for author in authors:
            assignment = members[author].assignment
            names = [peer.name for peer in assignment.holders[0]]
            assert assignment.round == number + 1 and new_name in names[:3]
            # The first holder forwards the other copies.
            assert set(names[:2]) <= list_connected_peers(author)
