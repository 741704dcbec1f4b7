"""Masked saves, sealed batches, key shares and few authors in the coordinator's state machine."""

import itertools
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from peermoe.blobs.plan import compute_plan_hash
from peermoe.blobs.store import Pin
from peermoe.config import RoundConfig
from peermoe.coordinator.core import batches, events, placement
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.ledger import records
from peermoe.ledger.state import create_state
from peermoe.masking.norms import SKETCH_BYTES
from peermoe.masking.shares import get_share_seeds
from peermoe.matching import create_matcher
from peermoe.matching.protocol import MatchReport, Move, Split
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import create_digest, create_genesis


class MaskedNetwork(Driver):
    def __init__(
        self, clinic_count=6, config=None, domains=(), fold_interval=0, start_delay_s=1.5, outbound_names=()
    ):
        self.outbound_names = outbound_names
        self.genesis = msgspec.structs.replace(create_genesis(masking=True), encoding="lowrank")
        self.records, self.messages = [], []
        self.genesis = replace(self.genesis, model=replace(self.genesis.model, fold_interval=fold_interval))
        self.config, self.now = config or RoundConfig(interval_s=0), 0.0
        self.verifications, self.stalled_holders = [], set()
        self.names = [f"c{index}" for index in range(clinic_count)]
        self.domains = dict(zip(self.names, domains, strict=False))
        # clinic -> pin -> its report
        self.reports = {name: {} for name in self.names}
        self.start_coordinator(start_delay_s)

    def start_coordinator(self, delay_s=1.5):
        state = self.replay_records() if self.records else create_state(self.genesis)
        matcher = create_matcher("usage", self.genesis.model)
        self.machine = CoordinatorMachine(state, self.config, matcher, self.now)
        self.view, self.state, self.messages = self.machine.view, state, []
        for name in self.names:
            self.open_session(name)
        self.send_messages(None)
        self.advance_time(delay_s)

    def open_session(self, name):
        held, key = list(self.reports[name].values()), name.encode().ljust(32)
        address = None if name in self.outbound_names else f"{name}:1"
        hello = control.Hello(None, address, 100.0, 100.0, self.genesis.model, True, held)
        hello = replace(hello, unmasking_key=key, share_key=address and key, domain=self.domains.get(name))
        self.send_event(events.SessionOpened(name, f"key-{name}", hello))

    def advance_time(self, duration_s):
        for _ in range(round(2 * duration_s)):
            self.set_clock(self.now + 0.5)
            self.send_messages(None)

    def announce_experts(self, authors, users=None, next_authors=None, names=None):
        """Send the intents for expert 0. By default the authors are its only users, in the next round too."""
        for name in self.names if names is None else names:
            counts, usage = {0: 10} if name in authors else {}, {int(name not in (users or authors)): 10}
            forecast = [0] if name in (authors if next_authors is None else next_authors) else []
            self.send_messages(name, control.Intent(self.state.round_number, counts, [], usage, forecast))

    def get_latest(self, message_type):
        return dict(self.list_messages(message_type))

    def report_blob(self, name, held):
        self.reports[name][held.pin] = held
        self.send_messages(name, held)

    def declare_contribution(self, author, key_holders=None, norm=1.0, label="", unit=2.0**-12, key_hints=()):
        head = self.state.get_head(self.state.get_lineage(author, 0))
        if key_holders is None:
            key_holders = [peer.name for peer in self.get_latest(control.Assignment)[author].holders[0]]
        declaration = control.Declaration(0, head.number, head.digest, create_digest((author, label)), 10)
        masking = records.Masking(tuple(key_holders), unit, head.generation)
        declaration = replace(declaration, masking=masking, norm=norm)
        pin = declaration.get_pin(author)
        self.reports[author][pin] = control.Held(pin, known_seeds=7)
        message = control.Declare(
            declaration, True, False, round=self.state.round_number, key_hints=key_hints
        )
        self.send_messages(author, message)
        return declaration

    def report_shares(self, author, declaration, positions, sketch=bytes(SKETCH_BYTES)):
        for position in positions:
            seeds = get_share_seeds(position % 3)
            held = control.Held(declaration.get_pin(author), size=900, known_seeds=seeds, sketch=sketch)
            self.report_blob(declaration.masking.key_holders[position], held)

    def save_contributions(self, authors, key_holders=None, copy_count=3):
        for author in authors:
            declaration = self.declare_contribution(author, key_holders)
            self.report_shares(author, declaration, range(len(declaration.masking.key_holders))[:copy_count])

    def list_planned_batches(self):
        """Return the contribution ids of each batch in the latest plan."""
        plan = self.list_messages(control.Merge)[-1][1].plan
        return [[term.contribution_id for term in node.terms] for node in iterate_batch_nodes(plan.root)]

    def complete_merge(self):
        plan = self.list_messages(control.Merge)[-1][1].plan
        result = control.MergeResult(create_digest(len(self.records)), create_digest("step"), None)
        for root in [name for name, message in self.list_messages(control.Merge) if message.plan is plan]:
            self.report_blob(
                root, control.Held(Pin(0, plan.parent_version, result.digest, lineage=plan.lineage))
            )
            self.send_messages(root, control.Merged(compute_plan_hash(plan), result))

    def open_next_round(self, changes=()):
        number, self.messages = self.state.round_number, []
        while self.view.get_progress().phase != "closing":
            assert self.now < 3600
            self.advance_time(0.5)
        for name in filter(self.view.is_live, self.names):
            self.send_messages(name, control.Finished(number, None, 0, 0, 0, 0, MatchReport()))
        self.send_event(events.CohortsDecided(list(changes)))
        self.advance_time(1.5)

    def list_recruits(self):
        return {name for name, item in self.get_latest(control.RoundOpen).items() if item.required_experts}


