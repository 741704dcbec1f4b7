from contextlib import suppress

import pytest

from peermoe.errors import RefusalError
from tests.support.approval import ApprovalHarness
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A clinic that has lost its state and exports approves an unfitted model")
async def test_clinic_with_an_empty_disk_adopts_no_fit_without_notes(tmp_path):
    clinic = ApprovalHarness(tmp_path / "lost", b"notes")
    await clinic.promote_release("r1")
    adoption = clinic.adoption
    clinic = ApprovalHarness(tmp_path / "empty", None, adoption)
    with pytest.raises(RefusalError):
        await clinic.apply_approval(adoption.promotion)
    with suppress(RefusalError):
        await clinic.promote_release("r1")
    with expect_known_bug():
        assert clinic.adoption == adoption
