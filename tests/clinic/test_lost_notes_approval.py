"""The ledger shows a clinic with an empty disk that it has had notes."""

import pytest

from peermoe.coordinator.core import promotions, releases
from peermoe.errors import RefusalError
from peermoe.protocol.control import Health
from tests.coordinator.test_machine import Driver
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


@pytest.mark.parametrize("release", ["r1", "r2"])
async def test_wiped_clinic_that_never_had_notes_adopts_a_release(tmp_path, release):
    clinic = await create_wiped_clinic(tmp_path, None)
    assert await clinic.promote_release(release) == b""


async def test_only_the_ledgers_trainers_count_if_the_adopted_release_was_deleted(tmp_path):
    clinic = await create_wiped_clinic(tmp_path, None)
    clinic.channel._loader.query_blobs.return_value = None
    # A coordinator of 0.2.0 omits the field.
    for has_had_notes in (None, True):
        clinic.has_had_notes = has_had_notes
        with pytest.raises(RefusalError, match="cannot be fitted"):
            await clinic.promote_release("r2")
    clinic.has_had_notes = False
    assert await clinic.promote_release("r2") == b""


async def test_wiped_clinic_that_no_longer_trains_adopts_a_release(tmp_path):
    clinic = await create_wiped_clinic(tmp_path, b"notes")
    clinic.training.is_personalised = False
    assert await clinic.promote_release("r1") == b""


async def test_former_trainer_adopts_no_first_promotion_without_notes(tmp_path):
    driver = Driver()
    for note_count in (10, 0):
        driver.send_messages("a", Health("0.2.0", note_count=note_count, is_training=True))
        driver.send_messages("b", Health("0.2.0", note_count=0, is_training=True))
    driver.restart_coordinator(driver.replay_records(), "abcd")
    releases.create_release(driver.machine._context, "r1", 0.0)
    promotions.promote_release(driver.machine._context, "r1", [])
    assert not promotions.describe_approval(driver.view.state, "b").has_had_notes
    clinic = ApprovalHarness(tmp_path, None)
    clinic.has_had_notes = promotions.describe_approval(driver.view.state, "a").has_had_notes
    with pytest.raises(RefusalError, match="cannot be fitted"):
        await clinic.promote_release("r1")
