"""Sends an operator's HTTP request to the core, with who made it and why."""

import unicodedata
from urllib.parse import unquote

from aiohttp import web

from peermoe.coordinator.core import events
from peermoe.coordinator.service import CoordinatorService
from peermoe.errors import RefusalError
from peermoe.http_api.operations import TOKEN_KEY

_MAX_USER_LENGTH, _MAX_REASON_LENGTH = 64, 500


def read_attribution(request: web.Request) -> tuple[str, str]:
    """Return the actor and the reason. The token's name is authenticated, and `X-User` is not."""
    user = _read_header(request, "X-User", _MAX_USER_LENGTH)
    actor = request[TOKEN_KEY].name + (f" ({user})" if user else "")
    return actor, _read_header(request, "X-Reason", _MAX_REASON_LENGTH)


def send_operator_event(
    service: CoordinatorService, request: web.Request, event: events.OperatorEvent
) -> list[events.Effect]:
    return service.get_core().send_event(events.Attributed(event, *read_attribution(request)))


def _read_header(request: web.Request, name: str, max_length: int) -> str:
    text = " ".join(unquote(request.headers.get(name, "").encode(errors="surrogateescape")).split())
    if any(unicodedata.category(character) == "Cc" for character in text):
        raise RefusalError("bad_request", f"{name} has a control character")
    if len(text) > max_length:
        raise RefusalError("bad_request", f"{name} has {len(text)} characters; the limit is {max_length}")
    return text
