"""The choice of holders as peers connect and groups form."""

from collections import Counter

import pytest

from peermoe.coordinator.core.fleet import Member
from peermoe.model.protocol import SHARED
from peermoe.transport.endpoint import Peer
from tests.coordinator.test_placement import create_empty_placement, create_fleet


@pytest.mark.parametrize(("later_mbps", "expected_prefix"), [(1000, "later"), (25, "first")])
def test_only_much_faster_peers_replace_the_first_holders(later_mbps, expected_prefix):
    fleet = create_fleet()
    placement = create_empty_placement(fleet)
    for prefix, mbps in (("first", 20), ("later", later_mbps)):
        for name in (f"{prefix}-{index}" for index in range(4)):
            fleet.members[name] = Member(name, Peer(name, f"{name}:1"), mbps, mbps, is_live=True)
            fleet.inbound_names.add(name)
            placement.add_peer(name)
            placement.join_group(name, SHARED)
        assert all(name.startswith("first") for name in placement.list_first_holders(SHARED))
    for _ in range(2):
        placement.rebalance_groups()
    assert [name.partition("-")[0] for name in placement.list_first_holders(SHARED)] == [expected_prefix] * 2


def test_no_pair_of_holders_shares_most_of_its_groups():
    fleet = create_fleet()
    placement = create_empty_placement(fleet)
    for name in (f"clinic-{index:04d}" for index in range(100)):
        fleet.members[name] = Member(name, Peer(name, f"{name}:1"), 1000, 1000, is_live=True)
        placement.add_peer(name)
    pair_counts = Counter(
        frozenset(peer.name for peer in placement.rank_holders(f"author-{index}", 0)[:2])
        for index in range(400 * 24)
    )
    assert set(Counter(placement.list_loaded_peers(includes_substitutes=False)).values()) <= {7, 8, 9}
    assert max(pair_counts.values()) <= 3 * 24
