from collections import Counter

from msgspec.structs import replace

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.placement import Placement
from peermoe.data.links import assign_links
from peermoe.ledger.state import create_state
from peermoe.protocol.control import Hello
from tests.ledger.builders import create_genesis


def create_empty_placement(fleet, encoding="int4"):
    """For 64 experts of 20 MB."""
    genesis = create_genesis(expert_count=64)
    spec = replace(
        genesis.model, expert_shapes={"input": (385, 10816), "output": (10816, 77)}, update_rank=16
    )
    return Placement(fleet, create_state(replace(genesis, model=spec)), UpdateCodec(spec, encoding))


def create_placement(clinic_count, profile="reference", encoding="int4"):
    fleet, spec = Fleet(0.0), create_genesis().model
    placement = create_empty_placement(fleet, encoding)
    for index, link in enumerate(assign_links(profile, clinic_count, seed=1)):
        hello = Hello(
            None, "host:1" if link.inbound else None, link.uplink_mbps, link.downlink_mbps, spec, True, []
        )
        fleet.connect_member(name := f"clinic-{index}", hello).is_live = True
        placement.add_peer(name)
    placement.start_round()
    return fleet, placement


def test_holders_are_live_inbound_peers_other_than_the_author_and_stay_the_same():
    fleet, placement = create_placement(200)
    first = {name: placement.rank_holders(name, 0) for name in fleet.members}
    for name, holders in first.items():
        assert len(set(holders)) == len(holders) >= 3
        assert all(holder.name != name and fleet.members[holder.name].peer for holder in holders)
    placement.start_round()
    assert {name: placement.rank_holders(name, 0) for name in fleet.members} == first
    lost, kept = placement.list_first_holders(0)
    fleet.members[lost].is_live = False
    assert all(holder.name != lost for name in fleet.members for holder in placement.rank_holders(name, 0))
    assert kept in placement.list_first_holders(0)


def test_load_follows_bandwidth():
    fleet, placement = create_placement(1000)
    for index, name in enumerate(fleet.members):
        for expert in range(8):
            placement.rank_holders(name, (index + expert) % 64)
    loads = Counter()
    for name, load in placement.loads.items():
        loads[fleet.members[name].uplink_mbps] = max(load, loads[fleet.members[name].uplink_mbps])
    assert loads[20] == 0
    assert loads[100] <= 1
    assert 4 <= loads[1000] <= 10


def test_low_rank_cohorts_upload_to_their_roots_and_spares_are_idle_peers():
    fleet, placement = create_placement(1000, encoding="lowrank")
    holders = {lineage: set() for lineage in range(64)}
    for index, name in enumerate(fleet.members):
        for lineage in ((index + offset) % 64 for offset in range(8)):
            holders[lineage].add(placement.rank_holders(name, lineage)[0].name)
    roots = {lineage: placement.choose_roots(lineage, []) for lineage in holders}
    assert all(len(roots[lineage]) == 3 and holders[lineage] == set(roots[lineage][:2]) for lineage in roots)
    assert {fleet.members[name].uplink_mbps for names in holders.values() for name in names} == {1000}
    assert max(placement.loads.values()) == 2
    assert {placement.loads[names[2]] for names in roots.values()} == {0.5}
    placement.start_round()
    assert {lineage: placement.choose_roots(lineage, []) for lineage in holders} == roots


def test_too_few_reachable_peers_give_fewer_holders():
    fleet, placement = create_placement(5)
    for name in ("clinic-2", "clinic-3"):
        fleet.members[name].is_live = False
    fleet.record_problem(fleet.members["clinic-4"], 1, "disk_full", "no space")
    assert [peer.name for peer in placement.rank_holders("clinic-0", 0)] == ["clinic-1"]


def test_an_overloaded_holder_gives_up_groups_one_at_a_time():
    fleet, placement = create_placement(200, encoding="lowrank")
    hospitals = [member for member in fleet.members.values() if member.uplink_mbps == 1000]
    for member in fleet.members.values():
        member.is_live = member in hospitals[:2]
    for lineage in range(20):
        placement.rank_holders("author", lineage)
    before = [set(placement.list_first_holders(lineage)) for lineage in range(20)]
    for member in hospitals[2:]:
        member.is_live = True
        placement.add_peer(member.name)
    placement.start_round()
    assert all(holders & set(placement.list_first_holders(lineage)) for lineage, holders in enumerate(before))
    placement.start_round()
    assert max(placement.loads.values()) < 3


def test_a_cohort_that_turns_out_large_moves_to_fast_holders():
    fleet, placement = create_placement(400, encoding="lowrank")
    names = list(fleet.members)
    for _ in range(3):
        for lineage in range(64):
            for name in names[: 125 if lineage == 63 else 45]:
                placement.rank_holders(name, lineage)
        placement.start_round()
    assert [fleet.members[name].uplink_mbps for name in placement.list_first_holders(63)] == [1000, 1000]
