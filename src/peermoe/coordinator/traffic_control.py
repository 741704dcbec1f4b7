"""Applies the token bucket to the coordinator's connections."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from peermoe.config import CoordinatorConfig
from peermoe.coordinator.admission import HostAdmission, format_refused_name, format_unknown_name
from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.core.events import ByteLimitsChanged
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.ledger_driver import MIN_TAIL_BYTES, LedgerDriver
from peermoe.coordinator.start_delay import StartDelay
from peermoe.environment import Environment
from peermoe.ledger.batch import BATCH_OVERHEAD_BYTES, Batch, count_batch_bytes
from peermoe.ledger.records import NetworkCreated
from peermoe.ledger.witness import Append
from peermoe.protocol.byte_limits import PROBE_BYTES, ByteLimits, shrink_round
from peermoe.protocol.reconnects import HANDSHAKE_BYTES, ReconnectRateLimiter, compute_clinic_allowance
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import ByteMeter
from peermoe.transport.tls import CLINIC_ROLE

logger = logging.getLogger(__name__)

# Reading the meter takes a system call per connection.
_METER_PERIOD_S_PER_CONNECTION = 0.001
# Of the allowance. A smaller backlog is that of a node that is slow, or has restarted within the round.
_FREE_BACKLOG_SHARE = 0.02


class EpochLimits:
    """The byte limits as of the last commit, whose ledger determines the size of one reserve."""

    def __init__(self, core: CoreDriver, ledger: LedgerDriver) -> None:
        self._core, self._ledger = core, ledger
        self._event = ByteLimitsChanged(0, core.view.state.genesis.model.experts_per_round)
        self.update_limits()

    def get_limits(self) -> ByteLimits:
        return self._limits

    def update_limits(self, aggregation_bytes: int = 0, allows_repair: bool = True) -> None:
        view, ledger = self._core.view, self._ledger
        ledger_bytes = ledger.count_reserve_bytes(view.state)
        self._limits = shrink_round(
            view.state.genesis, view.get_byte_limits(), ledger_bytes, aggregation_bytes
        )
        event = ByteLimitsChanged(ledger.standby_count, self._limits.experts_per_round, allows_repair)
        if event != self._event:
            self._event = event
            self._core.send_event(event)
            self.update_limits(aggregation_bytes, allows_repair)


class TrafficControl:
    def __init__(
        self,
        config: CoordinatorConfig,
        genesis: NetworkCreated,
        endpoint: Endpoint,
        environment: Environment,
        lacks_ledger: Callable[[], bool],
        is_standby: Callable[[], bool] = lambda: False,
    ) -> None:
        """Starts the listener of `endpoint`, which postpones early handshakes while `lacks_ledger()`."""
        self.meter = ByteMeter()
        # None unless this coordinator is the active one.
        self.bucket: ByteBucket | None = None
        self._endpoint = endpoint
        # witness -> the highest batch index sent to it
        self._sent_indices: dict[str, int] = {}
        # witness -> the first index of its last transmission that has not been sent twice
        self._unrepeated_indices: dict[str, int] = {}
        # Its own disk may be empty or old, so only the ledger tells how often a node has connected before.
        self._open_listener = partial(
            endpoint.start_listening,
            config.listen_address,
            self.meter,
            self._record_handshake,
            lacks_ledger,
            is_standby,
        )
        self.start_delay = StartDelay(config.state_directory, environment)
        if not self.start_delay.delay_s:
            self._start_listening()
        self._clinic_allowance = compute_clinic_allowance(genesis)
        limiter = ReconnectRateLimiter(
            self._clinic_allowance, config.rounds.interval_s, environment.get_precise_time
        )
        self.admission = HostAdmission(limiter, config.state_directory, environment)

    async def apply_limits(self, on_reading: Callable[[], None]) -> None:
        """Run until cancelled. `on_reading` follows each update of the bucket."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._store_changes())
            await self._read_meter(on_reading)

    async def _store_changes(self) -> None:
        """Separate from the meter's readings, which must continue while the disk hangs."""
        while True:
            await self.start_delay.store_changes()
            await self._wait_for_reading()
            await self.admission.apply_limits()

    async def _wait_for_reading(self) -> None:
        connection_count = len(self._endpoint.connections)
        await asyncio.sleep(max(2 * TICK_S, _METER_PERIOD_S_PER_CONNECTION * connection_count))

    async def _read_meter(self, on_reading: Callable[[], None]) -> None:
        if delay_s := self.start_delay.delay_s:
            logger.warning(
                "restarts have nearly used up the byte allowance; the listener opens in %.0f s", delay_s
            )
            await asyncio.sleep(delay_s)
            self._start_listening()
        while True:
            await self._wait_for_reading()
            if self.bucket:
                self.bucket.record_reading(self.meter.count_bytes(), asyncio.get_running_loop().time())
                self.start_delay.record_level(self.bucket.is_low(), self.bucket.get_limits().period_s)
                on_reading()

    def add_reconnect_bytes(self, name: str, byte_count: int, unmetered_bytes: int = 0) -> None:
        """`unmetered_bytes` went to another coordinator or process, so the meter will not show them."""
        self.admission.add_bytes(name, byte_count)
        self._spend_reconnect_bytes(name, byte_count, unmetered_bytes)

    def add_session_bytes(self, name: str, byte_count: int, unmetered_bytes: int = 0) -> None:
        """One Hello can exceed a burst. If the bucket has room for it, it must not block the node's host,
        whose witness the commit that resets the limit may need."""
        self._spend_reconnect_bytes(name, byte_count, unmetered_bytes)
        self.admission.add_bytes(name, PROBE_BYTES if self.count_reconnect_bytes(name) > 0 else byte_count)

    def _spend_reconnect_bytes(self, name: str, byte_count: int, unmetered_bytes: int) -> None:
        if self.bucket:
            limits = self.bucket.get_limits()
            self.bucket.spend_bytes(byte_count, _format_source(name))
            unmetered_bytes = min(unmetered_bytes, max(4 * limits.burst_bytes, limits.epoch_bytes))
            self.bucket.spend_bytes(unmetered_bytes, _format_source(name), is_metered=False)

    def count_reconnect_bytes(self, name: str) -> int:
        return self.bucket.count_reconnect_bytes(_format_source(name)) if self.bucket else 0

    def list_covered_nodes(self, reporters: Iterable[str] = ()) -> list[str]:
        """Return the nodes whose limit can be reset once the bucket's level is in the ledger."""
        names = dict.fromkeys([*self.admission.limiter.refill_times, *reporters])
        return [name for name in names if self.count_reconnect_bytes(name) > 0]

    def count_spare_bytes(self, is_overdue: bool) -> int:
        """Return what a snapshot may use besides the ledger's reserve. An overdue one uses the back-off's."""
        if self.bucket is None:
            return 0
        limits = self.bucket.get_limits()
        return self.bucket.count_optional_bytes() + limits.reconnect_bytes + is_overdue * limits.backoff_bytes

    def limit_backlog(self, batches: list[Batch]) -> list[Batch]:
        """Return the prefix that a lagging node gets now. The reserves of earlier rounds have expired."""
        bucket = self.bucket
        allowance_bytes = bucket.get_limits().allowance_bytes if bucket else self._estimate_allowance()
        max_free_bytes = max(MIN_TAIL_BYTES, _FREE_BACKLOG_SHARE * allowance_bytes)
        if count_batch_bytes([batch for batch in batches if not batch.is_snapshot]) <= max_free_bytes:
            return batches
        for index, batch in enumerate(batches):
            # An epoch has no bucket until its first commit.
            if not (bucket and bucket.allows_repair()):
                return batches[:index]
            bucket.spend_bytes(count_batch_bytes([batch]), "ledger backlogs")
        return batches

    def limit_append(self, witness: str, request: Append, may_lag: bool) -> Append | None:
        """Return the part of `request` that may be sent now.

        A first transmission is free, unless it is the backlog of a witness that `may_lag`. One that was
        interrupted is repeated once without a wait, which the new connection's handshake alone could cause.
        """
        sent_index = self._sent_indices.get(witness, 0)
        repeated = [batch for batch in request.batches if batch.index <= sent_index]
        batches = self._limit_repeats(witness, repeated, may_lag) if repeated else []
        unsent = request.batches[len(repeated) :] if len(batches) == len(repeated) else []
        if unsent := self.limit_backlog(unsent) if may_lag else unsent:
            self._unrepeated_indices[witness], self._sent_indices[witness] = unsent[0].index, unsent[-1].index
        return msgspec.structs.replace(request, batches=batches + unsent) if batches or unsent else None

    def _limit_repeats(self, witness: str, repeated: list[Batch], may_lag: bool) -> list[Batch]:
        # Each byte lowers `count_reconnect_bytes` by two.
        max_bytes, byte_count, batches = self.count_reconnect_bytes(witness) // 2, 0, []
        is_first_repeat = repeated[0].index >= self._unrepeated_indices[witness]
        is_exempt = is_first_repeat and (not may_lag or (self.bucket and self.bucket.allows_repair()))
        if max_bytes <= 0 and self.admission.limiter.compute_delay([witness]) and not is_exempt:
            return []
        for batch in repeated:
            batches.append(batch)
            if (byte_count := byte_count + len(batch.payload) + BATCH_OVERHEAD_BYTES) > max_bytes:
                break
        self.add_reconnect_bytes(witness, byte_count)
        self._unrepeated_indices[witness] = max(self._unrepeated_indices[witness], batches[-1].index + 1)
        return batches

    def _estimate_allowance(self) -> float:
        roles = [connection.identity.role for connection in self._endpoint.connections]
        return roles.count(CLINIC_ROLE) * self._clinic_allowance

    def _start_listening(self) -> None:
        self._open_listener()
        self.start_delay.record_listening()

    def _record_handshake(self, host: str, name: str | None, is_refused: bool) -> None:
        name = name or format_unknown_name(host)
        name = format_refused_name(name) if is_refused else name
        self.admission.hosts[name] = host
        self.add_reconnect_bytes(name, HANDSHAKE_BYTES)


def _format_source(name: str) -> str:
    """A clinic's requests have a share of their own, so that a flood of them cannot keep it disconnected."""
    return f"reconnections of {name}"
