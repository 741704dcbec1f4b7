"""A standby's copy of the ledger lags, so it asks the active coordinator whether a token is revoked.

The answer has a lease, and no revocation of that name is confirmed until it has expired.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from peermoe.coordinator.service import CoordinatorService
from peermoe.coordinator.token_lease import TokenLease
from peermoe.durations import HTTP_TIMEOUT_S, OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.http_api.tokens import TokenSet
from peermoe.protocol.link import is_link_message
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport.connection import Connection, Response
from peermoe.transport.tls import COORDINATOR_ROLE


class ReadRevocations(msgspec.Struct, frozen=True):
    """A standby's call, answered with `LeasedRevocations`. Unlike `Follow`, it is encoded as a map."""

    name: str


class LeasedRevocations(msgspec.Struct, frozen=True, array_like=True):
    # Those of the name's API tokens.
    revocations: TokenSet
    # For how long after the call's start the standby may use them.
    lease_s: float


class StandbyTokenChecks:
    """Both ends of the call. It handles the coordinator role, and passes other requests to the feed."""

    def __init__(self, service: CoordinatorService, get_lease: Callable[[], TokenLease]) -> None:
        self._service = service
        self._get_lease = get_lease
        # token name -> its revocations, and the expiry of that answer's lease
        self._leased_revocations: dict[str, tuple[TokenSet, float]] = {}
        self._call_lock = asyncio.Lock()
        self._feed = service.endpoint.handlers[COORDINATOR_ROLE]
        self.max_frame_bytes = self._feed.max_frame_bytes
        self._failed_connection: Connection | None = None
        self._failed_at = 0.0

    async def fetch_revocations(self, name: str) -> TokenSet:
        """Raises RefusalError. Concurrent requests share one call's lease."""
        async with self._call_lock:
            leased = self._leased_revocations.get(name)
            if not leased or asyncio.get_running_loop().time() >= leased[1]:
                leased = self._leased_revocations[name] = await self._call_active_coordinator(name)
            return leased[0]

    async def _call_active_coordinator(self, name: str) -> tuple[TokenSet, float]:
        """Refused calls cost server bytes too, so they back off."""
        service, now = self._service, asyncio.get_running_loop().time()
        for connection in list(service.endpoint.connections):
            is_delayed = connection is self._failed_connection and now - self._failed_at < HTTP_TIMEOUT_S
            if connection.identity.role != COORDINATOR_ROLE or is_delayed:
                continue
            try:
                async with limit_running_time(OPERATION_TIMEOUT_S / 2):
                    answer = await connection.call_peer(
                        ReadRevocations(name), LeasedRevocations, is_watched=False
                    )
                return answer.revocations, now + answer.lease_s
            except (OSError, RefusalError):
                self._failed_connection, self._failed_at = connection, now
        raise RefusalError("standby", f"the token is unconfirmed: {service.ledger.describe_wait()}")

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        if is_link_message(body):
            return self._read_revocations(msgspec.msgpack.decode(body, type=ReadRevocations).name)
        return self._feed.handle_request(connection, body)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        self._feed.handle_notification(connection, body)

    async def _read_revocations(self, name: str) -> LeasedRevocations:
        lease_s = await self._get_lease().grant_standby_lease(name)
        token_set = self._service.get_core().view.state.api_tokens.create_set()
        revoked = {identifier: item for identifier, item in token_set.revoked.items() if item == name}
        return LeasedRevocations(TokenSet(revoked=revoked, cutoffs_ms=token_set.cutoffs_ms), lease_s)
