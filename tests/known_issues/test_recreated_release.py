"""A clinic cannot tell a release from a deleted one with the same name and weights."""

from tests.support.approval import ApprovalHarness
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A recreated release can serve the deleted one's personal parts")
async def test_recreated_release_does_not_serve_the_rejected_fit(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"rejected")
    assert await clinic.evaluate_release("r1") == b"rejected"
    clinic.ingestion.train_notes = b"corrected"
    assert await clinic.evaluate_release("candidate") == b"corrected"
    # The coordinator deletes r1 and creates it again, which sends the clinic no message.
    served = await clinic.promote_release("r1")
    with expect_known_bug():
        assert served == b"corrected"
