"""Roots, prepared sums and norm history in the coordinator's state machine."""

import pytest
from msgspec.structs import replace

from peermoe.blobs.merge_rule import NormHistory
from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.merges import MergeTracker
from peermoe.ledger.batch import create_genesis_batch, encode_payload, replay_batches
from peermoe.ledger.records import ClinicJoined
from peermoe.ledger.state import create_state
from peermoe.protocol import control
from tests.ledger.builders import build_commit, build_save, create_genesis


class Cohort:
    """Lineage 0 of a low-rank network with four inbound clinics and any number of authors."""

    def __init__(self):
        genesis = create_genesis()
        spec = replace(genesis.model, expert_shapes={"weight": (512, 512)}, update_rank=16)
        self.state = create_state(replace(genesis, model=spec, encoding="lowrank"))
        self.context = Context(self.state, 0.0)
        self.tracker = MergeTracker(self.context, lambda _: None)
        self.state.lineages[0].merged_round = -1
        for name in "abcd":
            self.join_clinic(name, f"{name}:1")
        self.roots = self.context.placement.choose_roots(0, [])

    def join_clinic(self, name, address=None):
        self.state.apply_record(ClinicJoined(clinic=name, key=name))
        hello = control.Hello(None, address, 1000.0, 1000.0, self.state.genesis.model, True, [])
        self.context.fleet.connect_member(name, hello).is_live = True
        self.context.placement.add_peer(name)

    def announce_authors(self, count):
        authors = [f"author-{len(self.context.fleet.members)}-{index}" for index in range(count)]
        for author in authors:
            self.join_clinic(author)
            self.context.placement.rank_holders(author, 0)
        return authors

    def save_contributions(self, count, **fields):
        for author in self.announce_authors(count):
            self.save_contribution(author, self.roots[:2], **fields)

    def save_contribution(self, author, holders, **fields):
        self.state.apply_record(record := build_save(self.state, author, holders=tuple(holders), **fields))
        for holder in holders:
            self.context.holdings.add_report(holder, Pin(0, 0, record.digest, author), record.norm, size=9000)
        self.tracker.advance_merges()

    def take_messages(self):
        messages = self.context.outbox.take_output().messages
        return [(name, message) for name, batch in messages.items() for message in batch]

    def seal_lineage(self):
        self.tracker.start_merge(0)
        return dict(self.take_messages())


@pytest.fixture
def cohort():
    return Cohort()


def test_the_plan_continues_the_batches_that_the_roots_were_sent(cohort):
    cohort.save_contributions(20)
    cohort.save_contributions(2, norm=50.0)
    cohort.save_contributions(15, example_count=30)
    sent = [message.terms for name, message in cohort.take_messages() if name == cohort.roots[2]]
    root = cohort.seal_lineage()[cohort.roots[0]].plan.root
    assert list(root.prepared.batches) == sent
    assert ([len(batch) for batch in sent], len(root.terms)) == ([16, 14], 7)
    assert root.terms[-1].coefficient == pytest.approx(30 * root.prepared.scale)


def test_a_batch_with_a_contribution_that_is_clipped_after_all_is_not_used(cohort):
    cohort.save_contributions(16)
    cohort.save_contributions(16, norm=2.0)
    cohort.save_contributions(15, norm=0.5)
    cohort.state.lineages[0].norm_history = NormHistory(0.15, True)
    root = cohort.seal_lineage()[cohort.roots[0]].plan.root
    assert ([len(batch) for batch in root.prepared.batches], len(root.terms)) == ([16], 31)


def test_the_spare_stops_yielding_when_a_root_fails(cohort):
    cohort.save_contributions(1)
    assert [cohort.seal_lineage()[name].is_spare for name in cohort.roots[2:]] == [True]
    cohort.tracker.forget_clinic(cohort.roots[0])
    cohort.tracker.advance_merges()
    assert [(name, message.is_spare) for name, message in cohort.take_messages()] == [
        (cohort.roots[2], False)
    ]


def test_norm_history_survives_a_snapshot_and_bounds_a_lone_api_contribution(cohort):
    cohort.state.apply_record(build_save(cohort.state, "a", expert=1))
    cohort.state.apply_record(build_commit(cohort.state, 1, norm_history=NormHistory(0.5, True)))
    cohort.save_contributions(1, norm=1000.0, is_external=True)
    snapshot = replace(
        create_genesis_batch(cohort.state.genesis), is_snapshot=True, payload=encode_payload(cohort.state)
    )
    assert replay_batches([snapshot]).get_norm_context(0) == cohort.state.get_norm_context(0)
    (term,) = cohort.seal_lineage()[cohort.roots[0]].plan.root.terms
    assert 1000 * term.coefficient == pytest.approx(0.5)


def test_further_groups_send_their_partial_sums_before_the_seal(cohort):
    """The roots fetch only the late contributions, even if hedged uploads end at other holders."""
    cohort.context.placement.start_round()
    authors = cohort.announce_authors(3 * 128)
    for index, author in enumerate(authors):
        first, second, third, _ = (peer.name for peer in cohort.context.placement.rank_holders(author, 0))
        cohort.save_contribution(author, (first, second if index % 5 else third))
    sent = [message for name, message in cohort.take_messages() if name == cohort.roots[0]]
    root = cohort.seal_lineage()[cohort.roots[0]].plan.root
    (children,) = [message.children for message in sent if message.children]
    assert (root.prepared.children, root.children) == (children, ())
    assert [len(child.list_terms()) for child in children] == [128, 128 - 32]
    assert len({term.contribution_id for term in root.list_terms()}) == len(root.list_terms()) == len(authors)
