"""The three steps of a run: `provision` once, `host` on every machine, then `collect`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.multi_machine.collect import build_report, describe_hosts, describe_timeline
from benchmarks.multi_machine.host import run_host
from benchmarks.multi_machine.plan import load_plan
from benchmarks.multi_machine.provision import place_nodes, write_bundle
from peermoe.cli import options
from peermoe.cli.benchmark import create_clinics, format_summary
from peermoe.cli.progress import LinePrinter
from peermoe.config import RoundConfig
from peermoe.errors import InputError
from peermoe.model.registry import SYNTHETIC_MODEL
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.options import ClusterOptions

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

BundleOption = Annotated[Path, typer.Option(resolve_path=True, help="The directory that `provision` writes.")]


@app.command("provision")
def provision_bundle(
    bundle: BundleOption,
    coordinator_host: Annotated[str, typer.Option(help="The coordinator's host name or IP address.")],
    clinic_hosts: Annotated[str, typer.Option(help="The clinics' hosts, comma-separated.")],
    clinics: Annotated[int, typer.Option(min=3, help="The number of clinics on all hosts.")] = 1000,
    first_port: Annotated[int, typer.Option(min=1024, help="Each node takes 3 ports from here.")] = 12000,
    model: Annotated[str, typer.Option(help="Any other model trains on generated notes.")] = SYNTHETIC_MODEL,
    expert_size: options.ExpertSizeOption = None,
    encoding: options.EncodingOption = None,
    link_profile: Annotated[str, typer.Option(help="reference or firewalled.")] = "reference",
    shape_links: options.ShapeLinksOption = False,
    latency_ms: options.LatencyOption = "0:0",
    paused_fraction: options.PausedFractionOption = 0,
    round_interval: options.RoundIntervalOption = 0,
    checked_uplink_mbps: Annotated[
        float, typer.Option(help="The checker's cluster.json omits clinics with a lower uplink rate.")
    ] = 0,
    seed: options.SeedOption = None,
) -> None:
    """Write every node's credentials and configuration. Copy the bundle to all hosts afterwards."""
    if bundle.exists():
        raise InputError(f"--bundle {bundle} exists; expected a new directory")
    cluster_options = ClusterOptions(
        state_directory=bundle,
        clinics=create_clinics(model, clinics, link_profile, seed or 0, bundle / "data"),
        model_overrides=options.parse_model_overrides(model, None, None, expert_size, encoding, seed),
        rounds=RoundConfig(interval_s=round_interval),
        shape_links=shape_links,
        round_trip_range_ms=options.parse_latency_range(latency_ms),
        paused_fraction=paused_fraction,
    )
    hosts = [host.strip() for host in clinic_hosts.split(",")]
    placements = place_nodes(cluster_options.clinics, coordinator_host, hosts, first_port)
    write_bundle(cluster_options, placements, checked_uplink_mbps)


@app.command("host")
def start_host(
    bundle: BundleOption,
    host: Annotated[str, typer.Option(help="This machine, as named to `provision`.")],
    state: Annotated[Path, typer.Option(resolve_path=True, help="For the state of this host's nodes.")],
    output: Annotated[Path, typer.Option(resolve_path=True, help="For logs and records.")],
) -> None:
    """Run this host's nodes until SIGINT or SIGTERM. Their APIs are exposed on the host's address."""
    run_host(bundle, host, state, output)


@app.command("collect")
def collect_report(
    bundle: BundleOption,
    outputs: Annotated[Path, typer.Option(help="A directory with a copy of every host's output.")],
    report: options.ReportOption = None,
) -> None:
    """Print the round times and where they went."""
    plan = load_plan(bundle)
    result = build_report(plan, outputs)
    if report:
        replace_file(report, msgspec.json.encode(result), 0o644)
    for round_report in result.rounds:
        LinePrinter().show_round(round_report, result)
    typer.echo("\n".join([*describe_timeline(plan, result), *describe_hosts(result), format_summary(result)]))
