"""Without AVX2, ONNX Runtime replaces the kernels of a network that was trained with them."""

import numpy as np

from peermoe.data.generate import LABELS
from peermoe.model import kernels, registry
from tests.support.kernels import instruction_set
from tests.support.known_bugs import expect_known_bug, mark_known_bug

__all__ = ["instruction_set"]


@mark_known_bug("A neural network answers slightly differently without AVX2")
def test_embedding_does_not_depend_on_avx2(instruction_set, monkeypatch):
    def compute_embedding():
        embedder = registry.load_model(spec).create_trainer("clinic")._embedder
        return embedder.embed_requests(["fell from a ladder and has pain in the left wrist"])[0]

    spec = registry.create_spec("neural", LABELS, 400_000)
    expected = compute_embedding()
    monkeypatch.setattr(kernels, "find_instruction_set", lambda: None)
    actual = compute_embedding()
    with expect_known_bug():
        assert np.array_equal(actual, expected)
