"""A large round handles each group's declarations and reports together, and delays no seal for that."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from peermoe.blobs.store import Pin
from peermoe.clinic.report_delay import GroupReports
from peermoe.coordinator.core import events, group_buffer, report_counts, saves
from peermoe.coordinator.core import round as round_module
from peermoe.ledger import records
from peermoe.ledger.state import LedgerState
from peermoe.masking.norms import SKETCH_BYTES
from peermoe.masking.shares import get_key_hint
from peermoe.model.protocol import SHARED
from peermoe.protocol import control
from peermoe.protocol.held_groups import pack_reports
from tests.coordinator.test_batches import MaskedNetwork
from tests.deterministic.hourly_network import open_network
from tests.deterministic.system_schedule import SystemSchedule, run_system_schedule
from tests.ledger.builders import create_digest

GROUP_SIZE = 24


class GroupNetwork(MaskedNetwork):
    """Six peers hold the contributions of five groups. Its holders pack their reports, as real ones do."""

    def __init__(self):
        self.authors = [f"c{index}" for index in range(6, 6 + 5 * GROUP_SIZE)]
        super().__init__(6 + len(self.authors), domains=["a", "b", "c"] * 42, outbound_names=self.authors)
        self.announce_experts(self.authors)
        self.groups = list(map(sorted, self.machine._context.placement.list_group_members(0)))

    def declare_contribution(self, author, key_holders=None, **fields):
        names = [peer.name for peer in self.get_latest(control.Assignment)[author].holders[0]]
        hints = tuple(get_key_hint(name.encode()) for name in names)
        return super().declare_contribution(author, names, key_hints=hints, **fields)

    def report_blob(self, name, held):
        self.reports[name][held.pin] = held = replace(held, access_key=bytes(8))
        self.send_messages(name, *pack_reports([held]))

    def list_saves(self):
        return {item.clinic: item for item in self.records if isinstance(item, records.ContributionSaved)}


@pytest.fixture
def network():
    return GroupNetwork()


def test_group_is_checked_once_and_sealed_with_its_last_save(network, monkeypatch):
    apply_saves, sizes = LedgerState.apply_saves, []

    def record_size(state, group):
        sizes.append(len(group))
        return apply_saves(state, group)

    monkeypatch.setattr(LedgerState, "apply_saves", record_size)
    network.save_contributions([*network.groups[0][:20], *network.groups[1][:20]])
    assert not sizes
    network.save_contributions([network.groups[0][20], network.groups[1][20]])
    assert sizes == [21, 21]
    receipts = network.get_latest(control.Receipt)
    assert {name: (item.sequence, item.holders) for name, item in receipts.items()} == {
        item.record.clinic: (item.sequence, item.holders)
        for item in network.state.lineages[0].pending.values()
    }
    network.save_contributions(network.groups[1][21:])
    (seal,) = (item for item in network.records if isinstance(item, records.BatchSealed))
    assert len(seal.contribution_ids) == GROUP_SIZE


def test_saves_by_group_and_one_by_one_leave_the_same_holdings(monkeypatch):
    def describe_saves():
        network = GroupNetwork()
        network.save_contributions(network.groups[0][:10])
        network.save_contributions(network.groups[0][10:12], copy_count=2)
        network.advance_time(0.5)
        holdings = network.machine._context.holdings
        pins = {name: pins for name, pins in holdings.pins_by_clinic.items() if pins}
        reports = {pin: holdings.get_reports(pin) for pin in set().union(*pins.values())}
        content = {name: replace(save, holders=()) for name, save in network.list_saves().items()}
        return content, pins, {pin: (dict(item), item.size, item.access_key) for pin, item in reports.items()}

    by_group = describe_saves()
    monkeypatch.setattr(round_module, "_MIN_TAIL_COUNT", 1000)
    assert by_group == describe_saves()
    assert len(by_group[0]) == 12


def test_absent_authors_do_not_delay_their_group(network):
    network.save_contributions(others := network.groups[0][:10])
    for late in network.groups[0][10:]:
        network.set_liveness(late, False)
    network.send_messages(None)
    assert network.list_saves().keys() == set(others)


def test_holder_that_fails_before_its_first_report_does_not_delay_its_group(network):
    for author in network.groups[0]:
        declaration = network.declare_contribution(author)
        network.report_shares(author, declaration, [1, 2])
    assert not network.list_saves()
    network.set_liveness(declaration.masking.key_holders[0], False)
    network.send_messages(None)
    # The other authors need a substitute's copy, so the buffer's timeout adds no save.
    saved = network.list_saves()
    network.advance_time(0.5)
    assert saved and network.list_saves() == saved


def test_slow_authors_delay_the_receipts_of_their_group_for_a_bounded_time(network):
    late, *others = network.groups[0][:10]
    network.save_contributions(others)
    network.set_clock(network.now + 0.13)
    network.send_messages(None)
    assert network.list_saves().keys() == set(others)
    network.save_contributions([late], copy_count=2)
    assert late in network.list_saves()


def test_no_save_waits_in_the_tail_of_the_round(network):
    early = [name for group in network.groups for name in group[:12]][:56]
    network.save_contributions(early[:-1])
    assert not network.list_saves()
    network.save_contributions(early[-1:])
    assert network.list_saves().keys() == set(early)
    network.save_contributions(network.groups[0][-1:], copy_count=2)
    assert len(network.list_saves()) == len(early) + 1


def test_api_delta_is_saved_at_once(network):
    author, head = network.groups[0][0], network.state.get_head(0)
    network.save_contributions(network.groups[0][1:5])
    declaration = control.Declaration(0, head.number, head.digest, create_digest("delta"), 10, True)
    network.send_messages(author, control.Declare(declaration, True, False))
    for holder in ("c0", "c1"):
        network.report_blob(holder, control.Held(declaration.get_pin(author), 1.0))
    assert network.get_latest(control.Receipt).keys() == {author}


def test_lost_copy_is_not_counted_from_a_buffered_report(network):
    author = network.groups[0][0]
    declaration = network.declare_contribution(author)
    network.report_shares(author, declaration, [0])
    network.send_messages(declaration.masking.key_holders[0], control.Lost([declaration.get_pin(author)]))
    network.report_shares(author, declaration, [1])
    network.advance_time(0.5)
    assert not network.list_saves()


def test_buffered_declaration_ends_with_its_revoked_author(network):
    revoked, *others = network.groups[0]
    network.save_contributions([revoked, *others[:3]])
    network.send_event(events.RevocationRequested(revoked, False, discards_copies=True))
    network.advance_time(0.5)
    assert network.list_saves().keys() == set(others[:3])


def test_reports_before_a_failure_of_their_holder_need_no_second_upload(network):
    network.save_contributions(authors := network.groups[0][:5])
    holder = network.get_latest(control.Assignment)[authors[0]].holders[0][0].name
    network.set_liveness(holder, False)
    network.send_messages(None)
    assert network.list_saves().keys() == set(authors)
    assert all(holder not in save.holders for save in network.list_saves().values())
    assert not network.list_messages(control.Holders)


def test_false_norm_and_wrong_base_are_refused_without_the_rest_of_their_group(network):
    liar, forked, *others = network.groups[0]
    declaration = network.declare_contribution(liar, norm=1e-6)
    network.report_shares(liar, declaration, range(3), b"\x00\x40" * 32 + bytes(64))
    declaration = replace(declaration, base_digest=create_digest("fork"), digest=create_digest(forked))
    network.send_messages(forked, control.Declare(declaration, True, False, round=1))
    network.report_shares(forked, declaration, range(3))
    network.save_contributions(others)
    codes = {name: item.code for name, item in network.get_latest(control.Refusal).items()}
    assert codes == {liar: "invalid_delta", forked: "forked_base"}
    assert network.list_saves().keys() == set(others)


@pytest.mark.parametrize("fields", [{"shared_version": 0}, {"digest": create_digest("undeclared")}])
def test_group_does_not_include_a_withdrawn_or_unconfirmed_contribution(network, fields):
    network.state.lineages[SHARED].min_base_version = 1
    author, *others = network.groups[0]
    declaration = network.declare_contribution(others[0])
    network.report_shares(others[0], declaration, range(3))
    declaration = replace(declaration, digest=create_digest(author))
    network.send_messages(author, control.Declare(replace(declaration, **fields), True, False, round=1))
    network.report_shares(author, declaration, range(3))
    network.save_contributions(others[1:])
    assert network.list_saves().keys() == set(others)


def test_three_holders_in_one_domain_save_nothing(network):
    authors = network.groups[0]
    for author in authors:
        declaration = MaskedNetwork.declare_contribution(network, author, ["c0", "c3", "c1"])
        network.report_shares(author, declaration, range(2))
    network.send_event(events.DomainRequested(("c1",), "a"))
    for author in authors:
        network.report_shares(author, replace(declaration, digest=create_digest((author, ""))), [2])
    network.advance_time(0.5)
    assert not network.list_saves()


def test_holder_collects_up_to_the_count_and_reports_at_once_if_that_is_lowered():
    reports, held = GroupReports(), control.Held(Pin(0, 5, create_digest(0), "a"), sketch=b"sketch")
    assert not reports.add_report(held)
    assert not reports.set_counts(control.CollectReports(1, ((0, 5, 3),)))
    assert not reports.add_report(replace(held, sketch=b""))
    assert [reports.add_report(held) for _ in range(4)] == [True, True, False, False]
    assert not reports.set_counts(control.CollectReports(2, ((0, 5, 9),)))
    assert all(reports.add_report(held) for _ in range(4))
    assert not reports.set_counts(control.CollectReports(2, ((0, 5, 5),)))
    assert reports.set_counts(control.CollectReports(2, ((0, 5, 4),)))


@pytest.mark.parametrize("cause", ["absence", "withdrawal", "tail"])
def test_counts_are_lowered_for_authors_that_are_not_coming(network, cause):
    network.save_contributions(network.authors)
    network.complete_merge()
    network.open_next_round()

    def count_collected():
        return sum(
            count for item in network.get_latest(control.CollectReports).values() for *_, count in item.counts
        )

    assert count_collected() == 5 * 3 * 19
    network.announce_experts(network.authors, names=network.names[::-1])
    for name in network.groups[0][:10] if cause != "tail" else ():
        if cause == "absence":
            network.set_liveness(name, False)
        else:
            network.send_messages(name, control.Withdraw(2, 0))
    if cause == "tail":
        network.save_contributions(name for group in network.groups[1:] for name in group)
    network.advance_time(0.5)
    assert count_collected() == 3 * (4 * 19 + (0 if cause == "tail" else 10))


def test_three_reports_with_one_share_save_nothing(network):
    liar, *others = network.groups[0]
    declaration = network.declare_contribution(liar)
    network.save_contributions(others)
    for holder in declaration.masking.key_holders[:3]:
        held = control.Held(declaration.get_pin(liar), size=900, known_seeds=3, sketch=bytes(SKETCH_BYTES))
        network.report_blob(holder, held)
    assert network.list_saves().keys() == set(others)


@pytest.mark.parametrize("rows", [b"", bytes(control.HELD_ROW.size + 1), b"\x08" * control.HELD_ROW.size])
def test_malformed_group_report_is_not_decoded(rows):
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(
            msgspec.msgpack.encode(["HeldGroup", 0, 0, ["a"], rows]), type=control.ClinicMessage
        )


@pytest.fixture
def group_sizes(monkeypatch):
    """A small network buffers as a large one does. Counts the groups by their saves in one record."""
    monkeypatch.setattr(round_module, "_MIN_TAIL_COUNT", 0)
    monkeypatch.setattr(group_buffer, "_MAX_DELAY_S_PER_CLINIC", 0.08)
    monkeypatch.setattr(report_counts, "_MIN_CLINIC_COUNT", 0)
    sizes, save_contributions = Counter(), saves.save_complete_contributions

    def count_group(*arguments):
        sizes[len(authors := save_contributions(*arguments))] += 1
        return authors

    monkeypatch.setattr(saves, "save_complete_contributions", count_group)
    return sizes


def test_real_clinics_have_most_saves_handled_by_group(group_sizes):
    with open_network(0, 20, 4) as network:
        group_sizes.clear()
        assert network.run_round().inclusion == 1
    assert max(group_sizes) >= 10


def test_random_faults_keep_the_promises(group_sizes, monkeypatch):
    monkeypatch.setattr(SystemSchedule, "CLINIC_COUNTS", (12,))
    for seed in range(4):
        run_system_schedule(seed, variant="masked")
    assert max(group_sizes) >= 5
