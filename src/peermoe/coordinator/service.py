"""The coordinator process: it commits the state machine's records, and only then sends its messages."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import AsyncIterator

from peermoe.config import CoordinatorConfig, split_address
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.checkpoint_setting import CheckpointSetting
from peermoe.coordinator.clinic_links import ClinicLinks, WitnessLinks
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core.views import CoreView, Progress, has_surplus_checkpoints
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.history_copier import HistoryCopier
from peermoe.coordinator.leader_watch import LeaderWatch
from peermoe.coordinator.ledger_driver import MIN_TAIL_BYTES, LedgerDriver
from peermoe.coordinator.outage_watch import OutageWatch
from peermoe.coordinator.read_confirmation import (
    LEDGER_SOURCE,
    STATUS_SOURCE,
    NoTokensError,
    ReadConfirmation,
)
from peermoe.coordinator.sessions import Sessions
from peermoe.coordinator.shared_cache import SharedWeightsCache
from peermoe.coordinator.shared_reducer import AggregatorFactory
from peermoe.coordinator.standby_feed import StandbyFeed
from peermoe.coordinator.traffic_control import EpochLimits, TrafficControl
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import FencedError, InputError, RefusalError
from peermoe.ledger.batch import create_genesis_batch
from peermoe.ledger.lease import STALL_SAMPLE_S, WORK_SAMPLE_S, LeaseTerms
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
from peermoe.protocol.byte_limits import estimate_rollback_bytes
from peermoe.protocol.control import CoordinatorMessage, Welcome
from peermoe.protocol.link import compress_frame
from peermoe.protocol.reports import RoundResult
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.transport import tls
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

# Group commit: the pause between flushes grows with the fleet, to bound the cost per record.
_FLUSH_PAUSE_S_PER_CLINIC = 0.00002
# In a long round the pause also grows to this share of the elapsed time.
_FLUSH_PAUSE_SHARE = 0.004
_MIN_FLUSH_PAUSE_S, _MAX_FLUSH_PAUSE_S = 0.003, 2 * TICK_S
_RESULT_COUNT = 64
# The token bucket's level is committed, even without records, once it has changed by this much.
_USE_COMMIT_SHARE, _MIN_USE_COMMIT_BYTES = 0.02, 32 << 10
# The next epoch would inherit estimates that the meter has since lowered.
_MAX_OVERCOUNT_BYTES = 12 << 10
UNCONFIRMED_EPOCH = "unconfirmed: the byte allowance has no room to ask the witnesses; ask again later"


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
        self.archive = Archive(config.state_directory, create_genesis_batch(self.genesis), tasks, environment)
        self.ledger = LedgerDriver(
            self.genesis, self.archive, self.endpoint, tasks, environment.get_precise_time, min_tail_bytes
        )
        self.results: deque[RoundResult] = deque(maxlen=_RESULT_COUNT)
        # As of the last commit.
        self.progress = Progress()
        self.commit_started_at: float | None = None
        self._loop = asyncio.get_running_loop()
        self._worker = environment.create_worker("coordinator", 2)
        self._epoch: tuple[CoreDriver, Sessions] | None = None
        self._traffic = TrafficControl(
            config,
            genesis,
            self.endpoint,
            environment,
            self._lacks_ledger,
            lambda: bool(self.ledger.find_leader()),
        )
        self.meter, self.ledger.limit_append = self._traffic.meter, self._traffic.limit_append
        self.ledger.count_spare_bytes = self._traffic.count_spare_bytes
        self._clinic_links = ClinicLinks(self.ledger.describe_wait, self._traffic)
        self._outage = OutageWatch(self._traffic.admission.limiter)
        self._shared_cache = SharedWeightsCache(config.state_directory, environment, tasks)
        self._checkpoint_setting = CheckpointSetting(config.state_directory, environment, tasks)
        self._reported_bytes, self._reported_cpu_s = 0, 0.0
        self._taken_count = self._committed_count = 0
        self._committed = Signal()
        self._has_new_reservation = False
        self.has_new_result = Signal()
        self._copier = HistoryCopier(self.ledger, self.archive, self._get_bucket, self._reserve_bytes)
        confirmation = ReadConfirmation(self.ledger, self._get_bucket)
        self.confirm_reads, self.poll_witnesses = confirmation.confirm_reads, confirmation.poll_witnesses
        self.standby_feed = StandbyFeed(
            self.ledger, self._copier, self._outage.compute_probe_interval, self._traffic.limit_backlog
        )
        self.endpoint.handlers = {
            tls.CLINIC_ROLE: self._clinic_links,
            tls.WITNESS_ROLE: WitnessLinks(self.ledger, self._clinic_links),
            tls.COORDINATOR_ROLE: self.standby_feed,
        }
        tasks.start_service(self._traffic.apply_limits(self._handle_meter_reading))
        tasks.start_service(self._measure_work_stalls())
        tasks.start_service(self._outage.announce_outages(self._get_outage_key, self._list_node_connections))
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

    def get_connections(self) -> dict[str, Connection]:
        return dict(self._epoch[1].connections) if self._epoch else {}

    async def read_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        """Empty only at the ledger's confirmed end."""
        self.get_core()
        if records := await self.archive.read_records(after_sequence, max_bytes):
            return records
        async with self.confirm_reads(LEDGER_SOURCE):
            return []

    def list_ledger_gaps(self) -> list[str]:
        names = self.ledger.list_catching_up() + ([] if self.archive.has_history else ["the coordinator"])
        return [f"the ledger's history on {name}" for name in names]

    async def list_under_replicated(self) -> list[str]:
        """Raises RefusalError if this coordinator may have been replaced."""
        try:
            async with self.confirm_reads(STATUS_SOURCE):
                subjects = await self._list_under_replicated_blobs()
        except NoTokensError:
            subjects.append(UNCONFIRMED_EPOCH)
        # The confirmation has updated the witnesses' positions.
        return self.list_ledger_gaps() + subjects

    async def _list_under_replicated_blobs(self) -> list[str]:
        """Empty only if two holders of everything are confirmed now, and the ledger has committed that."""
        sequence = self.get_core().view.state.sequence
        assert self._epoch
        if subjects := await self._epoch[1].confirmation.list_under_replicated():
            return subjects
        timeout_s = self.endpoint.detector.compute_timeout()
        is_committed = await self._committed.wait_until(lambda: self.progress.sequence >= sequence, timeout_s)
        return [] if is_committed else ["unconfirmed: the ledger's latest records are not committed"]

    async def confirm_holders(self, names: frozenset[str]) -> frozenset[str]:
        """Return those of the live clinics `names` that do not answer now."""
        self.get_core()
        assert self._epoch
        return await self._epoch[1].confirmation.confirm_holders(names)

    def admit_command(self, name: str) -> contextlib.AbstractContextManager[None]:
        """Raises RefusalError. Concurrent rollbacks are large enough to outrun the meter."""
        bucket = self._get_bucket()
        byte_count = (name == "rollback") * estimate_rollback_bytes(self.genesis, bucket.get_limits())
        return bucket.admit_command(name, byte_count)

    async def wait_for_commit(self) -> None:
        """Wait until everything applied so far is committed. A RefusalError leaves the outcome unknown."""
        async with self.confirm_reads():
            await self.wait_for_flush()

    async def wait_for_flush(self) -> None:
        """A flush without records commits nothing, and so does not prove that the epoch is current."""
        epoch, count = self._epoch, self._taken_count + 1
        is_committed = await self._committed.wait_until(
            lambda: self._committed_count >= count, OPERATION_TIMEOUT_S
        )
        if not is_committed or epoch is None or epoch is not self._epoch:
            raise RefusalError("ledger_unavailable", self.ledger.describe_wait())

    async def _record_standby_role(self) -> None:
        while not self.ledger.has_followed:
            await asyncio.sleep(POLL_S)
        self._checkpoint_setting.set_authoritative(False)

    async def _run_epochs(self) -> None:
        while True:
            state = await self.ledger.start_epoch()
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
            # The ledger has the bytes used in this period. A new process adds the rest of its meter. A former
            # standby or leader adds its uncovered handshakes, and its predecessor's uncommitted bytes.
            start_bytes = self.ledger.recovery_bytes
            if self.ledger.has_followed or self._taken_count:
                unrecorded_bytes = self._traffic.admission.limiter.count_bytes() + _MIN_USE_COMMIT_BYTES
                start_bytes = max(self.meter.count_bytes() - unrecorded_bytes, start_bytes)
            self._reported_bytes = start_bytes - self.ledger.used_allowance_bytes
            self._reported_cpu_s = time.process_time()
            limits = EpochLimits(core, self.ledger)
            self._traffic.bucket = bucket = ByteBucket(
                limits.get_limits,
                start_bytes,
                now,
                self.ledger.used_allowance_bytes,
                state.is_round_open,
                now + wall_clock_offset - state.round.opened_at if state.round else 0.0,
            )
            bucket.record_reading(self.meter.count_bytes(), now)
            sessions = Sessions(
                core,
                bucket,
                self.endpoint,
                epoch_tasks,
                self._worker,
                self._create_aggregator,
                self.wait_for_commit,
                self._shared_cache,
                self._outage.compute_probe_interval,
            )
            self._epoch = core, sessions
            self.progress = view.get_progress()
            self._clinic_links.start_epoch(state.epoch, sessions)
            epoch_tasks.start_service(self._flush_outputs(core, sessions, limits, epoch_tasks))
            epoch_tasks.start_service(self._copier.copy_history())
            epoch_tasks.start_service(self._renew_lease(view, bucket))
            epoch_tasks.start_service(self._stop_when_fenced(epoch_tasks))
            try:
                with contextlib.suppress(FencedError):
                    await epoch_tasks.stopped
            finally:
                self._epoch = self.commit_started_at = self._traffic.bucket = None
                await epoch_tasks.cancel_tasks()
                self._clinic_links.end_epoch()
            logger.warning("epoch %d has ended, because a witness has promised a higher one", state.epoch)

    async def _stop_when_fenced(self, epoch_tasks: TaskOwner) -> None:
        await self.ledger.wait_until_fenced()
        epoch_tasks.stop_node()

    async def _measure_work_stalls(self) -> None:
        while True:
            due_at, cpu_s = self._loop.time() + WORK_SAMPLE_S, self._environment.get_cpu_time()
            await asyncio.sleep(WORK_SAMPLE_S)
            now = self._loop.time()
            self.ledger.work_stall.add_sample(now - due_at, self._environment.get_cpu_time() - cpu_s, now)

    async def _renew_lease(self, view: CoreView, bucket: ByteBucket) -> None:
        state = view.state
        terms = LeaseTerms(len(state.joined_sequences))
        round_number, opened_at = state.round_number, self._loop.time()
        if state.round and bucket.count_optional_bytes() <= 0:
            # The frequent probes at the start of an epoch are optional traffic.
            opened_at -= max(self._environment.get_wall_time() - state.round.opened_at, 0)
        while True:
            if state.round_number != round_number:
                round_number, opened_at = state.round_number, self._loop.time()
            now, probe_count = self._loop.time(), view.get_byte_limits().lease_probe_count
            work_stall_s = self.ledger.work_stall.get_delay(now)
            self.ledger.renew_lease(
                terms.create_renewal(len(state.joined_sequences), now - opened_at, probe_count, work_stall_s)
            )
            await asyncio.sleep(STALL_SAMPLE_S)
            terms.add_stall(self._loop.time() - now - STALL_SAMPLE_S)

    async def _flush_outputs(
        self, core: CoreDriver, sessions: Sessions, limits: EpochLimits, epoch_tasks: TaskOwner
    ) -> None:
        superseded_at, view = None, core.view
        while await core.has_input.wait():
            core.has_input.clear()
            started_at = self._loop.time()
            offset = self._environment.get_wall_time() - started_at
            if abs(offset - view.wall_clock_offset) > POLL_S:
                core.send_event(events.ClockStepped(offset))
            for effect in core.send_event(events.Flush()):
                if isinstance(effect, events.Commit):
                    output, result = effect.output, effect.closed_round
                elif isinstance(effect, events.DecideCohorts):
                    epoch_tasks.start_service(self._decide_cohorts(core, effect))
                elif isinstance(effect, events.VerifyCopies):
                    epoch_tasks.start_service(self._verify_copies(core, sessions, effect))
            self._taken_count += 1
            deliveries, progress = sessions.address_messages(output.messages), view.get_progress()
            self._charge_welcomes(deliveries)
            has_plan = sessions.deliver_plans(deliveries)
            if RoundOpened in map(type, output.records):
                sessions.bucket.open_round()
            if result:
                sessions.bucket.record_reading(self.meter.count_bytes(), started_at)
                sessions.bucket.close_round(started_at)
            covered_names = self._clinic_links.list_covered_nodes()
            used_bytes = self._count_used_bytes(sessions)
            if (
                output.needs_commit
                or covered_names
                or self._has_new_reservation
                or used_bytes - self.ledger.used_allowance_bytes > _compute_commit_step(sessions.bucket)
                or self.ledger.used_allowance_bytes - used_bytes > _MAX_OVERCOUNT_BYTES
            ):
                self.ledger.used_allowance_bytes, self._has_new_reservation = used_bytes, False
                await self._commit_records(view, output.records)
                # A majority still answers, so the higher epoch is not that of a coordinator taking over.
                superseded_at = (
                    (superseded_at or started_at) if self.ledger.is_superseded_by_minority else None
                )
            limits.update_limits(sessions.shared.count_min_bytes(), sessions.bucket.allows_repair())
            for connection, messages in deliveries:
                sessions.deliver_messages(connection, messages)
            # A clinic counts its Welcome, which is covered too, so the reset must arrive after it.
            self._clinic_links.reset_reconnect_limits(covered_names, limits.get_limits())
            if armed_points and has_plan:
                await asyncio.sleep(0.01)
                reach_crash_point("coordinator.after_plan")
            if result:
                self._publish_result(result)
            self.progress, self._committed_count = progress, self._taken_count
            self._committed.notify_waiters()
            sessions.flushed.notify_waiters()
            if (
                output.needs_commit
                and superseded_at
                and started_at - superseded_at > 1.5 * OPERATION_TIMEOUT_S
            ):
                epoch_tasks.stop_node()
            pause_s = _compute_flush_pause(view, self._clinic_links.has_backlog)
            await asyncio.sleep(max(0.001, started_at + pause_s - self._loop.time()))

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

    def _handle_meter_reading(self) -> None:
        self._clinic_links.retry_denied_tokens()
        bucket = self._get_bucket()
        uncommitted_bytes = bucket.used_bytes - self.ledger.used_allowance_bytes
        if self._traffic.list_covered_nodes() or uncommitted_bytes > _compute_commit_step(bucket):
            self.get_core().has_input.set()

    @contextlib.asynccontextmanager
    async def _reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        """Commit a level that includes a large transfer before it starts, so that a crash cannot omit it."""
        bucket = self._get_bucket()
        bucket.reserved_bytes += byte_count
        try:
            if byte_count >= _MIN_USE_COMMIT_BYTES:
                self._has_new_reservation = True
                self.get_core().has_input.set()
                await self.wait_for_flush()
            yield
        finally:
            bucket.reserved_bytes -= byte_count

    def _charge_welcomes(self, deliveries: list[tuple[Connection, list[CoordinatorMessage]]]) -> None:
        for connection, messages in deliveries:
            if type(messages[0]) is Welcome:
                byte_count = len(compress_frame(messages))
                self._traffic.add_session_bytes(connection.identity.name, byte_count)

    def _count_used_bytes(self, sessions: Sessions) -> int:
        """Includes the transfers of the shared parts that may come before the next commit."""
        bucket = sessions.bucket
        return bucket.used_bytes + bucket.reserved_bytes + sessions.shared.count_planned_bytes()

    def _get_outage_key(self) -> float | None:
        """Constant while one commit is pending, or while there is neither an epoch nor a leader."""
        if self._epoch:
            return self.commit_started_at
        return None if self.ledger.find_leader() else -math.inf

    def _list_node_connections(self) -> list[Connection]:
        return [*self._clinic_links.list_connections(), *self.ledger.connections.values()]

    def _lacks_ledger(self) -> bool:
        """True until this process has had an epoch, or has a copy and follows another coordinator."""
        has_ledger = self._epoch or self._taken_count or self.ledger.has_followed
        return self.archive.is_empty or not has_ledger

    def _get_bucket(self) -> ByteBucket:
        self.get_core()
        assert self._epoch
        return self._epoch[1].bucket


def _compute_commit_step(bucket: ByteBucket) -> float:
    return max(_USE_COMMIT_SHARE * bucket.get_limits().allowance_bytes, _MIN_USE_COMMIT_BYTES)


def _compute_flush_pause(view: CoreView, has_backlog: bool) -> float:
    current = view.get_round()
    if has_backlog:
        # Each commit costs a call to every witness, and the backlog waits for those bytes.
        return _MAX_FLUSH_PAUSE_S
    fleet_pause_s = view.member_count * _FLUSH_PAUSE_S_PER_CLINIC
    round_pause_s = min(_FLUSH_PAUSE_SHARE * current.elapsed_s, 4 * fleet_pause_s) if current else 0.0
    return min(max(fleet_pause_s, round_pause_s, _MIN_FLUSH_PAUSE_S), _MAX_FLUSH_PAUSE_S)


def _reach_record_points(records: list[Record], save_point: CrashPoint, version_point: CrashPoint) -> None:
    for record in records if armed_points else ():
        if isinstance(record, ContributionSaved):
            reach_crash_point(save_point)
        elif isinstance(record, VersionCommitted) and record.contributions:
            reach_crash_point(version_point)
