"""`peermoe revoke`: withdraw a name's unused invitations, and revoke its keys."""

import time
from typing import Annotated

import typer

from peermoe.cli.node_api import (
    ClusterOption,
    ConfigOption,
    NodeApi,
    ReasonOption,
    find_coordinator,
    load_coordinator_config,
)
from peermoe.durations import POLL_S
from peermoe.enrolment.messages import InvitationRequest
from peermoe.enrolment.offline_store import OfflineStore
from peermoe.enrolment.operator_client import commit_invitations
from peermoe.errors import RefusalError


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
    reason: ReasonOption = "",
    keeps_contributions: Annotated[
        bool, typer.Option("--keep-contributions", help="Still merge their saved contributions.")
    ] = False,
    discards_copies: Annotated[
        bool, typer.Option("--discard-copies", help="Give up what no other clinic has verified.")
    ] = False,
) -> None:
    """Refuse these nodes' keys and unused invitations permanently, and rebuild their replicas."""
    api, coordinator = (
        find_coordinator(config, cluster, reason),
        load_coordinator_config(config) if config else None,
    )
    try:
        api.send_request("GET", "/v1/status")
    except RefusalError as error:
        if coordinator and coordinator.enrolment:
            OfflineStore(coordinator.state_directory, coordinator.enrolment.ca_key_file).add_revocation(names)
            typer.echo(
                f"Withdrew the unused invitations of {', '.join(names)}, on this machine only for now."
            )
        raise RefusalError(error.code, f"no key was revoked: {error}") from error
    # A witness's revocation can be refused, which must not keep a clinic's key valid.
    names = sorted(dict.fromkeys(names), key=lambda name: name.startswith("witness-"))
    invited_names: list[str] = []
    try:
        if coordinator and coordinator.enrolment:
            # The tokens go first, so that none enrols a key after the revocation.
            request = InvitationRequest(revoked_names=tuple(names))
            reply = commit_invitations(coordinator.enrolment, coordinator.credentials, request)
            invited_names = reply.invited_names
    finally:
        # A closed enrolment port must not keep a stolen key valid.
        options = {"keep_contributions": keeps_contributions, "discard_copies": discards_copies}
        keyless_names = _revoke_keys(api, names, options)
    if withdrawn_names := ", ".join(name for name in invited_names if name in keyless_names):
        typer.echo(f"Withdrew the unused invitations of {withdrawn_names}.")
    if unknown_names := ", ".join(repr(name) for name in keyless_names if name not in invited_names):
        raise RefusalError(
            "unknown_node", f"no clinic or witness named {unknown_names} has an unrevoked key or was invited"
        )
