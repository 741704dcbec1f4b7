"""A run's headline figures, and the reasons for which it does not count."""

import statistics
from collections import Counter
from collections.abc import Iterator
from typing import Final

from benchmarks.speed import presets
from benchmarks.speed.analysis import Run, compute_p99

_MINIMUM_INCLUSION_RATE: Final = 0.99
_MAX_IDLE_RATIO: Final = 1.25
_MAX_ADDED_S: Final = 1.5
_MAX_FAILOVER_ADDED_S: Final = 5.0

# Its name, value and upper limit.
Figure = tuple[str, float, float | None]


def _list_fault_figures(run: Run, round_times: dict[int, float]) -> Iterator[Figure]:
    """Compare the worst round of each fault and its recovery with the rounds before all faults.

    These times start at the request to open the round, because a fault may delay the opening.
    """

    def list_times(first_round: int) -> list[float]:
        return [
            round_times[number] + run.server.round_openings[number] - run.server.round_requests[number]
            for number in range(first_round, first_round + presets.FAULT_ROUND_INTERVAL)
            if number in round_times and number in run.server.round_requests
        ]

    ordinary_times = list_times(presets.FIRST_FAULT_ROUND - presets.FAULT_ROUND_INTERVAL)
    for number, kind in run.plan.preset.faults_by_round.items():
        if times := list_times(number):
            limit_s = _MAX_FAILOVER_ADDED_S if "coordinator" in kind else _MAX_ADDED_S
            yield (
                f"{kind} in round {number}, added s",
                max(times) - statistics.median(ordinary_times),
                limit_s,
            )


def list_figures(run: Run) -> Iterator[Figure]:
    """A round's figure is the median over the counted rounds, unless its name says otherwise."""
    preset, rounds, clinics = run.plan.preset, run.counted_reports, run.workload.links
    times = {number: item for number, item in run.times.items() if preset.is_counted(number)}
    round_times = {number: p99 for number, item in times.items() if (p99 := compute_p99(item.done.values()))}
    write_megabytes = [run.compute_write_bytes(name) / 1e6 for name in clinics]
    series = {
        "round_time_p99_s": round_times.values(),
        "reported_p99_s": [item.round_time_p99_s for item in rounds],
        "all_current_p99_s": [compute_p99(item.current.values()) for item in times.values()],
        "closed_s": [item.duration_s for item in rounds],
        "lower_bound_s": [item.lower_bound_s for item in rounds],
        "server_percent": [100 * item.server_bytes / run.report.full_model_exchange_bytes for item in rounds],
        "coordinator_cpu_s": [item.coordinator_cpu_s for item in rounds],
    }
    figures = {}
    for name, values in series.items():
        if known := [value for value in values if value is not None]:
            figures |= {name: statistics.median(known), f"worst_{name}": max(known)}
    figures |= {
        "peak_anonymous_mb": max(run.nodes[name].peak_anonymous_bytes for name in clinics) / 1e6,
        "median_disk_write_mb": statistics.median(write_megabytes),
        "highest_disk_write_mb": max(write_megabytes),
        "total_split_count": sum(run.server.split_counts.get(number, 0) for number in times),
        "total_move_count": sum(run.server.move_counts.get(number, 0) for number in times),
    }
    yield from ((name, value, preset.targets.get(name)) for name, value in figures.items())
    idle_rounds = {number for number in round_times if preset.get_gap_s(number) > preset.gap_s}
    if preset.role_faults:
        yield from _list_fault_figures(run, round_times)
        return
    for number in sorted(idle_rounds):
        warm_rounds = range(number + 1, number + 1 + presets.WARM_ROUND_COUNT)
        if warm_times := [round_times[other] for other in warm_rounds if other in round_times]:
            ratio = round_times[number] / statistics.median(warm_times)
            yield f"idle round {number} / median of the next warm rounds", ratio, _MAX_IDLE_RATIO


def list_deviations(run: Run) -> Iterator[str]:
    """Name the conditions that are easier than, or differ from, those of docs/performance.md."""
    preset = run.plan.preset
    if not run.plan.has_round_command:
        yield (
            f"{preset.release} has no `peermoe round open`, so its rounds open every "
            f"{preset.release_interval_s:g} s. That interval, not the hourly one, sets its timers."
        )
    if preset.hospital_note_count < presets.HOSPITAL_NOTE_COUNT:
        yield f"No hospital has {presets.HOSPITAL_NOTE_COUNT:,} notes."
    if preset.gap_s < presets.MINIMUM_GAP_S:
        yield f"The rounds are {preset.gap_s:g} s apart, not {presets.MINIMUM_GAP_S:g} s."


def list_disqualifications(run: Run) -> Iterator[str]:
    for item in run.counted_reports:
        if min(item.inclusion_rate, item.slowest_tier_inclusion_rate) < _MINIMUM_INCLUSION_RATE:
            yield (
                f"round {item.round} included {item.inclusion_rate:.2%} of the contributions "
                f"({item.slowest_tier_inclusion_rate:.2%} in the slowest tier); "
                f"expected {_MINIMUM_INCLUSION_RATE:.0%}"
            )
    preset, round_count = run.plan.preset, len(run.counted_reports)
    if round_count < presets.MINIMUM_ROUND_COUNT:
        yield f"the run has {round_count} counted rounds; expected at least {presets.MINIMUM_ROUND_COUNT}"
    elif not preset.role_faults and round_count < preset.round_count:
        yield f"only {round_count} of the {preset.round_count} rounds have a result"
    if run.server.checker_report is None:
        yield "the history checker did not finish"
    else:
        violations = run.server.checker_report["violations"]
        for rule, count in Counter(item["rule"] for item in violations).items():
            example = next(item["message"] for item in violations if item["rule"] == rule)
            yield f"{count} violations of {rule}, such as: {example}"
