"""Decodes the query and the body of an HTTP request within limits, and encodes JSON responses."""

import asyncio
import codecs
import math
from typing import TypeVar
from weakref import WeakKeyDictionary

import msgspec
from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.timeouts import limit_running_time

T = TypeVar("T")

PARSER_ERRORS = (HttpProcessingError, web.RequestPayloadError)
# A body has stalled if at most this much of it arrives in `HTTP_TIMEOUT_S`.
_MIN_PROGRESS_BYTES = 32 << 10
# An operator's request may name every clinic, or describe a model with its whole vocabulary.
_MAX_JSON_BYTES = 16 << 20
# By a connection's task: the size of its current response, once the handler has streamed all of it.
streamed_sizes: WeakKeyDictionary[asyncio.Task[None], int] = WeakKeyDictionary()


def create_json_response(content: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(content), status=status, content_type="application/json")


def decode_query(request: web.Request, query_type: type[T]) -> T:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise RefusalError("bad_request", f"invalid query {request.query_string[:200]!r}: {error}") from error


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    body = bytearray()
    await run_on_loop(request.task.get_loop(), extend_body(request, body, max_bytes))
    return bytes(body)


async def extend_body(
    request: web.Request, body: bytearray, max_bytes: int, pause_bytes: float = math.inf
) -> bool:
    """Append to `body`, on the request's loop. Return False once it is known to exceed `pause_bytes`."""
    if (encoding := request.headers.get("Content-Encoding", "identity")).lower() != "identity":
        raise RefusalError(
            "bad_request", f"Content-Encoding is {encoding[:40]!r}; send the body uncompressed"
        )
    try:
        while (size := max(len(body), request.content_length or 0)) <= max_bytes:
            if size > pause_bytes:
                return False
            expected_size = min(len(body) + _MIN_PROGRESS_BYTES, max_bytes, pause_bytes)
            # aiohttp has no timeout for a body, and never wakes the reader of one with a malformed chunk.
            async with limit_running_time(HTTP_TIMEOUT_S):
                while len(body) <= expected_size:
                    if not (chunk := await request.content.readany()):
                        return True
                    body += chunk
    except TimeoutError:
        # The link may have stalled, so this is a 503, which clients repeat.
        message = f"the body is incomplete after a stall of {HTTP_TIMEOUT_S:g} s, or has a malformed chunk"
        raise RefusalError("body_timeout", message) from None
    except (OSError, *PARSER_ERRORS) as error:
        raise create_body_error(error) from None
    raise RefusalError("request_too_large", f"the body exceeds the limit of {max_bytes} bytes")


def create_body_error(cause: BaseException) -> RefusalError:
    return RefusalError("bad_request", f"the body is malformed or incomplete ({type(cause).__name__})")


async def decode_body(request: web.Request, body_type: type[T], max_bytes: int = _MAX_JSON_BYTES) -> T:
    return decode_json(await read_body(request, max_bytes), body_type)


def decode_json(body: bytes | bytearray, body_type: type[T]) -> T:
    start = len(codecs.BOM_UTF8) * body.startswith(codecs.BOM_UTF8)
    try:
        return msgspec.json.decode(memoryview(body)[start:], type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise RefusalError("bad_request", f"invalid JSON body: {error}") from error
