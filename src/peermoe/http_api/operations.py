"""Declares who may call each HTTP handler, and derives the OpenAPI document from those declarations."""

from collections.abc import Callable
from dataclasses import dataclass
from importlib.metadata import version
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from peermoe.http_api.tokens import Scope, Token

HandlerT = TypeVar("HandlerT", bound=Callable[..., Any])

BINARY = "application/octet-stream"
# Under this key, an authenticated request has its `Token`.
TOKEN_KEY = "token"


class ErrorAnswer(msgspec.Struct):
    error: str
    message: str


@dataclass(frozen=True)
class Operation:
    """`body` and `answer` are the types of JSON content, or the media types of other content."""

    summary: str
    # Any of these, or `admin`, permits the call. With None it needs no token.
    scopes: tuple[Scope, ...] | None = ()
    answer: Any = dict[str, Any]
    body: Any = None
    query: type[msgspec.Struct] | None = None
    statuses: tuple[int, ...] = (200,)
    # A successful call is left out of the access log.
    is_polled: bool = False
    # The handler may run on the server's own thread.
    is_thread_safe: bool = False

    def __call__(self, handler: HandlerT) -> HandlerT:
        handler.__dict__["operation"] = self
        return handler

    def permits_token(self, token: Token) -> bool:
        return not token.scopes.isdisjoint((Scope.ADMIN, *(self.scopes or ())))


def get_operation(handler: Callable[..., Any]) -> Operation:
    """A handler without a declaration is for the administrator alone."""
    return getattr(handler, "operation", None) or Operation("")


def build_openapi(router: web.UrlDispatcher) -> dict[str, Any]:
    components: dict[str, Any] = {}

    def build_schema(content_type: Any) -> dict[str, Any]:
        (schema,), named = msgspec.json.schema_components(
            [content_type], ref_template="#/components/schemas/{name}"
        )
        components.update(named)
        return schema

    def describe_content(content: Any) -> dict[str, Any]:
        if isinstance(content, str):
            return {"content": {content: {}}}
        return {"content": {"application/json": {"schema": build_schema(content)}}}

    paths: dict[str, dict[str, Any]] = {}
    for route in router.routes():
        if route.method == "HEAD" or route.resource is None:
            continue
        path, operation = route.resource.canonical, get_operation(route.handler)
        parameters = [
            {"name": part.strip("{}"), "in": "path", "required": True, "schema": {"type": "string"}}
            for part in path.split("/")
            if part.startswith("{")
        ]
        parameters += [
            {
                "name": field.name,
                "in": "query",
                "required": field.required,
                "schema": build_schema(field.type),
            }
            for field in (msgspec.structs.fields(operation.query) if operation.query else ())
        ]
        answer = {"description": "Success", **describe_content(operation.answer)}
        paths.setdefault(path, {})[route.method.lower()] = {
            "summary": operation.summary,
            "parameters": parameters,
            "security": [
                {"token": [scope]}
                for scope in (() if operation.scopes is None else (*operation.scopes, "admin"))
            ],
            "responses": dict.fromkeys(map(str, operation.statuses), answer)
            | {"default": {"description": "An error", **describe_content(ErrorAnswer)}},
            **(
                {"requestBody": {"required": True, **describe_content(operation.body)}}
                if operation.body
                else {}
            ),
        }
    return {
        "openapi": "3.1.0",
        "info": {"title": "peermoe", "version": version("peermoe")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
