import pytest

from peermoe.config import RoundConfig
from peermoe.coordinator.budget import check_budget, compute_budget, compute_deadline
from peermoe.errors import InputError
from tests.ledger.builders import create_genesis

FULL_SIZE = create_genesis(expert_count=64, expert_length=5_000_000)


def test_allowance_is_a_tenth_of_full_model_exchange():
    budget = compute_budget(FULL_SIZE, 1200, 3600, 1800)
    assert budget.full_exchange_bytes == 2 * 1200 * 4 * (64 * 5_000_000 + 256)
    assert budget.allowance_bytes == budget.full_exchange_bytes // 10
    check_budget(FULL_SIZE, 1200, RoundConfig())


def test_model_too_small_for_the_protocol_is_refused():
    with pytest.raises(
        InputError, match=r"protocol's messages.*allowance of \d+ bytes.*for 10 clinics.*larger expert size"
    ):
        check_budget(create_genesis(expert_count=4, expert_length=100), 10, RoundConfig(interval_s=0))


def test_interval_too_long_for_the_heartbeats_is_refused():
    genesis = create_genesis(expert_count=64, expert_length=4096)
    check_budget(genesis, 100, RoundConfig(interval_s=60))
    with pytest.raises(InputError, match=r"heartbeats of a round interval of 604800 s.*shorter interval"):
        check_budget(genesis, 100, RoundConfig(interval_s=604_800))


@pytest.mark.parametrize("expert_length", [2048, 4096, 65_536])
@pytest.mark.parametrize("interval_s", [0, 60, 3600])
def test_heartbeats_shared_sample_and_backfill_fit_in_the_spare_bytes(expert_length, interval_s):
    genesis, clinic_count, probe_bytes = (
        create_genesis(expert_count=64, expert_length=expert_length),
        100,
        330,
    )
    deadline_s = compute_deadline(genesis, RoundConfig(interval_s=interval_s), 10.0)
    budget = compute_budget(genesis, clinic_count, interval_s, deadline_s)
    probe_count = clinic_count * (
        min(deadline_s, budget.urgent_period_s) / budget.urgent_probe_s
        + max(interval_s, deadline_s) / budget.idle_probe_s
    )
    used_bytes = probe_count * probe_bytes + budget.max_shared_sample * 2 * 4 * 256 + budget.backfill_bytes
    assert 0 < used_bytes <= budget.spare_bytes < budget.allowance_bytes


def test_daily_rounds_fit_with_fast_probes():
    genesis = create_genesis(expert_count=64, expert_length=16_384)
    check_budget(genesis, 5, RoundConfig(interval_s=86_400))
    assert compute_budget(genesis, 5, 86_400, 43_200).urgent_probe_s < 1


def test_deadline_covers_the_slowest_upload_unless_configured():
    upload_s = 8 * 2.66e6 * 8 / 3e6
    assert compute_deadline(FULL_SIZE, RoundConfig(interval_s=0), 3.0) > 2 * upload_s
    assert compute_deadline(FULL_SIZE, RoundConfig(deadline_s=7.0), 3.0) == 7.0


def test_one_tiny_declared_uplink_leaves_the_deadline_bounded():
    assert compute_deadline(create_genesis(), RoundConfig(interval_s=0), 1e-320) < 3700


@pytest.mark.parametrize("standby_count", [1, 2])
def test_debts_to_every_coordinator_fit_after_the_settlements(standby_count):
    genesis = create_genesis(expert_count=64, expert_length=16_384)
    budget = compute_budget(genesis, 24, 3600, 1800).reserve_for_standbys(standby_count)
    debt_bytes = 3 * (24 + len(genesis.witnesses)) * (1 + standby_count) * budget.max_debt_bytes
    assert budget.optional_bytes > 0
    assert (
        budget.optional_bytes + budget.settlement_bytes + budget.probe_bytes + debt_bytes < budget.spare_bytes
    )