def iterate_batch_nodes(node):
    if node.batch:
        yield node
    for child in node.children:
        yield from iterate_batch_nodes(child)


def list_identities(authors, base_version=0):
    return [f"{author}:0:{base_version}" for author in authors]


AUTHORS, HOLDERS = ["c0", "c1", "c2"], ["c3", "c4", "c5"]


@pytest.fixture
def network():
    return MaskedNetwork()


@pytest.fixture
def sealed(network):
    """A running merge of one batch."""
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS)
    return network


@pytest.fixture
def leftover(network):
    """A round in which two of three authors have withdrawn."""
    network.announce_experts(AUTHORS)
    network.save_contributions(["c0"], HOLDERS)
    for name in AUTHORS[1:]:
        network.send_messages(name, control.Withdraw(1, 0))
    return network


def test_save_needs_two_different_key_shares(network):
    declaration = network.declare_contribution("c0", ["c1", "c2", "c3", "c4"])
    network.report_shares("c0", declaration, [0, 3])
    network.report_blob("c3", control.Held(declaration.get_pin("c0"), size=900))
    assert not network.list_records(records.ContributionSaved)
    network.report_shares("c0", declaration, [1])
    (saved,) = network.list_records(records.ContributionSaved)
    assert (saved.holders, saved.masking, saved.norm) == (("c1", "c2"), declaration.masking, 1.0)


def test_save_survives_the_loss_of_the_authors_domain():
    network = MaskedNetwork(domains="xxyzyz")
    declaration = network.declare_contribution("c0", ["c1", "c2", "c3"])
    network.report_shares("c0", declaration, [0, 1])
    assert not network.list_records(records.ContributionSaved)
    network.report_shares("c0", declaration, [2])
    assert network.list_records(records.ContributionSaved)


def test_understated_norms_are_refused_and_status_names_their_author(network):
    for index, code in enumerate(["invalid_delta", "invalid_delta", "repeatedly_refused"]):
        declaration = network.declare_contribution("c0", HOLDERS, norm=0.001, label=index)
        network.report_shares("c0", declaration, [0, 1], sketch=b"\x00\x10" * 32 + bytes(64))
        assert network.get_latest(control.Refusal)["c0"].code == "invalid_delta"
        problems = {name: member.last_problem for name, member in network.machine._fleet.members.items()}
        assert problems.pop("c0")[1].startswith(code) and not any(problems.values())
    assert not network.list_records(records.ContributionSaved)


@pytest.mark.parametrize("key_holders", [["c1", "c1", "c2"], ["c0", "c1", "c2"]])
def test_key_holders_must_be_distinct_peers(network, key_holders):
    network.declare_contribution("c0", key_holders)
    assert network.get_latest(control.Refusal)["c0"].code == "invalid_delta"


