"""A revocation first copies what only the revoked clinic holds."""

from types import SimpleNamespace

import pytest

from peermoe.coordinator.api import CoordinatorApi, _Revocation
from peermoe.coordinator.core import events
from peermoe.errors import RefusalError
from peermoe.ledger import records
from peermoe.ledger.remainders import DeferredRemainder, MergeInputs, RemainderIndex
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, Driver
from tests.coordinator.test_repair_cost import advance_time, create_driver_with_releases
from tests.ledger.builders import CLINICS


def try_revocation(driver, name, **options):
    return bool(driver.send_event(events.RevocationRequested(name, **options)))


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
    assert not try_revocation(driver, "c")

    source, request = driver.list_messages(control.Replicate)[0]
    assert source == "c"
    driver.send_messages(request.candidates[0].name, *map(control.Held, request.pins))
    assert try_revocation(driver, "c")
    assert driver.view.list_lost() == []


def test_holder_stays_a_source_while_the_other_is_paused_and_after_its_own_restart():
    driver = create_driver_with_releases(1)
    (pin,) = driver.machine._context.holdings.pins_by_clinic["c"]
    driver.set_liveness("b", False)
    driver.send_event(events.SessionClosed("c"))
    assert not try_revocation(driver, "c")
    advance_time(driver, 10)
    driver.connect_clinic("c", [control.Held(pin)])
    advance_time(driver, 30)
    assert not driver.view.is_live("c")
    assert not try_revocation(driver, "c")
    assert {source for source, _ in driver.list_messages(control.Replicate)} == {"c"}


@pytest.mark.parametrize("is_silent", [False, True], ids=["discarded", "silent"])
def test_copies_that_are_given_up_are_reported_as_lost(is_silent):
    driver = create_driver_with_releases(1)
    assert try_revocation(driver, "b")
    assert not try_revocation(driver, "c")
    if is_silent:
        driver.set_liveness("c", False)
        advance_time(driver, 20)
    assert try_revocation(driver, "c", discards_copies=not is_silent)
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


def test_copy_on_an_unconfirmed_holder_does_not_count():
    driver = create_driver_with_releases(1)
    holders = driver.view.list_other_holders("c")
    assert holders == {"b"}
    assert not try_revocation(driver, "c", unconfirmed_holders=holders)
    assert not driver.view.is_live("c")
    assert not driver.view.awaits_copies("c")
    assert try_revocation(driver, "c")


async def test_request_revokes_only_after_the_other_holder_has_answered():
    driver, silent_names = create_driver_with_releases(1), {"b"}

    async def confirm_holders(names, digests):
        return names & silent_names

    api = CoordinatorApi.__new__(CoordinatorApi)
    api._service = SimpleNamespace(
        get_core=lambda: driver, get_connections=dict, confirm_holders=confirm_holders
    )
    with pytest.raises(RefusalError, match="keeps its key"):
        await api._record_revocation(_Revocation("c", wait_s=0))
    silent_names.clear()
    assert (await api._record_revocation(_Revocation("c", wait_s=0))).name == "c"


def test_merged_input_of_a_remainder_is_copied_although_its_author_is_being_revoked():
    driver = Driver()
    driver.save_contribution()
    state, expert = driver.view.state, DECLARATION.expert
    contribution_id, pending = state.lineages[expert].pending.popitem()
    inputs = MergeInputs(
        version=1,
        round=1,
        parent_digest="parent",
        contributions={contribution_id: pending},
        coefficients=[1.0],
        added_digests=[],
        package_digest="package",
        remainder_digest="remainder",
    )
    state.remainders[expert] = RemainderIndex(by_id={"1": DeferredRemainder(inputs)})
    for name in (pending.record.clinic, *pending.holders):
        driver.machine._exclude_clinic(name, False)
    assert all(map(driver.view.awaits_copies, pending.holders))
