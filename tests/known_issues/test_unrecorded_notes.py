from contextlib import suppress

import pytest

from peermoe.coordinator.core import promotions, releases
from peermoe.errors import RefusalError
from peermoe.ledger.records import TrainersChanged
from peermoe.protocol.control import Health
from tests.clinic.test_lost_notes_approval import create_wiped_clinic
from tests.coordinator.test_machine import Driver
from tests.support.approval import ApprovalHarness
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A wiped clinic can adopt an unfitted model after an upgrade")
@pytest.mark.parametrize("has_deleted_release", [False, True])
async def test_wiped_clinic_waits_for_notes_that_it_lost_before_the_upgrade(tmp_path, has_deleted_release):
    driver = Driver()
    context = driver.machine._context
    # The records of 0.2.0 lack `without_notes`.
    for has_announced in (True, None):
        context.outbox.append_record(TrainersChanged(trainers={"a": has_announced}))
    driver.send_messages("a", Health("0.2.1", note_count=0, is_training=True))
    releases.create_release(context, "r2", 0.0)
    promotions.promote_release(context, "r2", [])
    if has_deleted_release:
        clinic = await create_wiped_clinic(tmp_path, b"notes")
        clinic.channel._loader.query_blobs.return_value = None
    else:
        clinic = ApprovalHarness(tmp_path, None)
    clinic.has_had_notes = promotions.describe_approval(context.state, "a").has_had_notes
    personal_parts = None
    with suppress(RefusalError):
        personal_parts = await clinic.promote_release("r2")
    with expect_known_bug():
        assert personal_parts != b""
