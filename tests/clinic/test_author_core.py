"""How an author reacts to the holders that a round assigns."""

from peermoe.blobs.messages import Priority
from peermoe.blobs.store import Pin
from peermoe.clinic.core.author import AuthorCore, RoundStarted, Send, Submission, Submitted, Upload
from peermoe.protocol.control import Assignment, Declaration, Holders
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


def test_assignment_without_the_expert_refuses_the_contribution():
    _, submission, _ = submit_trained_contribution({})
    assert submission.outcome.code == "conflicting_contribution"
