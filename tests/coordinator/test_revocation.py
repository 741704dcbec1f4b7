from peermoe.coordinator.core import events
from peermoe.coordinator.core.cohorts import apply_changes
from peermoe.matching.protocol import Split
from tests.coordinator.test_machine import Driver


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
