"""A large clinic's larger norm is no problem, unless it exceeds what its examples explain."""

from types import SimpleNamespace
from unittest import mock

import pytest

from peermoe.coordinator.core.clipping import ClippingMonitor


@pytest.mark.parametrize(
    ("example_count", "clip_factor", "is_reported"),
    [(360, 0.5, False), (40, 0.5, True), (360, 0.2, True), (10**9, 0.3, True)],
)
def test_only_a_norm_beyond_the_example_count_is_reported(example_count, clip_factor, is_reported):
    context, counts = mock.Mock(), {"a": 40, "b": 40, "large": example_count}
    context.fleet.members = {name: SimpleNamespace(example_counts={3: counts[name]}) for name in counts}
    entries = [SimpleNamespace(contribution_id=f"{name}:3:0") for name in counts]
    monitor = ClippingMonitor(context)
    for _ in range(3):
        record = SimpleNamespace(expert=3, lineage=3, contributions=entries)
        monitor.record_merge(record, {"large:3:0": clip_factor})
    assert context.fleet.record_problem.called == is_reported
