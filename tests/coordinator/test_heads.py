"""Which heads and download paths the coordinator sends."""

from collections import Counter

import pytest

from peermoe.coordinator.core.context import Context
from peermoe.data.links import assign_links
from peermoe.ledger.records import ClinicJoined, VersionCommitted
from peermoe.ledger.state import create_state
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import Heads, Hello, MergesPending, Relays
from peermoe.serving.updates import choose_sources
from tests.ledger.builders import create_digest, create_genesis


def create_context(clinic_count, profile="reference"):
    context = Context(create_state(genesis := create_genesis()), 0.0)
    for index, link in enumerate(assign_links(profile, clinic_count, seed=1)):
        address = "host:1" if link.inbound else None
        hello = Hello(None, address, link.uplink_mbps, link.downlink_mbps, genesis.model, True, [])
        context.fleet.connect_member(name := f"clinic-{index}", hello).is_live = True
        context.outbox.append_record(ClinicJoined(clinic=name, key=name))
    return context


def take_messages(context, message_type, elapsed_s=0.0):
    context.fleet.now += elapsed_s
    context.heads.flush_heads()
    messages = context.outbox.take_output().messages
    return {name: m for name, batch in messages.items() for m in batch if isinstance(m, message_type)}


def commit_version(context, expert, holders=("clinic-0", "clinic-1")):
    """Only the shared parts can change without contributions; an expert gets an empty version."""
    parent = context.state.get_head(expert)
    number = parent.number + 1
    record = VersionCommitted(
        expert=expert,
        lineage=expert,
        version=number,
        parent_version=parent.number,
        digest=create_digest(number) if expert == SHARED else parent.digest,
        step_digest=create_digest(-number),
        round=0,
        holders=holders,
    )
    context.outbox.append_record(record)
    context.heads.publish_head(expert)


@pytest.mark.parametrize("profile", ["reference", "firewalled"])
@pytest.mark.parametrize("clinic_count", [30, 1200, 7000])
def test_paths_are_short_and_use_fast_relays_evenly(clinic_count, profile):
    context = create_context(clinic_count, profile)
    messages, members = take_messages(context, Relays), context.fleet.members
    assert messages.keys() == members.keys()
    for message in messages.values():
        assert message.is_relay or message.path
        assert len(message.path) <= 2
        if message.path:
            relay = messages[message.path[0].name]
            assert (relay.path, relay.is_relay) == (message.path[1:], True)
            assert message.backup != message.path[0]
            assert messages[message.backup.name] == Relays((), True)
    assert sum(not message.path for message in messages.values()) <= 128
    loads = Counter(message.path[0].name for message in messages.values() if message.path)
    assert max(load / members[name].uplink_mbps for name, load in loads.items()) <= 16 / 1000


def test_only_the_clinics_of_an_absent_relay_move():
    context = create_context(1000)
    before = take_messages(context, Relays)
    relay = min(context.heads.tree.relays)
    orphans = {name for name, message in before.items() if relay in [peer.name for peer in message.path]}
    context.fleet.members[relay].is_live = False
    moved = take_messages(context, Relays, 1.0)
    assert orphans
    assert {name for name in moved if moved[name].path != before[name].path} == orphans | {relay}
    assert all(before[name].backup.name == relay for name in moved.keys() - orphans - {relay})
    assert all(moved[name].path[0] == before[name].backup for name in orphans)
    assert all(message.path[0].name != relay for message in moved.values())
    context.heads.tree.rebuild_tree()
    assert take_messages(context, Relays) == {}


def test_followers_get_a_head_at_once_and_all_others_in_one_later_frame():
    context = create_context(100)
    context.heads.follow_experts(context.fleet.members["clinic-5"], {1})
    commit_version(context, 0)
    assert take_messages(context, Heads) == {}
    commit_version(context, 1)
    (message,) = take_messages(context, Heads).values()
    assert [head.expert for head in message.heads] == [0, 1]
    assert take_messages(context, Heads, 1.0) == dict.fromkeys(
        context.fleet.members.keys() - {"clinic-5"}, message
    )


