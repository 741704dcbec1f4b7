"""A snapshot takes no delivered contribution out of the weights, however long the lineage has trained."""

import numpy as np
import pytest

from peermoe.model.factors import Factors
from tests.blobs.deltas import MAX_LOST_SHARE, Lineage, create_codec

LENGTH = 256
CODEC = create_codec({"weight": (LENGTH, LENGTH)}, update_rank=16)
AMPLITUDE = 2.0**-7


def encode_row_delta(row_index, values):
    left = np.zeros((LENGTH, 1), np.float32)
    left[row_index] = 1
    return CODEC.encode_delta({"weight": Factors(left, np.asarray(values, np.float32)[None])})


def get_change(lineage, weights):
    return (weights - lineage.initial).reshape(LENGTH, LENGTH)


def test_error_of_each_clinics_coefficient_does_not_grow_with_the_merge_count():
    lineage, generator, clinic_count = Lineage(CODEC), np.random.default_rng(0), 7
    blobs = [encode_row_delta(index, np.full(LENGTH, AMPLITUDE)) for index in range(clinic_count)]
    for _ in range(160):
        lineage.merge_blobs([blobs[index] for index in generator.choice(clinic_count, 6, replace=False)])
        error = get_change(lineage, lineage.weights) - get_change(lineage, lineage.expected)
        assert lineage.measure_lost_share() < MAX_LOST_SHARE
        # One contribution has the coefficient 1/6.
        assert np.abs(error.mean(axis=1)).max() / AMPLITUDE < 0.02, f"version {lineage.version}"


@pytest.mark.parametrize(("is_seeded", "row_count"), [(True, 1), (False, 1), (False, 40)])
def test_single_contribution_stays_in_the_weights_while_other_clinics_train(is_seeded, row_count):
    """With 40 rows, the factors outgrow their share of the package and are added to its dense values."""
    lineage, generator = Lineage(CODEC, is_seeded), np.random.default_rng(0)
    rows = generator.choice([-AMPLITUDE, AMPLITUDE], (1 + row_count, LENGTH))
    rows[0] /= 4
    lineage.merge_blobs([encode_row_delta(0, rows[0])])
    for merge_index in range(48):
        row_index = 1 + merge_index % row_count
        lineage.merge_blobs([encode_row_delta(row_index, rows[row_index])])
        coefficient = np.mean(get_change(lineage, lineage.weights)[0] / rows[0])
        assert coefficient == pytest.approx(1, abs=0.05), f"version {lineage.version}"
