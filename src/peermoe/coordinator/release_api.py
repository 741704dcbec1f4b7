"""The coordinator's HTTP routes for pausing, opening rounds, releases, promotions and rollbacks."""

import asyncio
from collections.abc import Container
from typing import Annotated

import msgspec
from aiohttp import web

from peermoe.coordinator.attribution import read_attribution, send_operator_event
from peermoe.coordinator.conversions import ConversionCalls
from peermoe.coordinator.core import events
from peermoe.coordinator.fleet_evaluation import compare_releases, evaluate_fleet
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import MAX_SLEEP_S, POLL_S
from peermoe.errors import RefusalError
from peermoe.http_api.content import create_json_response, decode_body, decode_query
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import Scope
from peermoe.ledger.promotions import format_scheduled_name
from peermoe.ledger.records import VersionRolledBack, format_record
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import EvaluateRelease
from peermoe.protocol.reports import FleetEvaluation, ReleaseView

_HOLDER_ATTEMPTS = 60
_MAX_ATTEMPTS = 600
_Timeout = Annotated[float, msgspec.Meta(gt=0, le=MAX_SLEEP_S)]


class _NewRelease(msgspec.Struct):
    name: str


class _RoundQuery(msgspec.Struct):
    # By default the next round. With a number, a repeat opens no further round.
    round: Annotated[int, msgspec.Meta(ge=1)] | None = None


class _Rollback(msgspec.Struct):
    round: int | None = None
    release: str | None = None


class _Promotion(msgspec.Struct, forbid_unknown_fields=True):
    """A misspelt or empty `clinics` must not promote the release everywhere."""

    release: str
    clinics: Annotated[list[str], msgspec.Meta(min_length=1)] | None = None
    # Skips the comparison with each clinic's approved release.
    force: bool = False
    # For a clinic's part of that comparison.
    timeout_s: _Timeout = 600


class _Evaluation(msgspec.Struct):
    # By default acuity 1 and 2.
    urgent_labels: list[str] | None = None
    timeout_s: _Timeout = 600


def _describe_release(state: LedgerState, name: str, lost_names: Container[str] = ()) -> ReleaseView:
    release = state.releases.by_name[name]
    return ReleaseView(
        name=name,
        round=release.round,
        created_at=release.created_at,
        is_daily=release.is_daily,
        is_promoted=name in state.promotions.list_releases(),
        is_lost=name in lost_names,
    )


