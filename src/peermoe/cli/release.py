"""`peermoe pause`, `resume`, `release` and `rollback`: control which model the clinics serve."""

import time
from typing import Annotated, Final
from urllib.parse import quote

import msgspec
import typer

from peermoe.cli.node_api import ClusterOption, ConfigOption, ReasonOption, find_coordinator
from peermoe.enrolment.invitation import format_time
from peermoe.errors import InputError, RefusalError
from peermoe.protocol.reports import ReleaseView

# Above the coordinator's own limit for a rollback.
_ROLLBACK_TIMEOUT_S: Final = 900.0
_POLL_S: Final = 0.2


def pause_training(
    config: ConfigOption = None, cluster: ClusterOption = None, reason: ReasonOption = ""
) -> None:
    """Open no further round. Returns once the open one has closed; the model then stays as it is."""
    api = find_coordinator(config, cluster, reason)
    answer = api.request_json("POST", "/v1/pause", {})
    if answer["is_round_open"]:
        typer.echo(f"The pause is recorded. Waiting for round {answer['round']} to close.", err=True)
    while (status := api.request_json("GET", "/v1/status?confirm=false"))["phase"] != "paused":
        if not status["is_paused"]:
            raise RefusalError("resumed", "training was resumed meanwhile")
        time.sleep(_POLL_S)
    typer.echo(f"Training is paused after round {status['round']}. Clinics keep predicting.")


def resume_training(
    config: ConfigOption = None, cluster: ClusterOption = None, reason: ReasonOption = ""
) -> None:
    """Open rounds again after `pause`."""
    answer = find_coordinator(config, cluster, reason).request_json("POST", "/v1/resume", {})
    typer.echo(f"Training continues after round {answer['round']}.")


def manage_releases(
    name: Annotated[str | None, typer.Argument(help="Without a name, list the releases.")] = None,
    is_deletion: Annotated[
        bool, typer.Option("--delete", help="Delete it, and free its disk space.")
    ] = False,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
    as_json: Annotated[bool, typer.Option("--json", help="Print the list as the API answers it.")] = False,
) -> None:
    """Keep the current model under a name, as a rollback target; or list releases and daily checkpoints."""
    if is_deletion and not name:
        raise InputError("--delete needs the name of a release")
    api = find_coordinator(config, cluster, reason)
    if name is None:
        answer = api.request_json("GET", "/v1/releases")
        releases = msgspec.convert(answer["releases"], list[ReleaseView])
        width = max((len(release.name) for release in releases), default=0)
        lines = [
            f"{item.name:{width}}  round {item.round}, {format_time(item.created_at)}"
            + (", promoted" if item.is_promoted else "")
            + (", LOST: a version has no copy left" if item.is_lost else "")
            for item in releases
        ]
        text = "\n".join(lines) or "There is no release or checkpoint yet."
        typer.echo(msgspec.json.format(msgspec.json.encode(answer)) if as_json else text)
    elif is_deletion:
        api.request_json("DELETE", f"/v1/releases/{quote(name, safe='')}")
        typer.echo(f"Deleted release {name}.")
    else:
        answer = api.request_json("POST", "/v1/releases", {"name": name})
        typer.echo(f"Release {name} is the model of round {answer['round']}.")


def roll_back_model(
    round_number: Annotated[
        int | None, typer.Option("--round", min=0, help="Restore the model as this round left it.")
    ] = None,
    release: Annotated[str | None, typer.Option(help="Restore this release or daily checkpoint.")] = None,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
) -> None:
    """Republish an earlier model under new, higher version numbers."""
    if (round_number is None) == (release is None):
        raise InputError("give exactly one of --round and --release")
    body = {"round": round_number, "release": release}
    answer = find_coordinator(config, cluster, reason).request_json(
        "POST", "/v1/rollbacks", body, _ROLLBACK_TIMEOUT_S
    )
    retired_count = sum(len(record["retired_contributions"]) for record in answer["records"])
    subject = f"round {round_number}" if release is None else f"release {release}"
    typer.echo(
        f"Restored the model of {subject}: {len(answer['records'])} lineages have a new version, "
        f"and {retired_count} unmerged contributions were retired."
    )
