"""The coordinator's HTTP routes for pausing, releases and rollbacks."""

import asyncio

import msgspec
from aiohttp import web

from peermoe.coordinator.core import events
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.ledger.records import VersionRolledBack, format_record
from peermoe.ledger.releases import Release
from peermoe.protocol.reports import ReleaseView
from peermoe.transport.api_content import create_json_response, decode_body
from peermoe.transport.api_operations import Operation
from peermoe.transport.api_tokens import Scope

_HOLDER_ATTEMPTS = 60
_MAX_ATTEMPTS = 600


class _NewRelease(msgspec.Struct):
    name: str


class _Rollback(msgspec.Struct):
    round: int | None = None
    release: str | None = None


def _describe_release(name: str, release: Release) -> ReleaseView:
    return ReleaseView(
        name=name, round=release.round, created_at=release.created_at, is_daily=release.is_daily
    )


class ReleaseApi:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/pause", self._set_paused),
            web.post("/v1/resume", self._set_paused),
            web.get("/v1/releases", self._list_releases),
            web.post("/v1/releases", self._create_release),
            web.delete("/v1/releases/{name}", self._delete_release),
            web.post("/v1/rollbacks", self._roll_back_model),
        ]

    async def _answer_after_commit(self, content: object) -> web.Response:
        await self._service.wait_for_commit()
        return create_json_response(content)

    @Operation("Pause or resume training")
    async def _set_paused(self, request: web.Request) -> web.Response:
        core = self._service.get_core()
        core.send_event(events.PauseRequested(request.path == "/v1/pause"))
        state = core.view.state
        answer = {
            "is_paused": state.is_paused,
            "round": state.round_number,
            "is_round_open": state.is_round_open,
        }
        return await self._answer_after_commit(answer)

    @Operation("Named releases and daily checkpoints", (Scope.MONITOR,))
    async def _list_releases(self, _: web.Request) -> web.Response:
        items = self._service.get_core().view.state.releases.by_name.items()
        return await self._answer_after_commit({"releases": [_describe_release(*item) for item in items]})

    @Operation("Keep the current model under a name", answer=ReleaseView, body=_NewRelease)
    async def _create_release(self, request: web.Request) -> web.Response:
        name = (await decode_body(request, _NewRelease)).name
        core = self._service.get_core()
        core.send_event(events.ReleaseRequested(name))
        return await self._answer_after_commit(
            _describe_release(name, core.view.state.releases.by_name[name])
        )

    @Operation("Stop keeping a release")
    async def _delete_release(self, request: web.Request) -> web.Response:
        self._service.get_core().send_event(events.ReleaseDeletionRequested(request.match_info["name"]))
        return await self._answer_after_commit({})

    @Operation("Republish the model of a round or a release", body=_Rollback)
    async def _roll_back_model(self, request: web.Request) -> web.Response:
        body = await decode_body(request, _Rollback)
        if (body.round is None) == (body.release is None):
            raise RefusalError("bad_request", "expected exactly one of `round` and `release`")
        attempt_count, target = 0, body.release if body.release is not None else body.round or 0
        for _ in range(_MAX_ATTEMPTS):
            core = self._service.get_core()
            match core.send_event(events.RollbackRequested(target, 2 * POLL_S)):
                case [events.Recorded(records)]:
                    # A rollback to a release appends splits and moves between its versions.
                    answer = [
                        format_record(*pair) for pair in records if isinstance(pair[1], VersionRolledBack)
                    ]
                    return await self._answer_after_commit({"records": answer})
            attempt_count += body.release is None or not core.view.state.is_round_open
            if attempt_count >= _HOLDER_ATTEMPTS:
                raise RefusalError(
                    "peers_unreachable", "a version of that model has no two reachable holders"
                )
            await asyncio.sleep(POLL_S)
        raise RefusalError("peers_unreachable", "the open round has not closed; ask again later")
