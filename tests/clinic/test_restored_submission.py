"""A restarted clinic resumes its stored contribution instead of training that expert again in the round."""

import pytest

from peermoe.blobs.messages import Priority
from peermoe.clinic.core.author import AuthorCore, RoundStarted, Submission, Submitted
from peermoe.protocol.control import Declaration, Receipt, Welcome

DECLARATION = Declaration(7, 3, "a" * 64, "b" * 64, 10)


@pytest.mark.parametrize(("joined_version", "expected"), [(3, {8}), (4, {7, 8})])
def test_contribution_that_merges_after_the_join_is_not_trained_again(joined_version, expected):
    core, pin = AuthorCore(), DECLARATION.get_pin("north")
    core.step(Submitted(Submission(DECLARATION, pin, Priority.BACKLOG, is_fsynced=True)), 0.0)
    core.step(Welcome(50, {7: joined_version, 8: 0}, [], 8.0), 0.1)
    core.step(Receipt(pin, ("east", "west"), 51, False), 0.2)
    uploads = {7: (4, Priority.UPLOAD), 8: (0, Priority.UPLOAD)}
    core.step(RoundStarted(4, uploads), 0.3)
    assert core.untrained_experts == expected
    core.step(RoundStarted(5, uploads), 1.0)
    assert core.untrained_experts == {7, 8}
