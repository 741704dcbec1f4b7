"""The token bucket's thresholds, the probe intervals, a round's deadline and the minimum model size."""

import math
from functools import partial
from typing import NamedTuple

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import BYTES_PER_MEGABIT, RoundConfig
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.model.aggregation import MIN_TERM_COUNT
from peermoe.model.layout import Layout, ModelLayout
from peermoe.model.protocol import ModelSpec
from peermoe.protocol.reconnects import (
    EARLY_ATTEMPT_COUNT,
    HANDSHAKE_BYTES,
    MAX_ORDINARY_WAIT_S,
    POSTPONED_BYTES,
    compute_burst_bytes,
    compute_syn_bytes,
)

# Upper estimates of IP-level bytes, ledger replication included; see journal/byte-allowance.md.
_CLINIC_BYTES = 10_000
_CONTRIBUTION_BYTES, _MERGE_BYTES = 2_800, 5_000
# `check_model_size` uses these instead, so that it accepts every network that release 0.1.0 created.
_MIN_CONTRIBUTION_BYTES, _MIN_MERGE_BYTES = 2_000, 4_000
# What a deferred remainder adds to a contribution and to a merge.
_REMAINDER_TERM_BYTES, _REMAINDER_BYTES = 1_000, 10_000
_HEAD_BYTES = 300
PROBE_BYTES = 330
# On the connections of a clinic and of its witness.
HOST_PROBE_BYTES = 2 * PROBE_BYTES
# The start of a session without its holdings, each compressed head in it, and a witness's part of an epoch.
_SESSION_BYTES, _SESSION_HEAD_BYTES, _PROMISE_BYTES = 2_000, 80, 2_000
# In a snapshot of the ledger.
_SNAPSHOT_VERSION_BYTES, _SNAPSHOT_CLINIC_BYTES = 130, 450
# A snapshot is taken once the batches since the last one are this many times its size.
SNAPSHOT_RATIO = 4
# A version's holders report it in each epoch.
_HOLDING_BYTES = 350
# A query for a release with the names of a month's checkpoints, and each compressed version in its answer.
_RELEASE_QUERY_BYTES, _RELEASE_VERSION_BYTES = 1_000, 64
_PACKAGE_DIGEST_BYTES = 50

# Without a failure, two unmaskers each send a vector of an update's size.
MASK_SUM_COUNT = 2

# Of `idle_probe_s`: when a clinic or a witness probes the active coordinator, and when it probes a standby.
ACTIVE_PROBE_RATIO, STANDBY_PROBE_RATIO = 1.25, 5.0

# One clinic's declared uplink must not stretch every deadline, and with it the probes, without limit.
_MAX_UPLOAD_S = 1800.0
_MIN_URGENT_PROBE_S = 0.4
_MIN_IDLE_PROBE_S = 8.0
_MAX_IDLE_PROBE_S = 900.0
# Multiples of the shared parts' size. An aggregation has three updates and two mask sums, which omit constant
# tensors. The larger value also covers the load after a restart.
_MIN_AGGREGATION_RATIO, _AGGREGATION_RATIO = 4.5, 6.5

# Shares of the spare bytes.
_MIN_PROBE_SHARE, _MAX_PROBE_SHARE = 0.12, 0.3
_LEASE_SHARE = 0.05
# `check_model_size` refuses a larger shared update.
_MAX_SHARED_UPDATE_SHARE = 0.8
# Each clinic's first tokens after a refill; as many again may be left over from before it.
_REQUEST_SHARE = 0.025
# The bytes that pass between two readings of the meter.
_MARGIN_SHARE = 0.03
# Reconnections that still fit once other optional traffic has stopped.
_RECONNECT_SHARE = 0.06
# Requests leave the sessions of one coordinator restart for each such part of a period.
_RESTART_INTERVAL_S, _MAX_RESTART_COUNT = 600.0, 6
# Probes and bursts above their minimum leave at least this much to the optional traffic.
_OPTIONAL_SHARE = 0.3

# Shares of the allowance. A round shrinks to leave these, so that probes and history copies continue.
_MIN_SPARE_SHARE, _MIN_OPTIONAL_SHARE = 0.3, 0.1
# A smaller back-off would keep clinics disconnected for several periods.
_MIN_BACKOFF_SCALE = 0.2
# Only `_MIN_AGGREGATION_RATIO` lowers `rate_factor` below this.
_MIN_RATE_FACTOR = 0.15
# Of the spare bytes, for clinics that restart from a snapshot; see docs/protocol.md.
_MAX_RESTART_SHARE = 0.1


