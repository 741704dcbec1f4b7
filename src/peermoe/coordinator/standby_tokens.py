"""A standby's copy of the ledger lags, so it asks the active coordinator whether a token is revoked.

The answer has a lease, and no revocation of that name is confirmed until it has expired.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from peermoe.coordinator.service import CoordinatorService
from peermoe.coordinator.token_lease import TokenLease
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
    # For how long after the call's start the standby may use `cutoff_ms`.
    lease_s: float = 0.0


class StandbyTokenChecks:
    """Both ends of the call. It handles the coordinator role, and passes other requests to the feed."""

    def __init__(self, service: CoordinatorService, get_lease: Callable[[], TokenLease]) -> None:
        self._service = service
        self._get_lease = get_lease
        # token name -> its cutoff, and the expiry of that answer's lease
        self._leased_cutoffs: dict[str, tuple[int, float]] = {}
        self._call_lock = asyncio.Lock()
        self._feed = service.endpoint.handlers[COORDINATOR_ROLE]
        self.max_frame_bytes = self._feed.max_frame_bytes
        self._failed_connection: Connection | None = None
        self._failed_at = 0.0

    async def fetch_cutoff(self, name: str) -> int:
        """Raises RefusalError. Concurrent requests share one call's lease."""
        async with self._call_lock:
            if asyncio.get_running_loop().time() >= self._leased_cutoffs.get(name, (0, -math.inf))[1]:
                self._leased_cutoffs[name] = await self._call_active_coordinator(name)
            return self._leased_cutoffs[name][0]

    async def _call_active_coordinator(self, name: str) -> tuple[int, float]:
        """Refused calls cost server bytes too, so they back off."""
        service, now = self._service, asyncio.get_running_loop().time()
        for connection in list(service.endpoint.connections):
            is_delayed = connection is self._failed_connection and now - self._failed_at < HTTP_TIMEOUT_S
            if connection.identity.role != COORDINATOR_ROLE or is_delayed:
                continue
            try:
                async with limit_running_time(OPERATION_TIMEOUT_S / 2):
                    answer = await connection.call_peer(ReadTokenCutoff(name), TokenCutoff, is_watched=False)
                return answer.cutoff_ms, now + answer.lease_s
            except (OSError, RefusalError):
                self._failed_connection, self._failed_at = connection, now
        raise RefusalError("standby", f"the token is unconfirmed: {service.ledger.describe_wait()}")

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        if is_link_message(body):
            return self._read_cutoff(msgspec.msgpack.decode(body, type=ReadTokenCutoff))
        return self._feed.handle_request(connection, body)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        self._feed.handle_notification(connection, body)

    async def _read_cutoff(self, request: ReadTokenCutoff) -> TokenCutoff:
        state = self._service.get_core().view.state
        lease_s = await self._get_lease().grant_standby_lease(request.name)
        return TokenCutoff(state.api_tokens.cutoffs_ms.get(request.name, 0), lease_s)
