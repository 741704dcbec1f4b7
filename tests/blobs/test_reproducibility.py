"""Digests must not depend on the machine or on the release."""

import os
import platform
import struct
import subprocess
import sys

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.store import compute_digest
from tests.blobs.deltas import MAX_LOST_SHARE, Lineage, create_codec, create_delta
from tests.blobs.test_update_codec import CODEC, SHAPES

ADAPTIVE_CODEC = create_codec(SHAPES, exact_tensors=("variance",))


def create_values(seed, length):
    return np.frombuffer(blake3(b"%d" % seed).digest(length), np.int8) / np.float32(4096)


def create_version_2_blob(seed, is_remainder=False):
    """Return a contribution, step or remainder as releases before 0.2.0 wrote them."""
    encoding, factors, matrices = get_encoding("int16" if is_remainder else "int4"), {}, {}
    for name, short_length in (("input", 97), ("output", 77)):
        if is_remainder:
            matrices[name] = encoding.encode_vector(create_values(seed, short_length * 1501) / 64)
        else:
            codes = [blake3(b"%d %d" % (seed, size)).digest(4 * size) for size in (short_length, 751)]
            factors[name] = [np.full(4, 1e-4, "<f4").tobytes(), *codes]
    blocks = encoding.encode_vector(create_values(seed, 64) * (np.arange(64) < 37))
    exact = get_encoding("float32").encode_vector(create_values(seed, 9))
    sections = [np.array([0, 1], "<u4").tobytes(), blocks, exact, factors, matrices, {}]
    return struct.pack("<4sHHQ", b"PMOE", 2, 0, CODEC.layout.element_count) + msgspec.msgpack.encode(sections)


def create_old_lineage(is_seeded):
    lineage = Lineage(CODEC, is_seeded)
    for seed in range(2):
        lineage.package = lineage.packages.append_step(0, lineage.package, create_version_2_blob(seed), "")
    lineage.remainders = [create_version_2_blob(2, is_remainder=True)]
    lineage.expected[:] = CODEC.layout.view_vector(lineage.package) + CODEC.decode_sum(lineage.remainders[0])
    return lineage


def test_old_steps_and_api_contributions_keep_their_digests():
    assert compute_digest(create_old_lineage(True).package)[:12] == "3153da47e7f0"
    delta = CODEC.layout.split_vector(create_values(0, CODEC.layout.element_count))
    assert compute_digest(CODEC.encode_delta(delta, is_dense=True))[:12] == "4353afa9298d"


@pytest.mark.parametrize(("is_seeded", "max_share"), [(True, 0.05), (False, 0.53)])
@pytest.mark.parametrize("starts_with_api_merge", [False, True])
def test_an_old_head_migrates_with_its_remainder_and_contributions(
    is_seeded, max_share, starts_with_api_merge
):
    lineage = create_old_lineage(is_seeded)
    if starts_with_api_merge:
        parent = CODEC.layout.view_vector(lineage.package)
        lineage.merge_deltas([CODEC.layout.split_vector(0 * parent)], is_external=True)
        np.testing.assert_array_equal(lineage.weights[37:-9], parent[37:-9])
    merged = lineage.merge_blobs([create_version_2_blob(3), create_version_2_blob(4)])
    assert len(merged.package) < max_share * len(merged.weights)
    assert len(merged.remainder) < 1000
    assert lineage.measure_lost_share() < MAX_LOST_SHARE


def test_packages_and_remainders_are_the_same_in_every_release():
    digests = []
    for is_seeded in (True, False):
        lineage = create_old_lineage(is_seeded)
        for count in (60, *range(1, 9)):
            merged = lineage.merge_blobs([create_version_2_blob(100 * count + seed) for seed in range(count)])
        digests += [compute_digest(blob)[:8] for blob in (merged.package, *lineage.leads, *lineage.tails)]
    assert digests == ["60e30f98", "f68fd305", "46b4a7c3", "5ad813e4", "ae0fe1cc", "e1638ade"]


def compute_merge_digest(directory):
    """The author's bits may depend on its BLAS, so the contributions are read from files."""
    *blobs, dense_blob = (path.read_bytes() for path in sorted(directory.iterdir()))
    outputs = []
    for lineage in (Lineage(CODEC), create_old_lineage(True), Lineage(ADAPTIVE_CODEC, is_seeded=False)):
        merges = [(blobs, 0), (blobs, 20), *((blobs[:2], 0) for _ in range(6)), ([dense_blob, blobs[0]], 0)]
        for inputs, group_size in merges:
            merged = lineage.merge_blobs(inputs, group_size=group_size)
            outputs += [merged.package, merged.step, merged.remainder, *lineage.leads, *lineage.tails]
    return compute_digest(b"".join(outputs))


@pytest.mark.exhaustive
@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel names are those of x86")
def test_a_merge_has_the_same_bits_on_every_blas_kernel_and_instruction_set(tmp_path):
    for seed in range(50):
        delta = create_delta(SHAPES, seed)
        delta["output"][::2] = 0
        (tmp_path / f"{seed:02d}").write_bytes(CODEC.encode_delta(delta))
    (tmp_path / "dense").write_bytes(ADAPTIVE_CODEC.encode_delta(create_delta(SHAPES, 0, 300)))
    script = (
        "import pathlib, sys, numpy; from tests.blobs.test_reproducibility import compute_merge_digest; "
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