class ByteLimits(NamedTuple):
    full_exchange_bytes: int
    allowance_bytes: int
    # What a round's commits and urgent probes need at most.
    round_bytes: int
    # What is left of the allowance after the bytes that commits need.
    spare_bytes: int
    urgent_probe_s: float
    idle_probe_s: float
    # After this much of a round, every clinic is probed at `idle_probe_s`.
    urgent_period_s: float
    # Of all connections, without the lease's probes.
    probe_bytes: int
    # The probes between two rounds, with the lease's.
    idle_probe_bytes: int
    # Optional traffic stops once this much of the bucket is used, and reconnections `reconnect_bytes` later.
    # The result of `count_ledger_bytes` is deducted first.
    optional_bytes: int
    reconnect_bytes: int
    # The optional bytes that requests leave for reconnections and repair, if the network has enough.
    restart_bytes: int
    # The connections to all coordinators, and the sessions of one epoch.
    epoch_bytes: int
    # These three are for each clinic.
    request_bytes: int
    promotion_bytes: int
    burst_bytes: int
    # The factor by which the back-off's bursts and rates shrink to fit into `backoff_bytes`.
    backoff_scale: float
    # What all nodes' uncovered reconnections and SYN packets may add to `probe_bytes` in a period.
    backoff_bytes: int
    # Of each witness in a period, in a network with standbys.
    lease_probe_count: float
    # The bucket is refilled when a round closes, or else after this long.
    period_s: float
    # The time between two refills while rounds close on schedule.
    refill_interval_s: float
    # The part of `backoff_bytes` that accrues over a period, and whose use the active coordinator meters.
    burst_refill_bytes: int
    clinic_count: int
    standby_count: int
    # How many experts a clinic may train in a round. `shrink_round` lowers it.
    experts_per_round: int


def compute_deadline(genesis: NetworkCreated, rounds: RoundConfig, slowest_uplink_mbps: float) -> float:
    if rounds.deadline_s:
        return rounds.deadline_s
    element_count = ModelLayout(genesis.model).expert.element_count
    upload_bytes = genesis.model.experts_per_round * get_encoding(genesis.encoding).get_size(element_count)
    upload_s = min(upload_bytes / (slowest_uplink_mbps * BYTES_PER_MEGABIT), _MAX_UPLOAD_S)
    return _estimate_training_s(element_count) + 2 * upload_s


def _estimate_training_s(element_count: int) -> float:
    return 30 + 3 * (4 * element_count / 1e6)


def count_round_experts(spec: ModelSpec, experts_per_round: int) -> int:
    """Return how many different experts a round trains if each clinic trains at most `experts_per_round`."""
    return math.ceil(spec.expert_count * experts_per_round / spec.experts_per_round)


def _count_merges(spec: ModelSpec, clinic_count: int, experts_per_round: int) -> int:
    return min(clinic_count * experts_per_round, count_round_experts(spec, experts_per_round))


def _count_commit_bytes(
    genesis: NetworkCreated,
    clinic_count: int,
    experts_per_round: int,
    contribution_bytes: int = _CONTRIBUTION_BYTES,
    merge_bytes: int = _MERGE_BYTES,
) -> int:
    merge_count = _count_merges(genesis.model, clinic_count, experts_per_round)
    contribution_count = clinic_count * min(experts_per_round, merge_count)
    byte_count = (
        clinic_count * _CLINIC_BYTES
        + contribution_count * contribution_bytes
        + merge_count * (merge_bytes + clinic_count * _HEAD_BYTES)
        # The shared parts go to one holder, which streams them on.
        + ModelLayout(genesis.model).shared.file_size
    )
    if UpdateCodec(genesis.model, genesis.encoding).has_matrices:
        byte_count += contribution_count * _REMAINDER_TERM_BYTES + merge_count * _REMAINDER_BYTES
    return byte_count


def estimate_release_query_bytes(genesis: NetworkCreated) -> int:
    has_packages = UpdateCodec(genesis.model, genesis.encoding).has_matrices
    version_bytes = _RELEASE_VERSION_BYTES + has_packages * _PACKAGE_DIGEST_BYTES
    return _RELEASE_QUERY_BYTES + genesis.model.expert_count * version_bytes


