"""Masked contributions, their norm check and the opening of batches, without I/O."""

import itertools
import random
from pathlib import Path

import numpy as np
import pytest

from peermoe.errors import RefusalError
from peermoe.masking.batches import (
    assign_seeds,
    choose_responders,
    create_pad,
    decode_sum,
    is_batch_concealing,
    limit_coefficients,
)
from peermoe.masking.contribution import (
    MAX_MULTIPLIER_SUM,
    MAX_NORM,
    MaskedBlob,
    Plaintext,
    create_plaintext,
    get_blob_size,
    mask_contribution,
    sum_masks,
)
from peermoe.masking.norms import compute_sketch, estimate_norms, verify_norm
from peermoe.masking.primitives import KeyPair
from peermoe.masking.ring import RingVector, Shape
from peermoe.masking.shares import ALL_SEEDS, can_unmask, create_seed_set, select_seeds

SHAPE, UNIT = Shape(4000, 3), 2.0**-12
NAMES = "abcdef"
KEY_PAIRS = {name: KeyPair(name.encode() * 32) for name in NAMES}
BUFFERS = np.array([0.0, -3e-7, 2.5e5], np.float32)


def create_values(kind, seed=0):
    generator = np.random.default_rng(seed)
    values = generator.normal(size=SHAPE.value_count)
    if kind == "sparse":
        values[generator.random(SHAPE.value_count) > 0.01] = 0
    elif kind == "single":
        values[1:] = 0
    elif kind == "constant":
        values[:] = 1
    return np.trunc(values * (MAX_NORM - 1) / np.linalg.norm(values)).astype(np.int16)


def mask_plaintext(plaintext, holders="abc", seed=0):
    keys = [KEY_PAIRS[name].public_key for name in holders]
    masked = mask_contribution(plaintext, keys, random.Random(seed).randbytes)
    return masked, MaskedBlob(masked.blob, SHAPE)


def create_reports(blob, holders):
    shares = [blob.decrypt_share(KEY_PAIRS[name]) for name in holders]
    return [(create_seed_set(share), compute_sketch(blob, share)) for share in shares]


def verify_reports(declared_norm, unit, reports):
    (estimate,) = estimate_norms([dict(reports)])
    return None if estimate is None else verify_norm(declared_norm, unit, estimate)


KINDS = ["dense", "sparse", "single", "constant"]


@pytest.mark.parametrize("kind", KINDS)
def test_any_two_shares_unmask_to_within_half_a_step(kind):
    values = create_values(kind)
    plaintext = create_plaintext(values, BUFFERS, UNIT)
    masked, blob = mask_plaintext(plaintext)
    assert len(masked.blob) == get_blob_size(SHAPE, 3)
    for pair in itertools.combinations("abc", 2):
        first, second = (blob.decrypt_share(KEY_PAIRS[name]) for name in pair)
        assert not can_unmask([create_seed_set(first)])
        assert first | second == masked.seeds
    opened = decode_sum(blob.remove_masks(masked.seeds), 1, plaintext.unit)
    errors = (opened.values * opened.unit - values * UNIT) / plaintext.unit
    assert np.abs(errors).max() <= 0.5 and abs(errors.mean()) < 0.02
    assert masked.norm == pytest.approx(np.linalg.norm([*opened.values * opened.unit, *BUFFERS]))
    np.testing.assert_allclose(opened.buffers, BUFFERS, rtol=1e-6)


def test_buffers_keep_their_precision_without_any_coordinate():
    plaintext = create_plaintext(np.zeros(SHAPE.value_count, np.int16), BUFFERS[:2].repeat([1, 2]), 2.0**-100)
    masked, blob = mask_plaintext(plaintext)
    opened = decode_sum(blob.remove_masks(masked.seeds), 1, plaintext.unit)
    np.testing.assert_allclose(opened.buffers, BUFFERS[:2].repeat([1, 2]), rtol=1e-6)


def test_one_share_leaves_uniform_values():
    values = create_values("dense")
    _, blob = mask_plaintext(create_plaintext(values, BUFFERS, UNIT))
    for name in "abc":
        remaining = blob.remove_masks(blob.decrypt_share(KEY_PAIRS[name])).values.view(np.int32)
        assert np.std(remaining) == pytest.approx(2**32 / 12**0.5, rel=0.05)
        assert abs(np.corrcoef(remaining, values)[0, 1]) < 0.06
    assert blob.decrypt_share(KEY_PAIRS["d"]) == {}


def test_a_substitute_has_the_share_of_its_position():
    _, blob = mask_plaintext(create_plaintext(create_values("dense"), BUFFERS, UNIT), "abcd")
    assert blob.decrypt_share(KEY_PAIRS["d"]) == blob.decrypt_share(KEY_PAIRS["a"])


