import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.codec import SNAPSHOT_ENCODINGS, get_encoding, read_encoding
from peermoe.blobs.package import PackageCodec, keeps_snapshot, read_generation, read_weights_digest
from peermoe.blobs.store import compute_digest
from peermoe.model.factors import Coordinates, FactoredMatrix
from peermoe.model.protocol import Rank
from tests.blobs.deltas import (
    CODEC,
    MAX_LOST_SHARE,
    SHAPES,
    Lineage,
    create_codec,
    create_coordinates,
    create_delta,
    create_sparse_delta,
    measure_error,
)
from tests.blobs.test_codec import compute_error_bound

LENGTH = CODEC.get_layout(0).length
WIDE_CODEC = create_codec({"weight": (256, 256)}, ranks=({"weight": Rank(1, 32)},))
# A fold rounds its coordinates to int16, and so does each flattening of the snapshot.
MAX_FOLDED_LOST_SHARE = 2e-4


@pytest.mark.parametrize("is_seeded", [True, False])
def test_the_newest_step_applies_to_any_earlier_package_and_does_not_grow(is_seeded):
    lineage = Lineage(CODEC, is_seeded)
    packages, sizes = [lineage.package], set()
    for seed in range(6):
        merged = lineage.merge_deltas([create_coordinates(seed)])
        for package in packages:
            assert lineage.packages.append_step(0, package, merged.step, merged.digest) == merged.package
        packages.append(merged.package)
        sizes.add((len(merged.step), len(merged.package), len(merged.remainder)))
    assert len(sizes) == 1 and len(merged.step) < 2.05 * LENGTH + 600
    assert read_weights_digest(merged.package) == merged.digest
    assert lineage.packages.materialise_weights(0, merged.package) == merged.weights
    assert (merged.step == merged.package) == is_seeded


@pytest.mark.parametrize("folds", [False, True])
def test_prepared_initial_weights_give_the_same_version(folds):
    lineage, versions = Lineage(), []
    lineage.merge_deltas([create_coordinates(0)], folds=folds)
    for initial in (None, lineage.packages.create_initial_tensors(0)):
        CODEC.add_contributions(
            total := CODEC.create_sum(), [(CODEC.encode_delta(create_coordinates(1)), 1.0)]
        )
        versions.append(lineage.packages.advance_version(0, lineage.package, total, [], folds, initial))
    assert versions[0] == versions[1]


@pytest.mark.parametrize("is_factored", [False, True])
@pytest.mark.parametrize("omitted_names", [(), ("input", "variance"), tuple(SHAPES)])
def test_a_root_gets_the_digest_of_the_weights_without_building_them(is_factored, omitted_names):
    generator, initial = np.random.default_rng(0), {}
    for name, shape in SHAPES.items():
        codes = generator.integers(-3, 4, shape, np.int8)
        # A negative scale gives negative zeros, which an added zero would change.
        initial[name] = codes * np.float32(-0.3)
        if is_factored and len(shape) == 2:
            initial[name] = FactoredMatrix(shape, lambda a, b, codes=codes: codes[a:b], np.float32(-0.3))
    packages, delta = PackageCodec(CODEC, {0: "0" * 64}, lambda _: initial), create_coordinates(1)
    for name in delta.keys() & omitted_names:
        getattr(delta[name], "values", delta[name])[...] = 0
    CODEC.add_contributions(total := CODEC.create_sum(), [(CODEC.encode_delta(delta), 1.0)])
    version = packages.advance_version(
        0, packages.create_initial_package(0), total, [], False, needs_weights=False
    )
    assert not version.weights
    assert compute_digest(packages.materialise_weights(0, version.package)) == version.digest


def test_a_clinic_derives_each_package_from_its_step_without_any_weights():
    lineage, clinic = Lineage(), PackageCodec(CODEC, {}, lambda _: pytest.fail("dense weights"))
    package = lineage.packages.create_initial_package(0)
    assert lineage.packages.materialise_weights(0, package) == lineage.package
    for index in range(12):
        deltas = [create_sparse_delta(999 * index) if index % 5 == 4 else create_coordinates(index)]
        merged = lineage.merge_deltas(deltas, is_external=index % 5 == 4, folds=index % 3 == 2)
        package = clinic.append_step(0, package, merged.step, merged.digest)
        assert package == merged.package
        assert read_generation(package) == (index + 1) // 3
    assert len(package) < len(merged.weights) / 20