def test_masking_again_replaces_the_waiting_declaration(network):
    first = network.declare_contribution("c0", HOLDERS)
    second = network.declare_contribution("c0", ["c1", "c2", "c3"], label="again")
    for declaration in (first, second):
        network.report_shares("c0", declaration, [0, 1])
    assert [saved.digest for saved in network.list_records(records.ContributionSaved)] == [second.digest]


def test_merge_lists_the_sealed_multipliers_and_authorises_only_holders(sealed):
    (batch,) = sealed.list_records(records.BatchSealed)
    assert sealed.list_planned_batches() == [list(batch.contribution_ids)] == [list_identities(AUTHORS)]
    assert sorted(sealed.get_latest(control.AuthoriseBatch)) == HOLDERS
    sealed.complete_merge()
    (version,) = sealed.list_records(records.VersionCommitted)
    assert [entry.coefficient for entry in version.contributions] == pytest.approx([3**-0.5] * 3, rel=0.01)
    assert not sealed.state.lineages[0].batches


@pytest.mark.parametrize(("author_count", "unaffected_count"), [(3, 0), (4, 3)])
def test_tiny_contribution_has_no_coefficient_above_1_and_is_summed_only_if_needed(
    author_count, unaffected_count
):
    network = MaskedNetwork(11)
    (tiny, *others), holders = network.names[:author_count], network.names[8:]
    network.announce_experts([tiny, *others])
    network.report_shares(
        tiny, network.declare_contribution(tiny, holders, 2.0**-30, unit=2.0**-40), range(3)
    )
    network.save_contributions(others, holders)
    network.complete_merge()
    coefficients = [
        item.coefficient for item in network.list_records(records.VersionCommitted)[0].contributions
    ]
    assert len(coefficients) == author_count and 0 < min(coefficients) <= max(coefficients) <= 1
    assert sum(value > 0.1 for value in coefficients[1:]) == unaffected_count


def test_first_round_gives_no_domain_two_key_shares():
    network = MaskedNetwork(domains="xxyyzz", start_delay_s=0)
    network.announce_experts(network.names)
    for assignment in network.get_latest(control.Assignment).values():
        shares = {(network.domains[peer.name], index % 3) for index, peer in enumerate(assignment.holders[0])}
        assert len(shares) == len(dict(shares)) == 3


def test_late_work_does_not_join_a_batch_after_a_failover(sealed):
    sealed.save_contributions(["c3"], ["c0", "c4", "c5"])
    sealed.start_coordinator()
    sealed.announce_experts(AUTHORS)
    assert sealed.list_planned_batches() == [list_identities(AUTHORS)]
    assert len(sealed.list_records(records.BatchSealed)) == 1


def test_revocation_keeps_a_sealed_contribution(sealed):
    sealed.send_event(events.RevocationRequested("c0", discards_copies=True))
    sealed.send_messages(None)
    assert sealed.list_records(records.NodeRevoked)[0].retired_contributions == ()
    sealed.advance_time(1)
    sealed.complete_merge()
    (version,) = sealed.list_records(records.VersionCommitted)
    assert [entry.contribution_id for entry in version.contributions] == list_identities(AUTHORS)


def test_stalled_batch_does_not_block_a_later_one():
    network = MaskedNetwork(12)
    first, second = network.names[:3], network.names[6:9]
    network.announce_experts(first, network.names, second)
    network.save_contributions(first, HOLDERS)
    for name in (*first, "c3", "c4"):
        network.set_liveness(name, False)
    network.open_next_round()
    network.announce_experts(second, names=network.names[5:])
    network.save_contributions(second)
    assert network.list_planned_batches() == [list_identities(second)]
    network.complete_merge()
    network.set_liveness("c3", True)
    network.open_next_round()
    network.announce_experts([], names=["c3", *network.names[5:]])
    assert network.list_planned_batches() == [list_identities(first)]
    assert len(network.list_records(records.BatchSealed)) == 2


def test_authors_of_a_batch_that_stays_stalled_contribute_again(sealed):
    for expected_number in (0, 1):
        sealed.report_blob("c4", control.Held(Pin(0, 0, create_digest(0))))
        sealed.report_blob("c5", control.Held(Pin(0, 0, create_digest(0))))
        sealed.open_next_round()
        assert sealed.state.get_head(0).number == expected_number
        sealed.announce_experts(AUTHORS)
    assert all(sealed.get_latest(control.Assignment)[name].holders for name in AUTHORS)


