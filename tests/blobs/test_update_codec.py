"""API deltas and the dense encodings."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.codec import get_encoding
from peermoe.model.factors import Factors
from tests.blobs.deltas import (
    CODEC,
    RANKS,
    SHAPES,
    Lineage,
    create_codec,
    create_coordinates,
    create_delta,
    create_sparse_delta,
    measure_error,
)


@pytest.mark.parametrize("encoding_name", ["int4", "float32"])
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


def test_a_dense_encoding_expands_coordinates():
    codec, delta = (
        create_codec(SHAPES, "float32", exact_tensors=("variance",), ranks=(RANKS,)),
        create_coordinates(0),
    )
    expected = CODEC.decode_update(CODEC.encode_delta(delta))
    assert measure_error(codec.decode_update(codec.encode_delta(delta)), expected) < 0.002


def test_an_api_delta_of_small_or_narrow_tensors_has_the_bytes_of_int4():
    shapes = {"linear": (5, 30_000), "small": (200, 200), "vector": (100_000,)}
    codec, delta = create_codec(shapes), create_delta(shapes, 0)
    expected = get_encoding("int4").encode_vector(codec.layout.flatten_tensors(delta))
    assert codec.encode_delta(delta, is_dense=True) == expected
    assert create_codec(shapes, "int4").encode_delta(delta) == expected


def test_a_sparse_api_delta_is_small_and_has_its_norm():
    blob = CODEC.encode_delta(create_sparse_delta(20_000), is_dense=True)
    assert len(blob) < 400
    assert CODEC.measure_norm(blob) == pytest.approx(np.linalg.norm(CODEC.decode_update(blob)))


@pytest.mark.parametrize("encoding_name", ["int2", "int8", "lowrank"])
def test_weights_and_remainder_add_up_and_exact_tensors_are_not_rounded(encoding_name):
    lineage = Lineage(codec := create_codec(SHAPES, encoding_name, exact_tensors=("variance",)))
    for seed in range(4):
        lineage.merge_deltas([create_delta(SHAPES, seed), create_delta(SHAPES, 9 + seed)], seed % 2 == 0)
        assert lineage.measure_lost_share() < 1e-4
    exact = codec.layout.slices["variance"]
    np.testing.assert_allclose(lineage.weights[exact], lineage.expected[exact], atol=1e-6)


@pytest.mark.parametrize("is_external", [False, True])
def test_buffers_that_an_early_genesis_record_does_not_declare_can_be_omitted(is_external):
    codec = create_codec(shapes := {"norm.running_var": (9,), "weight": (9, 9)})
    blob, total = codec.encode_delta(create_delta(shapes, 0), is_dense=is_external), codec.create_sum()
    codec.add_contributions(total, [(blob, 1.0)])
    codec.add_contributions(total, [(blob, 1.0)], omits_buffers=True)
    expected = codec.decode_update(blob) * np.repeat([1, 2], [9, 81])
    np.testing.assert_allclose(codec.decode_sum(codec.encode_sum(total)), expected, atol=1e-4)


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30, 1e6])
def test_out_of_range_values_are_refused(value):
    delta = create_delta(SHAPES, 0)
    delta["output"][3, 3] = value
    with pytest.raises(ValueError, match=r"must be finite.*'output'"):
        CODEC.encode_delta(delta, is_dense=True)


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(st.lists(st.tuples(st.integers(0, 300), st.integers(0, 255)), min_size=1, max_size=3))
def test_a_corrupt_api_delta_is_refused_or_can_be_merged(edits):
    blob = bytearray(CODEC.encode_delta(create_sparse_delta(20_000), is_dense=True))
    for offset, value in edits:
        blob[offset % len(blob)] = value
    try:
        norm = CODEC.measure_norm(blob)
    except ValueError as error:
        assert "the blob" in str(error)
    else:
        (lineage := Lineage()).merge_blobs([blob])
        assert np.linalg.norm(lineage.weights.astype(np.float64) - lineage.initial) <= 1.2 * norm + 1e-4
