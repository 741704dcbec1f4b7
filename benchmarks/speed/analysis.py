"""Joins the machines' records into each round's figures. It needs clocks that agree within about 50 ms."""

import math
import statistics
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from benchmarks.speed.plan import Plan, load_plan
from benchmarks.speed.records import HostRecord, Merge, NodeRecord, Probe, read_records
from peermoe.errors import InputError
from peermoe.ledger.records import load_genesis
from peermoe.protocol.reports import ClinicResult, RoundResult
from peermoe.testing.cluster.assembly import create_report, create_workload
from peermoe.testing.cluster.report import (
    FaultEvent,
    Report,
    RoundReport,
    Workload,
    compute_percentile,
    compute_round_report,
)


class Listing(NamedTuple):
    """When a clinic first listed a version, and its probe if the clinic was in that round's sample."""

    time: float
    lineage: int
    version: int
    probe: Probe | None = None


_NEVER_LISTED = Listing(math.inf, 0, 0)


class RoundTimes(NamedTuple):
    """Seconds from the round's opening, by unpaused clinic."""

    # Until it served the merges of its own contributions, and every merge of its lineages.
    done: dict[str, float]
    current: dict[str, float]
    # `current` without the predictions.
    listed: dict[str, float]


@dataclass(frozen=True)
class Run:
    plan: Plan
    workload: Workload
    # Every round that closed while all machines were recording.
    report: Report
    hosts: list[HostRecord]
    server: HostRecord
    nodes: dict[str, NodeRecord]

    @cached_property
    def results(self) -> dict[int, RoundResult]:
        return {result.round: result for result in self.report.round_results or ()}

    @cached_property
    def counted_reports(self) -> list[RoundReport]:
        return [item for item in self.report.rounds if self.plan.preset.is_counted(item.round)]

    @cached_property
    def tiers(self) -> dict[str, list[str]]:
        """The clinics of each link tier, the slowest first."""
        tiers, links = defaultdict(list), {name: self.workload.links[name] for name in self.plan.list_links()}
        for name, link in sorted(links.items(), key=lambda item: (item[1].uplink_mbps, item[1].inbound)):
            tiers[f"{link.uplink_mbps:g}/{link.downlink_mbps:g} {'in' if link.inbound else 'out'}"].append(
                name
            )
        return tiers

    @cached_property
    def merges_by_round(self) -> dict[int, list[Merge]]:
        merges = defaultdict(list)
        for merge in self.server.merges:
            merges[merge.round].append(merge)
        return merges

    @cached_property
    def times(self) -> dict[int, RoundTimes]:
        """Also has the rounds whose result was lost with their coordinator."""
        numbers = self.server.round_openings.keys() & self.server.round_closings.keys()
        return {number: self._compute_times(number) for number in sorted(numbers | self.results.keys())}

    @cached_property
    def _listings(self) -> dict[str, dict[int, list[Listing]]]:
        """By polled clinic and expert, in order of time."""
        listings: dict[str, dict[int, list[Listing]]] = defaultdict(lambda: defaultdict(list))
        for name, node in self.nodes.items():
            probes = {(probe.expert, probe.version): probe for probe in node.probes}
            for time, versions in node.served:
                for expert, lineage, version in versions:
                    listings[name][expert].append(
                        Listing(time, lineage, version, probes.get((expert, version)))
                    )
        return dict(listings)

    def find_listing(self, clinic: str, merge: Merge) -> Listing:
        """An expert's version numbers rise across its lineages, so a move to another lineage counts too."""
        listings = self._listings[clinic][merge.expert] if clinic in self._listings else ()
        return next((item for item in listings if item.version >= merge.version), _NEVER_LISTED)

    def _is_followed(self, clinic: str, merge: Merge) -> bool:
        """Whether the clinic listed this version, or was last on its lineage before it."""
        earlier = [item for item in self._listings[clinic][merge.expert] if item.version <= merge.version]
        return bool(earlier) and earlier[-1].lineage == merge.lineage

    def _compute_times(self, round_number: int) -> RoundTimes:
        opened_at, merges = self.server.round_openings[round_number], self.merges_by_round[round_number]
        own_listings = defaultdict(list)
        for merge in merges:
            for name in self._listings.keys() & merge.clinics:
                own_listings[name].append(self.find_listing(name, merge))
        all_listings = {
            name: [self.find_listing(name, merge) for merge in merges if self._is_followed(name, merge)]
            + own_listings.get(name, [])
            for name in self._listings
        }
        # A clinic's probes run one after another, so a version whose first one was fast counts from its
        # listing, and only an expert's own retries delay the round time.
        done = _add_prediction_delays(own_listings, lambda time, probe: time + probe.retry_s)
        current = _add_prediction_delays(
            all_listings, lambda time, probe: probe.confirmed_at if probe.retry_s else time
        )
        listed = _add_prediction_delays(all_listings, lambda time, _: time)
        if result := self.results.get(round_number):
            for name in self.plan.list_links():
                clinic = result.clinics.get(name, ClinicResult(contribution_count=1))
                if clinic.contribution_count:
                    # A clinic that was left out of a merge has waited for at least the whole round.
                    reported_s = result.duration_s if clinic.done_s is None else clinic.done_s
                    if name not in done or clinic.done_s is None:
                        done[name] = max(done.get(name, 0), opened_at + reported_s)
        return RoundTimes(*(self._exclude_faulted(times, round_number) for times in (done, current, listed)))

    def get_closing_time(self, round_number: int) -> float:
        result = self.results.get(round_number)
        return result.opened_at + result.duration_s if result else self.server.round_closings[round_number]

    def _exclude_faulted(self, times: dict[str, float], round_number: int) -> dict[str, float]:
        """Omit the clinics with a fault during the round. A later fault ends the observation."""
        opened_at, closed_at = self.server.round_openings[round_number], self.get_closing_time(round_number)
        for fault in self.report.faults:
            if fault.node in times and (fault.ended_at or math.inf) >= opened_at:
                if fault.started_at <= closed_at:
                    del times[fault.node]
                else:
                    times[fault.node] = min(times[fault.node], fault.started_at)
        return {name: time - opened_at for name, time in times.items()}

    def compute_inclusion_rates(self, names: Sequence[str]) -> list[float]:
        """Return the share of these clinics' contributions that each counted round merged."""
        links = {name: self.workload.links[name] for name in names}
        workload = replace(self.workload, links=links, server_mbps=None)
        return [
            compute_round_report(self.results[item.round], workload, self.report.faults).inclusion_rate
            for item in self.counted_reports
        ]

    def compute_write_bytes(self, name: str) -> float:
        """Return a node's mean disk writes in a counted round and the gap after it."""
        started_at, ended_at = self.get_counted_interval()
        rate = compute_rate(self.nodes[name].usage, 4, started_at, ended_at)
        rounds = self.counted_reports or self.report.rounds
        return rate * (ended_at - started_at) / (rounds[-1].round - rounds[0].round + 1)

    def get_counted_interval(self) -> tuple[float, float]:
        rounds = self.counted_reports or self.report.rounds
        return rounds[0].opened_at, self.get_closing_time(rounds[-1].round) + self.plan.preset.gap_s


def _add_prediction_delays(
    listings: Mapping[str, Sequence[Listing]], get_served_time: Callable[[float, Probe], float]
) -> dict[str, float]:
    """Return when each clinic served all its `listings`. One without probes gets the median delay."""
    listed = {name: max(item.time for item in items) for name, items in listings.items() if items}
    delays = {
        name: max(0, max(served) - time)
        for name, time in listed.items()
        if time < math.inf
        and (served := [get_served_time(item.time, item.probe) for item in listings[name] if item.probe])
    }
    median_delay_s = statistics.median(delays.values() or [0])
    return {name: time + delays.get(name, median_delay_s) for name, time in listed.items()}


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