def estimate_rollback_bytes(genesis: NetworkCreated, limits: ByteLimits) -> int:
    """Return the cost of a head for each clinic and a record for each ledger copy, for all experts."""
    node_count = limits.clinic_count + len(genesis.witnesses) + limits.standby_count
    return node_count * len(genesis.initial_digests) * _HEAD_BYTES


def estimate_snapshot_bytes(version_count: int, clinic_count: int = 0) -> int:
    return version_count * _SNAPSHOT_VERSION_BYTES + clinic_count * _SNAPSHOT_CLINIC_BYTES


def count_ledger_bytes(
    snapshot_bytes: int, tail_bytes: int, version_count: int, standby_count: int, copy_count: int
) -> int:
    """Return the reserve that grows with the ledger: one recovery's read, `copy_count` copies of the next
    snapshot, and the reports of `version_count` versions at each coordinator."""
    return (
        tail_bytes + (1 + copy_count) * snapshot_bytes + (1 + standby_count) * version_count * _HOLDING_BYTES
    )


def _count_max_versions(genesis: NetworkCreated, clinic_count: int) -> int:
    spec = genesis.model
    return _count_merges(spec, clinic_count, spec.experts_per_round) * (1 + genesis.max_staleness)


def estimate_max_ledger_bytes(genesis: NetworkCreated, clinic_count: int, standby_count: int) -> int:
    """Return `count_ledger_bytes` before a snapshot, with a full retention window and no split."""
    version_count = _count_max_versions(genesis, clinic_count)
    snapshot_bytes = estimate_snapshot_bytes(version_count, clinic_count)
    copy_count = len(genesis.witnesses) + standby_count
    return count_ledger_bytes(
        snapshot_bytes, SNAPSHOT_RATIO * snapshot_bytes, version_count, standby_count, copy_count
    )


class _ProbeCosts(NamedTuple):
    """A period's probes at the shortest intervals."""

    urgent_bytes: float
    idle_bytes: float
    urgent_period_s: float

    def compute_intervals(self, probe_bytes: float) -> tuple[float, float]:
        """Return the urgent and the idle interval at which the probes cost `probe_bytes`."""
        # Without this third, the idle probes of a long round interval would lower the urgent ones' rate.
        share = max(self.urgent_bytes / (self.urgent_bytes + self.idle_bytes), 1 / 3)
        urgent_bytes = min(self.urgent_bytes, share * probe_bytes)
        return (
            _MIN_URGENT_PROBE_S * self.urgent_bytes / urgent_bytes,
            _MIN_IDLE_PROBE_S * self.idle_bytes / (probe_bytes - urgent_bytes),
        )


def _compute_probe_costs(
    layout: ModelLayout, clinic_count: int, idle_link_count: float, interval_s: float, deadline_s: float
) -> _ProbeCosts:
    urgent_period_s = math.inf
    if deadline_s <= interval_s / 2:
        # Probes at the urgent rate for all of a long configured deadline would exceed the allowance.
        urgent_period_s = min(4 * _estimate_training_s(layout.expert.element_count), 2 * deadline_s)
    probing_s = deadline_s if urgent_period_s == math.inf else urgent_period_s
    return _ProbeCosts(
        clinic_count * PROBE_BYTES * probing_s / _MIN_URGENT_PROBE_S,
        idle_link_count * PROBE_BYTES * max(interval_s, deadline_s) / _MIN_IDLE_PROBE_S,
        urgent_period_s,
    )


def _count_restart_bytes(attempt_bytes: float, paced_bytes: float, period_s: float) -> float:
    """Return a period's bytes of clinics that restart from one snapshot, and so count none of their attempts.

    `attempt_bytes` is the cost of one attempt on every link. Waits of full length pay for `paced_bytes`.
    """
    return attempt_bytes * EARLY_ATTEMPT_COUNT + max(
        attempt_bytes * period_s / MAX_ORDINARY_WAIT_S, paced_bytes
    )


