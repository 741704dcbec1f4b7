"""Keeps connections to the coordinators, for a clinic's session and for a witness.

The clinic stays connected to the standbys too, so a takeover moves the session without a handshake.
"""

import asyncio
import itertools
import logging
import math
import random
import re
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from peermoe.config import Credentials
from peermoe.durations import OPERATION_TIMEOUT_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.ledger.losses import Evidence
from peermoe.protocol import link
from peermoe.runtime.tasks import Signal
from peermoe.transport import tls
from peermoe.transport.allowance import CLIENT_HELLO_BYTES, DIAL_BYTES
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint, ShortUptimeError
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

SILENCE_TIMEOUT_S = 5.0
_MIN_REDIAL_S = 6 * TICK_S
_MAX_REJECTION_DELAY_S = 300.0
# The delay is this share of the outage so far, so the number of attempts grows with its logarithm.
_OUTAGE_SHARE = 0.1
# Unanswered handshakes at one address take this share of the limiter's refill in a long outage.
_HANDSHAKE_SHARE = 0.2
# A coordinator has left a restart loop once it has run this many times as long as its predecessors.
_UPTIME_RATIO = 1.5
# Of the interval at which the active coordinator probes an idle clinic: the silence after which a clinic or a
# witness probes it, a standby, and either one behind a NAT or proxy that has dropped an idle connection.
_ACTIVE_PROBE_RATIO, _STANDBY_PROBE_RATIO, _KEEPALIVE_RATIO = 1.25, 5.0, 1 / 3
# OpenSSL's reasons. Under TLS 1.3 the coordinator's alert arrives as the loss of an open connection.
_REJECTED_CERTIFICATE_PATTERN = re.compile("CERTIFICATE_VERIFY_FAILED|_ALERT_")


class _RestartLoop:
    """Keeps the last tokens for the coordinator process that outlives a restart loop."""

    def __init__(self, limiter: ByteLimiter) -> None:
        self._limiter = limiter
        # For each of the last connections, while they are too short to repay their tokens.
        self._min_uptimes_s: deque[float] = deque(maxlen=3)

    def add_connection(self, idle_s: float, lifetime_s: float) -> None:
        """The connection was open for `idle_s` before its handshake, and for `lifetime_s` after it."""
        self._min_uptimes_s.append(idle_s + _UPTIME_RATIO * lifetime_s)
        if idle_s + lifetime_s > self._limiter.reconnection_s:
            self._min_uptimes_s.clear()

    def get_min_uptime_s(self, epoch_grant_count: int) -> float:
        if len(self._min_uptimes_s) < 2 or self._limiter.covers_reconnections(2.5, epoch_grant_count):
            return 0.0
        return min(max(self._min_uptimes_s), self._limiter.reconnection_s)