class ReleaseApi:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/pause", self._set_paused),
            web.post("/v1/resume", self._set_paused),
            web.post("/v1/rounds", self._open_round),
            web.get("/v1/releases", self._list_releases),
            web.post("/v1/releases", self._create_release),
            web.delete("/v1/releases/{name}", self._delete_release),
            web.post("/v1/releases/{name}/evaluations", self._evaluate_release),
            web.post("/v1/promotions", self._promote_release),
            web.post("/v1/rollbacks", self._roll_back_model),
        ]

    async def _answer_after_commit(self, content: object) -> web.Response:
        await self._service.wait_for_commit()
        return create_json_response(content)

    @Operation("Pause or resume training")
    async def _set_paused(self, request: web.Request) -> web.Response:
        send_operator_event(self._service, request, events.PauseRequested(request.path == "/v1/pause"))
        state = self._service.get_view().state
        answer = {
            "is_paused": state.is_paused,
            "round": state.round_number,
            "is_round_open": state.is_round_open,
        }
        return await self._answer_after_commit(answer)

    @Operation("Open the next round, whatever the interval", query=_RoundQuery)
    async def _open_round(self, request: web.Request) -> web.Response:
        state = self._service.get_view().state
        number = decode_query(request, _RoundQuery).round or state.next_round_number
        send_operator_event(self._service, request, events.RoundRequested(number))
        return await self._answer_after_commit({"round": number, "has_opened": state.round_number >= number})

    @Operation("Named releases and daily checkpoints", (Scope.MONITOR, Scope.APPROVE))
    async def _list_releases(self, _: web.Request) -> web.Response:
        view = self._service.get_view()
        lost_names = view.find_lost_releases()
        releases = [_describe_release(view.state, name, lost_names) for name in view.state.releases.by_name]
        return await self._answer_after_commit({"releases": releases})

    @Operation("Keep the current model under a name", answer=ReleaseView, body=_NewRelease)
    async def _create_release(self, request: web.Request) -> web.Response:
        name = (await decode_body(request, _NewRelease)).name
        if name == format_scheduled_name(self._service.get_view().state.round_number):
            raise RefusalError("name_in_use", f"the name {name!r} is reserved for the promotion policy")
        send_operator_event(self._service, request, events.ReleaseRequested(name))
        return await self._answer_after_commit(_describe_release(self._service.get_view().state, name))

    @Operation("Stop keeping a release")
    async def _delete_release(self, request: web.Request) -> web.Response:
        send_operator_event(
            self._service, request, events.ReleaseDeletionRequested(request.match_info["name"])
        )
        return await self._answer_after_commit({})

    @Operation(
        "Score a release on every clinic's test notes",
        (Scope.APPROVE,),
        answer=FleetEvaluation,
        body=_Evaluation,
    )
    async def _evaluate_release(self, request: web.Request) -> web.Response:
        body, name = await decode_body(request, _Evaluation), request.match_info["name"]
        view = self._service.get_view()
        view.state.releases.get_release(name)
        labels = (spec := view.state.genesis.model).labels
        if not set(body.urgent_labels or ()) <= set(labels):
            raise RefusalError("bad_request", f"the urgent labels must be some of: {', '.join(labels)}")
        urgent_indices = list(map(labels.index, body.urgent_labels or ())) or spec.list_urgent_indices()
        call = EvaluateRelease(name, urgent_indices)
        return create_json_response(await evaluate_fleet(self._service, call, body.timeout_s))

    @Operation("Approve a release for some or all clinics", (Scope.APPROVE,), body=_Promotion)
    async def _promote_release(self, request: web.Request) -> web.Response:
        body = await decode_body(request, _Promotion)
        # An invalid header is refused before the comparison.
        read_attribution(request)
        absent_clinics = {}
        if not body.force:
            absent_clinics = await compare_releases(self._service, body.release, body.clinics, body.timeout_s)
        event = events.PromotionRequested(body.release, body.clinics or (), body.force)
        send_operator_event(self._service, request, event)
        index = self._service.get_view().state.promotions
        promotion = index.get_promotion(body.clinics[0]) if body.clinics else index.default
        assert promotion
        return await self._answer_after_commit(
            {"release": body.release, "version": promotion.version, "uncompared_clinics": absent_clinics}
        )

    @Operation("Republish the model of a round or a release", body=_Rollback)
    async def _roll_back_model(self, request: web.Request) -> web.Response:
        body = await decode_body(request, _Rollback)
        if (body.round is None) == (body.release is None):
            raise RefusalError("bad_request", "expected exactly one of `round` and `release`")
        async with ConversionCalls(self._service) as conversions:
            target = body.round or 0 if body.release is None else body.release
            return await self._commit_rollback(request, target, conversions)

    async def _commit_rollback(
        self, request: web.Request, target: int | str, conversions: ConversionCalls
    ) -> web.Response:
        attempt_count, confirmed, get_sessions = 0, frozenset[str](), self._service.get_sessions

        def send_request() -> list[events.Effect]:
            event = events.RollbackRequested(target, 2 * POLL_S, confirmed, conversions.results)
            return send_operator_event(self._service, request, event)

        for _ in range(_MAX_ATTEMPTS):
            match effects := send_request():
                case [events.ConfirmHolders(names, groups)]:
                    if names := names - await get_sessions().confirmation.confirm_holders(names):
                        confirmed |= names - await get_sessions().confirmation.find_unreachable_holders(
                            groups
                        )
                    effects = send_request()
            match effects:
                case [events.RequestConversions() as effect]:
                    conversions.handle_request(effect)
                    attempt_count = 0
                case [events.Recorded(records)]:
                    # A rollback to a release appends splits and moves between its versions.
                    answer = [
                        format_record(*pair) for pair in records if isinstance(pair[1], VersionRolledBack)
                    ]
                    return await self._answer_after_commit({"records": answer})
            attempt_count += isinstance(target, int) or not self._service.get_view().state.is_round_open
            if attempt_count >= _HOLDER_ATTEMPTS:
                raise RefusalError(
                    "peers_unreachable", "a version of that model has no two reachable holders"
                )
            await asyncio.sleep(POLL_S)
        raise RefusalError("peers_unreachable", "the open round has not closed; ask again later")
