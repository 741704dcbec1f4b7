import math
import os
import platform
import subprocess
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.step import encode_step
from peermoe.blobs.store import compute_digest
from peermoe.model.factors import Factors
from tests.blobs.deltas import create_codec, create_delta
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


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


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
def test_factors_stand_for_their_product(encoding_name, rank):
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
        CODEC.apply_steps(weights, [step])
        steps.append(step)
        assert measure_error(weights + CODEC.decode_sum(remainder), expected) < 1e-4
    exact = CODEC.layout.slices["variance"]
    np.testing.assert_allclose(weights[exact], expected[exact], atol=1e-6)
    assert len(steps[2]) < 1.1 * CODEC.typical_size < len(steps[1]) / 4
    CODEC.apply_steps(at_once := np.zeros_like(weights), steps)
    assert at_once.tobytes() == weights.tobytes()


def test_later_steps_deliver_the_remainder():
    blobs = [CODEC.encode_delta(create_delta(SHAPES, seed)) for seed in range(4)]
    expected = sum(CODEC.decode_update(blob) / (3 + index) for index, blob in enumerate(blobs))
    tiny = CODEC.encode_delta({name: 1e-6 * tensor for name, tensor in create_delta(SHAPES, 9).items()})
    weights, remainder, errors = np.zeros_like(expected), None, []
    for version in range(8):
        step, remainder = merge_blobs([tiny] if version else blobs, remainder, version)
        CODEC.apply_steps(weights, [step])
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


def compute_merge_digest(directory):
    """The author's bits may depend on its BLAS, so the contributions are read from files."""
    blobs = [path.read_bytes() for path in sorted(directory.iterdir())]
    weights, remainder, outputs = -np.zeros(CODEC.layout.element_count, np.float32), None, []
    for version in range(2):
        step, remainder = merge_blobs(blobs, remainder, version)
        CODEC.apply_steps(weights, [step])
        outputs += [step, remainder, weights.tobytes()]
    return compute_digest(b"".join(outputs))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel names are those of x86")
def test_a_merge_has_the_same_bits_on_every_blas_kernel_and_instruction_set(tmp_path):
    for seed in range(50):
        delta = create_delta(SHAPES, seed)
        delta["output"][::2] = 0
        (tmp_path / f"{seed:02d}").write_bytes(CODEC.encode_delta(delta))
    script = (
        "import pathlib, sys, numpy; from tests.blobs.test_update_codec import compute_merge_digest; "
        "matrix = numpy.random.default_rng(0).random((99, 999), numpy.float32); "
        "print(compute_merge_digest(pathlib.Path(sys.argv[1])), hash(tuple((matrix @ matrix.T).flat)))"
    )
    environments = [
        {"OPENBLAS_CORETYPE": "Nehalem", "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL"},
        {"OPENBLAS_CORETYPE": "Sandybridge"},
        {"OPENBLAS_NUM_THREADS": "2"},
    ]
    processes = [
        subprocess.Popen(
            [sys.executable, "-c", script, tmp_path], env=os.environ | item, stdout=subprocess.PIPE, text=True
        )
        for item in environments
    ]
    digests, float_product_hashes = zip(
        *(process.communicate()[0].split() for process in processes), strict=True
    )
    assert set(digests) == {compute_merge_digest(tmp_path)}
    assert len(set(float_product_hashes)) > 1, "the kernels do not differ"


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30, 1e6])
def test_absurd_values_are_refused(value):
    delta = create_delta(SHAPES, 0)
    delta["output"][3, 3] = value
    with pytest.raises(ValueError, match=r"must be finite.*'output'"):
        CODEC.encode_delta(delta)


def test_a_partial_sum_is_no_contribution():
    _, remainder = merge_blobs([CODEC.encode_delta(create_delta(SHAPES, 0))])
    with pytest.raises(ValueError, match="the blob"):
        CODEC.measure_norm(remainder)


@pytest.mark.filterwarnings("error")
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


def test_bytes_and_sums_are_the_same_in_every_release():
    """A step is a valid contribution, and unlike an author's it does not depend on the BLAS."""
    total = CODEC.create_sum()
    for name in ("input", "output"):
        integers = np.arange(math.prod(SHAPES[name]), dtype=np.int64) ** 2 * 7919 % 20_011 - 10_005
        total.matrices[name], total.rank_weights[name, 16] = (
            integers.astype(np.float32) * np.float32(2**-20),
            1.0,
        )
    blob, remainder = encode_step(CODEC, total, None, 0)
    step, remainder = merge_blobs([blob, blob], remainder, 1)
    outputs = (blob, step, remainder, CODEC.decode_update(step).tobytes())
    assert [compute_digest(output)[:12] for output in outputs] == [
        "01f18a2bfec5",
        "624e80645dba",
        "171011094423",
        "5436651ea8ba",
    ]
