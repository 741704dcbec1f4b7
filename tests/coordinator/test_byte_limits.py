import contextlib
from itertools import product

import pytest
from msgspec.structs import replace

from peermoe.config import RoundConfig
from peermoe.enrolment.genesis import ModelSettings, compute_update_layout
from peermoe.enrolment.genesis import create_genesis as create_network_genesis
from peermoe.errors import InputError
from peermoe.protocol.byte_limits import (
    check_aggregation_size,
    check_model_size,
    check_reserve_sum,
    compute_byte_limits,
    compute_deadline,
    estimate_max_ledger_bytes,
    shrink_round,
)
from peermoe.protocol.reconnects import (
    EARLY_ATTEMPT_COUNT,
    HANDSHAKE_BYTES,
    POSTPONED_BYTES,
    SYN_BYTES,
    ReconnectRateLimiter,
)
from tests.ledger.builders import create_genesis

FULL_SIZE = create_genesis(expert_count=64, expert_length=5_000_000)


def test_allowance_is_a_tenth_of_full_model_exchange():
    limits = compute_byte_limits(FULL_SIZE, 1200, 3600, 1800)
    assert limits.full_exchange_bytes == 2 * 1200 * 4 * (64 * 5_000_000 + 256)
    assert limits.allowance_bytes == limits.full_exchange_bytes // 10
    check_model_size(FULL_SIZE, 1200, RoundConfig())


def test_model_too_small_for_the_protocol_is_refused():
    with pytest.raises(
        InputError, match=r"protocol's messages.*allowance of \d+ bytes.*for 10 clinics.*larger expert size"
    ):
        check_model_size(create_genesis(expert_count=4, expert_length=100), 10, RoundConfig(interval_s=0))


def test_standby_needs_spare_bytes_for_the_backoff_at_both_coordinators():
    rounds = RoundConfig(minimum_clinics=3)
    check_reserve_sum(create_genesis(expert_count=64, expert_length=15_000), rounds, 1)
    with pytest.raises(InputError, match=r"with a standby.*larger expert size"):
        check_reserve_sum(create_genesis(expert_count=64, expert_length=4096), rounds, 1)


@pytest.mark.parametrize(("expert_length", "standby_count"), [(1500, 0), (2048, 1)])
def test_new_network_whose_reserves_exceed_the_allowance_is_refused(expert_length, standby_count):
    rounds = RoundConfig(interval_s=0, minimum_clinics=5)
    witnesses = {f"witness-{index}": "key" for index in range(5)}
    genesis = replace(create_genesis(expert_count=64, expert_length=expert_length), witnesses=witnesses)
    check_model_size(genesis, 5, rounds)
    with pytest.raises(InputError, match=r"reconnections of 5 clinics.*larger expert size"):
        check_reserve_sum(genesis, rounds, standby_count)


@pytest.mark.parametrize(
    ("refused_length", "accepted_length", "standby_count"), [(3072, 4096, 0), (4096, 6144, 1)]
)
def test_new_local_cluster_needs_room_for_a_shrunk_round_and_a_full_ledger(
    refused_length, accepted_length, standby_count
):
    def check_length(expert_length):
        genesis = create_genesis(expert_count=64, expert_length=expert_length)
        genesis = replace(genesis, witnesses={f"witness-{index}": "key" for index in range(5)})
        check_reserve_sum(genesis, RoundConfig(minimum_clinics=5), standby_count, allows_shrinking=True)

    check_length(accepted_length)
    with pytest.raises(InputError, match="larger expert size"):
        check_length(refused_length)


@pytest.mark.parametrize(("expert_length", "clinic_count"), [(131_072, 5), (32_768, 100), (16_384, 1200)])
def test_reserve_covers_postponed_handshakes_in_addition_to_the_bursts(expert_length, clinic_count):
    genesis = create_genesis(expert_count=64, expert_length=expert_length)
    genesis = replace(genesis, witnesses={f"witness-{index}": "key" for index in range(5)})
    limits, link_count = compute_byte_limits(genesis, clinic_count, 3600, 30), clinic_count + 5
    burst_bytes = 2 * (link_count + clinic_count) * limits.burst_bytes
    assert limits.backoff_bytes - burst_bytes > link_count * EARLY_ATTEMPT_COUNT * POSTPONED_BYTES


def test_full_size_network_reserves_repeated_recoveries():
    genesis = replace(FULL_SIZE, witnesses={f"witness-{index}": "key" for index in range(5)})
    measured_snapshot_bytes, read_count = 453_000, 6
    limits = compute_byte_limits(genesis, 1000, 3600, 120, standby_count=1)
    assert 1000 * limits.burst_bytes > read_count * 5 * measured_snapshot_bytes
    ledger_bytes = estimate_max_ledger_bytes(genesis, 1000, 1)
    assert ledger_bytes > 5 * measured_snapshot_bytes
    limits = shrink_round(genesis, limits, ledger_bytes)
    assigned_bytes = (
        limits.probe_bytes + limits.optional_bytes + limits.reconnect_bytes + limits.backoff_bytes
    )
    assert assigned_bytes + 2000 * limits.request_bytes + ledger_bytes < limits.spare_bytes


