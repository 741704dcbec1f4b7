"""`peermoe demo`: trains a real local cluster on generated notes, and compares it with training alone."""

import statistics
from collections.abc import Sequence
from dataclasses import replace
from typing import Annotated

import typer
from rich.console import Console
from rich.filesize import decimal as format_bytes
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn
from rich.table import Table

from peermoe.cli.progress import LinePrinter, create_temporary_directory, describe_cluster
from peermoe.config import RoundConfig
from peermoe.data.generate import LABELS, SCENARIOS, GeneratedClinic, generate_clinics, write_data_directory
from peermoe.model.builtin import create_spec, score_local_only
from peermoe.protocol.reports import Status
from peermoe.testing.cluster.launcher import run_cluster
from peermoe.testing.cluster.manifest import Manifest
from peermoe.testing.cluster.options import ClusterOptions, list_clinics
from peermoe.testing.cluster.report import Report, RoundReport, compute_summary


class _LiveProgress(LinePrinter):
    def __init__(self, console: Console, round_count: int) -> None:
        self._console = console
        columns = (TextColumn("rounds"), BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
        # Without auto_refresh, Rich starts no thread.
        self.progress = Progress(
            *columns, TextColumn("{task.description}"), console=console, auto_refresh=False, transient=True
        )
        self._task = self.progress.add_task("", total=round_count)

    def show_ready(self, manifest: Manifest, report: Report) -> None:
        self._console.print(describe_cluster(manifest, report))
        self.progress.start()

    def show_status(self, status: Status) -> None:
        saved = (
            f"{status.saved_contribution_count}/{status.expected_contribution_count} updates saved on peers"
        )
        self.progress.update(self._task, description=f"{status.phase}: {saved}", refresh=True)

    def show_round(self, round_report: RoundReport, report: Report) -> None:
        self.progress.advance(self._task)
        accuracy = "not scored" if round_report.accuracy is None else f"{round_report.accuracy:.1%}"
        self._console.print(
            f"round {round_report.round:>2}  accuracy [bold]{accuracy}[/]  "
            f"{round_report.round_time_p99_s:.2f} s  peers {format_bytes(round_report.peer_bytes)}  "
            f"server {format_bytes(round_report.server_bytes)}"
        )


def _make_half_outbound_only(clinics: Sequence[GeneratedClinic]) -> list[GeneratedClinic]:
    ranking = sorted(clinics, key=lambda clinic: -clinic.link.uplink_mbps)
    return [
        replace(clinic, link=replace(clinic.link, inbound=rank < len(clinics) // 2))
        for rank, clinic in enumerate(ranking)
    ]


def _score_local_only(clinic: GeneratedClinic) -> float:
    train_indices = list(map(LABELS.index, clinic.train_labels))
    test_indices = list(map(LABELS.index, clinic.test_labels))
    return score_local_only(
        create_spec(LABELS), clinic.train_texts, train_indices, clinic.test_texts, test_indices
    )


def _print_summary(console: Console, clinics: Sequence[GeneratedClinic], report: Report) -> None:
    federated = {
        name: clinic.accuracy
        for result in report.round_results or []
        for name, clinic in result.clinics.items()
        if clinic.accuracy is not None
    }
    if not federated:
        console.print("Stopped before the first scored round.")
        return
    scored = sorted(
        (item for item in clinics if item.name in federated), key=lambda item: len(item.train_texts)
    )
    local_only = {clinic.name: _score_local_only(clinic) for clinic in scored}
    table = Table(
        "Accuracy on held-out notes", "Local-only", "peermoe", "Gain", box=None, padding=(0, 2, 0, 0)
    )
    groups = {
        f"All {len(scored)} clinics": scored,
        "The smallest quarter": scored[: max(1, len(scored) // 4)],
    }
    for title, group in groups.items():
        before, after = (
            statistics.fmean(scores[item.name] for item in group) for scores in (local_only, federated)
        )
        table.add_row(title, f"{before:.1%}", f"{after:.1%}", f"{100 * (after - before):+.1f} points")
    summary = compute_summary(report)
    improved_count = sum(federated[name] > accuracy for name, accuracy in local_only.items())
    console.print()
    console.print(table)
    console.print(
        f"\n{improved_count} of {len(scored)} clinics beat their local-only model. No note left its clinic.\n"
        f"Round time p99: median {summary.median_p99_s:.2f} s, worst {summary.worst_p99_s:.2f} s.\n"
        f"Server bytes: median {summary.median_server_share:.2%}, worst {summary.worst_server_share:.2%} "
        f"of a full-model exchange ({format_bytes(report.full_model_exchange_bytes)} a round)."
    )


def run_demo(
    clinics: Annotated[int, typer.Option(min=6, help="The number of clinic processes.")] = 24,
    rounds: Annotated[int, typer.Option(min=1, help="The number of rounds.")] = 16,
    scenario: Annotated[str, typer.Option(help=f"One of: {', '.join(SCENARIOS)}.")] = "skew",
    seed: Annotated[int, typer.Option(min=0, help="For the generated notes.")] = 0,
) -> None:
    """Train a real local cluster on generated notes, print the results and clean up."""
    console = Console(highlight=False, soft_wrap=True)
    generated = _make_half_outbound_only(generate_clinics(scenario, clinics, seed))
    note_count = sum(len(clinic.train_texts) for clinic in generated)
    console.print(f"Generated {note_count:,} synthetic triage notes for {clinics} clinics.")
    observer = _LiveProgress(console, rounds)
    with create_temporary_directory(None) as directory:
        write_data_directory(generated, directory / "data")
        options = ClusterOptions(
            state_directory=directory / "state",
            clinics=list_clinics(directory / "data", require_links=True),
            rounds=RoundConfig(interval_s=0, limit=rounds),
            fail_on_node_exit=True,
            report_details=True,
        )
        try:
            report = run_cluster(options, observer)
        finally:
            observer.progress.stop()
    _print_summary(console, generated, report)
