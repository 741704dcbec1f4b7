"""The clinic's HTTP API."""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import Annotated, Literal

import msgspec
from aiohttp import web

from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.core.author import RecordedRefusalError
from peermoe.clinic.deltas import compute_max_delta_bytes, decode_delta, encode_delta, find_earlier_save
from peermoe.clinic.export import export_model
from peermoe.clinic.node import ClinicNode
from peermoe.clinic.prediction_process import PredictionProcess, has_prediction_process
from peermoe.clinic.stale import StaleBundles
from peermoe.clinic.token_api import TokenRevocations
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.http_api.body_budget import BodyBudget
from peermoe.http_api.content import create_json_response, decode_query, read_body
from peermoe.http_api.operations import BINARY, Operation
from peermoe.http_api.server import ApiServer
from peermoe.http_api.tokens import Scope
from peermoe.ledger.records import format_contribution_id, format_expert
from peermoe.model.protocol import SHARED, ModelSpec
from peermoe.protocol.answers import Channel, SavedContribution, ServedExpert, ServedExperts
from peermoe.protocol.control import Declaration, ExampleCount, Leave
from peermoe.runtime.child import Child
from peermoe.runtime.loops import run_on_loop
from peermoe.serving.api import PredictionApi, VersionNumber, parse_expert, send_parts, stream_parts
from peermoe.serving.bundle import Bundle
from peermoe.serving.prediction import Predictor
from peermoe.serving.versions import ServedVersion

_LEAVE_TIMEOUT_S = 600.0
# Decoding takes about three times as much.
_MAX_CONCURRENT_DELTA_BYTES = 64 << 20


class _ReadQuery(msgspec.Struct):
    min_version: VersionNumber = 0


class _ContributionQuery(msgspec.Struct):
    base_version: VersionNumber
    base_digest: Annotated[str, msgspec.Meta(max_length=128)]
    example_count: ExampleCount
    # The sequence of a recorded refusal that precedes this request, or 0.
    after_refusal: VersionNumber = 0


class _ExportQuery(msgspec.Struct):
    scope: Literal["shared", "personal"] = "shared"


def _describe_version(expert: int, served: ServedVersion) -> dict[str, object]:
    return {
        "expert": format_expert(expert),
        "lineage": served.lineage,
        "version": served.version,
        "digest": served.digest,
    }


def _create_redirect(request: web.Request, error: RecordedRefusalError) -> web.Response:
    """Only a client that still awaits the request follows it. A relative URL keeps a proxy's path prefix."""
    message = f"{error}; to have it checked again, repeat the request with after_refusal={error.sequence}"
    # Not 307, which `curl --fail` takes for a success.
    response = create_json_response({"error": error.code, "message": message}, 428)
    url = request.rel_url.update_query(after_refusal=error.sequence)
    response.headers["Location"] = f"?{url.raw_query_string}"
    return response


