import numpy as np
import pytest

from peermoe.model.basis import Basis
from peermoe.model.builtin.solver import compute_losses
from peermoe.model.deltas import expand_change
from peermoe.model.neural.dense import compute_activations, compute_dense_deltas, compute_dense_logits


def test_blocked_forward_pass_equals_the_definition():
    generator = np.random.default_rng(0)
    inputs, hidden, output = (generator.normal(size=s).astype("f") for s in ((600, 8), (700, 8), (3, 700)))
    expected = output @ np.maximum(hidden @ inputs.T, 0) * (6 / 700) ** 0.5
    actual = compute_dense_logits(inputs, {"hidden": hidden, "output": output})
    np.testing.assert_allclose(actual, expected, atol=1e-3)


@pytest.mark.parametrize(
    "bases",
    [
        {},
        {"hidden": Basis((300, 4), 0, 16, 0, 0, "hidden"), "output": Basis((2, 300), 1, 64, 0, 0, "output")},
    ],
)
def test_steps_learn_a_function_that_no_linear_model_has(bases):
    generator = np.random.default_rng(0)
    inputs = generator.normal(size=(150, 4)).astype("f") / 2
    labels = (inputs[:, 0] * inputs[:, 1] > 0).astype(np.intp)
    weights = {"hidden": generator.uniform(-1, 1, (300, 4)).astype("f"), "output": np.zeros((2, 300), "f")}
    for _ in range(20):
        logits = compute_dense_logits(inputs, weights)
        deltas = compute_dense_deltas(
            inputs,
            compute_activations(inputs, weights),
            labels,
            logits,
            weights,
            bases,
            np.eye(2, dtype="f"),
            1e-6,
            0.003,
        )
        weights = {name: weights[name] + expand_change(deltas[name], bases.get(name)) for name in weights}
    actual = compute_dense_logits(inputs, weights)
    # The step's own estimate of its effect, which the next expert builds on.
    np.testing.assert_allclose(logits, actual, atol=0.1)
    assert compute_losses(actual, labels).mean() < 0.15
