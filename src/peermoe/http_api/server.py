"""A node's HTTP server: listeners, authorisation, JSON errors, the access log and metrics."""

import asyncio
import contextlib
import logging
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric, UnknownMetricFamily
from prometheus_client.process_collector import ProcessCollector
from prometheus_client.registry import Collector

from peermoe.config import ApiConfig, NodeConfig, format_address
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.acceptor import Acceptor
from peermoe.http_api.content import (
    PARSER_ERRORS,
    create_json_response,
    decode_body,
    streamed_sizes,
)
from peermoe.http_api.operations import TOKEN_KEY, Operation, build_openapi, get_operation
from peermoe.http_api.tls import create_tls_context
from peermoe.http_api.tokens import Scope, Token, TokenStore
from peermoe.runtime.crash_points import CrashPoint, armed_points
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.dial import create_listener
from peermoe.transport.endpoint import Endpoint, PartitionScope

logger = logging.getLogger(__name__)
access_logger = logging.getLogger("peermoe.access")


# The client's address, in a request that the node's child forwards. Without it, the child logs the request.
CLIENT_HEADER = "X-Forwarded-For"
# What the access log shows for a request whose client disconnected, as in nginx.
_CLIENT_CLOSED_STATUS = 499
# Any other refusal is temporary, and answered with 503.
STATUS_BY_CODE = {
    "bad_request": 400,
    "unauthorized": 401,
    "insufficient_scope": 403,
    "not_found": 404,
    "unknown_expert": 404,
    "unknown_node": 404,
    "unknown_release": 404,
    "name_in_use": 409,
    "majority_required": 409,
    "not_promoted": 409,
    "storage_peer": 409,
    "approved_only": 409,
    "release_promoted": 409,
    "release_worse": 409,
    "not_evaluated": 409,
    "replacement_blocked": 409,
    "training_stopped": 409,
    "unknown_base": 409,
    "forked_base": 409,
    "stale_base": 409,
    "conflicting_contribution": 409,
    "outside_retention": 409,
    "request_too_large": 413,
    "invalid_delta": 422,
}
# By the last word of a name. Prometheus reserves `_count` for summaries, except in untyped metrics.
_METRIC_FAMILIES = {"total": CounterMetricFamily, "count": UnknownMetricFamily}


class _Partition(msgspec.Struct):
    scope: PartitionScope


class _Crash(msgspec.Struct):
    point: CrashPoint


class ResponseWithFallback(web.Response):
    """A JSON response, and the 503 that replaces it if the request's token cannot be confirmed."""

    def __init__(self, content: object, create_fallback: Callable[[RefusalError], web.Response]) -> None:
        response = create_json_response(content)
        super().__init__(body=response.body, headers=response.headers)
        self.create_fallback = create_fallback


def _redact_parser_error(record: logging.LogRecord) -> bool:
    """aiohttp's parser errors quote the request, which may hold a note."""
    if record.exc_info and isinstance(error := record.exc_info[1], PARSER_ERRORS):
        record.msg, record.args, record.exc_info = "malformed HTTP request: %s", (type(error).__name__,), None
    return True


async def create_runner(application: web.Application, *, cancels_handlers: bool = False) -> web.AppRunner:
    logging.getLogger("aiohttp.server").addFilter(_redact_parser_error)
    # aiohttp would inflate a compressed body far beyond the size limit, even while it discards it.
    runner = web.AppRunner(
        application,
        access_log=None,
        shutdown_timeout=0.2,
        auto_decompress=False,
        handler_cancellation=cancels_handlers,
    )
    await runner.setup()
    return runner


def _open_listener(address: str) -> socket.socket:
    try:
        return create_listener(address)
    except (OSError, OverflowError) as error:
        raise InputError(f"cannot serve the API on {address}: {error}") from error


def _format_challenge(request: web.Request, code: str) -> str:
    """As in RFC 6750, section 3: a request without credentials gets no error code."""
    error = "invalid_token" if code == "unauthorized" else code
    return 'Bearer realm="peermoe"' + (f', error="{error}"' if "Authorization" in request.headers else "")


async def _call_handler(handler: Handler, request: web.Request) -> web.StreamResponse:
    return await handler(request)


def _is_from_child(request: web.Request) -> bool:
    """A socket pair has no address."""
    return request.remote == ""


def describe_route(request: web.Request) -> str:
    """Only the route's pattern is logged, because a client can put a note into a path or a query."""
    resource = request.match_info.route.resource
    return f"{request.method} {resource.canonical}" if resource else "unknown route"


def _log_access(
    request: web.Request, response: web.StreamResponse, token: Token | None, duration_s: float | None
) -> None:
    fields = {
        "status": response.status,
        "token": token and token.name,
        "client": request.headers.get(CLIENT_HEADER) if _is_from_child(request) else request.remote,
        "request_bytes": request.content_length,
        "response_bytes": response.content_length,
        "duration_ms": duration_s and round(1000 * duration_s, 1),
    }
    access_logger.info(describe_route(request), extra={"fields": fields})


