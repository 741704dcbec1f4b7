import pytest

from peermoe.config import RoundConfig
from peermoe.enrolment.genesis import ModelSettings, compute_update_layout
from peermoe.enrolment.genesis import create_genesis as create_network_genesis
from peermoe.errors import InputError
from peermoe.model.layout import Layout
from peermoe.protocol.byte_limits import (
    check_model_size,
    compute_clinic_allowance,
    compute_deadline,
    compute_urgent_probes,
    estimate_restart_wait_s,
)
from peermoe.transport.allowance import HANDSHAKE_BYTES
from tests.ledger.builders import create_genesis

FULL_SIZE = create_genesis(expert_count=64, expert_length=5_000_000)
NO_UPDATE = Layout({})


def create_builtin_genesis(**settings):
    witnesses = {f"witness-{index}": "key" for index in range(3)}
    return create_network_genesis("test", ModelSettings(**settings), witnesses)


def test_allowance_is_a_tenth_of_full_model_exchange():
    assert compute_clinic_allowance(FULL_SIZE) == pytest.approx(2 * 4 * (64 * 5_000_000 + 256) / 10)
    check_model_size(FULL_SIZE, 1200, RoundConfig(), NO_UPDATE)


def test_model_too_small_for_the_protocol_is_refused():
    genesis = create_genesis(expert_count=4, expert_length=100)
    with pytest.raises(InputError, match=r"round's messages.*for 10 clinics.*larger --expert-size"):
        check_model_size(genesis, 10, RoundConfig(interval_s=0), NO_UPDATE)


def test_interval_too_long_for_the_heartbeats_is_refused():
    genesis = create_genesis(expert_count=64, expert_length=4096)
    check_model_size(genesis, 100, RoundConfig(interval_s=60), NO_UPDATE)
    with pytest.raises(InputError, match=r"heartbeats of a round interval of 604800 s.*shorter interval"):
        check_model_size(genesis, 100, RoundConfig(interval_s=604_800), NO_UPDATE)


def test_daily_rounds_fit_with_fast_probes():
    genesis = create_genesis(expert_count=64, expert_length=16_384)
    check_model_size(genesis, 5, RoundConfig(interval_s=86_400), NO_UPDATE)
    assert compute_urgent_probes(genesis, 43_200)[0] < 1


def test_restart_wait_with_hourly_rounds():
    assert estimate_restart_wait_s(FULL_SIZE, RoundConfig(interval_s=3600)) < 0.5
    # Only OpenSSL's larger key shares may lengthen it. With them, a dial costs more than 4,840 bytes.
    max_wait_s = 58 * (1 + (HANDSHAKE_BYTES - 3400) / 4840)
    assert 10 < estimate_restart_wait_s(create_builtin_genesis(), RoundConfig(interval_s=3600)) < max_wait_s


def test_deadline_covers_the_slowest_upload_unless_configured():
    upload_s = 8 * 2.66e6 * 8 / 3e6
    assert compute_deadline(FULL_SIZE, RoundConfig(interval_s=0), 3.0) > 2 * upload_s
    assert compute_deadline(FULL_SIZE, RoundConfig(deadline_s=7.0), 3.0) == 7.0


def test_one_tiny_declared_uplink_leaves_the_deadline_bounded():
    assert compute_deadline(create_genesis(), RoundConfig(interval_s=0), 1e-320) < 3700


@pytest.mark.parametrize("interval_s", [0, 3600])
def test_new_network_without_room_for_a_shared_aggregation_is_refused(interval_s):
    def check_size(genesis):
        check_model_size(genesis, 3, RoundConfig(interval_s=interval_s), compute_update_layout(genesis.model))

    check_size(create_builtin_genesis())
    with pytest.raises(InputError, match="shared parts"):
        check_size(create_builtin_genesis(expert_bytes=30_000))