class CoordinatorDialer:
    def __init__(self, endpoint: Endpoint) -> None:
        assert endpoint.link.limiter
        self.limiter = endpoint.link.limiter
        # These two are from the last Welcome. In a large fleet, a reconnection before `min_timeout_s` would
        # only add to the coordinator's backlog.
        self.clinic_count, self.min_timeout_s = 1, 0.0
        wait_s = DIAL_BYTES / self.limiter.refill_rate
        self.last_error = (
            f"not connected yet; the byte allowance delays a new process by up to {wait_s:.0f} s"
        )
        self.is_revoked = False
        # The clinic's own connections, as opposed to its witness's. That of the highest epoch is active.
        self.clinic_addresses: dict[Connection, str] = {}
        self.on_active_change: Callable[[Connection | None], None] | None = None
        self.disconnected_at = math.inf
        self._epochs: dict[Connection, int] = {}
        self._active: Connection | None = None
        # How many more epochs the ledger would give a grant.
        self._grant_count = self.limiter.allowance.shares.epoch_grant_count
        self._standby_addresses: set[str] = set()
        # address -> the refusal, until a coordinator there has this node's protocol version
        self.version_mismatches: dict[str, str] = {}
        # Connections that fell silent although the coordinator accepted a new one at once.
        self.idle_drop_count = 0
        self.changed = Signal()
        self._endpoint = endpoint
        self._has_connected = False
        self._connection_counts: Counter[str] = Counter()
        self._address_indices: dict[str, int] = {}
        self._reachable_addresses: set[str] = set()
        self._loop = asyncio.get_running_loop()
        self._outage_started_at = self._loop.time()

    def compute_max_redial_s(self, outage_s: float) -> float:
        """Return the sum of an unanswered attempt and the delay with its largest jitter."""
        delay_s = min(_OUTAGE_SHARE * outage_s, self.limiter.idle_probe_s)
        return min(outage_s, OPERATION_TIMEOUT_S) + 1.5 * delay_s

    def follow_active(
        self,
        addresses: Sequence[str],
        create_evidence: Callable[[], Evidence],
        on_change: Callable[[Connection | None], None],
    ) -> None:
        """The first call starts the clinic's connections, which outlive a replacement of the model."""
        for address in dict.fromkeys(() if self.on_active_change else addresses):
            serve = partial(self._serve_clinic, address, create_evidence)
            self._endpoint.tasks.start_service(self.maintain_connection(address, serve))
        self.on_active_change = on_change
        if self._active and not self._active.closed.done():
            on_change(self._active)

    def handle_role(self, connection: Connection, message: link.Active | link.Standby) -> None:
        if connection not in self.clinic_addresses:
            return
        if isinstance(message, link.Active):
            self._epochs[connection], self._grant_count = message.epoch, message.grant_count
            self._choose_active()
        else:
            self._standby_addresses.add(self.clinic_addresses[connection])
        self.changed.notify_waiters()

    async def maintain_connection(
        self,
        address: str,
        serve: Callable[[Connection], Awaitable[None]],
        credentials: Credentials | None = None,
    ) -> None:
        """Dial `address` for as long as the process runs. `serve` returns once its connection has closed."""
        closed_at, rejection_count, logged_message, has_expired = self._loop.time(), 0, "", False
        loop = _RestartLoop(self.limiter)
        # All clinics spend their first tokens on the same coordinator, and on its ledger first.
        rank = 2 * self._address_indices.setdefault(address, len(self._address_indices)) + (not credentials)
        for attempt_index in itertools.count():
            wait_s = await self._wait_for_tokens(address, rank, is_first=not attempt_index)
            dialled_at, connected = self._loop.time(), asyncio.Event()
            identity = self._endpoint.identity
            min_uptime_s = loop.get_min_uptime_s(self._grant_count)
            result = await self._dial_coordinator(
                address, credentials, connected.set, rank, min_uptime_s, wait_s
            )
            # A slow failure may mean that the coordinator is overloaded.
            min_delay_s = max(
                min(self._loop.time() - dialled_at - min_uptime_s, OPERATION_TIMEOUT_S) / 5, _MIN_REDIAL_S
            )
            if isinstance(result, Exception):
                error, has_expired = result, False
                # Beside an open connection, the attempt has only lacked its tokens.
                if not (isinstance(error, ShortUptimeError) or self._connection_counts[address]):
                    self._reachable_addresses.discard(address)
            else:
                self.idle_drop_count += has_expired and min_delay_s == _MIN_REDIAL_S
                connected_at, was_spare = self._loop.time(), self._is_spare(address)
                self._reachable_addresses.add(address)
                if not (self._active or credentials):
                    # A coordinator may take a grant, and crash before it says so.
                    self._grant_count = max(self._grant_count - 1, 0)
                self._connection_counts[address] += 1
                await serve(result)
                self._connection_counts[address] -= 1
                self._standby_addresses.discard(address)
                if not was_spare:
                    loop.add_connection(min_uptime_s, self._loop.time() - connected_at)
                error, has_expired, closed_at = (
                    result.close_reason,
                    result.lease.has_expired,
                    self._loop.time(),
                )
            self.last_error = f"{address}: {str(error) or type(error).__name__}"
            if identity != self._endpoint.identity:
                # A refusal of the previous key says nothing about the new one.
                error = ConnectionResetError("the key was rotated")
            self.is_revoked |= not credentials and isinstance(error, RefusalError) and error.code == "revoked"
            self.changed.notify_waiters()
            is_rejection = isinstance(error, RefusalError) or _REJECTED_CERTIFICATE_PATTERN.search(str(error))
            if self.last_error != logged_message:
                logged_message = self.last_error
                logger.log(
                    logging.ERROR if is_rejection else logging.INFO, "no coordinator at %s", logged_message
                )
            if rejection_count := rejection_count + 1 if is_rejection else 0:
                # Each attempt costs a handshake, and most rejections last until an operator acts.
                delay_s = min(2.0 ** min(rejection_count - 1, 10), _MAX_REJECTION_DELAY_S)
                await asyncio.sleep(random.uniform(0.5, 1.5) * delay_s)
            else:
                if isinstance(error, ShortUptimeError):
                    # Such an attempt costs as much as a probe.
                    min_delay_s = max(
                        dialled_at + self.limiter.idle_probe_s - self._loop.time(), _MIN_REDIAL_S
                    )
                await self._wait_to_redial(
                    address, closed_at, min_delay_s, connected.is_set() and error is result
                )

    async def wait_for_disconnect(
        self,
        connection: Connection,
        timeout_s: float,
        get_max_interval: Callable[[], float] = lambda: math.inf,
        on_change: Callable[[bool], None] | None = None,
        is_active: Callable[[], bool] = lambda: True,
        get_min_timeout: Callable[[], float] = lambda: 0.0,
    ) -> None:
        """`get_max_interval` bounds the probe interval. The callables are read again after each `changed`."""
        connection.closed.add_done_callback(lambda _: self.changed.notify_waiters())
        while not connection.closed.done():
            ratio = _ACTIVE_PROBE_RATIO if is_active() else _STANDBY_PROBE_RATIO
            idle_s = self.limiter.idle_probe_s * (_KEEPALIVE_RATIO if self.idle_drop_count else ratio)
            close_after_s = max(timeout_s, self.min_timeout_s, get_min_timeout())
            connection.watch_liveness(min(idle_s, get_max_interval()), close_after_s, on_change)
            await self.changed.wait_for_change()

    async def _serve_clinic(
        self, address: str, create_evidence: Callable[[], Evidence], connection: Connection
    ) -> None:
        self.clinic_addresses[connection] = address
        connection.send_notification(link.Connected(create_evidence()))
        await self.wait_for_disconnect(
            connection, SILENCE_TIMEOUT_S, is_active=lambda: connection is self._active
        )
        del self.clinic_addresses[connection]
        self._epochs.pop(connection, None)
        if connection is self._active:
            # Every address is worth frequent attempts again.
            self.disconnected_at = self._outage_started_at = self._loop.time()
            self._choose_active()
            self.changed.notify_waiters()

    def _choose_active(self) -> None:
        previous, self._active = self._active, max(self._epochs, key=self._epochs.__getitem__, default=None)
        if self._active is not previous and self.on_active_change:
            if previous:
                self._epochs.pop(previous, None)
                previous.abort()
            self.on_active_change(self._active)

    def _is_spare(self, address: str) -> bool:
        """Whether another coordinator is active, or is reachable and precedes this one as a candidate."""
        if self._active:
            return address != self.clinic_addresses[self._active]
        earlier = itertools.takewhile(address.__ne__, self._address_indices)
        return not self._reachable_addresses.difference(self._standby_addresses).isdisjoint(earlier)

    async def _wait_for_tokens(self, address: str, rank: int, is_first: bool) -> int:
        """A standby's connections get only what a session or a takeover leaves.

        A new process first offers the coordinator to pay. Return the seconds that its own tokens then need.
        """
        if is_first and self.limiter.compute_dial_wait_s() > STALL_S:
            # These attempts keep their order, and precede the retries at an unreachable address.
            await self.limiter.wait_for_tokens(CLIENT_HELLO_BYTES, -1 / (rank + 2))
            if not self._has_connected:
                return self.limiter.compute_dial_wait_s()
        while True:
            if self.limiter.is_refill_slow:
                await self.changed.wait_until(lambda: self._active or not self._is_spare(address), STALL_S)
            while self._is_spare(address) and self.limiter.is_low:
                await self.changed.wait_for_change(_MIN_REDIAL_S)
            await self.limiter.wait_for_tokens(DIAL_BYTES, rank)
            if not (self._is_spare(address) and self.limiter.is_low):
                return 0

    async def _dial_coordinator(
        self,
        address: str,
        credentials: Credentials | None,
        on_connect: Callable[[], None],
        rank: int,
        min_uptime_s: float,
        wait_s: int,
    ) -> Connection | Exception:
        """Return the reason if `address` is not an accepting coordinator."""
        timeout_s = max(OPERATION_TIMEOUT_S, self.min_timeout_s)

        def record_connect() -> None:
            self._has_connected = True
            on_connect()

        try:
            connection = await self._endpoint.dial_coordinator(
                address, credentials, timeout_s, record_connect, rank, min_uptime_s, wait_s
            )
        except (OSError, OverflowError, UnicodeError, RefusalError) as error:
            if isinstance(error, RefusalError) and error.code == "protocol_version_mismatch":
                self.version_mismatches[address] = f"{address}: {error}; upgrade the older node"
            return error
        if connection.identity.role == tls.COORDINATOR_ROLE:
            self.version_mismatches.pop(address, None)
            self.changed.notify_waiters()
            return connection
        connection.abort()
        return RefusalError("forbidden", "the node there is not a coordinator")

    async def _wait_to_redial(
        self, address: str, closed_at: float, min_delay_s: float, has_sent_hello: bool
    ) -> None:
        failed_at, jitter = self._loop.time(), random.uniform(0.5, 1.5)
        hello_s = has_sent_hello * CLIENT_HELLO_BYTES / (_HANDSHAKE_SHARE * self.limiter.refill_rate)
        while True:
            outage_s = failed_at - max(closed_at, self._outage_started_at)
            # The SYNs for an absent standby would otherwise take a quarter of a small bucket.
            share = 1 if self.limiter.is_refill_slow and self._is_spare(address) else _OUTAGE_SHARE
            delay_s = max(
                min(share * outage_s, self.limiter.idle_probe_s), min(outage_s, hello_s), min_delay_s
            )
            if (remaining_s := failed_at + jitter * delay_s - self._loop.time()) <= 0:
                return
            await self.changed.wait_for_change(max(remaining_s, TICK_S))
