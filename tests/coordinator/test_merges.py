"""Roots and norm history in the coordinator's state machine."""

import pytest
from msgspec.structs import replace

from peermoe.blobs.merge_rule import NormHistory
from peermoe.blobs.store import Pin
from peermoe.coordinator.core.attempts import AttemptRegistry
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
        self.registry = AttemptRegistry(self.context)
        self.tracker = MergeTracker(self.context, self.registry, lambda _: None)
        self.state.lineages[0].merged_round = -1
        for name in "abcd":
            self.join_clinic(name, f"{name}:1")
        self.roots = self.context.placement.list_first_holders(0)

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
            self.context.holdings.add_report(
                holder, Pin(0, record.base_version, record.digest, author), record.norm, size=9000
            )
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


def test_three_equal_roots_need_no_replacement_for_one_that_fails(cohort):
    cohort.save_contributions(1)
    assert sorted(cohort.seal_lineage()) == sorted(cohort.roots)
    for failed, expected_count in zip(cohort.roots, (0, 1), strict=False):
        cohort.registry.forget_clinic(failed)
        cohort.tracker.advance_merges()
        assert len(cohort.take_messages()) == expected_count


def test_an_author_that_must_replace_its_holders_is_probed(cohort):
    (author,) = cohort.announce_authors(1)
    cohort.save_contribution(author, cohort.roots[:2])
    (pin,) = cohort.context.holdings.pins_by_clinic[cohort.roots[0]]
    cohort.context.holdings.add_report(author, pin, 0.0)
    for name in cohort.roots[:2]:
        cohort.context.fleet.members[name].is_live = False
        cohort.context.fleet.absent_names.add(name)
    assert isinstance(cohort.seal_lineage()[author], control.Replicate)
    assert cohort.tracker.list_awaited_clinics() == {author}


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


@pytest.mark.parametrize("has_second_holder", [False, True])
def test_plan_is_replaced_before_its_roots_time_out_on_an_input_without_holders(cohort, has_second_holder):
    cohort.save_contributions(1)
    lost = cohort.roots[2]
    cohort.save_contribution(*cohort.announce_authors(1), [lost, cohort.roots[0]])
    if not has_second_holder:
        holdings = cohort.context.holdings
        holdings.remove_reports(cohort.roots[0], list(holdings.pins_by_clinic[lost]))
    cohort.seal_lineage()
    cohort.context.fleet.members[lost].is_live = False
    cohort.context.fleet.absent_names.add(lost)
    cohort.tracker.advance_merges()
    term_counts = [len(message.plan.root.list_terms()) for _, message in cohort.take_messages()]
    assert term_counts == ([] if has_second_holder else [1, 1, 1])
