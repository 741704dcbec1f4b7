"""Joins the hosts' records and the coordinator's round results into the launcher's report."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.multi_machine.plan import ROUNDS_NAME, HostRecord, Plan
from peermoe.enrolment.authority import COORDINATOR_NAME
from peermoe.errors import InputError
from peermoe.protocol.reports import ClinicResult, RoundResult
from peermoe.testing.cluster.report import (
    Report,
    compute_percentile,
    compute_round_report,
    find_faulted_nodes,
)


class MultiMachineReport(Report, kw_only=True):
    hosts: list[HostRecord]


def _read_round_results(output_directory: Path) -> list[RoundResult]:
    decoder = msgspec.json.Decoder(RoundResult)
    results = {
        result.round: result
        for path in output_directory.rglob(ROUNDS_NAME)
        for result in decoder.decode_lines(path.read_bytes())
        if result.training
    }
    return [results[number] for number in sorted(results)]


def build_report(plan: Plan, output_directory: Path) -> MultiMachineReport:
    """`output_directory` holds a copy of every host's output, at any depth."""
    paths = sorted(output_directory.rglob("host-*.json"))
    hosts = [msgspec.json.decode(path.read_bytes(), type=HostRecord) for path in paths]
    updated_at = {item.host: item.updated_at for item in sorted(hosts, key=lambda item: item.updated_at)}
    if missing_hosts := {item.host for item in plan.placements.values()} - updated_at.keys():
        raise InputError(f"{output_directory} has no record of the hosts {', '.join(sorted(missing_hosts))}")
    # Who was paused in a round is known only if every host's record covers all of it.
    covered_until = min(updated_at.values())
    results = [
        result
        for result in _read_round_results(output_directory)
        if result.opened_at + result.duration_s <= covered_until
    ]
    if not results:
        raise InputError(f"{output_directory} has no round that closed while every host was recording")
    faults = [
        replace(fault, ended_at=fault.ended_at or host.updated_at) for host in hosts for fault in host.faults
    ]
    usages = [usage for host in hosts for name, usage in host.nodes.items() if name != COORDINATOR_NAME]
    return MultiMachineReport(
        full_model_exchange_bytes=plan.full_model_exchange_bytes,
        rounds=[compute_round_report(result, plan.workload, faults) for result in results],
        clinic_count=len(plan.workload.links),
        encoding=plan.encoding,
        startup_s=results[0].opened_at - min(host.started_at for host in hosts),
        mean_pss_bytes=round(statistics.fmean(usage.pss_bytes for usage in usages)),
        peak_rss_bytes=max(usage.peak_rss_bytes for usage in usages),
        faults=faults,
        round_results=results,
        hosts=hosts,
    )


def _format_percentiles(values: Sequence[float | None]) -> str:
    known = [value for value in values if value is not None]
    return "/".join(f"{compute_percentile(known, rank):.1f}" for rank in (50, 99, 100)) if known else "none"


def describe_timeline(plan: Plan, report: Report) -> Iterator[str]:
    """Yield where each round's time went, as p50/p99/maximum in seconds over the unpaused clinics."""
    for result, summary in zip(report.round_results or (), report.rounds, strict=True):
        yield (
            f"round {result.round}: closed {result.duration_s:.1f}, "
            f"sealed {_format_percentiles([item.sealed_s for item in result.lineages])}, "
            f"committed {_format_percentiles([item.committed_s for item in result.lineages])}; "
            f"slowest tier included {summary.slowest_tier_inclusion_rate:.2%}, "
            f"refresh {summary.refresh_bytes / 1e9:.2f} GB, staleness {summary.max_staleness}, "
            f"coordinator CPU {summary.coordinator_cpu_s:.1f} s"
        )
        tiers = defaultdict[float, list[ClinicResult]](list)
        for name in result.clinics.keys() - find_faulted_nodes(report.faults, result):
            tiers[plan.workload.links[name].uplink_mbps].append(result.clinics[name])
        for uplink_mbps, clinics in sorted(tiers.items()):
            yield (
                f"  {uplink_mbps:>6g} Mbps: saved {_format_percentiles([item.saved_s for item in clinics])}, "
                f"done {_format_percentiles([item.done_s for item in clinics])}, "
                f"never done {sum(item.done_s is None for item in clinics)} of {len(clinics)}"
            )


def describe_hosts(report: MultiMachineReport) -> Iterator[str]:
    processors = Counter({host.host: (host.core_count, host.processor) for host in report.hosts}.values())
    for (core_count, processor), host_count in processors.most_common():
        yield f"{host_count} hosts with {core_count} cores of {processor}"
    loads = [[percent for _, percent in host.cpu_samples] for host in report.hosts if host.cpu_samples]
    yield (
        f"CPU % over hosts: mean {_format_percentiles(list(map(statistics.fmean, loads)))}, "
        f"peak {_format_percentiles(list(map(max, loads)))}"
    )
    for host in report.hosts:
        for name, exit_code in host.exit_codes.items():
            yield f"{name} on {host.host} exited with code {exit_code}"
