"""The coordinator process: it runs one core for each epoch, and confirms the reads of it."""

import asyncio
import contextlib
import logging
import time
from collections import deque

from peermoe.config import CoordinatorConfig, split_address
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.checkpoint_setting import CheckpointSetting
from peermoe.coordinator.clinic_links import ClinicLinks
from peermoe.coordinator.committer import Committer, ModelReplacedError
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core.views import CoreView, Progress, has_surplus_checkpoints
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.history_copier import HistoryCopier
from peermoe.coordinator.leader_watch import LeaderWatch
from peermoe.coordinator.lease_keeper import LeaseKeeper
from peermoe.coordinator.ledger_conflicts import report_conflicts
from peermoe.coordinator.ledger_driver import MIN_TAIL_BYTES, LedgerDriver
from peermoe.coordinator.read_confirmation import NoTokensError, ReadConfirmation
from peermoe.coordinator.sessions import Sessions
from peermoe.coordinator.shared_cache import SharedWeightsCache
from peermoe.coordinator.shared_reducer import AggregatorFactory
from peermoe.coordinator.standby_feed import StandbyFeed
from peermoe.coordinator.witness_addition import add_witnesses
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S, STALL_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import FencedError, InputError, RefusalError
from peermoe.ledger.batch import create_genesis_batch
from peermoe.ledger.records import (
    NetworkCreated,
    NodeRevoked,
    Record,
    RoundOpened,
)
from peermoe.ledger.state import LedgerState
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.matching.protocol import Matcher
from peermoe.model import registry
from peermoe.protocol.byte_limits import create_allowance, estimate_period_s
from peermoe.protocol.reports import RoundResult
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.transport import tls
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import ByteMeter

logger = logging.getLogger(__name__)

