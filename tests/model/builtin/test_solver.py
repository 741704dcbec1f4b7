import numpy as np
import pytest

from peermoe.model.builtin.label_order import get_label_basis
from peermoe.model.builtin.personal import apply_offsets, fit_offsets
from peermoe.model.builtin.solver import (
    BlockDesign,
    SparseDesign,
    compute_probabilities,
    compute_residuals,
    solve_logistic,
)

GENERATOR = np.random.default_rng(0)
SPARSE_DESIGN = SparseDesign(GENERATOR.integers(12, size=200), np.arange(0, 201, 5), 12)


@pytest.mark.parametrize(
    ("design", "shape"),
    [
        (SPARSE_DESIGN, (3, 12)),
        (BlockDesign([(SPARSE_DESIGN, basis) for basis in np.hsplit(get_label_basis(3), 2)]), (24,)),
    ],
)
def test_the_solution_has_a_zero_gradient(design, shape):
    generator = np.random.default_rng(1)
    labels, weights = generator.integers(3, size=40), generator.standard_normal(shape, np.float32)
    residuals = generator.standard_normal((3, 40), np.float32)
    forward = np.vdot(design.multiply_weights(weights), residuals)
    assert forward == pytest.approx(np.vdot(weights, design.multiply_residuals(residuals)), rel=1e-4)

    logits = np.zeros((3, 40), np.float32)
    delta = solve_logistic(design, logits, labels, np.float32(0.5), np.float32(1), 60)
    assert np.allclose(logits, design.multiply_weights(delta), atol=1e-3)
    gradient = design.multiply_residuals(compute_residuals(compute_probabilities(logits), labels))
    assert np.abs(delta).max() > 0.1
    assert np.abs(gradient + 0.5 * delta).max() < 1e-2


def test_offsets_stay_zero_if_the_model_fits_the_clinic():
    generator = np.random.default_rng(2)
    logits = generator.standard_normal((5, 400), np.float32)
    labels = (logits + generator.gumbel(size=logits.shape)).argmax(axis=0)
    assert not fit_offsets(logits, labels, generator.integers(1, 9, 400)).any()


def test_offsets_correct_the_one_route_that_the_clinic_labels_differently():
    generator = np.random.default_rng(3)
    routes = generator.integers(1, 5, 400)
    logits = np.zeros((5, 400), np.float32)
    logits[2] = 2
    labels = np.where(routes == 3, 4, 2)
    predictions = apply_offsets(logits, routes, fit_offsets(logits, labels, routes)).argmax(axis=0)
    assert np.array_equal(predictions, labels)
