"""The coordinator process: it commits the state machine's records, and only then sends its messages."""

import asyncio
import contextlib
import logging
import time
from collections import deque
from functools import partial

from peermoe.config import CoordinatorConfig, split_address
from peermoe.coordinator.allowance import Allowance
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.budget import Budget
from peermoe.coordinator.clinic_links import ClinicLinks
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core.views import CoreView, Progress
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.history_copier import HistoryCopier
from peermoe.coordinator.ledger_driver import MIN_TAIL_BYTES, LedgerDriver
from peermoe.coordinator.sessions import Sessions
from peermoe.coordinator.shared_reducer import AggregatorFactory
from peermoe.coordinator.standby_feed import StandbyFeed
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import FencedError, InputError, RefusalError
from peermoe.ledger.batch import create_genesis_batch
from peermoe.ledger.lease import STALL_SAMPLE_S, LeaseTerms
from peermoe.ledger.records import (
    ContributionSaved,
    NetworkCreated,
    NodeRevoked,
    Record,
    RoundOpened,
    VersionCommitted,
)
from peermoe.matching.protocol import Matcher
from peermoe.model import registry
from peermoe.model.layout import ModelLayout
from peermoe.protocol.control import Merge
from peermoe.protocol.link import Settlement
from peermoe.protocol.reports import RoundResult
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.transport import tls
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import ByteMeter

logger = logging.getLogger(__name__)