@pytest.mark.parametrize(("step_size", "is_sent_early"), [(6_000, False), (60_000, True)])
def test_follower_that_awaits_a_merge_gets_only_a_large_step_early(step_size, is_sent_early):
    context = create_context(1000)
    context.heads.follow_experts(context.fleet.members["clinic-5"], {0, 1})
    context.heads._get_step_size = lambda _: step_size

    def is_sent(filter_merged):
        context.fleet.now += 0.6
        context.heads.flush_heads(filter_merged, is_merging=True)
        return Heads in map(type, context.outbox.take_output().messages.get("clinic-5", ()))

    commit_version(context, 1)
    assert is_sent(lambda _: set()) == is_sent_early
    assert is_sent(set) != is_sent_early


@pytest.mark.parametrize("has_last_head", [True, False])
def test_follower_learns_whether_further_merges_are_pending(has_last_head):
    context = create_context(1000)
    context.heads.follow_experts(context.fleet.members["clinic-5"], {0, 1})

    def list_messages(awaiting_names):
        context.fleet.now += 0.6
        context.heads.flush_heads(lambda names: names - awaiting_names, is_merging=True)
        messages = context.outbox.take_output().messages.get("clinic-5", ())
        return [Heads if type(item) is Heads else item for item in messages if type(item) is not Relays]

    commit_version(context, 1)
    assert list_messages({"clinic-5"}) == [MergesPending(True), Heads]
    commit_version(context, 1)
    assert list_messages({"clinic-5"}) == [Heads]
    if has_last_head:
        commit_version(context, 0)
    assert list_messages(set()) == [*[Heads] * has_last_head, MergesPending(False)]
    assert list_messages(set()) == []


def test_long_backlog_reaches_a_follower_only_after_the_last_merge_and_without_repeats():
    context = create_context(1000)
    context.heads.follow_experts(context.fleet.members["clinic-5"], {1})

    def take_versions(elapsed_s, is_merging):
        context.fleet.now += elapsed_s
        context.heads.flush_heads(is_merging=is_merging)
        messages = context.outbox.take_output().messages.get("clinic-5", ())
        return [
            (head.expert, head.version) for item in messages if type(item) is Heads for head in item.heads
        ]

    for expert in [0] * 40 + [1]:
        commit_version(context, expert)
    assert take_versions(1.1, True) == [(1, 1)]
    commit_version(context, 1)
    assert take_versions(0.1, False) == [(1, 2)]
    assert take_versions(0.0, False) == [(0, version) for version in range(1, 41)]


def test_slow_downlink_gets_unfollowed_heads_during_the_merges_unless_it_uploads():
    context = create_context(1000)
    slow_names = {name for name, member in context.fleet.members.items() if member.downlink_mbps == 25}
    uploading_name = min(slow_names)

    def list_recipients(elapsed_s):
        context.fleet.now += elapsed_s
        context.heads.flush_heads(is_merging=True, filter_saved=lambda names: names - {uploading_name})
        messages = context.outbox.take_output().messages
        return {name for name, batch in messages.items() if Heads in map(type, batch)}

    context.heads._get_step_size = lambda _: 60_000
    for _ in range(10):
        commit_version(context, 0)
    assert list_recipients(0.3) == set()
    commit_version(context, 0)
    assert list_recipients(0.1) == set()
    assert list_recipients(0.2) == slow_names - {uploading_name}
    assert list_recipients(0.3) == set()


def test_follower_in_a_large_fleet_gets_only_its_own_head_during_the_merges():
    context = create_context(1000)
    context.heads.follow_experts(context.fleet.members["clinic-5"], {1})
    take_messages(context, Heads, 2.0)
    commit_version(context, 0)
    commit_version(context, 1)
    context.heads.flush_heads(is_merging=True)
    messages = context.outbox.take_output().messages["clinic-5"]
    assert [head.expert for item in messages if type(item) is Heads for head in item.heads] == [1]


