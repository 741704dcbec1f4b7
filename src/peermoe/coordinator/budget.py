"""Divides the coordinator's byte allowance, and derives a round's deadline. Pure functions."""

import math
from typing import NamedTuple

from peermoe.blobs.codec import get_encoding
from peermoe.config import BYTES_PER_MEGABIT, RoundConfig
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.model.layout import ModelLayout
from peermoe.protocol.link import compute_max_debt_bytes

# Upper estimates of IP-level bytes, ledger replication included; see journal/byte-allowance.md.
_CLINIC_BYTES = 10_000
_CONTRIBUTION_BYTES = 2_000
_MERGE_BYTES = 4_000
_HEAD_BYTES = 300
_PROBE_BYTES = 330

# One clinic's declared uplink must not stretch every deadline, and with it the probes, without limit.
_MAX_UPLOAD_S = 1800.0
_MIN_URGENT_PROBE_S = 0.4
_MIN_IDLE_PROBE_S = 8.0
_MAX_IDLE_PROBE_S = 900.0
_MIN_SHARED_SAMPLE = 1
_MIN_SHARED_TRANSFER_COUNT = 7.25

# Shares of the spare bytes.
_MIN_PROBE_SHARE, _MAX_PROBE_SHARE = 0.1, 0.3
_BACKFILL_SHARE = 0.1
# The witnesses' lease probes are metered as optional traffic. Most of them are sent during a round, when the
# probes of clinics rarely use their whole share.
_LEASE_SHARE = 0.05
# Each clinic's first credit of a period; as much again may be left over from the previous period.
_CREDIT_SHARE = 0.025
# The bytes that pass between two readings of the meter.
_MARGIN_SHARE = 0.03
# Reconnections that still fit once other optional traffic has stopped.
_SETTLEMENT_SHARE = 0.06
# Reconnections that no coordinator has metered.
_MAX_DEBT_SHARE, _MAX_DEBT_SHARE_WITH_STANDBYS = 0.3, 0.45
# Of `max_debt_bytes`: the limit itself, the debt that expires within a period, and the one connection that
# may exceed the limit.
_DEBT_RATIO = 3


class Budget(NamedTuple):
    full_exchange_bytes: int
    allowance_bytes: int
    # What is left of the allowance after the bytes that commits need.
    spare_bytes: int
    urgent_probe_s: float
    idle_probe_s: float
    # After this much of a round, every clinic is probed at `idle_probe_s`.
    urgent_period_s: float
    max_shared_sample: int
    backfill_bytes: int
    probe_bytes: int
    # Optional traffic stops once the period's metered bytes reach this.
    optional_bytes: int
    settlement_bytes: int
    # These two are for each clinic.
    credit_bytes: int
    max_debt_bytes: int
    # Of each witness in a period, in a network with standbys.
    lease_probe_count: float
    # An allowance lasts until a round closes, or else this long.
    period_s: float
    # Clinics and witnesses each have a debt for every coordinator.
    debtor_count: int
    reserved_debt_bytes: int
    min_aggregation_bytes: int

    def reserve_for_standbys(self, standby_count: int) -> "Budget":
        """What would not leave room for one shared aggregation is taken from the settlements instead."""
        if not standby_count:
            return self
        debt_bytes = _DEBT_RATIO * self.debtor_count * (1 + standby_count) * self.max_debt_bytes
        max_bytes = int(_MAX_DEBT_SHARE_WITH_STANDBYS * self.spare_bytes)
        extra_bytes = min(debt_bytes, max_bytes) - self.reserved_debt_bytes
        taken_bytes = min(extra_bytes, max(self.optional_bytes - self.min_aggregation_bytes, 0))
        return self._replace(
            optional_bytes=self.optional_bytes - taken_bytes,
            settlement_bytes=self.settlement_bytes - (extra_bytes - taken_bytes),
        )


def compute_deadline(genesis: NetworkCreated, rounds: RoundConfig, slowest_uplink_mbps: float) -> float:
    if rounds.deadline_s:
        return rounds.deadline_s
    element_count = ModelLayout(genesis.model).expert.element_count
    upload_bytes = genesis.model.experts_per_round * get_encoding(genesis.encoding).get_size(element_count)
    upload_s = min(upload_bytes / (slowest_uplink_mbps * BYTES_PER_MEGABIT), _MAX_UPLOAD_S)
    return max(_estimate_training_s(element_count) + 2 * upload_s, rounds.interval_s / 2)


def _estimate_training_s(element_count: int) -> float:
    return 30 + 3 * (4 * element_count / 1e6)


