"""Open bugs that concern the copies of saved, retained and released data."""

from peermoe.coordinator.core import events
from tests.coordinator.test_machine import Driver
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Revoking all holders loses a release")
def test_revocation_leaves_a_source_for_a_released_version():
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "merged")
    driver.send_event(events.ReleaseRequested("approved"))
    holdings, digest = driver.machine._context.holdings, driver.view.state.get_head(0).blob_digest
    holders = holdings.find_digest_holders(0, digest)
    assert holders
    for name in holders:
        driver.send_event(events.RevocationRequested(name))
    with expect_known_bug():
        assert holdings.find_digest_holders(0, digest)