def test_a_step_does_not_apply_to_another_snapshot():
    lineage = Lineage(CODEC, is_seeded=False)
    first, folded, last = (lineage.merge_deltas([create_coordinates(i)], folds=i == 1) for i in range(3))
    assert [keeps_snapshot(merged.step) for merged in (first, folded, last)] == [True, False, True]
    with pytest.raises(ValueError, match="needs the snapshot"):
        lineage.packages.append_step(0, first.package, last.step, last.digest)


@pytest.mark.parametrize("is_seeded", [True, False])
@pytest.mark.parametrize("group_size", [0, 3])
def test_weights_and_remainders_add_up_through_partial_sums(is_seeded, group_size):
    lineage = Lineage(CODEC, is_seeded)
    for index in range(10):
        count = (0, 1, 7, 4)[index % 4]
        blobs = [CODEC.encode_delta(create_coordinates(10 * index + seed)) for seed in range(count)]
        delta = create_delta(SHAPES, 99) if index == 5 else create_sparse_delta(20_000 * index)
        lineage.merge_blobs([*blobs, CODEC.encode_delta(delta, is_dense=True)], group_size)
        assert lineage.measure_lost_share() < MAX_LOST_SHARE


@pytest.mark.parametrize("is_seeded", [True, False])
def test_each_version_has_all_contributions_to_sixteen_bits_however_small_they_are(is_seeded):
    lineage = Lineage(CODEC, is_seeded)
    lineage.merge_deltas([create_coordinates(0, 1.0)])
    first, blob = lineage.weights, CODEC.encode_delta(create_coordinates(1, 1e-5))
    # Each is below the quantisation step of the first.
    for _ in range(60):
        lineage.merge_blobs([blob])
        assert lineage.measure_error() < 3e-5
    assert measure_error(lineage.weights - first, 60 * CODEC.decode_update(blob)) < 0.07
    assert lineage.measure_lost_share() < MAX_LOST_SHARE


def test_error_of_each_clinics_coefficient_does_not_approach_a_contribution():
    lineage, generator, amplitude = Lineage(WIDE_CODEC), np.random.default_rng(0), 2.0**-7
    rows = amplitude * np.eye(256, 7, dtype=np.float32)
    blobs = [WIDE_CODEC.encode_delta({"weight": Coordinates(row[:, None].repeat(32, 1))}) for row in rows.T]
    for _ in range(400):
        lineage.merge_blobs([blobs[index] for index in generator.choice(len(blobs), 6, replace=False)])
        # One contribution has the coefficient 1/6.
        assert np.abs(lineage.weights - lineage.expected).max() / amplitude < 0.002


def test_steps_are_small_again_once_a_merge_has_added_the_remainder_of_a_dense_api_delta():
    lineage = Lineage()
    lineage.merge_deltas([create_delta(SHAPES, seed) for seed in range(2)], is_external=True)
    assert lineage.measure_error() > 0.05
    lineage.merge_deltas([create_coordinates(0)])
    assert lineage.measure_error() < 0.001
    merged = lineage.merge_deltas([create_coordinates(1)])
    assert keeps_snapshot(merged.step)
    assert len(merged.step) + len(merged.remainder) < 5 * LENGTH


@pytest.mark.parametrize("is_seeded", [True, False])
def test_api_values_pass_through_no_fold(is_seeded):
    """A lineage with an API contribution differs from one without by exactly that contribution."""
    traced, plain = (Lineage(WIDE_CODEC, is_seeded) for _ in range(2))
    tracer = np.zeros_like(traced.initial)
    tracer[:128] = tracer[64_000:64_128] = 7 * 2.0**-16
    traced.merge_deltas([WIDE_CODEC.layout.split_vector(tracer)], is_external=True)
    np.testing.assert_array_equal(traced.weights, traced.initial + tracer)
    for seed in range(10):
        for lineage in (traced, plain):
            lineage.merge_deltas([create_coordinates(seed, codec=WIDE_CODEC)], folds=seed % 2)
        np.testing.assert_allclose(traced.weights - plain.weights, tracer, atol=1e-6)