def test_outbound_author_supplies_a_share_when_a_holder_fails_during_the_merge(network):
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS, copy_count=2)
    for name in AUTHORS:
        network.machine._fleet.members[name].peer = None
        network.machine._fleet.inbound_names.remove(name)
    network.set_liveness("c3", False)
    network.advance_time(0.5)
    requests = [message for name, message in network.list_messages(control.SendShare) if name in AUTHORS]
    assert [(item.recipient.name, item.share_index) for item in requests] == [("c5", 2)] * 3
    for request in requests:
        network.report_blob("c5", control.Held(request.pin, size=900, known_seeds=get_share_seeds(2)))
    network.complete_merge()
    assert not network.state.lineages[0].pending


def test_late_work_is_not_saved_on_bases_that_a_fold_replaces():
    network = MaskedNetwork(fold_interval=1)
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS)
    late = network.declare_contribution("c3", ["c0", "c4", "c5"])
    network.report_shares("c3", late, range(3))
    network.complete_merge()
    network.send_messages("c3", control.Declare(late, True, True))
    assert network.state.get_head(0).generation == 1
    assert network.get_latest(control.Refusal)["c3"].code == "stale_base"
    assert len(network.list_records(records.ContributionSaved)) == 3


def test_no_fold_strands_an_unsealed_contribution():
    network = MaskedNetwork(fold_interval=1)
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS)
    network.start_coordinator()
    network.save_contributions(["c3"], ["c0", "c4", "c5"])
    network.announce_experts(AUTHORS)
    network.complete_merge()
    assert (network.state.get_head(0).generation, list(network.state.lineages[0].pending)) == (0, ["c3:0:0"])


def test_hot_expert_is_opened_in_groups():
    network = MaskedNetwork(300)
    network.announce_experts(network.names)
    assignments = network.get_latest(control.Assignment)
    for author in network.names:
        key_holders = [peer.name for peer in assignments[author].holders[0]]
        network.save_contributions([author], key_holders)
    batches = network.list_planned_batches()
    assert sorted(identity for batch in batches for identity in batch) == sorted(
        list_identities(network.names)
    )
    plan = network.list_messages(control.Merge)[-1][1].plan
    loads = Counter(peer.name for term in plan.root.list_terms() for peer in term.holders)
    assert len(batches) > 2
    assert max(loads.values()) <= 1.1 * max(map(len, batches)) <= 150


def test_small_groups_are_spread_over_the_batches():
    network = MaskedNetwork(48)
    authors, holders = network.names[:18], network.names[18:]
    network.announce_experts(authors)
    for index, (start, stop) in enumerate(itertools.pairwise([0, 5, 10, 12, 14, 16, 18])):
        network.save_contributions(authors[start:stop], holders[3 * index : 3 * index + 3])
    assert list(map(len, network.list_planned_batches())) == [9, 9]


def test_lost_share_is_under_replicated_until_it_is_restored(network):
    network.save_contributions(["c0"], ["c1", "c2"])
    assert network.view.list_under_replicated() == []
    network.reports["c0"].clear()
    network.open_session("c0")
    assert network.view.list_under_replicated() == ["c0:0:0"]
    network.advance_time(1)
    (assigned,) = network.list_records(records.KeyShareAssigned)
    requests = network.get_latest(control.SendShare)
    assert sorted(requests) == ["c1", "c2"]
    assert {(item.recipient.name, item.share_index) for item in requests.values()} == {(assigned.clinic, 2)}
    network.report_blob(assigned.clinic, control.Held(requests["c1"].pin, known_seeds=get_share_seeds(2)))
    assert network.view.list_under_replicated() == []


def test_wiped_holder_gets_its_own_share_again_after_a_failover():
    network = MaskedNetwork(3)
    network.save_contributions(["c0"], ["c1", "c2"])
    network.reports["c2"].clear()
    network.start_coordinator()
    assert {
        (item.recipient.name, item.share_index) for _, item in network.list_messages(control.SendShare)
    } == {("c2", 1)}
    assert not network.list_records(records.KeyShareAssigned)


