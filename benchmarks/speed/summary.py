"""Prints a run: its rounds, where their time went, its resources, and its figures beside their targets."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Final

import numpy as np

from benchmarks.speed.analysis import Run, compute_p99, compute_rate
from benchmarks.speed.role_faults import FAULT_ROUND_INTERVAL
from peermoe.testing.cluster.report import compute_percentile, find_faulted_nodes
from peermoe.testing.emulator.forwarder import Statistics

_MINIMUM_INCLUSION_RATE: Final = 0.99
_MINIMUM_ROUND_COUNT: Final = 10
_WORST_ROUND_RATIO: Final = 1.5


def _format_spread(values: Iterable[float | None], digits: int = 1) -> str:
    known = [value for value in values if value is not None]
    return (
        "/".join(f"{compute_percentile(known, rank):.{digits}f}" for rank in (50, 99, 100)) if known else "-"
    )


def _format_seconds(value: float | None) -> str:
    return "-" if value is None else f"{value:.2f}"


def _format_table(rows: list[list[object]]) -> Iterator[str]:
    widths = [max(len(str(cell)) for cell in column) for column in zip(*rows, strict=True)]
    return (
        "  ".join(str(cell).rjust(width) for cell, width in zip(row, widths, strict=True)) for row in rows
    )


def _group_tiers(run: Run) -> dict[str, list[str]]:
    tiers = defaultdict(list)
    for name, link in sorted(
        run.workload.links.items(), key=lambda item: (item[1].uplink_mbps, item[1].inbound)
    ):
        tiers[f"{link.uplink_mbps:g}/{link.downlink_mbps:g} {'in' if link.inbound else 'out'}"].append(name)
    return tiers


def describe_rounds(run: Run) -> Iterator[str]:
    columns = (
        "round p50 p99 outside current closed bound included slowest faulted cohort sealed committed deferred"
    )
    rows: list[list[object]] = [[*columns.split(), "server MB", "peer MB", "accuracy"]]
    for item, result in zip(run.report.rounds, run.report.round_results or (), strict=True):
        times = (
            *(item.round_time_p50_s, item.round_time_p99_s),
            compute_p99(run.compute_done_times(item.round).values()),
            compute_p99(run.compute_current_times(item.round).values()),
            *(item.duration_s, item.lower_bound_s),
        )
        rows.append(
            [
                item.round if run.is_measured(item.round) else f"({item.round})",
                *map(_format_seconds, times),
                *(f"{rate:.2%}" for rate in (item.inclusion_rate, item.slowest_tier_inclusion_rate)),
                item.faulted_clinic_count,
                max((lineage.merged_count for lineage in result.lineages), default=0),
                _format_spread(lineage.sealed_s for lineage in result.lineages),
                _format_spread(lineage.committed_s for lineage in result.lineages),
                len(item.deferrals),
                *(f"{byte_count / 1e6:.1f}" for byte_count in (item.server_bytes, item.peer_bytes)),
                "-" if item.accuracy is None else f"{item.accuracy:.1%}",
            ]
        )
    return _format_table(rows)


def describe_tiers(run: Run) -> Iterator[str]:
    """Times are over the unpaused clinics of all measured rounds; resources are means over those rounds."""
    results = [item for item in run.report.round_results or () if run.is_measured(item.round)]
    faulted_names = {item.round: find_faulted_nodes(run.report.faults, item) for item in results}
    current_times = [run.compute_current_times(item.round) for item in results]
    interval = run.get_measured_interval()
    columns = "tier,trained,saved,served,all current,CPU %,up Mbps,down Mbps,write MB/s,anonymous MB,disk GB"
    rows: list[list[object]] = [[*columns.split(",")]]
    servers = {name: [name] for name in run.nodes if name not in run.workload.links}
    for tier, names in (_group_tiers(run) | servers).items():
        clinics = [
            item.clinics[name]
            for item in results
            for name in (item.clinics.keys() & names) - faulted_names[item.round]
        ]
        nodes = [run.nodes[name] for name in names]
        rows.append(
            [
                tier,
                *(
                    _format_spread(getattr(clinic, field) for clinic in clinics)
                    for field in ("trained_s", "saved_s", "done_s")
                ),
                _format_spread(times.get(name) for times in current_times for name in names),
                *(
                    _format_spread((compute_rate(node.usage, column, *interval) / unit for node in nodes), 0)
                    for column, unit in ((1, 10), (2, 125_000), (3, 125_000), (4, 1e6))
                ),
                _format_spread((node.peak_anonymous_bytes / 1e6 for node in nodes), 0),
                _format_spread(node.state_bytes / 1e9 for node in nodes),
            ]
        )
    return _format_table(rows)


def describe_stragglers(run: Run) -> Iterator[str]:
    """Name each measured round's last clinic to save and last to serve, which set the round's tail."""
    for result in (item for item in run.report.round_results or () if run.is_measured(item.round)):
        faulted_names = find_faulted_nodes(run.report.faults, result)
        names = [
            name
            for name, item in result.clinics.items()
            if item.contribution_count and name not in faulted_names
        ]
        parts = []
        for label, field in (("saved", "saved_s"), ("served", "done_s")) if names else ():
            time_s, name = max(
                (getattr(result.clinics[name], field) or result.duration_s, name) for name in names
            )
            cpu_percent = (
                compute_rate(run.nodes[name].usage, 1, result.opened_at, result.opened_at + time_s) / 10
            )
            uplink_mbps = run.workload.links[name].uplink_mbps
            parts.append(f"{label} last {time_s:.1f} ({name}, {uplink_mbps:g} Mbps, CPU {cpu_percent:.0f}%)")
        yield f"round {result.round}: {'; '.join(parts)}"


def describe_machines(run: Run) -> Iterator[str]:
    kinds = Counter((host.core_count, host.processor, host.congestion_control) for host in run.hosts)
    for (core_count, processor, congestion_control), count in kinds.most_common():
        yield f"{count} x {core_count} cores of {processor}, TCP {congestion_control}"
    started_at, ended_at = run.get_measured_interval()
    loads = [
        [item[1] for item in host.load if started_at <= item[0] <= ended_at] or [0] for host in run.hosts
    ]
    mean, peak = (_format_spread(map(function, loads), 0) for function in (statistics.fmean, max))
    yield f"start-up {run.report.startup_s:.0f} s; machines' CPU %: mean {mean}, peak {peak}"
    if pairs := [(host.warm_up_emulator, host.emulator) for host in run.hosts if host.warm_up_emulator]:
        totals = {
            field: sum(np.subtract(getattr(last, field), getattr(first, field)) for first, last in pairs)
            for field in Statistics.__struct_fields__
        }
        counts = np.cumsum(totals["lateness_counts"])
        late_ms = np.searchsorted(counts, np.multiply((0.5, 0.99, 1), counts[-1]))
        cores = _format_spread(
            (compute_rate(host.load, 2, started_at, ended_at) / 1000 for host in run.hosts), 2
        )
        yield (
            f"emulator: {cores} cores a machine; {counts[-1]:,} packets, "
            f"{'/'.join(map(str, late_ms))} ms late; {totals['received_batch_count']:,} tunnel batches, "
            f"{totals['slow_batch_count']:,} slow, {totals['lost_batch_count']:,} lost"
        )
    yield f"least free disk space: {min(host.least_free_disk_bytes for host in run.hosts) / 1e9:.1f} GB"
    for name, node in run.nodes.items():
        if node.exit_code is not None:
            yield f"{name} exited with code {node.exit_code}"


def _list_fault_figures(run: Run) -> Iterator[tuple[str, float, float | None]]:
    """Compare the worst round of each fault and its recovery with the rounds before all faults."""

    def list_times(first_round: int) -> list[float]:
        numbers = (
            set(range(first_round, first_round + FAULT_ROUND_INTERVAL)) & run.server.round_openings.keys()
        )
        return [time for number in numbers if (time := compute_p99(run.compute_done_times(number).values()))]

    preset = run.plan.preset
    ordinary_s = statistics.median(list_times(preset.warm_up_round_count))
    for index, kind in enumerate(preset.role_faults, 1):
        number = preset.warm_up_round_count + FAULT_ROUND_INTERVAL * index
        if times := list_times(number):
            yield (
                f"{kind} in round {number}, added s",
                max(times) - ordinary_s,
                5 if "coordinator" in kind else 2,
            )


def list_figures(run: Run) -> Iterator[tuple[str, float, float | None]]:
    """Yield each figure's name, value and upper limit. A round's figure is the median over rounds."""
    if not (rounds := [item for item in run.report.rounds if run.is_measured(item.round)]):
        return
    times = [item.round_time_p99_s for item in rounds]
    series = {
        "round_time_p99_s": times,
        "all_current_p99_s": [compute_p99(run.compute_current_times(item.round).values()) for item in rounds],
        "lower_bound_s": [item.lower_bound_s for item in rounds],
        "bound_ratio": [item.lower_bound_s and item.round_time_p99_s / item.lower_bound_s for item in rounds],
        "server_percent": [100 * item.server_bytes / run.report.full_model_exchange_bytes for item in rounds],
        "coordinator_cpu_s": [item.coordinator_cpu_s for item in rounds],
        "peak_anonymous_mb": [max(run.nodes[name].peak_anonymous_bytes for name in run.workload.links) / 1e6],
    }
    for name, values in series.items():
        if known := [value for value in values if value is not None]:
            yield name, statistics.median(known), run.plan.preset.targets.get(name)
    if run.plan.preset.role_faults:
        yield from _list_fault_figures(run)
    else:
        yield "worst round / median round", max(times) / statistics.median(times), _WORST_ROUND_RATIO


def list_disqualifications(run: Run) -> Iterator[str]:
    rounds = [item for item in run.report.rounds if run.is_measured(item.round)]
    for item in rounds:
        if min(item.inclusion_rate, item.slowest_tier_inclusion_rate) < _MINIMUM_INCLUSION_RATE:
            yield (
                f"round {item.round} included {item.inclusion_rate:.2%} of the contributions "
                f"({item.slowest_tier_inclusion_rate:.2%} in the slowest tier); "
                f"expected {_MINIMUM_INCLUSION_RATE:.0%}"
            )
    if len(rounds) < _MINIMUM_ROUND_COUNT:
        yield f"the run has {len(rounds)} measured rounds; expected at least {_MINIMUM_ROUND_COUNT}"
    if not run.plan.preset.role_faults and any(
        later.round != earlier.round + 1 for earlier, later in pairwise(rounds)
    ):
        yield "the measured rounds are not consecutive"
    if run.server.checker_report is None:
        yield "the history checker did not finish"
    else:
        for rule, count in Counter(item["rule"] for item in run.server.checker_report["violations"]).items():
            example = next(
                item["message"] for item in run.server.checker_report["violations"] if item["rule"] == rule
            )
            yield f"{count} violations of {rule}, such as: {example}"


def describe_run(run: Run) -> Iterator[str]:
    preset = run.plan.preset
    yield (
        f"{run.plan.name}: {preset.clinic_count} clinics, {preset.release or 'working tree'}, "
        f"model {preset.model} ({preset.expert_size or 'default size'}), {run.report.encoding}, "
        f"{run.report.links} {preset.link_profile} links"
    )
    yield "Times are seconds since the round opened; a/b/c is median/p99/maximum; (n) is not measured.\n"
    for section in (describe_rounds, describe_tiers, describe_stragglers, describe_machines):
        yield from section(run)
        yield ""
    for name, value, limit in list_figures(run):
        verdict = "    " if limit is None else "met " if value <= limit else "MISS"
        yield f"{verdict} {name}: {value:.4g}" + (f" (target: at most {limit:g})" if limit else "")
    if reasons := list(list_disqualifications(run)):
        yield "\n  ".join(["This run does not count:", *reasons])
    else:
        yield "This run counts: no violation, and every round included 99% of the contributions."
