"""`POST /v1/predict`, as a clinic and `peermoe serve` both answer it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Annotated

import msgspec
from aiohttp import web

from peermoe.blobs.codec import Buffer
from peermoe.config import NoteFormat
from peermoe.data.schema import bind_columns, join_records
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import format_expert
from peermoe.model.protocol import SHARED, ModelSpec
from peermoe.protocol.answers import Predictions
from peermoe.runtime.loops import run_on_loop
from peermoe.serving.prediction import Predictor
from peermoe.transport.api_content import create_json_response, decode_body
from peermoe.transport.api_operations import Operation
from peermoe.transport.api_tokens import Scope

_MAX_PREDICT_BYTES = 32 << 20
_MAX_TEXTS = 100_000
_MAX_TEXT_LENGTH = 100_000
# Larger requests are read one at a time, which bounds their memory.
_MAX_CONCURRENT_BODY_BYTES = 2 << 20
_RECORD_BATCH_LENGTH = 128
_CHUNK_BYTES = 256 << 10

VersionNumber = Annotated[int, msgspec.Meta(ge=-(1 << 62), le=1 << 62)]
_Text = Annotated[str, msgspec.Meta(max_length=_MAX_TEXT_LENGTH)]


class _PredictBody(msgspec.Struct):
    texts: Annotated[list[_Text], msgspec.Meta(max_length=_MAX_TEXTS)] | None = None
    records: (
        Annotated[list[dict[str, _Text | int | float | bool | None]], msgspec.Meta(max_length=_MAX_TEXTS)]
        | None
    ) = None
    min_versions: dict[str, VersionNumber] = {}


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
    response = web.StreamResponse(headers=headers)
    response.content_type, response.content_length = content_type, size
    await run_on_loop(request.task.get_loop(), _write_parts(request, response, parts))
    return response


async def _write_parts(request: web.Request, response: web.StreamResponse, parts: Sequence[Buffer]) -> None:
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        for part in () if request.method == "HEAD" else [memoryview(part) for part in parts]:
            for start in range(0, len(part), _CHUNK_BYTES):
                await response.write(part[start : start + _CHUNK_BYTES])
                await asyncio.sleep(0)


class PredictionApi:
    def __init__(
        self,
        spec: ModelSpec,
        predictor: Predictor,
        wait_until_readable: Callable[[Mapping[int, int]], Awaitable[None]],
        note_format: NoteFormat | None = None,
    ) -> None:
        """`wait_until_readable` raises RefusalError unless the model is at the given minimum versions."""
        self.predictor = predictor
        self._spec = spec
        self._note_format = bind_columns(note_format or NoteFormat(), spec.columns or ())
        self._wait_until_readable = wait_until_readable
        self._large_request_lock = asyncio.Lock()

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/predict", self.answer_request), web.get("/v1/schema", self._get_schema)]

    @Operation(
        "Predict `texts` or `records`", (Scope.PREDICT,), Predictions, _PredictBody, is_thread_safe=True
    )
    async def answer_request(self, request: web.Request) -> web.StreamResponse:
        is_large = _MAX_CONCURRENT_BODY_BYTES < (request.content_length or 0) <= _MAX_PREDICT_BYTES
        async with self._large_request_lock if is_large else contextlib.nullcontext():
            body = await decode_body(request, _PredictBody, _MAX_PREDICT_BYTES)
            texts = await self._collect_texts(body)
            await self._wait_until_readable(
                {parse_expert(self._spec, expert): version for expert, version in body.min_versions.items()}
            )
            parts = await self.predictor.predict_texts(texts)
        return await send_parts(request, parts, "application/json")

    async def _collect_texts(self, body: _PredictBody) -> list[str]:
        if body.records is None and body.texts is not None:
            return body.texts
        if body.records is None or body.texts is not None:
            raise RefusalError("bad_request", "the body must have either `texts` or `records`")
        texts: list[str] = []
        try:
            for note in join_records(body.records, self._note_format):
                texts.append(note)
                if len(texts) % _RECORD_BATCH_LENGTH == 0:
                    await asyncio.sleep(0)
        except InputError as error:
            raise RefusalError("bad_request", str(error)) from None
        return texts

    @Operation(
        "The labels and the columns", (Scope.PREDICT, Scope.CONTRIBUTE, Scope.MONITOR), is_thread_safe=True
    )
    async def _get_schema(self, _: web.Request) -> web.Response:
        schema = {"labels": self._spec.labels, "columns": self._spec.columns or ()}
        return create_json_response(schema | msgspec.structs.asdict(self._note_format))