def test_batch_with_a_destroyed_term_is_retired_whole(sealed):
    for name in ("c0", "c3", "c4"):
        sealed.reports[name] = {pin: held for pin, held in sealed.reports[name].items() if pin.clinic != "c0"}
    sealed.start_coordinator()
    # They get the blob again, but have new keys.
    for name in ("c3", "c4"):
        assert sealed.view.list_lost() == []
        sealed.report_blob(name, control.Held(sealed.get_latest(control.SendShare)["c5"].pin, size=900))
    assert sealed.view.list_lost() == ["c0:0:0"]
    for _ in range(10):
        sealed.announce_experts([])
        sealed.open_next_round()
    lost = [record.contribution_id for record in sealed.list_records(records.ContributionLost)]
    assert sorted(lost) == list_identities(AUTHORS)
    assert len(sealed.list_records(records.BatchSealed)) == 1


@pytest.mark.parametrize(("clinic_count", "min_count"), [(6, 3), (40, 5)])
def test_expert_is_assigned_only_with_enough_authors(clinic_count, min_count):
    network = MaskedNetwork(clinic_count)
    authors = network.names[:min_count]
    network.announce_experts([], next_authors=authors)
    network.open_next_round()
    network.announce_experts(authors, names=authors[:-1])
    assignments = network.get_latest(control.Assignment)
    undecided = {name: item.undecided_experts for name, item in assignments.items()}
    assert undecided == {name: [0] for name in authors}
    # The last author has only its advance assignment.
    assert [name for name, item in assignments.items() if item.holders] == authors[-1:]
    network.announce_experts(authors, names=authors[-1:])
    for author in authors:
        received = [item for name, item in network.list_messages(control.Assignment) if name == author]
        assert not received[-1].undecided_experts
        assert {name for item in received for name in item.keys} == {
            peer.name for peer in received[-1].holders[0]
        }


def test_unchanged_advance_assignment_is_not_repeated():
    network = MaskedNetwork(12)
    authors = network.names[:9]
    network.announce_experts([], next_authors=authors)
    network.open_next_round()
    advance = network.get_latest(control.Assignment)
    assert all(advance[name].holders[0] and not advance[name].undecided_experts for name in authors)
    network.announce_experts(authors, names=authors)
    assert network.get_latest(control.Assignment) == advance


def test_two_authors_are_rejected_and_then_omitted(network):
    network.announce_experts(AUTHORS[:2])
    assignment = network.get_latest(control.Assignment)["c0"]
    assert (assignment.holders, assignment.undecided_experts) == ({}, [])
    assert network.view.count_contributions() == (0, 0)
    network.open_next_round()
    assert network.get_latest(control.RoundOpen)["c0"].upload_order == []
    late = control.Declaration(0, 0, create_digest(0), create_digest("late"), 10)
    network.send_messages("c0", control.Declare(late, False, True))
    assert network.get_latest(control.Refusal)["c0"].code == "unassigned"


def test_leftover_work_recruits_authors_and_is_merged(leftover):
    assert not leftover.list_records(records.BatchSealed)
    leftover.set_liveness("c1", False)
    leftover.open_next_round()
    recruits = sorted(leftover.list_recruits())
    assert len(recruits) == 2
    assert recruits[0] == "c2"
    leftover.announce_experts(recruits, names=set(leftover.names) - {"c1"})
    leftover.save_contributions(recruits)
    leftover.complete_merge()
    assert not leftover.state.lineages[0].pending


def test_author_with_two_unsealed_contributions_trains_no_third(leftover):
    for is_trained in (True, False):
        declaration = control.Declaration(0, 0, create_digest(0), create_digest(is_trained), 10)
        author = "c1" if is_trained else "c2"
        leftover.send_messages(author, control.Declare(replace(declaration, is_external=True), True, False))
        for name in ("c3", "c4"):
            leftover.report_blob(name, control.Held(declaration.get_pin(author), 1.0, size=900))
        leftover.open_next_round()
        assert (0 in leftover.get_latest(control.RoundOpen)["c0"].upload_order) == is_trained
        leftover.announce_experts([])
        leftover.complete_merge()
        leftover.save_contributions(["c0"], HOLDERS)


