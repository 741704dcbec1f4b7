"""Digests must not depend on the machine or on the release."""

import os
import platform
import subprocess
import sys
from typing import ClassVar

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from peermoe.blobs import package
from peermoe.blobs.coordinates import Contribution
from peermoe.blobs.snapshot import COARSE_ENCODING, FINE_ENCODING, Increment
from tests.blobs.deltas import CODEC, Lineage
from tests.formats.test_released_lowrank import replay_lineage

MERGE_DIGEST, RELEASE_0_5_DIGEST, RELEASE_0_3_DIGEST = "65574ad795ba", "320fb95dff32", "f3c412bc8c92"


class ReleasedIncrement(msgspec.Struct, array_like=True):
    flattened: object
    folded: object
    dense: object
    allows_any_width: ClassVar = False
    is_empty: ClassVar = Increment.is_empty


def create_values(seed, length):
    return np.frombuffer(blake3(b"%d" % seed).digest(length), np.int8)


def create_blob(seed, generation):
    values, buffers = create_values(seed, CODEC.get_layout(0).length), create_values(seed, 9) / np.float32(99)
    return CODEC.encode_contribution(
        Contribution(0, generation, 2.0 ** -(seed % 20), values.astype("<i2"), buffers)
    )


def compute_merge_digest():
    """Covers partial sums, API deltas, late work, folds, their flattening, and a release's steps."""
    delta = CODEC.layout.split_vector(create_values(0, CODEC.layout.element_count) / np.float32(4096))
    hasher = blake3(replay_lineage(is_seeded=True).package)
    for lineage in (Lineage(), Lineage(CODEC, is_seeded=False)):
        for index in range(20):
            blobs = [create_blob(7 * index + seed, max(index - seed // 5, 0)) for seed in range(7)]
            blobs += [CODEC.encode_delta(delta, is_dense=True)] * (index == 3)
            merged = lineage.merge_blobs(blobs, group_size=index % 4, folds=index < 18)
            for blob in (merged.package, merged.step, merged.remainder):
                hasher.update(blob)
    return hasher.hexdigest()[:12]


def test_packages_steps_and_remainders_are_the_same_in_every_release(monkeypatch):
    assert compute_merge_digest() == MERGE_DIGEST
    extract_step = package.PackageCodec._extract_step

    def extract_released_step(codec, expert, state, total, remainders, folds):
        encoding = FINE_ENCODING if folds and state.coordinates.edges else COARSE_ENCODING
        monkeypatch.setattr(package, "_LAYER_ENCODING", encoding)
        return extract_step(codec, expert, state, total, remainders, folds)

    def create_increment(flattened, folded, dense):
        return Increment(flattened, folded, dense, bool(folded) and not flattened.edges)

    monkeypatch.setattr(package.PackageCodec, "_extract_step", extract_released_step)
    monkeypatch.setattr(package, "_STEP_FORMAT_VERSION", 2)
    monkeypatch.setattr(package, "Increment", create_increment)
    assert compute_merge_digest() == RELEASE_0_5_DIGEST
    monkeypatch.setattr(package, "Increment", ReleasedIncrement)
    assert compute_merge_digest() == RELEASE_0_3_DIGEST


@pytest.mark.exhaustive
@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel names are those of x86")
def test_a_merge_has_the_same_bits_on_every_blas_kernel_and_instruction_set():
    script = (
        "import numpy; from tests.blobs.test_reproducibility import compute_merge_digest; "
        "matrix = numpy.random.default_rng(0).random((99, 999), numpy.float32); "
        "print(compute_merge_digest(), hash(tuple((matrix @ matrix.T).flat)))"
    )
    environments = [
        {"OPENBLAS_CORETYPE": "Nehalem", "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL"},
        {"OPENBLAS_CORETYPE": "Sandybridge"},
        {"OPENBLAS_NUM_THREADS": "2"},
    ]
    processes = [
        subprocess.Popen(
            [sys.executable, "-c", script], env=os.environ | item, stdout=subprocess.PIPE, text=True
        )
        for item in environments
    ]
    digests, float_product_hashes = zip(
        *(process.communicate()[0].split() for process in processes), strict=True
    )
    assert set(digests) == {MERGE_DIGEST}
    assert len(set(float_product_hashes)) > 1, "the kernels do not differ"