def test_malformed_blobs_and_foreign_seeds_are_refused():
    plaintext = create_plaintext(create_values("dense"), BUFFERS, UNIT)
    masked, blob = mask_plaintext(plaintext)
    for data in (b"", masked.blob[:-1], masked.blob + b"0", b"PMOE" + masked.blob[4:]):
        with pytest.raises(ValueError):
            MaskedBlob(data, SHAPE)
    with pytest.raises(ValueError, match="expected 3999 values"):
        MaskedBlob(masked.blob, Shape(3999, 3))
    with pytest.raises(ValueError, match="commitment"):
        blob.check_seeds({0: masked.seeds[1]})
    with pytest.raises(ValueError, match="distinct"):
        mask_plaintext(plaintext, "aba")
    with pytest.raises(ValueError, match="buffer"):
        create_plaintext(create_values("dense"), BUFFERS * 1e6, 2.0**-90)


@pytest.mark.parametrize("kind", KINDS)
def test_any_two_holders_confirm_an_honest_norm_and_refuse_an_understated_one(kind):
    plaintext, ratios = create_plaintext(create_values(kind), 0 * BUFFERS, UNIT), []
    for seed in range(20):
        masked, blob = mask_plaintext(plaintext, seed=seed)
        reports = create_reports(blob, "abc")
        assert verify_reports(masked.norm, plaintext.unit, [reports[0], reports[0], (ALL_SEEDS, b"")]) is None
        for pair in itertools.combinations(reports, 2):
            ratios.append(verify_reports(masked.norm, plaintext.unit, pair) / masked.norm)
            with pytest.raises(RefusalError, match="holders measure"):
                verify_reports(masked.norm / 20, plaintext.unit, pair)
    assert min(ratios) == 1 == np.median(ratios) and max(ratios) < 1.3


@pytest.mark.parametrize("index_count", [1, 2, SHAPE.value_count])
def test_values_that_wrap_around_are_refused_at_the_largest_declared_norm(index_count):
    vector = RingVector.create_zeros(SHAPE)
    vector.values[:index_count] = 2**31
    for seed in range(10):
        _, blob = mask_plaintext(Plaintext(vector, UNIT), seed=seed)
        for declared_norm in (2 * MAX_NORM * UNIT, 2**23 * UNIT):
            with pytest.raises(RefusalError):
                verify_reports(declared_norm, UNIT, create_reports(blob, "ab"))


def test_an_oversized_sum_is_scaled_down():
    total = RingVector.create_mask(bytes(16), SHAPE)
    opened = decode_sum(total, 3, UNIT)
    assert np.linalg.norm(opened.values * opened.unit) < 3.1 * MAX_NORM * UNIT


@pytest.mark.parametrize("kind", KINDS)
def test_the_largest_multiplier_sum_does_not_overflow(kind):
    values = create_values(kind)
    plaintext = create_plaintext(values, BUFFERS, UNIT)
    masked, blob = mask_plaintext(plaintext)
    total = RingVector.create_zeros(SHAPE)
    total.add_vector(blob.remove_masks(masked.seeds), MAX_MULTIPLIER_SUM)
    opened = decode_sum(total, MAX_MULTIPLIER_SUM, plaintext.unit / MAX_MULTIPLIER_SUM)
    np.testing.assert_allclose(opened.values * opened.unit, values * UNIT, atol=plaintext.unit / 2)


def test_distinct_multipliers_do_not_attribute_an_element_by_divisibility():
    multipliers, total = [1201, 1301, 1409], RingVector.create_zeros(SHAPE)
    for index, multiplier in enumerate(multipliers):
        values = np.zeros(SHAPE.value_count, np.int16)
        values[index::3] = 100
        masked, blob = mask_plaintext(create_plaintext(values, BUFFERS, UNIT), seed=index)
        total.add_vector(blob.remove_masks(masked.seeds), multiplier)
    for index, multiplier in enumerate(multipliers):
        remainders = total.values.view(np.int32)[index::3] % multiplier / multiplier
        assert np.mean(remainders == 0) < 0.01 and np.mean(remainders) == pytest.approx(0.5, abs=0.03)


