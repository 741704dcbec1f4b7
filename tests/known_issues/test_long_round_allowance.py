"""A long round gets more than one byte allowance."""

from peermoe.coordinator.byte_bucket import ByteBucket
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A long round gets more than one byte allowance")
def test_open_round_admits_at_most_one_allowance():
    with open_network(0, 7, 8, clinic_allowance_bytes=840e3) as network:
        limits = find_active(network).service._get_bucket().get_limits()
    bucket, total_bytes = ByteBucket(lambda: limits, 0, 0.0), 0
    bucket.open_round()
    for period_index in range(20):
        bucket.record_reading(total_bytes, period_index * (limits.period_s + 1))
        total_bytes += max(bucket.count_optional_bytes(), 0)
    with expect_known_bug():
        assert total_bytes <= limits.allowance_bytes
