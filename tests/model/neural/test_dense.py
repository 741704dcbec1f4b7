from functools import partial

import numpy as np
import pytest

from peermoe.model.basis import Basis
from peermoe.model.builtin.randomness import CODE_SCALE
from peermoe.model.builtin.solver import compute_losses
from peermoe.model.deltas import expand_change
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.neural.dense import compute_dense_deltas, compute_dense_logits, sum_activations
from peermoe.model.neural.products import ShiftedCodes, round_inputs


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


@pytest.mark.parametrize("shift", [None, 0, 1, 63])
@pytest.mark.parametrize("is_rounded", [False, True])
def test_integer_products_equal_those_of_the_dense_weights(shift, is_rounded):
    generator, shape = np.random.default_rng(0), (700, 384)
    codes = generator.integers(-128, 128, 700 * 384 + 64, np.int8)
    # The largest sums, which a 16-bit accumulator must hold.
    codes[:1000] = -128
    rows = codes[shift or 0 :][: 700 * 384].reshape(shape)
    left, right, output, inputs = (
        generator.normal(size=s).astype("f") / 20 for s in ((700, 4), (4, 384), (3, 700), (50, 384))
    )
    inputs[0], inputs[1] = 0, 0.05
    inputs = round_inputs(inputs) if is_rounded else inputs
    hidden = FactoredMatrix(
        shape,
        lambda start, stop: rows[start:stop],
        CODE_SCALE,
        lambda: Factors(left, right),
        None if shift is None else partial(ShiftedCodes(codes, shape, 64).multiply_inputs, shift),
    )
    weights = {"hidden": hidden, "output": output}
    expected = np.maximum((rows * CODE_SCALE + left @ right) @ inputs.T, 0)
    np.testing.assert_allclose(sum_activations(inputs, weights)[0], expected, atol=1e-5, rtol=1e-5)
    expected_logits = output @ expected * (6 / 700) ** 0.5
    np.testing.assert_allclose(compute_dense_logits(inputs, weights), expected_logits, atol=1e-5)


def test_rounding_changes_an_input_by_under_two_percent():
    inputs = np.random.default_rng(0).normal(size=(100, 384)).astype("f")
    assert np.linalg.norm(round_inputs(inputs) - inputs) < 0.02 * np.linalg.norm(inputs)
