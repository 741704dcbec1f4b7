"""`peermoe round`: open a round before its interval has passed."""

import time

import typer

from peermoe.cli.node_api import ClusterOption, ConfigOption, ReasonOption, find_coordinator
from peermoe.durations import POLL_S

app = typer.Typer(help="Control the training rounds.", no_args_is_help=True)


@app.command("open")
def open_round(config: ConfigOption = None, cluster: ClusterOption = None, reason: ReasonOption = "") -> None:
    """Open the next round now, whatever the interval. An open round closes first."""
    api = find_coordinator(config, cluster, reason)
    number, last_cause = api.request_json("POST", "/v1/rounds")["round"], ""
    while not api.request_json("POST", f"/v1/rounds?round={number}")["has_opened"]:
        status = api.request_json("GET", "/v1/status?confirm=false")
        cause = status["detail"] if status["phase"] == "waiting" else f"round {number - 1} is still open"
        if status["round"] < number and cause and cause != last_cause:
            typer.echo(f"Waiting: {(last_cause := cause)}.", err=True)
        time.sleep(POLL_S)
        api = find_coordinator(config, cluster, reason)
    typer.echo(f"Round {number} has opened.")