@pytest.mark.parametrize("seed", range(6))
def test_a_batch_with_any_holders_opens_only_as_a_whole(seed):
    generator, multipliers = random.Random(seed), [3, 40, 7, 1]
    blobs, seeds, terms, expected = [], [], [], RingVector.create_zeros(SHAPE)
    for index, multiplier in enumerate(multipliers):
        holders = generator.sample(NAMES, 3)
        masked, blob = mask_plaintext(
            create_plaintext(create_values("dense", index), BUFFERS, UNIT), holders, index
        )
        expected.add_vector(blob.remove_masks(masked.seeds), multiplier)
        blobs.append(blob)
        seeds.append(masked.seeds)
        terms.append({name: create_seed_set(blob.decrypt_share(KEY_PAIRS[name])) for name in holders})

    def sum_assigned_masks(participants, name):
        total = RingVector.create_zeros(SHAPE)
        for own, seed_set, multiplier in zip(
            seeds, assign_seeds(terms, participants, name), multipliers, strict=True
        ):
            total.add_vector(sum_masks(select_seeds(own, seed_set), SHAPE), multiplier)
        return total

    for opener, failed in itertools.permutations(NAMES, 2):
        responders = choose_responders(
            terms, opener, [name for name in NAMES if name not in (opener, failed)]
        )
        participants, total = [opener, *responders], RingVector.create_zeros(SHAPE)
        for blob, multiplier in zip(blobs, multipliers, strict=True):
            total.add_vector(blob.read_vector(), multiplier)
        total.add_vector(sum_assigned_masks(participants, opener), -1)
        for name in responders:
            keys = [KEY_PAIRS[responder].public_key for responder in responders]
            pad = create_pad(KEY_PAIRS[name], keys, "".join(participants).encode(), SHAPE)
            assert pad.values.any() == (len(responders) > 1)
            total.add_vector(sum_assigned_masks(participants, name), -1)
            total.add_vector(pad, -1)
        assert total.encode_vector() == expected.encode_vector()
        with pytest.raises(ValueError, match="lack a seed"):
            assign_seeds(terms, participants[:-1], opener)


def test_a_concealing_batch_has_three_clinics_of_comparable_weight():
    assert is_batch_concealing("abc", [32, 1, 1])
    assert not is_batch_concealing("abc", [33, 1, 1])
    assert not is_batch_concealing("aabc", [20, 20, 1, 1])
    assert not is_batch_concealing("aab", [1, 1, 1])
    assert is_batch_concealing("abcd", [1, 1, 1, 0])
    assert not is_batch_concealing("abcd", [1, 1, 0, 0])
    assert not is_batch_concealing("abcd", [1, 1, 1, -1])
    assert not is_batch_concealing("abc", [MAX_MULTIPLIER_SUM // 3 + 1] * 3)


def test_a_dominant_clinic_is_limited_by_its_weighted_norm_and_by_its_multipliers():
    coefficients, small_units = [0.5, 0.5, 0.25, 0.5], [2.0**-12] * 4
    assert limit_coefficients("aabc", coefficients, small_units, [6, 6, 8, 2]) == [0.25, 0.25, 0.25, 0.5]
    units = [2.0**-12 * factor for factor in (64, 64, 8, 2)]
    assert limit_coefficients("aabc", coefficients, units, [16] * 4) == [0.125, 0.125, 0.25, 0.5]
    assert min(limit_coefficients("aabc", coefficients, small_units, [1, 1, 1, 0])) > 0.05


def test_a_reused_author_key_gives_each_contribution_its_own_key_stream():
    author, plaintext = KeyPair(b"z" * 32), create_plaintext(create_values("dense"), BUFFERS, UNIT)
    key_streams = set()
    for seed in range(20):
        masked = mask_contribution(
            plaintext, [KEY_PAIRS["a"].public_key], random.Random(seed).randbytes, author
        )
        share = MaskedBlob(masked.blob, SHAPE).decrypt_share(KEY_PAIRS["a"])
        assert share == select_seeds(masked.seeds, 0b011)
        ciphertext = masked.blob.partition(KEY_PAIRS["a"].public_key)[2][:32]
        key_streams.add(int.from_bytes(ciphertext) ^ int.from_bytes(share[0] + share[1]))
    assert len(key_streams) == 20


def test_a_blob_of_format_version_1_has_the_same_shares_and_sketch():
    blob = MaskedBlob((Path(__file__).parents[1] / "formats/released.masked").read_bytes(), Shape(100, 1))
    first, second = (blob.decrypt_share(KeyPair(bytes([index]) * 32)) for index in (1, 2))
    opened = decode_sum(blob.remove_masks(first | second), 1, 1.0)
    assert np.abs(opened.values * opened.unit - np.arange(-50, 50)).max() <= 0.5
    assert opened.buffers.tolist() == [1.5]
    assert compute_sketch(blob, first).hex().startswith("74835d97fd34bf6fa0ae7f72cead597e")
    assert compute_sketch(blob, first).hex().endswith("1030c641b5270d42fb90e6979cd26b77")
