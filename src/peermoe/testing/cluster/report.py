"""A run's report and a round's lower bound, as pure functions of the coordinator's round results."""

import math
import statistics
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from peermoe.data.links import Link
from peermoe.protocol.reports import ClinicResult, RoundResult

_BYTES_PER_MEGABIT = 1e6 / 8

LinkMode = Literal["unshaped", "emulated"]


class FaultEvent(msgspec.Struct, kw_only=True):
    """One fault on one node, in Unix time. `ended_at` is None while the fault lasts."""

    action: str
    node: str
    started_at: float
    ended_at: float | None = None


class Deferral(msgspec.Struct):
    expert: int | str
    lineage: int
    reason: str


class RoundReport(msgspec.Struct, kw_only=True):
    round: int
    round_time_p50_s: float
    round_time_p99_s: float
    lower_bound_s: float | None
    inclusion_rate: float
    server_bytes: int
    peer_bytes: int
    max_peer_upload_bytes: int
    accuracy: float | None
    opened_at: float
    duration_s: float
    # The clinics behind the percentiles, and those left out because a fault touched them.
    measured_clinic_count: int
    faulted_clinic_count: int
    # inclusion_rate among the clinics with the lowest uplink rate.
    slowest_tier_inclusion_rate: float
    merged_contribution_count: int
    refresh_bytes: int
    max_staleness: int
    peak_upload_slots: int
    coordinator_cpu_s: float
    deferrals: list[Deferral]
    clipped_contributions: dict[str, float]


class Report(msgspec.Struct, kw_only=True):
    full_model_exchange_bytes: int
    rounds: list[RoundReport] = []
    clinic_count: int
    encoding: str
    links: LinkMode = "unshaped"
    startup_s: float | None = None
    # Over the clinic processes, after the last round.
    mean_pss_bytes: int | None = None
    peak_rss_bytes: int | None = None
    faults: list[FaultEvent] = []
    round_results: list[RoundResult] | msgspec.UnsetType = msgspec.UNSET


class Summary(msgspec.Struct, kw_only=True):
    median_p99_s: float
    worst_p99_s: float
    median_bound_ratio: float | None
    mean_inclusion_rate: float
    worst_inclusion_rate: float
    median_server_share: float
    worst_server_share: float


@dataclass(frozen=True, kw_only=True)
class Workload:
    """`links` has every clinic, at the enforced rates. `server_mbps` is None if the links are not shaped."""

    links: Mapping[str, Link]
    server_mbps: float | None
    # The encoded size of one contribution, which is also that of one step.
    contribution_bytes: int
    # What a clinic that never answered a round is assumed to have missed.
    default_contribution_count: int


def compute_percentile(values: Sequence[float], percent: int) -> float:
    """Return the smallest value that `percent` % of `values` do not exceed."""
    return sorted(values)[math.ceil(percent * len(values) / 100) - 1]


def compute_lower_bound(
    links: Mapping[str, Link], contribution_counts: Mapping[str, int], contribution_bytes: int
) -> float:
    """Return the seconds that the peers' links need for one round, without hedges, retries or refresh."""
    megabits = contribution_bytes / _BYTES_PER_MEGABIT
    bound = 0.0
    inbound_transfer_count = 0
    for name, count in contribution_counts.items():
        if count:
            link = links[name]
            upload_s = count * megabits / link.uplink_mbps
            step_download_s = megabits / link.downlink_mbps
            bound = max(bound, upload_s + step_download_s, count * step_download_s)
            # Only inbound peers can forward a contribution to its second holder and serve its step.
            inbound_transfer_count += count * (2 + link.inbound)
    inbound_mbps = sum(link.uplink_mbps for link in links.values() if link.inbound)
    return max(bound, inbound_transfer_count * megabits / inbound_mbps)


def find_faulted_nodes(faults: Iterable[FaultEvent], result: RoundResult) -> set[str]:
    closed_at = result.opened_at + result.duration_s
    return {
        fault.node
        for fault in faults
        if fault.started_at <= closed_at and (fault.ended_at is None or fault.ended_at >= result.opened_at)
    }


