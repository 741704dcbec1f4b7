"""Plots JSON reports of `peermoe benchmark round --report FILE --report-details`.

python -m benchmarks.plot_rounds timeline report.json --output timeline.png
python -m benchmarks.plot_rounds scaling 50.json 200.json 500.json 1000.json --output scaling.png
"""

import argparse
import statistics
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec
from matplotlib.figure import Figure

from peermoe.testing.cluster.report import Report, compute_summary, find_faulted_nodes


def plot_timeline(report: Report, round_number: int | None) -> Figure:
    """Plot the progress of one round; by default the one with the median round time p99."""
    results = {result.round: result for result in report.round_results or []}
    ranked = sorted(report.rounds, key=lambda item: item.round_time_p99_s)
    round_number = round_number or ranked[len(ranked) // 2].round
    if round_number not in results:
        sys.exit(f"the report has no details of round {round_number}; write it with --report-details")
    result = results[round_number]
    (round_report,) = (item for item in ranked if item.round == round_number)
    faulted_names = find_faulted_nodes(report.faults, result)
    clinics = [clinic for name, clinic in result.clinics.items() if name not in faulted_names]
    series = {
        "clinics saved": [clinic.saved_s for clinic in clinics],
        "lineages sealed": [lineage.sealed_s for lineage in result.lineages],
        "lineages committed": [lineage.committed_s for lineage in result.lineages],
        "clinics done": [clinic.done_s for clinic in clinics],
    }
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    for label, values in series.items():
        times = [0, *sorted(value for value in values if value is not None)]
        percentages = [100 * index / max(1, len(values)) for index in range(len(times))]
        axes.step(times, percentages, where="post", label=label)
    axes.axvline(round_report.round_time_p99_s, color="black", linestyle="--", label="round time p99")
    if round_report.lower_bound_s:
        axes.axvline(round_report.lower_bound_s, color="gray", linestyle=":", label="lower bound")
    axes.set(
        title=f"Round {round_number}: {len(clinics)} unpaused clinics of {report.clinic_count}",
        xlabel="seconds since the round opened",
        ylabel="%",
    )
    axes.legend()
    return figure


def plot_scaling(reports: Sequence[Report]) -> Figure:
    """Plot each report's medians against its clinic count."""
    reports = sorted(reports, key=lambda report: report.clinic_count)
    series = {
        "round time p99, s": [compute_summary(report).median_p99_s for report in reports],
        "coordinator CPU-s per round": [
            statistics.median(item.coordinator_cpu_s for item in report.rounds) for report in reports
        ],
        "server MB per round": [
            statistics.median(item.server_bytes for item in report.rounds) / 1e6 for report in reports
        ],
    }
    figure = Figure(figsize=(11, 3.5), layout="constrained")
    for index, (label, values) in enumerate(series.items(), start=1):
        axes = figure.add_subplot(1, len(series), index)
        axes.plot([report.clinic_count for report in reports], values, marker="o")
        axes.set(title=label, xlabel="clinics", ylim=(0, 1.1 * max(values)))
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("plot", choices=["timeline", "scaling"])
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--round", type=int, help="for the timeline; default: the median round")
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    if options.plot == "timeline" and len(options.reports) > 1:
        parser.error(f"a timeline takes one report, not {len(options.reports)}")
    reports = [msgspec.json.decode(path.read_bytes(), type=Report) for path in options.reports]
    if not all(report.rounds for report in reports):
        parser.error("a report has no rounds")
    figure = plot_timeline(reports[0], options.round) if options.plot == "timeline" else plot_scaling(reports)
    figure.savefig(options.output, dpi=120)


if __name__ == "__main__":
    main()
