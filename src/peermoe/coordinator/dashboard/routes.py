"""Serves the dashboard's static files, which are public, and its data, which needs a token."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection, Iterable
from importlib.resources import files
from pathlib import Path
from typing import Final, Protocol

import msgspec
from aiohttp import web

from peermoe.coordinator.dashboard.alarms import describe_alarm, describe_witnesses
from peermoe.coordinator.dashboard.history import ClinicHistory, load_history
from peermoe.coordinator.dashboard.overview import Overview, build_overview
from peermoe.durations import POLL_S
from peermoe.errors import InputError, RefusalError
from peermoe.protocol.control import Health
from peermoe.protocol.reports import ClinicView, CohortView, FleetView, RoundResult, Status
from peermoe.storage.files import replace_file
from peermoe.transport.api_content import create_json_response
from peermoe.transport.api_operations import Operation
from peermoe.transport.api_tokens import Scope

logger = logging.getLogger(__name__)

# request path -> file name and content type
_STATIC_FILES: Final = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    **{
        f"/{name}.js": (f"{name}.js", "text/javascript")
        for name in ("dashboard", "charts", "clinics", "formats")
    },
}
_STATIC_HEADERS: Final = {
    # Clinics write their own problem messages, so the page may run and load nothing but these files.
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class ClinicDetails(msgspec.Struct, kw_only=True):
    """GET /v1/clinics/{name}"""

    clinic: ClinicView
    accuracy: float | None
    accuracy_round: int | None
    contribution_round: int | None
    contribution_count: int
    included_count: int
    total_included_count: int
    cohorts: list[CohortView]
    note_count: int | None
    export_age_s: float | None
    software_version: str | None
    witness: str | None


class Source(Protocol):
    """The `build_` methods and `list_health` raise RefusalError while this coordinator is not active."""

    def list_results(self) -> Iterable[RoundResult]: ...

    def list_health(self) -> dict[str, Health | None]:
        """Return every member's latest report in this epoch."""

    def list_absent_witnesses(self) -> Collection[str]: ...

    def is_committing(self) -> bool: ...

    def build_status(self) -> Status: ...

    async def build_fleet(self, timeout_s: float) -> FleetView: ...

    def build_clinic(self, name: str) -> tuple[ClinicView, list[CohortView]]: ...


class Dashboard:
    def __init__(self, source: Source, state_directory: Path) -> None:
        self._source = source
        self._path = state_directory / "dashboard.json"
        self._history = load_history(self._path)
        self._is_saved = True

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/overview", self._get_overview),
            web.get("/v1/clinics/{name}", self._get_clinic),
            *(web.get(path, _get_static_file) for path in _STATIC_FILES),
        ]

    async def record_history(self) -> None:
        """Runs whether or not a browser is open."""
        while True:
            await asyncio.sleep(POLL_S)
            with contextlib.suppress(RefusalError):
                self._update_history()
            if not self._is_saved:
                self._is_saved = True
                try:
                    await asyncio.to_thread(replace_file, self._path, msgspec.json.encode(self._history))
                except InputError as error:
                    logger.warning("the dashboard's history is not saved: %s", error)

    def _update_history(self) -> None:
        history, reports = self._history, self._source.list_health()
        for name, health in reports.items():
            if health and history.get_clinic(name).health != health:
                history.get_clinic(name).health, self._is_saved = health, False
        for result in self._source.list_results():
            if result.training and not (history.rounds and result.round <= history.rounds[-1].round):
                history.add_round(result, reports)
                self._is_saved = False

    def _map_witness_hosts(self) -> dict[str, str]:
        reports = ((name, clinic.health) for name, clinic in self._history.clinics.items())
        return {health.witness: name for name, health in reports if health and health.witness}

    @Operation("What the dashboard shows", (Scope.MONITOR,), Overview, is_polled=True)
    async def _get_overview(self, _: web.Request) -> web.Response:
        source = self._source
        try:
            self._update_history()
        except RefusalError as error:
            if error.code == "standby" or not (absent := source.list_absent_witnesses()):
                raise
            hosts = describe_witnesses(absent, self._map_witness_hosts())
            raise RefusalError(
                error.code, f"Training has stopped: {error}. Start or reconnect {hosts}."
            ) from None
        fleet, status = await source.build_fleet(POLL_S / 2), source.build_status()
        alarm = describe_alarm(
            status, source.list_absent_witnesses(), self._map_witness_hosts(), source.is_committing()
        )
        return create_json_response(build_overview(status, self._history.rounds, fleet, alarm))

    @Operation("One clinic's state, work and exports", (Scope.MONITOR,), ClinicDetails, is_polled=True)
    async def _get_clinic(self, request: web.Request) -> web.Response:
        view, cohorts = self._source.build_clinic(request.match_info["name"])
        self._update_history()
        fields = msgspec.structs.asdict(self._history.clinics.get(view.name) or ClinicHistory())
        health: Health | None = fields.pop("health")
        exported_at = health.exported_at if health else None
        details = ClinicDetails(
            **fields,
            clinic=view,
            cohorts=cohorts,
            note_count=health.note_count if health else None,
            export_age_s=exported_at and max(0.0, time.time() - exported_at),
            software_version=health.software_version if health else None,
            witness=health.witness if health else None,
        )
        return create_json_response(details)


@Operation("A file of the dashboard", None, "text/*", is_polled=True)
async def _get_static_file(request: web.Request) -> web.Response:
    name, content_type = _STATIC_FILES[request.path]
    body = files(__package__).joinpath("static", name).read_bytes()
    return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_STATIC_HEADERS)