class HttpServer(Collector):
    """`get_metrics` returns gauges, and counters under names that end in `_total`."""

    def __init__(
        self,
        config: ApiConfig,
        get_metrics: Callable[[], Awaitable[Mapping[str, float]]],
        tokens: TokenStore | None = None,
    ) -> None:
        # Raises RefusalError while the node cannot do its work.
        self.check_ready: Callable[[], object] = lambda: None
        self.api_bytes = self.child_api_bytes = 0
        self.listeners: list[socket.socket] = []
        self._config = config
        self._tokens = tokens or TokenStore(config.token_file)
        self._get_metrics = get_metrics
        self._metrics: Mapping[str, float] = {}
        self._tls_contexts: list[ssl.SSLContext | None] = [None]
        self.loop = self._node_loop = asyncio.get_running_loop()

        @web.middleware
        async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
            started_at, operation = time.monotonic(), get_operation(request.match_info.handler)
            response, token = await self._answer_request(request, handler, operation)
            if _is_from_child(request) and CLIENT_HEADER not in request.headers:
                return response
            if not (self._acceptor.is_accepting or _is_from_child(request)):
                # The client's next connection reaches the child.
                response.force_close()
            if not operation.is_polled or response.status in (401, 403):
                _log_access(request, response, token, time.monotonic() - started_at)
            self.api_bytes += (request.content_length or 0) + (response.content_length or 0)
            return response

        self.application = web.Application(middlewares=[guard_request])
        self.application.add_routes(
            [
                web.get("/healthz", self._get_health),
                web.get("/readyz", self._get_readiness),
                web.get("/openapi.json", self._get_openapi),
                web.get("/metrics", self._serve_metrics),
            ]
        )

    async def start_serving(
        self,
        tasks: TaskOwner,
        loop: asyncio.AbstractEventLoop | None = None,
        listeners: Sequence[socket.socket] = (),
    ) -> None:
        """On another thread's `loop`, which it finally stops, no thread-safe operation waits for the node's.

        Other handlers still run on that loop, and use the request's connection only through `run_on_loop`.
        A child passes its parent's `listeners`.
        """
        self.loop = loop = loop or self._node_loop
        # It goes first, so that it also sees the requests that a child forwards.
        self.application.middlewares.insert(0, self._authenticate_connection)
        # A request whose client has disconnected must not count as open, or it could override a refusal.
        self._runner = await run_on_loop(loop, create_runner(self.application, cancels_handlers=True))
        addresses = [format_address("127.0.0.1", self._config.port)]
        if tls := self._config.tls:
            addresses.append(tls.listen_address)
            self._tls_contexts.append(create_tls_context(tls))
        self.listeners += listeners or map(_open_listener, addresses)

        async def create_acceptor() -> Acceptor:
            assert self._runner.server
            return Acceptor(self._runner.server, zip(self.listeners, self._tls_contexts, strict=True))

        self._acceptor = await run_on_loop(loop, create_acceptor())
        await self.set_accepting(True)
        tasks.start_service(self._clean_up_on_stop(loop, self._runner))

    async def set_accepting(self, is_accepting: bool) -> None:
        """The listeners stay open, so no connection is refused while another process takes them over."""

        async def update_acceptor() -> None:
            self._acceptor.set_accepting(is_accepting)

        await run_on_loop(self.loop, update_acceptor())

    async def serve_connection(self, connection: socket.socket) -> None:
        """Answer the requests that the node's child sends through a socket pair."""
        assert self._runner.server
        await run_on_loop(self.loop, self.loop.connect_accepted_socket(self._runner.server, connection))

    def collect(self) -> Iterable[Metric]:
        for name, value in {
            **self._metrics,
            "api_bytes_total": self.api_bytes + self.child_api_bytes,
        }.items():
            family = _METRIC_FAMILIES.get(name.rpartition("_")[2], GaugeMetricFamily)
            yield family(f"peermoe_{name}", name.replace("_", " "), value)

    async def _clean_up_on_stop(self, loop: asyncio.AbstractEventLoop, runner: web.AppRunner) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            self._close_connections()
            await run_on_loop(loop, self._acceptor.stop_accepting())
            for listener in self.listeners:
                listener.close()
            await run_on_loop(loop, runner.cleanup())
            if loop is not self._node_loop:
                loop.call_soon_threadsafe(loop.stop)

    def _close_connections(self) -> None:
        """Called when the server stops, before it waits for the open requests."""

    async def _answer_request(
        self, request: web.Request, handler: Handler, operation: Operation
    ) -> tuple[web.StreamResponse, Token | None]:
        token = None
        try:
            if operation.scopes is not None:
                token = self._authenticate_request(request)
                if not (operation.permits_token(token) or request.match_info.http_exception):
                    scopes = " or ".join((*operation.scopes, Scope.ADMIN))
                    raise RefusalError(
                        "insufficient_scope", f"the token {token.name!r} lacks the scope {scopes}"
                    )
                request[TOKEN_KEY] = token
            if operation.is_thread_safe:
                return await handler(request), token
            if token and request.method != "GET":
                await self._tokens.confirm_token(token)
            result = await run_on_loop(self._node_loop, _call_handler(handler, request))
            # A refusal needs no confirmation, which a standby's open dashboard would request every second.
            if token and request.method == "GET" and result.status != web.HTTPServiceUnavailable.status_code:
                result = await self._confirm_response(result, token)
            return result, token
        except asyncio.CancelledError:
            if not operation.is_polled:
                # A client that has the whole response may disconnect before the handler returns.
                size = streamed_sizes.get(request.task)
                logged = web.StreamResponse(status=_CLIENT_CLOSED_STATUS if size is None else 200)
                logged.content_length = size
                _log_access(request, logged, token, None)
            raise
        except RefusalError as error:
            code, message, status = error.code, str(error), STATUS_BY_CODE.get(error.code, 503)
        except web.HTTPException as error:
            code, status = error.reason.lower().replace(" ", "_"), error.status
            message = f"{request.method} {request.path[:200]}: {error.reason}"
        except Exception:
            logger.exception("%s failed", describe_route(request))
            code, message, status = "internal_error", "see the node's log", 500
        response = create_json_response({"error": code, "message": message}, status)
        if code in ("unauthorized", "insufficient_scope"):
            response.headers["WWW-Authenticate"] = _format_challenge(request, code)
        return response, token

    async def _confirm_response(self, response: web.StreamResponse, token: Token) -> web.StreamResponse:
        try:
            await self._tokens.confirm_token(token)
        except RefusalError as error:
            if error.code in STATUS_BY_CODE or not isinstance(response, ResponseWithFallback):
                raise
            return response.create_fallback(error)
        return response

    @web.middleware
    async def _authenticate_connection(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        streamed_sizes.pop(request.task, None)
        if request.protocol in self._acceptor.anonymous_handlers:
            with contextlib.suppress(RefusalError):
                self._authenticate_request(request)
                self._acceptor.anonymous_handlers.remove(request.protocol)
        return await handler(request)

    def _authenticate_request(self, request: web.Request) -> Token:
        scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
        is_bearer = bool(secret) and scheme.lower() == "bearer"
        token = self._tokens.find_token(secret.encode(errors="surrogateescape")) if is_bearer else None
        if token is None:
            message = (
                "the token is missing, unknown or revoked; send the header 'Authorization: Bearer TOKEN'"
            )
            raise RefusalError("unauthorized", message)
        return token

    @Operation("Whether the process answers", None, is_polled=True)
    async def _get_health(self, _: web.Request) -> web.Response:
        return create_json_response({"status": "ok"})

    @Operation("Whether the node can predict, or coordinate", None, is_polled=True)
    async def _get_readiness(self, _: web.Request) -> web.Response:
        try:
            self.check_ready()
        except RefusalError as error:
            # The reason may name other nodes, and this request has no token.
            raise RefusalError(error.code, "the node is not ready; see /v1/status") from None
        response = create_json_response({"status": "ok"})
        # The dashboard of a failed coordinator reads this from the standbys.
        response.headers["Access-Control-Allow-Origin"] = "*"
        return response

    @Operation("This document", None)
    async def _get_openapi(self, _: web.Request) -> web.Response:
        return create_json_response(build_openapi(self.application.router))

    @Operation("Prometheus metrics", (Scope.MONITOR,), "text/plain", is_polled=True)
    async def _serve_metrics(self, _: web.Request) -> web.Response:
        self._metrics = await self._get_metrics()
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})


class ApiServer(HttpServer):
    """A node's server, which can also inject faults."""

    def __init__(
        self,
        config: NodeConfig,
        endpoint: Endpoint,
        get_metrics: Callable[[], Awaitable[Mapping[str, float]]],
        tokens: TokenStore | None = None,
    ) -> None:
        super().__init__(config.api, get_metrics, tokens)
        self._endpoint = endpoint
        if config.fault_injection:
            self.application.router.add_post("/v1/faults/partition", self._set_partition)
            self.application.router.add_post("/v1/faults/crash", self._arm_crash_point)

    def _close_connections(self) -> None:
        self._endpoint.close()

    @Operation("Cut this node off", body=_Partition)
    async def _set_partition(self, request: web.Request) -> web.Response:
        self._endpoint.set_partition((await decode_body(request, _Partition)).scope)
        return create_json_response({})

    @Operation("Crash this node at a protocol step", body=_Crash)
    async def _arm_crash_point(self, request: web.Request) -> web.Response:
        armed_points.add((await decode_body(request, _Crash)).point)
        return create_json_response({})
