"""A standby's copy of the ledger lags, so it asks the active coordinator whether a token is revoked."""

import asyncio
from collections.abc import Coroutine
from typing import Any

import msgspec

from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import HTTP_TIMEOUT_S, OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.protocol.link import is_link_message
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport.connection import Connection, Response
from peermoe.transport.tls import COORDINATOR_ROLE


class ReadTokenCutoff(msgspec.Struct, frozen=True):
    """A standby's call, answered with `TokenCutoff`. Unlike `Follow`, it is encoded as a map."""

    name: str


class TokenCutoff(msgspec.Struct, frozen=True, array_like=True):
    # The Unix time before which the name's API tokens are revoked.
    cutoff_ms: int


class StandbyTokenChecks:
    """Both ends of the call. It handles the coordinator role, and passes other requests to the feed."""

    def __init__(self, service: CoordinatorService) -> None:
        self._service = service
        self._feed = service.endpoint.handlers[COORDINATOR_ROLE]
        self.max_frame_bytes = self._feed.max_frame_bytes
        self._failed_connection: Connection | None = None
        self._failed_at = 0.0

    async def fetch_cutoff(self, name: str) -> int:
        """Raises RefusalError. Refused calls cost server bytes too, so they back off."""
        service, now = self._service, asyncio.get_running_loop().time()
        for connection in list(service.endpoint.connections):
            is_delayed = connection is self._failed_connection and now - self._failed_at < HTTP_TIMEOUT_S
            if connection.identity.role != COORDINATOR_ROLE or is_delayed:
                continue
            try:
                async with limit_running_time(OPERATION_TIMEOUT_S / 2):
                    answer = await connection.call_peer(ReadTokenCutoff(name), TokenCutoff, is_watched=False)
                return answer.cutoff_ms
            except (OSError, RefusalError):
                self._failed_connection, self._failed_at = connection, now
        raise RefusalError("standby", f"the token is unconfirmed: {service.ledger.describe_wait()}")

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        if is_link_message(body):
            return self._read_cutoff(msgspec.msgpack.decode(body, type=ReadTokenCutoff).name)
        return self._feed.handle_request(connection, body)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        self._feed.handle_notification(connection, body)

    async def _read_cutoff(self, name: str) -> TokenCutoff:
        async with self._service.confirm_reads("token checks of standbys"):
            return TokenCutoff(self._service.get_core().view.state.api_tokens.cutoffs_ms.get(name, 0))
