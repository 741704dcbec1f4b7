"""What repair costs while it cannot succeed, and while holders pause again and again."""

from peermoe.coordinator.core import events
from peermoe.coordinator.core.releases import create_release
from peermoe.ledger.records import ReleaseHoldersChanged
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver


def advance_time(driver, duration_s):
    for _ in range(duration_s):
        driver.set_clock(driver.now + 1)
        driver.send_messages("a")


def create_merged_driver():
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots[:2]:
        driver.report_merge(root, plan, "merged")
    return driver, roots[:2]


def test_requests_back_off_while_no_peer_stores_a_copy():
    driver, (first, _) = create_merged_driver()
    driver.send_event(events.SessionClosed(first))
    advance_time(driver, 600)
    assert driver.view.list_under_replicated() == ["expert 0, version 1"]
    assert 5 <= len(driver.list_messages(control.Replicate)) <= 10


def test_only_the_first_pause_of_a_holder_of_a_release_costs_a_record():
    driver, roots = create_merged_driver()
    create_release(driver.machine._context, "approved", 0.0)
    driver.send_event(events.LivenessChanged(roots[0], False))
    advance_time(driver, 10)
    _, request = driver.list_messages(control.Replicate)[0]
    spare = request.candidates[0].name
    driver.send_messages(spare, *map(control.Held, request.pins))
    for holder in (*roots, spare, *roots):
        driver.send_event(events.LivenessChanged(holder, False))
        advance_time(driver, 10)
        driver.send_event(events.LivenessChanged(holder, True))
    (record,) = driver.list_records(ReleaseHoldersChanged)
    assert set(record.holders) == {*roots, spare}
    assert driver.view.list_under_replicated() == []