def test_interval_too_long_for_the_heartbeats_is_refused():
    genesis = create_genesis(expert_count=64, expert_length=4096)
    check_model_size(genesis, 100, RoundConfig(interval_s=60))
    with pytest.raises(InputError, match=r"heartbeats of a round interval of 604800 s.*shorter interval"):
        check_model_size(genesis, 100, RoundConfig(interval_s=604_800))


@pytest.mark.parametrize("expert_length", [2048, 4096, 65_536])
@pytest.mark.parametrize("interval_s", [0, 60, 3600])
def test_heartbeats_and_optional_traffic_fit_in_the_spare_bytes(expert_length, interval_s):
    genesis, clinic_count, probe_bytes = (
        create_genesis(expert_count=64, expert_length=expert_length),
        100,
        330,
    )
    deadline_s = compute_deadline(genesis, RoundConfig(interval_s=interval_s), 10.0)
    limits = compute_byte_limits(genesis, clinic_count, interval_s, deadline_s)
    probe_count = clinic_count * (
        min(deadline_s, limits.urgent_period_s) / limits.urgent_probe_s
        + max(interval_s, deadline_s) / limits.idle_probe_s
    )
    used_bytes = probe_count * probe_bytes + limits.optional_bytes + clinic_count * limits.request_bytes
    assert 0 < used_bytes <= limits.spare_bytes < limits.allowance_bytes


def test_daily_rounds_fit_with_fast_probes():
    genesis = create_genesis(expert_count=64, expert_length=16_384)
    check_model_size(genesis, 5, RoundConfig(interval_s=86_400))
    assert compute_byte_limits(genesis, 5, 86_400, 43_200).urgent_probe_s < 1


def test_deadline_covers_the_slowest_upload_unless_configured():
    upload_s = 8 * 2.66e6 * 8 / 3e6
    assert compute_deadline(FULL_SIZE, RoundConfig(interval_s=0), 3.0) > 2 * upload_s
    assert compute_deadline(FULL_SIZE, RoundConfig(deadline_s=7.0), 3.0) == 7.0


def test_one_tiny_declared_uplink_leaves_the_deadline_bounded():
    assert compute_deadline(create_genesis(), RoundConfig(interval_s=0), 1e-320) < 3700


@pytest.mark.parametrize("standby_count", [1, 2])
def test_backoff_at_every_coordinator_fits_after_the_covered_reconnections(standby_count):
    genesis = create_genesis(expert_count=64, expert_length=16_384)
    limits = compute_byte_limits(genesis, 24, 3600, 1800, standby_count)
    backoff_bytes = 3 * (24 + len(genesis.witnesses)) * (1 + standby_count) * limits.burst_bytes
    assert limits.optional_bytes > 0
    assert (
        limits.optional_bytes + limits.reconnect_bytes + limits.probe_bytes + backoff_bytes
        < limits.spare_bytes
    )


def count_backoff_bytes(limits, clinic_count, link_count):
    """Return what the limiter admits in one period, with every link dialling as early as it may."""
    now, handshake_count = 0, 0
    limiter = ReconnectRateLimiter(limits.allowance_bytes / clinic_count, 0, lambda: now)
    limiter.set_period(limits.period_s, limits.backoff_scale)
    while now < limits.period_s:
        limiter.add_bytes("link", HANDSHAKE_BYTES)
        now, handshake_count = now + limiter.compute_delay(["link"]), handshake_count + 1
    syn_bytes = clinic_count * SYN_BYTES * limits.period_s / limiter.syn_interval_s
    return link_count * handshake_count * HANDSHAKE_BYTES + max(syn_bytes - limits.probe_bytes, 0)


@pytest.mark.parametrize("expert_length", [None, 4096, 6000, 10_000, 16_384, 65_536, 5_000_000])
def test_all_reserves_add_up_to_at_most_the_allowance(expert_length):
    """None is the built-in model."""
    checked_count = 0
    for witness_count, clinic_counts in ((3, (3, 4)), (5, (5, 6, 7, 8, 12, 24, 100, 1200))):
        witnesses = {f"witness-{index}": "key" for index in range(witness_count)}
        genesis = (
            replace(create_genesis(expert_count=64, expert_length=expert_length), witnesses=witnesses)
            if expert_length
            else create_network_genesis("test", ModelSettings(), witnesses)
        )
        for clinic_count, standby_count, interval_s in product(
            clinic_counts, range(3), (0, 60, 3600, 86_400)
        ):
            try:
                check_model_size(genesis, clinic_count, rounds := RoundConfig(interval_s=interval_s))
            except InputError:
                continue
            deadline_s = compute_deadline(genesis, rounds, 10.0)
            limits = compute_byte_limits(genesis, clinic_count, interval_s, deadline_s, standby_count)
            link_count = (clinic_count + witness_count) * (1 + standby_count)
            used_bytes = (
                limits.probe_bytes
                + limits.optional_bytes
                + max(limits.reconnect_bytes, 0)
                + 2 * clinic_count * limits.request_bytes
                + count_backoff_bytes(limits, clinic_count, link_count)
            )
            assert used_bytes <= limits.spare_bytes, (clinic_count, standby_count, interval_s)
            checked_count += 1
    assert checked_count >= 90


