"""Rounding errors that no later merge adds."""

from tests.blobs.deltas import Lineage, create_coordinates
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
