"""`revoke` and `leave` wait until another clinic has verified a copy of each blob."""

import pytest

from peermoe.blobs.store import Pin
from peermoe.coordinator.core import events
from peermoe.coordinator.core.promotions import describe_release
from peermoe.coordinator.core.releases import create_release, delete_release
from peermoe.ledger import records
from peermoe.ledger.blobs import BlobTable, MergeInputs, Remainder
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, PIN, Driver
from tests.coordinator.test_repair_cost import advance_time, create_driver_with_releases, create_merged_driver
from tests.ledger.builders import CLINICS, create_digest


def try_revocation(driver, name, **options):
    """Allow for the verification of the copies that exist."""
    event = events.RevocationRequested(name, **options)
    if driver.send_event(event):
        return True
    advance_time(driver, 2)
    return bool(driver.send_event(event))


def start_departure(driver, name, command):
    if command == "leave":
        driver.send_messages(name, control.Leave())
    else:
        driver.send_event(events.RevocationRequested(name))


def list_revoked_names(driver):
    return [record.name for record in driver.list_records(records.NodeRevoked)]


def test_last_holder_of_a_release_is_excluded_at_once_and_revoked_after_the_copy():
    driver = create_driver_with_releases(1)
    assert try_revocation(driver, "b")
    assert not try_revocation(driver, "c")
    driver.send_messages("c", control.Declare(DECLARATION, True, False))
    for holder in "ad":
        driver.send_messages(holder, control.Held(DECLARATION.get_pin("c"), 1.0))
    advance_time(driver, 60)
    assert not driver.view.is_live("c")
    assert not driver.list_records(records.ContributionSaved)
    message_count = len(driver.messages)
    driver.connect_clinic("c", map(control.Held, list(driver.machine._context.holdings.pins_by_clinic["c"])))
    assert {type(item) for name, item in driver.messages[message_count:] if name == "c"} == {
        control.Welcome,
        control.KeysExcluded,
    }
    assert not try_revocation(driver, "c")

    source, request = driver.list_messages(control.Replicate)[-1]
    assert source == "c"
    driver.send_messages(request.candidates[0].name, *map(control.Held, request.pins))
    assert try_revocation(driver, "c")
    assert driver.view.list_lost() == []


def test_every_clinic_learns_of_an_exclusion_also_in_a_later_session():
    driver = create_driver_with_releases(1)
    assert try_revocation(driver, "b")
    keys, message_count = tuple(driver.view.state.get_keys("clinic", "c")), len(driver.messages)
    assert keys and not try_revocation(driver, "c")
    assert ("a", control.KeysExcluded(keys)) in driver.messages[message_count:]
    message_count = len(driver.messages)
    driver.connect_clinic("a")
    assert ("a", control.KeysExcluded(keys)) in driver.messages[message_count:]


def test_holder_stays_a_source_while_the_other_is_paused_and_after_its_own_restart():
    driver = create_driver_with_releases(1)
    (pin,) = driver.machine._context.holdings.pins_by_clinic["c"]
    driver.set_liveness("b", False)
    driver.send_event(events.SessionClosed("c"))
    assert not try_revocation(driver, "c")
    advance_time(driver, 8)
    driver.connect_clinic("c", [control.Held(pin)])
    advance_time(driver, 30)
    assert not driver.view.is_live("c")
    assert not try_revocation(driver, "c")
    assert {source for source, _ in driver.list_messages(control.Replicate)} == {"c"}


@pytest.mark.parametrize("is_silent", [False, True])
def test_only_discard_copies_gives_up_a_last_copy(is_silent):
    driver = create_driver_with_releases(1)
    assert try_revocation(driver, "b")
    driver.set_liveness("c", not is_silent)
    assert not try_revocation(driver, "c")
    advance_time(driver, 600)
    assert not try_revocation(driver, "c")
    assert try_revocation(driver, "c", discards_copies=True)
    assert driver.view.list_lost() == ["expert 1, version 1"]


@pytest.mark.parametrize("keeps_contributions", [False, True])
def test_pending_revocation_decides_whether_its_contribution_is_merged(keeps_contributions):
    driver = Driver()
    driver.save_contribution()
    driver.machine._exclude_clinic("a", keeps_contributions)
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Intent(1, {}, [], None))
    driver.set_clock(1.0)
    driver.send_messages("b")
    assert bool(driver.list_messages(control.Merge)) == keeps_contributions


@pytest.mark.parametrize("command", ["revoke", "leave"])
def test_no_copy_counts_until_its_holder_has_verified_it(command):
    driver = create_driver_with_releases(1)
    (pin,) = driver.machine._context.holdings.pins_by_clinic["c"]
    driver.send_messages("d", control.Held(pin))
    driver.stalled_holders = {"b", "d"}
    start_departure(driver, "c", command)
    advance_time(driver, 600)
    assert [(item.holder, item.digests) for item in driver.verifications] == [
        (holder, (pin.digest,)) for holder in "bd"
    ]
    driver.send_event(events.CopiesVerified(driver.verifications[0], False))
    advance_time(driver, 2)
    assert not list_revoked_names(driver)
    driver.send_event(events.CopiesVerified(driver.verifications[1], True))
    advance_time(driver, 1)
    assert list_revoked_names(driver) == ["c"]


