"""Keeps every expert at its head: drives the refresh core, and gives the trainer the installed versions."""

import asyncio
import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Protocol

from peermoe.blobs.codec import Buffer
from peermoe.blobs.download import Source
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Priority
from peermoe.durations import DEFERRAL_S, POLL_S
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.records import MAX_STALENESS, format_expert
from peermoe.model.protocol import FROZEN, SHARED
from peermoe.protocol.control import ClinicMessage, Head, Heads, Relays, RequestHeads, Served
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.serving import refresh_events as events
from peermoe.serving.downloader import Downloader
from peermoe.serving.refresh import MAX_FAILURE_COUNT, RefreshCore, is_rollback
from peermoe.serving.updates import Update
from peermoe.serving.versions import ServedVersion, StoredVersion, add_frozen_tensors
from peermoe.serving.weights import WeightStore

_WORKER_NICENESS, _BACKGROUND_NICENESS = 5, 10
# How long a reader waits for the downloads that follow a rollback.
_ROLLBACK_TIMEOUT_S = 10.0
_MAX_REQUESTED_VERSION_COUNT = 4096


class ControlLink(Protocol):
    def send_message(self, message: ClinicMessage, delay_s: float = ...) -> None: ...

    def report_problem(self, code: str, message: str) -> None: ...

    def describe_wait(self) -> str: ...


