"""Prints a run: its rounds, where their time went, its resources, and its figures beside their targets."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator

import numpy as np

from benchmarks.speed.activity import tabulate_activities
from benchmarks.speed.analysis import Run, compute_p99, compute_rate
from benchmarks.speed.figures import list_deviations, list_disqualifications, list_figures
from peermoe.protocol.reports import ClinicResult, RoundResult
from peermoe.testing.cluster.report import compute_percentile, find_faulted_nodes
from peermoe.testing.emulator.forwarder import Statistics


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


def describe_rounds(run: Run) -> Iterator[str]:
    columns = (
        "round gap p50 p99 reported current listed closed bound included slowest faulted hot experts each"
    )
    rows: list[list[object]] = [
        [*columns.split(), "splits", "moves", "deferred", "server MB", "peer MB", "accuracy"]
    ]
    for item in run.report.rounds:
        number, times = item.round, run.times[item.round]
        seconds = (
            item.opened_at - run.get_closing_time(number - 1) if number - 1 in run.times else None,
            statistics.median(times.done.values()) if times.done else None,
            *(compute_p99(times.done.values()), item.round_time_p99_s),
            *(compute_p99(times.current.values()), compute_p99(times.listed.values())),
            *(item.duration_s, item.lower_bound_s),
        )
        authors = {(merge.expert, name) for merge in run.merges_by_round[number] for name in merge.clinics}
        trainer_counts = Counter(expert for expert, _ in authors)
        rows.append(
            [
                number if run.plan.preset.is_counted(number) else f"({number})",
                *map(_format_seconds, seconds),
                *(f"{rate:.2%}" for rate in (item.inclusion_rate, item.slowest_tier_inclusion_rate)),
                item.faulted_clinic_count,
                f"{max(trainer_counts.values(), default=0) / run.report.clinic_count:.0%}",
                len(trainer_counts),
                f"{len(authors) / max(1, len({name for _, name in authors})):.1f}",
                *(counts.get(number, 0) for counts in (run.server.split_counts, run.server.move_counts)),
                len(item.deferrals),
                *(f"{byte_count / 1e6:.1f}" for byte_count in (item.server_bytes, item.peer_bytes)),
                "-" if item.accuracy is None else f"{item.accuracy:.1%}",
            ]
        )
    return _format_table(rows)


def _list_unpaused(run: Run, round_number: int, names: Iterable[str]) -> list[ClinicResult]:
    result = run.results[round_number]
    unpaused_names = (result.clinics.keys() & names) - find_faulted_nodes(run.report.faults, result)
    return [result.clinics[name] for name in unpaused_names]


def describe_phases(run: Run) -> Iterator[str]:
    rows: list[list[object]] = [
        ["round", "trained", "saved", "sealed", "committed", "served", "all listed", "all current"]
    ]
    for number in (item.round for item in run.counted_reports):
        clinics = _list_unpaused(run, number, run.workload.links)
        lineages = [item for item in run.results[number].lineages if item.expert != "shared"]
        times = run.times[number]
        phases = (
            *([getattr(item, field) for item in clinics] for field in ("trained_s", "saved_s")),
            *([getattr(item, field) for item in lineages] for field in ("sealed_s", "committed_s")),
            *(times.done.values(), times.listed.values(), times.current.values()),
        )
        rows.append([number, *(_format_spread(values, 2) for values in phases)])
    return _format_table(rows)


def describe_tiers(run: Run) -> Iterator[str]:
    """Times are over the unpaused clinics of all counted rounds; resources are means over those rounds."""
    numbers, interval = [item.round for item in run.counted_reports], run.get_counted_interval()
    columns = "tier,trained,saved,served,all current,least included,CPU %,up Mbps,down Mbps,write MB/round"
    rows: list[list[object]] = [[*columns.split(","), "anonymous MB", "disk GB"]]
    servers = {name: [name] for name in run.nodes if name not in run.plan.list_links()}
    for tier, names in (run.tiers | servers).items():
        clinics = [clinic for number in numbers for clinic in _list_unpaused(run, number, names)]
        nodes = [run.nodes[name] for name in names]
        rows.append(
            [
                tier,
                _format_spread(clinic.trained_s for clinic in clinics),
                _format_spread(clinic.saved_s for clinic in clinics),
                _format_spread(run.times[number].done.get(name) for number in numbers for name in names),
                _format_spread(run.times[number].current.get(name) for number in numbers for name in names),
                "-" if tier in servers else f"{min(run.compute_inclusion_rates(names), default=1):.2%}",
                *(
                    _format_spread((compute_rate(node.usage, column, *interval) / unit for node in nodes), 0)
                    for column, unit in ((1, 10), (2, 125_000), (3, 125_000))
                ),
                _format_spread((run.compute_write_bytes(name) / 1e6 for name in names), 0),
                _format_spread((node.peak_anonymous_bytes / 1e6 for node in nodes), 0),
                _format_spread(node.state_bytes / 1e9 for node in nodes),
            ]
        )
    return _format_table(rows)


def _describe_clinic(run: Run, result: RoundResult, name: str, until_s: float) -> str:
    """Name a clinic with its uplink, its CPU use from the opening to `until_s`, and any recent fault."""
    opened_at = result.opened_at
    cpu_percent = compute_rate(run.nodes[name].usage, 1, opened_at, opened_at + until_s) / 10
    details = [f"{run.workload.links[name].uplink_mbps:g} Mbps", f"CPU {cpu_percent:.0f}%"]
    details += [
        f"{fault.action} {fault.started_at - opened_at:.1f} to {ended_s:.1f}"
        for fault in run.report.faults
        if fault.node == name
        and fault.started_at <= opened_at + result.duration_s
        and (ended_s := (fault.ended_at or math.inf) - opened_at) > -run.plan.preset.gap_s
    ]
    return f"{name} ({', '.join(details)})"


def describe_stragglers(run: Run) -> Iterator[str]:
    """Follow each counted round's critical path back from its last clinic."""
    for result in (run.results[item.round] for item in run.counted_reports if run.times[item.round].done):
        done_s, name = max((time_s, name) for name, time_s in run.times[result.round].done.items())
        clinic = result.clinics.get(name, ClinicResult())
        yield (
            f"round {result.round}: last {_describe_clinic(run, result, name, done_s)}: "
            f"trained {_format_seconds(clinic.trained_s)}, saved {_format_seconds(clinic.saved_s)}, "
            f"reported {_format_seconds(clinic.done_s)}, served {done_s:.2f}, "
            f"{clinic.included_count} of {clinic.contribution_count} merged"
        )
        merges = {
            (merge.expert, merge.lineage): merge
            for merge in run.merges_by_round[result.round]
            if name in merge.clinics
        }
        lineages = [item for item in result.lineages if (item.expert, item.lineage) in merges]
        if lineage := max(lineages, key=lambda item: item.committed_s or 0, default=None):
            merge = merges[lineage.expert, lineage.lineage]
            authors = {name: result.clinics.get(name, ClinicResult()) for name in merge.clinics}
            author = max(authors, key=lambda name: authors[name].saved_s or 0)
            holders = (
                _describe_clinic(run, result, item, lineage.committed_s or 0) for item in merge.holders
            )
            yield (
                f"  its last merge, of {len(authors)} for expert {merge.expert}: "
                f"sealed {_format_seconds(lineage.sealed_s)}, "
                f"committed {_format_seconds(lineage.committed_s)} on {', '.join(holders)}"
            )
            yield (
                f"  its last author, {_describe_clinic(run, result, author, lineage.sealed_s or 0)}: "
                f"trained {_format_seconds(authors[author].trained_s)}, "
                f"saved {_format_seconds(authors[author].saved_s)}"
            )


