import pytest

from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.errors import RefusalError
from peermoe.protocol.byte_limits import compute_byte_limits
from peermoe.protocol.reconnects import ReconnectRateLimiter
from tests.ledger.builders import create_genesis

LIMITS = compute_byte_limits(create_genesis(expert_count=64, expert_length=16_384), 8, 3600, 1800)


@pytest.fixture
def bucket():
    return ByteBucket(lambda: LIMITS, 0, 0.0)


def test_reading_replaces_estimates_and_keeps_unmetered_bytes(bucket):
    bucket.spend_bytes(5000)
    bucket.spend_bytes(700, is_metered=False)
    bucket.record_reading(3000, 1.0)
    assert bucket.used_bytes == 3700


def test_optional_bytes_of_a_round_stay_deducted_until_the_next_opens(bucket):
    bucket.open_round()
    bucket.record_reading(LIMITS.round_bytes + 1000, 1.0)
    bucket.close_round(1.0)
    assert bucket.used_bytes == 1000
    bucket.open_round()
    assert bucket.used_bytes == 0


def test_bucket_is_refilled_after_an_interval_and_two_deadlines_without_a_close(bucket):
    bucket.record_reading(1000, 7200.0)
    assert bucket.used_bytes == 1000
    bucket.record_reading(1000, 7201.0)
    assert bucket.used_bytes == 0


def test_one_source_leaves_half_of_the_optional_bytes(bucket):
    while bucket.count_source_bytes("flood") > 0:
        bucket.spend_bytes(1000, "flood")
    assert bucket.count_source_bytes("other") == pytest.approx(LIMITS.optional_bytes / 2, rel=0.02)


def test_first_tokens_use_their_own_reserve_once_in_each_refill(bucket):
    for _ in range(2):
        bucket.grant_tokens(LIMITS.request_bytes, "clinic")
        assert bucket.count_optional_bytes() == LIMITS.optional_bytes
        bucket.grant_tokens(LIMITS.request_bytes, "clinic")
        assert bucket.count_optional_bytes() == LIMITS.optional_bytes - LIMITS.request_bytes
        bucket.close_round(0.0)


@pytest.mark.parametrize("period_s", [60, 86_400])
def test_reset_with_another_period_preserves_the_counts_of_other_keys(period_s):
    limiter = ReconnectRateLimiter(125_000, 3600, lambda: 100)
    limiter.add_bytes("a", 5000)
    limiter.add_bytes("b", 15_000)
    limiter.reset_keys(["c"], period_s)
    assert [limiter.compute_delay([key]) for key in "ab"] == [0, pytest.approx(period_s / 2)]


@pytest.mark.parametrize("is_inherited", [False, True])
def test_open_round_admits_at_most_one_allowance(is_inherited):
    bucket, total_bytes = ByteBucket(lambda: LIMITS, 0, 0.0, is_round_open=is_inherited), 0
    if not is_inherited:
        bucket.open_round()
    for period_index in range(20):
        bucket.record_reading(total_bytes, period_index * (LIMITS.period_s + 1))
        total_bytes += max(bucket.count_optional_bytes(), 0)
    assert 0 < total_bytes <= LIMITS.allowance_bytes


def test_messages_of_the_round_do_not_reduce_the_bytes_for_its_shared_aggregation(bucket):
    bucket.open_round()
    bucket.record_reading(LIMITS.round_bytes, 0.0)
    assert bucket.count_aggregation_bytes(0) == LIMITS.optional_bytes
    bucket.record_reading(LIMITS.round_bytes + 1000, 0.0)
    assert bucket.count_aggregation_bytes(1000) == LIMITS.optional_bytes - 1000


def test_restart_does_not_deduct_the_earlier_idle_probes_from_the_optional_bytes():
    probe_bytes, age_s = LIMITS.idle_probe_bytes // 2, LIMITS.refill_interval_s / 2
    bucket = ByteBucket(lambda: LIMITS, 0, 0.0, probe_bytes, round_age_s=age_s)
    assert bucket.count_optional_bytes() == LIMITS.optional_bytes


def test_requests_leave_bytes_for_restarts_unless_a_recovery_has_used_them(bucket):
    assert bucket.count_source_bytes("clinic", leaves_restarts=True) < LIMITS.optional_bytes / 2
    bucket.record_reading(LIMITS.optional_bytes - 100_000, 0.0)
    assert bucket.count_source_bytes("clinic", leaves_restarts=True) == 100_000 + LIMITS.request_bytes


def test_empty_bucket_admits_one_successful_command_of_each_name_in_each_refill(bucket):
    for _ in range(2):
        bucket.spend_bytes(LIMITS.spare_bytes)
        with pytest.raises(RefusalError, match="misspelt"), bucket.admit_command("rollback", 1000):
            raise RefusalError("bad_request", "misspelt")
        for name in ("rollback", "pause"):
            with bucket.admit_command(name, 1000):
                assert bucket.reserved_bytes == 1000
            with pytest.raises(RefusalError, match=f"another {name}"), bucket.admit_command(name, 0):
                pass
        bucket.close_round(0.0)
