"""Reduces the coordinator's round results and fleet view to what the dashboard draws. Pure functions."""

import statistics
from collections import defaultdict
from typing import Final

import msgspec
import numpy as np

from peermoe.protocol.reports import ClinicView, FleetView, RoundResult, Status

_MAX_LISTED_COUNT: Final = 50


class RoundSummary(msgspec.Struct, kw_only=True):
    round: int
    duration_s: float
    # Over the clinics that served all their merges. The coordinator cannot know which others were paused.
    p50_s: float | None
    p99_s: float | None
    unfinished_clinic_count: int
    inclusion_rate: float | None
    accuracy: float | None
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


class Overview(msgspec.Struct, kw_only=True):
    """GET /v1/overview"""

    status: Status
    rounds: list[RoundSummary]
    experts: list[ExpertSummary]
    live_clinics: list[str]
    # The clinics that are not live or have reported a problem.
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
    accuracies = [clinic.accuracy for clinic in clinics if clinic.accuracy is not None]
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
        accuracy=statistics.fmean(accuracies) if accuracies else None,
        server_bytes=result.server_bytes,
        peer_bytes=sum(clinic.upload_bytes for clinic in clinics),
        notices=notices[:_MAX_LISTED_COUNT],
    )


def build_overview(status: Status, rounds: list[RoundSummary], fleet: FleetView) -> Overview:
    lineages_by_expert = defaultdict(list)
    for lineage in fleet.lineages:
        lineages_by_expert[lineage.expert].append(lineage)
    return Overview(
        status=status,
        # The page shows only the last round's notices.
        rounds=[*(msgspec.structs.replace(summary, notices=[]) for summary in rounds[:-1]), *rounds[-1:]],
        experts=[
            ExpertSummary(
                expert=expert,
                version=max(lineage.version for lineage in lineages),
                cohort_sizes=sorted((lineage.user_count for lineage in lineages), reverse=True),
                unmerged_count=sum(lineage.unmerged_count for lineage in lineages),
            )
            for expert, lineages in lineages_by_expert.items()
        ],
        live_clinics=[clinic.name for clinic in fleet.clinics if clinic.state == "live"],
        flagged_clinics=[clinic for clinic in fleet.clinics if clinic.state != "live" or clinic.last_problem],
        under_replicated=fleet.under_replicated[:_MAX_LISTED_COUNT],
        problem_counts=fleet.problem_counts,
    )
