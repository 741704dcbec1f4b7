"""Has every clinic score a release on its own test notes, and collects the counts."""

import asyncio
from collections.abc import Collection, Iterable, Mapping
from typing import Final, TypeVar

from peermoe.coordinator.core.views import CoreView
from peermoe.coordinator.release_gate import list_regressions
from peermoe.errors import RefusalError
from peermoe.model.evaluation import OutcomeCounts, PairedCounts, sum_outcomes
from peermoe.protocol.control import CompareRelease, EvaluateRelease
from peermoe.protocol.reports import FleetEvaluation, ReleaseScore
from peermoe.transport.connection import Connection

_MAX_LISTED_COUNT: Final = 10

CountsT = TypeVar("CountsT", OutcomeCounts, PairedCounts)


async def evaluate_fleet(
    view: CoreView, connections: Mapping[str, Connection], request: EvaluateRelease, timeout_s: float
) -> FleetEvaluation:
    names = view.state.list_enrolled_clinics()
    counts, absences = await _collect_counts(names, connections, request, OutcomeCounts, timeout_s)
    return FleetEvaluation(
        release=request.release,
        total=_compute_score(sum_outcomes(counts.values())),
        clinics={name: _compute_score(item) for name, item in counts.items()},
        absent_clinics=absences,
    )


async def compare_releases(
    view: CoreView,
    connections: Mapping[str, Connection],
    release: str,
    clinics: Collection[str] | None,
    timeout_s: float,
) -> dict[str, str]:
    """Raise RefusalError if `release` is worse than the approved ones of `clinics`, or by default of all.

    Return why some of them have not compared it.
    """
    view.check_release(release)
    state = view.state
    names = [
        name
        for name in state.list_clinics().intersection(clinics or state.joined_sequences)
        if state.promotions.needs_comparison(name, release)
    ]
    request = CompareRelease(release, state.genesis.model.list_urgent_indices())
    counts, absences = await _collect_counts(names, connections, request, PairedCounts, timeout_s)
    if regressions := list_regressions(counts):
        unlisted_count = len(regressions[_MAX_LISTED_COUNT:])
        raise RefusalError(
            "release_worse",
            f"release {release} is worse than the approved one: {'; '.join(regressions[:_MAX_LISTED_COUNT])}"
            + (f"; and {unlisted_count} more" if unlisted_count else "")
            + ". --force promotes it nevertheless",
        )
    return absences


async def _collect_counts(
    names: Iterable[str],
    connections: Mapping[str, Connection],
    request: EvaluateRelease,
    counts_type: type[CountsT],
    timeout_s: float,
) -> tuple[dict[str, CountsT], dict[str, str]]:
    """Return the clinics' counts, and the reasons for the others' absence."""
    counts, absences = {}, {}

    async def call_clinic(name: str) -> None:
        if name not in connections:
            absences[name] = "disconnected"
            return
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                counts[name] = await connections[name].call_peer(request, counts_type)
        except RefusalError as error:
            absences[name] = error.code[:40]
        except OSError:
            absences[name] = "timeout" if timeout.expired() else "unresponsive"

    await asyncio.gather(*map(call_clinic, sorted(names)))
    return dict(sorted(counts.items())), dict(sorted(absences.items()))


def _compute_score(counts: OutcomeCounts) -> ReleaseScore:
    note_count, urgent_count = counts.note_count, counts.urgent_count
    return ReleaseScore(
        note_count=note_count,
        urgent_count=urgent_count,
        accuracy=counts.correct_count / note_count if note_count else None,
        under_triage_rate=counts.under_triaged_count / urgent_count if urgent_count else None,
        abstention_rate=counts.abstained_count / note_count if note_count else None,
    )
