"""`peermoe revoke`: withdraw a name's unused invitations, and revoke its keys."""

import time
from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Final

import typer

from peermoe.cli.node_api import (
    ClusterOption,
    ConfigOption,
    NodeApi,
    find_coordinator,
    load_coordinator_config,
)
from peermoe.enrolment.cutoffs import CutoffStore, select_later_cutoffs
from peermoe.errors import RefusalError

_COMMIT_TIMEOUT_S: Final = 30.0
_COMMIT_POLL_S: Final = 0.2


def _withdraw_invitations(config: Path | None, names: Collection[str]) -> dict[str, int]:
    """Return the new cutoff of each of `names` that was ever invited."""
    if config is None or (enrolment := load_coordinator_config(config).enrolment) is None:
        return {}
    store = CutoffStore(enrolment)
    invited_names = sorted(store.read_cutoffs().keys() & names)
    return dict.fromkeys(invited_names, store.withdraw_invitations(invited_names))


def _wait_for_commit(api: NodeApi, sequence: int, cutoffs_ms: dict[str, int]) -> None:
    """A standby refuses the tokens only once a record after `sequence` has `cutoffs_ms`."""
    deadline = time.monotonic() + _COMMIT_TIMEOUT_S
    while cutoffs_ms:
        if time.monotonic() > deadline:
            message = f"the ledger did not record the withdrawal in {_COMMIT_TIMEOUT_S:.0f} s; revoke again"
            raise RefusalError("ledger_unavailable", message)
        records = api.request_json("GET", f"/v1/ledger?after={sequence}")["records"]
        for record in records:
            sequence = record["sequence"]
            cutoffs_ms = select_later_cutoffs(cutoffs_ms, record.get("cutoffs_ms", {}))
        if not records:
            time.sleep(_COMMIT_POLL_S)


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
        sequence = api.request_json("GET", "/v1/status")["sequence"]
    except RefusalError as error:
        if withdrawn_names := ", ".join(_withdraw_invitations(config, names)):
            typer.echo(f"Withdrew the unused invitations of {withdrawn_names}, on this machine only for now.")
        raise RefusalError(error.code, f"no key was revoked: {error}") from error
    try:
        # The tokens go first, so that none enrols a key after the revocation.
        cutoffs_ms = _withdraw_invitations(config, names)
    finally:
        # A full disk on this machine must not keep a stolen key valid.
        keyless_names = [
            name for name in dict.fromkeys(names) if not _revoke_keys(api, name, keeps_contributions)
        ]
    if cutoffs_ms:
        _wait_for_commit(api, sequence, cutoffs_ms)
        typer.echo(f"Withdrew the unused invitations of {', '.join(cutoffs_ms)}.")
    if unknown_names := ", ".join(repr(name) for name in keyless_names if name not in cutoffs_ms):
        raise RefusalError(
            "unknown_node", f"no clinic or witness named {unknown_names} has an unrevoked key or was invited"
        )
