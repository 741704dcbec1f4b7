"""A recorded refusal ends every request that does not name it."""

import pytest

from peermoe.blobs.messages import Priority
from peermoe.clinic.core.author import AuthorCore, RequestOpened, Submission, Submitted
from peermoe.protocol.control import Declaration, Holders, Refusal
from peermoe.transport.endpoint import Peer

DECLARATION = Declaration(7, 0, "a" * 64, "b" * 64, 10, is_external=True)
SEQUENCE = 40


def start_upload():
    core, submission = AuthorCore(), Submission(DECLARATION, DECLARATION.get_pin("north"), Priority.UPLOAD)
    core.step(Submitted(submission), 0.0)
    core.step(RequestOpened(submission, 0, is_repeat=False), 0.0)
    core.step(Holders(DECLARATION, [Peer("east", "127.0.0.2:7402")]), 0.1)
    submission.is_fsynced = True
    return core, submission


@pytest.mark.parametrize("after_refusal", [0, SEQUENCE - 1, SEQUENCE, SEQUENCE + 1])
def test_only_a_request_that_names_the_refusal_continues_the_submission(after_refusal):
    core, submission = start_upload()
    core.step(RequestOpened(submission, after_refusal, is_repeat=True), 1000.0)
    core.step(Refusal(DECLARATION, "conflicting_contribution", "", SEQUENCE, 1), 1000.1)
    expected = (SEQUENCE, None) if after_refusal == SEQUENCE else (0, "refused_earlier")
    assert (submission.overridden_sequence, submission.outcome and submission.outcome.code) == expected


def test_request_does_not_get_a_refusal_from_before_its_arrival():
    core, submission = start_upload()
    core.step(RequestOpened(submission, 0, is_repeat=True), 0.0)
    (effect,) = core.step(Refusal(DECLARATION, "forked_base", "", number=1, is_recorded=True), 12.0)
    assert (effect.message.number, submission.outcome) == (2, None)
    core.step(Refusal(DECLARATION, "forked_base", "", number=2, is_recorded=True), 12.1)
    assert submission.outcome.code == "forked_base"