def test_returning_clinic_gets_the_steps_of_twelve_merges_and_a_new_process_every_head():
    context = create_context(5)
    for _ in range(20):
        commit_version(context, SHARED)
    take_messages(context, Heads)
    known_versions = dict.fromkeys(context.state.versions, 0) | {SHARED: 8}
    context.heads.start_session("clinic-2", known_versions, is_new_process=False)
    context.heads.start_session("clinic-3", known_versions | {SHARED: 1}, is_new_process=True)
    messages = take_messages(context, Heads)
    (head,) = messages["clinic-2"].heads
    assert [step.digest for step in head.list_steps()] == [create_digest(n) for n in range(9, 21)]
    assert {head.expert for head in messages["clinic-3"].heads} == known_versions.keys()
    assert not any(head.missed_steps for head in messages["clinic-3"].heads)


def test_fastest_holder_comes_first_and_slow_holders_get_a_gateway():
    context = create_context(200)
    take_messages(context, Relays)
    inbound = [member for member in context.fleet.members.values() if member.peer]
    slow, medium, fast = (next(m.name for m in inbound if m.uplink_mbps == rate) for rate in (20, 100, 1000))
    context.heads.tree.estimate_step_size = lambda _: 50_000
    assert context.heads.tree.choose_gateways(1, 100) == ()
    context.heads.tree.estimate_step_size = lambda _: 150_000
    commit_version(context, 0, (slow, fast))
    commit_version(context, 1, (slow, medium))
    direct, indirect = take_messages(context, Heads, 1.0)[slow].heads
    assert (direct.holders[0].name, direct.fast_holder_count, direct.gateways) == (fast, 1, ())
    assert indirect.holders[0].name == medium
    (gateway,) = indirect.gateways
    assert context.fleet.members[gateway.name].uplink_mbps == 1000

    commit_version(context, 1, (slow, medium))
    assert take_messages(context, Heads).keys() == {gateway.name}


def test_large_step_of_fast_holders_reaches_the_relays_through_several_gateways():
    context = create_context(1000)
    take_messages(context, Relays)
    tree = context.heads.tree
    tree.estimate_step_size = lambda expert: 670_000 if expert == 0 else 60_000
    assert tree.choose_gateways(1, 1000) == ()
    hospitals = [member.name for member in context.fleet.members.values() if member.uplink_mbps == 1000]
    commit_version(context, 0, tuple(hospitals[:2]))
    head = context.heads.describe_head(0)
    routes = (choose_sources(head, (), name).relays for name in tree.list_top_relays())
    loads = Counter(route[0] for route in routes if route)
    assert loads.keys() == set(head.gateways)
    assert len(loads) <= 12
    assert max(loads.values()) <= 20


def test_relay_that_requests_a_head_again_gets_other_relays_as_sources():
    context = create_context(200)
    take_messages(context, Relays)
    relay, absent_relay, *other_relays = sorted(context.heads.tree.relays)
    members = context.fleet.members
    clinic, *holders = [n for n in members if members[n].peer and n not in context.heads.tree.relays][:3]
    commit_version(context, 0, tuple(holders))
    take_messages(context, Heads, 1.0)
    for name in (*holders, absent_relay):
        members[name].is_live = False

    def request_sources(name):
        context.heads.repeat_heads(name, [0])
        (head,) = take_messages(context, Heads)[name].heads
        return [peer.name for peer in head.holders]

    assert set(request_sources(clinic)) == set(holders)
    responses = [request_sources(relay) for _ in range(8)]
    assert all(set(names[:2]) == set(holders) and len(names) == 5 for names in responses)
    assert {name for names in responses for name in names[2:]} == set(other_relays)
