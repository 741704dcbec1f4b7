"""Flushes one epoch's core: it commits the records, and only then sends the messages."""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from peermoe.coordinator.core import events
from peermoe.coordinator.core.views import CoreView, Progress
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.coordinator.sessions import Delivery, Sessions, has_welcome, is_output_deferrable
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S
from peermoe.ledger.records import (
    BatchSealed,
    ContributionSaved,
    HoldersChanged,
    KeyShareAssigned,
    Record,
    RoundOpened,
    TrainersChanged,
    VersionCommitted,
)
from peermoe.protocol.reports import RoundResult
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import TICK_S

# Group commit: the pause between flushes grows with the fleet, to bound the cost per record.
_FLUSH_PAUSE_S_PER_CLINIC = 0.00002
# In a long round the pause also grows to this share of the elapsed time.
_FLUSH_PAUSE_SHARE = 0.004
_MIN_FLUSH_PAUSE_S, _MAX_FLUSH_PAUSE_S = 0.003, 2 * TICK_S
# No round waits for the commit of a trainer's save, so a few of them wait for others to share one.
_MAX_SAVE_DELAY_S, _MAX_DELAYED_SAVE_COUNT = 5 * TICK_S, 64
# Up to this many commits of these records are in flight at once.
_MAX_COMMIT_COUNT = 3
_ROUND_RECORD_TYPES = frozenset(
    {ContributionSaved, BatchSealed, VersionCommitted, HoldersChanged, KeyShareAssigned, TrainersChanged}
)


class ModelReplacedError(Exception):
    """Ends the core and the sessions once the record is committed. New ones continue the same epoch."""


