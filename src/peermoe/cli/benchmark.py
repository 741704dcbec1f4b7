"""`peermoe benchmark`: round time on a disposable local cluster."""

from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli import options
from peermoe.cli.conditions import Conditions
from peermoe.cli.option_groups import expand_option_groups
from peermoe.cli.progress import LinePrinter, create_temporary_directory
from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.data.links import LINK_PROFILES, assign_links
from peermoe.errors import InputError
from peermoe.model.registry import SYNTHETIC_MODEL
from peermoe.testing.cluster.launcher import run_cluster
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions, list_clinics
from peermoe.testing.cluster.report import Report, compute_summary

app = typer.Typer(help="Measure the system on this machine.", no_args_is_help=True)


def format_summary(report: Report) -> str:
    summary = compute_summary(report)
    ratio = (
        "none (links not shaped)"
        if summary.median_bound_ratio is None
        else f"{summary.median_bound_ratio:.2f}"
    )
    return (
        f"links: {report.links}\n"
        f"start-up: {report.startup_s:.1f} s\n"
        f"memory per clinic: mean PSS {(report.mean_pss_bytes or 0) / 1e6:.1f} MB, "
        f"peak RSS {(report.peak_rss_bytes or 0) / 1e6:.1f} MB\n"
        f"server share: median {summary.median_server_share:.3%}, worst {summary.worst_server_share:.3%}\n"
        f"inclusion: mean {summary.mean_inclusion_rate:.2%}, worst {summary.worst_inclusion_rate:.2%}\n"
        f"ratio to bound: {ratio}\n"
        f"round time p99: median {summary.median_p99_s:.3f} s, worst {summary.worst_p99_s:.3f} s"
    )


def create_clinics(
    model: str, clinic_count: int, link_profile: str, seed: int, data_directory: Path
) -> list[ClinicInput]:
    if model == SYNTHETIC_MODEL:
        links = assign_links(link_profile, clinic_count, seed)
        return [ClinicInput(f"clinic-{index:04d}", link) for index, link in enumerate(links)]
    write_data_directory(generate_clinics("skew", clinic_count, seed, link_profile), data_directory)
    return list_clinics(data_directory, require_links=True)


@app.command("round")
@expand_option_groups
def measure_rounds(
    *,
    clinics: Annotated[int, typer.Option(min=3, help="The number of clinic processes.")] = 200,
    rounds: Annotated[int, typer.Option(min=1, help="The number of rounds.")] = 10,
    expert_size: options.ExpertSizeOption = None,
    link_profile: Annotated[str, typer.Option(help=f"One of: {', '.join(LINK_PROFILES)}.")] = "reference",
    conditions: Conditions,
    model: Annotated[str, typer.Option(help="Any other model trains on generated notes.")] = SYNTHETIC_MODEL,
    model_options: options.ModelOptionsOption = None,
    encoding: options.EncodingOption = None,
    masking: options.MaskingOption = None,
    round_deadline: options.RoundDeadlineOption = None,
    matching: options.MatchingOption = None,
    seed: options.SeedOption = None,
    report: options.ReportOption = None,
    report_details: options.ReportDetailsOption = False,
    state_parent: Annotated[Path | None, typer.Option(help="Where the temporary state is created.")] = None,
) -> None:
    """Run rounds back to back, and print the round time p99."""
    with create_temporary_directory(state_parent) as directory:
        cluster_options = ClusterOptions(
            state_directory=directory / "state",
            clinics=create_clinics(model, clinics, link_profile, seed or 0, directory / "data"),
            model_overrides=options.parse_model_overrides(
                model, model_options, None, expert_size, encoding, seed, masking=masking
            ),
            rounds=options.create_round_config(rounds, 0, round_deadline, matching),
            fail_on_node_exit=True,
            report_file=report,
            report_details=report_details,
        )
        result = run_cluster(conditions.configure_cluster(cluster_options), LinePrinter())
    if not result.rounds:
        raise InputError("the benchmark was stopped before its first round ended")
    typer.echo(f"{len(result.rounds)} of {rounds} rounds, {clinics} clinics, encoding {result.encoding}")
    typer.echo(format_summary(result))
