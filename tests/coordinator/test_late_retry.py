"""A late retry is answered from the ledger's history."""

from unittest import mock

import pytest

from peermoe.ledger.delta_history import History
from peermoe.ledger.records import ContributionSaved
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, Driver


@pytest.mark.parametrize("is_copied", [True, False])
def test_a_retry_of_a_merged_contribution_is_answered_from_the_history(is_copied):
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "merged")
    ((_, receipt),), (saved,) = driver.list_messages(control.Receipt), driver.list_records(ContributionSaved)
    driver.messages.clear()

    answer = [(receipt.sequence, saved)] if is_copied else [], is_copied
    with mock.patch.object(History, "find_records", return_value=answer) as find_records:
        driver.send_messages("a", control.Declare(DECLARATION, True, False))
    assert find_records.call_args.args[0] == saved.contribution_id
    sequences = [message.sequence for _, message in driver.list_messages(control.Receipt)]
    codes = [message.code for _, message in driver.list_messages(control.Refusal)]
    assert (sequences, codes) == (([receipt.sequence], []) if is_copied else ([], ["catching_up"]))
