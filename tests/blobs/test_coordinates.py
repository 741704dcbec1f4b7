import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.coordinates import MAX_INTEGER_NORM, choose_multipliers
from peermoe.model.factors import Coordinates, Factors
from tests.blobs.deltas import CODEC, SHAPES, Lineage, create_coordinates, create_delta, measure_error

LAYOUT = CODEC.get_layout(0)


def expand_coordinates(delta, generation=0):
    return CODEC.layout.flatten_tensors(CODEC.expand_delta(delta, 0, generation))


@pytest.mark.parametrize("generation", [0, 3])
def test_coordinates_encode_closely_in_two_bytes_each_with_the_norm_of_their_change(generation):
    blob = CODEC.encode_delta(delta := create_coordinates(0), 0, generation)
    decoded = CODEC.decode_update(blob)
    assert LAYOUT.length == 37 + 97 * 16 + 96 * 8 + 20 * 77
    assert len(blob) <= CODEC.typical_size < 2 * LAYOUT.length + 200
    assert measure_error(decoded, expand_coordinates(delta, generation)) < 0.002
    assert CODEC.measure_norm(blob) == pytest.approx(np.linalg.norm(decoded.astype(np.float64)), rel=1e-6)
    assert blob == CODEC.encode_delta(delta, 0, generation)


def test_a_dense_delta_is_projected_onto_the_basis():
    delta = create_delta(SHAPES, 0, rank=200)
    projected = CODEC.decode_update(CODEC.encode_delta(delta)).astype(np.float64)
    error = CODEC.layout.flatten_tensors(delta) - projected
    assert abs(error @ projected) < 1e-3 * (projected @ projected)
    assert not projected[CODEC.layout.slices["omitted"]].any()
    assert np.array_equal(projected[CODEC.layout.slices["variance"]], delta["variance"])


@pytest.mark.parametrize("rank", [0, 3, 200])
def test_factors_are_projected_as_their_product(rank):
    generator, delta = np.random.default_rng(0), create_delta(SHAPES, 0)
    factors = {
        name: Factors(
            generator.standard_normal((SHAPES[name][0], rank), np.float32),
            generator.standard_normal((rank, SHAPES[name][1]), np.float32),
        )
        for name in ("input", "output")
    }
    products = {name: item.left @ item.right for name, item in factors.items()}
    actual, expected = (CODEC.decode_update(CODEC.encode_delta(delta | item)) for item in (factors, products))
    assert measure_error(actual, expected) < 0.004


@pytest.mark.parametrize("max_norm", [16, 1024, MAX_INTEGER_NORM])
@pytest.mark.parametrize("scale", [0, 1e-30, 1e-6, 100])
def test_the_integers_have_a_bounded_norm_and_a_unit_that_is_a_power_of_two(scale, max_norm):
    contribution = CODEC.quantise_delta(create_coordinates(0, scale), 0, 0, max_norm)
    norm = np.linalg.norm(contribution.values.astype(np.float64))
    assert math.frexp(contribution.unit)[0] == 0.5
    assert norm <= max_norm and (norm > max_norm / 2.1 or scale < 1e-20)


def test_a_tensor_far_below_the_unit_keeps_its_mean():
    bias, means = np.full(37, 2e-5, np.float32), []
    for seed in range(100):
        contribution = CODEC.quantise_delta(create_coordinates(seed) | {"bias": bias}, 0, 0)
        assert contribution.unit > 5 * bias[0]
        means.append(contribution.unit * contribution.values[:37].mean())
    assert np.mean(means) == pytest.approx(bias[0], rel=0.15)


def test_large_buffers_cost_the_weights_no_precision():
    delta = create_coordinates(0, 1e-6) | {"variance": np.full(9, 1e4, np.float32)}
    decoded, expected = CODEC.decode_update(CODEC.encode_delta(delta)), expand_coordinates(delta)
    assert measure_error(decoded[:-9], expected[:-9]) < 0.002
    assert np.array_equal(decoded[-9:], expected[-9:])


def test_a_sum_is_exact_in_any_grouping_and_equals_the_weighted_sum_of_the_integers():
    contributions = [CODEC.quantise_delta(create_coordinates(seed, 2.0**-seed), 0, 0) for seed in range(9)]
    units, coefficients = [item.unit for item in contributions], np.linspace(0.1, 0.9, 9)
    multipliers, unit = choose_multipliers(coefficients, units, 1 << 16)
    applied = [multiplier * unit / other for multiplier, other in zip(multipliers, units, strict=True)]
    assert sum(multipliers) <= 1 << 16 and applied == pytest.approx(coefficients, rel=0.01)
    integers = np.array(multipliers) @ np.array([item.values for item in contributions], np.int64)
    (expected := CODEC.create_sum()).add_coordinates(0, integers, unit)
    terms = list(zip(map(CODEC.encode_contribution, contributions), applied, strict=True))
    for group_size in (0, 1, 4):
        total = Lineage(CODEC).sum_terms(terms[::-1], group_size)
        assert np.array_equal(total.coordinates[0], expected.coordinates[0])


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30, 1e7])
@pytest.mark.parametrize("name", ["output", "variance"])
def test_out_of_range_values_are_refused(name, value):
    delta = create_delta(SHAPES, 0)
    delta[name].flat[3] = value
    with pytest.raises(ValueError, match=rf"must be finite.*'{name}'"):
        CODEC.encode_delta(delta)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"input": Coordinates(np.zeros((97, 15), np.float32))}, r"'input' has shape \(97, 15\)"),
        ({"input": np.zeros((97, 16), np.float32)}, r"expected \(97, 1501\)"),
        ({"variance": np.zeros(8, np.float32)}, r"'variance' has shape \(8,\)"),
        ({"other": np.zeros(1, np.float32)}, "tensor names"),
    ],
)
def test_a_delta_of_another_shape_is_refused(changes, message):
    with pytest.raises(ValueError, match=message):
        CODEC.encode_delta(create_coordinates(0) | changes)


def test_a_partial_sum_or_another_experts_blob_is_no_contribution():
    CODEC.add_contributions(
        total := CODEC.create_sum(), [(blob := CODEC.encode_delta(create_coordinates(0)), 1)]
    )
    for other, expert in ((CODEC.encode_sum(total), 0), (CODEC.encode_remainder(total), 0), (blob, 1)):
        with pytest.raises(ValueError, match="the blob"):
            CODEC.measure_norm(other, expert)


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(
    st.lists(
        st.tuples(st.integers(-60, 40) | st.integers(0, 9999), st.integers(0, 255)), min_size=1, max_size=3
    )
)
def test_a_corrupt_contribution_is_refused_or_can_be_merged(edits):
    blob = bytearray(CODEC.encode_delta(create_coordinates(0)))
    for offset, value in edits:
        blob[offset % len(blob)] = value
    try:
        norm = CODEC.measure_norm(blob, 0)
    except ValueError as error:
        assert "the blob" in str(error)
    else:
        (lineage := Lineage(CODEC)).merge_blobs([blob])
        assert np.linalg.norm(lineage.weights.astype(np.float64) - lineage.initial) <= 1.01 * norm + 1e-4
