"""A recorded refusal ends the requests that arrived before it, and no later one."""

import pytest

from peermoe.blobs.messages import Priority
from peermoe.clinic.core.author import AuthorCore, RequestEnded, RequestOpened, Submission, Submitted
from peermoe.protocol.control import Declaration, Holders, Refusal, Welcome
from peermoe.transport.endpoint import Peer

DECLARATION = Declaration(7, 0, "a" * 64, "b" * 64, 10, is_external=True)
SEQUENCE, REFUSED_AT = 40, 10.0


def start_upload():
    core, submission = AuthorCore(), Submission(DECLARATION, DECLARATION.get_pin("north"), Priority.UPLOAD)
    core.step(Submitted(submission), 0.0)
    core.step(RequestOpened(submission, 0.0, 0.0), 0.0)
    core.step(Holders(DECLARATION, [Peer("east", "127.0.0.2:7402")]), 0.1)
    submission.is_fsynced = True
    return core, submission


def report_refusal(core, declared_at, answered_at, received_at):
    age_s = answered_at - REFUSED_AT
    (effect,) = core.step(Welcome(1, {}, [], 1.0), declared_at)
    refusal = Refusal(
        DECLARATION, "conflicting_contribution", "", SEQUENCE, effect.message.number, age_s=age_s
    )
    return core.step(refusal, received_at)


@pytest.mark.parametrize(
    ("arrived_at", "is_abandoned", "is_kept"),
    [(9.99, False, False), (10.5, False, True), (10.5, True, False)],
)
def test_only_a_later_request_continues_the_submission(arrived_at, is_abandoned, is_kept):
    core, submission = start_upload()
    core.step(request := RequestOpened(submission, arrived_at, 11.0), 11.0)
    core.step(RequestEnded(request, is_abandoned), 19.0)
    report_refusal(core, 20.0, 20.1, 20.2)
    expected = (SEQUENCE, None) if is_kept else (0, "catching_up")
    assert (submission.overridden_sequence, submission.outcome and submission.outcome.code) == expected


def test_answer_that_is_too_slow_to_show_the_order_is_requested_again():
    core, submission = start_upload()
    core.step(RequestOpened(submission, 11.0, 11.0), 11.0)
    (effect,) = report_refusal(core, 11.0, 11.1, 15.0)
    assert (effect.message.overridden_sequence, submission.outcome) == (0, None)
    (effect,) = report_refusal(core, 15.0, 15.1, 15.2)
    assert effect.message.overridden_sequence == SEQUENCE


def test_request_does_not_get_a_refusal_from_before_its_arrival():
    core, submission = start_upload()
    core.step(RequestOpened(submission, 11.0, 11.0), 11.0)
    (effect,) = core.step(Refusal(DECLARATION, "forked_base", "", number=1, is_recorded=True), 12.0)
    assert (effect.message.number, submission.outcome) == (2, None)
    core.step(Refusal(DECLARATION, "forked_base", "", number=2, is_recorded=True), 12.1)
    assert submission.outcome.code == "forked_base"


def test_request_that_the_ledger_orders_before_the_refusal_ends_whatever_the_clocks_show():
    core, submission = start_upload()
    core.step(RequestOpened(submission, 11.0, 11.0), 11.0)
    (effect,) = core.step(Welcome(1, {}, [], 1.0), 11.0)
    core.step(Holders(DECLARATION, [], effect.message.number), 11.1)
    report_refusal(core, 20.0, 20.1, 20.2)
    assert submission.outcome.code == "catching_up"
