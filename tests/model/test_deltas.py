import numpy as np
import pytest

from peermoe.model.basis import VersionTensors
from peermoe.model.deltas import expand_delta, find_bases, measure_square_sum, project_delta
from peermoe.model.factors import Factors
from peermoe.model.protocol import ModelSpec, Rank

SHAPES = {"kernel": (200, 4, 5), "table": (10, 300), "bias": (7,)}
SPEC = ModelSpec(
    name="custom",
    labels=("a", "b"),
    expert_count=2,
    expert_shapes=SHAPES,
    shared_shapes={},
    ranks=({"kernel": Rank(0, 25), "table": Rank(1, 30)},),
)
WEIGHTS = VersionTensors({}, 3)


def create_delta():
    generator = np.random.default_rng(0)
    return {name: generator.choice(np.float32([-1, 1]), shape) for name, shape in SHAPES.items()}


def project_densely(delta, weights=WEIGHTS):
    return expand_delta(SPEC, 1, weights, project_delta(SPEC, 1, weights, delta))


def test_projection_keeps_the_norm_of_an_even_change_and_the_dense_tensors():
    projected = project_densely(delta := create_delta())
    np.testing.assert_array_equal(projected["bias"], delta["bias"])
    for name, ratio in (("kernel", 8), ("table", 10)):
        square_sum = np.vdot(delta[name], delta[name])
        assert np.vdot(projected[name], projected[name]) == pytest.approx(square_sum, rel=0.15)
        assert np.vdot(projected[name], delta[name]) == pytest.approx(square_sum / ratio**0.5, rel=0.15)


def test_change_of_one_column_keeps_its_full_length():
    delta = create_delta()
    delta["table"][:, 1:] = 0
    np.testing.assert_allclose(project_densely(delta)["table"][:, 0], delta["table"][:, 0], rtol=1e-5)


def test_delta_on_the_basis_is_unchanged_until_a_fold():
    delta = project_densely(create_delta())
    np.testing.assert_allclose(project_densely(delta)["table"], delta["table"], rtol=1e-5)
    assert not np.allclose(project_densely(delta, VersionTensors({}, 4))["table"], delta["table"], atol=0.1)


def test_factors_are_projected_like_their_product():
    delta = create_delta()
    factors = Factors(delta["table"][:, :3], delta["table"][:3])
    expected = project_densely(delta | {"table": factors.left @ factors.right})["table"]
    np.testing.assert_allclose(project_densely(delta | {"table": factors})["table"], expected, atol=1e-4)


def test_coordinates_have_the_norm_of_their_expansion():
    coordinates = project_delta(SPEC, 1, WEIGHTS, create_delta())
    for name, basis in find_bases(SPEC, 1, WEIGHTS).items():
        dense = basis.expand_coordinates(coordinates[name].values)
        assert measure_square_sum(coordinates[name], basis) == pytest.approx(np.vdot(dense, dense), rel=1e-4)


@pytest.mark.parametrize("value", [0, np.nan, np.inf])
def test_zeros_stay_zeros_and_an_invalid_value_reaches_the_codec(value):
    delta = {name: np.full(shape, value, np.float32) for name, shape in SHAPES.items()}
    values = project_delta(SPEC, 1, WEIGHTS, delta)["table"].values
    assert not (values if value == 0 else np.isfinite(values)).any()
