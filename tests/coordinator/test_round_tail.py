"""Whom a round waits for, and for how long."""

import pytest

from peermoe.config import RoundConfig
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import CLINICS, create_digest

AUTHORS = [f"author-{index}" for index in range(20)]
LAST = AUTHORS[-1]


class RoundDriver(Driver):
    """Round 1 is open at time 0. Each author declares expert 0, and the four other clinics only hold."""

    def __init__(self, interval_s=0.0):
        super().__init__(RoundConfig(interval_s=interval_s, minimum_clinics=len(CLINICS) + len(AUTHORS)))
        self.now = 0.0
        for name in AUTHORS:
            self.connect_clinic(name, is_inbound=False)
        self.send_intents(1)

    def send_intents(self, round_number):
        for name in CLINICS:
            self.send_messages(name, control.Intent(round_number, {}, [], None))
        for name in AUTHORS:
            self.send_messages(name, control.Intent(round_number, {0: 10}, [], None))

    def declare_contribution(self, name):
        declaration = control.Declaration(0, 0, create_digest(0), create_digest(name), 10)
        self.send_messages(name, control.Declare(declaration, True, False))
        return declaration.get_pin(name)

    def save_contributions(self, names):
        for pin in map(self.declare_contribution, names):
            for holder in "bc":
                self.send_messages(holder, control.Held(pin, 1.0))

    def advance_to(self, time_s):
        while self.now < time_s:
            self.now = min(self.now + 0.1, time_s)
            self.set_time(self.now)
            self.send_messages("a")

    def find_plan(self):
        return next((merge.plan for _, merge in self.list_messages(control.Merge)), None)


def test_last_clinics_get_three_times_the_time_of_the_others():
    driver = RoundDriver()
    driver.advance_to(3.0)
    driver.save_contributions(AUTHORS[:-1])
    driver.advance_to(8.9)
    assert driver.find_plan() is None
    driver.advance_to(9.1)
    assert len(driver.find_plan().root.list_terms()) == len(AUTHORS) - 1


def test_slow_clinics_are_awaited_while_they_are_many_or_the_next_round_is_not_due():
    many_slow, not_due = RoundDriver(), RoundDriver(interval_s=20.0)
    many_slow.save_contributions(AUTHORS[:-3])
    not_due.save_contributions(AUTHORS[:-1])
    for driver in (many_slow, not_due):
        driver.advance_to(15.0)
        assert driver.find_plan() is None


def test_merge_leaves_room_for_an_absent_contributor():
    complete, partial = RoundDriver(), RoundDriver()
    complete.save_contributions(AUTHORS)
    for name in AUTHORS[5:]:
        partial.set_liveness(name, False)
    partial.save_contributions(AUTHORS[:5])
    expected = complete.find_plan().root.list_terms()[0].coefficient
    assert [term.coefficient for term in partial.find_plan().root.list_terms()] == pytest.approx(
        [expected] * 5
    )


def test_clinic_that_returns_after_a_long_absence_is_not_awaited_in_that_round():
    driver = RoundDriver()
    driver.set_liveness(LAST, False)
    driver.advance_to(3.0)
    driver.set_liveness(LAST, True)
    driver.save_contributions(AUTHORS[:-2])
    assert driver.find_plan() is None
    driver.save_contributions(AUTHORS[-2:-1])
    assert driver.find_plan()


def test_authors_get_new_candidates_when_a_holder_fails():
    driver = RoundDriver()
    pin = driver.declare_contribution(LAST)
    ((_, assignment),) = (item for item in driver.list_messages(control.Assignment) if item[0] == LAST)
    failed = assignment.holders[0][0]
    driver.set_liveness(failed.name, False)
    driver.send_messages(LAST)
    ((name, holders),) = driver.list_messages(control.Holders)
    assert (name, holders.declaration.digest) == (LAST, pin.digest)
    assert len(holders.candidates) >= 2
    assert failed not in holders.candidates


def test_pause_of_the_coordinator_does_not_use_up_the_deadline():
    driver = RoundDriver()
    driver.save_contributions(AUTHORS[:10])
    driver.now = 1000.0
    driver.advance_to(1001.0)
    assert driver.find_plan() is None
