"""The speed benchmarks that run on one machine, as presets of `peermoe benchmark round`.

    python -m benchmarks.speed {tiny,scaled,firewalled,hot-expert,failure-at-peak}

Each prints its figures beside their targets. A missed target is printed as MISS. The exit code is 1 if the
run does not count: too few rounds, or a round that merged under 99% of the unpaused clinics' contributions.
"""

import argparse
import os
import signal
import statistics
import sys
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Final

import msgspec

from peermoe.cli.benchmark import create_clinics, format_summary
from peermoe.cli.options import parse_model_overrides
from peermoe.cli.progress import LinePrinter, create_temporary_directory
from peermoe.config import RoundConfig
from peermoe.enrolment.authority import COORDINATOR_NAME
from peermoe.model.registry import SYNTHETIC_MODEL
from peermoe.protocol.reports import FleetView, Status
from peermoe.testing.cluster.launcher import run_cluster
from peermoe.testing.cluster.manifest import Manifest
from peermoe.testing.cluster.options import ClusterOptions
from peermoe.testing.cluster.report import FaultEvent, Report, compute_summary, find_faulted_nodes
from peermoe.testing.cluster.schedule import Fault

MINIMUM_INCLUSION_RATE: Final = 0.99
MINIMUM_ROUND_COUNT: Final = 10
# The first round of failure-at-peak takes about 28 s and the others 25 s, so this is inside round 2.
_COORDINATOR_KILL: Final = Fault(at_s=38, action="kill", target=COORDINATOR_NAME, duration_s=2)
_REDUCER_KILL_ROUND: Final = 4
_REDUCER_KILL_DELAY_S: Final = 10
_DEFAULT_UPLOAD_SLOT_COUNT: Final = 64


@dataclass(frozen=True, kw_only=True)
class Preset:
    clinic_count: int = 1000
    round_count: int = MINIMUM_ROUND_COUNT
    model: str = SYNTHETIC_MODEL
    model_options: list[str] = field(default_factory=list)
    expert_size: str | None = "1MB"
    link_profile: str = "reference"
    # None leaves the links unshaped.
    link_scale: float | None = 0.05
    round_trip_range_ms: tuple[float, float] = (20, 80)
    paused_fraction: float = 0.05
    has_kills: bool = False


PRESETS: Final = {
    "tiny": Preset(model="builtin", expert_size=None, link_scale=None, round_trip_range_ms=(0, 0)),
    "scaled": Preset(),
    "firewalled": Preset(link_profile="firewalled"),
    # Scaled, because the CPUs of one machine, not the links, limit 700 clinics with 20 MB experts.
    "hot-expert": Preset(
        clinic_count=700, model_options=["hot_clinic_fraction=1"], round_trip_range_ms=(0, 0)
    ),
    "failure-at-peak": Preset(clinic_count=200, round_count=4, paused_fraction=0, has_kills=True),
}


class ReducerKiller(LinePrinter):
    """Kills a root of the most used lineage for good. Only the running coordinator knows which that is."""

    _has_killed = False

    def show_ready(self, manifest: Manifest, report: Report) -> None:
        super().show_ready(manifest, report)
        self._manifest, self._report = manifest, report

    def show_status(self, status: Status) -> None:
        if self._has_killed or status.round != _REDUCER_KILL_ROUND or status.round_opened_at is None:
            return
        if time.time() >= status.round_opened_at + _REDUCER_KILL_DELAY_S:
            name = self._fetch_reducer_name()
            (node,) = (node for node in self._manifest.clinics if node.name == name)
            os.kill(int(Path(node.pid_file).read_text()), signal.SIGKILL)
            self._report.faults.append(FaultEvent(action="kill", node=name, started_at=time.time()))
            self._has_killed = True

    def _fetch_reducer_name(self) -> str:
        request = urllib.request.Request(
            f"{self._manifest.coordinator.api_url}/v1/fleet",
            headers={"Authorization": f"Bearer {self._manifest.token}"},
        )
        with urllib.request.urlopen(request, timeout=10) as response:
            fleet = msgspec.json.decode(response.read(), type=FleetView)
        experts = (lineage for lineage in fleet.lineages if isinstance(lineage.expert, int))
        return max(experts, key=lambda lineage: lineage.user_count).holders[0]


def run_preset(preset: Preset, seed: int, report_file: Path | None) -> Report:
    with create_temporary_directory(None) as directory:
        options = ClusterOptions(
            state_directory=directory / "state",
            clinics=create_clinics(
                preset.model, preset.clinic_count, preset.link_profile, seed, directory / "data"
            ),
            model_overrides=parse_model_overrides(
                preset.model, preset.model_options, None, preset.expert_size, None, seed
            ),
            rounds=RoundConfig(interval_s=0, limit=preset.round_count),
            shape_links=preset.link_scale is not None,
            link_scale=preset.link_scale or 1,
            round_trip_range_ms=preset.round_trip_range_ms,
            paused_fraction=preset.paused_fraction,
            faults=[_COORDINATOR_KILL] if preset.has_kills else [],
            fail_on_node_exit=not preset.has_kills,
            report_file=report_file,
            report_details=True,
        )
        observer = ReducerKiller() if preset.has_kills else LinePrinter()
        return run_cluster(options, observer)


