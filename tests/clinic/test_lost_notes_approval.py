"""Only `train = false` lets a clinic adopt a release without notes, whatever its disk and its past."""

import pytest

from peermoe.errors import RefusalError
from tests.support.approval import ApprovalHarness


async def create_wiped_clinic(directory, lost_notes):
    clinic = ApprovalHarness(directory / "lost", lost_notes)
    await clinic.promote_release("r1")
    return ApprovalHarness(directory / "empty", None, clinic.adoption)


@pytest.mark.parametrize("release", ["r1", "r2"])
async def test_clinic_with_an_empty_disk_adopts_no_fit_without_notes(tmp_path, release):
    clinic = await create_wiped_clinic(tmp_path, b"notes")
    with pytest.raises(RefusalError, match="restore the exports"):
        await clinic.apply_approval(clinic.adoption.promotion)
    for run_operation in (clinic.evaluate_release, clinic.promote_release):
        with pytest.raises(RefusalError, match="cannot be fitted"):
            await run_operation(release)
    clinic.train_notes = b"notes"
    assert await clinic.promote_release(release) == b"notes"


async def test_clinic_without_any_record_of_its_notes_waits_for_them(tmp_path):
    """As after `invite --replace`, or if the notes went missing before the ledger listed trainers."""
    clinic = ApprovalHarness(tmp_path, None)
    with pytest.raises(RefusalError, match="train = false"):
        await clinic.promote_release("r1")
    clinic.train_notes = b"notes"
    assert await clinic.promote_release("r1") == b"notes"


@pytest.mark.parametrize("release", ["r1", "r2"])
async def test_wiped_clinic_that_no_longer_trains_adopts_a_release(tmp_path, release):
    clinic = await create_wiped_clinic(tmp_path, b"notes")
    clinic.training.is_personalised = False
    assert await clinic.promote_release(release) == b""


@pytest.mark.parametrize("is_wiped", [False, True])
async def test_adoption_without_notes_stays_served_but_is_not_repeated(tmp_path, is_wiped):
    """Release 0.2.1 made such adoptions for clinics that train."""
    clinic = ApprovalHarness(tmp_path, None)
    clinic.training.is_personalised = False
    await clinic.promote_release("r1")
    clinic = ApprovalHarness(tmp_path / "empty" if is_wiped else tmp_path, None, clinic.adoption)
    await clinic.apply_approval(clinic.adoption.promotion)
    assert clinic.channel.served_promotion == clinic.adoption.promotion
    with pytest.raises(RefusalError, match="cannot be fitted"):
        await clinic.promote_release("r1")
