"""Open bugs that concern the copies of saved, retained and released data."""

from peermoe.coordinator.core import events
from peermoe.ledger import records
from tests.audit.test_network import append_batch, audit_chain, chain  # noqa: F401
from tests.coordinator.test_machine import Driver
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("audit accepts revoked holders")
def test_audit_reports_a_contribution_whose_holders_are_revoked(chain):  # noqa: F811
    revocations = [records.NodeRevoked(name=n, role="clinic", keys=(n,), reason="revoked") for n in "bc"]
    append_batch(chain, revocations)
    report = audit_chain(chain, lambda _: {"delta"})
    with expect_known_bug():
        assert report.violations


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