def _compute_inclusion_rate(clinics: Collection[ClinicResult]) -> float:
    expected_count = sum(clinic.contribution_count for clinic in clinics)
    return sum(clinic.included_count for clinic in clinics) / expected_count if expected_count else 1.0


def _compute_round_bound(result: RoundResult, workload: Workload) -> float | None:
    if workload.server_mbps is None:
        return None
    counts = {
        name: clinic.contribution_count for name, clinic in result.clinics.items() if name in workload.links
    }
    # server_bytes covers both directions of a full-duplex link.
    server_s = result.server_bytes / 2 / _BYTES_PER_MEGABIT / workload.server_mbps
    return max(server_s, compute_lower_bound(workload.links, counts, workload.contribution_bytes))


def compute_round_report(
    result: RoundResult, workload: Workload, faults: Iterable[FaultEvent]
) -> RoundReport:
    clinic_names = {name for name, link in workload.links.items() if link.role == "clinic"}
    faulted_names = find_faulted_nodes(faults, result) & clinic_names
    absent = ClinicResult(contribution_count=workload.default_contribution_count)
    measured = {
        name: clinic
        for name in clinic_names - faulted_names
        if (clinic := result.clinics.get(name, absent)).contribution_count or clinic is absent
    }
    times = [result.duration_s if clinic.done_s is None else clinic.done_s for clinic in measured.values()]
    lowest_uplink = min(workload.links[name].uplink_mbps for name in clinic_names)
    slowest_tier = [
        clinic for name, clinic in measured.items() if workload.links[name].uplink_mbps == lowest_uplink
    ]
    clinics = result.clinics.values()
    accuracies = [clinic.accuracy for clinic in clinics if clinic.accuracy is not None]
    return RoundReport(
        round=result.round,
        round_time_p50_s=compute_percentile(times or [result.duration_s], 50),
        round_time_p99_s=compute_percentile(times or [result.duration_s], 99),
        lower_bound_s=_compute_round_bound(result, workload),
        inclusion_rate=_compute_inclusion_rate(measured.values()),
        server_bytes=result.server_bytes,
        peer_bytes=sum(clinic.upload_bytes for clinic in clinics),
        max_peer_upload_bytes=max((clinic.upload_bytes for clinic in clinics), default=0),
        accuracy=statistics.fmean(accuracies) if accuracies else None,
        opened_at=result.opened_at,
        duration_s=result.duration_s,
        measured_clinic_count=len(measured),
        faulted_clinic_count=len(faulted_names),
        slowest_tier_inclusion_rate=_compute_inclusion_rate(slowest_tier),
        merged_contribution_count=sum(lineage.merged_count for lineage in result.lineages),
        refresh_bytes=sum(clinic.refresh_bytes for clinic in clinics),
        max_staleness=max((clinic.max_staleness for clinic in clinics), default=0),
        peak_upload_slots=max((clinic.peak_upload_slots for clinic in clinics), default=0),
        coordinator_cpu_s=result.coordinator_cpu_s,
        deferrals=[
            Deferral(item.expert, item.lineage, item.deferral) for item in result.lineages if item.deferral
        ],
        clipped_contributions={
            key: factor for item in result.lineages for key, factor in item.clipped.items()
        },
    )


def compute_summary(report: Report) -> Summary:
    """Requires at least one round."""
    times = [item.round_time_p99_s for item in report.rounds]
    ratios = [item.round_time_p99_s / item.lower_bound_s for item in report.rounds if item.lower_bound_s]
    inclusion_rates = [item.inclusion_rate for item in report.rounds]
    shares = [item.server_bytes / report.full_model_exchange_bytes for item in report.rounds]
    return Summary(
        median_p99_s=statistics.median(times),
        worst_p99_s=max(times),
        median_bound_ratio=statistics.median(ratios) if ratios else None,
        mean_inclusion_rate=statistics.fmean(inclusion_rates),
        worst_inclusion_rate=min(inclusion_rates),
        median_server_share=statistics.median(shares),
        worst_server_share=max(shares),
    )
