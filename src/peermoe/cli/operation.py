"""`peermoe status` and `leave`: operate a running network."""

import time
from collections import Counter
from typing import Annotated, Any, Final

import msgspec
import typer
from rich.filesize import decimal as format_bytes

from peermoe.blobs.codec import LOW_RANK
from peermoe.cli.approval import format_served_releases
from peermoe.cli.node_api import (
    ClinicOption,
    ClusterOption,
    ConfigOption,
    NodeApi,
    ReasonOption,
    find_clinic,
    find_coordinator,
    find_node,
)
from peermoe.errors import RefusalError
from peermoe.protocol.reports import ClinicView, FleetView, Status

_MAX_LISTED_COUNT: Final = 20
# Above the nodes' own limits for moving replicas.
_TRANSFER_TIMEOUT_S: Final = 900.0


def _make_printable(text: str) -> str:
    """A clinic words its own problems, and must not control the operator's terminal."""
    return "".join(character if character.isprintable() else " " for character in text)


def _describe_clinic(clinic: ClinicView) -> str:
    absence = "" if clinic.absent_s is None else f" for {clinic.absent_s:.0f} s"
    facts = [
        f"{clinic.state}{absence}",
        clinic.version_mismatch,
        clinic.export_problem and f"export problem: {clinic.export_problem}",
        ", ".join(f"column {name!r} is incompatible" for name in clinic.incompatible_columns),
        clinic.last_problem and f"round {clinic.last_problem_round}: {clinic.last_problem}",
    ]
    return _make_printable(f"  {clinic.name}: {'; '.join(filter(None, facts))}")


def describe_masking(is_masked: bool, encoding: str) -> str:
    if is_masked:
        return "Masking: on for trainers' expert updates; holders can read API deltas"
    cause = "--no-masking" if encoding == LOW_RANK else f"--encoding {encoding}"
    return f"Masking: off ({cause}); holders can read every expert update"


def format_fleet(status: Status, fleet: FleetView, *, list_all: bool) -> str:
    age = (
        "" if status.round_opened_at is None else f", opened {time.time() - status.round_opened_at:.0f} s ago"
    )
    catching_up = ", ".join(status.catching_up_witnesses)
    lines = [
        *([f"ALARM: {fleet.alarm}"] if fleet.alarm else []),
        *(f"WARNING: {warning}" for warning in fleet.warnings),
        f"Round {status.round}: {status.phase}{age}" + (f" ({status.detail})" if status.detail else ""),
        f"Ledger: epoch {status.epoch}, {status.sequence:,} records, "
        f"{len(status.connected_witnesses)} of {status.witness_count} witnesses connected "
        f"({', '.join(status.connected_witnesses)})"
        + (f"; still copying the ledger: {catching_up}" if catching_up else ""),
        f"Clinics: {status.live_clinic_count} of {status.clinic_count} live, "
        f"{status.live_inbound_count} inbound"
        + (f"; {status.storage_peer_count} are storage peers" if status.storage_peer_count else ""),
        f"Contributions: {status.saved_contribution_count} of {status.expected_contribution_count} saved in "
        f"this round, {status.unmerged_contribution_count} unmerged",
        describe_masking(status.is_masked, status.encoding),
        *(
            [
                f"Differential privacy: epsilon {status.privacy_epsilon_spent:.3g} of "
                f"{status.privacy_epsilon:g} is spent"
            ]
            if status.privacy_epsilon
            else []
        ),
        f"Under-replicated blobs: {status.under_replicated_count}",
        f"Server bytes since the start: {format_bytes(status.server_bytes)}; the allowance is "
        f"{format_bytes(status.allowance_bytes)} a round",
    ]
    if not status.is_confirmed:
        lines.append("The witnesses have not confirmed this status, so it may be stale.")
    if fleet.lineages:
        oldest_round = max(lineage.oldest_retained_round for lineage in fleet.lineages)
        lines.append(f"Lineages: {len(fleet.lineages)}; rollback reaches back to round {oldest_round}")
    if versions := Counter(filter(None, (clinic.software_version for clinic in fleet.clinics))):
        counts = ", ".join(f"{version} on {count}" for version, count in sorted(versions.items()))
        lines.append(_make_printable(f"Clinics' software: {counts}"))
    lines += format_served_releases(fleet.clinics, list_all)
    if fleet.problem_counts:
        counts = ", ".join(f"{code} {count}" for code, count in sorted(fleet.problem_counts.items()))
        lines.append(_make_printable(f"Refusals and failures so far: {counts}"))
    listed = [
        clinic
        for clinic in fleet.clinics
        if list_all or clinic.drop_past_problem(status.round).needs_attention
    ]
    shown = listed if list_all else listed[:_MAX_LISTED_COUNT]
    if listed:
        lines += [
            "All clinics:" if list_all else "Absent clinics and problems:",
            *map(_describe_clinic, shown),
        ]
    if len(shown) < len(listed):
        lines.append(f"  and {len(listed) - len(shown)} more; list them with --all")
    return "\n".join(lines)


