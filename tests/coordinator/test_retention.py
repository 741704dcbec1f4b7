"""The copies of retained and released versions: their loss, their repair and their expiry."""

import random

import pytest

from peermoe.blobs.store import Pin
from peermoe.coordinator.core import events, releases
from peermoe.coordinator.core.capacity import compute_retention_limit
from peermoe.coordinator.core.cohorts import apply_changes
from peermoe.errors import RefusalError
from peermoe.ledger import records
from peermoe.matching.protocol import MatchReport, Split
from peermoe.model.protocol import SHARED
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.coordinator.test_releases import DAY_S
from tests.coordinator.test_repair_cost import advance_time, create_driver_with_releases, create_merged_driver
from tests.ledger.builders import CLINICS, create_digest


def commit_shared_version(driver, holders, round_number=1):
    """Return the pin, which `holders` have reported."""
    number = driver.view.state.last_numbers[SHARED] + 1
    pin = Pin(SHARED, number - 1, create_digest(("shared", number)), lineage=SHARED)
    for holder in holders:
        driver.send_messages(holder, control.Held(pin))
    record = records.VersionCommitted(
        expert=SHARED,
        lineage=SHARED,
        version=number,
        parent_version=number - 1,
        digest=pin.digest,
        round=round_number,
        holders=tuple(holders[:2]),
    )
    driver.machine._context.outbox.append_record(record)
    return pin


def get_oldest_round(driver):
    lineages = driver.view.describe_fleet().lineages
    return next(item.oldest_retained_round for item in lineages if item.lineage == SHARED)


def test_version_without_copies_is_reported_and_not_offered_until_a_copy_returns():
    driver = Driver()
    commit_shared_version(driver, "ad", 1)
    pin = commit_shared_version(driver, "bc", 2)
    driver.send_event(events.ReleaseRequested("approved"))
    commit_shared_version(driver, "ad", 3)
    for holder in "bc":
        driver.connect_clinic(holder)
    assert get_oldest_round(driver) == 3
    assert set(driver.view.describe_fleet().lost) == {"expert shared, version 2"}
    assert driver.view.find_lost_releases() == {"approved"}
    assert driver.view.list_under_replicated() == ["expert shared, version 2"]

    driver.send_messages("b", control.Held(pin))
    assert (get_oldest_round(driver), driver.view.list_lost()) == (0, [])
    assert not driver.view.find_lost_releases()


def test_earlier_version_of_a_silent_holder_is_copied_while_its_lineage_merges():
    driver = Driver()
    pin = commit_shared_version(driver, "bc")
    commit_shared_version(driver, "ad")
    driver.set_liveness("b", False)
    for _ in range(4):
        advance_time(driver, 5)
        commit_shared_version(driver, "ad")
    assert pin.digest in {request.pins[0].digest for _, request in driver.list_messages(control.Replicate)}


def test_clinic_with_the_only_readable_copy_leaves_after_it_is_copied():
    driver = create_driver_with_releases(1)
    pin = Pin(1, 0, create_digest(("released", 1)), lineage=1)
    for holder in "bc":
        driver.set_liveness(holder, False)
    driver.send_messages("d", control.Held(pin), control.Leave())
    advance_time(driver, 12)
    assert not driver.list_records(records.NodeRevoked)
    driver.send_messages("a", control.Held(pin))
    advance_time(driver, 2)
    assert [record.name for record in driver.list_records(records.NodeRevoked)] == ["d"]


def test_rotation_keeps_the_target_of_a_waiting_rollback():
    driver, _ = create_merged_driver()
    context, names = driver.machine._context, driver.view.state.releases.by_name
    for day in range(2):
        releases.rotate_checkpoints(context, day * DAY_S, 1)
    apply_changes(context, [Split(0, 0, ["a"])])
    assert not driver.send_event(events.RollbackRequested("daily-1970-01-01"))
    releases.rotate_checkpoints(context, 2 * DAY_S, 1)
    assert list(names) == ["daily-1970-01-01", "daily-1970-01-02", "daily-1970-01-03"]
    driver.set_clock(60)
    releases.rotate_checkpoints(context, 2 * DAY_S, 1)
    assert list(names) == ["daily-1970-01-02", "daily-1970-01-03"]


def close_round(driver):
    """Run the open round, in which no clinic has notes, and open the next."""
    number = driver.view.state.round_number
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Intent(number, {}, [], None))
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Finished(number, None, 0, 0, 0, 0, MatchReport()))
    driver.send_event(events.CohortsDecided([]))
    advance_time(driver, 2)
    assert driver.view.state.round_number == number + 1


def test_day_gets_its_own_checkpoint_after_a_clock_that_was_ahead():
    driver = Driver()
    releases.rotate_checkpoints(driver.machine._context, DAY_S + 1000, 30)
    for _ in range(2):
        close_round(driver)
    driver.send_event(events.ClockStepped(DAY_S))
    for _ in range(3):
        close_round(driver)
    names = ["daily-1970-01-02", "daily-1970-01-01", "daily-1970-01-02.3"]
    assert list(driver.view.state.releases.by_name) == names