def compute_fetch_times(report: Report) -> Iterator[float]:
    """Yield each round's seconds from the last commit of an expert to the round time p99."""
    for round_report, result in zip(report.rounds, report.round_results or [], strict=True):
        experts = [lineage for lineage in result.lineages if isinstance(lineage.expert, int)]
        if commit_times := [lineage.committed_s for lineage in experts if lineage.committed_s]:
            yield round_report.round_time_p99_s - max(commit_times)


def compute_kill_delays(report: Report) -> Iterator[tuple[str, float, float]]:
    """Yield a label, the seconds that a kill added to the fastest round without one, and their limit."""
    kills: dict[int, FaultEvent] = {}
    for result in report.round_results or []:
        for fault in report.faults:
            if fault.started_at >= result.opened_at and find_faulted_nodes([fault], result):
                kills[result.round] = fault
    reference_s = min(item.round_time_p99_s for item in report.rounds if item.round not in kills)
    for item in report.rounds:
        if event := kills.get(item.round):
            downtime_s = event.ended_at - event.started_at if event.ended_at else 0
            label = f"round {item.round}, {event.node} killed, added s"
            yield label, item.round_time_p99_s - reference_s, 5 + downtime_s


def list_figures(name: str, report: Report) -> list[tuple[str, float, float]]:
    """Return each figure's label, value and upper limit."""
    if name == "failure-at-peak":
        return list(compute_kill_delays(report))
    summary = compute_summary(report)
    figures = [("worst round / median round", summary.worst_p99_s / summary.median_p99_s, 1.5)]
    if name == "tiny":
        return [
            ("round time p99, s", summary.median_p99_s, 5),
            ("start-up, s", report.startup_s or 0, 30),
            ("PSS per clinic, MB", (report.mean_pss_bytes or 0) / 1e6, 20),
            ("server share, %", 100 * summary.median_server_share, 2),
            *figures,
        ]
    if name == "hot-expert":
        slot_count = max(item.peak_upload_slots for item in report.rounds)
        figures.append(("peak upload slots", slot_count, _DEFAULT_UPLOAD_SLOT_COUNT))
    limit = 2 if name == "hot-expert" else 1.5
    return [("round time p99 / lower bound", summary.median_bound_ratio or 0, limit), *figures]


def list_disqualifications(report: Report, preset: Preset) -> list[str]:
    reasons = [
        f"round {item.round} has an inclusion rate of {item.inclusion_rate:.2%} "
        f"({item.slowest_tier_inclusion_rate:.2%} in the slowest tier); expected {MINIMUM_INCLUSION_RATE:.0%}"
        for item in report.rounds
        if min(item.inclusion_rate, item.slowest_tier_inclusion_rate) < MINIMUM_INCLUSION_RATE
    ]
    if preset.has_kills:
        if (kill_count := len(list(compute_kill_delays(report)))) != 2:
            reasons.append(f"{kill_count} rounds had a kill; expected 2")
    elif len(report.rounds) < MINIMUM_ROUND_COUNT:
        reasons.append(f"the run has {len(report.rounds)} rounds; expected at least {MINIMUM_ROUND_COUNT}")
    return reasons


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("benchmark", choices=PRESETS)
    parser.add_argument("--clinics", type=int, help="use 200 on a machine with fewer than 32 cores")
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--report", type=Path, help="write a JSON report for benchmarks.plot_rounds")
    options = parser.parse_args()
    preset = PRESETS[options.benchmark]
    preset = replace(
        preset,
        clinic_count=options.clinics or preset.clinic_count,
        round_count=options.rounds or preset.round_count,
    )
    report = run_preset(preset, options.seed, options.report)
    if not report.rounds:
        sys.exit("the benchmark was stopped before its first round ended")
    print(f"{options.benchmark}: {len(report.rounds)} rounds, {report.clinic_count} clinics")
    print(format_summary(report))
    if options.benchmark == "hot-expert":
        print(
            f"fetch: median {statistics.median(compute_fetch_times(report)):.2f} s (see benchmarks.fan_out)"
        )
    for label, value, limit in list_figures(options.benchmark, report):
        print(f"{'met ' if value <= limit else 'MISS'} {label}: {value:.2f} (target: at most {limit:.3g})")
    if reasons := list_disqualifications(report, preset):
        sys.exit("this run does not count:\n" + "\n".join(reasons))


if __name__ == "__main__":
    main()