def _print_fields(fields: dict[str, Any]) -> None:
    for name, value in fields.items():
        text = ", ".join(map(str, value)) if isinstance(value, list) else str(value)
        typer.echo(_make_printable(f"{name.replace('_', ' ')}: {text or 'none'}"))


def show_status(
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    clinic: ClinicOption = None,
    list_all: Annotated[bool, typer.Option("--all", help="List every clinic.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the API's answers.")] = False,
) -> None:
    """Show the round, the ledger and each absent clinic; or one clinic's own state."""
    api = find_node(config, cluster, clinic)
    try:
        _print_status(api, "", list_all, as_json)
    except RefusalError as error:
        if error.code == "ledger_unavailable" and not as_json:
            # The absent clinics and witnesses explain the outage.
            _print_status(api, "?confirm=false", list_all, as_json)
        raise


def _print_status(api: NodeApi, query: str, list_all: bool, as_json: bool) -> None:
    answers = {"status": api.request_json("GET", f"/v1/status{query}")}
    if api.is_coordinator:
        answers["fleet"] = api.request_json("GET", f"/v1/fleet{query}")
    if as_json:
        typer.echo(msgspec.json.format(msgspec.json.encode(answers)))
    elif api.is_coordinator:
        status, fleet = (
            msgspec.convert(answers["status"], Status),
            msgspec.convert(answers["fleet"], FleetView),
        )
        typer.echo(format_fleet(status, fleet, list_all=list_all))
    else:
        _print_fields(answers["status"])


def leave_network(
    config: ConfigOption = None, cluster: ClusterOption = None, clinic: ClinicOption = None
) -> None:
    """Move this clinic's replicas to its peers, then revoke its key."""
    api, answer = find_clinic(config, cluster, clinic), None
    while answer is None:
        try:
            answer = api.request_json("POST", "/v1/leave", {}, _TRANSFER_TIMEOUT_S)
        except RefusalError as error:
            # The clinic's timeout for one request can be shorter than the wait for the next round.
            if error.code != "peers_unreachable":
                raise
            typer.echo(f"Waiting, because {error}.", err=True)
    if answer["hosts_witness"]:
        typer.echo(
            "The clinic has left the network, but this machine still hosts a witness of the ledger. Keep its "
            "service running and its directory intact until the operator has moved the witness elsewhere."
        )
    else:
        typer.echo("The clinic has left the network. Stop its service, and delete its directory.")


def accept_loss(
    config: ConfigOption = None, cluster: ClusterOption = None, reason: ReasonOption = ""
) -> None:
    """Continue without committed ledger records that no witness has any more. `status` names them."""
    answer = find_coordinator(config, cluster, reason).request_json("POST", "/v1/accept-loss", {})
    typer.echo(f"Accepted that {answer['loss']}. Repeat those revocations and promotions.")
