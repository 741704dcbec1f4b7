"""Joins the machines' records into each round's figures. It needs clocks that agree within about 50 ms."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from pathlib import Path

from benchmarks.speed.plan import Plan, load_plan
from benchmarks.speed.records import HostRecord, Merge, NodeRecord, read_records
from peermoe.errors import InputError
from peermoe.ledger.records import load_genesis
from peermoe.testing.cluster.assembly import create_report, create_workload
from peermoe.testing.cluster.report import (
    FaultEvent,
    Report,
    Workload,
    compute_percentile,
    compute_round_report,
)


@dataclass(frozen=True)
class Run:
    plan: Plan
    workload: Workload
    # Every round that closed while all machines were recording.
    report: Report
    hosts: list[HostRecord]
    server: HostRecord
    nodes: dict[str, NodeRecord]

    def is_measured(self, round_number: int) -> bool:
        return 0 < round_number - self.plan.preset.warm_up_round_count <= self.plan.preset.round_count

    @cached_property
    def _merges_by_round(self) -> dict[int, list[Merge]]:
        merges = defaultdict(list)
        for merge in self.server.merges:
            merges[merge.round].append(merge)
        return merges

    @cached_property
    def _served_versions(self) -> dict[str, dict[int, list[tuple[float, int, int]]]]:
        """clinic -> expert -> (time, lineage, version), in order of time"""
        served: dict[str, dict[int, list[tuple[float, int, int]]]] = defaultdict(lambda: defaultdict(list))
        for name, node in self.nodes.items():
            for sample in node.served:
                for expert, lineage, version in sample.versions:
                    served[name][expert].append((sample.time, lineage, version))
        return served

    def _find_time_served(self, clinic: str, merge: Merge) -> float:
        """An expert's version numbers rise across its lineages, so a move to another lineage counts too."""
        samples = self._served_versions[clinic][merge.expert]
        return next((time for time, _, version in samples if version >= merge.version), math.inf)

    def _is_followed(self, clinic: str, merge: Merge) -> bool:
        """Whether the clinic's last version before this one was on the merge's lineage."""
        samples = self._served_versions[clinic][merge.expert]
        earlier = [lineage for _, lineage, version in samples if version < merge.version]
        return bool(earlier) and earlier[-1] == merge.lineage

    def _exclude_faulted(self, times: dict[str, float], opened_at: float) -> dict[str, float]:
        """Keep the clinics that no fault touched between `opened_at` and their own time, relative to it."""
        faulted_names = {
            fault.node
            for fault in self.report.faults
            if fault.started_at <= times.get(fault.node, 0) and (fault.ended_at or math.inf) >= opened_at
        }
        return {name: time - opened_at for name, time in times.items() if name not in faulted_names}

    def compute_current_times(self, round_number: int) -> dict[str, float]:
        """Seconds from the opening until each unpaused clinic was seen to serve all merges of the round."""
        merges, opened_at = self._merges_by_round[round_number], self.server.round_openings[round_number]
        times = {
            name: max(
                (self._find_time_served(name, merge) for merge in merges if self._is_followed(name, merge)),
                default=opened_at,
            )
            for name in self.workload.links
            if merges and self._served_versions[name]
        }
        return self._exclude_faulted(times, opened_at)

    def compute_done_times(self, round_number: int) -> dict[str, float]:
        """The round time as seen from outside, which also spans a change of coordinator.

        A clinic's contributions are those of its next merged round, so a deferred merge counts in full.
        """
        opened_at, times = self.server.round_openings[round_number], {}
        for number in (round_number + 1, round_number):
            merges = defaultdict(list)
            for merge in self._merges_by_round[number]:
                for name in merge.clinics:
                    merges[name].append(merge)
            times |= {
                name: max(self._find_time_served(name, merge) for merge in merges[name])
                for name in merges
                if self._served_versions[name]
            }
        return self._exclude_faulted(times, opened_at)

    def get_measured_interval(self) -> tuple[float, float]:
        rounds = [item for item in self.report.rounds if self.is_measured(item.round)] or self.report.rounds
        return rounds[0].opened_at, rounds[-1].opened_at + rounds[-1].duration_s


def compute_p99(values: Iterable[float]) -> float | None:
    return compute_percentile(known, 99) if (known := list(values)) else None


def compute_rate(
    samples: Sequence[Sequence[float]], column: int, started_at: float, ended_at: float
) -> float:
    """The mean increase per second of a cumulative column. A restart's reset to zero is skipped."""
    first, last = (
        bisect_left(samples, time, key=lambda sample: sample[0]) for time in (started_at, ended_at)
    )
    window = samples[max(0, first - 1) : last + 1]
    increase = sum(max(0, later[column] - earlier[column]) for earlier, later in pairwise(window))
    return increase / (window[-1][0] - window[0][0]) if len(window) > 1 else 0


def load_run(bundle: Path, output_directory: Path) -> Run:
    """`output_directory` holds a copy of every machine's output, at any depth."""
    plan = load_plan(bundle)
    hosts = {record.host: record for record in read_records(output_directory)}
    if missing_hosts := {*plan.hosts, plan.server_host} - hosts.keys():
        raise InputError(f"{output_directory} has no record of the hosts {', '.join(sorted(missing_hosts))}")
    options, genesis = plan.create_options(None, bundle), load_genesis(bundle / "network" / "genesis.json")
    workload, report, server = (
        create_workload(options, genesis),
        create_report(options, genesis),
        hosts[plan.server_host],
    )
    # Who was paused in a round is known only if every machine's record covers all of it.
    covered_until = min(host.updated_at for host in hosts.values())
    report.round_results = [
        result
        for result in server.round_results
        if result.training and result.opened_at + result.duration_s <= covered_until
    ]
    if not report.round_results:
        raise InputError(f"{output_directory} has no round that closed while every machine was recording")
    faults: list[FaultEvent] = [fault for host in hosts.values() for fault in host.faults]
    report.faults = sorted(faults, key=lambda fault: fault.started_at)
    report.rounds = [compute_round_report(result, workload, faults) for result in report.round_results]
    report.startup_s = report.rounds[0].opened_at - min(host.started_at for host in hosts.values())
    nodes = {name: node for host in hosts.values() for name, node in host.nodes.items()}
    return Run(plan, workload, report, list(hosts.values()), server, nodes)
