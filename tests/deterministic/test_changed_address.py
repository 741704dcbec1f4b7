"""A clinic that its peers cannot reach returns at another peer address."""

import pytest
from msgspec.structs import replace

from peermoe.data.links import Link
from tests.deterministic.hourly_network import open_network


# After the short downtime, the peers report the old address only once the clinic is back.
@pytest.mark.parametrize("downtime_s", [1.5, 30])
def test_peers_learn_the_new_address(downtime_s):
    with open_network(0, 8, 4, links=[Link(100, 100, True)] * 8) as network:
        fleet, node = network.get_context().fleet, network.clinics[network.list_roots()[0]]
        old_peer, images = fleet.members[node.name].peer, node.stop_process()
        network.advance_time(0.1)
        for other in network.clinics.values():
            if other is not node:
                other.process.run_function(other.service._open_connections, [old_peer])
        node.config = replace(node.config, listen_address=f"{node.name}:2")
        node.start_process(images, downtime_s)
        network.advance_time(downtime_s + 40)
        assert fleet.is_live(node.name)
        assert not any(fleet.unreachable_peers.values())
