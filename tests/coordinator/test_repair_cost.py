"""What repair costs while it cannot succeed, and while holders pause again and again."""

from collections import Counter

import pytest

from peermoe.blobs.store import Pin
from peermoe.coordinator.core import events
from peermoe.coordinator.core.attempts import AttemptRegistry
from peermoe.coordinator.core.releases import create_release
from peermoe.ledger.records import HoldersChanged
from peermoe.ledger.releases import ReleasedVersion
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import create_digest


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
    counts = Counter(request.pins[0].digest for _, request in driver.list_messages(control.Replicate))
    assert counts.keys() == driver.view.state.get_head(0).list_blobs().keys()
    assert all(5 <= count <= 10 for count in counts.values())


def test_a_release_gets_a_third_copy_of_each_blob():
    driver, roots = create_merged_driver()
    create_release(driver.machine._context, "approved", 0.0)
    assert driver.view.list_under_replicated() == ["expert 0, version 1"]
    advance_time(driver, 1)
    for _, request in driver.list_messages(control.Replicate):
        driver.send_messages(request.candidates[0].name, *map(control.Held, request.pins))
    advance_time(driver, 60)
    blobs = driver.replay_records().get_blob_table(0).blobs
    assert blobs.keys() == driver.view.state.get_head(0).list_blobs().keys()
    assert all(len(set(blob.holders) - set(roots)) == 1 and len(blob.holders) == 3 for blob in blobs.values())
    assert (driver.view.list_under_replicated(), driver.list_messages(control.Discard)) == ([], [])


def test_only_the_first_pause_of_a_holder_of_a_release_costs_a_record():
    driver = create_driver_with_releases(1, "abc")
    driver.set_liveness("b", False)
    advance_time(driver, 10)
    ((_, request),) = driver.list_messages(control.Replicate)
    driver.send_messages("d", control.Held(request.pins[0]))
    for holder in "bcdbc":
        driver.set_liveness(holder, False)
        advance_time(driver, 10)
        driver.set_liveness(holder, True)
    (record,) = driver.list_records(HoldersChanged)
    assert set(record.holders) == set("abcd")
    assert driver.view.list_under_replicated() == []


def create_driver_with_releases(version_count, holders="bc"):
    """`holders` have every released version of expert 1."""
    driver = Driver()
    versions = driver.view.state.releases.versions.setdefault(1, {})
    for number in range(1, version_count + 1):
        digest = create_digest(("released", number))
        versions[digest] = ReleasedVersion(number, digest, tuple(holders))
        for holder in holders:
            driver.send_messages(holder, control.Held(Pin(1, 0, digest, lineage=1)))
    return driver


def test_copies_are_paced_while_a_holder_is_silent_but_not_once_it_has_lost_its_disk():
    driver = create_driver_with_releases(200, "abc")
    driver.set_liveness("b", False)
    advance_time(driver, 25)
    assert 10 <= len(driver.list_messages(control.Replicate)) <= 30
    assert len(driver.view.list_under_replicated()) == 200
    driver.connect_clinic("b")
    advance_time(driver, 1)
    assert len({request.pins[0] for _, request in driver.list_messages(control.Replicate)}) == 200


def test_a_surplus_copy_is_discarded_and_its_late_report_does_not_count():
    driver = create_driver_with_releases(1, "abc")
    driver.set_liveness("b", False)
    advance_time(driver, 10)
    ((_, request),) = driver.list_messages(control.Replicate)
    driver.send_messages("d", report := control.Held(request.pins[0]))
    advance_time(driver, 40)
    assert not driver.list_messages(control.Discard)
    driver.set_liveness("b", True)
    advance_time(driver, 31)
    assert driver.list_records(HoldersChanged)[-1].holders == ("a", "c", "d")
    assert driver.list_messages(control.Discard) == [("b", control.Discard(request.pins))]

    holdings = driver.machine._context.holdings
    driver.send_messages("b", report, control.Discarded(request.pins))
    assert holdings.find_digest_holders(1, report.pin.digest) == {"a", "c", "d"}
    driver.send_messages("b", report)
    assert holdings.find_digest_holders(1, report.pin.digest) == {"a", "b", "c", "d"}


@pytest.mark.parametrize("is_revoked", [False, True], ids=["empty-disk", "revoked"])
@pytest.mark.parametrize("is_expert_busy", [False, True])
def test_a_silent_further_holder_leaves_the_record_once_its_copy_is_lost(
    is_revoked, is_expert_busy, monkeypatch
):
    if is_expert_busy:
        monkeypatch.setattr(AttemptRegistry, "list_experts", lambda self: set(self._context.state.versions))
    driver = create_driver_with_releases(1, "abc")
    driver.set_liveness("b", False)
    advance_time(driver, 10)
    ((_, request),) = driver.list_messages(control.Replicate)
    driver.send_messages("d", control.Held(request.pins[0]))
    advance_time(driver, 2)
    assert driver.list_records(HoldersChanged)[-1].holders == ("a", "c", "d", "b")
    if is_revoked:
        driver.send_event(events.RevocationRequested("b", False))
        # The other holders verify their copies.
        advance_time(driver, 2)
    else:
        driver.connect_clinic("b")
    advance_time(driver, 2)
    assert driver.list_records(HoldersChanged)[-1].holders == ("a", "c", "d")


def test_a_rollback_repeats_a_background_request_once_as_an_urgent_one():
    driver = create_driver_with_releases(1, "abc")
    driver.connect_clinic("a")
    driver.connect_clinic("b")
    advance_time(driver, 1)
    (version,) = driver.view.state.releases.versions[1].values()
    for _ in range(2):
        assert driver.machine._repairer.gather_holders(1, version) is None
        advance_time(driver, 1)
    assert [request.is_background for _, request in driver.list_messages(control.Replicate)] == [True, False]


def test_two_copies_of_a_release_suffice_if_no_third_clinic_has_room():
    driver = create_driver_with_releases(1)
    for name in "ad":
        driver.connect_clinic(name, capacity_bytes=10**10)
        driver.machine._context.fleet.held_bytes[name] = 10**10
    driver.messages.clear()
    advance_time(driver, 2)
    assert driver.view.state.retention_limit is None
    assert (driver.view.list_under_replicated(), driver.list_messages(control.Replicate)) == ([], [])


def test_a_rollback_waits_for_a_second_copy_of_its_remainder_unless_it_has_none():
    driver, roots = create_merged_driver()
    head, gather_holders = driver.view.state.get_head(0), driver.machine._repairer.gather_holders
    lost = control.Lost([Pin(0, 0, head.remainder_digest)])
    driver.send_messages(roots[0], lost)
    assert gather_holders(0, head) is None
    driver.send_messages(roots[1], lost)
    assert set(gather_holders(0, head)) == set(roots)
