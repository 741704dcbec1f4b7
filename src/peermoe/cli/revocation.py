"""`peermoe revoke`: withdraw a name's unused invitations, and revoke its keys."""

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


def _revoke_keys(api: NodeApi, name: str, keeps_contributions: bool) -> bool:
    """Return whether `name` had a key."""
    try:
        answer = api.request_json(
            "POST", "/v1/revocations", {"name": name, "keep_contributions": keeps_contributions}
        )
    except RefusalError as error:
        if error.code != "unknown_node":
            raise
        return False
    retired_count = len(answer["retired_contributions"])
    typer.echo(f"Revoked the {answer['role']} {name}; {retired_count} unmerged contributions were retired.")
    return True


def revoke_nodes(
    names: Annotated[list[str], typer.Argument(help="Names of clinics or witnesses.")],
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    keeps_contributions: Annotated[
        bool, typer.Option("--keep-contributions", help="Still merge their saved contributions.")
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
        keyless_names = [name for name in names if not _revoke_keys(api, name, keeps_contributions)]
    if invited_names:
        typer.echo(f"Withdrew the unused invitations of {', '.join(invited_names)}.")
    if unknown_names := ", ".join(repr(name) for name in keyless_names if name not in invited_names):
        raise RefusalError(
            "unknown_node", f"no clinic or witness named {unknown_names} has an unrevoked key or was invited"
        )
