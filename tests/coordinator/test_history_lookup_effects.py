"""A late retry is answered from the history, which the core reads through an effect."""

import pytest

from peermoe.coordinator.core import events
from peermoe.ledger.records import ContributionSaved
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, Driver


@pytest.mark.parametrize("outcome", ["found", "unavailable", "session_replaced"])
def test_a_retry_of_a_merged_contribution_waits_for_the_history(outcome):
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "merged")
    ((_, receipt),), (saved,) = driver.list_messages(control.Receipt), driver.list_records(ContributionSaved)
    driver.messages.clear()

    (request,) = driver.send_event(events.MessagesReceived("a", [control.Declare(DECLARATION, True, False)]))
    assert request.key == saved.contribution_id
    if outcome == "session_replaced":
        driver.connect_clinic("a")
    driver.send_messages("b")
    answer = (None, "not copied yet") if outcome == "unavailable" else ((receipt.sequence, saved), None)
    assert not driver.list_messages(control.Receipt | control.Refusal)
    assert driver.send_event(events.HistoryRead(request.request_id, *answer)) == ()
    driver.send_messages("b")
    sequences = [message.sequence for _, message in driver.list_messages(control.Receipt)]
    codes = [message.code for _, message in driver.list_messages(control.Refusal)]
    expected = {"found": ([receipt.sequence], []), "unavailable": ([], ["catching_up"])}
    assert (sequences, codes) == expected.get(outcome, ([], []))
