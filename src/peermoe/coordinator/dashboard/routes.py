"""Serves the dashboard's static files, which are public, and its data, which needs a token."""

import time
from importlib.resources import files
from typing import Final

import msgspec
from aiohttp import web

from peermoe.coordinator.dashboard.alarms import (
    STOP_PREFIX,
    describe_alarm,
    describe_witnesses,
    list_input_warnings,
    list_shift_warnings,
    list_warnings,
)
from peermoe.coordinator.dashboard.history import ClinicHistory
from peermoe.coordinator.dashboard.overview import MAX_LISTED_COUNT, Overview, summarise_experts
from peermoe.coordinator.dashboard.recorder import HistoryRecorder
from peermoe.coordinator.dashboard.releases import ClinicRelease, describe_clinic_release, summarise_releases
from peermoe.coordinator.monitor import Monitor
from peermoe.coordinator.read_confirmation import NoTokensError
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.http_api.content import create_json_response
from peermoe.http_api.operations import Operation
from peermoe.http_api.server import ResponseWithFallback
from peermoe.http_api.tokens import Scope
from peermoe.protocol.control import Health
from peermoe.protocol.reports import ClinicView, CohortView, FleetView, Status

# request path -> file name and content type
_STATIC_FILES: Final = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    **{
        f"/{name}.js": (f"{name}.js", "text/javascript")
        for name in (
            "dashboard",
            "charts",
            "clinics",
            "elements",
            "failover",
            "formats",
            "probe",
            "releases",
            "session",
        )
    },
}
# Clinics write their own problem messages, so the page may run and load nothing but these files.
_CONTENT_POLICY: Final = "default-src 'self'; img-src data:; frame-ancestors 'none'"
_PROBE_POLICY: Final = "default-src 'none'; connect-src http: https:"


class ClinicDetails(msgspec.Struct, kw_only=True):
    """GET /v1/clinics/{name}"""

    clinic: ClinicView
    accuracy: float | None
    accuracy_round: int | None
    is_accuracy_outdated: bool
    release: ClinicRelease
    contribution_round: int | None
    contribution_count: int
    included_count: int
    # None while this coordinator has not read the ledger's whole history.
    total_included_count: int | None
    cohorts: list[CohortView]
    note_count: int | None
    export_age_s: float | None
    software_version: str | None
    witness: str | None