def test_status_warns_while_no_expert_has_enough_authors(network):
    network.announce_experts(AUTHORS[:2])
    network.open_next_round()
    (warning,) = network.view.list_author_warnings()
    assert "no expert" in warning
    network.announce_experts([], next_authors=AUTHORS)
    network.open_next_round()
    network.announce_experts(AUTHORS)
    assert network.view.list_author_warnings() == []


def test_finished_run_trains_only_for_leftover_work():
    network = MaskedNetwork(config=RoundConfig(interval_s=0, limit=1))
    network.announce_experts(AUTHORS)
    network.save_contributions(["c0"], HOLDERS)
    network.advance_time(network.view.deadline_s * 2)
    for name in AUTHORS[1:]:
        network.send_messages(name, control.Withdraw(1, 0))
    network.advance_time(network.view.deadline_s * 2)
    network.send_event(events.CohortsDecided([]))
    network.advance_time(1.5)
    openings = network.get_latest(control.RoundOpen)
    assert {name: item.upload_order for name, item in openings.items() if item.is_training} == {
        "c1": [0],
        "c2": [0],
    }
    for _ in range(8):
        network.announce_experts([])
        network.advance_time(network.view.deadline_s * 2)
        network.send_event(events.CohortsDecided([]))
        network.advance_time(1.5)
    assert (network.state.round_number, network.state.is_round_open) == (9, False)


def test_api_delta_merges_alone_beside_leftover_work(leftover):
    declaration = control.Declaration(0, 0, create_digest(0), create_digest("api"), 10, is_external=True)
    leftover.send_messages("c5", control.Declare(declaration, True, False))
    for name in ("c3", "c4"):
        leftover.report_blob(name, control.Held(declaration.get_pin("c5"), 1.0, size=900))
    leftover.open_next_round()
    leftover.announce_experts([])
    leftover.complete_merge()
    assert list(leftover.state.lineages[0].pending) == ["c0:0:0"]


def create_split_network():
    """Return a network in which c0 to c3 have left the six other users of expert 0."""
    network = MaskedNetwork(10)
    network.announce_experts(AUTHORS, network.names)
    network.save_contributions(AUTHORS)
    network.complete_merge()
    network.open_next_round([Split(0, 0, network.names[:2]), Split(0, 0, network.names[:8])])
    assert not network.list_records(records.LineageSplit)
    network.announce_experts([], network.names, network.names)
    network.open_next_round([Split(0, 0, network.names[:4])])
    return network


def list_members(network, lineage):
    return [name for name in network.names if network.state.get_lineage(name, 0) == lineage]


def test_move_leaves_no_cohort_too_small():
    network = create_split_network()
    network.announce_experts([], network.names)
    network.open_next_round([Move(0, 2, network.names[4:6]), Move(0, 0, ["c0"])])
    for name, prefetch in network.list_messages(control.Prefetch):
        network.send_messages(
            name, control.Prefetched(0, prefetch.heads[0].lineage, prefetch.heads[0].digest)
        )
    network.announce_experts([], network.names)
    network.open_next_round()
    assert list_members(network, 2) == network.names[1:6]


@pytest.mark.parametrize("has_leftover", [False, True])
def test_cohort_that_revocations_shrink_is_dissolved_or_completed(has_leftover):
    network = create_split_network()
    network.save_contributions(["c0"] if has_leftover else [], network.names[7:])
    for name in ("c2", "c3"):
        network.send_event(events.RevocationRequested(name, discards_copies=True))
        network.names.remove(name)
    network.announce_experts([], network.names)
    network.advance_time(10)
    for _, message in network.list_messages(control.Replicate):
        network.report_blob(message.candidates[0].name, control.Held(message.pins[0]))
    network.open_next_round()
    assert list_members(network, 2) == (["c0", "c1", "c4"] if has_leftover else [])
    assert network.list_recruits() == ({"c1", "c4"} if has_leftover else set())


def test_outbound_authors_send_their_shares_again_if_the_recipient_fails_too():
    network = MaskedNetwork(8, outbound_names=AUTHORS)
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS, copy_count=2)
    network.set_liveness(HOLDERS[0], False)
    network.send_messages(None)
    (first,) = {item.recipient.name for _, item in network.list_messages(control.SendShare)}
    network.messages = []
    network.set_liveness(first, False)
    network.send_messages(None)
    requests = [item for _, item in network.list_messages(control.SendShare) if item.recipient.name != first]
    assert {item.pin.clinic for item in requests} == set(AUTHORS)


