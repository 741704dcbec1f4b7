"""The store with the neural model, whose versions are seeded initial weights plus factors."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.model.deltas import find_bases
from peermoe.model.neural.dense import compute_dense_deltas, compute_dense_logits
from tests.serving.chains import Chains

EXPERT_BYTES, RESIDENT_COUNT = 2_200_000, 40


@pytest.fixture(scope="module")
def chains():
    return Chains(EXPERT_BYTES, "lowrank", "neural")


def test_factored_tensors_predict_and_train_as_the_weights_through_snapshots_and_a_restart(chains, tmp_path):
    store, layout = chains.open_store(tmp_path, RESIDENT_COUNT), chains.layout.expert
    inputs = np.random.default_rng(0).normal(0, 0.1, (10, layout.shapes["hidden"][1])).astype("f")
    chains.install_head(store, chains.heads[0])
    for _ in range(10):
        served, results = store.get_served(0), []
        assert served.tensors["hidden"] is served.tensors["hidden"]
        assert not isinstance(served.tensors["hidden"], np.ndarray)
        for tensors in (served.tensors, layout.view_tensors(served.weights)):
            logits = compute_dense_logits(inputs, tensors)
            results.append([logits.copy(), logits])
            compute_dense_deltas(
                inputs,
                np.arange(10) % 5,
                logits,
                tensors,
                find_bases(chains.genesis.model, 0, tensors),
                np.eye(5, dtype="f"),
                1e-6,
                0.1,
            )
        np.testing.assert_allclose(*results, rtol=1e-3, atol=1e-3)
        head = chains.advance_expert(store, 0)

    assert not list(tmp_path.iterdir()) and list(store.unsaved_experts) == [0]
    store.save_expert(0)
    store = chains.open_store(tmp_path, RESIDENT_COUNT)
    assert chains.install_head(store, head) == 0
    assert compute_digest(store.get_served(0).weights) == head.digest


def test_installing_and_reading_experts_keeps_no_dense_weights(chains, tmp_path):
    store, heads = chains.open_store(tmp_path, RESIDENT_COUNT), list(map(chains.commit_version, range(1, 9)))
    tracemalloc.start()
    for head in heads:
        assert chains.install_head(store, head) == head.step_size
        assert store.get_served(head.expert).tensors["output"].any()
    used_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert used_bytes < len(heads) * EXPERT_BYTES / 4
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < EXPERT_BYTES / 4


@pytest.mark.parametrize("has_step", [False, True])
def test_package_of_other_weights_is_rejected(chains, tmp_path, has_step):
    store, head = chains.open_store(tmp_path), chains.commit_version(10 + has_step)
    with pytest.raises(RefusalError, match="is rejected"):
        chains.install_head(store, replace(head, digest="f" * 64, step_digest=has_step and head.step_digest))
    assert store.get_served(head.expert) is None
