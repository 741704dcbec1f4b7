"""A contribution is refused if a rollback has withdrawn the shared parts with which it was trained."""

import pytest
from msgspec.structs import replace

from peermoe.coordinator.core import events
from peermoe.ledger.records import ContributionSaved
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, Driver


@pytest.mark.parametrize(("shared_version", "expected_codes"), [(0, ["stale_base"]), (1, []), (None, [])])
def test_restored_base_needs_the_restored_shared_parts(shared_version, expected_codes):
    driver = Driver()
    driver.machine._repairer.gather_holders = lambda *_: ("c", "d")
    driver.send_event(events.RollbackRequested(0, 0.0))
    declaration = replace(DECLARATION, base_version=1, shared_version=shared_version)
    driver.send_messages("a", control.Declare(declaration, True, False))
    for holder in "bc":
        driver.send_messages(holder, control.Held(declaration.get_pin("a"), 1.0))
    assert [refusal.code for _, refusal in driver.list_messages(control.Refusal)] == expected_codes
    assert len(driver.list_records(ContributionSaved)) == (not expected_codes)
