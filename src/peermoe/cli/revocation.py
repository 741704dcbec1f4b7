"""`peermoe revoke`: withdraw a name's unused invitations, and revoke its keys."""

import time
from collections.abc import Collection
from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli.node_api import (
    ClusterOption,
    ConfigOption,
    NodeApi,
    find_coordinator,
    load_coordinator_config,
)
from peermoe.durations import POLL_S
from peermoe.enrolment.cutoffs import CutoffStore
from peermoe.enrolment.withdrawal import commit_withdrawal
from peermoe.errors import RefusalError


def _withdraw_invitations(config: Path | None, names: Collection[str]) -> dict[str, int]:
    """Return the new cutoff of each of `names` that was ever invited."""
    if config is None or (enrolment := load_coordinator_config(config).enrolment) is None:
        return {}
    store = CutoffStore(enrolment)
    invited_names = sorted(store.read_cutoffs().keys() & names)
    return dict.fromkeys(invited_names, store.withdraw_invitations(invited_names))


def _commit_withdrawal(config: Path | None, names: Collection[str]) -> list[str]:
    """Return those of `names` that were ever invited."""
    if config is None or (coordinator := load_coordinator_config(config)).enrolment is None:
        return []
    reply = commit_withdrawal(coordinator.enrolment, coordinator.credentials, names, is_revocation=True)
    CutoffStore(coordinator.enrolment).merge_cutoffs(dict.fromkeys(reply.invited_names, reply.cutoff_ms))
    return reply.invited_names


def _revoke_keys(api: NodeApi, names: list[str], options: dict[str, bool]) -> list[str]:
    """Return those of `names` that had no key. One that waits or is refused delays no other."""
    keyless_names, waiting_names, remaining_names = [], set(), list(names)
    refusals = []
    while remaining_names:
        name = remaining_names.pop(0)
        if name in waiting_names:
            time.sleep(POLL_S)
        try:
            body = {"name": name, "other_names": remaining_names.copy(), "wait_s": 0, **options}
            answer = api.request_json("POST", "/v1/revocations", body)
        except RefusalError as error:
            if error.code == "unknown_node":
                keyless_names.append(name)
            elif error.code == "peers_unreachable":
                if name not in waiting_names:
                    typer.echo(f"Waiting: {error}.", err=True)
                waiting_names.add(name)
                remaining_names.append(name)
            else:
                refusals.append(error)
        else:
            count = len(answer["retired_contributions"])
            typer.echo(f"Revoked the {answer['role']} {name}; {count} unmerged contributions were retired.")
    if refusals:
        raise refusals[0]
    return keyless_names


def revoke_nodes(
    names: Annotated[list[str], typer.Argument(help="Names of clinics or witnesses.")],
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    keeps_contributions: Annotated[
        bool, typer.Option("--keep-contributions", help="Still merge their saved contributions.")
    ] = False,
    discards_copies: Annotated[
        bool, typer.Option("--discard-copies", help="Give up what no other clinic has verified.")
    ] = False,
) -> None:
    """Refuse these nodes' keys and unused invitations permanently, and rebuild their replicas."""
    api = find_coordinator(config, cluster)
    try:
        api.send_request("GET", "/v1/status")
    except RefusalError as error:
        if withdrawn_names := ", ".join(_withdraw_invitations(config, names)):
            typer.echo(f"Withdrew the unused invitations of {withdrawn_names}, on this machine only for now.")
        raise RefusalError(error.code, f"no key was revoked: {error}") from error
    # A witness's revocation can be refused, which must not keep a clinic's key valid.
    names = sorted(dict.fromkeys(names), key=lambda name: name.startswith("witness-"))
    try:
        # The tokens go first, so that none enrols a key after the revocation.
        invited_names = _commit_withdrawal(config, names)
    finally:
        # A full disk on this machine must not keep a stolen key valid.
        options = {"keep_contributions": keeps_contributions, "discard_copies": discards_copies}
        keyless_names = _revoke_keys(api, names, options)
    if invited_names:
        typer.echo(f"Withdrew the unused invitations of {', '.join(invited_names)}.")
    if unknown_names := ", ".join(repr(name) for name in keyless_names if name not in invited_names):
        raise RefusalError(
            "unknown_node", f"no clinic or witness named {unknown_names} has an unrevoked key or was invited"
        )
