"""Has every clinic score a release on its own test notes, and collects the counts."""

import asyncio
from collections.abc import Collection, Iterable
from typing import Final, TypeVar

import msgspec

from peermoe.coordinator.release_gate import list_regressions
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.state import LedgerState
from peermoe.model.evaluation import OutcomeCounts, PairedCounts, sum_outcomes
from peermoe.protocol.control import CheckModel, CompareRelease, ConfirmSession, EvaluateRelease
from peermoe.protocol.reports import FleetEvaluation, ReleaseScore
from peermoe.runtime.tasks import discard_futures
from peermoe.transport.connection import Connection

_MAX_LISTED_COUNT: Final = 10

T = TypeVar("T")


async def call_clinics(
    service: CoordinatorService,
    names: Iterable[str],
    request: EvaluateRelease | CheckModel,
    answer_type: type[T],
    timeout_s: float,
) -> tuple[dict[str, T], dict[str, RefusalError | str]]:
    """Return the answers by clinic, and each other clinic's refusal or the reason for its absence."""
    connections = dict(service.get_sessions().connections)
    answers, failures = dict[str, T](), dict[str, RefusalError | str]()
    # A clinic that imports a new model's libraries holds the GIL, and answers no probe meanwhile.
    is_probed = not isinstance(request, CheckModel)

    async def call_clinic(name: str) -> None:
        if name not in connections:
            failures[name] = "disconnected"
            return
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                answers[name] = await _call_clinic(connections[name], request, answer_type, is_probed)
        except RefusalError as error:
            failures[name] = error
        except OSError:
            failures[name] = "timeout" if timeout.expired() else "unresponsive"

    await asyncio.gather(*map(call_clinic, sorted(names)))
    return dict(sorted(answers.items())), dict(sorted(failures.items()))


async def _call_clinic(
    connection: Connection, request: msgspec.Struct, answer_type: type[T], is_probed: bool
) -> T:
    """A watched call would fail after a stall of 0.3 s, and so leave a busy clinic out of the gate."""
    call = asyncio.ensure_future(connection.call_peer(request, answer_type, is_watched=False))
    try:
        while is_probed and not (await asyncio.wait([call], timeout=OPERATION_TIMEOUT_S))[0]:
            await connection.call_within(ConfirmSession(), OPERATION_TIMEOUT_S)
        return await call
    finally:
        discard_futures([call])


async def evaluate_fleet(
    service: CoordinatorService, request: EvaluateRelease, timeout_s: float
) -> FleetEvaluation:
    names = service.get_view().state.list_enrolled_clinics()
    counts, failures = await call_clinics(service, names, request, OutcomeCounts, timeout_s)
    return FleetEvaluation(
        release=request.release,
        total=_compute_score(sum_outcomes(counts.values())),
        clinics={name: _compute_score(item) for name, item in counts.items()},
        absent_clinics=_describe_failures(failures),
    )


async def compare_releases(
    service: CoordinatorService, release: str, clinics: Collection[str] | None, timeout_s: float
) -> dict[str, str]:
    """Raise RefusalError unless `release` is no worse than the approved ones of `clinics`, by default all.

    Return why some of them have not compared it.
    """
    state = service.get_view().state
    subjects = _list_subjects(state, release)
    names = state.list_clinics().intersection(clinics or state.joined_sequences)
    names = {name for name in names if state.promotions.needs_comparison(name, release)}
    request = CompareRelease(release, state.genesis.model.list_urgent_indices())
    counts, failures = await call_clinics(service, names, request, PairedCounts, timeout_s)
    if regressions := list_regressions(counts):
        unlisted_count = len(regressions[_MAX_LISTED_COUNT:])
        raise RefusalError(
            "release_worse",
            f"release {release} is worse than the approved one: {'; '.join(regressions[:_MAX_LISTED_COUNT])}"
            + (f"; and {unlisted_count} more" if unlisted_count else "")
            + ". --force promotes it nevertheless",
        )
    absences = _describe_failures(failures)
    if subjects != _list_subjects(service.get_view().state, release):
        raise RefusalError("not_evaluated", f"release {release} or a promotion changed during the comparison")
    if names and not (counts or state.promotions.has_passed_comparison(release)):
        causes = ", ".join(sorted(set(absences.values()))[:_MAX_LISTED_COUNT])
        raise RefusalError(
            "not_evaluated",
            f"no clinic has compared release {release} with the approved one "
            f"({causes}). --force promotes it nevertheless",
        )
    return absences


def _list_subjects(state: LedgerState, release: str) -> tuple[object, ...]:
    """Return what a comparison is about. A release's name can be deleted and used again."""
    index = state.promotions
    return state.releases.get_release(release).created_at, index.default, dict(index.by_clinic)


def _describe_failures(failures: dict[str, RefusalError | str]) -> dict[str, str]:
    return {name: item if isinstance(item, str) else item.code[:40] for name, item in failures.items()}


def _compute_score(counts: OutcomeCounts) -> ReleaseScore:
    note_count, urgent_count = counts.note_count, counts.urgent_count
    return ReleaseScore(
        note_count=note_count,
        urgent_count=urgent_count,
        accuracy=counts.correct_count / note_count if note_count else None,
        under_triage_rate=counts.under_triaged_count / urgent_count if urgent_count else None,
        abstention_rate=counts.abstained_count / note_count if note_count else None,
    )