class Dashboard:
    def __init__(self, service: CoordinatorService, monitor: Monitor, recorder: HistoryRecorder) -> None:
        self._service = service
        self._monitor = monitor
        self._recorder = recorder
        self._history = recorder.history
        self._mirror = service.ledger.mirror

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/overview", self._get_overview),
            web.get("/v1/clinics/{name}", self._get_clinic),
            *(web.get(path, self._get_static_file) for path in _STATIC_FILES),
        ]

    def add_alarms(self, status: Status, fleet: FleetView) -> None:
        """Set `fleet.alarm` and `fleet.warnings`, and add the earlier epochs' problems."""
        monitor, reports = self._monitor, self._recorder.update_history()
        absent, hosts = monitor.list_absent_witnesses(), self._history.map_witness_hosts()
        live_reports = (reports.get(clinic.name) for clinic in fleet.clinics if clinic.state == "live")
        fleet.alarm = describe_alarm(
            status, absent, hosts, self._service.is_committing(), filter(None, live_reports)
        )
        for clinic in fleet.clinics:
            self._extend_absence(clinic)
        clinic_reports = {
            item.name: reports.get(item.name) for item in fleet.clinics if item.role == "clinic"
        }
        fleet.warnings = list_warnings(status, absent, hosts) + list_input_warnings(clinic_reports)
        fleet.warnings += fleet.domain_warnings + fleet.author_warnings
        fleet.warnings += list_shift_warnings(
            {name: item for name, item in self._history.clinics.items() if name in reports}
        )
        fleet.problem_counts = self._history.problem_counts

    def _extend_absence(self, clinic: ClinicView) -> None:
        """It may have begun before this coordinator's epoch."""
        if clinic.absent_s is not None and (start := self._history.absent_since.get(clinic.name)):
            clinic.absent_s = max(clinic.absent_s, float(int(time.time()) - start))

    def _describe_release(self, clinic: ClinicView) -> ClinicRelease:
        history = self._history.clinics.get(clinic.name) or ClinicHistory()
        is_outdated = self._history.is_score_outdated(history.accuracy_round or 0)
        return describe_clinic_release(clinic, history.comparison, history.accuracy_round, is_outdated)

    async def _build_overview(self) -> Overview:
        monitor, history = self._monitor, self._history
        self._service.poll_witnesses()
        fleet, status = await monitor.build_fleet(POLL_S / 2), monitor.build_status()
        self.add_alarms(status, fleet)
        if not any(lineage.user_count for lineage in fleet.lineages):
            # A new epoch learns the clinics' experts in its first round.
            for lineage in fleet.lineages:
                lineage.user_count = history.user_counts.get(lineage.lineage, 0)
        clinics = [clinic.drop_past_problem(status.round) for clinic in fleet.clinics]
        return Overview(
            status=status,
            alarm=fleet.alarm,
            has_training_stopped=fleet.alarm.startswith(STOP_PREFIX),
            warnings=fleet.warnings,
            has_quorum=self._service.is_committing()
            and 2 * len(monitor.list_absent_witnesses()) < status.witness_count,
            has_taken_over=self._service.ledger.has_followed,
            other_coordinators=self._mirror.list_links(),
            events=history.list_events(),
            is_accuracy_outdated=any(history.predates_rollback(last.round) for last in history.rounds[-1:]),
            releases=summarise_releases([self._describe_release(c) for c in clinics if c.promoted_release]),
            rounds=history.rounds,
            experts=summarise_experts(fleet.lineages),
            live_clinics=[clinic.name for clinic in clinics if clinic.state == "live"],
            flagged_clinics=[clinic for clinic in clinics if clinic.needs_attention],
            under_replicated=fleet.under_replicated[:MAX_LISTED_COUNT],
            problem_counts=fleet.problem_counts,
        )

    @Operation("What the dashboard shows", (Scope.MONITOR,), Overview, is_polled=True)
    async def _get_overview(self, _: web.Request) -> web.Response:
        try:
            return ResponseWithFallback(await self._build_overview(), self.create_outage_response)
        except RefusalError as error:
            return self.create_outage_response(error)

    def create_outage_response(self, error: RefusalError) -> web.Response:
        message, has_stopped = str(error), error.code != "standby" and not isinstance(error, NoTokensError)
        if has_stopped and (absent := self._monitor.list_absent_witnesses()):
            hosts = describe_witnesses(absent, self._history.map_witness_hosts())
            message = f"{STOP_PREFIX}: {error}. Start or reconnect {hosts}."
        links = self._mirror.list_links()
        return create_json_response(
            {"error": error.code, "message": message, "other_coordinators": links}, 503
        )

    @Operation("One clinic's state, work and exports", (Scope.MONITOR,), ClinicDetails, is_polled=True)
    async def _get_clinic(self, request: web.Request) -> web.Response:
        self._recorder.update_history()
        history = self._history.clinics.get(name := request.match_info["name"]) or ClinicHistory()
        view, cohorts = self._monitor.build_clinic(name, history.experts)
        self._extend_absence(view)
        for cohort in cohorts:
            cohort.user_count = cohort.user_count or self._history.user_counts.get(cohort.lineage, 0)
        fields = msgspec.structs.asdict(history)
        del fields["comparison"], fields["experts"], fields["quality"], fields["shifts"]
        del fields["rollback_shifts"]
        health: Health | None = fields.pop("health")
        exported_at = health.exported_at if health else None
        details = ClinicDetails(
            **fields,
            clinic=view.drop_past_problem(self._history.ledger_round),
            is_accuracy_outdated=self._history.predates_rollback(fields["accuracy_round"]),
            total_included_count=self._history.merged_counts.get(view.name, 0)
            if self._recorder.is_current
            else None,
            release=self._describe_release(view),
            cohorts=cohorts,
            note_count=health.note_count if health else None,
            export_age_s=exported_at and max(0.0, time.time() - exported_at),
            software_version=health.software_version if health else None,
            witness=health.witness if health else None,
        )
        return create_json_response(details)

    @Operation("A file of the dashboard", None, "text/*", is_polled=True)
    async def _get_static_file(self, request: web.Request) -> web.Response:
        name, content_type = _STATIC_FILES[request.path]
        body = files(__package__).joinpath("static", name).read_bytes()
        headers = {
            "Content-Security-Policy": _PROBE_POLICY if name == "probe.js" else _CONTENT_POLICY,
            "X-Content-Type-Options": "nosniff",
            "Cache-Control": "no-cache",
        }
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=headers)
