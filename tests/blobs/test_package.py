import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.package import PackageCodec, read_weights_digest
from peermoe.blobs.store import compute_digest
from peermoe.model.factors import FactoredMatrix, Factors
from tests.blobs.deltas import MAX_LOST_SHARE, Lineage, create_codec, create_delta, measure_error
from tests.blobs.test_codec import compute_error_bound
from tests.blobs.test_update_codec import CODEC, SHAPES, create_sparse_delta
from tests.support.sweeps import mark_exhaustive

WIDE_SHAPES = {"bias": (37,), "weight": (3000, 200)}
WIDE_CODEC = create_codec(WIDE_SHAPES, update_rank=16)
ADAPTIVE_SHAPES = {"bias": (37,), "weight": (400, 900)}
ADAPTIVE_CODEC = create_codec(ADAPTIVE_SHAPES)


def create_decaying_delta(seed):
    """Like a trainer's, its directions vary within a common space whose singular values decay."""
    left = np.random.default_rng(0).standard_normal((3000, 60), np.float32)
    generator = np.random.default_rng(seed + 1)
    right = generator.standard_normal((60, 200), np.float32) * 0.8 ** np.arange(60, dtype=np.float32)[:, None]
    return {"bias": generator.standard_normal(37, np.float32), "weight": Factors(left, right / 100)}


def test_a_clinic_derives_each_small_package_from_its_step_without_any_weights():
    lineage, clinic = (
        Lineage(WIDE_CODEC),
        PackageCodec(WIDE_CODEC, {}, lambda _: pytest.fail("dense weights")),
    )
    package, sizes = lineage.packages.create_initial_package(0), []
    assert lineage.packages.materialise_weights(0, package) == lineage.package
    for version in range(24):
        merged = lineage.merge_deltas([create_decaying_delta(3 * version + index) for index in range(3)])
        package = clinic.append_step(0, package, merged.step, merged.digest)
        assert package == merged.package
        sizes.append(len(package))
    assert read_weights_digest(package) == merged.digest
    assert lineage.packages.materialise_weights(0, package) == merged.weights
    assert sizes[-1] < sizes[-2]
    assert max(sizes) < len(merged.weights) / 6
    assert measure_error(lineage.weights - lineage.initial, lineage.expected - lineage.initial) < 0.15
    assert lineage.measure_lost_share() < MAX_LOST_SHARE


@pytest.mark.parametrize("is_seeded", [True, False])
@pytest.mark.parametrize("group_size", mark_exhaustive([0, 3], excluding=[3]))
def test_weights_and_remainders_add_up_through_snapshots_and_partial_sums(is_seeded, group_size):
    lineage = Lineage(CODEC, is_seeded)
    for version in range(14):
        count = (0, 1, 7, 4)[version % 4]
        blobs = [CODEC.encode_delta(create_delta(SHAPES, 10 * version + index, 7)) for index in range(count)]
        delta = create_delta(SHAPES, 99) if version == 5 else create_sparse_delta(20_000 * version)
        lineage.merge_blobs([*blobs, CODEC.encode_delta(delta, is_dense=True)], count > 0, group_size)
        assert lineage.measure_lost_share() < MAX_LOST_SHARE


@pytest.mark.parametrize("is_seeded", mark_exhaustive([True, False], excluding=[True]))
def test_orthogonal_deltas_arrive_in_the_weights(is_seeded):
    lineage, generator = Lineage(WIDE_CODEC, is_seeded), np.random.default_rng(0)
    left, right = (
        np.linalg.qr(generator.standard_normal((length, 160), np.float32))[0] for length in (3000, 200)
    )
    matrices = [
        left[:, start : start + 16] @ right[:, start : start + 16].T * 20 for start in range(0, 160, 16)
    ]
    bias = np.zeros(37, np.float32)

    def measure_coefficients():
        change = (lineage.weights - lineage.initial)[WIDE_CODEC.layout.slices["weight"]]
        return [len(matrices) * (change @ matrix.ravel()) / np.vdot(matrix, matrix) for matrix in matrices]

    lineage.merge_deltas([{"bias": bias, "weight": matrix} for matrix in matrices])
    assert max(measure_coefficients()) < 0.3
    for version in range(50):
        lineage.merge_deltas([{"bias": bias, "weight": 1e-6 * create_delta(WIDE_SHAPES, version)["weight"]}])
    assert measure_coefficients() == pytest.approx([1] * len(matrices), abs=0.02)


@pytest.mark.parametrize("is_seeded", [True, False])
def test_a_full_rank_model_has_packages_of_at_most_two_bytes_a_weight_that_follow_small_deltas(is_seeded):
    lineage, delta = Lineage(ADAPTIVE_CODEC, is_seeded), create_delta(ADAPTIVE_SHAPES, 0, 1000)
    # Each is far below the quantisation step of the initial weights.
    blob = ADAPTIVE_CODEC.encode_delta({name: tensor / 12 for name, tensor in delta.items()})
    for _ in range(30):
        assert len(lineage.merge_blobs([blob]).package) < 2.05 * lineage.initial.size
    assert measure_error(lineage.weights - lineage.initial, lineage.expected - lineage.initial) < 0.1
    assert lineage.measure_lost_share() < MAX_LOST_SHARE


