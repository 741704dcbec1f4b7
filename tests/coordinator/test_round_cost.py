"""The frames, probes and reads that a round of a large fleet costs the coordinator."""

import itertools
from types import SimpleNamespace
from unittest import mock

import pytest

from peermoe.blobs.store import Pin
from peermoe.clinic.report_delay import ReportDelay
from peermoe.config import RoundConfig
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.core import events
from peermoe.coordinator.core.replicas import ReplicaIndex
from peermoe.coordinator.monitor import Monitor
from peermoe.ledger.log import BatchLog
from peermoe.ledger.records import ContributionSaved
from peermoe.masking.shares import get_key_hint
from peermoe.matching.protocol import MatchReport
from peermoe.protocol import control
from peermoe.runtime.tasks import TaskOwner
from tests.coordinator.test_archive import GENESIS, SAVE, SAVE_BATCH
from tests.coordinator.test_batches import MaskedNetwork
from tests.coordinator.test_heads import commit_version, create_context
from tests.coordinator.test_machine import PIN, Driver
from tests.coordinator.test_repair_cost import create_driver_with_releases
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.ledger.builders import CLINICS, create_digest


def test_follower_gets_a_frame_at_its_last_merge_and_earlier_merges_share_one():
    context = create_context(1000)
    for name in ("clinic-5", "clinic-6"):
        context.heads.follow_experts(context.fleet.members[name], {0, 1})

    def take_heads(now, merged_clinics):
        context.fleet.now = now
        context.heads.flush_heads(set(merged_clinics).intersection)
        return {
            name: [head.expert for head in message.heads]
            for name, messages in context.outbox.take_output().messages.items()
            for message in messages
            if isinstance(message, control.Heads)
        }

    commit_version(context, 0)
    assert take_heads(0.2, []) == {}
    commit_version(context, 1)
    assert take_heads(0.21, ["clinic-5"]) == {"clinic-5": [0, 1]}
    assert take_heads(0.4, ["clinic-5"]) == {}
    assert take_heads(0.5, ["clinic-5"]) == {"clinic-6": [0, 1]}


def test_large_fleet_is_probed_once_most_have_answered_or_after_a_timeout():
    authors = [f"author-{index}" for index in range(300)]

    def open_round():
        driver = Driver(RoundConfig(interval_s=0, minimum_clinics=len(CLINICS) + len(authors)))
        for name in authors:
            driver.connect_clinic(name, is_inbound=False)
        assert driver.view.get_round()
        assert driver.view.list_urgent_clinics().isdisjoint(authors)
        return driver

    driver = open_round()
    for name in authors[100:]:
        driver.send_messages(name, control.Intent(1, {}, [], None))
    assert driver.view.list_urgent_clinics().intersection(authors) == set(authors[:100])

    driver = open_round()
    driver.set_clock(0.7)
    assert driver.view.list_urgent_clinics() >= set(authors)


def test_under_replicated_count_follows_every_event_without_checking_unchanged_deficits():
    driver = create_driver_with_releases(50, "abc")

    def count_deficits():
        return len(driver.view.list_under_replicated())

    driver.save_contribution()
    driver.set_liveness("b", False)
    assert count_deficits() == 51
    with mock.patch.object(ReplicaIndex, "is_eligible", side_effect=AssertionError):
        assert count_deficits() == 51
    driver.set_liveness("b", True)
    assert count_deficits() == 0
    driver.send_messages("c", control.Lost([PIN]))
    assert count_deficits() == 1
    driver.send_messages("c", control.Held(PIN, 1.0))
    assert count_deficits() == 0


def test_only_the_early_reports_of_a_round_get_the_long_delay():
    delay = ReportDelay(0.03)

    def list_delays(report_count):
        delay.count_message(control.Intent(1, {}, [], None))
        delays_s = []
        for index in range(report_count):
            delays_s.append(delay.get_delay_s(0.0))
            delay.count_message(control.Held(Pin(0, 0, create_digest(index), "author")))
        delay.count_message(control.Finished(1, None, 0, 0, 0, 0, MatchReport()))
        return delays_s

    assert list_delays(100) == [0.03] * 100
    assert list_delays(100) == [0.18] * 60 + [0.03] * 40
    assert list_delays(10) == [0.18] * 10
    assert [delay.get_delay_s(idle_s) for idle_s in (0.0, 0.015, 1.0)] == [0.03, 0.015, 0.0]
    assert list_delays(10) == [0.03] * 10


async def test_reader_at_the_end_of_the_ledger_needs_no_database_read(tmp_path):
    archive = Archive(tmp_path, GENESIS, tasks := TaskOwner())
    archive.add_batch(GENESIS, GENESIS.decode_records(), starts_at_snapshot=True)
    await archive.read_tail()
    archive.add_batch(SAVE_BATCH, SAVE_BATCH.decode_records())
    with mock.patch.object(BatchLog, "find_batch_after", side_effect=AssertionError):
        assert await archive.read_records(1, 1000) == [(2, SAVE)]
        assert await archive.read_records(0, 1) == GENESIS.decode_records()
        await archive.read_tail()
        assert await archive.read_records(1, 1000) == [(2, SAVE)]
    assert [sequence for sequence, _ in await archive.read_records(0, 1 << 20)] == [1, 2]
    await tasks.cancel_tasks()


def test_choice_of_holders_skips_no_peer_of_an_avoided_domain():
    network = MaskedNetwork(300, domains=["north", "south", "west"] * 100)
    placement = network.machine._context.placement
    with mock.patch.object(placement, "_rank_peer", wraps=placement._rank_peer) as rank_peer:
        names = placement.choose_further_peers(4, ["c0", "c1", "c2"])
    assert len({network.domains[name] for name in names[:3]}) == 3
    assert rank_peer.call_count < 20


