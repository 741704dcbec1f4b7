"""The clinic's session with the coordinator, redialled for as long as the process runs."""

import asyncio
import logging
import math
import random
import re
from collections.abc import Callable, Sequence

from peermoe.config import Credentials
from peermoe.errors import RefusalError
from peermoe.protocol.control import ClinicMessage, Hello, Problem, Welcome
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.runtime.tasks import Signal
from peermoe.transport import tls
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

_REDIAL_S = 0.3
# A timeout may mean that the coordinator is overloaded.
_TIMEOUT_REDIAL_S = 2.0
# A refusal needs an operator, so it is retried rarely, which also spares the coordinator's allowance.
_REFUSED_REDIAL_S = 30.0
# A certificate may be rejected only until a clock is corrected, but each attempt costs a handshake.
_REJECTED_CERTIFICATE_REDIAL_S = 1.0
_MAX_REDIAL_S = 300.0
# OpenSSL's reasons. Under TLS 1.3 the coordinator's alert arrives as the loss of an open connection.
_REJECTED_CERTIFICATE_PATTERN = re.compile("CERTIFICATE_VERIFY_FAILED|_ALERT_")
_SILENCE_TIMEOUT_S = 5.0
_STANDBY_WELCOME_TIMEOUT_S = 10.0
# Reports that arise within this time share one frame.
_BATCH_DELAY_S = 0.005


class CoordinatorDialer:
    """Dials coordinators and notices silent ones, for the clinic's session and for a witness."""

    def __init__(self, endpoint: Endpoint) -> None:
        # The coordinator probes an idle clinic this often, so only a longer silence is suspicious.
        self.probe_interval_s = 4.0
        self.last_error = "not connected yet"
        # A lasting error's message -> the next delay, which doubles
        self.redial_delays: dict[str, float] = {}
        self._endpoint = endpoint

    async def dial_coordinator(
        self, address: str, credentials: Credentials | None = None
    ) -> Connection | Exception:
        """Return the reason if `address` is not an accepting coordinator."""
        try:
            connection = await self._endpoint.dial_node(address, credentials)
        except (OSError, OverflowError, UnicodeError, RefusalError) as error:
            return error
        if connection.identity.role == tls.COORDINATOR_ROLE:
            return connection
        connection.abort()
        return RefusalError("forbidden", "the node there is not a coordinator")

    def record_error(self, address: str, error: Exception) -> float:
        """Return the seconds until `address` may be dialled again."""
        message = f"{address}: {str(error) or type(error).__name__}"
        is_refusal = isinstance(error, RefusalError)
        is_lasting = is_refusal or _REJECTED_CERTIFICATE_PATTERN.search(message)
        if message != self.last_error:
            logger.log(logging.ERROR if is_lasting else logging.INFO, "no coordinator at %s", message)
        self.last_error = message
        if is_lasting:
            first_delay_s = _REFUSED_REDIAL_S if is_refusal else _REJECTED_CERTIFICATE_REDIAL_S
            delay_s = self.redial_delays.get(message, first_delay_s)
            self.redial_delays[message] = min(2 * delay_s, _MAX_REDIAL_S)
        else:
            delay_s = _TIMEOUT_REDIAL_S if isinstance(error, TimeoutError) else _REDIAL_S
        return delay_s * random.uniform(0.5, 1.5)

    async def wait_for_disconnect(
        self, connection: Connection, timeout_s: float = _SILENCE_TIMEOUT_S
    ) -> None:
        loop = asyncio.get_running_loop()
        while not connection.closed.done():
            probe_after_s = 1.25 * self.probe_interval_s
            quiet_s = connection.lease.renewed_at + probe_after_s - loop.time()
            await asyncio.wait([connection.closed], timeout=max(quiet_s, TICK_S))
            connection.probe_if_silent(loop.time(), probe_after_s)
            if connection.lease.unanswered_s > timeout_s:
                connection.abort()


class CoordinatorLink:
    def __init__(self, dialer: CoordinatorDialer, addresses: Sequence[str]) -> None:
        self.dialer = dialer
        self.connection: Connection | None = None
        self.joined_sequence: int | None = None
        self.is_revoked = False
        self.is_welcomed = False
        self.is_throttled = False
        self.changed = Signal()
        self._addresses = addresses
        self._loop = asyncio.get_running_loop()
        self._queue: list[ClinicMessage] = []
        self._flush_due_at = math.inf

    async def maintain_session(self, create_hello: Callable[[], Hello]) -> None:
        dial_times = dict.fromkeys(self._addresses, self._loop.time())
        while True:
            address = min(dial_times, key=dial_times.__getitem__)
            await asyncio.sleep(dial_times[address] - self._loop.time())
            result = await self.dialer.dial_coordinator(address)
            error = result if isinstance(result, Exception) else await self._run_session(result, create_hello)
            self.is_revoked |= isinstance(error, RefusalError) and error.code == "revoked"
            self.changed.notify_waiters()
            dial_times[address] = self._loop.time() + self.dialer.record_error(address, error)

    def handle_welcome(self, welcome: Welcome) -> None:
        self.joined_sequence, self.is_welcomed = welcome.joined_sequence, True
        self.dialer.probe_interval_s = welcome.probe_interval_s
        self.dialer.redial_delays.clear()
        self.changed.notify_waiters()
        self._flush_messages()

    def describe_wait(self) -> str:
        return (
            "connected; the coordinator waits for its witnesses"
            if self.connection
            else self.dialer.last_error
        )

    def check_allowance(self) -> None:
        if self.is_throttled:
            raise RefusalError(
                "coordinator_unreachable", "the coordinator's byte allowance is used up until the next round"
            )

    def try_standby(self) -> None:
        if self.connection and len(self._addresses) > 1:
            self.connection.abort()

    def send_message(self, message: ClinicMessage, delay_s: float = _BATCH_DELAY_S) -> None:
        """Send within `delay_s`. Without a connection it is dropped; senders repeat on Welcome."""
        if self.connection is None:
            return
        self._queue.append(message)
        if self._loop.time() + delay_s < self._flush_due_at:
            self._flush_due_at = self._loop.time() + delay_s
            self._loop.call_later(delay_s, self._flush_messages)

    def report_problem(self, code: str, message: str) -> None:
        logger.warning("%s: %s", code, message)
        self.send_message(Problem(code, message[:500]))

    def reach_point_after_send(self, point: CrashPoint) -> None:
        if point in armed_points:
            self._loop.call_later(4 * _BATCH_DELAY_S, reach_crash_point, point)

    async def _run_session(self, connection: Connection, create_hello: Callable[[], Hello]) -> Exception:
        """Return the reason why the session ended."""
        self.connection, self._queue = connection, []
        self.is_throttled = False
        connection.send_notification([create_hello()])
        self._loop.call_later(_STANDBY_WELCOME_TIMEOUT_S, self._leave_if_unwelcomed, connection)
        await self.dialer.wait_for_disconnect(connection)
        self.connection, self.is_welcomed = None, False
        return connection.close_reason

    def _leave_if_unwelcomed(self, connection: Connection) -> None:
        if self.connection is connection and not self.is_welcomed:
            self.try_standby()

    def _flush_messages(self) -> None:
        self._flush_due_at = math.inf
        if self.connection and self.is_welcomed and self._queue:
            messages, self._queue = self._queue, []
            self.connection.send_notification(messages)
