"""Proves that this coordinator has missed no confirmed revocation of a scoped API token.

A confirmation for each request would exceed a small network's byte allowance, so the active coordinator has a
lease. Its successor confirms no revocation until that lease has expired.
"""

import asyncio
import math

from peermoe.coordinator.service import CoordinatorService
from peermoe.errors import RefusalError

TOKEN_LEASE_S = 30.0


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