def test_verification_of_an_earlier_session_does_not_count():
    driver = create_driver_with_releases(1)
    (pin,) = driver.machine._context.holdings.pins_by_clinic["b"]
    driver.stalled_holders = {"b"}
    assert not try_revocation(driver, "c")
    driver.connect_clinic("b", [control.Held(pin)])
    driver.send_event(events.CopiesVerified(driver.verifications[0], True))
    assert not try_revocation(driver, "c")
    driver.send_event(events.CopiesVerified(driver.verifications[1], True))
    assert try_revocation(driver, "c")


def test_all_named_clinics_are_excluded_at_once_and_none_counts_as_a_holder():
    driver = create_driver_with_releases(1)
    assert not driver.send_event(events.RevocationRequested("b", other_names=frozenset({"c", "witness-1"})))
    assert not any(map(driver.view.is_live, "bc"))
    advance_time(driver, 60)
    assert not list_revoked_names(driver)


def test_next_coordinator_keeps_the_exclusion_and_completes_the_revocation():
    driver = Driver()
    driver.save_contribution()
    driver.stalled_holders = set(CLINICS)
    assert not try_revocation(driver, "b")
    driver.restart_coordinator(driver.replay_records(), CLINICS)
    assert not driver.view.is_live("b")
    assert not list_revoked_names(driver)
    driver.stalled_holders = set()
    driver.connect_clinic("c", [control.Held(PIN, 1.0)])
    advance_time(driver, 2)
    assert list_revoked_names(driver) == ["b"]


@pytest.mark.parametrize("name", ["a", "b"], ids=["author", "holder"])
def test_leave_does_not_wait_for_a_contribution_without_a_copy(name):
    driver = Driver()
    driver.save_contribution()
    for holder in "abc":
        driver.connect_clinic(holder)
    driver.send_messages(name, control.Leave())
    advance_time(driver, 2)
    assert list_revoked_names(driver) == [name]


@pytest.mark.parametrize("is_first_lost", [False, True])
def test_release_with_equal_weights_replaces_only_lost_blobs(is_first_lost):
    driver, roots = create_merged_driver()
    context, head = driver.machine._context, driver.view.state.get_head(0)
    create_release(context, "first", 0.0)
    # A merge whose step is zero changes only the package.
    package_digest = create_digest("longer package")
    for root in roots:
        if is_first_lost:
            driver.connect_clinic(root)
        driver.send_messages(root, control.Held(Pin(0, 1, package_digest)))
    context.outbox.append_record(
        records.VersionCommitted(
            expert=0,
            lineage=0,
            version=2,
            parent_version=1,
            digest=head.digest,
            round=1,
            holders=tuple(roots),
            package_digest=package_digest,
        )
    )
    create_release(context, "second", 0.0)
    released = driver.view.state.releases.find_version(0, head.digest)
    assert released.blob_digest == (package_digest if is_first_lost else head.blob_digest)


@pytest.mark.parametrize(("name", "other"), [("first", "second"), ("second", "first")])
@pytest.mark.parametrize("deletes_other", [False, True])
def test_rollback_restores_the_remainder_of_a_release_with_equal_weights(name, other, deletes_other):
    driver, roots = create_merged_driver()
    context, state = driver.machine._context, driver.view.state
    head = state.get_head(0)
    create_release(context, "first", 0.0)
    expected = {"first": head.remainder_digest, "second": create_digest("remainder")}
    for root in roots:
        driver.send_messages(root, control.Held(Pin(0, 1, expected["second"])))
    # The merge's step rounds to zero, so all of it is in the remainder.
    version = {
        "expert": 0,
        "lineage": 0,
        "version": 2,
        "parent_version": 1,
        "round": 1,
        "digest": head.digest,
    }
    context.outbox.append_record(
        records.VersionCommitted(**version, holders=tuple(roots), remainder_digest=expected["second"])
    )
    create_release(context, "second", 0.0)
    if deletes_other:
        delete_release(context, other)
    assert expected[name] in {item.remainder_digest for item in state.releases.versions[0].values()}
    assert describe_release(context, name, CLINICS[0]).blobs[0].digest == head.digest
    assert driver.send_event(events.RollbackRequested(name))
    assert state.get_head(0).remainder_digest == expected[name]
    for remaining in list(state.releases.by_name):
        delete_release(context, remaining)
    assert not state.releases.versions[0]


def test_merged_input_of_a_remainder_is_copied_although_its_author_is_being_revoked():
    driver = Driver()
    driver.save_contribution()
    state, expert = driver.view.state, DECLARATION.expert
    contribution_id, pending = state.lineages[expert].pending.popitem()
    inputs = MergeInputs(
        parent_digest="parent",
        contributions={contribution_id: pending},
        coefficients=[1.0],
        added_digests=[],
        package_digest="package",
        remainder_digest="remainder",
    )
    state.blob_tables[expert] = BlobTable({"1": Remainder(inputs)})
    for name in (pending.record.clinic, *pending.holders):
        driver.machine._exclude_clinic(name, False)
    assert all(map(driver.machine._departures.has_last_copy, pending.holders))
