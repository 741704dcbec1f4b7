import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.codec import get_encoding
from peermoe.model.factors import Factors
from tests.blobs.deltas import create_codec, create_delta, encode_step, measure_error
from tests.blobs.test_codec import compute_error_bound

# Both orientations, an odd length, more than two dimensions, and boundaries inside blocks.
SHAPES = {
    "bias": (37,),
    "input": (97, 1501),
    "kernel": (96, 8, 10, 10),
    "output": (1501, 77),
    "variance": (9,),
}
CODEC = create_codec(SHAPES, exact_tensors=("variance",), update_rank=16)


def flatten_delta(delta):
    return CODEC.layout.flatten_tensors(delta)


def merge_blobs(blobs, remainder=None, version=0):
    total = CODEC.create_sum()
    CODEC.add_contributions(total, [(blob, 1 / (3 + index)) for index, blob in enumerate(blobs)])
    return encode_step(CODEC, total, remainder, version)


def create_sparse_delta(start):
    vector = np.zeros(CODEC.layout.element_count, np.float32)
    vector[start : start + 200] = np.random.default_rng(start).uniform(-1, 1, 200)
    return CODEC.layout.split_vector(vector)


def test_a_low_rank_delta_is_small_and_close_and_its_norm_is_measured_from_the_factors():
    delta = create_delta(SHAPES, 0)
    blob = CODEC.encode_delta(delta)
    decoded = CODEC.decode_update(blob)
    assert len(blob) < CODEC.typical_size < get_encoding("int4").get_size(decoded.size) / 4
    assert measure_error(decoded, flatten_delta(delta)) < 0.15
    assert CODEC.measure_norm(blob) == pytest.approx(np.linalg.norm(decoded), rel=1e-4)


@pytest.mark.parametrize("encoding_name", ["lowrank", "int4", "float32"])
@pytest.mark.parametrize("rank", [0, 3, 200])
def test_factors_encode_as_their_product(encoding_name, rank):
    shapes, generator = {"input": (97, 1501), "output": (1501, 77)}, np.random.default_rng(0)
    codec, weights = create_codec(shapes, encoding_name), 0.7 ** np.arange(rank, dtype=np.float32)
    delta = {
        name: Factors(
            generator.standard_normal((row_count, rank), np.float32) * weights,
            generator.standard_normal((rank, column_count), np.float32),
        )
        for name, (row_count, column_count) in shapes.items()
    }
    expected = codec.layout.flatten_tensors({name: item.left @ item.right for name, item in delta.items()})
    decoded = codec.decode_update(codec.encode_delta(delta))
    assert np.linalg.norm(decoded - expected) <= 0.15 * np.linalg.norm(expected)


@pytest.mark.parametrize("rank", [40, 1000])
def test_a_delta_of_high_rank_gets_more_directions_or_stays_dense(rank):
    codec = create_codec(shapes := {"weight": (400, 900)})
    delta = create_delta(shapes, 0, rank)
    blob = codec.encode_delta(delta)
    assert measure_error(codec.decode_update(blob), delta["weight"].ravel()) < 0.28
    assert (len(blob) < codec.typical_size) == (rank == 40)


def test_a_model_of_small_or_narrow_tensors_has_the_bytes_of_int4():
    shapes = {"linear": (5, 30_000), "small": (200, 200), "vector": (100_000,)}
    codec, delta = create_codec(shapes), create_delta(shapes, 0)
    assert codec.encode_delta(delta) == get_encoding("int4").encode_vector(
        codec.layout.flatten_tensors(delta)
    )


def test_weights_and_remainder_add_up_to_all_contributions():
    weights, expected, remainder, steps = np.zeros(CODEC.layout.element_count, np.float32), 0, None, []
    for version in range(6):
        blobs = [
            CODEC.encode_delta(create_delta(SHAPES, 10 * version + index)) for index in range(version % 3)
        ]
        delta = create_delta(SHAPES, 99) if version == 1 else create_sparse_delta(50_000 * version)
        blobs.append(CODEC.encode_delta(delta, is_dense=True))
        expected += sum(CODEC.decode_update(blob) / (3 + index) for index, blob in enumerate(blobs))
        step, remainder = merge_blobs(blobs, remainder, version)
        CODEC.apply_update(weights, step)
        steps.append(step)
        assert measure_error(weights + CODEC.decode_sum(remainder), expected) < 1e-4
    exact = CODEC.layout.slices["variance"]
    np.testing.assert_allclose(weights[exact], expected[exact], atol=1e-6)
    assert len(steps[2]) < 1.1 * CODEC.typical_size < len(steps[1]) / 4


