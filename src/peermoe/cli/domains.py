"""`peermoe domain`: set the failure domain of enrolled nodes."""

from typing import Annotated

import typer

from peermoe.cli.node_api import ClusterOption, ConfigOption, ReasonOption, find_coordinator
from peermoe.config import parse_domain

app = typer.Typer(help="Set the failure domains of enrolled nodes.", no_args_is_help=True)

NamesArgument = Annotated[list[str], typer.Argument(help="Names of clinics or storage peers.")]


@app.command("set")
def set_domain(
    domain: Annotated[str, typer.Argument(help="Such as a region.")],
    names: NamesArgument,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
) -> None:
    """Put these nodes into DOMAIN, whatever their own configuration declares. No restart is needed."""
    body = {"clinics": names, "domain": parse_domain(domain)}
    record = find_coordinator(config, cluster, reason).request_json("POST", "/v1/domains", body)
    typer.echo(f"Put {', '.join(record['clinics'])} into the domain {record['domain']}.")


@app.command("reset")
def reset_domain(
    names: NamesArgument,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
) -> None:
    """Return these nodes to the domain in their own configuration."""
    body = {"clinics": names, "domain": None}
    record = find_coordinator(config, cluster, reason).request_json("POST", "/v1/domains", body)
    typer.echo(f"The configuration decides the domain of {', '.join(record['clinics'])} again.")
