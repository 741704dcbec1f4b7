"""Whom a round waits for, and for how long."""

import pytest

from peermoe.config import RoundConfig
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.stragglers import StragglerTimer, list_overdue_members, update_speeds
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


@pytest.mark.parametrize("interval_s", [0.0, 3600.0])
def test_last_clinics_get_twice_the_time_of_the_others_at_any_interval(interval_s):
    driver = RoundDriver(interval_s)
    driver.advance_to(3.0)
    driver.save_contributions(AUTHORS[:-1])
    driver.advance_to(5.9)
    assert driver.find_plan() is None
    driver.advance_to(6.1)
    assert len(driver.find_plan().root.list_terms()) == len(AUTHORS) - 1


@pytest.mark.parametrize("interval_s", [0.0, 3600.0])
def test_many_slow_clinics_are_awaited_until_a_deadline_that_ignores_the_interval(interval_s):
    driver = RoundDriver(interval_s)
    driver.save_contributions(AUTHORS[:-3])
    driver.advance_to(29.0)
    assert driver.find_plan() is None
    driver.advance_to(45.0)
    assert driver.find_plan()


def test_default_deadline_waits_for_a_model_that_trains_slowly_everywhere():
    driver = RoundDriver(3600.0)
    driver.save_contributions(AUTHORS[:2])
    driver.advance_to(200.0)
    driver.save_contributions(AUTHORS[2:])
    assert len(driver.find_plan().root.list_terms()) == len(AUTHORS)


@pytest.mark.parametrize(("author_count", "is_sealed"), [(100, False), (400, True)])
def test_only_a_large_fleet_seals_without_a_clinic_that_has_just_returned(author_count, is_sealed):
    driver = Driver(RoundConfig(minimum_clinics=len(CLINICS) + author_count))
    authors = [f"author-{index}" for index in range(author_count)]
    for name in authors:
        driver.now = 10.0 * (name == authors[-1])
        driver.connect_clinic(name, is_inbound=False)
    for name in (*CLINICS, *authors):
        driver.send_messages(name, control.Intent(1, {} if name in CLINICS else {0: 10}, [], None))
    for name in authors[:-1]:
        pin = RoundDriver.declare_contribution(driver, name)
        for holder in "bc":
            driver.send_messages(holder, control.Held(pin, 1.0))
    assert bool(driver.list_messages(control.Merge)) == is_sealed


def test_large_fleet_waits_in_proportion_to_its_stragglers():
    timer = StragglerTimer(0.0)
    assert not timer.has_expired(1.0, 1000, 10)
    assert timer.delays_too_many(1.4, 2)
    assert not timer.delays_too_many(2.0, 10)
    assert not timer.has_expired(1.3, 1008, 2)
    assert not timer.delays_too_many(1.4, 2)


@pytest.mark.parametrize(
    ("unsaved_counts", "is_omitted"),
    [
        ({0: 1, 1: None}, True),
        ({0: 2, 1: None}, False),
        (dict.fromkeys(range(5), 1), True),
        ({0: 4, 299: 4}, True),
        ({298: 1, 299: 4}, False),
        ({0: 5, 299: 4, 379: 2}, False),
        ({378: 4, 379: 4}, True),
        (dict.fromkeys(range(370, 378), 1), False),
    ],
)
def test_seal_omits_contributions_within_the_budget_of_all_clinics_and_of_each_link_class(
    unsaved_counts, is_omitted
):
    counts = dict.fromkeys(range(4), 10)
    members = {
        str(index): Member(
            str(index), uplink_mbps=10 if index < 260 else 100 + 900 * (index < 370), example_counts=counts
        )
        for index in range(380)
    }
    unfinished = set(map(str, unsaved_counts))
    finished, timer = members.keys() - unfinished, StragglerTimer(0.0)
    arguments = unfinished, finished, members, lambda name: unsaved_counts[int(name)]
    assert not timer.has_expired(2.0, len(finished), len(unfinished))
    assert not timer.can_omit_clinics(2.0, *arguments)
    assert timer.can_omit_clinics(2.11, *arguments) == is_omitted