def test_return_of_a_peer_leaves_the_groups_that_have_every_domain_unchanged():
    network = MaskedNetwork(30, domains=["north", "south", "west"] * 10)
    placement = network.machine._context.placement
    holders = placement.rank_holders("c0", 0)
    name = max(set(network.names) - {"c0", *placement._groups[0][0].candidates})
    network.set_liveness(name, False)
    network.set_liveness(name, True)
    with mock.patch.object(placement, "_set_candidates", side_effect=AssertionError):
        assert placement.rank_holders("c0", 0) == holders


def test_third_key_share_is_requested_only_after_the_peak_of_a_large_round():
    network = MaskedNetwork(180, domains=["north", "south", "west"] * 60, start_delay_s=0)
    network.announce_experts(network.names[:9])
    holders = [peer.name for peer in network.get_latest(control.Assignment)["c0"].holders[0][:3]]
    hints = tuple(get_key_hint(name.encode().ljust(32)) for name in holders)
    declaration = network.declare_contribution("c0", holders, key_hints=hints)
    foreign_position = next(i for i, name in enumerate(holders) if network.domains[name] != "north")
    network.report_shares("c0", declaration, sorted({0, 1, 2} - {foreign_position}))
    assert network.list_messages(control.Receipt)
    network.advance_time(1.5)
    assert not network.list_messages(control.SendShare)
    network.advance_time(1.0)
    assert network.list_messages(control.SendShare)


@pytest.mark.parametrize(("forecast", "is_sealed"), [([1], True), ([0], False), (None, False)])
def test_missing_intent_delays_only_the_lineages_of_its_forecast(forecast, is_sealed):
    network = MaskedNetwork(101)
    authors, (*others, last) = network.names[:9], network.names
    network.announce_experts([], users=authors, next_authors=authors, names=others)
    network.send_messages(last, control.Intent(1, {}, [], {1: 10}, forecast))
    network.open_next_round()
    network.announce_experts(authors, names=others)
    network.save_contributions(authors)
    assert bool(network.list_messages(control.Merge)) == is_sealed


@pytest.mark.parametrize("is_served", [False, True])
def test_broadcast_waits_briefly_until_the_last_followers_serve_their_merge(is_served):
    network = MaskedNetwork(500)
    network.announce_experts(authors := network.names[:9])
    network.save_contributions(authors)
    network.messages = network.list_messages(control.Merge)
    network.complete_merge()

    def list_recipients(elapsed_s):
        network.set_clock(network.now + elapsed_s)
        network.send_messages(None)
        network.send_messages(None)
        return network.get_latest(control.Heads).keys()

    gateways = {peer.name for peer in network.machine._context.heads.describe_head(0).gateways}
    assert list_recipients(0.05) == gateways.union(authors)
    for name in authors if is_served else ():
        network.send_messages(name, control.Served({0: 1}))
    assert list_recipients(0.0 if is_served else 0.06) == set(network.names)


def test_opening_reaches_the_slowest_author_first():
    network = MaskedNetwork(config=RoundConfig(interval_s=10))
    network.announce_experts([])
    network.open_next_round()
    network.machine._context.fleet.members["c4"].trained_s, network.messages = 1.0, []
    network.advance_time(10)
    assert network.list_messages(control.RoundOpen)[0][0] == "c4"


async def test_unconfirmed_polls_at_a_rounds_peak_share_one_count_of_the_deficits():
    network = MaskedNetwork(180, start_delay_s=0)
    network.announce_experts(authors := network.names[:9])
    monitor = Monitor(SimpleNamespace(get_view=lambda: network.view))
    with mock.patch("peermoe.coordinator.monitor._COUNTS_MAX_AGE_S_PER_CLINIC", 10):
        assert monitor._count_deficits(may_be_stale=True).under_replicated_count == 0
        network.save_contributions(authors[:1])
        network.set_liveness(network.list_messages(control.Receipt)[0][1].holders[0], False)
        assert monitor._count_deficits(may_be_stale=True).under_replicated_count == 0
        assert monitor._count_deficits(may_be_stale=False).under_replicated_count == 1


def test_plan_of_the_largest_lineage_leaves_before_further_lineages_are_sealed():
    driver = Driver()
    for clinic, expert in [("a", 0), *((name, 1) for name in CLINICS)]:
        declaration = control.Declaration(expert, 0, create_digest(expert), create_digest(clinic), 10)
        driver.send_messages(clinic, control.Declare(declaration, True, False))
        for holder in sorted(set(CLINICS) - {clinic})[:2]:
            driver.send_messages(holder, control.Held(declaration.get_pin(clinic), 1.0))
    for clinic in CLINICS:
        driver.send_event(events.MessagesReceived(clinic, [control.Intent(1, {}, [], None)]))

    def flush_output():
        (commit,) = driver.send_event(events.Flush())
        messages = itertools.chain(*commit.output.messages.values())
        return {item.plan.expert for item in messages if type(item) is control.Merge}, commit.has_further_work

    with mock.patch("peermoe.coordinator.core.round._MAX_SEALED_COUNT", 2):
        assert [flush_output(), flush_output()] == [({1}, True), ({0}, False)]


def test_trainers_saves_share_few_commits():
    with open_network(0, 12, 8, interval_s=60) as network:
        network.run_round()
        batches = []
        find_active(network).service.archive.on_records = batches.append
        network.run_round()
        counts = [sum(type(record) is ContributionSaved for _, record in batch) for batch in batches]
        assert sum(counts) > 10 * sum(map(bool, counts)) > 0
