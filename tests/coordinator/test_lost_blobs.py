"""Any copy is a source for repair. What has none is reported, and blocks nothing."""

from unittest.mock import Mock

import msgspec
import pytest

from peermoe.coordinator.core import events
from peermoe.coordinator.core.releases import create_release
from peermoe.coordinator.dashboard.alarms import describe_alarm
from peermoe.ledger import records
from peermoe.ledger.promotions import Promotion
from peermoe.ledger.releases import Release, ReleasedLineage
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, PIN, Driver
from tests.coordinator.test_repair_cost import advance_time, create_driver_with_releases, create_merged_driver
from tests.ledger.builders import CLINICS, create_digest


def empty_disks(driver, clinics):
    for clinic in clinics:
        driver.connect_clinic(clinic)


def store_requested_copies(driver):
    """Return the sources."""
    requests, driver.messages = driver.list_messages(control.Replicate), []
    for _, request in requests:
        for peer in request.candidates[: request.holder_count]:
            driver.send_messages(peer.name, *map(control.Held, request.pins))
    return {source for source, _ in requests}


def get_alarm(driver):
    status = Mock(
        ledger_loss="", witness_count=3, live_inbound_count=4, destroyed=driver.view.list_destroyed()
    )
    return describe_alarm(status, (), {}, True, ())


@pytest.mark.parametrize("is_own_cohort", [True, False])
def test_outbound_clinic_that_serves_a_release_restores_its_cohorts_version(is_own_cohort):
    driver = create_driver_with_releases(1)
    (digest,) = driver.view.state.releases.versions[1]
    lineages = [ReleasedLineage(1, 1, digest, ())]
    lineages += [] if is_own_cohort else [ReleasedLineage(1, 9, create_digest("other"), ("d",))]
    driver.view.state.releases.by_name["v1"] = Release(1, 0.0, False, lineages)
    driver.connect_clinic("d", is_inbound=False)
    driver.send_messages("d", control.ApprovedServed(Promotion("v1", 1)))
    empty_disks(driver, "bc")
    advance_time(driver, 2)
    assert driver.view.find_lost_releases() == (set() if is_own_cohort else {"v1"})
    assert ("expert 1, version 1" in get_alarm(driver)) != is_own_cohort
    assert store_requested_copies(driver) == ({"d"} if is_own_cohort else set())
    advance_time(driver, 4)
    # The third copy.
    store_requested_copies(driver)
    advance_time(driver, 2)
    assert len(driver.view.list_under_replicated()) == (0 if is_own_cohort else 1)


def test_lost_head_is_replaced_by_its_parent_and_saved_work_stays():
    driver, roots = create_merged_driver()
    late = msgspec.structs.replace(DECLARATION, digest=create_digest("late"))
    empty_disks(driver, roots)
    driver.send_messages("d", control.Declare(late, True, False))
    for holder in "bc":
        driver.send_messages(holder, control.Held(late.get_pin("d"), 1.0))
    assert driver.view.list_lost() == ["expert 0, version 1"]
    assert "expert 0, version 1" in get_alarm(driver)
    advance_time(driver, 35)
    store_requested_copies(driver)
    advance_time(driver, 2)
    state = driver.replay_records()
    assert (state.get_head(0).number, state.get_head(0).digest) == (2, driver.genesis.initial_digests[0])
    assert list(state.lineages[0].pending) == ["d:0:0"]
    state.check_base(0, 0, late.base_digest)
    assert {head.version for _, item in driver.list_messages(control.Heads) for head in item.heads} >= {2}
    assert (driver.view.list_lost(), get_alarm(driver)) == (["expert 0, version 1"], "")


@pytest.mark.parametrize("copy", ["absent_holder", "absent_reader", "absent_approver"])
def test_head_is_not_replaced_while_an_absent_clinic_has_a_copy(copy):
    driver, roots = create_merged_driver()
    absent = roots[0] if copy == "absent_holder" else min(set(CLINICS) - {"a", *roots})
    if copy == "absent_reader":
        driver.send_messages(absent, control.Served({0: 1}))
    elif copy == "absent_approver":
        create_release(driver.machine._context, "v1", 0.0)
        driver.send_messages(absent, control.ApprovedServed(Promotion("v1", 1)))
    driver.send_event(events.LivenessChanged(absent, False))
    empty_disks(driver, set(roots) - {absent})
    for _ in range(60):
        advance_time(driver, 1)
        store_requested_copies(driver)
    assert (driver.view.list_lost(), driver.list_records(records.VersionRolledBack)) == ([], [])


def create_driver_with_lost_contribution():
    driver = Driver()
    driver.save_contribution()
    empty_disks(driver, "abc")
    assert driver.view.list_lost() == driver.view.list_under_replicated() == ["a:0:0"]
    assert "a:0:0" in get_alarm(driver)
    driver.messages.clear()
    return driver


def test_lost_contribution_lowers_no_other_coefficient():
    driver = create_driver_with_lost_contribution()
    other = msgspec.structs.replace(DECLARATION, digest=create_digest("other"))
    driver.send_messages("d", control.Declare(other, True, False))
    for holder in "bc":
        driver.send_messages(holder, control.Held(other.get_pin("d"), 1.0))
    *_, plan = driver.seal_lineage()
    assert [(term.contribution_id, term.coefficient) for term in plan.root.list_terms()] == [("d:0:0", 1)]


def test_retry_restores_a_lost_contribution_before_its_receipt():
    driver = create_driver_with_lost_contribution()
    driver.send_messages("a", control.Declare(DECLARATION, False, True))
    assert driver.list_messages(control.Holders) and not driver.list_messages(control.Receipt)
    driver.send_messages("a", control.Declare(DECLARATION, True, False))
    for holder in "bc":
        driver.send_messages(holder, control.Held(PIN, 1.0))
    assert driver.list_messages(control.Receipt)
    assert driver.view.list_under_replicated() == []
    assert len(driver.list_records(records.ContributionSaved)) == 1


def test_lost_contribution_is_retired_after_eight_rounds():
    driver = create_driver_with_lost_contribution()
    state = driver.view.state
    while not driver.list_records(records.ContributionLost):
        assert state.round_number < 12
        advance_time(driver, 1)
        if driver.machine._scheduler.match_reports is not None:
            driver.send_event(events.CohortsDecided([]))
    assert state.round_number >= 9
    assert not driver.replay_records().lineages[0].pending
    assert (driver.view.list_under_replicated(), get_alarm(driver)) == ([], "")
