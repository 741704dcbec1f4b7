"""A round's server bytes are summed over all epochs and coordinators."""

import pytest

from peermoe.testing.checker.history import Header, TrafficSample
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.traffic import check_traffic


@pytest.mark.parametrize(
    ("epoch_bytes", "total_bytes", "is_violation"),
    [
        pytest.param(8_000_000, None, True, id="two epochs"),
        pytest.param(4_000_000, None, False, id="two small epochs"),
        pytest.param(4_000_000, 11_000_000, True, id="standby and takeover"),
        pytest.param(4_000_000, 9_000_000, False, id="small standby and takeover"),
    ],
)
def test_round_is_checked_across_a_takeover(epoch_bytes, total_bytes, is_violation):
    events, report = [Header(1, 5, 0)], Report()
    for index, (epoch, byte_count) in enumerate([(1, 0), (1, epoch_bytes), (2, 0), (2, epoch_bytes)]):
        total = total_bytes and total_bytes * index // 3
        events.append(TrafficSample(index, 1, epoch, 0, 10**8, byte_count, total_outside_bytes=total))
    check_traffic(events, None, report)
    assert bool(report.violations) == is_violation
