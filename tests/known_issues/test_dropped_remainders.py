"""Rounding errors that no later merge adds."""

from peermoe.coordinator.core.releases import create_release
from peermoe.ledger.records import VersionCommitted
from peermoe.protocol.control import Held, Pin
from tests.blobs.deltas import Lineage, create_coordinates
from tests.coordinator.test_last_copies import create_digest, create_merged_driver
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A fold drops its rounding error")
def test_folds_keep_their_rounding_error_in_the_remainder():
    lost_shares = []
    for folds in (False, True):
        lineage = Lineage()
        for seed in range(8):
            lineage.merge_deltas([create_coordinates(seed)], folds=folds)
        lost_shares.append(lineage.measure_lost_share())
    assert lost_shares[0] < 1e-4
    with expect_known_bug():
        assert lost_shares[1] < 1e-4


@mark_known_bug("Releases with equal weights share one remainder")
def test_later_release_with_equal_weights_keeps_its_own_remainder():
    driver, roots = create_merged_driver()
    context, head = driver.machine._context, driver.view.state.get_head(0)
    create_release(context, "first", 0.0)
    # The merge's step rounds to zero, so all of it is in the remainder.
    remainder_digest = create_digest("remainder")
    for root in roots:
        driver.send_messages(root, Held(Pin(0, 1, remainder_digest)))
    context.outbox.append_record(
        VersionCommitted(
            expert=0,
            lineage=0,
            version=2,
            parent_version=1,
            digest=head.digest,
            round=1,
            holders=tuple(roots),
            remainder_digest=remainder_digest,
        )
    )
    create_release(context, "second", 0.0)
    assert driver.view.state.get_head(0).remainder_digest == remainder_digest
    with expect_known_bug():
        assert driver.view.state.releases.find_version(0, head.digest).remainder_digest == remainder_digest