def compute_byte_limits(
    genesis: NetworkCreated, clinic_count: int, interval_s: float, deadline_s: float, standby_count: int = 0
) -> ByteLimits:
    """The reserves and `optional_bytes` add up to the allowance, so `optional_bytes` may be negative."""
    spec, layout, witness_count = genesis.model, ModelLayout(genesis.model), len(genesis.witnesses)
    full_exchange_bytes = 2 * clinic_count * layout.model_bytes
    allowance = int(genesis.allowance_share * full_exchange_bytes)
    commit_bytes = _count_commit_bytes(genesis, clinic_count, spec.experts_per_round)
    spare = max(allowance - commit_bytes, int(_MIN_SPARE_SHARE * allowance), 1)
    period_s, node_count = interval_s + 2 * deadline_s, clinic_count + witness_count

    # Each link may exceed its burst by one handshake, and by the session or the promises that follow it.
    connection_bytes = (
        node_count * HANDSHAKE_BYTES
        + clinic_count * (_SESSION_BYTES + spec.expert_count * _SESSION_HEAD_BYTES)
        + witness_count * _PROMISE_BYTES
    )
    overrun_bytes = (1 + standby_count) * connection_bytes
    lease_bytes = bool(standby_count) * _LEASE_SHARE * spare
    aggregation_bytes = _AGGREGATION_RATIO * layout.shared.file_size
    min_aggregation_bytes = _MIN_AGGREGATION_RATIO * layout.shared.file_size
    token_bytes = _REQUEST_SHARE * max(spare - min_aggregation_bytes, spare / 2)
    free_bytes = (
        allowance - commit_bytes - overrun_bytes - lease_bytes - 2 * token_bytes - _MARGIN_SHARE * spare
    )

    idle_link_count = (
        clinic_count + witness_count / ACTIVE_PROBE_RATIO + standby_count * node_count / STANDBY_PROBE_RATIO
    )
    probes = _compute_probe_costs(layout, clinic_count, idle_link_count, interval_s, deadline_s)
    full_rate_bytes = probes.urgent_bytes + probes.idle_bytes
    min_probe_bytes = min(full_rate_bytes, _MIN_PROBE_SHARE * spare)
    max_probe_bytes = min(full_rate_bytes, _MAX_PROBE_SHARE * spare)
    burst_bytes = compute_burst_bytes(allowance / clinic_count)
    # Each link has a burst and its refill within a period. The recoveries have one for each clinic.
    total_burst_bytes = 2 * ((1 + standby_count) * node_count + clinic_count) * burst_bytes

    # Probes and bursts rise together from their minimum (0) to their maximum (1), with what is left after
    # the ledger's reserve and one shared aggregation.
    min_bytes = min_probe_bytes + _MIN_BACKOFF_SCALE * total_burst_bytes
    range_bytes = max_probe_bytes + total_burst_bytes - min_bytes
    ledger_bytes = estimate_max_ledger_bytes(genesis, clinic_count, standby_count)
    left_bytes = free_bytes - min_bytes - ledger_bytes
    rate_factor = max((left_bytes - aggregation_bytes) / range_bytes, _MIN_RATE_FACTOR)
    max_added_bytes = min(
        left_bytes - _OPTIONAL_SHARE * spare, free_bytes - min_bytes - min_aggregation_bytes
    )
    rate_factor = max(min(rate_factor, max_added_bytes / range_bytes, 1.0), 0.0)
    probe_bytes = min_probe_bytes + rate_factor * (max_probe_bytes - min_probe_bytes)
    scale = _MIN_BACKOFF_SCALE + rate_factor * (1 - _MIN_BACKOFF_SCALE)

    syn_bytes = clinic_count * compute_syn_bytes(allowance / clinic_count, period_s, scale)
    # A blocked clinic's SYN packets replace its probes.
    backoff_bytes = scale * total_burst_bytes + max(syn_bytes - probe_bytes, 0)
    # A coordinator without the ledger postpones each attempt. One with it completes it, and starts a session.
    paced_bytes = syn_bytes * node_count / clinic_count
    postponed_bytes = _count_restart_bytes(node_count * POSTPONED_BYTES, paced_bytes, period_s)
    session_bytes = connection_bytes + _count_max_versions(genesis, clinic_count) * _HOLDING_BYTES
    session_ratio = session_bytes / (node_count * HANDSHAKE_BYTES)
    completed_bytes = _count_restart_bytes(session_bytes, session_ratio * paced_bytes, period_s)
    if postponed_bytes - syn_bytes <= _MAX_RESTART_SHARE * spare:
        backoff_bytes += min(completed_bytes - syn_bytes, _MAX_RESTART_SHARE * spare)
    free_bytes -= probe_bytes + backoff_bytes
    # A network without room for this reserve has almost no optional traffic, so a promotion uses the margin.
    promotion_bytes = min(
        estimate_release_query_bytes(genesis), int(max(free_bytes - ledger_bytes, 0) / clinic_count)
    )
    free_bytes -= clinic_count * promotion_bytes
    reconnect_bytes = min(max(free_bytes - aggregation_bytes, 0), _RECONNECT_SHARE * spare)
    urgent_probe_s, idle_probe_s = probes.compute_intervals(probe_bytes)
    idle_bytes = probes.idle_bytes * _MIN_IDLE_PROBE_S / idle_probe_s
    return ByteLimits(
        full_exchange_bytes,
        allowance,
        commit_bytes + int(probe_bytes - idle_bytes + lease_bytes / 2),
        spare,
        urgent_probe_s,
        idle_probe_s,
        probes.urgent_period_s,
        probe_bytes=int(probe_bytes),
        idle_probe_bytes=int((idle_bytes + lease_bytes / 2) * (1 - deadline_s / max(interval_s, deadline_s))),
        optional_bytes=int(free_bytes - reconnect_bytes),
        reconnect_bytes=int(reconnect_bytes),
        restart_bytes=int(min(period_s // _RESTART_INTERVAL_S, _MAX_RESTART_COUNT) * session_bytes),
        epoch_bytes=session_bytes + standby_count * node_count * HANDSHAKE_BYTES,
        request_bytes=max(int(token_bytes / clinic_count), 1),
        promotion_bytes=promotion_bytes,
        burst_bytes=int(scale * burst_bytes),
        backoff_scale=scale,
        backoff_bytes=int(backoff_bytes + overrun_bytes),
        lease_probe_count=_LEASE_SHARE * spare / PROBE_BYTES / max(witness_count, 1),
        period_s=period_s,
        refill_interval_s=max(interval_s, 2 * deadline_s),
        burst_refill_bytes=int(scale * burst_bytes * (node_count + clinic_count)),
        clinic_count=clinic_count,
        standby_count=standby_count,
        experts_per_round=spec.experts_per_round,
    )


def shrink_round(
    genesis: NetworkCreated, limits: ByteLimits, ledger_bytes: int, aggregation_bytes: int = 0
) -> ByteLimits:
    """Deduct `ledger_bytes` from the optional bytes, and train fewer experts if too few of those remain.

    The round also shrinks if that makes room for `aggregation_bytes`.
    """
    optional_bytes, experts_per_round = limits.optional_bytes - ledger_bytes, limits.experts_per_round
    missing_bytes = _MIN_OPTIONAL_SHARE * limits.allowance_bytes - optional_bytes - limits.reconnect_bytes
    count_bytes, saved_bytes = partial(_count_commit_bytes, genesis, limits.clinic_count), 0
    if aggregation_bytes - optional_bytes <= count_bytes(experts_per_round) - count_bytes(1):
        missing_bytes = max(missing_bytes, (aggregation_bytes - optional_bytes) * (aggregation_bytes > 0))
    while saved_bytes < missing_bytes and experts_per_round > 1:
        experts_per_round -= 1
        saved_bytes = count_bytes(limits.experts_per_round) - count_bytes(experts_per_round)
    return limits._replace(
        round_bytes=limits.round_bytes - saved_bytes,
        optional_bytes=optional_bytes + saved_bytes,
        experts_per_round=experts_per_round,
    )


def estimate_byte_limits(genesis: NetworkCreated, interval_s: float, standby_count: int) -> ByteLimits:
    """Return the limits of a network of only the witnesses' hosts, until a coordinator states its own."""
    deadline_s = compute_deadline(genesis, RoundConfig(interval_s=interval_s), slowest_uplink_mbps=10.0)
    return compute_byte_limits(genesis, max(len(genesis.witnesses), 1), interval_s, deadline_s, standby_count)


def get_max_shared_update_bytes(layout: ModelLayout) -> int:
    return 2 * layout.shared.file_size + 4096


def check_reserve_sum(
    genesis: NetworkCreated, rounds: RoundConfig, standby_count: int, allows_shrinking: bool = False
) -> None:
    """Refuse a new network in which a whole round and all reserves exceed the allowance.

    With `allows_shrinking`, only a shrunk round must fit beside the reserve of a full ledger.
    """
    clinic_count = max(rounds.minimum_clinics, len(genesis.witnesses))
    deadline_s = compute_deadline(genesis, rounds, slowest_uplink_mbps=10.0)
    limits = compute_byte_limits(genesis, clinic_count, rounds.interval_s, deadline_s, standby_count)
    ledger_bytes = estimate_max_ledger_bytes(genesis, clinic_count, standby_count)
    if allows_shrinking:
        saved_bytes = limits.round_bytes - shrink_round(genesis, limits, ledger_bytes).round_bytes
        # The margin is for optional traffic, which has stopped by then.
        ledger_bytes = max(ledger_bytes - saved_bytes - int(_MARGIN_SHARE * limits.spare_bytes), 0)
    if (excess_bytes := ledger_bytes - limits.optional_bytes - limits.reconnect_bytes) > 0:
        raise InputError(
            f"{'with a standby, ' * bool(standby_count)}a round and the reconnections of {clinic_count} "
            f"clinics exceed the coordinator's allowance of {limits.allowance_bytes} bytes a round by "
            f"{excess_bytes}; use a larger expert size"
        )


def count_min_aggregation_bytes(update_layout: Layout) -> int:
    """Return the size of the fewest updates that conceal each other, and of their two mask sums."""
    return (MIN_TERM_COUNT + MASK_SUM_COUNT) * 4 * update_layout.element_count


def check_aggregation_size(
    genesis: NetworkCreated, rounds: RoundConfig, standby_count: int, update_layout: Layout
) -> None:
    """Refuse a new network in which even the smallest round leaves no room to train the shared parts."""
    clinic_count = max(rounds.minimum_clinics, len(genesis.witnesses))
    deadline_s = compute_deadline(genesis, rounds, slowest_uplink_mbps=10.0)
    limits = compute_byte_limits(genesis, clinic_count, rounds.interval_s, deadline_s, standby_count)
    # The coordinator loads the shared parts only if they take at most half of the optional bytes.
    needed_bytes = max(
        count_min_aggregation_bytes(update_layout), 2 * ModelLayout(genesis.model).shared.file_size
    )
    version_count = _count_max_versions(genesis, clinic_count)
    snapshot_bytes = estimate_snapshot_bytes(version_count, clinic_count)
    # A new snapshot's ledger, after which at least the next round must have room.
    ledger_bytes = count_ledger_bytes(snapshot_bytes, 0, version_count, standby_count, 0)
    available_bytes = shrink_round(genesis, limits, ledger_bytes, needed_bytes).optional_bytes
    if update_layout.element_count and available_bytes < needed_bytes:
        raise InputError(
            f"training the shared parts takes {needed_bytes} bytes a round, but the coordinator's allowance "
            f"for {clinic_count} clinics leaves {max(available_bytes, 0)}; use a larger --expert-size or "
            "more clinics"
        )


def check_model_size(genesis: NetworkCreated, clinic_count: int, rounds: RoundConfig) -> None:
    spec, layout = genesis.model, ModelLayout(genesis.model)
    deadline_s = compute_deadline(genesis, rounds, slowest_uplink_mbps=10.0)
    allowance = int(genesis.allowance_share * 2 * clinic_count * layout.model_bytes)
    spare = allowance - _count_commit_bytes(
        genesis, clinic_count, spec.experts_per_round, _MIN_CONTRIBUTION_BYTES, _MIN_MERGE_BYTES
    )
    probes = _compute_probe_costs(layout, clinic_count, clinic_count, rounds.interval_s, deadline_s)
    urgent_probe_s, idle_probe_s = probes.compute_intervals(_MAX_PROBE_SHARE * max(spare, 1))
    # Most shared updates have half of the maximum size.
    if _MAX_SHARED_UPDATE_SHARE * spare <= get_max_shared_update_bytes(layout) / 2:
        cause = "the protocol's messages and the shared parts"
        remedy = "a larger expert size or more clinics"
    elif idle_probe_s > _MAX_IDLE_PROBE_S or urgent_probe_s > 0.375 * deadline_s:
        cause = f"the heartbeats of a round interval of {rounds.interval_s:g} s"
        remedy = "a larger expert size or a shorter interval"
    else:
        return
    raise InputError(
        f"{cause} do not fit in the coordinator's allowance of {allowance} bytes a round "
        f"({genesis.allowance_share:.0%} of full-model exchange for {clinic_count} clinics); use {remedy}"
    )
