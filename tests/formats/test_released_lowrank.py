"""Blobs that releases before 0.3.0 stored under `lowrank`. `write_released_lowrank.py` wrote the fixture."""

import struct
from pathlib import Path

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from peermoe.blobs.codec import HEADER, get_encoding
from peermoe.blobs.store import compute_digest
from peermoe.model.protocol import Rank
from tests.blobs.deltas import MAX_LOST_SHARE, Lineage, create_codec, create_coordinates, measure_error
from tests.blobs.test_package import view_changes
from tests.formats.write_released_lowrank import SAMPLE_STRIDE, SHAPES

FIXTURE = msgspec.msgpack.decode(Path(__file__).with_name("released_lowrank.msgpack").read_bytes())
CODEC = create_codec(SHAPES, exact_tensors=("variance",), ranks=({"weight": Rank(1, 8)},))
FIRST_RELEASE_CODEC = create_codec(
    {"bias": (37,), "input": (97, 1501), "kernel": (96, 8, 10, 10), "output": (1501, 77), "variance": (9,)},
    exact_tensors=("variance",),
    update_rank=16,
)
SPARSE_CODEC = create_codec({"linear": (5, 40_000)})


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
    header = struct.pack("<4sHHQ", b"PMOE", 2, 0, FIRST_RELEASE_CODEC.layout.element_count)
    return header + msgspec.msgpack.encode(sections)


def replay_lineage(is_seeded):
    lineage = Lineage(CODEC, is_seeded)
    package = lineage.packages.create_initial_package(0) if is_seeded else lineage.package
    for step, digest, package_digest in FIXTURE["lineages"][not is_seeded]:
        package = lineage.packages.append_step(0, package, step, digest)
        assert compute_digest(package) == package_digest
        lineage.weights = CODEC.layout.view_vector(lineage.packages.materialise_weights(0, package))
    lineage.package, lineage.expected = package, lineage.weights.astype(np.float64)
    return lineage


def assert_decoded(vector, item):
    expected = np.frombuffer(item["sample"], np.float32)
    np.testing.assert_allclose(vector[::SAMPLE_STRIDE], expected, atol=1e-4 * np.abs(expected).max())
    assert np.linalg.norm(vector) == pytest.approx(item["norm"], rel=1e-4)


@pytest.mark.parametrize("is_seeded", [True, False])
def test_stored_steps_give_their_packages_and_the_last_one_is_a_snapshot(is_seeded):
    lineage = replay_lineage(is_seeded)
    released = lineage.package
    for seed in range(2):
        merged = lineage.merge_deltas([create_coordinates(seed, codec=CODEC)])
    assert lineage.packages.append_step(0, released, merged.step, merged.digest) == merged.package
    assert len(merged.package) - len(released) < len(merged.step) + 100 < 10_000
    assert lineage.measure_lost_share() < MAX_LOST_SHARE


def test_a_seeded_package_stays_factored_with_later_coordinates():
    lineage = replay_lineage(is_seeded=True)
    for seed in range(2):
        assert measure_error(view_changes(lineage, ["weight"]), lineage.weights - lineage.initial) < 1e-4
        lineage.merge_deltas([create_coordinates(seed, codec=CODEC)])


def test_contributions_and_remainders_decode_as_in_their_release():
    for item in FIXTURE["contributions"]:
        assert_decoded(CODEC.decode_update(item["blob"]), item)
        assert CODEC.measure_norm(item["blob"], 0) == pytest.approx(item["norm"], rel=1e-4)
    for item in FIXTURE["remainders"]:
        assert_decoded(CODEC.decode_sum(item["blob"]), item)


@pytest.mark.parametrize("group_size", [0, 1])
def test_contributions_and_remainders_enter_the_weights_in_one_merge(group_size):
    lineage = replay_lineage(is_seeded=True)
    lineage.remainders = [item["blob"] for item in FIXTURE["remainders"]]
    lineage.expected += sum(map(CODEC.decode_sum, lineage.remainders))
    merged = lineage.merge_blobs([item["blob"] for item in FIXTURE["contributions"]], group_size)
    assert lineage.measure_error() < MAX_LOST_SHARE
    assert len(merged.remainder) < 1000


@pytest.mark.parametrize("is_seeded", [True, False])
def test_a_head_of_the_first_release_keeps_its_digest_and_merges_its_remainder(is_seeded):
    lineage = Lineage(codec := FIRST_RELEASE_CODEC, is_seeded)
    for seed in range(2):
        lineage.package = lineage.packages.append_step(0, lineage.package, create_version_2_blob(seed), "")
    assert compute_digest(lineage.package)[:12] == "3153da47e7f0"
    lineage.remainders = [create_version_2_blob(2, is_remainder=True)]
    lineage.expected[:] = codec.layout.view_vector(lineage.package) + codec.decode_sum(lineage.remainders[0])
    merged = lineage.merge_blobs([create_version_2_blob(3), create_version_2_blob(4)])
    assert lineage.measure_error() < MAX_LOST_SHARE
    assert len(merged.remainder) < 1000


def test_an_api_delta_keeps_its_digest():
    layout = FIRST_RELEASE_CODEC.layout
    delta = layout.split_vector(create_values(0, layout.element_count))
    assert compute_digest(FIRST_RELEASE_CODEC.encode_delta(delta, is_dense=True))[:12] == "4353afa9298d"


def test_a_sparse_contribution_is_merged_exactly():
    (lineage := Lineage(SPARSE_CODEC)).merge_blobs([FIXTURE["sparse"]])
    assert np.array_equal(lineage.weights - lineage.initial, np.eye(5, 40_000).ravel())


@pytest.mark.parametrize(
    "entries",
    [
        struct.pack("<IfIf", 3, 1, 3, 1),
        struct.pack("<If", 200_000, 1),
        struct.pack("<If", 0, float("nan")),
        struct.pack("<If", 0, 1e13),
        b"short",
    ],
)
def test_a_malformed_sparse_contribution_is_refused(entries):
    header = FIXTURE["sparse"][: HEADER.size]
    assert SPARSE_CODEC.measure_norm(header + struct.pack("<If", 199_999, -2)) == 2
    with pytest.raises(ValueError):
        SPARSE_CODEC.measure_norm(header + entries)
