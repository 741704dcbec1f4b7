from msgspec.structs import replace

from peermoe.protocol.control import MAX_STEP_COUNT, Head
from peermoe.serving.refresh import RefreshPlanner, choose_sources
from peermoe.serving.versions import UNCONFIRMED, VersionId
from peermoe.transport.endpoint import Peer

FILE_SIZE, STEP_SIZE = 20_000_000, 182_000


def create_head(expert, version):
    return Head(expert, expert, version, f"v{version}", (), f"v{version - 1}", f"step{version}", STEP_SIZE)


def create_planner(expert_count=64, min_version=0, window_bytes=1e9):
    version_ids = {expert: VersionId(expert, 0, "v0") for expert in range(expert_count)}
    planner = RefreshPlanner(dict.fromkeys(version_ids, FILE_SIZE), version_ids.get, window_bytes)
    planner.min_versions = dict.fromkeys(version_ids, min_version)
    for expert in version_ids:
        planner.mark_restored(expert)
    return planner, version_ids


def test_twelve_missed_rounds_are_fetched_as_steps_with_urgent_experts_first():
    planner, version_ids = create_planner()
    for version in range(1, 13):
        for expert in range(64):
            planner.handle_head(create_head(expert, version))
    finished = []
    while updates := planner.take_updates([40, 7], planner.stale):
        assert sum(update.size for update in updates) < 2 * FILE_SIZE
        for update in updates:
            assert [step.step_digest for step in update.steps] == [f"step{n}" for n in range(1, 13)]
            version_ids[update.head.expert] = VersionId(0, 12, "v12")
            planner.finish_update(update.head.expert, None)
            finished.append(update.head.expert)
    assert (finished[:2], len(finished), planner.stale) == ([40, 7], 64, {})


def test_whole_versions_are_fetched_a_few_at_a_time_once_the_steps_are_forgotten():
    planner, _ = create_planner()
    for version in range(1, MAX_STEP_COUNT + 2):
        for expert in range(64):
            planner.handle_head(create_head(expert, version))
    assert [update.steps for update in planner.take_updates([], planner.stale)] == [None, None]
    assert [update.head.expert for update in planner.take_updates([9], planner.stale)] == [9]


def test_only_missing_or_wrong_steps_lead_to_a_whole_download():
    planner, _ = create_planner(2)
    for expert in range(2):
        planner.handle_head(create_head(expert, 1))
    planner.take_updates([], planner.stale)
    planner.finish_update(0, "not_found")
    assert [update.steps for update in planner.take_updates([], planner.stale)] == [None]
    for _ in range(5):
        planner.finish_update(1, "peers_unreachable")
        assert planner.take_updates([], planner.stale) == []
        planner.retry_failed()
        assert [update.size for update in planner.take_updates([], planner.stale)] == [STEP_SIZE]


def test_nothing_below_the_min_version_or_a_known_head_counts():
    planner, version_ids = create_planner(1, min_version=5)
    assert planner.get_version(0) == -1
    assert not planner.handle_head(create_head(0, 4))
    assert planner.handle_head(create_head(0, 6))
    assert not planner.handle_head(create_head(0, 5))
    version_ids[0] = VersionId(0, UNCONFIRMED, "v6")
    assert planner.get_version(0) == -1
    assert [update.steps for update in planner.take_updates([], planner.stale)] == [()]


def test_cycle_of_steps_ends_in_a_whole_download():
    planner, _ = create_planner(1)
    planner.handle_head(replace(create_head(0, 2), parent_digest="v2"))
    assert [update.steps for update in planner.take_updates([], planner.stale)] == [None]


def test_routes_end_at_the_gateway_and_spread_over_the_fast_holders():
    home, top, gateway, *holders = (Peer(name, f"{name}:1") for name in "abcdef")
    head = replace(create_head(0, 1), holders=tuple(holders), fast_holder_count=2, gateway=gateway)
    assert choose_sources(head, (home, top), "x").relays == (home, top, gateway)
    assert choose_sources(head, (gateway, top), "x").relays == (gateway,)
    assert choose_sources(head, (top,), gateway.name).relays == ()
    orders = {"".join(peer.name for peer in choose_sources(head, (), name).holders) for name in "0123456789"}
    assert orders == {"def", "edf"}


def test_slow_link_advances_the_urgent_experts_together_two_steps_at_a_time():
    planner, version_ids = create_planner(window_bytes=3e6)
    for version in range(1, 13):
        for expert in range(64):
            planner.handle_head(create_head(expert, version))
    for version in range(2, 13, 2):
        assert planner.count_missing_steps(0) == 14 - version
        updates = planner.take_updates(range(8), ())
        assert [update.version_id for update in updates] == [(e, version, f"v{version}") for e in range(8)]
        for update in updates:
            version_ids[update.head.expert] = update.version_id
            planner.finish_update(update.head.expert, None)
    assert sum(update.size for update in planner.take_updates((), planner.stale)) < 3.5e6