@pytest.mark.parametrize(("author_count", "is_sealed"), [(130, False), (210, True)])
def test_clinic_that_a_seal_omits_has_not_missed_the_round(author_count, is_sealed):
    driver = Driver(RoundConfig(minimum_clinics=len(CLINICS) + author_count))
    authors = [f"author-{index}" for index in range(author_count)]
    driver.now = 0.0
    for name in authors:
        driver.connect_clinic(name, is_inbound=False)
    RoundDriver.advance_to(driver, 3.0)
    for name in (*CLINICS, *authors):
        driver.send_messages(name, control.Intent(1, {} if name in CLINICS else {0: 10}, [], None))
    for name in authors[:-1]:
        pin = RoundDriver.declare_contribution(driver, name)
        for holder in "bc":
            driver.send_messages(holder, control.Held(pin, 1.0))
    assert not driver.list_messages(control.Merge)
    RoundDriver.advance_to(driver, 3.3)
    assert bool(driver.list_messages(control.Merge)) == is_sealed
    member = driver.machine.view._context.fleet.members[authors[-1]]
    assert (member.missed_round_count, member.is_stalled) == (0, False)


@pytest.mark.parametrize(("returned_at", "is_sealed"), [(3.1, False), (3.5, True)])
def test_clinic_that_returns_at_the_opening_uses_the_budget_of_omissions(returned_at, is_sealed):
    driver = Driver(RoundConfig(minimum_clinics=len(CLINICS) + 210))
    *authors, returned, straggler = (f"author-{index}" for index in range(210))
    driver.now = 0.0
    for name in (*authors, returned):
        driver.connect_clinic(name, is_inbound=False)
    driver.set_liveness(returned, False)
    RoundDriver.advance_to(driver, 3.0)
    driver.connect_clinic(straggler, is_inbound=False)
    assert driver.view.get_round().elapsed_s == 0
    RoundDriver.advance_to(driver, returned_at)
    for name in (returned, straggler, *CLINICS, *authors):
        driver.send_messages(name, control.Intent(1, {} if name in CLINICS else {0: 10}, [], None))
    for name in authors:
        pin = RoundDriver.declare_contribution(driver, name)
        for holder in "bc":
            driver.send_messages(holder, control.Held(pin, 1.0))
    RoundDriver.advance_to(driver, returned_at + 0.1)
    assert bool(driver.list_messages(control.Merge)) == is_sealed


def test_clinic_that_is_slow_whenever_it_has_roles_gets_them_with_exponential_backoff():
    members = [Member(name) for name in AUTHORS]
    rounds_with_roles = []
    for round_number in range(1, 70):
        rounds_with_roles += [] if members[0].is_slow else [round_number]
        trained_s = dict.fromkeys(members, 0.5) | {members[0]: 0.5 if members[0].is_slow else 5.0}
        update_speeds(round_number, trained_s, [], 6.0)
    assert rounds_with_roles == [1, 4, 9, 18, 35, 68]
    assert not any(member.is_slow for member in members[1:])


def test_merge_reserves_weight_for_an_absent_contributor():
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


def test_author_whose_holder_fails_late_in_the_grace_period_has_time_to_upload_again():
    driver = RoundDriver()
    driver.advance_to(1.0)
    driver.declare_contribution(LAST)
    driver.save_contributions(AUTHORS[:-1])
    driver.advance_to(2.0)
    ((_, assignment),) = (item for item in driver.list_messages(control.Assignment) if item[0] == LAST)
    driver.set_liveness(assignment.holders[0][0].name, False)
    driver.advance_to(3.0)
    assert driver.find_plan() is None
    driver.advance_to(3.5)
    assert driver.find_plan()


def test_pause_of_the_coordinator_does_not_use_up_the_deadline():
    driver = RoundDriver()
    driver.save_contributions(AUTHORS[:10])
    driver.now = 1000.0
    driver.advance_to(1001.0)
    assert driver.find_plan() is None


@pytest.mark.parametrize(("late_count", "overdue_count"), [(0, 0), (2, 2), (3, 0)])
def test_clinics_that_serve_late_are_overdue_only_if_they_are_few(late_count, overdue_count):
    served_s = {Member(name): 5.0 if index < late_count else 2.0 for index, name in enumerate(AUTHORS)}
    assert list_overdue_members(served_s, 1.5) == list(served_s)[:overdue_count]
    assert list_overdue_members(served_s, 4.5) == []


@pytest.mark.parametrize("has_trained", [False, True])
def test_clinic_that_missed_a_timer_gets_a_grace_period_only_for_its_upload(has_trained):
    driver = RoundDriver()
    driver.machine.view._context.fleet.members[LAST].missed_round_count = 1
    driver.advance_to(1.0)
    if has_trained:
        driver.declare_contribution(LAST)
    driver.save_contributions(AUTHORS[:-1])
    assert (driver.find_plan() is None) == has_trained
