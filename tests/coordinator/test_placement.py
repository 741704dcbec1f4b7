import random
from collections import Counter

from msgspec.structs import replace

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.placement import Placement
from peermoe.coordinator.core.stragglers import update_speeds
from peermoe.data.links import assign_links
from peermoe.ledger.state import create_state
from peermoe.model.protocol import Rank
from peermoe.protocol.control import Health, Hello
from tests.ledger.builders import create_genesis

RANK_OF_32_KB = 35


def create_fleet():
    return Fleet(Outbox(create_state(create_genesis())), now=0)


def create_empty_placement(fleet, encoding="int4", rank=192):
    """For 64 experts of 20 MB."""
    genesis = create_genesis(expert_count=64)
    spec = replace(
        genesis.model,
        expert_shapes={"input": (385, 10816), "output": (10816, 77)},
        ranks=({"input": Rank(1, rank), "output": Rank(0, rank)},),
    )
    return Placement(fleet, create_state(replace(genesis, model=spec)), UpdateCodec(spec, encoding))


def create_placement(clinic_count, profile="reference", encoding="int4", rank=192):
    fleet, spec = create_fleet(), create_genesis().model
    placement = create_empty_placement(fleet, encoding, rank)
    for index, link in enumerate(assign_links(profile, clinic_count, seed=1)):
        hello = Hello(
            None, "host:1" if link.inbound else None, link.uplink_mbps, link.downlink_mbps, spec, True, []
        )
        fleet.connect_member(name := f"clinic-{index}", hello).is_live = True
        placement.add_peer(name)
    placement.rebalance_groups()
    return fleet, placement


def test_holders_are_live_inbound_peers_other_than_the_author_and_stay_the_same():
    fleet, placement = create_placement(200)
    first = {name: placement.rank_holders(name, 0) for name in fleet.members}
    for name, holders in first.items():
        assert len(set(holders)) == len(holders) >= 3
        assert all(holder.name != name and fleet.members[holder.name].peer for holder in holders)
    placement.rebalance_groups()
    assert {name: placement.rank_holders(name, 0) for name in fleet.members} == first
    lost, *kept = placement.list_first_holders(0)
    fleet.members[lost].is_live = False
    assert all(holder.name != lost for name in fleet.members for holder in placement.rank_holders(name, 0))
    assert kept == placement.list_first_holders(0)[:2]


def test_groups_of_an_expert_with_larger_contributions_are_smaller():
    fleet, _ = create_placement(200)
    genesis = replace(create_genesis(), encoding="lowrank")
    ranks = ({"weight": Rank(0, 200)}, {"weight": Rank(0, 20)})
    spec = replace(genesis.model, expert_shapes={"weight": (1000, 1000)}, ranks=ranks)
    placement = Placement(fleet, create_state(replace(genesis, model=spec)), UpdateCodec(spec, "lowrank"))
    for name in fleet.members:
        placement.add_peer(name)
    placement.rebalance_groups()
    for name in fleet.members:
        placement.rank_holders(name, 0)
        placement.rank_holders(name, 1)
    assert [len(groups) for _, groups in placement.iterate_candidates()] == [5, 2]


def test_groups_of_large_contributions_have_two_fast_holders_and_one_that_only_receives():
    fleet, _ = create_placement(1000)
    genesis = replace(create_genesis(expert_count=64, masking=True), encoding="lowrank")
    ranks = ({"weight": Rank(0, 328)}, {"weight": Rank(0, 20)})
    spec = replace(genesis.model, expert_shapes={"weight": (5000, 1000)}, ranks=ranks)
    placement = Placement(fleet, create_state(replace(genesis, model=spec)), UpdateCodec(spec, "lowrank"))
    for name in fleet.members:
        placement.add_peer(name)
    for _ in range(4):
        placement.rebalance_groups()
        holder_lists = [placement.rank_holders(name, 0)[:3] for name in fleet.members]
    first_rates = Counter(fleet.members[holders[0].name].uplink_mbps for holders in holder_lists)
    assert first_rates[1000] >= 0.97 * len(holder_lists)
    counts = Counter(placement.list_loaded_peers(includes_substitutes=False))
    assert set(counts.values()) == {1}
    assert {fleet.members[name].uplink_mbps for name in counts} == {100, 1000}


def test_slow_peer_holds_no_group_that_the_median_peer_can_forward():
    fleet, _ = create_placement(1000)
    genesis = replace(create_genesis(expert_count=190, masking=True), encoding="lowrank")
    spec = replace(genesis.model, expert_shapes={"weight": (1000, 1000)}, ranks=({"weight": Rank(0, 19)},))
    placement = Placement(fleet, create_state(replace(genesis, model=spec)), UpdateCodec(spec, "lowrank"))
    for name in fleet.members:
        placement.add_peer(name)
    lineages = {
        name: {expert: expert for expert in (0, *(1 + (6 * index + offset) % 189 for offset in range(6)))}
        for index, name in enumerate(fleet.members)
    }
    for _ in range(4):
        placement.rebalance_groups()
        placement.assign_holders(lineages)
    holders = placement.list_loaded_peers(includes_substitutes=False)
    assert {fleet.members[name].uplink_mbps for name in holders} == {100, 1000}


def test_load_follows_bandwidth():
    fleet, placement = create_placement(1000)
    for index, name in enumerate(fleet.members):
        for expert in range(8):
            placement.rank_holders(name, (index + expert) % 64)
    loads = Counter()
    for name, load in Counter(placement.list_loaded_peers(includes_substitutes=False)).items():
        loads[fleet.members[name].uplink_mbps] = max(load, loads[fleet.members[name].uplink_mbps])
    assert loads[20] == 0
    assert loads[100] <= 1
    assert 4 <= loads[1000] <= 10