@pytest.mark.parametrize("expert_length", [None, 4096, 5120, 6144, 8192, 10_240, 16_384, 131_072, 5_000_000])
def test_every_network_that_init_accepts_has_room_for_all_reserves_at_any_larger_size(expert_length):
    """None is the built-in model. Clinics join, and the interval may change, after `init`."""
    model = (
        create_genesis(expert_count=64, expert_length=expert_length)
        if expert_length
        else create_network_genesis("test", ModelSettings(), {})
    )
    checked_count = 0
    for witness_count, standby_count in product((3, 5), range(3)):
        genesis = replace(model, witnesses={f"witness-{index}": "key" for index in range(witness_count)})
        is_accepted = False
        for clinic_count in (*range(witness_count, 13), 24, 100, 1200):
            with contextlib.suppress(InputError):
                check_reserve_sum(genesis, RoundConfig(minimum_clinics=clinic_count), standby_count)
                is_accepted = True
            assert is_accepted or (expert_length and expert_length < 16_384)
            ledger_bytes = estimate_max_ledger_bytes(genesis, clinic_count, standby_count)
            for interval_s in (0, 60, 3600, 86_400) if is_accepted else ():
                deadline_s = compute_deadline(genesis, RoundConfig(interval_s=interval_s), 10.0)
                limits = compute_byte_limits(genesis, clinic_count, interval_s, deadline_s, standby_count)
                limits = shrink_round(genesis, limits, ledger_bytes)
                used_bytes = (
                    limits.round_bytes
                    + limits.idle_probe_bytes
                    + max(limits.optional_bytes + limits.reconnect_bytes, 0)
                    + 2 * clinic_count * limits.request_bytes
                    + limits.backoff_bytes
                    + ledger_bytes
                )
                assert used_bytes <= limits.allowance_bytes, (clinic_count, standby_count, interval_s)
                assert expert_length or limits.experts_per_round == genesis.model.experts_per_round
                checked_count += 1
    assert checked_count >= 40


@pytest.mark.parametrize(
    ("clinic_count", "measured_bytes"), [(6, 469_000), (24, 1_555_000), (100, 4_765_000)]
)
def test_reserve_covers_a_measured_round_without_large_matrices(clinic_count, measured_bytes):
    """See journal/remainders.md for the measurement."""
    limits = compute_byte_limits(FULL_SIZE, clinic_count, 0, 30)
    assert limits.allowance_bytes - limits.spare_bytes >= measured_bytes


@pytest.mark.parametrize(
    ("clinic_count", "measured_bytes"), [(6, 648_489), (24, 2_003_707), (100, 5_485_639)]
)
def test_reserve_covers_a_measured_round_with_deferred_remainders(clinic_count, measured_bytes):
    """See journal/remainders.md for the measurement."""
    spec = replace(FULL_SIZE.model, expert_shapes={"weight": (500, 10_000)})
    limits = compute_byte_limits(replace(FULL_SIZE, model=spec, encoding="lowrank"), clinic_count, 0, 30)
    assert limits.allowance_bytes - limits.spare_bytes >= measured_bytes


@pytest.mark.parametrize("interval_s", [0, 3600])
def test_new_network_without_room_for_a_shared_aggregation_is_refused(interval_s):
    def check_size(expert_bytes):
        witnesses = {f"witness-{index}": "key" for index in range(3)}
        genesis = create_network_genesis("test", ModelSettings(expert_bytes=expert_bytes), witnesses)
        rounds = RoundConfig(interval_s=interval_s)
        check_aggregation_size(genesis, rounds, 1, compute_update_layout(genesis.model))

    check_size(None)
    with pytest.raises(InputError, match=r"training the shared parts takes \d+ bytes.*--expert-size"):
        check_size(32_000)


def test_round_shrinks_only_if_that_makes_room_for_the_shared_aggregation():
    genesis = create_genesis(expert_count=64, expert_length=16_384)
    limits = compute_byte_limits(genesis, 6, 3600, 30)
    shrunk = shrink_round(genesis, limits, 0, aggregation_bytes := limits.optional_bytes + 100_000)
    assert shrunk.optional_bytes >= aggregation_bytes
    assert 1 < shrunk.experts_per_round < limits.experts_per_round
    assert shrink_round(genesis, limits, 0, limits.allowance_bytes) == limits