def describe_probes(run: Run) -> Iterator[str]:
    clinics = [run.nodes[name] for name in run.workload.links]
    probes = [probe for node in clinics for probe in node.probes if probe.first_latency_s]
    latencies_ms = _format_spread(1000 * probe.first_latency_s for probe in probes)
    yield (
        f"first prediction from a new version: {latencies_ms} ms "
        f"in {len(probes):,} probes of {len({probe.expert for probe in probes})} experts"
    )
    yield (
        f"a clinic has up to {max(node.process_count for node in clinics)} processes "
        f"on up to {max(node.core_count for node in clinics)} cores"
    )


def describe_machines(run: Run) -> Iterator[str]:
    kinds = Counter((host.core_count, host.processor, host.congestion_control) for host in run.hosts)
    for (core_count, processor, congestion_control), count in kinds.most_common():
        yield f"{count} x {core_count} cores of {processor}, TCP {congestion_control}"
    started_at, ended_at = run.get_counted_interval()
    loads = [
        [item[1] for item in host.load if started_at <= item[0] <= ended_at] or [0] for host in run.hosts
    ]
    mean, peak = (_format_spread(map(function, loads), 0) for function in (statistics.fmean, max))
    yield f"start-up {run.report.startup_s:.0f} s; machines' CPU %: mean {mean}, peak {peak}"
    steal = _format_spread((host.steal_percent for host in run.hosts), 0)
    yield f"CPU steal %: {steal}; on the coordinator's machine {run.server.steal_percent:.0f}"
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


def describe_run(run: Run) -> Iterator[str]:
    preset = run.plan.preset
    yield (
        f"{run.plan.name}: {preset.clinic_count} clinics, {preset.release or 'working tree'}, "
        f"model {preset.model} ({preset.expert_size or 'default size'}), {run.report.encoding}, "
        f"{run.report.links} {preset.link_profile} links"
    )
    yield "Times are seconds since the round opened; a/b/c is median/p99/maximum; (n) is not counted."
    yield from list_deviations(run)
    yield ""
    for section in (
        describe_rounds,
        describe_phases,
        lambda run: _format_table(list(tabulate_activities(run))),
        describe_stragglers,
        describe_tiers,
        describe_probes,
        describe_machines,
    ):
        yield from section(run)
        yield ""
    for name, value, limit in list_figures(run):
        verdict = "    " if limit is None else "met " if value <= limit else "MISS"
        yield f"{verdict} {name}: {value:.4g}" + (f" (target: at most {limit:g})" if limit else "")
    if reasons := list(list_disqualifications(run)):
        yield "\n  ".join(["This run does not count:", *reasons])
    else:
        yield "This run counts: no violation, and every round included 99% of the contributions."