_RESULT_COUNT = 64
# Reading the meter takes a system call per connection.
_METER_PERIOD_S_PER_CONNECTION = 0.004
# The genesis record and the first `EpochStarted`.
_FIRST_EPOCH_SEQUENCE = 2
# The confirmation of a read at each witness, and also at each holder.
_LEDGER_READ_BYTES, _STATUS_READ_BYTES = 400, 760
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
        self._loop = asyncio.get_running_loop()
        self._worker = environment.create_worker("coordinator", 2)
        self._epoch: tuple[CoreDriver, Sessions] | None = None
        # That of the current epoch, or else of the last one.
        self._committer: Committer | None = None
        self.meter = ByteMeter()
        self.endpoint.start_listening(config.listen_address, self.meter)
        self._lease = LeaseKeeper(self.ledger, self.limiter, environment)
        self._clinic_links = ClinicLinks(self.ledger, self._lease)
        self._shared_cache = SharedWeightsCache(config.state_directory, environment, tasks)
        self._checkpoint_setting = CheckpointSetting(config.state_directory, environment, tasks)
        self._reported_bytes, self._reported_cpu_s = 0, 0.0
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
        tasks.start_service(self._clinic_links.announce_standby_role(self.limiter))
        self.leader_watch = LeaderWatch(self.ledger, config.rounds.interval_s, environment.get_wall_time)
        tasks.start_service(self.leader_watch.watch_rounds())

    @property
    def is_active(self) -> bool:
        return self._epoch is not None

    def get_core(self) -> CoreDriver:
        return self._get_epoch()[0]

    def get_view(self) -> CoreView:
        """Its state runs ahead of the ledger: call `wait_for_commit` before showing anything read from it."""
        return self.get_core().view

    def get_sessions(self) -> Sessions:
        return self._get_epoch()[1]

    def _get_epoch(self) -> tuple[CoreDriver, Sessions]:
        if self._epoch is None or self._epoch[0].has_failed:
            raise RefusalError(
                "standby" if self.ledger.find_leader() else "catching_up", self.ledger.describe_wait()
            )
        return self._epoch

    def get_current_genesis(self) -> NetworkCreated:
        """With the newest model that this coordinator knows of."""
        try:
            return self.ledger.get_known_state().genesis
        except RefusalError:
            return self.genesis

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
        is_starved = self.limiter.count_spare_tokens() <= 0 and not self.get_view().list_under_replicated()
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
        sequence = self.get_view().state.sequence
        if subjects := await self.get_sessions().confirmation.list_under_replicated(is_optional=is_optional):
            return subjects
        assert self._committer
        self._committer.request_flush()
        timeout_s = self.endpoint.detector.compute_timeout()
        is_committed = await self._committer.committed.wait_until(
            lambda: self.progress.sequence >= sequence, timeout_s
        )
        return [] if is_committed else ["unconfirmed: the ledger's latest records are not committed"]

    async def wait_for_commit(self) -> None:
        """Wait until everything applied so far is committed. A RefusalError leaves the outcome unknown."""
        async with self.confirm_reads():
            await self.wait_for_flush()

    async def wait_for_flush(self) -> None:
        """A flush without records commits nothing, and so does not prove that the epoch is current."""
        if (epoch := self._epoch) and (committer := self._committer):
            count = committer.request_flush()
            is_committed = await self.ledger.wait_for_witnesses(
                committer.committed,
                lambda: committer.committed_count >= count or epoch is not self._epoch,
                OPERATION_TIMEOUT_S,
            )
            if is_committed and epoch is self._epoch:
                return
        raise RefusalError("ledger_unavailable", self.ledger.describe_wait())

    def is_committing(self) -> bool:
        """A commit that takes longer than `STALL_S` is reported as an outage."""
        times = self._committer.commit_times if self._committer and self._epoch else ()
        return not times or self._loop.time() - times[0] <= STALL_S

    async def _record_standby_role(self) -> None:
        while not self.ledger.has_followed:
            await asyncio.sleep(POLL_S)
        self._checkpoint_setting.set_authoritative(False)

    async def _run_epochs(self) -> None:
        while True:
            state = await self.ledger.start_epoch()
            while await self._run_core(state):
                logger.info("the model is replaced at sequence %d", state.sequence)

    async def _run_core(self, state: LedgerState) -> bool:
        """Return True if the epoch continues with another model."""
        self._adopt_model(state.genesis)
        logger.info("epoch %d starts at sequence %d", state.epoch, state.sequence)
        setting, rounds, now = self._checkpoint_setting, self.config.rounds, self._loop.time()
        has_surplus = has_surplus_checkpoints(state, rounds.checkpoint_days)
        setting.set_authoritative(
            not self.ledger.has_followed and (setting.is_authoritative or not has_surplus)
        )
        offset, has_taken_over = self._environment.get_wall_time() - now, not setting.is_authoritative
        machine = CoordinatorMachine(state, rounds, self._matcher, now, offset, has_taken_over, self.archive)
        core, tasks = CoreDriver(machine, self.archive), TaskOwner()
        core.on_failure = tasks.stop_node
        if self.ledger.has_followed or self._committer:
            self._reported_bytes = self.meter.count_bytes()
        self._reported_cpu_s = self._read_cpu_time()
        self._update_limiter()
        if state.sequence == _FIRST_EPOCH_SEQUENCE:
            self.limiter.open_first_epoch()
        sessions = Sessions(
            core,
            self.limiter,
            self.endpoint,
            tasks,
            self._worker,
            self._create_aggregator,
            self.wait_for_commit,
            self._shared_cache,
        )
        self._epoch, self.progress = (core, sessions), core.view.get_progress()
        self._committer = committer = Committer(
            core, sessions, self.ledger, self.limiter, tasks, self._handle_commit
        )
        self._clinic_links.start_epoch(state.epoch, sessions)

        def start_effect(effect: events.Effect) -> None:
            tasks.start_service(self._perform_effect(core, sessions, effect))

        tasks.start_service(committer.flush_outputs(self._environment.get_wall_time, start_effect))
        tasks.start_service(self._copier.copy_history())
        tasks.start_service(add_witnesses(self.ledger, core, self.wait_for_commit))
        tasks.start_task(report_conflicts(self.ledger, core))
        tasks.start_service(self._lease.renew_lease(core.view))
        tasks.start_service(self.ledger.raise_when_fenced())
        try:
            with contextlib.suppress(FencedError):
                await tasks.stopped
            cause = "its core has failed" if core.has_failed else "a witness has promised a higher one"
            logger.warning("epoch %d has ended, because %s", state.epoch, cause)
            return False
        except ModelReplacedError:
            return True
        finally:
            self._epoch = None
            self.limiter.close_round()
            committer.committed.notify_waiters()
            await tasks.cancel_tasks()
            self._clinic_links.end_epoch()

    def _adopt_model(self, genesis: NetworkCreated) -> None:
        if genesis.earlier_models:
            self._matcher = create_matcher(self.config.rounds.matching or DEFAULT_STRATEGY, genesis.model)
            self.limiter.set_allowance(create_allowance(genesis, self.limiter.period_s))

    async def _perform_effect(self, core: CoreDriver, sessions: Sessions, effect: events.Effect) -> None:
        match effect:
            case events.VerifyCopies(_, holder, digests):
                is_intact = await sessions.confirmation.verify_copies(holder, digests)
                core.send_event(events.CopiesVerified(effect, is_intact))
            case events.DecideCohorts(number, cohorts, reports):
                changes, decide_changes = [], self._matcher.decide_changes
                try:
                    if reports is not None:
                        changes = await self._worker.run_function(decide_changes, number, cohorts, reports)
                except Exception:
                    logger.exception("the cohorts stay unchanged after round %d", number)
                core.send_event(events.CohortsDecided(changes))

    def _handle_commit(self, records: list[Record], progress: Progress, result: RoundResult | None) -> None:
        self.progress = progress
        if result:
            self.limiter.close_round()
            self._publish_result(result)
        for record in records:
            if type(record) is NodeRevoked:
                self.endpoint.revoke_keys(set(record.keys))
            elif type(record) is RoundOpened:
                self._update_limiter()
                self.limiter.open_round()

    def _publish_result(self, result: RoundResult) -> None:
        total_bytes, total_cpu_s = self.meter.count_bytes(), self._read_cpu_time()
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

    def _read_cpu_time(self) -> float:
        front_ends = self.endpoint.front_ends
        return time.process_time() + (front_ends.read_cpu_time() if front_ends else 0.0)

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
