"""A network's byte allowance, a round's deadline, and the smallest model whose rounds fit."""

from peermoe.blobs.codec import get_encoding
from peermoe.config import BYTES_PER_MEGABIT, RoundConfig
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.model.aggregation import MIN_TERM_COUNT
from peermoe.model.layout import Layout, ModelLayout
from peermoe.transport.allowance import DIAL_BYTES, MAX_SLOW_ROUND_SHARE, PROBE_BYTES, Allowance

# Typical IP-level bytes in a round, ledger replication included; see journal/byte-limiter.md.
_CLINIC_BYTES, _CONTRIBUTION_BYTES, _MERGE_BYTES, _HEAD_BYTES = 8_000, 1_200, 1_500, 150
# A masked contribution's sketches, key holders and seal; see journal/sealed-batches.md.
_MASKING_BYTES = 600
# What the shared parts leave of each clinic's part of a round's grant.
CONTROL_BYTES = 50_000
# The IP-level bytes of one byte of bulk data, with Ethernet's segments.
WIRE_RATIO = 1.06

# Without a failure, two unmaskers each send a vector of an update's size.
MASK_SUM_COUNT = 2
# Of the allowance: the probes of one deadline at the urgent rate, and one witness's probes of the lease.
_URGENT_PROBE_SHARE, _LEASE_PROBE_SHARE = 0.078, 0.026

# One clinic's declared uplink must not stretch every deadline, and with it the probes, without limit.
_MAX_UPLOAD_S = 1800.0
_MIN_URGENT_PROBE_S = 0.4
_MAX_IDLE_PROBE_S = 900.0


def compute_clinic_allowance(genesis: NetworkCreated) -> float:
    return genesis.allowance_share * 2 * ModelLayout(genesis.model).model_bytes


def compute_deadline(genesis: NetworkCreated, rounds: RoundConfig, slowest_uplink_mbps: float) -> float:
    if rounds.deadline_s:
        return rounds.deadline_s
    element_count = ModelLayout(genesis.model).expert.element_count
    upload_bytes = genesis.model.experts_per_round * get_encoding(genesis.encoding).get_size(element_count)
    upload_s = min(upload_bytes / (slowest_uplink_mbps * BYTES_PER_MEGABIT), _MAX_UPLOAD_S)
    return _estimate_training_s(element_count) + 2 * upload_s


def _estimate_training_s(element_count: int) -> float:
    return 30 + 3 * (4 * element_count / 1e6)


def estimate_period_s(genesis: NetworkCreated, interval_s: float, deadline_s: float | None) -> float:
    """Return the time that has one allowance, until the coordinator knows the slowest uplink."""
    return max(interval_s, deadline_s or compute_deadline(genesis, RoundConfig(), slowest_uplink_mbps=10.0))


def create_allowance(genesis: NetworkCreated, period_s: float) -> Allowance:
    """The shares depend only on the genesis, because all nodes must agree on them."""
    shared_bytes = ModelLayout(genesis.model).shared.file_size
    # A built-in update has either the word vectors or the linear layer.
    update_bytes = shared_bytes * (0.6 if "word_vectors" in genesis.model.shared_shapes else 1)
    # In the smallest network, each clinic also pays for a third of the new weights.
    round_bytes = WIRE_RATIO * (update_bytes + shared_bytes / MIN_TERM_COUNT) + CONTROL_BYTES
    return Allowance(compute_clinic_allowance(genesis), period_s, round_bytes)


def estimate_restart_wait_s(genesis: NetworkCreated, rounds: RoundConfig) -> float:
    """Return how long a restarted clinic waits for its first handshake if the coordinator has no tokens."""
    period_s = estimate_period_s(genesis, rounds.interval_s, rounds.deadline_s)
    return DIAL_BYTES / create_allowance(genesis, period_s).refill_rate


def compute_urgent_probes(genesis: NetworkCreated, deadline_s: float) -> tuple[float, float]:
    """Return the interval of a round's urgent probes, and the round's age at which they end."""
    training_s = _estimate_training_s(ModelLayout(genesis.model).expert.element_count)
    probe_count = _URGENT_PROBE_SHARE * compute_clinic_allowance(genesis) / PROBE_BYTES
    probe_s = max(min(deadline_s, training_s) / probe_count, _MIN_URGENT_PROBE_S)
    return probe_s, min(2 * deadline_s, 4 * probe_count * probe_s)


def count_lease_probes(genesis: NetworkCreated) -> float:
    return _LEASE_PROBE_SHARE * compute_clinic_allowance(genesis) / PROBE_BYTES


def get_max_shared_update_bytes(layout: ModelLayout) -> int:
    return 2 * layout.shared.file_size + 4096


def check_model_size(
    genesis: NetworkCreated, clinic_count: int, rounds: RoundConfig, update_layout: Layout
) -> None:
    """Refuse a new network whose rounds would wait for tokens. An existing one only runs more slowly."""
    spec, clinic_bytes = genesis.model, compute_clinic_allowance(genesis)
    merge_count = min(clinic_count * spec.experts_per_round, spec.expert_count)
    contribution_bytes = _CONTRIBUTION_BYTES + genesis.is_masked * _MASKING_BYTES
    round_bytes = clinic_count * (
        _CLINIC_BYTES + min(spec.experts_per_round, merge_count) * contribution_bytes
    ) + merge_count * (_MERGE_BYTES + clinic_count * _HEAD_BYTES)
    if update_layout.element_count:
        round_bytes += min(clinic_count, MIN_TERM_COUNT + MASK_SUM_COUNT) * 4 * update_layout.element_count
        round_bytes += ModelLayout(spec).shared.file_size
    period_s = estimate_period_s(genesis, rounds.interval_s, rounds.deadline_s)
    allowance = create_allowance(genesis, period_s)
    share = max(allowance.shares.round, MAX_SLOW_ROUND_SHARE)
    if round_bytes > (grant_bytes := int(share * clinic_count * clinic_bytes)):
        raise InputError(
            f"a round's messages and shared parts take about {round_bytes} bytes, but the coordinator's "
            f"allowance for {clinic_count} clinics leaves them {grant_bytes}; use a larger --expert-size or "
            "more clinics"
        )
    if allowance.idle_probe_s > _MAX_IDLE_PROBE_S:
        raise InputError(
            f"the heartbeats of a round interval of {period_s:g} s do not fit in the coordinator's allowance "
            f"of {clinic_bytes:.0f} bytes a clinic; use a larger --expert-size or a shorter interval"
        )