# Group commit: the pause between flushes grows with the fleet, to bound the cost per record.
_FLUSH_PAUSE_S_PER_CLINIC = 0.00002
# In a long round the pause also grows to this share of the elapsed time.
_FLUSH_PAUSE_SHARE = 0.004
_MIN_FLUSH_PAUSE_S = 0.003
_RESULT_COUNT = 64
# The allowance's use is committed, even without records, once it has risen by this much.
_USE_COMMIT_SHARE, _MIN_USE_COMMIT_BYTES = 0.02, 32 << 10
_METER_PERIOD_S_PER_CLINIC = 0.001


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
        self.endpoint = Endpoint(
            self.genesis.network, config.credentials, config.link, tasks, source_host, environment.network
        )
        if self.endpoint.identity.role != tls.COORDINATOR_ROLE:
            raise InputError(f"{config.credentials.certificate_file} is not a coordinator's certificate")
        self.meter = ByteMeter()
        self.archive = Archive(config.state_directory, create_genesis_batch(self.genesis), tasks, environment)
        self.ledger = LedgerDriver(
            self.genesis, self.archive, self.endpoint, tasks, environment.get_precise_time, min_tail_bytes
        )
        self.results: deque[RoundResult] = deque(maxlen=_RESULT_COUNT)
        # As of the last commit.
        self.progress = Progress()
        self.commit_started_at: float | None = None
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._worker = environment.create_worker("coordinator", 2)
        self._epoch: tuple[CoreDriver, Sessions] | None = None
        self._clinic_links = ClinicLinks(self.ledger.describe_wait)
        self._settlements: list[tuple[Connection, Settlement]] = []
        self._shared_bytes = ModelLayout(genesis.model).shared.file_size
        self._reported_bytes, self._reported_cpu_s = 0, 0.0
        self._taken_count = self._committed_count = 0
        self._committed = Signal()
        self.has_new_result = Signal()
        self._copier = HistoryCopier(self.ledger, self.archive, self._get_history_quota)
        self.endpoint.handlers = {
            tls.CLINIC_ROLE: self._clinic_links,
            tls.WITNESS_ROLE: self.ledger,
            tls.COORDINATOR_ROLE: StandbyFeed(self.ledger, self._copier),
        }
        self.endpoint.start_listening(config.listen_address, self.meter)
        tasks.start_service(self._run_epochs())

    def get_core(self) -> CoreDriver:
        """Its state runs ahead of the ledger: call `wait_for_commit` before showing anything read from it."""
        if self._epoch is None:
            raise RefusalError(
                "standby" if self.ledger.find_leader() else "catching_up", self.ledger.describe_wait()
            )
        return self._epoch[0]

    async def list_under_replicated(self) -> list[str]:
        """Empty only if two holders of everything are confirmed now, and the ledger has committed that."""
        sequence = self.get_core().view.state.sequence
        assert self._epoch
        if subjects := await self._epoch[1].confirmation.list_under_replicated():
            return subjects
        timeout_s = self.endpoint.detector.compute_timeout()
        is_committed = await self._committed.wait_until(lambda: self.progress.sequence >= sequence, timeout_s)
        return [] if is_committed else ["unconfirmed: the ledger's latest records are not committed"]

    async def wait_for_commit(self) -> None:
        """Wait until everything applied so far is committed. A RefusalError leaves the outcome unknown."""
        epoch, count = self._epoch, self._taken_count + 1
        is_committed = await self._committed.wait_until(
            lambda: self._committed_count >= count, OPERATION_TIMEOUT_S
        )
        if not is_committed or epoch is None or epoch is not self._epoch:
            raise RefusalError("ledger_unavailable", self.ledger.describe_wait())

    async def _run_epochs(self) -> None:
        while True:
            state = await self.ledger.start_epoch()
            logger.info("epoch %d starts at sequence %d", state.epoch, state.sequence)
            now = self._loop.time()
            wall_clock_offset = self._environment.get_wall_time() - now
            machine = CoordinatorMachine(state, self.config.rounds, self._matcher, now, wall_clock_offset)
            core, view = CoreDriver(machine, self.archive.lookup_identity), machine.view
            epoch_tasks = TaskOwner()
            # The ledger has the bytes used in this period. A new process adds all that its meter shows, which
            # is its handshakes; a former standby or leader adds only what follows.
            start_bytes = self.meter.count_bytes() if self.ledger.has_followed or self._taken_count else 0
            self._reported_bytes = start_bytes - self.ledger.used_allowance_bytes
            self._reported_cpu_s = time.process_time()
            allowance = Allowance(
                partial(self._get_budget, view), start_bytes, now, self.ledger.used_allowance_bytes
            )
            sessions = Sessions(
                core, allowance, self.endpoint, epoch_tasks, self._worker, self._create_aggregator
            )
            self._epoch = core, sessions
            self.progress = view.get_progress()
            self._clinic_links.start_epoch(state.epoch, sessions)
            epoch_tasks.start_service(self._flush_outputs(core, sessions, epoch_tasks))
            epoch_tasks.start_service(self._meter_allowance(core, sessions))
            epoch_tasks.start_service(self._copier.copy_history())
            epoch_tasks.start_service(self._renew_lease(view))
            epoch_tasks.start_service(self._stop_when_fenced(epoch_tasks))
            try:
                with contextlib.suppress(FencedError):
                    await epoch_tasks.stopped
            finally:
                self._epoch = self.commit_started_at = None
                await epoch_tasks.cancel_tasks()
                self._clinic_links.end_epoch()
            logger.warning("epoch %d has ended, because a witness has promised a higher one", state.epoch)

    def _get_budget(self, view: CoreView) -> Budget:
        return view.get_budget().reserve_for_standbys(self.ledger.standby_count)

    async def _stop_when_fenced(self, epoch_tasks: TaskOwner) -> None:
        await self.ledger.wait_until_fenced()
        epoch_tasks.stop_node()

    async def _renew_lease(self, view: CoreView) -> None:
        state = view.state
        terms = LeaseTerms(len(state.joined_sequences))
        round_number, opened_at = state.round_number, self._loop.time()
        while True:
            if state.round_number != round_number:
                round_number, opened_at = state.round_number, self._loop.time()
            now, probe_count = self._loop.time(), view.get_budget().lease_probe_count
            self.ledger.renew_lease(
                terms.create_renewal(len(state.joined_sequences), now - opened_at, probe_count)
            )
            await asyncio.sleep(STALL_SAMPLE_S)
            terms.add_stall(self._loop.time() - now - STALL_SAMPLE_S)

    async def _flush_outputs(self, core: CoreDriver, sessions: Sessions, epoch_tasks: TaskOwner) -> None:
        superseded_at, view = None, core.view
        while await core.has_input.wait():
            core.has_input.clear()
            started_at = self._loop.time()
            for effect in core.send_event(events.Flush()):
                if isinstance(effect, events.Commit):
                    output, result = effect.output, effect.closed_round
                elif isinstance(effect, events.DecideCohorts):
                    epoch_tasks.start_service(self._decide_cohorts(core, effect))
            self._taken_count += 1
            deliveries, progress = sessions.address_messages(output.messages), view.get_progress()
            settlements, self._settlements = self._settlements, []
            used_bytes = 0 if result else self._count_allowance_use(view, sessions.allowance)
            step_bytes = max(_USE_COMMIT_SHARE * view.get_budget().allowance_bytes, _MIN_USE_COMMIT_BYTES)
            if (
                output.needs_commit
                or settlements
                or abs(used_bytes - self.ledger.used_allowance_bytes) > step_bytes
            ):
                self.ledger.used_allowance_bytes = used_bytes
                await self._commit_records(view, output.records)
                # A majority still answers, so the higher epoch is not that of a coordinator taking over.
                superseded_at = (
                    (superseded_at or started_at) if self.ledger.is_superseded_by_minority else None
                )
            for connection, settlement in settlements:
                connection.send_notification(settlement)
            for connection, messages in deliveries:
                sessions.deliver_messages(connection, messages)
            if armed_points and any(isinstance(m, Merge) for _, messages in deliveries for m in messages):
                await asyncio.sleep(0.01)
                reach_crash_point("coordinator.after_plan")
            if result:
                self._publish_result(result)
                sessions.allowance.start_period(self._reported_bytes, self._loop.time())
            self.progress, self._committed_count = progress, self._taken_count
            self._committed.notify_waiters()
            sessions.flushed.notify_waiters()
            if (
                output.needs_commit
                and superseded_at
                and started_at - superseded_at > 1.5 * OPERATION_TIMEOUT_S
            ):
                epoch_tasks.stop_node()
            await asyncio.sleep(max(0.001, started_at + _compute_flush_pause(view) - self._loop.time()))

    async def _commit_records(self, view: CoreView, records: list[Record]) -> None:
        _reach_record_points(records, "coordinator.before_save_commit", "coordinator.before_version_commit")
        self.commit_started_at = self._loop.time()
        await self.ledger.commit_records(records, view.state)
        self.commit_started_at = None
        _reach_record_points(records, "coordinator.after_save_commit", "coordinator.after_version_commit")
        if armed_points and any(isinstance(record, RoundOpened) for record in records):
            reach_crash_point("coordinator.after_round_opened")
        for record in records:
            if isinstance(record, NodeRevoked):
                self.endpoint.revoke_keys(set(record.keys))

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

    async def _meter_allowance(self, core: CoreDriver, sessions: Sessions) -> None:
        allowance, view = sessions.allowance, core.view
        while True:
            # Reading the meter takes a system call per connection.
            await asyncio.sleep(max(2 * TICK_S, _METER_PERIOD_S_PER_CLINIC * len(sessions.connections)))
            now, total_bytes = self._loop.time(), self.meter.count_bytes()
            allowance.record_reading(total_bytes)
            if now - allowance.period_started_at > view.get_budget().period_s:
                # No round closes during a ledger outage or after the last round.
                allowance.start_period(total_bytes, now)
            self._clinic_links.retry_denied_credit()
            if settlements := self._clinic_links.take_settlements():
                self._settlements += settlements
                core.has_input.set()

    def _count_allowance_use(self, view: CoreView, allowance: Allowance) -> int:
        """Includes the transfers of the shared parts that may come before the next commit."""
        transfer_count = 1 + 2 * len(view.shared_sample)
        planned_bytes = min(transfer_count * self._shared_bytes, max(allowance.count_optional_bytes(), 0))
        return allowance.used_bytes + int(planned_bytes)

    def _get_history_quota(self) -> tuple[object, int]:
        view = self.get_core().view
        # Outside a round nothing is charged to a round's allowance, so the quota renews with time too.
        period = (
            view.state.round_number,
            self._loop.time() // view.period_s,
        )
        assert self._epoch
        has_allowance = self._epoch[1].allowance.count_optional_bytes() > 0
        return period, view.get_budget().backfill_bytes if has_allowance else 0


def _compute_flush_pause(view: CoreView) -> float:
    current = view.get_round()
    fleet_pause_s = view.member_count * _FLUSH_PAUSE_S_PER_CLINIC
    round_pause_s = min(_FLUSH_PAUSE_SHARE * current.elapsed_s, 4 * fleet_pause_s) if current else 0.0
    return min(max(fleet_pause_s, round_pause_s, _MIN_FLUSH_PAUSE_S), 2 * TICK_S)


def _reach_record_points(records: list[Record], save_point: CrashPoint, version_point: CrashPoint) -> None:
    for record in records if armed_points else ():
        if isinstance(record, ContributionSaved):
            reach_crash_point(save_point)
        elif isinstance(record, VersionCommitted) and record.contributions:
            reach_crash_point(version_point)
