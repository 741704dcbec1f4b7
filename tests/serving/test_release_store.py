import os

import numpy as np

from peermoe.blobs.store import compute_digest
from peermoe.protocol.control import ReleaseBlob
from peermoe.serving.release_store import (
    ReleaseStore,
    compute_manifest_key,
    compute_release_key,
    create_manifest,
)
from peermoe.storage.cache import CacheDirectory


def test_deletion_keeps_the_release_in_use_and_the_newest_personal_parts(tmp_path):
    store, manifests = ReleaseStore(tmp_path, CacheDirectory(tmp_path)), []
    for index in range(20):
        store.write_blob(digest := compute_digest(bytes([index])), bytes([index]))
        blobs = {0: ReleaseBlob(index, digest, None, 0)}
        manifests.append(create_manifest(blobs, {"offsets": np.full(3, index, np.float32)}))
        store.write_manifest(manifests[-1], "v1")
        for path in tmp_path.glob(f"*{compute_release_key(blobs)}*"):
            os.utime(path, (index, index))
    store = ReleaseStore(tmp_path, CacheDirectory(tmp_path))
    store.delete_other_blobs({manifests[0].blobs[0].digest})
    store.delete_old_manifests({compute_release_key(manifests[0].blobs)})
    assert [store.read_blob(item.blobs[0].digest) for item in manifests] == [b"\0", *[None] * 19]
    found = [store.find_manifest(digest=item.compute_digest()) for item in manifests]
    assert found == [manifests[0], None, None, None, *manifests[4:]]


def test_personal_parts_are_kept_for_as_long_as_their_release_exists(tmp_path):
    store, manifests, names = ReleaseStore(tmp_path, CacheDirectory(tmp_path)), [], []
    for index in range(20):
        blobs = {0: ReleaseBlob(index, compute_digest(bytes([index])), None, 0)}
        manifests.append(create_manifest(blobs, {"offsets": np.full(3, index, np.float32)}))
        names.append(f"v1.{index}")
        store.pin_release(names[-1], blobs, names)
        store.write_manifest(manifests[-1], names[-1])
        for path in tmp_path.glob(f"*{compute_release_key(blobs)}*"):
            os.utime(path, (index, index))

    def list_kept_manifests():
        store.delete_old_manifests(())
        return [item for item in manifests if store.find_manifest(digest=item.compute_digest())]

    store = ReleaseStore(tmp_path, CacheDirectory(tmp_path))
    assert list_kept_manifests() == manifests
    # All but two releases are deleted, and the name of the second now has the last one's weights.
    store.pin_release(names[1], manifests[-1].blobs, names[:2])
    assert list_kept_manifests() == [manifests[0], *manifests[3:]]


def test_a_fit_with_notes_keeps_the_adopted_manifest_without_notes(tmp_path):
    store = ReleaseStore(tmp_path, CacheDirectory(tmp_path))
    blobs = {0: ReleaseBlob(0, compute_digest(b""), None, 0)}
    adopted = create_manifest(blobs, {"offsets": np.zeros(3, np.float32)}, has_notes=False)
    evaluated = create_manifest(blobs, {"offsets": np.ones(3, np.float32)})
    store.write_manifest(adopted, "v1")
    store.write_manifest(evaluated, "v1")
    assert store.find_manifest(digest=adopted.compute_digest()) == adopted
    assert store.find_manifest(key=compute_manifest_key("v1", blobs)) == evaluated
