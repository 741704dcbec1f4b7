"""A release does not inherit the fit of a deleted one with the same name and weights."""

import msgspec
import pytest

from peermoe.blobs.store import compute_digest
from peermoe.serving.release_store import compute_manifest_key
from tests.support.approval import BLOBS, ApprovalHarness


def write_undated_manifest(directory, release, personal):
    """Write the files of 0.2.0."""
    content = msgspec.msgpack.encode({"blobs": BLOBS, "personal": personal, "has_notes": True})
    for index in range(2):
        path = directory / f"v1.{compute_manifest_key(release, BLOBS)}.{index}.manifest"
        path.write_bytes(compute_digest(content).encode() + content)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_recreated_release_does_not_serve_the_rejected_fit(tmp_path, is_restarted):
    clinic = ApprovalHarness(tmp_path, b"rejected", creation_times={"r1": 1.0})
    assert await clinic.evaluate_release("r1") == b"rejected"
    clinic = ApprovalHarness(tmp_path, None) if is_restarted else clinic
    clinic.train_notes, clinic.creation_times["r1"] = b"corrected", 2.0
    assert await clinic.promote_release("r1") == b"corrected"


async def test_clinic_that_still_serves_the_deleted_release_fits_the_new_one(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"rejected", creation_times={"r1": 2.0})
    await clinic.promote_release("r1")
    # The coordinator's clock may have gone backwards.
    clinic.train_notes, clinic.creation_times["r1"] = b"corrected", 1.0
    assert await clinic.evaluate_release("r1") == b"corrected"
    clinic = ApprovalHarness(tmp_path, b"later", clinic.adoption, clinic.creation_times)
    assert await clinic.promote_release("r1") == b"corrected"


async def test_equal_fit_of_another_release_does_not_replace_the_served_one(tmp_path):
    clinic = ApprovalHarness(tmp_path, b"first", creation_times={"r1": 1.0, "r2": 2.0})
    await clinic.promote_release("r1")
    await clinic.evaluate_release("r2")
    clinic = ApprovalHarness(tmp_path, b"later", clinic.adoption, clinic.creation_times)
    assert await clinic.promote_release("r1") == b"first"
    assert clinic.channel.served_manifest.created_at == 1.0


async def test_upgrade_binds_stored_fits_to_the_releases_that_exist_at_the_join(tmp_path):
    for release in ("kept", "recreated", "deleted"):
        write_undated_manifest(tmp_path, release, b"scored")
    await ApprovalHarness(tmp_path, b"later", None, {"kept": 1.0, "recreated": 2.0}).join_network()
    clinic = ApprovalHarness(tmp_path, b"later", None, {"kept": 1.0, "recreated": 3.0, "deleted": 4.0})
    served = [await clinic.promote_release(release) for release in clinic.creation_times]
    assert served == [b"scored", b"later", b"later"]


async def test_restored_undated_file_does_not_replace_a_later_fit(tmp_path):
    await ApprovalHarness(tmp_path, b"scored", None, {"r1": 1.0}).evaluate_release("r1")
    write_undated_manifest(tmp_path, "r1", b"earlier")
    assert await ApprovalHarness(tmp_path, b"later", None, {"r1": 1.0}).promote_release("r1") == b"scored"