def declare_capacities(driver, capacity_bytes, names=CLINICS):
    """Return the retained version numbers of the shared parts afterwards."""
    for name in names:
        held = map(control.Held, driver.machine._context.holdings.pins_by_clinic[name])
        driver.connect_clinic(name, list(held), capacity_bytes=capacity_bytes)
    advance_time(driver, 5)
    return [version.number for version in driver.view.state.list_retained_versions(SHARED)]


def find_capacity(driver, limit):
    """Return the smallest one that gives `limit`."""
    state, codec = driver.view.state, driver.machine._context.codec
    return next(
        capacity
        for capacity in range(1, 1 << 24, 10)
        if compute_retention_limit(state, codec, len(CLINICS) * [capacity]) == limit
    )


def test_lower_capacities_release_third_copies_and_then_the_oldest_versions():
    driver = Driver()
    pins = [commit_shared_version(driver, "abc", number) for number in range(1, 4)]
    driver.send_messages("d", control.Held(failed_pin := Pin(0, 0, create_digest("uncommitted"))))
    assert declare_capacities(driver, find_capacity(driver, 8)) == [0, 1, 2, 3]
    discarded = {(name, *message.pins) for name, message in driver.list_messages(control.Discard)}
    assert discarded == {("d", failed_pin), *(("c", pin) for pin in pins)}

    assert declare_capacities(driver, find_capacity(driver, 1)) == [2, 3]
    released = {(name, *message.pins) for name, message in driver.list_messages(control.Release)}
    assert released == {("a", pins[0]), ("b", pins[0])}
    assert get_oldest_round(driver) == 2

    declare_capacities(driver, None)
    commit_shared_version(driver, "ab")
    assert declare_capacities(driver, None, ()) == [2, 3, 4]


def test_retention_never_falls_as_a_capacity_rises():
    driver = Driver()
    commit_shared_version(driver, "ab")
    state, codec, generator = driver.view.state, driver.machine._context.codec, random.Random(0)
    capacities, step_bytes, limits = 4 * [1], find_capacity(driver, None) / 50, []
    while not limits or limits[-1] is not None:
        capacities[generator.randrange(4)] += step_bytes
        limits.append(compute_retention_limit(state, codec, capacities))
    assert limits[:-1] == sorted(limits[:-1])
    assert (limits[0], limits[-2]) == (0, state.genesis.retained_versions)


def test_retention_is_unchanged_while_three_clinics_have_no_limit_or_the_disks_fail():
    driver = Driver()
    commit_shared_version(driver, "ab")
    declare_capacities(driver, 1, CLINICS[3:])
    for name in CLINICS:
        driver.send_messages(name, control.Problem("disk_full", "no space"))
    advance_time(driver, 5)
    assert not driver.list_records(records.RetentionChanged)


def test_new_coordinator_awaits_the_capacities_of_absent_clinics():
    driver = Driver()
    commit_shared_version(driver, "ab")
    driver.restart_coordinator(driver.replay_records(), CLINICS[:2])
    declare_capacities(driver, 1, CLINICS[:2])
    assert driver.view.state.retention_limit is None
    advance_time(driver, 300)
    assert driver.view.state.retention_limit == 0


def test_repeated_rollbacks_retain_a_bounded_number_of_versions():
    driver = Driver()
    state = driver.view.state
    for expert in (0, 1, SHARED):
        for holder in "ab":
            driver.send_messages(
                holder, control.Held(Pin(expert, 0, state.get_head(expert).digest, lineage=expert))
            )
    commit_shared_version(driver, "ab")
    for _ in range(100):
        assert driver.send_event(events.RollbackRequested(1))
    assert [version.number for version in state.list_retained_versions(SHARED)] == [0, 1, 101]
    assert len(state.versions[SHARED]) == 3
    assert driver.send_event(events.RollbackRequested(0))
    assert state.get_head(SHARED).digest == state.genesis.initial_digests[SHARED]


@pytest.mark.parametrize(("retention_days", "first_day"), [(0, 1), (1, 3)])
def test_standby_with_a_shorter_retention_keeps_the_number_of_checkpoints(retention_days, first_day):
    driver = Driver()
    context = driver.machine._context
    for day in range(5):
        releases.rotate_checkpoints(context, day * DAY_S, 30)
    for day in (5, 6):
        releases.rotate_checkpoints(context, day * DAY_S, retention_days, keeps_count=True)
    expected = [f"daily-1970-01-0{day}" for day in range(first_day, first_day + 5)]
    assert list(driver.view.state.releases.by_name) == expected


def test_lost_release_is_promoted_for_no_further_clinic_until_a_copy_returns():
    driver = Driver()
    pin = commit_shared_version(driver, "bc", 1)
    driver.send_event(events.ReleaseRequested("r1"))
    driver.send_event(events.PromotionRequested("r1", ["a"]))
    commit_shared_version(driver, "ad", 2)
    for holder in "bc":
        driver.connect_clinic(holder)
    for clinics in ([], ["d"], ["a", "d"]):
        with pytest.raises(RefusalError, match="release r1 is lost"):
            driver.send_event(events.PromotionRequested("r1", clinics))
    assert driver.view.state.promotions.get_promotion("d") is None
    driver.send_event(events.PromotionRequested("r1", ["a"]))

    driver.send_messages("b", control.Held(pin))
    driver.send_event(events.PromotionRequested("r1", []))
    assert driver.view.state.promotions.get_promotion("d").release == "r1"
