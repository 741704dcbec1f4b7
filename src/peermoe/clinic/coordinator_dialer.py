"""Keeps connections to the coordinators, for a clinic's session and for a witness."""

import asyncio
import logging
import math
import random
import re
from collections.abc import Awaitable, Callable

from peermoe.clinic.dial_debt import DialDebt
from peermoe.config import Credentials
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal
from peermoe.transport import tls
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

SILENCE_TIMEOUT_S = 5.0
_MIN_REDIAL_S = 6 * TICK_S
_MAX_REJECTION_DELAY_S = 300.0
# The delay is this share of the outage so far, so the number of attempts grows with its logarithm.
_OUTAGE_SHARE = 0.1
# Of the coordinator's probe interval: when the clinic probes, and when it does so behind a NAT or proxy that
# has dropped an idle connection. A shorter interval would not fit in the coordinator's allowance.
_PROBE_RATIO, _KEEPALIVE_RATIO = 1.25, 1 / 3
# OpenSSL's reasons. Under TLS 1.3 the coordinator's alert arrives as the loss of an open connection.
_REJECTED_CERTIFICATE_PATTERN = re.compile("CERTIFICATE_VERIFY_FAILED|_ALERT_")
# IP-level bytes of SYN and RST; of an attempt that ends within the handshake; and of a whole handshake.
_REFUSED_BYTES, _INTERRUPTED_BYTES, HANDSHAKE_BYTES = 120, 800, 5000


def format_account(address: str, witness: Credentials | None) -> str:
    """A witness has a debt of its own, so that neither of its host's connections can delay the other."""
    return f"witness {address}" if witness else address


class CoordinatorDialer:
    def __init__(self, endpoint: Endpoint, debt: DialDebt) -> None:
        self.debt = debt
        # The coordinator probes an idle clinic this often, so only a longer silence is suspicious.
        self.probe_interval_s = 4.0
        self.last_error = "not connected yet"
        self.is_revoked = False
        # Connections that fell silent although the coordinator accepted a new one at once.
        self.idle_drop_count = 0
        self.changed = Signal()
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self._outage_started_at = self._loop.time()

    def start_outage(self) -> None:
        """The active coordinator is gone, so every address is worth frequent attempts again."""
        self._outage_started_at = self._loop.time()
        self.changed.notify_waiters()

    async def maintain_connection(
        self,
        address: str,
        serve: Callable[[Connection], Awaitable[None]],
        credentials: Credentials | None = None,
    ) -> None:
        """Dial `address` for as long as the process runs. `serve` returns once its connection has closed."""
        closed_at, rejection_count, logged_message = self._loop.time(), 0, ""
        account, has_expired = format_account(address, credentials), False
        while True:
            if (delay_s := self.debt.compute_delay(account)) > self.probe_interval_s:
                self.last_error = (
                    f"{address}: repeated reconnections have used up the coordinator's byte allowance; "
                    f"the next attempt follows in {delay_s:.0f} s"
                )
                logger.warning("no coordinator at %s", self.last_error)
            while (delay_s := self.debt.compute_delay(account)) > 0:
                await self.changed.wait_for_change(max(delay_s, _MIN_REDIAL_S))
            dialled_at = self._loop.time()
            result = await self.dial_coordinator(address, credentials)
            # A slow failure may mean that the coordinator is overloaded.
            min_delay_s = max((self._loop.time() - dialled_at) / 5, _MIN_REDIAL_S)
            if isinstance(result, Exception):
                error, has_expired = result, False
            else:
                self.idle_drop_count += has_expired and min_delay_s == _MIN_REDIAL_S
                await serve(result)
                has_expired = result.lease.has_expired
                error, closed_at = result.close_reason, self._loop.time()
            self.last_error = f"{address}: {str(error) or type(error).__name__}"
            self.is_revoked |= not credentials and isinstance(error, RefusalError) and error.code == "revoked"
            self.changed.notify_waiters()
            is_rejection = isinstance(error, RefusalError) or _REJECTED_CERTIFICATE_PATTERN.search(str(error))
            if self.last_error != logged_message:
                logged_message = self.last_error
                logger.log(
                    logging.ERROR if is_rejection else logging.INFO, "no coordinator at %s", logged_message
                )
            rejection_count = rejection_count + 1 if is_rejection else 0
            await self._wait_to_redial(closed_at, min_delay_s, rejection_count)

    async def dial_coordinator(self, address: str, credentials: Credentials | None) -> Connection | Exception:
        """Return the reason if `address` is not an accepting coordinator."""
        try:
            connection = await self._endpoint.dial_node(address, credentials)
        except (OSError, OverflowError, UnicodeError, RefusalError) as error:
            # A rejection needs an operator, who must not find the node in debt after the repair.
            if not isinstance(error, RefusalError) and not _REJECTED_CERTIFICATE_PATTERN.search(str(error)):
                is_refused = isinstance(error, ConnectionRefusedError)
                self.debt.add_debt(
                    format_account(address, credentials),
                    _REFUSED_BYTES if is_refused else _INTERRUPTED_BYTES,
                    is_stored=False,
                )
            return error
        self.debt.add_debt(format_account(address, credentials), HANDSHAKE_BYTES)
        if connection.identity.role == tls.COORDINATOR_ROLE:
            return connection
        connection.abort()
        return RefusalError("forbidden", "the node there is not a coordinator")

    async def wait_for_disconnect(
        self,
        connection: Connection,
        timeout_s: float,
        get_max_interval: Callable[[], float] = lambda: math.inf,
        on_change: Callable[[bool], None] | None = None,
    ) -> None:
        """`get_max_interval` bounds the probe interval, and is read again after each `changed`."""
        connection.closed.add_done_callback(lambda _: self.changed.notify_waiters())
        while not connection.closed.done():
            ratio = _KEEPALIVE_RATIO if self.idle_drop_count else _PROBE_RATIO
            connection.watch_liveness(
                min(ratio * self.probe_interval_s, get_max_interval()), timeout_s, on_change
            )
            await self.changed.wait_for_change()

    async def _wait_to_redial(self, closed_at: float, min_delay_s: float, rejection_count: int) -> None:
        failed_at, jitter = self._loop.time(), random.uniform(0.5, 1.5)
        if rejection_count:
            # Each attempt costs a handshake, and most rejections last until an operator acts.
            await asyncio.sleep(jitter * min(2.0 ** min(rejection_count - 1, 10), _MAX_REJECTION_DELAY_S))
            return
        while True:
            outage_s = failed_at - max(closed_at, self._outage_started_at)
            delay_s = jitter * max(min(_OUTAGE_SHARE * outage_s, self.probe_interval_s), min_delay_s)
            if (remaining_s := failed_at + delay_s - self._loop.time()) <= 0:
                return
            await self.changed.wait_for_change(max(remaining_s, TICK_S))
