"""`peermoe promote` and `evaluate --fleet`: score a release at every clinic, and approve it."""

import time
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated, Final
from urllib.parse import quote

import msgspec
import typer

from peermoe.cli.node_api import ClusterOption, ConfigOption, NodeApi, ReasonOption, find_coordinator
from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.protocol.reports import ClinicView, FleetEvaluation, FleetView, ReleaseScore

_COMPARISON_TIMEOUT_S: Final = 600.0
_POLL_S: Final = 0.5
_MAX_NAMED_COUNT: Final = 10


def format_names(names: Sequence[str], list_all: bool = False) -> str:
    shown = names if list_all else names[:_MAX_NAMED_COUNT]
    return ", ".join(shown) + (f" and {len(names) - len(shown)} more" if len(shown) < len(names) else "")


def format_served_releases(clinics: Sequence[ClinicView], list_all: bool) -> list[str]:
    """Return a line for each group of clinics with the same default model, or none before a promotion."""
    groups = defaultdict(list)
    for clinic in clinics if any(clinic.promoted_release for clinic in clinics) else ():
        if clinic.role == "storage":
            continue
        served = f"release {clinic.served_release} (version {clinic.served_version or 'unknown'})"
        has_release = clinic.served_release == clinic.promoted_release
        if clinic.promoted_release is None:
            state = "Serving the latest model"
        elif has_release and clinic.served_version in (None, clinic.promoted_version):
            state = f"Serving {served}"
        else:
            state = f"Not yet serving release {clinic.promoted_release}"
            state += f", still {served}" if clinic.served_release else ""
        groups[state].append(clinic.name)
    return [f"{state}: {format_names(names, list_all)}" for state, names in sorted(groups.items())]


def promote_release(
    name: Annotated[str, typer.Argument(help="A release or daily checkpoint.")],
    clinics: Annotated[
        list[str] | None, typer.Option("--clinic", help="Repeat for several.", show_default="all clinics")
    ] = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, help="Seconds to wait for the live clinics to switch.")
    ] = 30,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Do not compare it with the approved release.")
    ] = False,
    config: ConfigOption = None,
    cluster: ClusterOption = None,
    reason: ReasonOption = "",
) -> None:
    """Approve a release. The clinics answer with it until the next promotion, while training goes on.

    Exit 1 if it is significantly worse on their test notes than their approved release, or none can compare.
    """
    api = find_coordinator(config, cluster, reason)
    body = {"release": name, "clinics": clinics, "force": is_forced, "timeout_s": _COMPARISON_TIMEOUT_S}
    answer = api.request_json("POST", "/v1/promotions", body, _COMPARISON_TIMEOUT_S + HTTP_TIMEOUT_S)
    version, deadline = answer["version"], time.monotonic() + timeout_s
    if absences := [f"{clinic} ({quote(code)})" for clinic, code in answer["uncompared_clinics"].items()]:
        typer.echo(f"Not compared with the approved release at {format_names(absences)}.", err=True)
    subject = format_names(clinics) if clinics else "all clinics"
    typer.echo(f"Promoted release {name} as version {version} for {subject}.")
    while True:
        fleet = msgspec.convert(api.request_json("GET", "/v1/fleet?confirm=false"), FleetView)
        waiting = [item for item in fleet.clinics if item.promoted_version == version != item.served_version]
        if all(item.state != "live" for item in waiting) or time.monotonic() >= deadline:
            break
        time.sleep(_POLL_S)
    typer.echo("\n".join(format_served_releases(fleet.clinics, False)))


def _format_score(name: str, score: ReleaseScore) -> list[str]:
    rates = score.accuracy, score.under_triage_rate, score.abstention_rate
    return [name, str(score.note_count), *("-" if rate is None else f"{rate:.1%}" for rate in rates)]


def evaluate_fleet(
    api: NodeApi, release: str, urgent_labels: Sequence[str] | None, timeout_s: float, as_json: bool
) -> None:
    """Raises RefusalError if no clinic has scored the release."""
    answer = api.request_json(
        "POST",
        f"/v1/releases/{quote(release, safe='')}/evaluations",
        {"urgent_labels": urgent_labels, "timeout_s": timeout_s},
        timeout_s + HTTP_TIMEOUT_S,
    )
    result = msgspec.convert(answer, FleetEvaluation)
    rows = [
        ["Clinic", "Notes", "Accuracy", "Under-triage", "Abstentions"],
        *(_format_score(name, score) for name, score in result.clinics.items()),
        _format_score("Total", result.total),
    ]
    width = max(len(row[0]) for row in rows)
    lines = [row[0].ljust(width) + "".join(cell.rjust(14) for cell in row[1:]) for row in rows]
    lines += [f"Absent: {name} ({quote(reason)})" for name, reason in result.absent_clinics.items()]
    typer.echo(msgspec.json.encode(answer) if as_json else "\n".join(lines))
    if not result.clinics:
        raise RefusalError("not_evaluated", f"no clinic has scored release {release}")
