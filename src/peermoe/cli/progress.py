"""Plain-text progress of a local cluster, and the temporary directory of a disposable one."""

import signal
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import typer
from rich.filesize import decimal as format_bytes

from peermoe.errors import InputError
from peermoe.protocol.reports import Status
from peermoe.testing.cluster.manifest import Manifest
from peermoe.testing.cluster.report import Report, RoundReport


def describe_cluster(manifest: Manifest, report: Report) -> str:
    outbound_count = sum(not clinic.inbound for clinic in manifest.clinics)
    # The token goes to the user's terminal, but never into a redirected log.
    suffix = f"#token={manifest.token}" if sys.stdout.isatty() else " (its token is in cluster.json)"
    return (
        f"Started a coordinator and {len(manifest.clinics)} clinics ({outbound_count} outbound-only) "
        f"in {report.startup_s:.1f} s. Dashboard: {manifest.coordinator.api_url}/{suffix}"
    )


class LinePrinter:
    """Prints one line per round."""

    def show_ready(self, manifest: Manifest, report: Report) -> None:
        typer.echo(describe_cluster(manifest, report))

    def show_status(self, status: Status) -> None:
        """Progress within a round is not printed."""

    def show_round(self, round_report: RoundReport, report: Report) -> None:
        server_share = round_report.server_bytes / report.full_model_exchange_bytes
        parts = [
            f"p50 {round_report.round_time_p50_s:.2f} s",
            f"p99 {round_report.round_time_p99_s:.2f} s",
            round_report.lower_bound_s is not None and f"bound {round_report.lower_bound_s:.2f} s",
            f"inclusion {round_report.inclusion_rate:.1%}",
            f"server {format_bytes(round_report.server_bytes)} ({server_share:.3%})",
            f"peers {format_bytes(round_report.peer_bytes)}",
            round_report.accuracy is not None and f"accuracy {round_report.accuracy:.1%}",
            round_report.faulted_clinic_count > 0 and f"{round_report.faulted_clinic_count} clinics faulted",
            bool(round_report.deferrals) and f"{len(round_report.deferrals)} lineages deferred",
        ]
        typer.echo(f"round {round_report.round}: {', '.join(part for part in parts if part)}")

    def show_warning(self, message: str) -> None:
        typer.echo(f"Warning: {message}", err=True)


@contextmanager
def create_temporary_directory(parent_directory: Path | None) -> Iterator[Path]:
    """The directory is removed after SIGTERM too."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        directory = tempfile.TemporaryDirectory(prefix="peermoe-", dir=parent_directory)
    except OSError as error:
        raise InputError(f"cannot create a directory in {parent_directory}: {error.strerror}") from error
    with directory as name:
        yield Path(name).resolve()
