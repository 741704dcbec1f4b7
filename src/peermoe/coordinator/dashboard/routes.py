"""Serves the dashboard's static files, which are public, and its data, which needs the token."""

from collections.abc import Awaitable, Callable, Iterable
from importlib.resources import files
from typing import Final

from aiohttp import web

from peermoe.coordinator.dashboard.overview import RoundSummary, build_overview, summarise_round
from peermoe.protocol.reports import FleetView, RoundResult, Status
from peermoe.transport.api_operations import Operation
from peermoe.transport.api_server import create_json_response
from peermoe.transport.api_tokens import Scope

# request path -> file name and content type
STATIC_FILES: Final = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
}
_STATIC_HEADERS: Final = {
    # Clinics write their own problem messages, so the page may run and load nothing but these files.
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class Dashboard:
    def __init__(
        self,
        results: Iterable[RoundResult],
        build_status: Callable[[], Status],
        build_fleet: Callable[[], Awaitable[FleetView]],
    ) -> None:
        self._results = results
        self._build_status = build_status
        self._build_fleet = build_fleet
        self._summaries: dict[int, RoundSummary] = {}

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/overview", self._get_overview),
            *(web.get(path, _get_static_file) for path in STATIC_FILES),
        ]

    @Operation("What the dashboard shows", (Scope.MONITOR,), is_polled=True)
    async def _get_overview(self, _: web.Request) -> web.Response:
        status, fleet = self._build_status(), await self._build_fleet()
        self._summaries = {
            result.round: self._summaries.get(result.round) or summarise_round(result)
            for result in self._results
            if result.training
        }
        return create_json_response(build_overview(status, list(self._summaries.values()), fleet))


@Operation("A file of the dashboard", None, "text/*")
async def _get_static_file(request: web.Request) -> web.Response:
    name, content_type = STATIC_FILES[request.path]
    body = files(__package__).joinpath("static", name).read_bytes()
    return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_STATIC_HEADERS)
