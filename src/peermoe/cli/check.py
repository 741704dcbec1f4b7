"""`peermoe check`: record a history on a running cluster and check it against the promises."""

import asyncio
import dataclasses
import json
import secrets
import signal
import tempfile
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from peermoe.errors import InputError
from peermoe.testing.checker.client import read_cluster
from peermoe.testing.checker.history import read_history
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules import check_history
from peermoe.testing.checker.session import RecordingOptions, record_history

EXAMPLES_PER_RULE = 3


def print_report(report: Report) -> None:
    for name, count in sorted(report.counts.items()):
        typer.echo(f"{count:>15,}  {name}")
    for rule, count in Counter(violation.rule for violation in report.violations).items():
        typer.echo(f"\nVIOLATION {rule} ({count:,} times)")
        for violation in [item for item in report.violations if item.rule == rule][:EXAMPLES_PER_RULE]:
            typer.echo(f"  {violation.message}")
    typer.echo(f"\n{len(report.violations):,} violations")


def check_promises(
    cluster: Annotated[Path | None, typer.Option(help="The cluster.json of a running cluster.")] = None,
    history: Annotated[
        Path | None, typer.Option(help="Keep the history here. Without --cluster, check this history again.")
    ] = None,
    duration: Annotated[float, typer.Option(min=0, help="Seconds of load; SIGUSR1 ends it early.")] = 60,
    disposable: Annotated[
        bool, typer.Option("--disposable", help="Submit tracers. They permanently damage the model.")
    ] = False,
    count_bytes: Annotated[
        bool, typer.Option("--count-bytes", help="Count server bytes with nftables, as root on its machine.")
    ] = False,
    settle_timeout: Annotated[float, typer.Option(min=1, help="Seconds allowed for each final wait.")] = 120,
    readers: Annotated[int, typer.Option(min=1, help="Concurrent reading clients.")] = 8,
    contributors: Annotated[int, typer.Option(min=1, help="Concurrent clients that submit tracers.")] = 8,
    traced_experts: Annotated[int, typer.Option(min=1, help="Experts whose weights are followed.")] = 4,
    seed: Annotated[int | None, typer.Option(help="Seeds the clients.", show_default="random")] = None,
    report: Annotated[Path | None, typer.Option(help="Also write the result here, as JSON.")] = None,
) -> None:
    """Record what concurrent clients send and receive, and check it. Exit 1 on a violation."""
    if cluster is None and history is None:
        raise InputError("Pass --cluster to record a history, or --history to check a recorded one")
    if report and not report.parent.is_dir():
        raise InputError(f"The directory of --report {report} does not exist")
    with tempfile.TemporaryDirectory() as directory:
        history_path = history or Path(directory, "history.jsonl")
        if cluster:
            options = RecordingOptions(
                duration_s=duration,
                settle_timeout_s=settle_timeout,
                reader_count=readers,
                contributor_count=contributors if disposable else 0,
                traced_expert_count=traced_experts,
                is_counting_bytes=count_bytes,
                seed=secrets.randbits(32) if seed is None else seed,
            )
            # The default action of SIGTERM would leave the nftables table and the temporary history behind.
            signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
            asyncio.run(record_history(read_cluster(cluster), history_path, options))
        result = check_history(read_history(history_path))
    print_report(result)
    if report:
        violations = [dataclasses.asdict(violation) for violation in result.violations]
        report.write_text(json.dumps({"violations": violations, "counts": result.counts}, indent=1))
    if result.violations:
        raise typer.Exit(1)
