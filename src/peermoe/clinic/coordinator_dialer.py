"""Keeps connections to the coordinators, for a clinic's session and for a witness."""

import asyncio
import logging
import math
import random
import re
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from operator import countOf

from peermoe.clinic.reconnect_record import ReconnectRecord, ReconnectRecordFile
from peermoe.clinic.restart_loop import RECORD_INTERVAL_S, RestartLoop
from peermoe.config import Credentials
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import RefusalError
from peermoe.protocol import link
from peermoe.protocol.byte_limits import (
    ACTIVE_PROBE_RATIO,
    HOST_PROBE_BYTES,
    PROBE_BYTES,
    STANDBY_PROBE_RATIO,
)
from peermoe.protocol.reconnects import (
    HANDSHAKE_BYTES,
    INTERRUPTED_BYTES,
    MAX_ORDINARY_WAIT_S,
    POSTPONED_BYTES,
    REFUSED_BYTES,
    SYN_BYTES,
    ReconnectRateLimiter,
)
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
# Probes in each `probe_interval_s`, behind a NAT or proxy that has dropped an idle connection.
_KEEPALIVE_COUNT = 3
# OpenSSL's reasons. Under TLS 1.3 the coordinator's alert arrives as the loss of an open connection.
_REJECTED_CERTIFICATE_PATTERN = re.compile("CERTIFICATE_VERIFY_FAILED|_ALERT_")
# Linux repeats a SYN after 1 s at the earliest, so a timeout of n times this value sends at most n.
_SYN_TIMEOUT_S = 0.95
# A network with certificates this new restarts without a wait after a downtime this short.
_NEW_CERTIFICATE_S, _SHORT_DOWNTIME_S = 600.0, 2 * RECORD_INTERVAL_S


def format_limiter_key(address: str, witness: Credentials | None) -> str:
    """A witness has a limit of its own, so that neither of its host's connections can delay the other."""
    return f"witness {address}" if witness else address


def _format_failure_key(key: str) -> str:
    """Failed attempts have a limit of their own, so that an outage cannot delay the next handshake."""
    return f"failures of {key}"


def _format_session_key(key: str) -> str:
    """It counts handshakes, Hellos and Welcomes, and delays only a Hello, which alone can exceed a burst."""
    return f"sessions of {key}"


def _format_postponement_key(key: str) -> str:
    """Beyond this limit, a process waits until its handshakes are no longer early."""
    return f"postponements of {key}"


def _compute_rejection_delay(rejection_count: int) -> float:
    return min(2.0 ** min(rejection_count - 1, 10), _MAX_REJECTION_DELAY_S)