class LocalModel:
    """Only `get_version`, `load_version` and `add_frozen_tensors` may be called from other threads."""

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
        # Whether every expert has reached a head.
        self.has_all_experts = False
        # The versions that a start or a rollback still needs.
        self._awaited_versions = dict.fromkeys(self.experts, 0)
        # For the coordinator, which gets it through `send_report` once its versions are served.
        self.report: Served | None = None
        self.has_urgent_report = False
        # Those whose merges the open round expects this clinic to serve.
        self.round_experts: Sequence[int] = ()
        # Whether a round with such experts has not closed yet.
        self.is_round_open = False
        # Since this process started.
        self.closed_round_count = 0
        self.changed = Signal()
        # Bytes of background downloads.
        self.refresh_bytes = 0
        self.on_failure: Callable[[int], None] = lambda _: None
        self.is_uploading: Callable[[], bool] = lambda: False
        self._store = store
        self._link = link
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._worker = environment.create_worker("model", 2, _WORKER_NICENESS)
        self._background = environment.create_worker("refresh", 1, _BACKGROUND_NICENESS)
        self._downloader = Downloader(
            store,
            exchange,
            lambda update: self._worker if update.is_urgent else self._background,
            tasks,
            self._finish_update,
        )
        sizes = {expert: store.layout.get_layout(expert).file_size for expert in self.experts}
        self._core = RefreshCore(sizes, store, downlink_bytes_per_s)
        self.heads: Mapping[int, Head] = self._core.heads
        self.get_version = self._core.get_version
        self._common = [expert for expert in self.experts if expert < 0]
        self._shared_with_frozen: ServedVersion | None = None
        self._prefetches: dict[Head, asyncio.Future[ServedVersion | RefusalError]] = {}
        # Experts for which a reader has timed out since their last head. Further readers do not wait.
        self._timed_out: set[int] = set()
        # (expert, version) -> the time of its next request to the coordinator, and the delay after that
        self._version_requests: dict[tuple[int, int], tuple[float, float]] = {}
        self._version_requested_at = -math.inf
        self._is_flush_scheduled = False
        # Whether the last `wait_for_bases` was cancelled by the next round, or left out an expert.
        self._were_bases_missing = False
        self._timer: asyncio.TimerHandle | None = None
        self._verification: asyncio.Task[None] | None = None
        self._disk_reported_at = -math.inf
        store.on_problem = lambda *problem: self._loop.call_soon_threadsafe(self._handle_problem, *problem)

    # The coordinator's messages

    def list_known_versions(self) -> dict[int, int]:
        """Return the versions for `Hello`: the stored ones until this process has joined, then the heads."""
        return self._core.list_head_versions() if self.has_joined else self._store.get_stored_versions()

    def handle_welcome(self, min_versions: dict[int, int]) -> None:
        self._version_requests.clear()
        self._handle_event(events.Welcomed(min_versions))

    def handle_heads(self, heads: Iterable[Head]) -> None:
        rollback_count = self.get_rollback_count()
        self._handle_event(message := Heads(list(heads)))
        if rollback_count != self.get_rollback_count():
            self._awaited_versions = dict.fromkeys(self.experts, 0) | self._core.list_head_versions()
        self._timed_out -= {head.expert for head in message.heads if self.heads.get(head.expert) is head}

    def set_relays(self, relays: Relays) -> None:
        self._downloader.set_relays(relays, self._core.active.values())

    def find_route(self, expert: int) -> tuple[int, list[Source]]:
        """Return the expert's lineage, and the sources of its next step. Its holders are probably roots."""
        if (head := self.heads.get(expert)) is None:
            return expert, []
        is_holder = any(peer.name == self._downloader.name for peer in head.holders)
        return head.lineage, [] if is_holder else self._downloader.list_head_sources(head)

    # Rounds

    @property
    def current_round(self) -> int:
        """The last closed round whose heads are all installed."""
        return self._core.current_round

    def set_priorities(self, experts: Sequence[int], upcoming: Collection[int] = ()) -> None:
        """Download `experts` first and in this order. The next round will train `upcoming`."""
        self._store.cache.hot_experts, self.round_experts = frozenset(experts), experts
        self.is_round_open = bool(experts)
        self._handle_event(events.RoundStarted(experts, upcoming))

    def list_unavailable_experts(self) -> list[int]:
        """Return those for which `on_failure` was called in this round, and that are still behind."""
        return sorted(self._core.unavailable)

    def start_deferred_downloads(self) -> None:
        self._handle_event(events.ReaderWaiting(()))

    def add_priority(self, expert: int) -> None:
        self._handle_event(events.ExpertFollowed(expert))

    def report_when_current(self, round_number: int) -> None:
        """Tell the coordinator once every head that is known now is served."""
        self.is_round_open = False
        self.closed_round_count += 1
        self._handle_event(events.RoundClosed(round_number))
        self._flush_core()

    def send_report(self, report: Served) -> None:
        """`report` is the present or an earlier value of the attribute."""
        self._link.send_message(report, 0.0 if self.has_urgent_report else POLL_S)
        if report is self.report:
            self.report, self.has_urgent_report = None, False

    async def wait_until_current(self, experts: Collection[int], *, is_urgent: bool = True) -> None:
        """Wait for the heads of `experts`, and of the shared parts, that are known now."""
        versions = {
            expert: self.heads[expert].version if expert in self.heads else 0
            for expert in (*self._common, *experts)
        }
        await self.wait_for_versions(versions, is_urgent=is_urgent)

    async def wait_for_short_refresh(self) -> None:
        """Wait at most POLL_S for a small model's deferred refresh, which would delay the next round."""
        core = self._core
        if self.has_small_experts:
            await self.changed.wait_until(lambda: core.stale.keys() <= core.failure_counts.keys(), POLL_S)

    async def wait_for_bases(
        self, experts: Collection[int], is_used: Callable[[int, int], bool]
    ) -> list[int]:
        """Wait for the heads of `experts`, or only for valid bases if the heads exceed the download window.

        `is_used` tells whether the clinic has contributed to an expert on a version already.
        Return the trainable experts: one that is unavailable or far behind must not stop the others.
        """

        def has_valid_base(update: Update) -> bool:
            served = self._store.get_served(expert := update.head.expert)
            if not (served and update.base and update.steps) or is_used(expert, served.version):
                return False
            is_ancestor = (served.lineage, served.digest) == (update.head.lineage, update.base.digest)
            # One more merge may commit before the contribution is saved.
            return (
                is_ancestor and served.version < update.steps[0].version and len(update.steps) < MAX_STALENESS
            )

        core = self._core
        updates = [core.plan_update(self.heads[expert]) for expert in experts if expert in core.stale]
        if is_far_behind := sum(update.size for update in updates) > core.window_bytes:
            updates = [update for update in updates if not has_valid_base(update)]
        versions = {update.head.expert: update.head.version for update in updates}
        awaited = versions
        near = [item.head for item in updates if item.base and len(item.steps) < MAX_STALENESS]
        if is_far_behind and self._were_bases_missing and len(near) < len(updates):
            # The next round would cancel this wait too, and steps may queue behind a package.
            awaited = {head.expert: head.version for head in near[:1] if len(updates) == len(experts)}
        self._were_bases_missing = True
        await self.wait_until_current(())
        await self.changed.wait_until(
            lambda: all(
                core.failure_counts[e] >= MAX_FAILURE_COUNT for e in self._list_missing_experts(awaited)
            )
        )
        missing = self._list_missing_experts(versions)
        self._were_bases_missing = bool(missing)
        return [expert for expert in experts if expert not in missing]

    async def wait_for_versions(self, min_versions: Mapping[int, int], *, is_urgent: bool = True) -> None:
        """Raises RefusalError if there is no such head, or if no peer delivers it."""
        self.check_joined()

        def list_missing() -> list[int]:
            return self._list_missing_experts(min_versions)

        def list_unknown() -> list[int]:
            heads = self.heads
            return [e for e in missing if e not in heads or heads[e].version < min_versions[e]]

        def find_failed() -> int | None:
            counts = self._core.failure_counts
            return next((expert for expert in list_missing() if counts[expert] >= MAX_FAILURE_COUNT), None)

        if not (missing := list_missing()):
            return
        self._handle_event(events.ReaderWaiting(urgent_experts := missing if is_urgent else []))
        try:
            if unknown := await self._wait_for_missing_versions(list_unknown):
                self._request_versions(min_versions)
                raise self._create_missing_error(unknown[0], min_versions[unknown[0]])
            await self.changed.wait_until(lambda: not list_missing() or find_failed() is not None)
            if (expert := find_failed()) is not None:
                subject = f"version {self.heads[expert].version} of expert {format_expert(expert)}"
                raise RefusalError("catching_up", f"no peer delivers {subject}")
        finally:
            self._core.step(events.ReaderFinished(urgent_experts), self._loop.time())

    async def prefetch_head(self, head: Head, *, is_urgent: bool = False) -> ServedVersion:
        """Return any lineage's head without serving it. Raises RefusalError.

        Its package is kept, so a later prefetch from that lineage, or a move to it, downloads only steps.
        """
        result = self._prefetches.setdefault(head, self._loop.create_future())
        self._handle_event(
            events.PrefetchRequested(head, Priority.FOREGROUND if is_urgent else Priority.REFRESH)
        )
        if isinstance(served := await asyncio.shield(result), RefusalError):
            raise served
        return served

    # Readers

    @property
    def has_joined(self) -> bool:
        return self._core.min_versions is not None

    @property
    def is_readable(self) -> bool:
        """Whether the installed versions are a whole model."""
        return not self._awaited_versions

    @property
    def is_rolling_back(self) -> bool:
        return self.get_rollback_count() > 0 and not self.is_readable

    @property
    def has_stale_experts(self) -> bool:
        return bool(self._core.stale)

    @property
    def has_stale_round_experts(self) -> bool:
        return not self._core.stale.keys().isdisjoint(self.round_experts)

    @property
    def has_undelivered_experts(self) -> bool:
        return bool(self._core.undelivered)

    def get_rollback_count(self) -> int:
        """If it changes while a reader loads several experts, they may belong to two models."""
        return self._core.rollback_count

    def is_rolled_back(self, versions: Mapping[int, StoredVersion]) -> bool:
        return any(
            e in self.heads and is_rollback(self.heads[e], item.version, item.digest)
            for e, item in versions.items()
        )

    def check_joined(self) -> None:
        if not self.has_joined:
            raise RefusalError(
                "catching_up", f"this clinic has not joined yet ({self._link.describe_wait()})"
            )

    def check_readable(self) -> None:
        self.check_joined()
        if self.is_rolling_back:
            raise RefusalError("catching_up", "this clinic is still restoring the model of a rollback")
        if missing := list(map(format_expert, self._list_missing_experts(self._awaited_versions))):
            raise RefusalError("catching_up", f"this clinic is still fetching the experts {missing}")

    async def wait_until_readable(self, min_versions: Mapping[int, int]) -> None:
        """Raises RefusalError if a version is not installed after POLL_S."""

        def list_missing() -> list[int]:
            return self._list_missing_experts(self._awaited_versions | dict(min_versions))

        if self.is_readable and not list_missing():
            return
        self.check_joined()
        self.start_deferred_downloads()
        await self.changed.wait_until(lambda: not self.is_rolling_back, _ROLLBACK_TIMEOUT_S)
        missing = await self._wait_for_missing_versions(list_missing)
        self.check_readable()
        if missing:
            self._request_versions(min_versions)
            raise self._create_missing_error(missing[0], min_versions.get(missing[0], 0))

    def load_version(self, expert: int) -> ServedVersion:
        """Return the installed version. The shared parts include the frozen tensors.

        It may wait for the disk, but never for the network.
        """
        if expert == SHARED:
            return self.add_frozen_tensors({e: self._get_served(e) for e in self._common})[SHARED]
        return self._get_served(expert)

    async def read_shared(self) -> ServedVersion:
        """Return the installed shared parts, once they are at their head. Raises RefusalError."""
        await self.wait_until_current(())
        if FROZEN in self._common:
            return await self._worker.run_function(self.load_version, SHARED)
        return self.load_version(SHARED)

    def add_frozen_tensors(self, versions: Mapping[int, ServedVersion]) -> Mapping[int, ServedVersion]:
        """Trainers use the identity of the shared tensors as a cache key, so the result is kept."""
        if FROZEN not in versions:
            return versions
        shared, known = versions[SHARED], self._shared_with_frozen
        if not (known and known.digest == shared.digest):
            self._shared_with_frozen = known = add_frozen_tensors(versions)[SHARED]
        return {**versions, SHARED: shared._replace(tensors=known.tensors)}

    def get_shared_digest(self) -> str | None:
        served = self._store.get_served(SHARED)
        return served.digest if served else None

    async def read_blob(self, digest: str) -> Buffer | None:
        """Return the package or the recent step with `digest`, for a peer or a merge."""
        if (expert := self._store.find_expert(digest)) is None:
            return None
        if (content := self._store.find_resident_package(expert, digest)) is not None:
            return content
        return await self._worker.run_function(self._store.read_blob, expert, digest)

    def _get_served(self, expert: int) -> ServedVersion:
        if (served := self._store.get_served(expert)) is None:
            raise self._create_missing_error(expert, 0)
        return served

    async def _wait_for_missing_versions(self, list_missing: Callable[[], list[int]]) -> list[int]:
        if self._timed_out.isdisjoint(list_missing()):
            # A client that names a version has seen it elsewhere, so its head is about to arrive here too.
            await self.changed.wait_until(lambda: not list_missing(), POLL_S)
        self._timed_out.update(missing := list_missing())
        return missing

    def _request_versions(self, min_versions: Mapping[int, int]) -> None:
        """A reader's version may be another cohort's. The coordinator then renumbers this clinic's head."""
        now, requests = self._loop.time(), self._version_requests
        due = {
            expert: version
            for expert, version in min_versions.items()
            if expert >= 0
            and expert in self.heads
            and self.heads[expert].version < version
            and now >= requests.get((expert, version), (now, 0))[0]
        }
        if due and now >= self._version_requested_at + POLL_S:
            if len(requests) > _MAX_REQUESTED_VERSION_COUNT:
                requests.clear()
            for key in due.items():
                # The version may not exist, and each expert in a request spends the clinic's tokens.
                delay_s = requests.get(key, (now, DEFERRAL_S * len(due) ** 2))[1]
                requests[key] = now + delay_s, 2 * delay_s
            self._version_requested_at = now
            self._link.send_message(RequestHeads(sorted(due), due))

    def _list_missing_experts(self, min_versions: Mapping[int, int]) -> list[int]:
        return [e for e, version in min_versions.items() if self.get_version(e) < max(version, 0)]

    def _create_missing_error(self, expert: int, min_version: int) -> RefusalError:
        subject, version = f"expert {format_expert(expert)}", self.get_version(expert)
        if version < 0:
            return RefusalError("catching_up", f"this clinic is still fetching {subject}")
        return RefusalError("catching_up", f"{subject} is at version {version} here, below {min_version}")

    # The core's driver

    def _handle_event(self, event: events.Event) -> None:
        self._run_effects(self._core.step(event, self._loop.time()))
        # One flush serves all the heads and blobs that arrive in one iteration of the loop.
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_core)

    def _flush_core(self, due_at: float = -math.inf) -> None:
        self._is_flush_scheduled = False
        # A timer can fire just before its time.
        self._run_effects(self._core.step(events.Flush(self.is_uploading()), max(self._loop.time(), due_at)))
        if self._timer:
            self._timer.cancel()
        if (wake_at := self._core.wake_at) < math.inf:
            self._timer = self._loop.call_at(wake_at, self._flush_core, wake_at)
        if self._awaited_versions and not self._list_missing_experts(self._awaited_versions):
            self.has_all_experts, self._awaited_versions = True, {}
        self.changed.notify_waiters()

    def _run_effects(self, effects: Iterable[events.Effect]) -> None:
        for effect in effects:
            match effect:
                case Update():
                    self._downloader.start_update(effect)
                case events.RaisePriority():
                    self._downloader.raise_priority(effect.update)
                case events.HoldSteps():
                    self._downloader.hold_steps(effect.update)
                case events.SendMessage(Served() as report, delay_s):
                    held = self.report or report
                    self.report = Served(
                        held.versions | report.versions, report.current_round or held.current_round
                    )
                    self.has_urgent_report |= not delay_s
                case events.SendMessage():
                    self._link.send_message(*effect)
                case events.ReportProblem():
                    self._link.report_problem(*effect)
                case events.ReportUnavailable():
                    self.on_failure(effect.expert)
                case events.LoadTensors() if not self.has_small_experts:
                    self._store.cache.hot_experts = effect.experts
                    self._tasks.start_task(self._run_for_experts(self._store.load_tensors, effect.experts))

    def _finish_update(self, update: Update, result: ServedVersion | RefusalError) -> None:
        error = result if isinstance(result, RefusalError) else None
        self._handle_event(events.UpdateFinished(update, error))
        self.refresh_bytes += 0 if error or update.is_urgent else update.size
        if update.is_prefetch and not self._core.is_prefetching(update.head):
            self._prefetches.pop(update.head).set_result(result)

    def _handle_problem(self, expert: int, error: RefusalError) -> None:
        if error.code == "corrupt_blob":
            self._handle_event(events.PackageLost(expert))
            # A disk that has damaged one file may have damaged many, and each would fail a reader.
            if self._verification is None or self._verification.done():
                verification = self._run_for_experts(self._store.verify_expert, self.experts)
                self._verification = self._tasks.start_task(verification)
        elif self._loop.time() - self._disk_reported_at < DEFERRAL_S:
            return
        else:
            self._disk_reported_at = self._loop.time()
        self._link.report_problem(error.code, str(error))

    async def _run_for_experts(self, function: Callable[[int], None], experts: Iterable[int]) -> None:
        for expert in experts:
            await self._background.run_function(function, expert)
