"""Decodes the query and the body of an HTTP request within limits, and encodes JSON responses."""

import codecs
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.timeouts import limit_running_time

T = TypeVar("T")

PARSER_ERRORS = (HttpProcessingError, web.RequestPayloadError)


def create_json_response(content: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(content), status=status, content_type="application/json")


def decode_query(request: web.Request, query_type: type[T]) -> T:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise RefusalError("bad_request", f"invalid query {request.query_string[:200]!r}: {error}") from error


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    return await run_on_loop(request.task.get_loop(), _read_body(request, max_bytes))


async def _read_body(request: web.Request, max_bytes: int) -> bytes:
    too_large = RefusalError("request_too_large", f"the body exceeds the limit of {max_bytes} bytes")
    if (request.content_length or 0) > max_bytes:
        raise too_large
    if (encoding := request.headers.get("Content-Encoding", "identity")).lower() != "identity":
        raise RefusalError(
            "bad_request", f"Content-Encoding is {encoding[:40]!r}; send the body uncompressed"
        )
    try:
        # aiohttp has no timeout for a body, and never wakes the reader of one with a malformed chunk.
        async with limit_running_time(HTTP_TIMEOUT_S):
            return await request.clone(client_max_size=max_bytes + 1).read()
    except web.HTTPRequestEntityTooLarge as error:
        raise too_large from error
    except (OSError, *PARSER_ERRORS) as error:
        message = f"the body is malformed, or incomplete after {HTTP_TIMEOUT_S:g} s ({type(error).__name__})"
        raise RefusalError("bad_request", message) from None


async def decode_body(request: web.Request, body_type: type[T], max_bytes: int = 1 << 16) -> T:
    body = await read_body(request, max_bytes)
    try:
        return msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise RefusalError("bad_request", f"invalid JSON body: {error}") from error
