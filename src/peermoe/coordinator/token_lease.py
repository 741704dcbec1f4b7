"""Proves that this coordinator has missed no confirmed revocation of a scoped API token.

A confirmation for each request would exceed a small network's byte allowance, so the active coordinator has a
lease. Its successor confirms no revocation until that lease has expired. A standby's copy of the ledger lags,
so it asks the active coordinator, whose answer has a lease for one token name.
"""

import asyncio
import math

import msgspec

from peermoe.coordinator.service import CoordinatorService
from peermoe.coordinator.standby_feed import ReadRevocations
from peermoe.durations import HTTP_TIMEOUT_S, OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.http_api.tokens import TokenSet
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport.connection import Connection
from peermoe.transport.tls import COORDINATOR_ROLE

TOKEN_LEASE_S = 30.0


class LeasedRevocations(msgspec.Struct, frozen=True, array_like=True):
    # Those of the name's API tokens.
    revocations: TokenSet
    # For how long after the call's start the standby may use them.
    lease_s: float


class TokenLease:
    def __init__(self, service: CoordinatorService) -> None:
        """Create it once the epoch's first record is committed."""
        self._ledger = service.ledger
        self._confirm_reads = service.confirm_reads
        self._replication = service.ledger.get_replication()
        self._get_time = asyncio.get_running_loop().time
        self._earlier_lease_expires_at = self._get_time() + TOKEN_LEASE_S * (self._replication.epoch > 1)
        self._expires_at = -math.inf
        # token name -> the expiry of the standbys' leases for it
        self._standby_expiries: dict[str, float] = {}
        # Any later commit or confirmed read confirms this poll, which renews the lease at no cost.
        self._poll, self._polled_at = self._replication.start_poll(), self._get_time()

    async def renew_lease(self) -> None:
        """Raise RefusalError if another coordinator may have confirmed a revocation."""
        ledger, now = self._ledger, self._get_time()
        if self._replication.confirmed_poll >= self._poll:
            self._expires_at = max(self._expires_at, self._polled_at + TOKEN_LEASE_S)
            self._poll, self._polled_at = self._replication.start_poll(), now
        if now < self._expires_at:
            return
        if not ledger.membership.has_majority(ledger.connections.keys() - ledger.list_stalled_witnesses()):
            raise RefusalError("ledger_unavailable", ledger.describe_wait())
        async with self._confirm_reads():
            pass
        self._expires_at = max(self._expires_at, now + TOKEN_LEASE_S)

    async def grant_standby_lease(self, name: str) -> float:
        """Return its duration. It ends with this coordinator's own, so a successor's wait covers it too."""
        await self.renew_lease()
        self._standby_expiries[name] = self._expires_at
        return self._expires_at - self._get_time()

    async def wait_for_earlier_leases(self, name: str) -> None:
        expires_at = max(self._earlier_lease_expires_at, self._standby_expiries.get(name, -math.inf))
        await asyncio.sleep(expires_at - self._get_time())


class RevocationReader:
    """Reads the ledger's revocations under a lease, on the active coordinator and on a standby."""

    def __init__(self, service: CoordinatorService) -> None:
        self._service = service
        # By epoch, for the current one only.
        self._leases: dict[int, TokenLease] = {}
        # On a standby: token name -> its revocations, and the expiry of that answer's lease
        self._leased_revocations: dict[str, tuple[TokenSet, float]] = {}
        self._call_lock = asyncio.Lock()
        self._failed_connection: Connection | None = None
        self._failed_at = 0.0
        service.standby_feed.read_revocations = self._answer_standby

    def get_lease(self) -> TokenLease:
        """Raises RefusalError unless this coordinator is active."""
        if (epoch := self._service.get_view().state.epoch) not in self._leases:
            self._leases = {epoch: TokenLease(self._service)}
        return self._leases[epoch]

    async def fetch_revocations(self, name: str) -> TokenSet:
        """Raises RefusalError. A standby's concurrent requests share one call's lease."""
        if not self._service.ledger.find_leader():
            await self.get_lease().renew_lease()
            return self._service.get_view().state.api_tokens.create_set()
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

    async def _answer_standby(self, name: str) -> LeasedRevocations:
        lease_s = await self.get_lease().grant_standby_lease(name)
        token_set = self._service.get_view().state.api_tokens.create_set()
        revoked = {identifier: item for identifier, item in token_set.revoked.items() if item == name}
        return LeasedRevocations(TokenSet(revoked=revoked, cutoffs_ms=token_set.cutoffs_ms), lease_s)