def test_later_steps_deliver_the_remainder():
    blobs = [CODEC.encode_delta(create_delta(SHAPES, seed)) for seed in range(4)]
    expected = sum(CODEC.decode_update(blob) / (3 + index) for index, blob in enumerate(blobs))
    tiny = CODEC.encode_delta({name: 1e-6 * tensor for name, tensor in create_delta(SHAPES, 9).items()})
    weights, remainder, errors = np.zeros_like(expected), None, []
    for version in range(8):
        step, remainder = merge_blobs([tiny] if version else blobs, remainder, version)
        CODEC.apply_update(weights, step)
        errors.append(measure_error(weights, expected))
    assert errors[0] > 0.3
    assert errors[-1] < 0.03


def test_a_dense_contribution_keeps_its_error_bound_after_low_rank_merges():
    _, remainder = merge_blobs([CODEC.encode_delta(create_delta(SHAPES, seed)) for seed in range(4)])
    delta = create_sparse_delta(20_000)
    blob = CODEC.encode_delta(delta, is_dense=True)
    step, _ = merge_blobs([blob], remainder)
    error = np.abs(CODEC.decode_update(step) - flatten_delta(delta) / 3)
    bound = compute_error_bound(get_encoding("int4"), flatten_delta(delta) / 3)
    elements = slice(64, CODEC.layout.slices["output"].stop - 64)
    assert (error <= 2 * bound)[elements].all()
    assert len(blob) < 400


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30, 1e6])
def test_out_of_range_values_are_refused(value):
    delta = create_delta(SHAPES, 0)
    delta["output"][3, 3] = value
    with pytest.raises(ValueError, match=r"must be finite.*'output'"):
        CODEC.encode_delta(delta)


def test_a_partial_sum_is_no_contribution():
    _, remainder = merge_blobs([CODEC.encode_delta(create_delta(SHAPES, 0))])
    with pytest.raises(ValueError, match="the blob"):
        CODEC.measure_norm(remainder)


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(
    st.lists(
        st.tuples(st.integers(0, 300) | st.integers(0, 99_999), st.integers(0, 255)), min_size=1, max_size=3
    )
)
def test_a_corrupt_contribution_is_refused_or_can_be_merged(edits):
    blob = bytearray(CODEC.encode_delta(create_delta(SHAPES, 0, rank=2)))
    for offset, value in edits:
        blob[offset % len(blob)] = value
    try:
        norm = CODEC.measure_norm(blob)
    except ValueError as error:
        assert "the blob" in str(error)
    else:
        step, _ = merge_blobs([blob])
        assert np.linalg.norm(CODEC.decode_update(step).astype(np.float64)) <= norm


def test_a_declared_rank_bounds_the_size_of_any_delta():
    codec = create_codec(shapes := {"weight": (400, 900)}, update_rank=8)
    assert len(codec.encode_delta(create_delta(shapes, 0, 1000))) < codec.typical_size + 100


def test_each_matrix_gets_the_rank_that_its_spectrum_needs():
    shapes = {"flat": (8000, 99), "narrow": (5, 8000), "steep": (8000, 99)}
    codec, strong = create_codec(shapes, update_rank=16), create_delta(shapes, 0, rank=2)
    delta = {name: strong[name] + tensor / 4 for name, tensor in create_delta(shapes, 1).items()}
    blob = codec.encode_delta(delta | {"flat": create_delta(shapes, 2)["flat"]})
    ranks = {name: len(item.scales) // 4 for name, item in codec.format.unpack_sections(blob).factors.items()}
    assert ranks == {"flat": 12, "narrow": 2, "steep": 2}
