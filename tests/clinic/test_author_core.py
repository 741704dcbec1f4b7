"""How an author reacts to the holders that a round assigns."""

import pytest

from peermoe.blobs.messages import Priority
from peermoe.blobs.store import Pin
from peermoe.clinic.core.author import (
    AuthorCore,
    RoundStarted,
    Send,
    Submission,
    Submitted,
    Tick,
    Upload,
    Uploaded,
)
from peermoe.protocol.control import Assignment, Declaration, Declare, Holders, Refusal, Welcome
from peermoe.transport.endpoint import Peer

ROUND_NUMBER, EXPERT = 2, 7


def submit_trained_contribution(holders):
    """Return the core, the submission and the effects of submitting it after an assignment of `holders`."""
    core, declaration = AuthorCore(), Declaration(EXPERT, 0, "a" * 64, "b" * 64, 10)
    pin = Pin(EXPERT, 0, declaration.digest, "north")
    submission = Submission(declaration, pin, Priority.UPLOAD, ROUND_NUMBER)
    core.step(RoundStarted(ROUND_NUMBER, {EXPERT: (0, Priority.UPLOAD)}), 0.0)
    core.step(Assignment(ROUND_NUMBER, holders), 0.0)
    return core, submission, core.step(Submitted(submission), 0.0)


def test_assignment_without_candidates_keeps_the_contribution():
    """The first inbound clinic to reconnect to a coordinator gets one, because no other holder is live."""
    core, submission, effects = submit_trained_contribution({EXPERT: []})
    assert submission.outcome is None
    (effect,) = effects
    assert isinstance(effect, Send) and effect.message.needs_holders

    candidates = [Peer("east", "127.0.0.2:7402"), Peer("west", "127.0.0.3:7402")]
    assert Upload(submission) in core.step(Holders(submission.declaration, candidates), 0.1)
    assert submission.candidates == candidates


@pytest.mark.parametrize("undecided_experts", [[], [EXPERT]])
def test_advance_assignment_starts_the_upload_unless_the_expert_is_undecided(undecided_experts):
    core, declaration = AuthorCore(), Declaration(EXPERT, 0, "a" * 64, "b" * 64, 10)
    submission = Submission(declaration, declaration.get_pin("north"), Priority.UPLOAD, ROUND_NUMBER)
    holders = {key: [Peer("east", "127.0.0.2:7402")] for key in (EXPERT, EXPERT + 1)}
    core.step(Assignment(ROUND_NUMBER, holders, undecided_experts=undecided_experts), 0.0)
    core.step(RoundStarted(ROUND_NUMBER, {EXPERT: (0, Priority.UPLOAD)}), 0.0)
    assert (Upload(submission) in core.step(Submitted(submission), 0.0)) == (not undecided_experts)
    assert submission.outcome is None


def test_assignment_without_the_expert_refuses_the_contribution():
    _, submission, _ = submit_trained_contribution({})
    assert submission.outcome.code == "unassigned"


def test_upload_without_candidates_survives_its_retry_and_follows_a_new_assignment():
    core, submission, _ = submit_trained_contribution({EXPERT: []})
    submission.is_small = True
    core.step(Holders(submission.declaration, []), 0.1)
    core.step(Tick(submission.due_at), submission.due_at)
    candidates = [Peer("east", "127.0.0.2:7402"), Peer("west", "127.0.0.3:7402")]
    assert Upload(submission) in core.step(Assignment(ROUND_NUMBER, {EXPERT: candidates}), 10.0)
    assert submission.candidates == candidates


@pytest.mark.parametrize(("max_answer_delay_s", "expected_due_at"), [(0.1, 3.5), (48.0, 50.5)])
def test_declaration_is_repeated_later_in_a_large_fleet(max_answer_delay_s, expected_due_at):
    core, submission, _ = submit_trained_contribution({EXPERT: [Peer("east", "127.0.0.2:7402")]})
    core.step(Welcome(1, {}, [], 8.0, max_answer_delay_s=max_answer_delay_s), 0.0)
    core.step(Uploaded(submission, 2), 0.0)
    assert submission.due_at == expected_due_at


def submit_external_contribution(core, index):
    declaration = Declaration(EXPERT, 0, "a" * 64, f"{index:064}", 10, is_external=True)
    submission = Submission(declaration, Pin(EXPERT, 0, declaration.digest, "north"), Priority.UPLOAD)
    return submission, core.step(Submitted(submission), 0.0)


def list_declarations(effects):
    return [item.message for item in effects if isinstance(item, Send) and isinstance(item.message, Declare)]


def test_round_repeats_the_waiting_query_of_a_contribution_that_it_awaits():
    core = AuthorCore()
    submit_external_contribution(core, 0)
    effects = core.step(RoundStarted(ROUND_NUMBER, {EXPERT: (0, Priority.UPLOAD)}), 1.0)
    assert [message.round for message in list_declarations(effects)] == [ROUND_NUMBER]


def test_declarations_that_wait_for_the_history_share_one_backoff():
    core, query_count = AuthorCore(), 0
    for index in range(20):
        submission, _ = submit_external_contribution(core, index)
        core.step(Refusal(submission.declaration, "catching_up", ""), 0.0)
    while core.submissions:
        now = core.due_at
        assert now < 4000
        for message in list_declarations(core.step(Tick(now), now)):
            query_count += 1
            core.step(Refusal(message.declaration, "catching_up" if now < 3600 else "stale_base", ""), now)
    assert query_count < 50