def compute_budget(
    genesis: NetworkCreated, clinic_count: int, interval_s: float, deadline_s: float
) -> Budget:
    layout = ModelLayout(genesis.model)
    full_exchange_bytes = 2 * clinic_count * layout.model_bytes
    allowance = int(genesis.allowance_share * full_exchange_bytes)
    contribution_count = clinic_count * min(genesis.model.experts_per_round, genesis.model.expert_count)
    reserved = (
        clinic_count * _CLINIC_BYTES
        + contribution_count * _CONTRIBUTION_BYTES
        + min(contribution_count, genesis.model.expert_count) * (_MERGE_BYTES + clinic_count * _HEAD_BYTES)
        # The shared parts go to one holder, which streams them on.
        + layout.shared.file_size
    )
    spare = allowance - reserved
    period_s = max(interval_s, deadline_s)
    urgent_period_s = math.inf
    if deadline_s <= interval_s / 2:
        # A deadline this long exists for stragglers. Probes at the urgent rate for all of it would exceed the
        # allowance, so they end after four times the estimated training time.
        urgent_period_s = 4 * _estimate_training_s(layout.expert.element_count)
    full_urgent_bytes = clinic_count * _PROBE_BYTES * min(urgent_period_s, deadline_s) / _MIN_URGENT_PROBE_S
    full_idle_bytes = clinic_count * _PROBE_BYTES * period_s / _MIN_IDLE_PROBE_S
    full_rate_bytes = full_urgent_bytes + full_idle_bytes
    max_debt_bytes = compute_max_debt_bytes(genesis)
    debt_bytes = min(_DEBT_RATIO * clinic_count * max_debt_bytes, _MAX_DEBT_SHARE * spare)
    usable_bytes = (1 - 2 * _CREDIT_SHARE - _MARGIN_SHARE - _SETTLEMENT_SHARE) * spare - debt_bytes
    min_aggregation_bytes = int(_MIN_SHARED_TRANSFER_COUNT * layout.shared.file_size)
    # In the smallest networks, probes slow down to make room for one masked aggregation.
    left_bytes = max(
        usable_bytes - min_aggregation_bytes,
        _MIN_PROBE_SHARE * spare,
        2 * full_rate_bytes * _MIN_IDLE_PROBE_S / _MAX_IDLE_PROBE_S,
    )
    probe_bytes = min(full_rate_bytes, _MAX_PROBE_SHARE * max(spare, 1), left_bytes)
    # Urgent probes get at least a third of `probe_bytes`. Otherwise the idle probes of a long round interval
    # would lower their rate.
    urgent_bytes = min(full_urgent_bytes, probe_bytes * max(full_urgent_bytes / full_rate_bytes, 1 / 3))
    optional_bytes = int(usable_bytes - probe_bytes)
    return Budget(
        full_exchange_bytes,
        allowance,
        spare,
        urgent_probe_s=_MIN_URGENT_PROBE_S * full_urgent_bytes / urgent_bytes,
        idle_probe_s=_MIN_IDLE_PROBE_S * full_idle_bytes / (probe_bytes - urgent_bytes),
        urgent_period_s=urgent_period_s,
        # Most updates have half of the maximum size, and each is accepted against the meter.
        max_shared_sample=round(optional_bytes / get_max_shared_update_bytes(layout)),
        backfill_bytes=int(_BACKFILL_SHARE * spare),
        probe_bytes=int(probe_bytes),
        optional_bytes=optional_bytes,
        settlement_bytes=int(_SETTLEMENT_SHARE * spare),
        credit_bytes=max(int(_CREDIT_SHARE * spare / clinic_count), 1),
        max_debt_bytes=max_debt_bytes,
        lease_probe_count=_LEASE_SHARE * spare / _PROBE_BYTES / max(len(genesis.witnesses), 1),
        period_s=interval_s + 2 * deadline_s,
        debtor_count=clinic_count + len(genesis.witnesses),
        reserved_debt_bytes=int(debt_bytes),
        min_aggregation_bytes=min_aggregation_bytes,
    )


def get_max_shared_update_bytes(layout: ModelLayout) -> int:
    return 2 * layout.shared.file_size + 4096


def check_budget(genesis: NetworkCreated, clinic_count: int, rounds: RoundConfig) -> None:
    deadline_s = compute_deadline(genesis, rounds, slowest_uplink_mbps=10.0)
    budget = compute_budget(genesis, clinic_count, rounds.interval_s, deadline_s)
    if budget.max_shared_sample < _MIN_SHARED_SAMPLE:
        cause = "the protocol's messages and the shared parts"
        remedy = "a larger expert size or more clinics"
    elif budget.idle_probe_s > _MAX_IDLE_PROBE_S or budget.urgent_probe_s > 0.375 * deadline_s:
        cause = f"the heartbeats of a round interval of {rounds.interval_s:g} s"
        remedy = "a larger expert size or a shorter interval"
    else:
        return
    raise InputError(
        f"{cause} do not fit in the coordinator's allowance of {budget.allowance_bytes} bytes a round "
        f"({genesis.allowance_share:.0%} of full-model exchange for {clinic_count} clinics); use {remedy}"
    )
