"""The coordinator's HTTP API."""

import asyncio
import contextlib
import time
from typing import Annotated

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from peermoe.config import MAX_DOMAIN_LENGTH
from peermoe.coordinator.attribution import read_attribution, send_operator_event
from peermoe.coordinator.core import events
from peermoe.coordinator.dashboard.links import create_link
from peermoe.coordinator.dashboard.recorder import HistoryRecorder
from peermoe.coordinator.dashboard.routes import Dashboard
from peermoe.coordinator.monitor import Monitor
from peermoe.coordinator.release_api import ReleaseApi
from peermoe.coordinator.replacement_api import ReplacementApi
from peermoe.coordinator.service import UNCONFIRMED_EPOCH, CoordinatorService
from peermoe.coordinator.token_api import LedgerTokenStore
from peermoe.durations import HTTP_TIMEOUT_S, POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.http_api.content import create_json_response, decode_body, decode_query
from peermoe.http_api.operations import Operation
from peermoe.http_api.server import STATUS_BY_CODE, ApiServer
from peermoe.http_api.tokens import Scope
from peermoe.ledger.losses import describe_loss
from peermoe.ledger.records import LossAccepted, Record, encode_record_json
from peermoe.model.protocol import SHARED
from peermoe.protocol.reports import FleetView, RoundResult, Status

_PAGE_BYTES = 256 << 10
# A record takes 5 us to encode, so a longer page waits for the merges of a large fleet's round.
_MAX_PEAK_RECORD_COUNT = 500


class _Page(msgspec.Struct):
    after: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] = 0


class _RoundQuery(_Page):
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0


class _StatusQuery(msgspec.Struct):
    # Without it, the read sends nothing to any clinic or witness, and its answer may be stale.
    confirm: bool = True
    # Without it, frequent polls share one reading of `server_bytes`.
    exact_bytes: bool = False
    # With it, a standby has the witnesses probe the active coordinator.
    check_leader: bool = False


class _Revocation(msgspec.Struct):
    name: str
    keep_contributions: bool = False
    discard_copies: bool = False
    # Clinics that will be revoked too, and are excluded now.
    other_names: frozenset[str] = frozenset()
    # How long to wait for the repair of the clinic's last copies.
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=600)] = HTTP_TIMEOUT_S


class _DomainChange(msgspec.Struct, forbid_unknown_fields=True):
    clinics: Annotated[list[str], msgspec.Meta(min_length=1)]
    # None restores the domain in each clinic's configuration.
    domain: Annotated[str, msgspec.Meta(pattern=r"\S", max_length=MAX_DOMAIN_LENGTH)] | None


