"""`peermoe rotate-key`: replace a running node's key."""

from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli.node_api import ReasonOption, create_api, get_login_name, load_node_config
from peermoe.enrolment.client import REPLY_TIMEOUT_S
from peermoe.errors import InputError


def rotate_key(
    config: Annotated[Path, typer.Option(help="The configuration of a running clinic or storage peer.")],
    reason: ReasonOption = "",
) -> None:
    """Give a running clinic and its witness new keys, and revoke the old ones. Both keep their state."""
    if (api := create_api(load_node_config(config))).is_coordinator:
        raise InputError(
            f"{config} configures a coordinator, whose key cannot be rotated: its standbys share it, and "
            "ca.key beside it can certify any other"
        )
    body = {"user": get_login_name(), "reason": " ".join(reason.split())}
    for name, key in api.request_json("POST", "/v1/key-rotations", body, 4 * REPLY_TIMEOUT_S)["keys"].items():
        typer.echo(f"{name} has the key {key}, and its earlier keys are revoked.")
    typer.echo("Back up this node's directory again.")