class ClinicApi:
    def __init__(self, node: ClinicNode, child: Child | None = None) -> None:
        """`child` becomes the prediction process."""
        self._node = node
        self._loop = asyncio.get_running_loop()
        self._has_new_model = False
        self._delta_budget = BodyBudget(_MAX_CONCURRENT_DELTA_BYTES)
        self._predictor, stale = Predictor(node.context.environment), StaleBundles(node)
        prediction = PredictionApi(
            self._get_spec, self._predictor, self._select_bundle, node.config.notes, stale.select_bundle
        )
        node.on_model_change.append(self._handle_model_change)
        revocations = TokenRevocations(node)
        self.server = ApiServer(node.config, node.endpoint, self._get_metrics, revocations.store)
        self._process = child and PredictionProcess(node, self.server, child)
        self.server.check_ready = self._check_ready
        self.server.application.add_routes(
            [
                web.get("/v1/status", self._get_status),
                *prediction.list_routes(),
                web.get("/v1/experts", self._list_experts),
                web.get("/v1/experts/{expert}", self._get_expert),
                web.get("/v1/experts/{expert}/weights", self._get_weights),
                web.post("/v1/experts/{expert}/contributions", self._save_contribution),
                web.get("/v1/blobs", self._list_blobs),
                web.get("/v1/model", self._export_model),
                web.post("/v1/leave", self._leave_network),
                *revocations.list_routes(),
            ]
        )

    @property
    def _context(self) -> ClinicContext:
        return self._node.context

    def _handle_model_change(self) -> None:
        node, self._has_new_model = self._node, True
        if self._process:
            self._predictor.note_count += self._process.read_counts()[0]
            node.tasks.start_task(self.server.set_accepting(True))
        has_process = has_prediction_process(node.config, node.context.genesis.model)
        self._process = PredictionProcess(node, self.server, None) if has_process else None

    def _get_spec(self, channel: Channel | None) -> ModelSpec:
        approved = self._node.approved.served
        return approved.spec if approved and channel != "latest" else self._context.genesis.model

    async def _select_bundle(self, channel: Channel | None, min_versions: Mapping[int, int]) -> Bundle:
        if self._process:
            self._process.request_start()
        if approved := await self._node.approved.select_bundle(channel):
            return approved
        # A request waits for a new model, as it does for a rollback.
        if self._has_new_model and not (latest := self._node.latest).is_caught_up:
            changed = self._node.model.changed
            await run_on_loop(
                self._loop, changed.wait_until(lambda: latest.is_caught_up, OPERATION_TIMEOUT_S)
            )
        return await self._node.latest.select_bundle(min_versions)

    def _check_ready(self) -> None:
        if not self._node.approved.check_ready():
            self._node.latest.get_bundle()

    def _check_revocation(self) -> None:
        if self._context.link.is_revoked and self._context.link.joined_sequence is None:
            raise RefusalError("revoked", f"the key of {self._context.name} is revoked, so it cannot join")

    async def _get_metrics(self) -> dict[str, float]:
        note_count, self.server.child_api_bytes = self._process.read_counts() if self._process else (0, 0)
        node, context, model = self._node, self._context, self._node.model
        is_behind = model.has_undelivered_experts or context.link.is_revoked
        return {
            "round": node.rounds.round_number,
            "connected": int(context.link.is_welcomed),
            "caught_up": int(node.latest.bundle is not None and not is_behind),
            "served_expert_count": sum(
                min(expert, node.model.get_version(expert)) >= 0 for expert in node.model.experts
            ),
            "unsaved_contribution_count": len(node.author.core.submissions),
            "held_blob_count": len(context.store.sizes),
            "held_bytes": sum(context.store.sizes.values()),
            "connection_count": len(node.endpoint.connections),
            "peak_upload_slots": context.exchange.peak_slot_count,
            "peer_bytes_total": node.endpoint.count_peer_bytes(),
            "predicted_notes_total": self._predictor.note_count + note_count,
            "prediction_process_notes_total": note_count,
        }

    def _parse_expert(self, request: web.Request) -> int:
        return parse_expert(self._context.genesis.model, request.match_info["expert"])

    async def _load_requested(self, request: web.Request) -> tuple[int, ServedVersion]:
        expert, query = self._parse_expert(request), decode_query(request, _ReadQuery)
        return expert, await self._node.latest.read_version(expert, query.min_version)

    @Operation("The clinic's state", (Scope.MONITOR,), is_polled=True)
    async def _get_status(self, _: web.Request) -> web.Response:
        self._check_revocation()
        link = self._context.link
        mismatch = ". ".join(link.dialer.version_mismatches.values())
        try:
            self._node.model.check_joined()
        except RefusalError as error:
            cause = mismatch or self._node.ingestion.progress.description or link.describe_wait()
            raise RefusalError(error.code, f"{error} ({cause})") from None
        # A small model catches up within this wait, so that a clinic that answers here also predicts.
        if not self._node.latest.is_caught_up:
            with contextlib.suppress(RefusalError):
                await self._node.latest.select_bundle({})
        health = self._node.training.reporter.health
        promotion = self._node.approved.served_promotion
        status = {
            "name": self._context.name,
            "detail": "" if link.is_welcomed else mismatch or link.describe_wait(),
            "served_release": promotion.release if promotion else None,
            "served_version": promotion.version if promotion else None,
            "software_version": health.software_version,
            "version_mismatch": mismatch,
            "note_count": health.note_count or 0,
            "note_progress": self._node.ingestion.progress.description,
            "export_problem": health.export_problem or "",
            "sql_error": self._node.training.reporter.sql_error,
            "incompatible_columns": health.incompatible_columns,
        }
        return create_json_response({**status, **await self._get_metrics()})

    @Operation(
        "Every served version",
        (Scope.PREDICT, Scope.CONTRIBUTE, Scope.MONITOR),
        ServedExperts,
        is_polled=True,
    )
    async def _list_experts(self, _: web.Request) -> web.Response:
        latest = self._node.latest
        versions = latest.versions if latest.is_caught_up else latest.get_bundle().versions
        experts = [*range(self._context.genesis.model.expert_count), SHARED]
        return create_json_response({"experts": [_describe_version(e, versions[e]) for e in experts]})

    @Operation(
        "One served version",
        (Scope.PREDICT, Scope.CONTRIBUTE, Scope.MONITOR),
        ServedExpert,
        query=_ReadQuery,
        is_polled=True,
    )
    async def _get_expert(self, request: web.Request) -> web.Response:
        return create_json_response(_describe_version(*await self._load_requested(request)))

    @Operation("A version's weights, as safetensors", (Scope.CONTRIBUTE,), BINARY, query=_ReadQuery)
    async def _get_weights(self, request: web.Request) -> web.StreamResponse:
        _, served = await self._load_requested(request)
        weights = await self._context.worker.run_function(served.load_weights)
        headers = {"X-Version": str(served.version), "X-Digest": served.digest}
        return await send_parts(request, [weights], "application/octet-stream", headers)

    @Operation("The digests of the blobs held", (Scope.MONITOR,), is_polled=True)
    async def _list_blobs(self, _: web.Request) -> web.Response:
        return create_json_response({"blobs": sorted(self._node.holder.list_digests())})

    @Operation(
        "Save a safetensors delta",
        (Scope.CONTRIBUTE,),
        SavedContribution,
        BINARY,
        _ContributionQuery,
        (201, 200),
    )
    async def _save_contribution(self, request: web.Request) -> web.Response:
        context, expert = self._context, self._parse_expert(request)
        if expert == SHARED:
            raise RefusalError("unknown_expert", "the shared parts take no contributions")
        if context.genesis.model.privacy:
            raise RefusalError("bad_request", "a network with differential privacy takes no contributions")
        query = decode_query(request, _ContributionQuery)
        max_bytes = compute_max_delta_bytes(context.genesis)
        async with self._delta_budget.reserve_bytes(min(request.content_length or max_bytes, max_bytes)):
            return await self._save_delta(request, context, expert, query)

    async def _save_delta(
        self, request: web.Request, context: ClinicContext, expert: int, query: _ContributionQuery
    ) -> web.Response:
        size = len(body := await read_body(request, compute_max_delta_bytes(context.genesis)))
        tensors = await context.worker.run_sized(size, decode_delta, body)
        del body
        declaration = Declaration(
            expert, query.base_version, query.base_digest, "", query.example_count, True
        )
        try:
            data = await context.worker.run_sized(size, encode_delta, context.codec, tensors)
        except RefusalError:
            # A base that this clinic does not know may be that of a model that it does not know either.
            is_known_base = query.base_version <= self._node.model.list_known_versions().get(expert, 0)
            has_one_model = is_known_base and not context.genesis.earlier_models
            if has_one_model or not (saved := await find_earlier_save(context, tensors, declaration)):
                raise
            return create_json_response(saved)
        del tensors
        self._node.model.check_joined()
        if context is not self._context:
            raise RefusalError("catching_up", "the model was replaced during the request; retry it")
        declaration = msgspec.structs.replace(declaration, digest=compute_digest(data))
        context.link.check_allowance(declaration)
        self._node.rounds.follow_expert(expert)
        try:
            receipt, is_repeat = await self._node.author.request_save(declaration, data, query.after_refusal)
        except RecordedRefusalError as error:
            return _create_redirect(request, error)
        answer = {
            "contribution_id": receipt.original_id
            or format_contribution_id(context.name, expert, query.base_version),
            "holders": receipt.holders,
            "sequence": receipt.sequence,
        }
        return create_json_response(answer, 200 if is_repeat else 201)

    @Operation("Export the model", answer=BINARY, query=_ExportQuery)
    async def _export_model(self, request: web.Request) -> web.StreamResponse:
        export = await export_model(self._node, decode_query(request, _ExportQuery).scope == "personal")
        headers = None if export.is_confirmed else {"X-Own-Cohorts": "coordinator_unreachable"}
        if not export.are_sizes_known:
            headers = {"X-Cohort-Sizes": "unknown"}
        size, parts = export.content

        async def read_part() -> bytes | memoryview | None:
            return await self._context.worker.run_function(lambda: next(parts, None))

        return await stream_parts(request, size, read_part, "application/octet-stream", headers)

    @Operation("Hand over the replicas and leave the network")
    async def _leave_network(self, _: web.Request) -> web.Response:
        """Answered once the replicas have moved, the contributions are merged and the key is revoked."""
        node, link = self._node, self._context.link
        if not link.is_revoked:
            node.model.check_joined()
        node.is_leaving, node.training.is_enabled = True, False
        link.send_message(Leave())
        if not await link.changed.wait_until(lambda: link.is_revoked, _LEAVE_TIMEOUT_S):
            raise RefusalError(
                "peers_unreachable",
                "the clinic is still leaving: its saved contributions must be merged, which needs the next "
                "round, and its replicas must move to other inbound clinics",
            )
        return create_json_response(
            {"name": self._context.name, "left": True, "hosts_witness": bool(node.witness)}
        )