def test_outbound_authors_send_a_second_share_at_once_if_no_holder_is_left():
    network = MaskedNetwork(9, outbound_names=AUTHORS)
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS)
    for name in HOLDERS:
        network.set_liveness(name, False)
    network.send_messages(None)
    for _ in range(2):
        requests, network.messages = dict(network.list_messages(control.SendShare)), []
        assert requests.keys() >= set(AUTHORS)
        for item in requests.values():
            held = control.Held(item.pin, size=900, known_seeds=get_share_seeds(item.share_index))
            network.report_blob(item.recipient.name, held)
    assert list(map(len, network.list_planned_batches())) == [len(AUTHORS)]


def create_grouped_network(group_sizes):
    """Return a network whose authors fill groups of 24 in order, and the authors of each group."""
    network = MaskedNetwork(sum(group_sizes))
    network.announce_experts(network.names)
    groups = [sorted(names) for names in network.view._context.placement.list_group_members(0)]
    assert list(map(len, groups)) == group_sizes
    return network, groups


def list_sealed_authors(network):
    seals = (record for record in network.records if isinstance(record, records.BatchSealed))
    return {identity.split(":")[0] for record in seals for identity in record.contribution_ids}


def list_coefficients(network):
    terms = network.list_messages(control.Merge)[-1][1].plan.root.list_terms()
    return {term.clinic: term.coefficient for term in terms}


def test_complete_group_is_sealed_and_summed_by_the_roots_before_the_last_author(monkeypatch):
    monkeypatch.setattr(placement, "_MAX_GROUP_SIZE", 24)
    network, (first, second, third) = create_grouped_network([24, 24, 10])
    network.save_contributions([*third[:-1], *first[:-1], *second])
    assert list_sealed_authors(network) == set(second)
    assert not network.list_messages(control.Merge)
    early = [(name, item.node) for name, item in network.list_messages(control.StartSum) if item.topic]
    network.save_contributions([first[-1], third[-1]])
    merges = network.list_messages(control.Merge)
    assert {name for name, _ in early} == {name for name, _ in merges}
    assert network.list_planned_batches()[0] == [term.contribution_id for term in early[0][1].terms]
    assert list_coefficients(network) == pytest.approx(dict.fromkeys(network.names, 2 / 58), rel=0.02)
    network.complete_merge()
    assert not network.state.lineages[0].pending


def test_last_authors_keep_enough_unsealed_clinics_for_their_batch(monkeypatch):
    monkeypatch.setattr(placement, "_MAX_GROUP_SIZE", 24)
    network, (first, second, (last,)) = create_grouped_network([24, 24, 1])
    network.save_contributions([*first, *second])
    assert not list_sealed_authors(network) >= {*first, *second}
    network.save_contributions([last])
    assert list_coefficients(network).keys() == set(network.names)


def test_group_is_sealed_while_another_group_lacks_an_intent(monkeypatch):
    monkeypatch.setattr(placement, "_MAX_GROUP_SIZE", 24)
    network = MaskedNetwork(48)
    silent, *others = network.names
    network.view._context.placement.rank_holders(silent, 0)
    network.announce_experts(others, names=others)
    first, second = network.view._context.placement.list_group_members(0)
    assert silent in first
    network.save_contributions([*sorted(first - {silent}), *sorted(second)])
    assert list_sealed_authors(network) == second


def test_single_latecomer_of_a_sealed_group_delays_no_merge_and_enters_the_next(monkeypatch):
    monkeypatch.setattr(placement, "_MAX_GROUP_SIZE", 24)
    monkeypatch.setattr(batches, "_MIN_MERGED_PER_LATECOMER", 40)
    network, ((late, *first), (last, *second)) = create_grouped_network([24, 24])
    network.set_liveness(late, False)
    network.save_contributions([*second, *first])
    network.set_liveness(late, True)
    network.save_contributions([late, last])
    assert list_coefficients(network).keys() == {*first, *second, last}
    network.complete_merge()
    network.open_next_round()
    network.announce_experts(others := [name for name in network.names if name != late])
    network.save_contributions(others)
    assert late in list_coefficients(network)