class Committer:
    def __init__(
        self,
        core: CoreDriver,
        sessions: Sessions,
        ledger: LedgerDriver,
        limiter: ByteLimiter,
        tasks: TaskOwner,
        on_commit: Callable[[list[Record], Progress, RoundResult | None], None],
    ) -> None:
        """`on_commit` is called for each output, in order, before its messages are sent."""
        self._core = core
        self._view = core.view
        self._sessions = sessions
        self._ledger = ledger
        self._limiter = limiter
        self._tasks = tasks
        self._on_commit = on_commit
        self._loop = asyncio.get_running_loop()
        # The starts of the commits in flight, and the duration of the last one.
        self.commit_times: deque[float] = deque()
        self._commit_s = 0.0
        self.committed = Signal()
        # Of the core's outputs. A reader waits for those up to `_awaited_count`.
        self._taken_count = self.committed_count = self._awaited_count = 0
        self._sequence = core.view.state.sequence
        # The next flush waits until fewer outputs are in flight.
        self._max_count = 1
        # What the last flush has left to the next, and until when.
        self._records: list[Record] = []
        self._deliveries: list[Delivery] = []
        self._due_at = self._superseded_at = math.inf

    def request_flush(self) -> int:
        """Return the `committed_count` at which everything applied so far is committed."""
        self._awaited_count = self._taken_count + 1
        return self._awaited_count

    async def flush_outputs(
        self, get_wall_time: Callable[[], float], start_effect: Callable[[events.Effect], None]
    ) -> None:
        core, view, limiter = self._core, self._view, self._limiter
        allows_repair, genesis = True, view.state.genesis
        reconnected_at = self._loop.time() + 2 * limiter.reconnection_s
        while await core.has_input.wait():
            core.has_input.clear()
            started_at = self._loop.time()
            offset = get_wall_time() - started_at
            if abs(offset - view.wall_clock_offset) > POLL_S:
                core.send_event(events.ClockStepped(offset))
            # A holder that is absent early in an epoch may only lack the tokens for its session.
            is_reconnecting = started_at < reconnected_at and limiter.has_low_clinic
            if allows_repair == (limiter.is_depleted or is_reconnecting):
                core.send_event(events.TokenLevelChanged(allows_repair := not allows_repair))
            if view.state.is_round_open:
                self._tasks.start_service(self._flush_output(start_effect))
            else:
                await self._flush_output(start_effect)
            pause_s = _compute_flush_pause(view, limiter.is_depleted)
            await asyncio.sleep(max(0.001, started_at + pause_s - self._loop.time()))
            if self.commit_times and self._max_count > 1:
                # Evenly spaced flushes keep the wait for the next one short.
                due_at = min(started_at, self.commit_times[-1]) + min(
                    self._commit_s / self._max_count, TICK_S / 2
                )
                await self.committed.wait_for_change(max(due_at - self._loop.time(), 0.0))
            await self.committed.wait_until(
                lambda: self._taken_count - self.committed_count < self._max_count
            )
            if (
                view.state.genesis is not genesis
                and self._sequence == view.state.sequence
                and not self.commit_times
            ):
                raise ModelReplacedError

    async def _flush_output(self, start_effect: Callable[[events.Effect], None]) -> None:
        """Nothing suspends it between the flush and the batch, so the batches have the flushes' order."""
        sessions, started_at = self._sessions, self._loop.time()
        for effect in self._core.send_event(events.Flush()):
            if isinstance(effect, events.Commit):
                output, result = effect.output, effect.closed_round
                if effect.has_further_work:
                    self._core.has_input.set()
            else:
                start_effect(effect)
        deliveries, progress = sessions.address_messages(output.messages), self._view.get_progress()
        has_plan = sessions.deliver_plans(deliveries)
        if not self._records:
            self._due_at = started_at + _MAX_SAVE_DELAY_S
        self._records += output.records
        self._deliveries += deliveries
        is_awaited = has_plan or self._awaited_count > self._taken_count or not is_output_deferrable(output)
        is_due = is_awaited or len(self._records) >= _MAX_DELAYED_SAVE_COUNT or started_at >= self._due_at
        if (self._records or self.commit_times) and not is_due:
            sessions.flushed.notify_waiters()
            return
        records, deliveries, self._records, self._deliveries = self._records, self._deliveries, [], []
        self._taken_count = count = self._taken_count + 1
        # A plan leaves at once, and must not overtake a Welcome. Each further commit costs tokens.
        allows_overlap = _ROUND_RECORD_TYPES.issuperset(map(type, records)) and not (
            self._limiter.is_refill_slow or self._limiter.is_depleted or has_welcome(output)
        )
        # A later flush would commit the version before the injected crash.
        awaits_crash = has_plan and "coordinator.after_plan" in armed_points
        self._max_count = _MAX_COMMIT_COUNT if allows_overlap and not awaits_crash else 1
        if records or output.needs_commit:
            await self._commit_records(records)
        await self.committed.wait_until(lambda: self.committed_count == count - 1)
        self._core.committed_phase = progress.phase
        self._on_commit(records, progress, result)
        for connection, messages in deliveries:
            sessions.deliver_messages(connection, messages)
        if awaits_crash:
            await asyncio.sleep(0.01)
            reach_crash_point("coordinator.after_plan")
        self._sequence, self.committed_count = progress.sequence, count
        self.committed.notify_waiters()
        sessions.flushed.notify_waiters()

    async def _commit_records(self, records: list[Record]) -> None:
        _reach_record_points(records, "coordinator.before_save_commit", "coordinator.before_version_commit")
        self.commit_times.append(started_at := self._loop.time())
        await self._ledger.commit_records(records, self._view.state)
        self._commit_s = self._loop.time() - self.commit_times.popleft()
        _reach_record_points(records, "coordinator.after_save_commit", "coordinator.after_version_commit")
        if armed_points and RoundOpened in map(type, records):
            reach_crash_point("coordinator.after_round_opened")
        # A majority still answers, so the higher epoch is not that of a coordinator taking over.
        is_superseded = self._ledger.is_superseded_by_minority
        self._superseded_at = min(self._superseded_at, started_at) if is_superseded else math.inf
        if started_at - self._superseded_at > 1.5 * OPERATION_TIMEOUT_S:
            self._loop.call_soon(self._tasks.stop_node)


def _compute_flush_pause(view: CoreView, is_depleted: bool) -> float:
    current = view.get_round()
    if is_depleted:
        # Each commit costs a call to every witness.
        return _MAX_FLUSH_PAUSE_S
    fleet_pause_s = view.member_count * _FLUSH_PAUSE_S_PER_CLINIC
    round_pause_s = min(_FLUSH_PAUSE_SHARE * current.elapsed_s, 4 * fleet_pause_s) if current else 0.0
    return min(max(fleet_pause_s, round_pause_s, _MIN_FLUSH_PAUSE_S), _MAX_FLUSH_PAUSE_S)


def _reach_record_points(records: list[Record], save_point: CrashPoint, version_point: CrashPoint) -> None:
    for record in records if armed_points else ():
        if isinstance(record, ContributionSaved):
            reach_crash_point(save_point)
        elif isinstance(record, VersionCommitted) and (record.contributions or record.added_remainder_ids):
            reach_crash_point(version_point)
