"""Releases with equal weights have separate personal parts."""

import pytest

from peermoe.serving.release_store import Manifest, ReleaseStore
from peermoe.storage.cache import CacheDirectory
from tests.support.approval import BLOBS, ApprovalHarness


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_promotion_serves_the_fit_scored_for_its_release(tmp_path, is_restarted):
    clinic = ApprovalHarness(tmp_path, b"first")
    assert await clinic.evaluate_release("r1") == b"first"
    clinic.train_notes = b"second"
    assert await clinic.evaluate_release("r1.0") == b"second"
    if is_restarted:
        clinic = ApprovalHarness(tmp_path, b"third")
    assert await clinic.promote_release("r1") == b"first"
    assert await clinic.promote_release("r1.0") == b"second"
    assert await clinic.promote_release("r1") == b"first"


async def test_promotion_without_an_evaluation_fits_the_current_notes(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"rejected")
    await clinic.evaluate_release("r1")
    clinic.train_notes = b"corrected"
    assert await clinic.promote_release("r2") == b"corrected"


async def test_evaluations_keep_the_adopted_fit(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"first")
    await clinic.promote_release("r1")
    clinic.train_notes = b"second"
    assert await clinic.evaluate_release("r1") == b"first"
    assert await clinic.evaluate_release("r2") == b"second"
    clinic = ApprovalHarness(tmp_path, b"third", clinic.adoption)
    assert await clinic.promote_release("r1") == b"first"


async def test_evaluation_refits_an_unpromoted_release_whose_fit_equals_the_served_one(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"first")
    await clinic.promote_release("r1")
    assert await clinic.evaluate_release("r2") == b"first"
    clinic.train_notes = b"second"
    assert await clinic.evaluate_release("r2") == b"second"
    assert await clinic.promote_release("r2") == b"second"
    assert await clinic.promote_release("r1") == b"first"


async def test_evaluation_keeps_the_fit_of_a_release_that_was_approved_earlier(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"first")
    await clinic.promote_release("r1")
    clinic.train_notes = b"second"
    await clinic.promote_release("r2")
    clinic = ApprovalHarness(tmp_path, b"damaged", clinic.adoption)
    assert await clinic.evaluate_release("r1") == b"first"
    assert await clinic.promote_release("r1") == b"first"


async def test_evaluation_keeps_a_fit_of_format_1_because_it_may_have_been_approved(tmp_path):
    ReleaseStore(tmp_path, CacheDirectory(tmp_path)).write_manifest(Manifest(BLOBS, b"first"), "r1")
    assert await ApprovalHarness(tmp_path, b"damaged").evaluate_release("r1") == b"first"
