"""While no holder is live, a repair pass grows with the fleet plus its releases, not with their product."""

import cProfile

import pytest

from peermoe.blobs.store import Pin
from peermoe.coordinator.core import events, promotions, releases
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.coordinator.test_repair_cost import advance_time
from tests.ledger.builders import CLINICS, build_commit, build_save


def create_promoted_driver(clinic_count, release_count):
    """Each release has other weights of expert 0, and `clinic_count` further clinics serve the last one."""
    driver = Driver()
    context, state = driver.machine._context, driver.view.state
    for number in range(release_count):
        state.lineages[0].merged_round = -1
        context.outbox.append_record(build_save(state))
        context.outbox.append_record(commit := build_commit(state))
        for holder in commit.holders:
            driver.send_messages(holder, control.Held(Pin(0, commit.parent_version, commit.digest)))
        releases.append_release(context, f"v{number}", 0.0, is_daily=False)
    promotions.promote_release(context, f"v{release_count - 1}", [], is_forced=True)
    for name in map("clinic-{}".format, range(clinic_count)):
        driver.connect_clinic(name)
        driver.send_messages(name, control.ApprovedServed(state.promotions.default))
    return driver


def count_calls_of_a_pass(clinic_count, release_count, are_disks_lost):
    driver = create_promoted_driver(clinic_count, release_count)
    for name in CLINICS if are_disks_lost else ():
        driver.connect_clinic(name)
    for name in driver.machine._fleet.members:
        driver.send_event(events.SessionClosed(name))
    advance_time(driver, 10)
    with cProfile.Profile() as profile:
        advance_time(driver, 1)
        names = driver.view.list_under_replicated()
    assert len(names) >= release_count
    return sum(entry.callcount for entry in profile.getstats())


@pytest.mark.parametrize("are_disks_lost", [False, True])
def test_pass_at_ten_times_the_clinics_and_releases_takes_at_most_ten_times_the_calls(are_disks_lost):
    small, large = (count_calls_of_a_pass(30 * scale, 10 * scale, are_disks_lost) for scale in (1, 10))
    assert large <= 10 * small


def test_clinic_that_starts_to_serve_a_lost_release_becomes_its_source():
    driver = create_promoted_driver(0, 1)
    for name in CLINICS:
        driver.connect_clinic(name)
    advance_time(driver, 1)
    assert driver.view.find_lost_releases()
    driver.send_messages("b", control.ApprovedServed(driver.view.state.promotions.default))
    advance_time(driver, 1)
    assert not driver.view.find_lost_releases()
    digest = driver.view.state.get_head(0).digest
    requests = driver.list_messages(control.Replicate)
    assert {name for name, request in requests if request.pins[0].digest == digest} == {"b"}
