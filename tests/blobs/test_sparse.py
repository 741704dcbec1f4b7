import struct

import numpy as np
import pytest

from peermoe.blobs.codec import HEADER, get_encoding
from tests.blobs.deltas import create_codec, encode_step

SHAPES = {"linear": (5, 40_000)}
CODEC = create_codec(SHAPES)
LENGTH = CODEC.layout.element_count


def create_vector(seed, nonzero_count=500):
    generator, vector = np.random.default_rng(seed), np.full(LENGTH, -0.0, np.float32)
    vector[generator.choice(LENGTH, nonzero_count, replace=False)] = generator.normal(size=nonzero_count)
    return vector


def encode_vector(vector, **keywords):
    return CODEC.encode_delta(CODEC.layout.split_vector(vector), **keywords)


def merge_blobs(blobs, remainder=None):
    partial, total = CODEC.create_sum(), CODEC.create_sum()
    CODEC.add_contributions(partial, [(blob, 0.5) for blob in blobs])
    CODEC.add_sum(total, CODEC.encode_sum(partial))
    return encode_step(CODEC, total, remainder)


def test_sparse_updates_are_merged_exactly_in_bytes_that_follow_their_nonzero_values():
    vectors = [create_vector(seed) for seed in range(2)]
    blobs = list(map(encode_vector, vectors))
    step, remainder = merge_blobs(blobs)
    assert CODEC.measure_norm(blobs[0]) == pytest.approx(np.linalg.norm(vectors[0]))
    assert np.array_equal(CODEC.decode_update(step), vectors[0] / 2 + vectors[1] / 2)
    assert len(remainder) == HEADER.size < len(blobs[0]) < len(step) <= HEADER.size + 8 * 1000


def test_a_dense_remainder_is_carried_into_a_merge_of_sparse_updates():
    dense, sparse = encode_vector(create_vector(0, LENGTH)), encode_vector(create_vector(1))
    first_step, remainder = merge_blobs([dense, sparse])
    second_step, remainder = merge_blobs([sparse], remainder)
    actual = CODEC.decode_update(first_step) + CODEC.decode_update(second_step) + CODEC.decode_sum(remainder)
    assert len(dense) == CODEC.typical_size
    assert np.allclose(actual, CODEC.decode_update(dense) / 2 + create_vector(1), atol=2e-4)


def test_api_contributions_and_named_encodings_keep_their_bytes():
    expected = get_encoding("int4").encode_vector(vector := create_vector(0))
    assert encode_vector(vector, is_dense=True) == expected
    assert create_codec(SHAPES, "int4").encode_delta(CODEC.layout.split_vector(vector)) == expected


@pytest.mark.parametrize(
    "entries",
    [
        struct.pack("<IfIf", 3, 1, 3, 1),
        struct.pack("<If", LENGTH, 1),
        struct.pack("<If", 0, float("nan")),
        struct.pack("<If", 0, 1e13),
        b"short",
    ],
)
def test_a_malformed_sparse_contribution_is_refused(entries):
    header = bytes(encode_vector(create_vector(0))[: HEADER.size])
    assert CODEC.measure_norm(header + struct.pack("<If", LENGTH - 1, -2)) == 2
    with pytest.raises(ValueError):
        CODEC.measure_norm(header + entries)
