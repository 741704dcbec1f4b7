from peermoe.blobs.store import Pin
from peermoe.coordinator.core import events
from peermoe.coordinator.core.cohorts import apply_changes
from peermoe.matching.protocol import Split
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import CLINICS, create_digest


def test_a_lineage_closes_once_its_only_member_is_revoked():
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "merged")
    state, context = driver.view.state, driver.machine._context
    member = next(name for name in driver.machine._fleet.members if name not in roots)
    apply_changes(context, [Split(0, 0, [member])])
    lineage = state.get_lineage(member, 0)
    served_version = state.get_head(lineage).number

    driver.send_event(events.RevocationRequested(member))
    apply_changes(context, [])
    assert lineage != 0
    assert state.list_lineages(0) == [0]
    assert state.get_head(state.get_lineage(member, 0)).number > served_version


def test_a_head_whose_contributions_were_retired_gets_a_new_number_when_the_round_closes():
    driver = Driver()
    driver.save_contribution()
    for holder in "bc":
        driver.send_messages(holder, control.Held(Pin(0, 0, create_digest(0))))
    driver.send_event(events.RevocationRequested("a"))
    for clinic in set(CLINICS) - {"a"}:
        driver.send_messages(clinic, control.Intent(1, {}, [], None))
    state = driver.view.state
    for now in range(1, 3600):
        driver.set_clock(now)
        driver.send_messages("b")
        if driver.machine._is_deciding_cohorts:
            break
    assert state.get_head(0).number == 0
    driver.send_event(events.CohortsDecided([]))
    assert (state.get_head(0).number, state.get_head(0).digest) == (1, create_digest(0))
    assert state.is_identity_used("a", 0, 1) is False