@pytest.mark.parametrize("is_seeded", [True, False])
def test_api_values_and_small_tensors_pass_through_no_snapshot(is_seeded):
    """A lineage with an API contribution differs from one without by exactly that contribution."""
    traced, plain = (Lineage(ADAPTIVE_CODEC, is_seeded) for _ in range(2))
    tracer = np.zeros_like(traced.initial)
    tracer[:128] = tracer[64_000:64_128] = 7 * 2.0**-16
    traced.merge_deltas([ADAPTIVE_CODEC.layout.split_vector(tracer)], is_external=True)
    np.testing.assert_array_equal(traced.weights, traced.initial + tracer)
    plain.version = traced.version
    for version in range(10):
        blob = ADAPTIVE_CODEC.encode_delta(
            create_delta(ADAPTIVE_SHAPES, version, 1000 if version == 9 else 4)
        )
        traced.merge_blobs([blob])
        plain.merge_blobs([blob])
        np.testing.assert_allclose(traced.weights - plain.weights, tracer, atol=1e-6)


def test_a_merge_of_api_contributions_keeps_the_bound_of_int4_at_any_point_between_snapshots():
    lineage = Lineage(WIDE_CODEC)
    for version in range(9):
        lineage.merge_deltas([create_decaying_delta(version) | {"bias": np.zeros(37, np.float32)}])
        parent, delta = lineage.weights, np.zeros_like(lineage.initial)
        delta[6400 * (version + 1) :][:200] = np.random.default_rng(version).uniform(-1, 1, 200)
        lineage.merge_deltas([WIDE_CODEC.layout.split_vector(delta)], is_external=True)
        assert (
            np.abs(lineage.weights - parent - delta) <= 2 * compute_error_bound(get_encoding("int4"), delta)
        ).all()


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("is_seeded", [True, False])
@pytest.mark.parametrize("scales", [[1000] * 3, [1e-18] * 3, [1e-21] * 3, [0] * 3, [1000, 1e-12, 0]])
def test_deltas_of_extreme_magnitude_or_one_row_are_merged(scales, is_seeded):
    lineage = Lineage(CODEC, is_seeded)
    for version, scale in enumerate(3 * scales):
        delta = {
            name: tensor * np.float32(scale) for name, tensor in create_delta(SHAPES, version, 3).items()
        }
        for tensor in delta.values() if version % 2 else ():
            tensor[1:] = 0
        lineage.merge_deltas([delta, delta])
    held = sum(map(CODEC.decode_sum, lineage.remainders + lineage.leads + lineage.tails))
    np.testing.assert_allclose(lineage.weights + held, lineage.expected, atol=max(*scales, 1e-3) / 400)


def test_the_tail_of_few_low_rank_contributions_is_small():
    lineage = Lineage(WIDE_CODEC)
    for version in range(3):
        merged = lineage.merge_deltas([create_delta(WIDE_SHAPES, version, 2)])
    assert len(lineage.tails[0]) < len(merged.weights) / 10


def test_generated_initial_rows_have_the_digest_of_the_dense_ones():
    codes = np.random.default_rng(0).integers(-128, 128, WIDE_SHAPES["weight"], np.int8)
    tensors = {"bias": np.ones(37, np.float32), "weight": codes * np.float32(2**-7)}
    file = WIDE_CODEC.layout.build_file(tensors)
    tensors["weight"] = FactoredMatrix(codes.shape, lambda start, stop: codes[start:stop], np.float32(2**-7))
    packages = PackageCodec(WIDE_CODEC, {0: compute_digest(file)}, lambda _: tensors)
    assert packages.materialise_weights(0, packages.create_initial_package(0)) == file


def test_changes_are_viewed_as_factors_unless_a_matrix_has_dense_values():
    lineage = Lineage(CODEC)
    assert lineage.packages.view_changes(lineage.package) is None
    for version in range(9):
        lineage.merge_deltas([create_delta(SHAPES, version, 2)])
    lineage.merge_deltas([create_sparse_delta(20_000)], is_external=True)
    changes = lineage.packages.view_changes(lineage.package)
    assert [name for name, change in changes.items() if isinstance(change, Factors)] == ["output"]
    changes["output"] = changes["output"].left @ changes["output"].right
    assert measure_error(CODEC.layout.flatten_tensors(changes), lineage.weights - lineage.initial) < 1e-4
    unseeded = Lineage(CODEC, is_seeded=False)
    assert unseeded.packages.view_changes(unseeded.merge_deltas([create_delta(SHAPES, 0)]).package) is None


@pytest.mark.parametrize(
    ("shapes", "encoding_name"), [(SHAPES, "float32"), (SHAPES, "int8"), ({"weight": (5, 9000)}, "lowrank")]
)
def test_other_networks_keep_plain_weights_files(shapes, encoding_name):
    lineage = Lineage(create_codec(shapes, encoding_name))
    merged = lineage.merge_deltas([create_delta(shapes, 0)], is_external=True)
    assert merged.package is merged.weights
    assert read_weights_digest(merged.package) is None


@pytest.fixture(scope="module")
def merged_lineage():
    lineage = Lineage(CODEC)
    for version in range(9):
        lineage.merge_deltas([create_delta(SHAPES, version, 1)])
    return lineage


@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(offset=st.integers(8, 150) | st.integers(8, 99_999), mask=st.integers(1, 255))
def test_a_corrupt_package_is_refused_or_has_the_same_weights(merged_lineage, offset, mask):
    package = bytearray(merged_lineage.package)
    package[8 + offset % (len(package) - 8)] ^= mask
    try:
        weights = merged_lineage.packages.materialise_weights(0, bytes(package))
    except ValueError as error:
        assert "the blob" in str(error) or "the package" in str(error)
    else:
        np.testing.assert_array_equal(CODEC.layout.view_vector(weights), merged_lineage.weights)
