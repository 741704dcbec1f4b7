"""Has every clinic score a release on its own test notes, and collects the counts."""

import asyncio
from collections.abc import Mapping

from peermoe.coordinator.core.views import CoreView
from peermoe.errors import RefusalError
from peermoe.model.evaluation import OutcomeCounts, sum_outcomes
from peermoe.protocol.control import EvaluateRelease
from peermoe.protocol.reports import FleetEvaluation, ReleaseScore
from peermoe.transport.connection import Connection


async def evaluate_fleet(
    view: CoreView, connections: Mapping[str, Connection], request: EvaluateRelease, timeout_s: float
) -> FleetEvaluation:
    async def evaluate_clinic(name: str) -> OutcomeCounts | str:
        """Return the counts, or the reason for their absence."""
        if name not in connections:
            return "disconnected"
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                return await connections[name].call_peer(request, OutcomeCounts)
        except RefusalError as error:
            return error.code[:40]
        except OSError:
            return "timeout" if timeout.expired() else "unresponsive"

    names = sorted(view.state.keys.get("clinic", ()))
    results = dict(zip(names, await asyncio.gather(*map(evaluate_clinic, names)), strict=True))
    counts = {name: result for name, result in results.items() if isinstance(result, OutcomeCounts)}
    return FleetEvaluation(
        release=request.release,
        total=_compute_score(sum_outcomes(counts.values())),
        clinics={name: _compute_score(item) for name, item in counts.items()},
        absent_clinics={name: result for name, result in results.items() if isinstance(result, str)},
    )


def _compute_score(counts: OutcomeCounts) -> ReleaseScore:
    note_count, urgent_count = counts.note_count, counts.urgent_count
    return ReleaseScore(
        note_count=note_count,
        urgent_count=urgent_count,
        accuracy=counts.correct_count / note_count if note_count else None,
        under_triage_rate=counts.under_triaged_count / urgent_count if urgent_count else None,
        abstention_rate=counts.abstained_count / note_count if note_count else None,
    )
