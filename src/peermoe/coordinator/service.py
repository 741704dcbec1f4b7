"""The coordinator process: it commits the state machine's records, and only then sends its messages."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from dataclasses import dataclass, field

from peermoe.config import CoordinatorConfig, split_address
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.checkpoint_setting import CheckpointSetting
from peermoe.coordinator.clinic_links import ClinicLinks
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core.views import CoreView, Progress, has_surplus_checkpoints
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.history_copier import HistoryCopier
from peermoe.coordinator.leader_watch import LeaderWatch
from peermoe.coordinator.lease_keeper import LeaseKeeper
from peermoe.coordinator.ledger_driver import MIN_TAIL_BYTES, LedgerDriver
from peermoe.coordinator.read_confirmation import NoTokensError, ReadConfirmation
from peermoe.coordinator.sessions import Delivery, Sessions, has_welcome, is_output_deferrable
from peermoe.coordinator.shared_cache import SharedWeightsCache
from peermoe.coordinator.shared_reducer import AggregatorFactory
from peermoe.coordinator.standby_feed import StandbyFeed
from peermoe.coordinator.witness_addition import add_witnesses
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S, STALL_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import FencedError, InputError, RefusalError
from peermoe.ledger.batch import create_genesis_batch
from peermoe.ledger.records import (
    BatchSealed,
    ContributionSaved,
    NetworkCreated,
    NodeRevoked,
    Record,
    RoundOpened,
    VersionCommitted,
)
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.matching.protocol import Matcher
from peermoe.model import registry
from peermoe.protocol.byte_limits import create_allowance, estimate_period_s
from peermoe.protocol.reports import RoundResult
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.transport import tls
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import ByteMeter

logger = logging.getLogger(__name__)

# Group commit: the pause between flushes grows with the fleet, to bound the cost per record.
_FLUSH_PAUSE_S_PER_CLINIC = 0.00002
# In a long round the pause also grows to this share of the elapsed time.
_FLUSH_PAUSE_SHARE = 0.004
_MIN_FLUSH_PAUSE_S, _MAX_FLUSH_PAUSE_S = 0.003, 2 * TICK_S
# No round waits for the commit of a trainer's save, so a few of them wait for others to share one.
_MAX_SAVE_DELAY_S, _MAX_DELAYED_SAVE_COUNT = 5 * TICK_S, 64
# Up to this many commits of these records are in flight at once.
_MAX_COMMIT_COUNT = 3
_ROUND_RECORD_TYPES = frozenset({ContributionSaved, BatchSealed, VersionCommitted})
_RESULT_COUNT = 64
# Reading the meter takes a system call per connection.
_METER_PERIOD_S_PER_CONNECTION = 0.004
# The genesis record and the first `EpochStarted`.
_FIRST_EPOCH_SEQUENCE = 2
# The confirmation of a read at each witness, and also at each holder.
_LEDGER_READ_BYTES, _STATUS_READ_BYTES = 400, 760
UNCONFIRMED_EPOCH = "unconfirmed: the byte allowance has no room to ask the witnesses; ask again later"


class _ModelReplacedError(Exception):
    """Ends the core and the sessions once the record is committed. New ones continue the same epoch."""


@dataclass
class _Unsent:
    """What one flush leaves to the next."""

    records: list[Record] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    due_at: float = math.inf
    # The next flush waits until fewer outputs are in flight.
    max_count: int = 1
    superseded_at: float = math.inf


class CoordinatorService:
    def __init__(
        self,
        config: CoordinatorConfig,
        genesis: NetworkCreated,
        matcher: Matcher,
        tasks: TaskOwner,
        environment: Environment = HOST_ENVIRONMENT,
        min_tail_bytes: int = MIN_TAIL_BYTES,
        create_aggregator: AggregatorFactory = registry.create_aggregator,
    ) -> None:
        self.config = config
        self.genesis = genesis
        self._matcher = matcher
        self._create_aggregator = create_aggregator
        self._environment = environment
        # A standby dials the active coordinator from the address that it listens on.
        listen_host = split_address(config.listen_address)[0]
        source_host = None if listen_host in ("0.0.0.0", "::") else listen_host
        period_s = estimate_period_s(genesis, config.rounds.interval_s, config.rounds.deadline_s)
        self.limiter = ByteLimiter(create_allowance(genesis, period_s), is_clinic=False)
        self.limiter.set_fleet_size(config.rounds.minimum_clinics, 1)
        self.endpoint = Endpoint(
            genesis.network,
            config.credentials,
            config.link,
            tasks,
            source_host,
            environment.network,
            self.limiter,
        )
        if self.endpoint.identity.role != tls.COORDINATOR_ROLE:
            raise InputError(f"{config.credentials.certificate_file} is not a coordinator's certificate")
        self.archive = Archive(config.state_directory, create_genesis_batch(self.genesis), tasks, environment)
        self.ledger = LedgerDriver(
            self.genesis,
            self.archive,
            self.endpoint,
            tasks,
            environment.get_precise_time,
            min_tail_bytes,
            environment.get_wall_time,
        )
        self.results: deque[RoundResult] = deque(maxlen=_RESULT_COUNT)
        # As of the last commit.
        self.progress = Progress()
        # The starts of the commits in flight, and the duration of the last one.
        self.commit_times: deque[float] = deque()
        self._commit_s = 0.0
        self._loop = asyncio.get_running_loop()
        self._worker = environment.create_worker("coordinator", 2)
        self._epoch: tuple[CoreDriver, Sessions] | None = None
        self.meter = ByteMeter()
        self.endpoint.start_listening(config.listen_address, self.meter)
        self._lease = LeaseKeeper(self.ledger, self.limiter, environment)
        self._clinic_links = ClinicLinks(self.ledger, self._lease)
        self._shared_cache = SharedWeightsCache(config.state_directory, environment, tasks)
        self._checkpoint_setting = CheckpointSetting(config.state_directory, environment, tasks)
        self._reported_bytes, self._reported_cpu_s = 0, 0.0
        # Of the core's outputs. A reader waits for those up to `_awaited_count`.
        self._taken_count = self._committed_count = self._awaited_count = 0
        self._committed = Signal()
        self.has_new_result = Signal()
        self._copier = HistoryCopier(self.ledger, self.archive, self.limiter)
        confirmation = ReadConfirmation(self.ledger, self.limiter, self.get_core)
        self.confirm_reads, self.poll_witnesses = confirmation.confirm_reads, confirmation.poll_witnesses
        self.standby_feed = StandbyFeed(self.ledger, self._copier, self.limiter)
        self.endpoint.handlers = {
            tls.CLINIC_ROLE: self._clinic_links,
            tls.WITNESS_ROLE: self.ledger,
            tls.COORDINATOR_ROLE: self.standby_feed,
        }
        tasks.start_service(self._track_traffic())
        tasks.start_service(self._lease.measure_stalls())
        tasks.start_service(self._run_epochs())
        tasks.start_task(self._record_standby_role())
        self.leader_watch = LeaderWatch(self.ledger, config.rounds.interval_s, environment.get_wall_time)
        tasks.start_service(self.leader_watch.watch_rounds())

    def get_core(self) -> CoreDriver:
        """Its state runs ahead of the ledger: call `wait_for_commit` before showing anything read from it."""
        if self._epoch is None:
            raise RefusalError(
                "standby" if self.ledger.find_leader() else "catching_up", self.ledger.describe_wait()
            )
        return self._epoch[0]

    def get_current_genesis(self) -> NetworkCreated:
        """With the newest model that this coordinator knows of."""
        try:
            return self.ledger.get_known_state().genesis
        except RefusalError:
            return self.genesis

    def get_connections(self) -> dict[str, Connection]:
        return dict(self._epoch[1].connections) if self._epoch else {}

    async def read_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        """Empty only at the ledger's confirmed end."""
        self.get_core()
        if records := await self.archive.read_records(after_sequence, max_bytes):
            return records
        is_optional = True
        if self.limiter.count_spare_tokens() <= 0:
            # A poller slows down, so that it leaves tokens for other optional work.
            await asyncio.sleep(STALL_S)
            if records := await self.archive.read_records(after_sequence, max_bytes):
                return records
            is_optional = not self.limiter.take_turn("ledger", _LEDGER_READ_BYTES)
        async with self.confirm_reads(is_optional=is_optional):
            return []

    def list_ledger_gaps(self) -> list[str]:
        names = self.ledger.list_catching_up() + ([] if self.archive.has_history else ["the coordinator"])
        return [f"the ledger's history on {name}" for name in names]

    async def list_under_replicated(self) -> list[str]:
        """Raises RefusalError if this coordinator may have been replaced."""
        is_starved = (
            self.limiter.count_spare_tokens() <= 0 and not self.get_core().view.list_under_replicated()
        )
        is_optional = not (is_starved and self.limiter.take_turn("status", _STATUS_READ_BYTES))
        try:
            async with self.confirm_reads(is_optional=is_optional):
                subjects = await self._list_under_replicated_blobs(is_optional)
        except NoTokensError:
            subjects.append(UNCONFIRMED_EPOCH)
        # The confirmation has updated the witnesses' positions.
        return self.list_ledger_gaps() + subjects

    async def _list_under_replicated_blobs(self, is_optional: bool) -> list[str]:
        """Empty only if two holders of everything are confirmed now, and the ledger has committed that."""
        sequence = self.get_core().view.state.sequence
        assert self._epoch
        if subjects := await self._epoch[1].confirmation.list_under_replicated(is_optional=is_optional):
            return subjects
        timeout_s, self._awaited_count = self.endpoint.detector.compute_timeout(), self._taken_count + 1
        is_committed = await self._committed.wait_until(lambda: self.progress.sequence >= sequence, timeout_s)
        return [] if is_committed else ["unconfirmed: the ledger's latest records are not committed"]

    async def confirm_holders(self, names: frozenset[str]) -> frozenset[str]:
        """Return those of the live clinics `names` that do not answer now."""
        self.get_core()
        assert self._epoch
        return await self._epoch[1].confirmation.confirm_holders(names)

    async def wait_for_commit(self) -> None:
        """Wait until everything applied so far is committed. A RefusalError leaves the outcome unknown."""
        async with self.confirm_reads():
            await self.wait_for_flush()

    async def wait_for_flush(self) -> None:
        """A flush without records commits nothing, and so does not prove that the epoch is current."""
        epoch, count = self._epoch, self._taken_count + 1
        self._awaited_count = count
        is_committed = await self.ledger.wait_for_witnesses(
            self._committed, lambda: self._committed_count >= count, OPERATION_TIMEOUT_S
        )
        if not is_committed or epoch is None or epoch is not self._epoch:
            raise RefusalError("ledger_unavailable", self.ledger.describe_wait())

    async def _record_standby_role(self) -> None:
        while not self.ledger.has_followed:
            await asyncio.sleep(POLL_S)
        self._checkpoint_setting.set_authoritative(False)

    async def _run_epochs(self) -> None:
        state = None
        while True:
            state = state or await self.ledger.start_epoch()
            self._adopt_model(state.genesis)
            logger.info("epoch %d starts at sequence %d", state.epoch, state.sequence)
            now = self._loop.time()
            wall_clock_offset = self._environment.get_wall_time() - now
            setting = self._checkpoint_setting
            has_surplus = has_surplus_checkpoints(state, self.config.rounds.checkpoint_days)
            setting.set_authoritative(
                not self.ledger.has_followed and (setting.is_authoritative or not has_surplus)
            )
            machine = CoordinatorMachine(
                state, self.config.rounds, self._matcher, now, wall_clock_offset, not setting.is_authoritative
            )
            core, view = CoreDriver(machine, self.archive), machine.view
            epoch_tasks = TaskOwner()
            if self.ledger.has_followed or self._taken_count:
                self._reported_bytes = self.meter.count_bytes()
            self._reported_cpu_s = time.process_time()
            self._update_limiter()
            if state.sequence == _FIRST_EPOCH_SEQUENCE:
                self.limiter.open_first_epoch()
            sessions = Sessions(
                core,
                self.limiter,
                self.endpoint,
                epoch_tasks,
                self._worker,
                self._create_aggregator,
                self.wait_for_commit,
                self._shared_cache,
            )
            self._epoch = core, sessions
            self.progress = view.get_progress()
            self._clinic_links.start_epoch(state.epoch, sessions)
            epoch_tasks.start_service(self._flush_outputs(core, sessions, epoch_tasks))
            epoch_tasks.start_service(self._copier.copy_history())
            epoch_tasks.start_service(add_witnesses(self.ledger, core, self.wait_for_commit))
            epoch_tasks.start_service(self._lease.renew_lease(view))
            epoch_tasks.start_service(self._stop_when_fenced(epoch_tasks))
            try:
                with contextlib.suppress(FencedError):
                    await epoch_tasks.stopped
                state = None
            except _ModelReplacedError:
                logger.info("the model is replaced at sequence %d", view.state.sequence)
                continue
            finally:
                self._epoch = None
                self.limiter.close_round()
                await epoch_tasks.cancel_tasks()
                self.commit_times.clear()
                self._committed_count = self._taken_count
                self._clinic_links.end_epoch()
            logger.warning(
                "epoch %d has ended, because a witness has promised a higher one", view.state.epoch
            )

    def _adopt_model(self, genesis: NetworkCreated) -> None:
        if genesis.earlier_models:
            self._matcher = create_matcher(self.config.rounds.matching or DEFAULT_STRATEGY, genesis.model)
            self.limiter.set_allowance(create_allowance(genesis, self.limiter.period_s))

    async def _stop_when_fenced(self, epoch_tasks: TaskOwner) -> None:
        await self.ledger.wait_until_fenced()
        epoch_tasks.stop_node()

    async def _flush_outputs(self, core: CoreDriver, sessions: Sessions, epoch_tasks: TaskOwner) -> None:
        view, allows_repair, genesis = core.view, True, core.view.state.genesis
        reconnected_at, unsent = self._loop.time() + 2 * self.limiter.reconnection_s, _Unsent()
        while await core.has_input.wait():
            core.has_input.clear()
            started_at = self._loop.time()
            offset = self._environment.get_wall_time() - started_at
            if abs(offset - view.wall_clock_offset) > POLL_S:
                core.send_event(events.ClockStepped(offset))
            # A holder that is absent early in an epoch may only lack the tokens for its session.
            is_reconnecting = started_at < reconnected_at and self.limiter.has_low_clinic
            if allows_repair == (self.limiter.is_depleted or is_reconnecting):
                core.send_event(events.TokenLevelChanged(allows_repair := not allows_repair))
            flush = self._flush_output(core, sessions, epoch_tasks, unsent)
            if view.state.is_round_open:
                epoch_tasks.start_service(flush)
            else:
                await flush
            pause_s = _compute_flush_pause(view, self.limiter.is_depleted)
            await asyncio.sleep(max(0.001, started_at + pause_s - self._loop.time()))
            if self.commit_times and unsent.max_count > 1:
                # Evenly spaced commits keep the wait for the next one short.
                due_at = self.commit_times[-1] + min(self._commit_s / unsent.max_count, TICK_S / 2)
                await self._committed.wait_for_change(max(due_at - self._loop.time(), 0.0))
            await self._committed.wait_until(
                lambda: self._taken_count - self._committed_count < unsent.max_count
            )
            is_committed = self.progress.sequence == view.state.sequence and not self.commit_times
            if view.state.genesis is not genesis and is_committed:
                raise _ModelReplacedError

    async def _flush_output(
        self, core: CoreDriver, sessions: Sessions, epoch_tasks: TaskOwner, unsent: _Unsent
    ) -> None:
        """Nothing suspends it between the flush and the batch, so the batches have the flushes' order."""
        view, started_at = core.view, self._loop.time()
        for effect in core.send_event(events.Flush()):
            if isinstance(effect, events.Commit):
                output, result = effect.output, effect.closed_round
                if effect.has_further_work:
                    core.has_input.set()
            elif isinstance(effect, events.DecideCohorts):
                epoch_tasks.start_service(self._decide_cohorts(core, effect))
            elif isinstance(effect, events.VerifyCopies):
                epoch_tasks.start_service(self._verify_copies(core, sessions, effect))
        deliveries, progress = sessions.address_messages(output.messages), view.get_progress()
        has_plan = sessions.deliver_plans(deliveries)
        is_awaited = has_plan or self._awaited_count > self._taken_count or not is_output_deferrable(output)
        records, deliveries = unsent.records + output.records, unsent.deliveries + deliveries
        if not unsent.records:
            unsent.due_at = started_at + _MAX_SAVE_DELAY_S
        is_due = is_awaited or len(records) >= _MAX_DELAYED_SAVE_COUNT or started_at >= unsent.due_at
        if (records or self.commit_times) and not is_due:
            unsent.records, unsent.deliveries = records, deliveries
            sessions.flushed.notify_waiters()
            return
        self._taken_count = count = self._taken_count + 1
        # A plan leaves at once, and must not overtake a Welcome. Each further commit costs tokens.
        allows_overlap = _ROUND_RECORD_TYPES.issuperset(map(type, records)) and not (
            self.limiter.is_refill_slow or self.limiter.is_depleted or has_welcome(output)
        )
        unsent.records, unsent.deliveries, unsent.max_count = (
            [],
            [],
            _MAX_COMMIT_COUNT if allows_overlap else 1,
        )
        if records or output.needs_commit:
            await self._commit_records(view, records)
            # A majority still answers, so the higher epoch is not that of a coordinator taking over.
            is_superseded = self.ledger.is_superseded_by_minority
            unsent.superseded_at = min(unsent.superseded_at, started_at) if is_superseded else math.inf
            if started_at - unsent.superseded_at > 1.5 * OPERATION_TIMEOUT_S:
                self._loop.call_soon(epoch_tasks.stop_node)
        await self._committed.wait_until(lambda: self._committed_count == count - 1)
        if result:
            self.limiter.close_round()
        if RoundOpened in map(type, records):
            self._update_limiter()
            self.limiter.open_round()
        for connection, messages in deliveries:
            sessions.deliver_messages(connection, messages)
        if armed_points and has_plan:
            await asyncio.sleep(0.01)
            reach_crash_point("coordinator.after_plan")
        if result:
            self._publish_result(result)
        self.progress, self._committed_count = progress, count
        self._committed.notify_waiters()
        sessions.flushed.notify_waiters()

    async def _commit_records(self, view: CoreView, records: list[Record]) -> None:
        _reach_record_points(records, "coordinator.before_save_commit", "coordinator.before_version_commit")
        self.commit_times.append(self._loop.time())
        await self.ledger.commit_records(records, view.state)
        self._commit_s = self._loop.time() - self.commit_times.popleft()
        _reach_record_points(records, "coordinator.after_save_commit", "coordinator.after_version_commit")
        if armed_points and any(isinstance(record, RoundOpened) for record in records):
            reach_crash_point("coordinator.after_round_opened")
        for record in records:
            if isinstance(record, NodeRevoked):
                self.endpoint.revoke_keys(set(record.keys))

    async def _verify_copies(
        self, core: CoreDriver, sessions: Sessions, request: events.VerifyCopies
    ) -> None:
        is_intact = await sessions.confirmation.verify_copies(request.holder, request.digests)
        core.send_event(events.CopiesVerified(request, is_intact))

    async def _decide_cohorts(self, core: CoreDriver, request: events.DecideCohorts) -> None:
        changes = []
        if request.reports is not None:
            arguments = (request.round, request.cohorts, request.reports)
            try:
                changes = await self._worker.run_function(self._matcher.decide_changes, *arguments)
            except Exception:
                logger.exception("the cohorts stay unchanged after round %d", request.round)
        core.send_event(events.CohortsDecided(changes))

    def _publish_result(self, result: RoundResult) -> None:
        total_bytes, total_cpu_s = self.meter.count_bytes(), time.process_time()
        result.server_bytes = total_bytes - self._reported_bytes
        result.coordinator_cpu_s = round(total_cpu_s - self._reported_cpu_s, 3)
        self._reported_bytes, self._reported_cpu_s = total_bytes, total_cpu_s
        self.results.append(result)
        self.has_new_result.notify_waiters()
        logger.info(
            "round %d closed after %.2f s, %d server bytes",
            result.round,
            result.duration_s,
            result.server_bytes,
        )

    async def _track_traffic(self) -> None:
        """The meter estimates received duplicates from the changes between its readings."""
        while True:
            self._update_limiter()
            self.meter.count_bytes()
            await asyncio.sleep(
                max(2 * TICK_S, _METER_PERIOD_S_PER_CONNECTION * len(self.endpoint.connections))
            )

    def _update_limiter(self) -> None:
        clinic_count, storage_count = self.config.rounds.minimum_clinics, 0
        with contextlib.suppress(RefusalError):
            state = self.ledger.get_known_state()
            storage_count = len(state.domains.storage_peers)
            clinic_count = max(len(state.joined_sequences) - storage_count, clinic_count)
        self.limiter.set_fleet_size(clinic_count, 1 + self.ledger.standby_count, storage_count)
        if self._epoch:
            self.limiter.set_period(self._epoch[0].view.period_s)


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
