import numpy as np
import pytest

from peermoe.model.aggregation import aggregate_updates
from peermoe.model.mean_aggregator import MeanAggregator
from peermoe.model.protocol import ModelSpec, SharedUpdate

SHARED_WEIGHTS = {"w": np.array([10, 20], np.float32)}


def create_aggregator(shapes, **options):
    spec = ModelSpec(
        name="a", labels=(), expert_count=1, expert_shapes={}, shared_shapes=shapes, options=options
    )
    return MeanAggregator(spec)


def aggregate_deltas(*pairs):
    updates = [SharedUpdate({"w": np.array(delta, np.float32)}, count) for delta, count in pairs]
    result = aggregate_updates(create_aggregator({"w": (2,)}), 1, SHARED_WEIGHTS, updates)
    return pytest.approx(result["w"].tolist(), abs=2e-3)


def test_mean_is_weighted_by_examples():
    assert aggregate_deltas(([4, 0], 10), ([0, 4], 10), ([0, 4], 20)) == [11, 23]


def test_misshapen_and_empty_updates_are_ignored():
    assert aggregate_deltas(*[([1, 1], 5)] * 3, ([1], 5), ([9, 9], 0), ([np.nan, 9], 5)) == [11, 21]


def test_fewer_than_three_updates_change_nothing():
    assert aggregate_deltas(([1, 1], 5), ([1, 1], 5), ([1, 2, 3], 5)) == [10, 20]
    assert aggregate_deltas(([1, 1], 5), ([1, 1], 5), ([0, 0], 5)) == [10, 20]


def test_one_clinic_has_bounded_influence():
    assert aggregate_deltas(*[([1, 0], 1)] * 3, ([0, 1e30], 1)) == [10.75, 20.75]
    assert aggregate_deltas(*[([22, 0], 1)] * 2, ([0, 22], 10**9)) == [12, 40]


def test_sample_size():
    assert create_aggregator({"w": (2,)}).get_sample_size(1, SHARED_WEIGHTS) == 32
    assert create_aggregator({"w": (2,)}, shared_sample_size=4).get_sample_size(1, SHARED_WEIGHTS) == 4
    assert create_aggregator({}).get_sample_size(1, {}) == 0