class CoordinatorApi:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service
        self._monitor = Monitor(service)
        mirror = service.ledger.mirror
        self.recorder = HistoryRecorder(service, service.config.state_directory)
        mirror.history, mirror.own_link = self.recorder.history, create_link(service.config.api)
        service.archive.on_records = self.recorder.queue_records
        self.dashboard = Dashboard(service, self._monitor, self.recorder)
        self.tokens = LedgerTokenStore(service)
        self.server = ApiServer(service.config, service.endpoint, self._get_metrics, self.tokens)
        self.server.application.add_routes(
            [
                web.get("/v1/status", self._get_status),
                web.get("/v1/ledger", self._get_records),
                web.get("/v1/ledger/batches", self._get_batches),
                web.get("/v1/rounds", self._get_rounds),
                web.get("/v1/fleet", self._get_fleet),
                web.post("/v1/accept-loss", self._accept_loss),
                web.post("/v1/domains", self._assign_domain),
                web.post("/v1/revocations", self._revoke_node),
                *ReleaseApi(service).list_routes(),
                *ReplacementApi(service).list_routes(),
                *self.tokens.list_routes(),
                *self.dashboard.list_routes(),
            ]
        )
        self.server.check_ready = self._monitor.check_ready
        self.server.application.middlewares.append(self._confirm_refusals)

    @web.middleware
    async def _confirm_refusals(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A 404 or 409 states what the ledger has now, so the records behind it must be committed."""
        try:
            return await handler(request)
        except RefusalError as error:
            if STATUS_BY_CODE.get(error.code) in (404, 409):
                await self._service.wait_for_commit()
            elif error.code == "standby" and request.method != "GET":
                self._service.leader_watch.request_check()
            raise

    async def _confirm_status(self) -> Status:
        subjects = await self._service.list_under_replicated()
        status = self._monitor.build_status()
        status.under_replicated_count = status.under_replicated_count or len(subjects)
        status.is_confirmed = UNCONFIRMED_EPOCH not in subjects
        return status

    async def _get_metrics(self) -> dict[str, float]:
        metrics: dict[str, float] = {"server_bytes_total": self._service.meter.count_bytes(), "ready": 0}
        metrics["standby"] = self._service.ledger.find_leader() is not None
        metrics["disk_fault"] = bool(self._service.archive.disk_fault)
        with contextlib.suppress(RefusalError):
            status = await self._confirm_status()
            fields = msgspec.structs.asdict(status)
            metrics |= {name: value for name, value in fields.items() if isinstance(value, int | float)}
            del metrics["server_bytes"]
            metrics["round_deadline_seconds"] = metrics.pop("round_deadline_s")
            metrics["allowance_period_seconds"] = metrics.pop("allowance_period_s")
            metrics["token_wait_seconds"] = metrics.pop("token_wait_s")
            # One domain's majority confirms a read, but may not commit.
            metrics["ready"] = self._monitor.has_commit_quorum()
            metrics["connected_witness_count"] = len(status.connected_witnesses)
            metrics["catching_up_witness_count"] = len(status.catching_up_witnesses)
            metrics["problems_total"] = self._service.get_view().problem_counts.total()
            metrics["is_finished"] = status.phase == "finished"
            self.recorder.update_history()
            metrics |= self.recorder.history.compute_metrics()
        if self._service.results:
            result = self._service.results[-1]
            metrics["last_round_duration_seconds"] = result.duration_s
            metrics["last_round_merged_count"] = sum(item.merged_count for item in result.lineages)
            with contextlib.suppress(RefusalError):
                # A private network trains no expert, so its shared step counts instead.
                if (state := self._service.get_view().state).genesis.model.privacy:
                    metrics["last_round_merged_count"] = state.get_head(SHARED).round >= result.round
            metrics["last_round_server_bytes"] = result.server_bytes
            metrics["last_round_peer_bytes"] = sum(clinic.upload_bytes for clinic in result.clinics.values())
        return metrics

    @Operation(
        "The round and the ledger's position", (Scope.MONITOR,), Status, query=_StatusQuery, is_polled=True
    )
    async def _get_status(self, request: web.Request) -> web.Response:
        query = decode_query(request, _StatusQuery)
        if query.check_leader:
            self._service.leader_watch.request_check()
        status = (
            await self._confirm_status() if query.confirm else self._monitor.build_status(may_be_stale=True)
        )
        if query.exact_bytes:
            status.server_bytes = self._service.meter.count_bytes()
        return create_json_response(status)

    @Operation("The next page of ledger records", (Scope.MONITOR,), query=_Page, is_polled=True)
    async def _get_records(self, request: web.Request) -> web.Response:
        after = decode_query(request, _Page).after
        records = await self._service.read_records(after, _PAGE_BYTES)
        if len(records) > _MAX_PEAK_RECORD_COUNT:
            await self._service.get_sessions().flushed.wait_until(
                self._service.get_core().is_past_peak, STALL_S
            )
        return create_json_response({"records": [msgspec.Raw(encode_record_json(*pair)) for pair in records]})

    @Operation(
        "The next page of the hash chain",
        (Scope.MONITOR,),
        "application/msgpack",
        query=_Page,
        is_polled=True,
    )
    async def _get_batches(self, request: web.Request) -> web.Response:
        """The hash chain itself, as MessagePack: the batches after the index `after`."""
        after = decode_query(request, _Page).after
        self._service.get_core()
        batches = await self._service.archive.read_batches(after + 1, 4 * _PAGE_BYTES)
        if not batches:
            await self._service.wait_for_commit()
        return web.Response(body=msgspec.msgpack.encode(batches), content_type="application/msgpack")

    @Operation("Timings of recent rounds", (Scope.MONITOR,), query=_RoundQuery, is_polled=True)
    async def _get_rounds(self, request: web.Request) -> web.Response:
        query, service = decode_query(request, _RoundQuery), self._service

        def list_results() -> list[RoundResult]:
            return [result for result in service.results if result.round > query.after]

        if query.wait_s:
            await service.has_new_result.wait_until(list_results, query.wait_s)
        return create_json_response({"rounds": list_results()})

    @Operation(
        "Clinics, lineages and repairs", (Scope.MONITOR,), FleetView, query=_StatusQuery, is_polled=True
    )
    async def _get_fleet(self, request: web.Request) -> web.Response:
        is_confirmed = decode_query(request, _StatusQuery).confirm
        subjects = await self._service.list_under_replicated() if is_confirmed else []
        fleet = await self._monitor.build_fleet()
        fleet.under_replicated = fleet.under_replicated or subjects
        self.dashboard.add_alarms(self._monitor.build_status(), fleet)
        return create_json_response(fleet)

    @Operation("Continue without the ledger records that the witnesses have lost")
    async def _accept_loss(self, request: web.Request) -> web.Response:
        ledger = self._service.ledger
        if ledger.loss_gate.is_blocking and not ledger.find_leader():
            actor, reason = read_attribution(request)
            loss = ledger.loss_gate.accept_loss(LossAccepted().add_attribution(actor, time.time(), reason))
        elif unaccepted := (state := self._service.get_view().state).losses.unaccepted:
            loss, record = unaccepted, LossAccepted(epoch=state.epoch)
            send_operator_event(self._service, request, events.EnrolmentDecided([record]))
            await self._service.wait_for_commit()
        else:
            raise RefusalError("not_found", "no clinic has reported a record that the ledger lacks")
        return create_json_response({"loss": describe_loss(loss)})

    @Operation("Set the failure domain of enrolled nodes", body=_DomainChange)
    async def _assign_domain(self, request: web.Request) -> web.Response:
        body = await decode_body(request, _DomainChange)
        event = events.DomainRequested(body.clinics, body.domain and body.domain.strip().casefold())
        recorded = send_operator_event(self._service, request, event)[-1]
        assert isinstance(recorded, events.Recorded)
        await self._service.wait_for_commit()
        return create_json_response(recorded.records[0][1])

    async def _record_revocation(self, request: web.Request, body: _Revocation) -> Record:
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + body.wait_s
        event = events.RevocationRequested(
            body.name, body.keep_contributions, body.discard_copies, body.other_names
        )
        while True:
            match send_operator_event(self._service, request, event):
                case [events.Recorded([(_, record)])]:
                    return record
            if get_time() >= deadline:
                await self._service.wait_for_flush()
                raise RefusalError(
                    "peers_unreachable",
                    f"{body.name} is excluded, and its key is revoked once other clinics have verified "
                    "copies of all that it holds; --discard-copies gives those blobs up",
                )
            await asyncio.sleep(POLL_S)

    @Operation("Revoke a clinic or a witness", body=_Revocation)
    async def _revoke_node(self, request: web.Request) -> web.Response:
        body = await decode_body(request, _Revocation)
        self._service.get_core()
        await self._service.ledger.check_majority_without(body.name)
        record = await self._record_revocation(request, body)
        await self._service.wait_for_commit()
        return create_json_response(record)
