"""The one retry of a small upload."""

from peermoe.clinic.core import author
from peermoe.protocol.control import Assignment, Declaration
from peermoe.transport.endpoint import Peer


def create_assignment(names):
    return Assignment(1, {0: [Peer(name, f"{name}:1") for name in names]})


def start_upload(names):
    core, declaration = author.AuthorCore(), Declaration(0, 0, "0" * 64, "1" * 64, 10)
    submission = author.Submission(declaration, declaration.get_pin("author"), 10, 1, is_small=True)
    for event in (
        author.RoundStarted(1, {0: (0, 10)}),
        create_assignment(names),
        author.Submitted(submission),
    ):
        core.step(event, 0.0)
    return core, submission


def test_retry_skips_a_holder_that_was_lost_during_the_upload():
    core, submission = start_upload("abcd")
    assert core.step(create_assignment("cdae"), 0.1) == []
    assert core.step(author.Tick(core.due_at), core.due_at) == [author.Upload(submission)]
    assert [peer.name for peer in submission.candidates] == list("cdea")


def test_redirected_upload_gets_its_full_time_before_the_retry():
    core, submission = start_upload("abcd")
    delay_s = core.due_at
    assert core.step(create_assignment("bcde"), 0.25) == [author.Upload(submission)]
    assert core.due_at == 0.25 + delay_s


def test_an_upload_that_a_busy_holder_has_queued_is_not_repeated():
    core, submission = start_upload("abcd")
    due_at = core.due_at
    core.step(author.UploadQueued(submission), 0.1)
    assert core.step(author.Tick(due_at), due_at) == []
    core.step(author.Uploaded(submission, 0), 5.0)
    core.step(author.UploadQueued(submission), 5.0)
    assert core.due_at < 10
