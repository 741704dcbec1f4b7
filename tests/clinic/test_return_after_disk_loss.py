"""A return to an earlier release is not compared, so it serves that release's approved fit or nothing."""

import pytest

from peermoe.errors import RefusalError
from tests.support.approval import ApprovalHarness


@pytest.mark.parametrize("is_evaluated", [False, True])
async def test_return_after_a_disk_loss_serves_only_the_approved_fit(tmp_path, is_evaluated):
    clinic = ApprovalHarness(tmp_path / "lost", b"good")
    await clinic.promote_release("r1")
    digest = clinic.adoption.model_digest
    clinic.train_notes = b"later"
    await clinic.promote_release("r2")
    clinic = ApprovalHarness(tmp_path / "empty", b"bad", clinic.adoption)
    if is_evaluated:
        assert await clinic.evaluate_release("r1") == b"bad"
    with pytest.raises(RefusalError, match="promote r1 --clinic") as refusal:
        await clinic.promote_release("r1", digest)
    assert refusal.value.code == "approval_lost"
    with pytest.raises(RefusalError, match="promote r1 --clinic"):
        clinic.channel.check_ready()
    clinic.train_notes, clinic.ingestion.train_notes = b"good", object()
    assert await clinic.promote_release("r1", digest) == b"good"
