"""Reduces the coordinator's round results and fleet view to what the dashboard draws. Pure functions."""

from collections import defaultdict
from typing import Final

import msgspec
import numpy as np

from peermoe.coordinator.dashboard.links import DashboardLink
from peermoe.coordinator.dashboard.releases import ReleaseSummary
from peermoe.protocol.reports import ClinicView, LineageView, RoundResult, Status

MAX_LISTED_COUNT: Final = 50


class RoundSummary(msgspec.Struct, kw_only=True):
    round: int
    duration_s: float
    # Over the clinics that served all their merges. The coordinator cannot know which others were paused.
    p50_s: float | None
    p99_s: float | None
    unfinished_clinic_count: int
    inclusion_rate: float | None
    # The mean of every clinic's latest accuracy, over that many clinics, of which this round measured some.
    accuracy: float | None = None
    accuracy_clinic_count: int = 0
    measured_clinic_count: int
    server_bytes: int
    peer_bytes: int
    # Deferred lineages and clipped contributions.
    notices: list[str]


class ExpertSummary(msgspec.Struct, kw_only=True):
    expert: int | str
    version: int
    # The clinics on each lineage, largest first.
    cohort_sizes: list[int]
    unmerged_count: int


class Event(msgspec.Struct):
    round: int
    description: str
    # Unix time. None if neither the record nor a coordinator has kept it.
    time: float | None = None
    sequence: int = 0


class Overview(msgspec.Struct, kw_only=True):
    """GET /v1/overview"""

    status: Status
    # Why an operator must act; empty otherwise.
    alarm: str
    # False for an alarm during which rounds may still merge.
    has_training_stopped: bool
    warnings: list[str]
    # If false, another coordinator may have taken over, and the figures may be ahead of the ledger.
    has_quorum: bool
    # Whether this process was a standby before it became active.
    has_taken_over: bool
    other_coordinators: list[DashboardLink]
    # Operators' actions, losses and epochs, oldest first.
    events: list[Event]
    # Whether a rollback or a model change has followed the last round's measurement.
    is_accuracy_outdated: bool
    releases: ReleaseSummary
    rounds: list[RoundSummary]
    experts: list[ExpertSummary]
    live_clinics: list[str]
    # The clinics that are not live, have a bad export or column, or had a problem in this round or the last.
    flagged_clinics: list[ClinicView]
    under_replicated: list[str]
    problem_counts: dict[str, int]


def summarise_round(result: RoundResult) -> RoundSummary:
    clinics = result.clinics.values()
    contributors = [clinic for clinic in clinics if clinic.contribution_count]
    times = [clinic.done_s for clinic in contributors if clinic.done_s is not None]
    p50_s, p99_s = np.percentile(times, (50, 99), method="inverted_cdf").tolist() if times else (None, None)
    expected_count = sum(clinic.contribution_count for clinic in contributors)
    included_count = sum(clinic.included_count for clinic in contributors)
    notices = [
        f"expert {item.expert}, lineage {item.lineage} deferred: {item.deferral}"
        for item in result.lineages
        if item.deferral
    ] + [
        f"contribution {contribution_id} clipped to {factor:.0%} of its norm"
        for item in result.lineages
        for contribution_id, factor in item.clipped.items()
    ]
    return RoundSummary(
        round=result.round,
        duration_s=result.duration_s,
        p50_s=p50_s,
        p99_s=p99_s,
        unfinished_clinic_count=len(contributors) - len(times),
        inclusion_rate=included_count / expected_count if expected_count else None,
        measured_clinic_count=sum(clinic.accuracy is not None for clinic in clinics),
        server_bytes=result.server_bytes,
        peer_bytes=sum(clinic.upload_bytes for clinic in clinics),
        notices=notices[:MAX_LISTED_COUNT],
    )


def summarise_experts(all_lineages: list[LineageView]) -> list[ExpertSummary]:
    lineages_by_expert = defaultdict(list)
    for lineage in all_lineages:
        lineages_by_expert[lineage.expert].append(lineage)
    return [
        ExpertSummary(
            expert=expert,
            version=max(lineage.version for lineage in lineages),
            cohort_sizes=sorted((lineage.user_count for lineage in lineages), reverse=True),
            unmerged_count=sum(lineage.unmerged_count for lineage in lineages),
        )
        for expert, lineages in lineages_by_expert.items()
    ]
