"""Keeps every expert at its head: drives the planner, and gives readers the served versions."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

from peermoe.blobs.codec import Buffer
from peermoe.blobs.exchange import BlobExchange
from peermoe.durations import POLL_S
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.records import MAX_STALENESS, format_expert
from peermoe.model.protocol import FROZEN, SHARED, Tensors
from peermoe.protocol.control import Head, Relays
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.serving.compaction import CHECKPOINT_PERIOD_S, Compactor
from peermoe.serving.downloader import Downloader
from peermoe.serving.refresh import RefreshPlanner, Update
from peermoe.serving.reporting import ControlLink, VersionReporter
from peermoe.serving.retries import Retrier
from peermoe.serving.versions import ServedVersion, VersionId
from peermoe.serving.weights import WeightStore

# After this many failures in a row, nothing waits for the download. It is still retried.
_MAX_FAILURE_COUNT = 4
_WORKER_NICENESS, _COMPACTION_NICENESS = 2, 10


class LocalModel:
    """Only `get_version`, `wait_until_readable` and the `load_` methods may be called from other threads."""

    def __init__(
        self,
        store: WeightStore,
        exchange: BlobExchange,
        link: ControlLink,
        tasks: TaskOwner,
        environment: Environment,
        downlink_bytes_per_s: float,
    ) -> None:
        self.has_small_experts = store.has_small_experts
        self.experts = list(store.get_stored_versions())
        # Whether every expert has reached the planner's `min_versions`. Only then may the clinic predict.
        self.is_caught_up = False
        # Bytes of background downloads.
        self.refresh_bytes = 0
        self.on_failure: Callable[[int], None] = lambda _: None
        self.is_uploading: Callable[[], bool] = lambda: False
        self._store = store
        self._link = link
        self._loop = asyncio.get_running_loop()
        self._worker = environment.create_worker("model", 2, _WORKER_NICENESS)
        self._background = environment.create_worker("compactor", 1, _COMPACTION_NICENESS)
        self._compactor = Compactor(store, self._background)
        self.suspend_compaction = self._compactor.suspend_compaction
        self._downloader = Downloader(
            store, exchange, self._worker, tasks, self._is_urgent, self._finish_update
        )
        sizes = {expert: store.layout.get_layout(expert).file_size for expert in self.experts}
        # The download window is what the downlink carries in POLL_S.
        self._planner = RefreshPlanner(sizes, store.get_version_id, POLL_S * downlink_bytes_per_s)
        self._downlink_bytes_per_s = downlink_bytes_per_s
        self._round_started_at = -math.inf
        # Whether the downlink needs longer for one step of every expert than a round takes.
        self._is_overloaded = False
        # Whether background downloads wait for the round's end, and the timer that limits their wait.
        self._is_deferring = False
        self._deferral_timer: asyncio.TimerHandle | None = None
        self.heads: Mapping[int, Head] = self._planner.heads
        self._common = [expert for expert in self.experts if expert < 0]
        self._priorities: list[int] = []
        self._waiter_counts: Counter[int] = Counter()
        self._shared_with_frozen: ServedVersion | None = None
        # Experts for which a reader has waited in vain since their last head. Further readers do not wait.
        self._timed_out: set[int] = set()
        self._is_advance_scheduled = False
        self._disk_reported_at = -math.inf
        self._changed = Signal()
        self.reporter = VersionReporter(self._planner, link, len(self.experts))
        self._retrier = Retrier(self._planner, link, self._changed, self._schedule_advance)
        store.on_problem = lambda *problem: self._loop.call_soon_threadsafe(self._handle_problem, *problem)
        for service in (self._restore_experts, self._retrier.retry_failures, self._compactor.compact_experts):
            tasks.start_service(service())

    # The coordinator's messages

    def list_known_versions(self) -> dict[int, int]:
        """Return the versions for `Hello`: the stored ones until this process has joined, then the heads."""
        if self._planner.min_versions is None:
            return self._store.get_stored_versions()
        return {expert: head.version for expert, head in self.heads.items()}

    def handle_welcome(self, min_versions: dict[int, int]) -> None:
        if self._planner.min_versions is None:
            self._planner.min_versions = dict(min_versions)
        self.reporter.start_session(self.experts)
        self._schedule_advance()

    def handle_heads(self, heads: Iterable[Head]) -> None:
        for head in heads:
            if self._planner.handle_head(head):
                self._retrier.outdated_heads.discard(head.expert)
                self._timed_out.discard(head.expert)
            else:
                self._retrier.outdated_heads.add(head.expert)
                self._retrier.has_failure.notify_waiters()
        self._schedule_advance()

    def set_relays(self, relays: Relays) -> None:
        self._downloader.set_relays(relays, self._planner.active.values())

    # Rounds

    def set_priorities(self, experts: Sequence[int], upcoming: Collection[int] = ()) -> None:
        """Download `experts` first and in this order, verify them at once, and keep them in memory.

        The next round will need `upcoming`, so they go ahead of the other experts.
        """
        now, step_bytes = self._loop.time(), sum(head.step_size for head in self.heads.values())
        self._is_overloaded = step_bytes > (now - self._round_started_at) * self._downlink_bytes_per_s
        self._round_started_at, self._retrier.attempt_count = now, 0
        self._end_deferral()
        # A quick refresh gains nothing from overlapping with the merges, and would take their CPU time.
        is_quick = self._store.has_small_experts and step_bytes <= self._planner.window_bytes
        self._is_deferring = is_quick and self.is_caught_up and bool(experts)
        self._downloader.upcoming_experts = sorted(upcoming)
        self._replace_priorities(experts)

    def _replace_priorities(self, experts: Sequence[int]) -> None:
        self._priorities, self._store.hot_experts = list(experts), frozenset(experts)
        self._prioritise_downloads(experts)
        self._compactor.changed.notify_waiters()

    def add_priority(self, expert: int) -> None:
        if expert not in self._priorities:
            self._replace_priorities([*self._priorities, expert])

    def set_read_experts(self, experts: Collection[int]) -> None:
        """Keep the checkpoints of `experts` recent, for `load_recent_version`."""
        self._store.read_experts = experts

    def report_when_current(self, round_number: int) -> None:
        """Tell the coordinator once every head that is known now is served."""
        self._end_deferral()
        if len(self.heads) == len(self.experts):
            self.reporter.add_closed_round(round_number, self.list_known_versions())
            self.reporter.report_versions(self._priorities)

    async def wait_until_current(self, experts: Collection[int], *, is_urgent: bool = True) -> None:
        """Wait for the heads of `experts`, and of the shared parts, that are known now."""
        versions = {
            expert: self.heads[expert].version if expert in self.heads else 0
            for expert in (*self._common, *experts)
        }
        await self.wait_for_versions(versions, is_urgent=is_urgent)

    async def wait_for_quick_refresh(self) -> None:
        """Give a small model's deferred refresh a moment, so that it does not run into the next round."""
        planner = self._planner
        if self._store.has_small_experts:
            await self._changed.wait_until(
                lambda: planner.stale.keys() <= planner.failure_counts.keys(), POLL_S
            )

    async def wait_for_bases(self, experts: Collection[int], is_used: Callable[[int, int], bool]) -> None:
        """Wait for the heads of `experts`, or only for valid bases if the heads exceed the download window.

        `is_used` tells whether the clinic has contributed to an expert on a version already.
        """
        planner = self._planner

        def is_waiting(expert: int) -> bool:
            version = self.get_version(expert)
            # One more merge may commit before the contribution is saved.
            is_valid = version >= 0 and planner.count_missing_steps(expert) < MAX_STALENESS
            return expert in planner.stale and (not is_valid or is_used(expert, version))

        if sum(map(planner.count_missing_bytes, experts)) > planner.window_bytes:
            await self._changed.wait_until(
                lambda: not any(is_waiting(e) and e not in planner.failure_counts for e in experts)
            )
            experts = list(filter(is_waiting, experts))
        await self.wait_until_current(experts)

    async def wait_for_versions(self, min_versions: Mapping[int, int], *, is_urgent: bool = True) -> None:
        """Raises RefusalError if there is no such head, or if no peer delivers it."""
        self.check_joined()

        def list_missing() -> list[int]:
            return [e for e, version in min_versions.items() if self.get_version(e) < max(version, 0)]

        def list_unknown() -> list[int]:
            heads = self.heads
            return [e for e in missing if e not in heads or heads[e].version < min_versions[e]]

        def find_failed() -> int | None:
            counts = self._planner.failure_counts
            return next((expert for expert in list_missing() if counts[expert] >= _MAX_FAILURE_COUNT), None)

        if not (missing := list_missing()):
            return
        waiters = Counter(missing if is_urgent else ())
        self._waiter_counts += waiters
        try:
            self._prioritise_downloads(waiters)
            if unknown := await self._wait_for_missing_versions(list_unknown):
                raise self._create_missing_error(unknown[0], min_versions[unknown[0]])
            await self._changed.wait_until(lambda: not list_missing() or find_failed() is not None)
            if (expert := find_failed()) is not None:
                subject = f"version {self.heads[expert].version} of expert {format_expert(expert)}"
                raise RefusalError("catching_up", f"no peer delivers {subject}")
        finally:
            self._waiter_counts -= waiters

    async def fetch_tensors(self, head: Head) -> Tensors:
        """Return the weights of any lineage's head, without serving them."""
        return self._store.layout.get_layout(head.expert).view_tensors(
            await self._downloader.fetch_weights(head)
        )

    # Readers

    @property
    def has_joined(self) -> bool:
        return self._planner.min_versions is not None

    def check_joined(self) -> None:
        if not self.has_joined:
            raise RefusalError(
                "catching_up", f"this clinic has not joined yet ({self._link.describe_wait()})"
            )

    def check_caught_up(self) -> None:
        self.check_joined()
        experts = () if self.is_caught_up else self.experts
        if missing := [format_expert(expert) for expert in experts if self.get_version(expert) < 0]:
            raise RefusalError("catching_up", f"this clinic is still fetching the experts {missing}")

    async def wait_until_readable(self, min_versions: Mapping[int, int]) -> None:
        """For a prediction, on any event loop. Raises RefusalError if a version is missing after POLL_S."""

        def list_missing() -> list[int]:
            required = dict.fromkeys(() if self.is_caught_up else self.experts, 0) | dict(min_versions)
            return [e for e, version in required.items() if self.get_version(e) < max(version, 0)]

        async def wait_for_missing() -> None:
            self.check_joined()
            self._end_deferral()
            missing = await self._wait_for_missing_versions(list_missing)
            self.check_caught_up()
            if missing:
                raise self._create_missing_error(missing[0], min_versions.get(missing[0], 0))

        if list_missing():
            await run_on_loop(self._loop, wait_for_missing())

    def get_version(self, expert: int) -> int:
        """Return the number of the served version, or -1 if there is none."""
        return self._planner.get_version(expert)

    def list_version_ids(self) -> dict[int, VersionId]:
        """Return every served version without applying steps. No older one is served afterwards."""
        self.check_caught_up()
        min_versions, version_ids = self._planner.min_versions, {}
        for expert in self.experts:
            version_id = self._store.get_version_id(expert)
            if min_versions is None or version_id is None or version_id.version < min_versions[expert]:
                raise self._create_missing_error(expert, 0)
            version_ids[expert], min_versions[expert] = version_id, version_id.version
        return version_ids

    def load_recent_version(self, expert: int) -> ServedVersion:
        """Return verified weights, if possible without applying steps. They may be a few versions old."""
        served = self._store.get_verified_version(expert)
        return (
            served if served and expert >= 0 and self.get_version(expert) >= 0 else self.load_version(expert)
        )

    def load_version(self, expert: int) -> ServedVersion:
        """Return the served version. The shared parts include the frozen tensors.

        It may wait for the disk, but never for the network.
        """
        min_version = self._planner.min_versions[expert] if self._planner.min_versions else math.inf
        served = self._store.load_version(expert) if self.get_version(expert) >= 0 else None
        if served is None or served.version < min_version:
            raise self._create_missing_error(expert, 0)
        return self._add_frozen_tensors(served) if expert == SHARED and FROZEN in self._common else served

    async def read_version(self, expert: int, min_version: int = 0) -> ServedVersion:
        """Return the served version, once it is at `min_version` or above. Raises RefusalError."""
        await self.wait_for_versions(dict.fromkeys(self._common * (expert < 0), 0) | {expert: min_version})
        if self._store.is_in_memory(expert) and FROZEN not in self._common:
            served = self.load_version(expert)
        else:
            served = await self._worker.run_function(self.load_version, expert)
        if served.version < min_version:
            raise self._create_missing_error(expert, min_version)
        return served

    def get_shared_digest(self) -> str | None:
        version_id = self._store.get_version_id(SHARED)
        return version_id.digest if version_id else None

    async def read_blob(self, digest: str) -> Buffer | None:
        """Return the version or the recent step with `digest`, for a peer or a merge."""
        if digest in self._downloader.missing_digests or (expert := self._store.find_expert(digest)) is None:
            return None
        served = self._store.get_verified_version(expert)
        if served and served.digest == digest:
            return served.weights
        return await self._worker.run_function(self._store.read_blob, expert, digest)

    async def _wait_for_missing_versions(self, list_missing: Callable[[], list[int]]) -> list[int]:
        if self._timed_out.isdisjoint(list_missing()):
            # A client that names a version has seen it elsewhere, so its head is about to arrive here too.
            await self._changed.wait_until(lambda: not list_missing(), POLL_S)
        self._timed_out.update(missing := list_missing())
        return missing

    def _create_missing_error(self, expert: int, min_version: int) -> RefusalError:
        subject, version = f"expert {format_expert(expert)}", self.get_version(expert)
        if version < 0:
            return RefusalError("catching_up", f"this clinic is still fetching {subject}")
        return RefusalError("catching_up", f"{subject} is at version {version} here, below {min_version}")

    def _add_frozen_tensors(self, shared: ServedVersion) -> ServedVersion:
        """Trainers use the identity of the tensors as a cache key, so the result is kept."""
        known = self._shared_with_frozen
        if known and known.digest == shared.digest:
            return shared._replace(tensors=known.tensors)
        tensors = {**self.load_version(FROZEN).tensors, **shared.tensors}
        self._shared_with_frozen = known = shared._replace(tensors=tensors)
        return known

    # Downloads

    def _is_urgent(self, expert: int) -> bool:
        return expert < 0 or expert in self._waiter_counts or expert in self._store.hot_experts

    def _prioritise_downloads(self, experts: Iterable[int]) -> None:
        for expert in experts:
            self._planner.failed.discard(expert)
            del self._planner.failure_counts[expert]
            if (update := self._planner.active.get(expert)) and not update.is_urgent:
                self._downloader.raise_priority(update)
        self._schedule_advance()

    def _schedule_advance(self) -> None:
        """One pass serves all the heads and blobs that arrive in one iteration of the loop."""
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self._loop.call_soon(self._advance_refresh)

    def _advance_refresh(self) -> None:
        self._is_advance_scheduled = False
        urgent = [*self._common, *self._waiter_counts, *self._priorities]
        for update in self._planner.take_updates(urgent, self._list_background_experts()):
            self._downloader.start_update(update)
        self.is_caught_up = self.is_caught_up or min(map(self.get_version, self.experts)) >= 0
        self.reporter.report_versions(self._priorities)
        self._changed.notify_waiters()

    def _list_background_experts(self) -> list[int]:
        if self._is_deferring:
            if self._planner.stale and self._deferral_timer is None:
                self._deferral_timer = self._loop.call_later(3 * POLL_S, self._end_deferral)
            return []
        # A full downlink delays the acknowledgements of uploads, and this refresh cannot keep up anyway.
        others = () if self._is_overloaded and self.is_uploading() else self._planner.stale
        return [*self._downloader.upcoming_experts, *others]

    def _end_deferral(self) -> None:
        if self._deferral_timer:
            self._deferral_timer.cancel()
        self._is_deferring, self._deferral_timer = False, None
        self._schedule_advance()

    def _finish_update(self, update: Update, error: RefusalError | None) -> None:
        expert, planner = update.head.expert, self._planner
        planner.finish_update(expert, error.code if error else None)
        if error is None:
            self.reporter.add_version(expert, update.version_id.version, expert in self._store.hot_experts)
            self.refresh_bytes += 0 if update.is_urgent else update.size
            if not self._store.has_small_experts:
                self._compactor.changed.notify_waiters()
        elif error.code == "step_rejected":
            self._link.report_problem(error.code, str(error))
        elif planner.failure_counts[expert] == _MAX_FAILURE_COUNT:
            is_first = sum(count >= _MAX_FAILURE_COUNT for count in planner.failure_counts.values()) == 1
            if is_first:
                self._link.report_problem("download_failed", f"expert {format_expert(expert)}: {error}")
            self.on_failure(expert)
        if planner.failed:
            self._retrier.has_failure.notify_waiters()
        self._schedule_advance()

    def _handle_problem(self, expert: int, error: RefusalError) -> None:
        if error.code == "step_rejected":
            self._planner.reject_steps(expert)
            self._schedule_advance()
        elif self._loop.time() - self._disk_reported_at < CHECKPOINT_PERIOD_S:
            return
        else:
            self._disk_reported_at = self._loop.time()
        self._link.report_problem(error.code, str(error))

    # Services

    async def _restore_experts(self) -> None:
        # A small model is restored in one job. A large one takes a job for each expert, so that the first
        # experts can be updated while the others are verified.
        experts = sorted(self.experts)
        groups = [experts] if self._store.has_small_experts else [[expert] for expert in experts]
        for group in groups:
            await self._background.run_function(list, map(self._store.restore_expert, group))
            for expert in group:
                self._planner.mark_restored(expert)
            self._schedule_advance()
