import math
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.codec import ENCODINGS, get_encoding
from peermoe.blobs.store import compute_digest
from peermoe.errors import InputError
from tests.blobs.deltas import create_codec

SETTINGS = settings(derandomize=True, deadline=None, max_examples=40, database=None)
# Around the block length and around the length of one pass.
LENGTHS = st.sampled_from([1, 2, 63, 64, 65, 1000, 65535, 65536, 65537 + 64]) | st.integers(1, 300)
GOLDEN_DIGESTS = {
    "float32": ("b673ca2f0ffa9651", "7500254cd1acc1b7"),
    "int16": ("91eac1bf58f41e31", "7a586e834c99c83a"),
    "int8": ("33751ddfa862cea2", "f7f075e9b3574107"),
    "int4": ("1f39a3ac9a91dc8c", "21262b90268be870"),
    "int2": ("09a080fce26d0c35", "984fc6b06be89b76"),
}

for_all_encodings = pytest.mark.parametrize("encoding", ENCODINGS.values(), ids=ENCODINGS)


def create_vector(length, seed, exponent=0):
    """Magnitudes vary by element over several orders, and a few elements are zero."""
    generator = np.random.default_rng(seed)
    values = generator.uniform(-1, 1, length) * 10 ** generator.uniform(exponent - 3, exponent, length)
    return (values * (generator.random(length) < 0.9)).astype(np.float32)


def encode_step(codec, total, remainder):
    step = codec.extract_step(total, [remainder] if remainder else [])
    return step, codec.encode_remainder(total)


def compute_error_bound(encoding, vector):
    """Half a quantisation step of each block, whose scale is rounded up by at most 2^-7."""
    if encoding.is_lossless:
        return np.zeros(vector.size)
    peaks = np.maximum.reduceat(np.abs(vector.astype(np.float64)), np.arange(0, vector.size, 64))
    scales = np.maximum(peaks / (2 ** (encoding.bits - 1) - 1), 2.0**-100)
    return np.repeat(scales * (1 + 2**-7) / 2 + peaks * 2**-22, 64)[: vector.size]


@for_all_encodings
@SETTINGS
@given(length=LENGTHS, seed=st.integers(0, 999), exponent=st.integers(-40, 10))
def test_round_trip_is_within_half_a_step(encoding, length, seed, exponent):
    vector = create_vector(length, seed, exponent)
    blob = encoding.encode_vector(vector)
    decoded = encoding.decode_blob(bytes(blob), length)
    assert len(blob) == encoding.get_size(length)
    assert (np.abs(decoded.astype(np.float64) - vector) <= compute_error_bound(encoding, vector)).all()
    assert not decoded[vector == 0].any()
    assert bytes(encoding.encode_vector(create_vector(length, seed, exponent))) == bytes(blob)


def encode_golden_vector(encoding):
    # Integer arithmetic gives the same values on every machine and NumPy release.
    integers = np.arange(70_001, dtype=np.int64) ** 2 * 7919 % 20_011 - 10_005
    blob = encoding.encode_vector(integers.astype(np.float32) * np.float32(2**-20))
    total = np.ones(70_001, np.float32)
    encoding.accumulate_blob(blob, total, 0.3)
    return compute_digest(blob)[:16], compute_digest(total.tobytes())[:16]


@for_all_encodings
def test_bytes_and_sums_are_the_same_in_every_release(encoding):
    assert encode_golden_vector(encoding) == GOLDEN_DIGESTS[encoding.name]


def test_default_encoding_takes_four_and_a_quarter_bits():
    assert get_encoding("int4").get_size(5_000_000) == 16 + 5_000_000 * 4.25 / 8


def test_unknown_encoding_is_named():
    with pytest.raises(InputError, match=r"'int3'.*int4"):
        get_encoding("int3")


@for_all_encodings
@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, 1e30])
def test_value_out_of_range_is_refused(encoding, value):
    vector = np.zeros(130, np.float32)
    vector[129] = value
    with pytest.raises(ValueError, match="must be finite"):
        encoding.encode_vector(vector)


@for_all_encodings
def test_blob_of_another_shape_or_encoding_is_refused(encoding):
    blob = bytes(encoding.encode_vector(vector := create_vector(100, 0)))
    others = [other.encode_vector(vector) for other in ENCODINGS.values() if other != encoding]
    for malformed in (b"", blob[:-1], blob + b"\0", encoding.encode_vector(vector[:99]), *others):
        with pytest.raises(ValueError, match=f"not 100 elements in encoding {encoding.name}"):
            encoding.measure_norm(malformed, 100)
    assert encoding.measure_norm(blob, 100) == pytest.approx(np.linalg.norm(encoding.decode_blob(blob, 100)))


@for_all_encodings
@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@settings(SETTINGS, max_examples=150)
@given(
    edits=st.lists(
        st.tuples(st.integers(0, 23) | st.integers(0, 999), st.integers(0, 255)), min_size=1, max_size=6
    )
)
def test_corrupt_blob_is_refused_or_finite(encoding, edits):
    blob = bytearray(encoding.encode_vector(create_vector(100, 0)))
    for offset, value in edits:
        blob[offset % len(blob)] = value
    try:
        norm = encoding.measure_norm(bytes(blob), 100)
    except ValueError as error:
        assert "the blob" in str(error)
    else:
        assert norm == pytest.approx(
            np.linalg.norm(encoding.decode_blob(bytes(blob), 100).astype(np.float64)), rel=1e-4
        )


@for_all_encodings
@SETTINGS
@given(length=st.integers(1, 300), seed=st.integers(0, 999), merge_count=st.integers(1, 12))
def test_weights_and_remainder_add_up_to_all_merged_sums(encoding, length, seed, merge_count):
    codec = create_codec({"weight": (length,)}, encoding.name)
    weights, remainder = np.zeros(length, np.float32), None
    expected = np.zeros(length)
    for index in range(merge_count):
        expected += (total := create_vector(length, seed + index))
        step, remainder = encode_step(codec, replace(codec.create_sum(), dense=total), remainder)
        codec.apply_update(weights, step)
    assert (remainder is None) == encoding.is_lossless
    held_back = 0 if remainder is None else encoding.sum_encoding.decode_blob(remainder, length)
    np.testing.assert_allclose(weights + held_back, expected, atol=merge_count * 2e-5, rtol=0)


def test_contribution_far_below_one_quantisation_step_reaches_the_weights():
    codec = create_codec({"weight": (2,)}, "int4")
    weights, remainder = np.zeros(2, np.float32), None
    for _ in range(300):
        step, remainder = encode_step(
            codec, replace(codec.create_sum(), dense=np.array([7, 0.01], np.float32)), remainder
        )
        codec.apply_update(weights, step)
    assert weights.tolist() == pytest.approx([2100, 3], abs=0.51)


@for_all_encodings
def test_flush_to_zero_does_not_change_a_sum(encoding):
    torch = pytest.importorskip("torch")
    subnormals = np.arange(1, 200, dtype=np.uint32).view(np.float32)
    blob = encoding.encode_vector(create_vector(subnormals.size, 0, -10))

    def compute_sum():
        total = subnormals.copy()
        encoding.accumulate_blob(blob, total, 1e-30)
        return total.tobytes()

    expected = compute_sum()
    try:
        torch.set_flush_denormal(True)
        assert compute_sum() == expected
        assert not (subnormals * np.float32(1.5)).view(np.uint32).any()
    finally:
        torch.set_flush_denormal(False)
