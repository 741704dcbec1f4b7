"""`POST /v1/predict`, as a clinic and `peermoe serve` both answer it."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from typing import Annotated, Any

import msgspec
from aiohttp import web

from peermoe.blobs.codec import Buffer
from peermoe.columns import Note
from peermoe.config import NoteFormat
from peermoe.data.bound_format import get_declarations
from peermoe.data.schema import (
    JsonRecord,
    JsonText,
    bind_columns,
    bind_model_columns,
    check_columns,
    expand_explicit_columns,
    join_records,
)
from peermoe.data.unit_conflicts import list_input_units
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import (
    create_json_response,
    decode_json,
    decode_query,
    extend_body,
    streamed_sizes,
)
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import Scope
from peermoe.ledger.records import format_expert
from peermoe.model.protocol import SHARED, ModelSpec
from peermoe.protocol.answers import Channel, Predictions
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.bundle import Bundle
from peermoe.serving.cds_hooks import CdsHooksApi
from peermoe.serving.prediction import Predictor
from peermoe.serving.request_size import exceeds_element_count

_MAX_PREDICT_BYTES = 32 << 20
_MAX_TEXTS = 100_000
# Of `texts`, `records` and `min_versions` together.
_MAX_ELEMENT_COUNT = 2 * _MAX_TEXTS
_MAX_RECORD_BYTES = 4 << 20
# Larger requests are handled one at a time, which bounds their memory. A note's answer takes about 300 bytes.
_MAX_CONCURRENT_BODY_BYTES, _MAX_CONCURRENT_ELEMENT_COUNT = 2 << 20, 10_000
# Other large requests wait while such a body arrives.
_LARGE_BODY_TIMEOUT_S = 60.0
_RECORD_BATCH_BYTES = 8 << 10
_CHUNK_BYTES = 256 << 10

VersionNumber = Annotated[int, msgspec.Meta(ge=-(1 << 62), le=1 << 62)]


class _PredictFields(msgspec.Struct):
    texts: Annotated[list[JsonText], msgspec.Meta(max_length=_MAX_TEXTS)] | None = None
    # The keys of `records`, the free text's first, if they differ from the clinic's `text_columns`.
    text_columns: tuple[Annotated[str, msgspec.Meta(max_length=256)], ...] = ()
    min_versions: dict[str, VersionNumber] = {}
    # By default `approved`, once the clinic has switched to a promoted release.
    channel: Channel | None = None
    # If set, `min_versions` apply only if this channel answers.
    min_versions_channel: Channel | None = None
    # Accepts the last stored model from a clinic that has not caught up since its start.
    allow_stale: bool = False


class _PredictBody(_PredictFields):
    records: Annotated[list[dict[str, Any]], msgspec.Meta(max_length=_MAX_TEXTS)] | None = None


class _LazyPredictBody(_PredictFields):
    # Decoded one at a time: as dictionaries, records take 30 times their bytes.
    records: Annotated[list[msgspec.Raw], msgspec.Meta(max_length=_MAX_TEXTS)] | None = None


class _SchemaQuery(msgspec.Struct):
    channel: Channel | None = None


def _decode_records(records: Sequence[msgspec.Raw]) -> Iterator[JsonRecord]:
    decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])
    for index, record in enumerate(records):
        if len(record) > _MAX_RECORD_BYTES:
            raise InputError(
                f"records[{index}] has {len(record)} bytes; expected at most {_MAX_RECORD_BYTES}"
            )
        try:
            yield decoder.decode(record)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"records[{index}] is invalid: {error}") from None


def parse_expert(spec: ModelSpec, text: str) -> int:
    expert = SHARED if text == "shared" else int(text) if text.isdecimal() and len(text) < 10 else None
    if expert is None or expert >= spec.expert_count or str(format_expert(expert)) != text:
        message = f"expert {text[:40]!r} is not 0 to {spec.expert_count - 1} or 'shared'"
        raise RefusalError("unknown_expert", message)
    return expert


async def send_parts(
    request: web.Request, parts: Sequence[Buffer], content_type: str, headers: Mapping[str, str] | None = None
) -> web.StreamResponse:
    """Answer with the concatenation of `parts`. A large answer is neither copied nor buffered whole."""
    if (size := sum(map(len, parts))) <= _CHUNK_BYTES:
        return web.Response(body=b"".join(parts), content_type=content_type, headers=headers)
    remaining = iter(parts)

    async def read_part() -> Buffer | None:
        return next(remaining, None)

    return await stream_parts(request, size, read_part, content_type, headers)


async def stream_parts(
    request: web.Request,
    size: int,
    read_part: Callable[[], Awaitable[Buffer | None]],
    content_type: str,
    headers: Mapping[str, str] | None = None,
) -> web.StreamResponse:
    """`read_part` runs on the API's loop until it returns None. Its RefusalError ends the connection."""

    async def write_parts() -> None:
        try:
            await response.prepare(request)
            remaining_bytes = size
            while request.method != "HEAD" and (part := await read_part()) is not None:
                for start in range(0, len(part), _CHUNK_BYTES):
                    await response.write(chunk := memoryview(part)[start : start + _CHUNK_BYTES])
                    if not (remaining_bytes := remaining_bytes - chunk.nbytes):
                        streamed_sizes[request.task] = size
                    await asyncio.sleep(0)
        except (ConnectionError, RefusalError):
            response.force_close()

    response = web.StreamResponse(headers=headers)
    response.content_type, response.content_length = content_type, size
    await run_on_loop(request.task.get_loop(), write_parts())
    return response


