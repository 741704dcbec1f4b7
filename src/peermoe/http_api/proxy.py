"""Passes HTTP requests from the child that has taken over a node's listeners on to the node."""

import asyncio
import io
import socket
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import Any, Final

import aiohttp
from aiohttp import web
from aiohttp.client_proto import ResponseHandler
from multidict import CIMultiDict, CIMultiDictProxy
from yarl import URL

from peermoe.errors import RefusalError
from peermoe.http_api.content import (
    create_body_error,
    create_json_response,
    decode_json,
)
from peermoe.http_api.operations import ErrorAnswer
from peermoe.http_api.server import CLIENT_HEADER

_HOP_HEADERS: Final = {
    "connection",
    "expect",
    "keep-alive",
    "transfer-encoding",
    "upgrade",
    CLIENT_HEADER.lower(),
}


class _PairConnector(aiohttp.BaseConnector):
    """Each connection is a socket pair, so no other process can reach the node this way."""

    def __init__(self, send_socket: Callable[[socket.socket], object]) -> None:
        super().__init__(limit=0)
        self._send_socket = send_socket

    async def _create_connection(self, req: Any, traces: Any, timeout: Any) -> ResponseHandler:
        loop, (local, remote) = asyncio.get_running_loop(), socket.socketpair()
        with remote:
            self._send_socket(remote)
        return (await loop.create_unix_connection(lambda: ResponseHandler(loop), sock=local))[1]


def _copy_headers(headers: CIMultiDictProxy[str]) -> CIMultiDict[str]:
    items = ((name, value) for name, value in headers.items() if name.lower() not in _HOP_HEADERS)
    return CIMultiDict((name, value.encode(errors="replace").decode()) for name, value in items)


class ApiProxy:
    def __init__(self, send_socket: Callable[[socket.socket], object]) -> None:
        """`send_socket` passes a connection to the node's `HttpServer.serve_connection`."""
        self._session = aiohttp.ClientSession(
            connector=_PairConnector(send_socket),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
        )

    async def forward_request(self, request: web.Request) -> web.StreamResponse:
        """Stream the request and its answer. The node authorises and logs it."""
        headers, response = _copy_headers(request.headers), web.StreamResponse()
        headers[CLIENT_HEADER] = request.remote or ""
        try:
            async with self._send_request(
                request, headers, request.content if request.body_exists else None
            ) as answer:
                response = web.StreamResponse(status=answer.status, headers=_copy_headers(answer.headers))
                await response.prepare(request)
                async for chunk in answer.content.iter_any():
                    await response.write(chunk)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            if not response.prepared and (request.content.exception() or isinstance(error, ValueError)):
                refusal = create_body_error(request.content.exception() or error)
                return create_json_response(ErrorAnswer(refusal.code, str(refusal)), 400)
            # Either the client or the node is gone. The client must not mistake that for an answer.
            if request.transport:
                request.transport.abort()
        return response

    async def fetch_content(self, request: web.Request, body: bytearray) -> bytes:
        """Have the node answer a request that this process has read and will log. Raises RefusalError."""
        try:
            async with self._send_request(
                request, _copy_headers(request.headers), io.BytesIO(body)
            ) as answer:
                content = await answer.read()
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise RefusalError("catching_up", f"the node does not answer ({type(error).__name__})") from None
        if not answer.ok:
            refusal = decode_json(content, ErrorAnswer)
            raise RefusalError(refusal.error, refusal.message)
        return content

    def _send_request(
        self, request: web.Request, headers: CIMultiDict[str], body: object
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        target = request.rel_url.raw_path_qs.encode(errors="replace").decode()
        url = URL(f"http://node/{target.removeprefix('/')}", encoded=True)
        return self._session.request(request.method, url, headers=headers, data=body, allow_redirects=False)