class CoordinatorDialer:
    def __init__(
        self,
        endpoint: Endpoint,
        limiter: ReconnectRateLimiter,
        record: ReconnectRecord | None = None,
        environment: Environment = HOST_ENVIRONMENT,
    ) -> None:
        self.limiter = limiter
        # The coordinator probes an idle clinic this often, so only a longer silence is suspicious.
        self.probe_interval_s = 4.0
        # The same, except that it is an estimate until the first Welcome.
        self.idle_probe_s = 0.0
        # At the start of this process.
        self.certificate_age_s = 0.0
        # False while the request limit has no tokens for keepalives.
        self.allows_keepalives = True
        # In a large fleet, an earlier reconnection would only add to the coordinator's backlog.
        self.min_timeout_s = 0.0
        self.last_error = "not connected yet"
        self.is_revoked = False
        # address -> the refusal, until a coordinator there has this node's protocol version
        self.version_mismatches: dict[str, str] = {}
        # Connections that fell silent although the coordinator accepted a new one at once.
        self.idle_drop_count = 0
        self.changed = Signal()
        self.session: Connection | None = None
        # open connection -> the duration in its last `LedgerOutage`
        self._stated_outages: dict[Connection, float] = {}
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self._started_at = self._outage_started_at = self._last_closed_at = self._loop.time()
        self._paced_until: dict[bool, float] = {}
        # The last wait of `_pace_attempt` for all addresses, and the back-off after the last postponement.
        self._paced_cycle_s = self._postponement_backoff_s = 0.0
        self._has_connected = self._was_covered = False
        # open connection -> its address
        self._addresses: dict[Connection, str] = {}
        # Since the last report to the active coordinator. The handshakes are counted by address.
        self._unreported_handshakes: Counter[str] = Counter()
        self._unreported_failure_bytes = 0
        # limiter key -> the time from which its open connection may carry a Hello that is not covered
        self._hello_due_times: dict[str, float] = {}
        # limiter key -> the cost of its last failed attempt
        self._last_failure_bytes: dict[str, int] = {}
        # The witness's come first, because a recovery needs only those.
        self._link_keys: list[str] = []
        self._address_indices: dict[str, int] = {}
        # Of `search_active_coordinator`. `maintain_connection` takes a result in place of its first attempt.
        self._is_searching = False
        self._search_results: dict[str, Connection | Exception] = {}
        self._found_address: str | None = None
        self._environment = environment
        self._record = record = record or ReconnectRecord()
        self._downtime_s = abs(environment.get_wall_time() - record.connected_at)
        self._restart_loop = RestartLoop(record, environment.get_wall_time())
        if record.period_s:
            limiter.set_period(record.period_s, record.scale)
        if record.has_lost_counts:
            # `_pace_attempt` bounds this clinic, so one early restart need not cost it a whole period.
            limiter.burst_bytes = max(limiter.burst_bytes, HANDSHAKE_BYTES)
        limiter.restore_used_bursts(record.used_bursts, environment.get_wall_time() - record.stored_at)

    async def maintain_record(self, file: ReconnectRecordFile) -> None:
        """Write `file` after each change of the counts, and periodically while a connection is open."""
        record, worker = self._record, self._environment.create_worker("reconnects")
        stored_times: dict[str, float] = {}
        while True:
            has_changed = await self.changed.wait_until(
                lambda: self.limiter.refill_times != stored_times, RECORD_INTERVAL_S
            )
            if has_changed or self._addresses:
                stored_times.clear()
                stored_times.update(self.limiter.refill_times)
                record.stored_at = self._environment.get_wall_time()
                record.connected_at = record.stored_at if self._addresses else record.connected_at
                record.used_bursts = self.limiter.get_used_bursts()
                self._restart_loop.record_uptime(self._loop.time() - self._started_at, self._was_covered)
                await worker.run_function(file.write_record, record)

    @property
    def clinic_count(self) -> int:
        return self._record.clinic_count

    def count_keepalive_bytes(self) -> int:
        """Return the cost of the keepalives in one `probe_interval_s`."""
        return len(self._addresses) * _KEEPALIVE_COUNT * PROBE_BYTES

    def reset_limits(self, period_s: float, scale: float = 1.0, clinic_count: int = 1) -> None:
        """The coordinator's token bucket has covered all reconnections so far."""
        self.limiter.reset_keys(list(self.limiter.refill_times), period_s, scale)
        self._record.has_lost_counts, self._record.period_s, self._record.scale = False, period_s, scale
        self._record.clinic_count, self._was_covered = clinic_count, True
        self._record.session_bytes = 0
        self._hello_due_times.clear()

    def add_session_bytes(self, address: str, epoch: int, byte_count: int) -> None:
        self.limiter.add_bytes(_format_session_key(address), byte_count)
        self._record.session_bytes += byte_count
        self._record.session_epoch = epoch

    def compute_hello_delay(self, address: str) -> float:
        """Return how long the Hello on the connection to `address` waits, unless `reset_limits` is called."""
        return max(self._hello_due_times.get(address, -math.inf) - self._loop.time(), 0.0)

    def set_active_address(self, address: str) -> None:
        self._record.active_address = address

    def take_unmetered_bytes(self, address: str, epoch: int) -> int:
        """Return the uncovered bytes, without those that `address` has metered in `epoch`."""
        metered_count = min(self._unreported_handshakes[address], countOf(self._addresses.values(), address))
        self._clear_unreported_bytes()
        byte_count = self.limiter.count_bytes(list(map(_format_session_key, self._link_keys)))
        session_bytes = (epoch != self._record.session_epoch) * self._record.session_bytes
        # Once a Hello is due, the limiter's refills have paid for all earlier ones beyond a burst.
        if not self.compute_hello_delay(address):
            self._record.session_bytes = min(session_bytes, int(self.limiter.burst_bytes))
        return max(byte_count - metered_count * HANDSHAKE_BYTES, 0) + session_bytes

    async def report_reconnections(self, find_connection: Callable[[], Connection | None]) -> None:
        """Have the active coordinator cover each new connection, such as one to a restarted standby."""
        while True:
            await self.changed.wait_until(
                lambda: self._unreported_handshakes and find_connection() in self._addresses
            )
            connection = find_connection()
            assert connection
            del self._unreported_handshakes[self._addresses[connection]]
            handshake_bytes = self._unreported_handshakes.total() * HANDSHAKE_BYTES
            connection.send_notification(
                link.ReportReconnects(handshake_bytes + self._unreported_failure_bytes)
            )
            self._clear_unreported_bytes()

    def forward_reset(self, source: Connection, message: link.ResetReconnectLimit) -> None:
        """Send `message` to each coordinator other than the one at `source`."""
        connections = {address: connection for connection, address in self._addresses.items()}
        for address, connection in connections.items():
            if address != self._addresses.get(source):
                connection.send_notification(message)

    def _clear_unreported_bytes(self) -> None:
        self._unreported_handshakes.clear()
        self._unreported_failure_bytes = 0

    def compute_max_redial_s(self, outage_s: float) -> float:
        """The sum of an unanswered attempt, the delay with its largest jitter, and a new process's waits."""
        delay_s = min(_OUTAGE_SHARE * outage_s, self.probe_interval_s)
        redial_s = min(outage_s, OPERATION_TIMEOUT_S) + 1.5 * delay_s
        # With lost counts, the clinics connect before the witnesses that start the ledger.
        if self._was_covered or self._record.has_lost_counts:
            return redial_s
        return redial_s + self._paced_cycle_s + 1.5 * self._postponement_backoff_s

    def start_outage(self) -> None:
        """The active coordinator is gone, so every address is worth frequent attempts again."""
        self._outage_started_at = self._loop.time()
        self.changed.notify_waiters()

    def record_outage(self, connection: Connection, duration_s: float) -> None:
        if connection not in self._stated_outages:
            connection.closed.add_done_callback(lambda _: self._stated_outages.pop(connection))
        self._stated_outages[connection] = duration_s
        self.changed.notify_waiters()

    def _compute_outage_interval(self, byte_count: int, disconnected_s: float = 0.0) -> float:
        """`disconnected_s` is the outage's duration if no coordinator is connected to state it."""
        if self.session:
            outage_s = self._stated_outages.get(self.session, 0.0)
        else:
            outage_s = max(self._stated_outages.values(), default=0.0 if self._addresses else disconnected_s)
        return self.limiter.compute_outage_interval(outage_s, byte_count)

    async def maintain_connection(
        self,
        address: str,
        serve: Callable[[Connection], Awaitable[None]],
        credentials: Credentials | None = None,
    ) -> None:
        """Dial `address` for as long as the process runs. `serve` returns once its connection has closed."""
        closed_at, rejection_count, logged_message = self._loop.time(), 0, ""
        keys, has_expired, syn_count = [format_limiter_key(address, credentials)], False, 1
        has_handshake = True
        self._link_keys = sorted(self._link_keys + keys, key=lambda key: not key.startswith("witness "))
        if self._record.active_address not in (None, address):
            # Waits are consecutive. A standby that the witnesses reach first would take over.
            await asyncio.sleep(0)
        await self._yield_to_earlier_links(address, bool(credentials))
        while True:
            found = self._search_results.pop(keys[0], None)
            is_paced = not found and await self._wait_to_dial(address, credentials, syn_count, has_handshake)
            connect_timeout_s = syn_count * _SYN_TIMEOUT_S if is_paced else OPERATION_TIMEOUT_S
            dialled_at = self._loop.time()
            result = found or await self.dial_coordinator(address, credentials, connect_timeout_s)
            if isinstance(result, TimeoutError):
                syn_count = min(2 * syn_count, round(OPERATION_TIMEOUT_S))
            # A slow failure may mean that the coordinator is overloaded.
            min_delay_s = max((self._loop.time() - dialled_at) / 5, _MIN_REDIAL_S)
            if isinstance(result, Exception):
                error, has_expired = result, False
                if self.limiter.compute_delay([_format_failure_key(*keys)]):
                    # Attempts continue at the byte rate of the probes that they replace.
                    byte_count = self._last_failure_bytes.get(keys[0], 0)
                    min_delay_s = max(min_delay_s, self.probe_interval_s * byte_count / PROBE_BYTES)
            else:
                self.idle_drop_count += has_expired and min_delay_s == _MIN_REDIAL_S
                self._addresses[result] = address
                await serve(result)
                del self._addresses[result]
                has_expired = result.lease.has_expired
                error, closed_at = result.close_reason, self._loop.time()
                self._last_closed_at, self._last_failure_bytes[keys[0]] = closed_at, 0
            self.last_error = f"{address}: {str(error) or type(error).__name__}"
            self.is_revoked |= not credentials and isinstance(error, RefusalError) and error.code == "revoked"
            self.changed.notify_waiters()
            is_rejection = isinstance(error, RefusalError) or _REJECTED_CERTIFICATE_PATTERN.search(str(error))
            is_postponed = isinstance(error, RefusalError) and error.code == "allowance_used"
            if self.last_error != logged_message:
                logged_message = self.last_error
                logger.log(
                    logging.ERROR if is_rejection and not is_postponed else logging.INFO,
                    "no coordinator at %s",
                    logged_message,
                )
            rejection_count = rejection_count + 1 if is_rejection else 0
            if is_postponed:
                # Another clinic may be one attempt ahead.
                self._postponement_backoff_s = _compute_rejection_delay(rejection_count + 1)
            max_delay_s = self._compute_early_duration(*keys) + TICK_S if is_postponed else math.inf
            await self._wait_to_redial(keys[0], closed_at, min_delay_s, rejection_count, max_delay_s)
            # A refusal or a timeout leaves the last wait for a handshake unused.
            has_handshake = not isinstance(result, ConnectionRefusedError | TimeoutError)

    async def _wait_to_dial(
        self, address: str, credentials: Credentials | None, syn_count: int, has_handshake: bool
    ) -> bool:
        """Return the result of `_pace_attempt`."""
        keys = [format_limiter_key(address, credentials)]
        await self._wait_in_restart_loop()
        is_paced = await self._pace_attempt(syn_count, has_handshake * HANDSHAKE_BYTES, bool(credentials))
        if (delay_s := self.limiter.compute_delay(keys)) > self.probe_interval_s:
            self.last_error = (
                f"{address}: repeated reconnections have used up the coordinator's byte allowance; "
                f"the next attempt follows in {delay_s:.0f} s"
            )
            logger.warning("no coordinator at %s", self.last_error)
        while (delay_s := self.limiter.compute_delay(keys)) > 0:
            await self.changed.wait_for_change(max(delay_s, _MIN_REDIAL_S))
        while (delay_s := self._compute_postponement_delay(*keys)) > 0:
            await self.changed.wait_for_change(max(delay_s, TICK_S))
        if not self._was_covered:
            self._restart_loop.record_attempt()
        return is_paced

    async def _wait_in_restart_loop(self) -> None:
        uptime_s = self._restart_loop.compute_delay(self.limiter, len(self._link_keys) * HANDSHAKE_BYTES)
        if (delay_s := self._started_at + uptime_s - self._loop.time()) > 0 and not self._was_covered:
            self.last_error = f"a restart loop in a long outage delays a connection by {delay_s:.0f} s"
            logger.warning("%s", self.last_error)
            await self.changed.wait_until(lambda: self._was_covered, delay_s)

    async def search_active_coordinator(self, addresses: list[str]) -> None:
        """With lost counts, spend the first long wait on a coordinator that is neither down nor a standby."""
        if not self._record.has_lost_counts or self._compute_lost_counts_wait() < OPERATION_TIMEOUT_S:
            return
        self._is_searching, byte_count = True, HANDSHAKE_BYTES
        for address in addresses:
            if self.limiter.compute_delay([address]):
                continue
            await self._pace_attempt(1, byte_count, is_witness=False)
            is_last = address == addresses[-1]
            result = await self.dial_coordinator(address, None, _SYN_TIMEOUT_S, skips_standby=not is_last)
            is_standby = isinstance(result, RefusalError) and result.code == "allowance_used"
            if is_last or not (is_standby or isinstance(result, ConnectionRefusedError | TimeoutError)):
                self._search_results[address] = result
                self._found_address = address if isinstance(result, Connection) else None
                break
            byte_count = is_standby * POSTPONED_BYTES
        self._is_searching, self._found_address = False, self._found_address or addresses[0]
        self.changed.notify_waiters()

    async def dial_coordinator(
        self,
        address: str,
        credentials: Credentials | None,
        connect_timeout_s: float = OPERATION_TIMEOUT_S,
        skips_standby: bool = False,
    ) -> Connection | Exception:
        """Return the reason if `address` is not an accepting coordinator."""
        key, connected = format_limiter_key(address, credentials), asyncio.Event()
        is_early = self._compute_early_duration(key) > 0
        dial_node = partial(
            self._endpoint.dial_node,
            address,
            credentials,
            handshake_timeout_s=max(OPERATION_TIMEOUT_S, self.min_timeout_s),
            on_connect=connected.set,
            connect_timeout_s=connect_timeout_s,
            skips_standby=skips_standby,
        )
        try:
            connection = await (dial_node(is_early=True) if is_early else dial_node())
        except (OSError, OverflowError, UnicodeError, RefusalError) as error:
            if tls.is_postponement(error):
                self.limiter.add_bytes(_format_postponement_key(key), POSTPONED_BYTES)
                return RefusalError(
                    "allowance_used",
                    "the coordinator has restarted too, and accepts this restarted node once it has "
                    "recovered the ledger, or the node has waited for the cost of its handshakes",
                )
            if isinstance(error, RefusalError) and error.code == "protocol_version_mismatch":
                self.version_mismatches[address] = f"{address}: {error}; upgrade the older node"
            # A rejection needs an operator, who must not find the node rate-limited after the repair.
            if not isinstance(error, RefusalError) and not _REJECTED_CERTIFICATE_PATTERN.search(str(error)):
                self._count_failure(key, error, connected.is_set())
            return error
        self.limiter.add_bytes(key, HANDSHAKE_BYTES)
        if not credentials:
            session_key = _format_session_key(key)
            self._hello_due_times[key] = self._loop.time() + self.limiter.compute_delay([session_key])
            self.limiter.add_bytes(session_key, HANDSHAKE_BYTES)
        self._unreported_handshakes[address] += 1
        if connection.identity.role == tls.COORDINATOR_ROLE:
            self._has_connected = True
            self.version_mismatches.pop(address, None)
            self.changed.notify_waiters()
            return connection
        connection.abort()
        return RefusalError("forbidden", "the node there is not a coordinator")

    def _count_failure(self, key: str, error: Exception, was_connected: bool) -> None:
        """An unanswered SYN has either not arrived, or the coordinator has dropped and metered it."""
        byte_count = INTERRUPTED_BYTES if was_connected else 0
        if isinstance(error, ConnectionRefusedError):
            byte_count = REFUSED_BYTES
        self._last_failure_bytes[key] = byte_count
        if byte_count:
            self.limiter.add_bytes(_format_failure_key(key), byte_count)
            self._unreported_failure_bytes += byte_count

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
            idle_s = self._compute_probe_interval(is_active())
            probe_after_s = min(idle_s, get_max_interval())
            close_after_s = max(timeout_s, self.min_timeout_s, get_min_timeout())
            connection.watch_liveness(probe_after_s, close_after_s, on_change)
            await self.changed.wait_for_change(idle_s)

    def _compute_probe_interval(self, is_active: bool) -> float:
        """After the start of a process or an outage, the interval grows to the one that is reserved."""
        if self.idle_drop_count and self.allows_keepalives:
            return self.probe_interval_s / _KEEPALIVE_COUNT
        ratio = ACTIVE_PROBE_RATIO if is_active else STANDBY_PROBE_RATIO
        elapsed_s = self._loop.time() - self._outage_started_at
        return max(
            min(_OUTAGE_SHARE * elapsed_s, ratio * self.idle_probe_s),
            ACTIVE_PROBE_RATIO * self.probe_interval_s,
            ratio * self._compute_outage_interval(HOST_PROBE_BYTES),
        )

    def _compute_early_duration(self, key: str) -> float:
        """Return for how long a handshake of `key` still relies on counts that may come from a snapshot."""
        if self._was_covered or self._record.has_lost_counts or key not in self._link_keys:
            return 0.0
        cost_s = (1 + self._link_keys.index(key)) * HANDSHAKE_BYTES / SYN_BYTES * self.limiter.syn_interval_s
        age_s = self.certificate_age_s
        wait_s = self.limiter.compute_loop_delay(min(self._downtime_s, age_s) - _SHORT_DOWNTIME_S)
        if age_s > _NEW_CERTIFICATE_S:
            wait_s = max(wait_s, _OUTAGE_SHARE * age_s)
        return max(self._started_at + min(cost_s, wait_s) - self._loop.time(), 0.0)

    def _compute_postponement_delay(self, key: str) -> float:
        return min(
            self.limiter.compute_delay([_format_postponement_key(key)]), self._compute_early_duration(key)
        )

    async def _yield_to_earlier_links(self, address: str, is_witness: bool) -> None:
        """Order the long waits with lost counts. A covered session ends all, so it precedes the witness."""
        address_index = self._address_indices.setdefault(address, len(self._address_indices))
        if not self._record.has_lost_counts:
            return
        # The waits of the earlier links take longer than this, so it adds no delay.
        link_index, step_s = 2 * address_index + is_witness, self._compute_lost_counts_wait() / 2
        await self.changed.wait_until(lambda: self._was_covered or self._found_address, link_index * step_s)
        await self.changed.wait_until(lambda: not self._is_searching)
        if self._found_address:
            link_index -= 2 * self._address_indices[self._found_address]
            await asyncio.sleep(link_index % (2 * len(self._address_indices)) * TICK_S)

    def _compute_lost_counts_wait(self) -> float:
        handshake_s = HANDSHAKE_BYTES / SYN_BYTES * self.limiter.syn_interval_s
        return min(handshake_s, _OUTAGE_SHARE * self.certificate_age_s)

    async def _pace_attempt(self, syn_count: int, handshake_bytes: int, is_witness: bool) -> bool:
        """Wait for an attempt's bytes in advance, because a restart of both ends may lose their counts.

        Return False if the attempt is exempt.
        """
        record, now = self._record, self._loop.time()

        def is_exempt() -> bool:
            return self._was_covered or (
                self._has_connected and not (handshake_bytes or record.has_lost_counts)
            )

        if is_exempt():
            return False
        handshake_s = handshake_bytes / SYN_BYTES * self.limiter.syn_interval_s
        if not record.has_lost_counts:
            handshake_s = min(handshake_s, MAX_ORDINARY_WAIT_S)
        outage_s = abs(self._environment.get_wall_time() - record.connected_at)
        # The additional packet is a RST.
        wait_s = min(
            handshake_s + (syn_count + 1) * self.limiter.syn_interval_s, syn_count * _OUTAGE_SHARE * outage_s
        )
        self._paced_cycle_s = len(self._address_indices) * wait_s
        # Waits are consecutive, except that a witness's overlap its clinic's in an ordinary start.
        key = is_witness and not record.has_lost_counts
        self._paced_until[key] = max(self._paced_until.get(key, now), now) + wait_s
        if (delay_s := self._paced_until[key] - now) > self.probe_interval_s:
            self.last_error = f"the coordinator's byte allowance delays a connection by {delay_s:.0f} s"
            logger.warning("%s", self.last_error)
        return not await self.changed.wait_until(is_exempt, delay_s)

    async def _wait_to_redial(
        self,
        key: str,
        closed_at: float,
        min_delay_s: float,
        rejection_count: int,
        max_rejection_delay_s: float,
    ) -> None:
        failed_at, jitter = self._loop.time(), random.uniform(0.5, 1.5)
        if rejection_count:
            # Each attempt costs a handshake, and most rejections last until an operator acts.
            delay_s = jitter * _compute_rejection_delay(rejection_count)
            await asyncio.sleep(min(delay_s, max_rejection_delay_s))
            return
        byte_count = len(self._link_keys) * self._last_failure_bytes.get(key, 0)
        while True:
            paced_s = self._compute_outage_interval(byte_count, failed_at - self._last_closed_at)
            outage_s = failed_at - max(closed_at, self._outage_started_at)
            delay_s = jitter * max(min(_OUTAGE_SHARE * outage_s, self.probe_interval_s), min_delay_s, paced_s)
            if (remaining_s := failed_at + delay_s - self._loop.time()) <= 0:
                return
            await self.changed.wait_for_change(max(remaining_s, TICK_S))
