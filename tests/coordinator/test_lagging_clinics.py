"""A live clinic that stays behind the heads is not shown as healthy."""

from peermoe.ledger.records import MAX_STALENESS
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.coordinator.test_retention import close_round


def test_clinic_needs_attention_until_it_is_current_again():
    driver = Driver()

    def describe_clinic(name):
        return driver.view.describe_member(name)[0].drop_past_problem(driver.view.state.round_number)

    for number in range(1, MAX_STALENESS + 3):
        close_round(driver)
        driver.send_messages("a", control.Served({}, number))
    assert not describe_clinic("a").needs_attention
    assert describe_clinic("b").last_problem.startswith("behind: ")
    driver.send_messages("b", control.Served({}, number))
    assert not describe_clinic("b").needs_attention