def test_low_rank_cohorts_upload_to_their_roots_which_stay_the_same():
    fleet, placement = create_placement(1000, encoding="lowrank")
    holders = {lineage: set() for lineage in range(64)}
    for index, name in enumerate(fleet.members):
        for lineage in ((index + offset) % 64 for offset in range(8)):
            holders[lineage].add(placement.rank_holders(name, lineage)[0].name)
    roots = {lineage: placement.list_first_holders(lineage) for lineage in holders}
    assert all(len(roots[lineage]) == 3 and holders[lineage] == set(roots[lineage]) for lineage in roots)
    assert {fleet.members[name].uplink_mbps for names in holders.values() for name in names} == {1000}
    assert max(Counter(name for names in roots.values() for name in names).values()) <= 2
    placement.rebalance_groups()
    assert {lineage: placement.list_first_holders(lineage) for lineage in holders} == roots


def test_a_clinic_that_trains_long_loses_its_groups_and_noise_moves_none():
    fleet, placement = create_placement(200, encoding="lowrank")
    generator = random.Random(0)

    def run_rounds(count, long_name=None):
        for _ in range(count):
            for index, name in enumerate(fleet.members):
                placement.rank_holders(name, index % 8)
            times_s = {
                member: 1.3 if name == long_name else generator.uniform(0.2, 0.7)
                for name, member in fleet.members.items()
            }
            update_speeds(1, times_s, [], 3.0)
            placement.rebalance_groups()
        return [name for lineage in range(8) for name in placement.list_first_holders(lineage)]

    holders = run_rounds(4)
    assert run_rounds(10) == holders
    assert holders[0] not in run_rounds(2, holders[0])
    assert not fleet.members[holders[0]].is_slow


def test_merges_of_small_contributions_are_spread_beyond_the_fastest_links():
    fleet, placement = create_placement(200, encoding="lowrank", rank=RANK_OF_32_KB)
    for lineage_count in (1, 64, 64, 64):
        for lineage in range(lineage_count):
            for name in list(fleet.members)[: 190 if lineage == 0 else 8 + 200 // (lineage + 1)]:
                placement.rank_holders(name, lineage)
        placement.rebalance_groups()
    counts = Counter(name for lineage in range(64) for name in placement.list_first_holders(lineage))
    assert max(counts.values()) <= 4
    assert max(counts[name] for name in placement.list_first_holders(0)) <= 3


def test_a_large_fleet_converges_to_one_group_a_peer_and_none_on_a_witness():
    fleet, placement = create_placement(1000, encoding="lowrank", rank=RANK_OF_32_KB)

    def run_rounds(count):
        for _ in range(count):
            for lineage in range(64):
                for name in list(fleet.members)[: 40 + 900 // (lineage + 1)]:
                    placement.rank_holders(name, lineage)
            placement.rebalance_groups()
        return [
            name for _, groups in placement.iterate_candidates() for group in groups for name in group[:3]
        ]

    witness = run_rounds(1)[0]
    fleet.members[witness].health = Health("", witness="witness")
    holders = run_rounds(5)
    assert witness not in holders
    assert len(set(holders)) >= 0.95 * len(holders)
    assert run_rounds(3) == holders


def test_a_peer_stays_a_candidate_when_it_reports_a_witness():
    fleet, placement = create_placement(5)
    for member in fleet.members.values():
        member.health = Health("", witness=f"witness-{member.name}")
    assert len(placement.list_first_holders(0)) == 3


def test_too_few_reachable_peers_give_fewer_holders():
    fleet, placement = create_placement(5)
    for name in ("clinic-2", "clinic-3"):
        fleet.members[name].is_live = False
    fleet.record_problem(fleet.members["clinic-4"], 1, "disk_full", "no space")
    assert [peer.name for peer in placement.rank_holders("clinic-0", 0)] == ["clinic-1"]


def test_an_overloaded_holder_loses_groups_one_at_a_time():
    fleet, placement = create_placement(200, encoding="lowrank")
    hospitals = [member for member in fleet.members.values() if member.uplink_mbps == 1000]
    for member in fleet.members.values():
        member.is_live = member in hospitals[:2]
    for lineage in range(20):
        placement.rank_holders("author", lineage)
    groups = [set(placement.list_first_holders(lineage)) for lineage in range(20)]
    for member in hospitals[2:]:
        member.is_live = True
        placement.add_peer(member.name)
    for _ in range(2):
        placement.rebalance_groups()
        previous, groups = groups, [set(placement.list_first_holders(lineage)) for lineage in range(20)]
        assert all(len(old - new) <= 1 for old, new in zip(previous, groups, strict=True))
    counts = Counter(name for holders in groups for name in holders)
    assert max(counts.values()) <= 5
    # Any two roots commit, so two of each lineage's must have no more than an even share of the groups.
    mean_count = counts.total() / len(hospitals)
    assert all(sum(counts[name] <= mean_count for name in holders) >= 2 for holders in groups)


def test_a_cohort_that_is_larger_than_estimated_moves_to_fast_holders():
    fleet, placement = create_placement(400, encoding="lowrank")
    names = list(fleet.members)
    for _ in range(3):
        for lineage in range(64):
            for name in names[: 125 if lineage == 63 else 45]:
                placement.rank_holders(name, lineage)
        placement.rebalance_groups()
    assert [fleet.members[name].uplink_mbps for name in placement.list_first_holders(63)] == [1000] * 3
