import pytest

from peermoe.coordinator.core import events
from peermoe.matching.protocol import MatchReport
from peermoe.protocol import control
from tests.coordinator.test_round_tail import AUTHORS, RoundDriver
from tests.ledger.builders import CLINICS


def finish_round(driver):
    """Return the typical training time in each round's opening."""
    for root, merge in driver.list_messages(control.Merge):
        driver.report_merge(root, merge.plan, "correct")
    driver.advance_to(100.0)
    for name in (*CLINICS, *AUTHORS):
        driver.send_messages(name, control.Finished(1, None, 0, 0, 0, 0, MatchReport()))
    driver.send_event(events.CohortsDecided([]))
    driver.advance_to(102.0)
    return {item.round: item.typical_training_s for _, item in driver.list_messages(control.RoundOpen)}


def test_opening_has_the_median_training_time_of_the_last_round():
    driver = RoundDriver()
    driver.save_contributions(AUTHORS[:2])
    driver.advance_to(2.0)
    driver.save_contributions(AUTHORS[2:])
    assert finish_round(driver) == pytest.approx({1: 0, 2: 2}, abs=0.2)


@pytest.mark.parametrize("trainer_count", [12, 3])
def test_clinics_that_only_serve_do_not_lower_the_median(trainer_count):
    driver = RoundDriver()
    for name in AUTHORS[trainer_count:]:
        driver.send_messages(name, control.Withdraw(1, 0))
    driver.advance_to(2.0)
    driver.save_contributions(AUTHORS[:trainer_count])
    assert finish_round(driver) == pytest.approx({1: 0, 2: 2}, abs=0.2)