class PredictionApi:
    def __init__(
        self,
        get_spec: Callable[[Channel | None], ModelSpec],
        predictor: Predictor,
        select_bundle: Callable[[Channel | None, Mapping[int, int]], Awaitable[Bundle]],
        note_format: NoteFormat | None = None,
        select_stale: Callable[[Channel | None], Awaitable[Bundle | None]] | None = None,
        delegate_request: Callable[[web.Request, bytearray], Awaitable[bytes]] | None = None,
    ) -> None:
        """`get_spec` returns the model that would answer in a channel.

        `select_bundle` raises RefusalError if the channel is `latest` and below the minimum versions.
        `select_stale` returns a channel's stored bundle, while the channel has no other. `delegate_request`
        returns another process's answer to a body for which this one lacks a part of the model.
        """
        self._predictor = predictor
        self._delegate_request = delegate_request
        self._get_spec = get_spec
        self._select_stale = select_stale
        self._bind_columns = functools.cache(
            functools.partial(bind_model_columns, note_format or NoteFormat())
        )
        self._get_note_format(get_spec("latest"))
        self._select_served = select_bundle
        self._large_request_lock = asyncio.Lock()

    def list_routes(self) -> list[web.RouteDef]:
        hooks = CdsHooksApi(lambda: self._get_spec(None), self._get_note_format, self._predict_content)
        return [
            web.post("/v1/predict", self.answer_request),
            web.get("/v1/schema", self._get_schema),
            *hooks.list_routes(),
        ]

    @Operation(
        "Predict `texts` or `records`", (Scope.PREDICT,), Predictions, _PredictBody, is_thread_safe=True
    )
    async def answer_request(self, request: web.Request) -> web.StreamResponse:
        return await send_parts(request, await self._predict_request(request), "application/json")

    async def _predict_request(self, request: web.Request) -> list[bytes]:
        content = bytearray()
        is_complete = await extend_body(request, content, _MAX_PREDICT_BYTES, _MAX_CONCURRENT_BODY_BYTES)
        if is_complete and not exceeds_element_count(content, _MAX_CONCURRENT_ELEMENT_COUNT):
            return await self._predict_content(request, content)
        async with self._large_request_lock:
            try:
                async with limit_running_time(_LARGE_BODY_TIMEOUT_S):
                    await extend_body(request, content, _MAX_PREDICT_BYTES)
            except TimeoutError:
                # Clients do not repeat this refusal. The same body would be as slow again.
                message = f"the body takes over {_LARGE_BODY_TIMEOUT_S:g} s to arrive; send fewer notes"
                raise RefusalError("request_too_large", message) from None
            return await self._predict_content(request, content)

    async def _predict_content(self, request: web.Request, content: bytearray) -> list[bytes]:
        if exceeds_element_count(content, _MAX_ELEMENT_COUNT):
            message = f"the body has over {_MAX_ELEMENT_COUNT} elements; expected at most {_MAX_TEXTS} notes"
            raise RefusalError("bad_request", message)
        body = decode_json(content, _LazyPredictBody)
        if (body.records is None) == (body.texts is None):
            raise RefusalError("bad_request", "the body must have either `texts` or `records`")
        try:
            bundle, is_stale = await self._select_bundle(body)
            texts = await self._collect_texts(body, bundle.spec)
            units = list_input_units(get_declarations(self._get_note_format(bundle.spec)))
            return await self._predictor.predict_texts(
                texts, bundle, is_stale if body.allow_stale else None, units
            )
        except RefusalError as error:
            if not (self._delegate_request and error.code == "catching_up"):
                raise
        return [await self._delegate_request(request, content)]

    async def _select_bundle(self, body: _PredictFields) -> tuple[Bundle, bool]:
        """Also return whether it is stale."""
        spec = self._get_spec("latest")
        requested = {parse_expert(spec, key): version for key, version in body.min_versions.items()}

        def get_min_versions(channel: Channel) -> Mapping[int, int]:
            return requested if body.min_versions_channel in (None, channel) else {}

        stale = await self._select_stale(body.channel) if body.allow_stale and self._select_stale else None
        if stale and stale.has_versions(get_min_versions(stale.channel)):
            return stale, True
        bundle = await self._select_served(body.channel, get_min_versions("latest"))
        if bundle.promotion:
            bundle.check_versions(get_min_versions("approved"))
        return bundle, False

    async def _collect_texts(self, body: _LazyPredictBody, spec: ModelSpec) -> Sequence[Note]:
        if body.records is None:
            return body.texts or ()
        texts: list[Note] = []
        note_format, columns, byte_count = self._get_note_format(spec), spec.columns or (), 0
        try:
            if body.text_columns:
                check_columns(body.text_columns)
                text_columns = expand_explicit_columns(body.text_columns, columns)
                note_format = bind_columns(
                    msgspec.structs.replace(note_format, text_columns=text_columns), spec.get_columns()
                )
            notes = join_records(_decode_records(body.records), note_format)
            for record, note in zip(body.records, notes, strict=True):
                texts.append(note)
                if (byte_count := byte_count + len(record)) > _RECORD_BATCH_BYTES:
                    byte_count = 0
                    await asyncio.sleep(0)
        except InputError as error:
            raise RefusalError("bad_request", str(error)) from None
        return texts

    def _get_note_format(self, spec: ModelSpec) -> NoteFormat:
        return self._bind_columns(spec.get_columns(), spec.fhir_sources or ())

    @Operation(
        "The labels and the columns",
        (Scope.PREDICT, Scope.CONTRIBUTE, Scope.MONITOR),
        query=_SchemaQuery,
        is_thread_safe=True,
    )
    async def _get_schema(self, request: web.Request) -> web.Response:
        spec = self._get_spec(decode_query(request, _SchemaQuery).channel)
        schema = {
            "labels": spec.labels,
            "urgent_indices": spec.list_urgent_indices(),
            "columns": spec.columns or (),
        }
        fields = msgspec.structs.asdict(self._get_note_format(spec))
        # The URL may have a password.
        del fields["sql_url"], fields["sql_query"]
        return create_json_response(fields | schema)