def test_a_merge_of_api_contributions_keeps_the_bound_of_int4_whatever_trainers_have_merged():
    lineage = Lineage()
    for index in range(9):
        lineage.merge_deltas([create_coordinates(index, 1.0)], folds=index % 4 == 3)
        parent, delta = lineage.weights, create_sparse_delta(6400 * (index + 1))
        lineage.merge_deltas([delta], is_external=True)
        values = CODEC.layout.flatten_tensors(delta)
        bound = 2 * compute_error_bound(get_encoding("int4"), values)
        assert (np.abs(lineage.weights - parent - values) <= bound).all()


@pytest.mark.filterwarnings("error", "default::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("is_seeded", [True, False])
@pytest.mark.parametrize("scales", [[200] * 3, [1e-18] * 3, [1e-21] * 3, [0] * 3, [200, 1e-12, 0]])
def test_deltas_of_extreme_magnitude_are_merged(scales, is_seeded):
    lineage = Lineage(CODEC, is_seeded)
    for seed, scale in enumerate(2 * scales):
        lineage.merge_deltas(2 * [create_coordinates(seed, scale)])
    held = CODEC.decode_sum(lineage.remainders[0])
    np.testing.assert_allclose(lineage.weights + held, lineage.expected, atol=max(*scales, 1) * 2e-5, rtol=0)


def test_late_work_on_earlier_bases_is_merged():
    lineage = Lineage()
    for generation in range(3):
        blobs = [
            CODEC.encode_delta(create_coordinates(9 * generation + i), 0, i) for i in range(generation + 1)
        ]
        lineage.merge_blobs(blobs, group_size=2, folds=True)
        lineage.merge_blobs(blobs[:1])
        assert lineage.measure_lost_share() < MAX_LOST_SHARE


@pytest.mark.parametrize("folds", [False, True])
def test_folds_lose_no_more_than_other_merges(folds):
    lineage = Lineage()
    for seed in range(8):
        lineage.merge_deltas([create_coordinates(seed)], folds=folds)
    assert lineage.measure_lost_share() < MAX_LOST_SHARE


def test_stored_step_of_version_2_flattens_to_its_own_width():
    lineage = Lineage(WIDE_CODEC)
    parent = lineage.merge_deltas([create_coordinates(0, codec=WIDE_CODEC)], folds=True)
    merged = lineage.merge_deltas([create_coordinates(1, codec=WIDE_CODEC)], folds=True)
    assert merged.step[:10] == b"PMOESTEP\3\0"
    steps = merged.step, b"PMOESTEP\2" + merged.step[9:]
    current, released = (
        lineage.packages.append_step(0, parent.package, step, merged.digest) for step in steps
    )
    assert current == merged.package and len(released) < 0.55 * len(current)


def test_folds_reach_full_rank_in_a_bounded_package_and_keep_an_early_contribution():
    lineage, single = Lineage(WIDE_CODEC), np.zeros((256, 32), np.float32)
    single[0] = 0.005
    lineage.merge_deltas([{"weight": Coordinates(single)}], folds=True)
    first_row, sizes = (lineage.weights - lineage.initial)[:256], []
    for seed in range(160):
        (delta := create_coordinates(seed, codec=WIDE_CODEC))["weight"].values[0] = 0
        sizes.append(len(lineage.merge_deltas([delta], folds=True).package) / lineage.initial.size)
        assert lineage.measure_lost_share() < MAX_FOLDED_LOST_SHARE
    change = (lineage.weights - lineage.initial).reshape(256, 256)
    assert max(sizes) < 2.35
    assert np.linalg.matrix_rank(change, tol=0.01) > 240
    assert measure_error(change[0], first_row) < 0.001


def test_generated_initial_rows_have_the_digest_of_the_dense_ones():
    codes = np.random.default_rng(0).integers(-128, 128, (256, 256), np.int8)
    file = WIDE_CODEC.layout.build_file({"weight": codes * np.float32(2**-7)})
    tensors = {
        "weight": FactoredMatrix(codes.shape, lambda start, stop: codes[start:stop], np.float32(2**-7))
    }
    packages = PackageCodec(WIDE_CODEC, {0: compute_digest(file)}, lambda _: tensors)
    assert packages.materialise_weights(0, packages.create_initial_package(0)) == file


def view_changes(lineage, factored_names):
    """Return the weights minus the initial ones from the factored view, or None if there is none."""
    layout = lineage.codec.layout
    initial = {name: np.zeros(shape, np.float32) for name, shape in layout.shapes.items()}
    initial |= {name: FactoredMatrix(layout.shapes[name], None, np.float32(1)) for name in factored_names}
    if (tensors := lineage.packages.view_tensors(0, lineage.package, initial)) is None:
        return None
    assert tensors.generation == read_generation(lineage.package)
    for name in factored_names:
        factors = tensors[name].decode_factors()
        tensors[name] = factors.left @ factors.right
    return layout.flatten_tensors(tensors)


def test_changes_are_viewed_as_factors_unless_a_matrix_has_dense_values():
    lineage = Lineage()
    assert view_changes(lineage, []) is None
    for seed in range(5):
        lineage.merge_deltas([create_coordinates(seed)], folds=seed == 2)
    assert measure_error(view_changes(lineage, ["input", "output"]), lineage.weights - lineage.initial) < 1e-4
    lineage.merge_deltas([create_sparse_delta(20_000)], is_external=True)
    assert view_changes(lineage, ["input", "output"]) is None
    assert measure_error(view_changes(lineage, ["output"]), lineage.weights - lineage.initial) < 1e-4
    (unseeded := Lineage(CODEC, is_seeded=False)).merge_deltas([create_coordinates(0)])
    assert view_changes(unseeded, []) is None


@pytest.mark.parametrize("encoding_name", ["float32", "int8"])
def test_dense_encodings_keep_plain_weights_files(encoding_name):
    lineage = Lineage(create_codec(SHAPES, encoding_name))
    merged = lineage.merge_deltas([create_delta(SHAPES, 0)], is_external=True)
    assert merged.package is merged.weights
    assert read_weights_digest(merged.package) is None


@pytest.fixture(scope="module")
def merged_lineage():
    lineage = Lineage()
    lineage.merge_deltas([create_sparse_delta(0)], is_external=True)
    for seed in range(2):
        lineage.merge_deltas([create_coordinates(seed)], folds=seed == 0)
    return lineage


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(offset=st.integers(0, 150) | st.integers(8, 99_999), mask=st.integers(1, 255))
def test_a_corrupt_package_is_refused_or_has_the_same_weights(merged_lineage, offset, mask):
    package = bytearray(merged_lineage.package)
    package[8 + offset % (len(package) - 8)] ^= mask
    try:
        weights = merged_lineage.packages.materialise_weights(0, bytes(package))
    except ValueError as error:
        assert "the blob" in str(error) or "the package" in str(error)
    else:
        np.testing.assert_array_equal(CODEC.layout.view_vector(weights), merged_lineage.weights)


def test_the_first_fold_halves_an_unseeded_package_and_rounds_only_its_matrices():
    lineage = Lineage(CODEC, is_seeded=False)
    merged = lineage.merge_deltas([create_coordinates(0)], folds=True)
    assert len(merged.package) < 2.1 * lineage.initial.size and len(merged.step) < 2.05 * LENGTH + 700
    assert lineage.measure_lost_share() < 0.006
    for name in ("omitted", "variance"):
        elements = CODEC.layout.slices[name]
        np.testing.assert_allclose(lineage.weights[elements], lineage.expected[elements], atol=1e-7, rtol=0)


@pytest.mark.parametrize("encoding", SNAPSHOT_ENCODINGS, ids=lambda encoding: encoding.name)
def test_every_width_of_a_snapshot_rounds_to_half_a_step(encoding):
    vector = np.random.default_rng(0).uniform(-1, 1, 70_001).astype(np.float32)
    blob = encoding.encode_vector(vector)
    error = read_encoding(blob).decode_blob(blob, len(vector)) - vector
    assert np.abs(error).max() <= 0.51 / encoding.max_code
