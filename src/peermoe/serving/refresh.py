"""Decides what to download so that every expert reaches its head, and what to report. No I/O."""

import math
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from typing import Protocol

from peermoe.blobs.messages import Priority
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.ledger.records import format_expert
from peermoe.protocol.control import MAX_STEP_COUNT, Head, Heads, RequestHeads, Served, Step
from peermoe.serving import refresh_events as events
from peermoe.serving.refresh_events import Effect, Event
from peermoe.serving.updates import Update, get_package_id, plan_update
from peermoe.serving.versions import PackageId, ServedVersion

# After this many failures in a row, nothing waits for the download. It is still retried.
MAX_FAILURE_COUNT = 4
# Bounds the memory of downloads.
_MAX_WINDOW_BYTES = 24 << 20
# Background steps get this share of it from the last upload to the last awaited merge, whose step would queue
# behind them.
_AWAITING_WINDOW_SHARE = 0.15
_MAX_HELD_BYTES = 2 * _MAX_WINDOW_BYTES
_MIN_RETRY_DELAY_S, _MAX_RETRY_DOUBLINGS = POLL_S / 4, 5
# Deferred downloads start in time to end this long after the first head.
_REFRESH_DEADLINE_S = 3 * POLL_S


class Inventory(Protocol):
    """What is local, from memory."""

    has_small_experts: bool

    def get_served(self, expert: int) -> ServedVersion | None: ...

    def list_packages(self, expert: int) -> list[PackageId]: ...


def is_rollback(head: Head, version: int, digest: str) -> bool:
    """Return whether a rollback has withdrawn the weights of `version`. Merges may have followed it."""
    return version < head.rollback_version and head.digest != digest


def _awaits_first_upload(head: Head) -> bool:
    """Return whether these are initial weights that no clinic has uploaded yet."""
    return head.version == 0 and not head.fast_holder_count


class RefreshCore:
    def __init__(
        self, file_sizes: Mapping[int, int], inventory: Inventory, downlink_bytes_per_s: float
    ) -> None:
        # Urgent and background updates each have this many bytes of steps in flight, and as many of packages.
        # None can be cancelled, so a small window lets a change of priorities take effect soon.
        self.window_bytes = min(POLL_S * downlink_bytes_per_s, _MAX_WINDOW_BYTES)
        self.heads: dict[int, Head] = {}
        # The heads when this process joined. Its disk may be old, so it accepts no head below them.
        self.min_versions: dict[int, int] | None = None
        # The experts that are not known to be at their head, in the order in which they fell behind.
        self.stale = dict.fromkeys(sorted(file_sizes))
        # By expert, and whether the update is a prefetch.
        self.active: dict[tuple[int, bool], Update] = {}
        self.failure_counts: Counter[int] = Counter()
        # The experts that have been reported as unavailable in this round, and not downloaded since.
        self.unavailable: set[int] = set()
        # The last closed round whose heads are all served.
        self.current_round = 0
        # It rises with each head that a rollback has created.
        self.rollback_count = 0
        # The experts whose last download has failed.
        self.undelivered: set[int] = set()
        self._file_sizes = file_sizes
        self._inventory = inventory
        self._downlink_bytes_per_s = downlink_bytes_per_s
        self._steps = {expert: deque[Step](maxlen=MAX_STEP_COUNT) for expert in file_sizes}
        self._held_steps: dict[int, list[Step]] = {}
        # The experts whose snapshots have changed, so that they need every step until they are current.
        self._unskippable: set[int] = set()
        self._prefetches: list[events.PrefetchRequested] = []
        self._common_experts = [expert for expert in file_sizes if expert < 0]
        self._round_experts: list[int] = []
        # Those of `_round_experts` that have not been updated in this round, until its closing.
        self._awaited_experts: set[int] = set()
        self._upcoming_experts: list[int] = []
        self._unloaded_experts: list[int] = []
        self._reader_counts: Counter[int] = Counter()
        self._round_started_at = -math.inf
        # Whether the downlink needs longer for one step of every expert than a round takes.
        self._is_overloaded = False
        # How long background downloads may wait after the first head, and when that wait ends.
        self._deferral_s, self._deferred_until = 0.0, math.inf
        # The experts that wait for the next retry, and those whose last announced head was too old.
        self._failed: set[int] = set()
        self._outdated: set[int] = set()
        self._retry_at, self._retry_count = math.inf, 0
        self._unreported: dict[int, int] = {}
        self._has_urgent_report = False
        # (round, the heads' versions when it closed)
        self._closed_rounds: deque[tuple[int, dict[int, int]]] = deque(maxlen=len(file_sizes))

    @property
    def wake_at(self) -> float:
        return min(self._retry_at, self._deferred_until)

    def get_version(self, expert: int) -> int:
        """Return the number of the served version, or -1."""
        served = self._inventory.get_served(expert)
        return served.version if served else -1

    def list_head_versions(self) -> dict[int, int]:
        return {expert: head.version for expert, head in self.heads.items()}

    def is_prefetching(self, head: Head) -> bool:
        return any(request.head == head for request in self._prefetches)

    def plan_update(self, head: Head) -> Update:
        return self._plan_from_packages(head, self._inventory.list_packages(head.expert))

    def step(self, event: Event, now: float) -> list[Effect]:
        match event:
            case events.Flush():
                return [
                    *self._expire_timers(now),
                    *self._start_updates(event),
                    *self._hold_steps(event),
                    *self._report_versions(),
                ]
            case events.UpdateFinished():
                return list(self._finish_update(event.update, event.error, now))
            case Heads():
                for head in event.heads:
                    self._handle_head(head, now)
            case events.Welcomed():
                self.min_versions = self.min_versions or event.min_versions
                # The coordinator of a new session may know none of the served versions.
                self._unreported = {e: version for e in self._steps if (version := self.get_version(e)) >= 0}
                self._has_urgent_report = True
            case events.RoundStarted():
                self._start_round(event, now)
                return list(self._prioritise_experts(event.experts))
            case events.RoundClosed():
                self._end_deferral()
                self._unloaded_experts, self._awaited_experts = self._upcoming_experts, set()
                if len(self.heads) == len(self._file_sizes):
                    self._closed_rounds.append((event.round_number, self.list_head_versions()))
            case events.ExpertFollowed() if event.expert not in self._round_experts:
                self._round_experts.append(event.expert)
                self._reset_failures([event.expert])
                self.unavailable.discard(event.expert)
                return list(self._prioritise_experts([event.expert]))
            case events.ReaderWaiting():
                if not event.urgent_experts:
                    self._end_deferral()
                # If every reader reset the count, frequent reads would keep it from reaching its limit.
                self._reset_failures(
                    expert
                    for expert in event.urgent_experts
                    if self.failure_counts[expert] >= MAX_FAILURE_COUNT and not self._reader_counts[expert]
                )
                self._reader_counts += Counter(event.urgent_experts)
                return list(self._prioritise_experts(event.urgent_experts))
            case events.ReaderFinished():
                self._reader_counts -= Counter(event.urgent_experts)
            case events.PrefetchRequested():
                self._add_steps(event.head)
                self._prefetches.append(event)
            case events.PackageLost():
                self._check_expert(event.expert)
        return []

    def _plan_from_packages(self, head: Head, packages: list[PackageId]) -> Update:
        steps = [*self._held_steps.get(head.expert, ()), *self._steps[head.expert]]
        may_skip = head.expert not in self._unskippable
        return plan_update(head, steps, packages, self._file_sizes[head.expert], may_skip)

    def _handle_head(self, head: Head, now: float) -> None:
        expert, known = head.expert, self.heads.get(head.expert)
        if not self.min_versions or head.version < (known.version if known else self.min_versions[expert]):
            self._outdated.add(expert)
            self._schedule_retry(self._retry_count, now)
            return
        # A rollback can restore the known head while an earlier version is still installed.
        served = self._inventory.get_served(expert)
        if known and any(is_rollback(head, known.version, item.digest) for item in (known, served) if item):
            self.rollback_count += 1
            self._end_deferral()
        if known and _awaits_first_upload(known) and not _awaits_first_upload(head):
            self._reset_failures([expert])
            self.unavailable.discard(expert)
        self.heads[expert] = head
        self._add_steps(head)
        self._failed.discard(expert)
        self._outdated.discard(expert)
        self._check_expert(expert)

    def _add_steps(self, head: Head) -> None:
        steps = self._steps[head.expert]
        steps.extend([step for step in head.list_steps() if step not in steps])

    def _check_expert(self, expert: int) -> None:
        served, head = self._inventory.get_served(expert), self.heads.get(expert)
        # A ledger that was recovered from stale witnesses can give a number to other weights.
        if served and head and (served.version, served.digest) == (head.version, head.digest):
            self.stale.pop(expert, None)
            self.undelivered.discard(expert)
            self._unskippable.discard(expert)
        else:
            self.stale[expert] = None

    def _start_round(self, event: events.RoundStarted, now: float) -> None:
        step_bytes = sum(head.step_size for head in self.heads.values())
        self._is_overloaded = step_bytes > (now - self._round_started_at) * self._downlink_bytes_per_s
        self._round_started_at, self._retry_count = now, 0
        self._round_experts, self._upcoming_experts = list(event.experts), sorted(event.upcoming_experts)
        self._unloaded_experts, self.unavailable = [], set()
        self._awaited_experts = set(event.experts)
        self._reset_failures(event.experts)
        self._end_deferral()
        # A small model is installed on the event loop, where it would take the CPU time of the merges.
        is_caught_up = min(map(self.get_version, self._file_sizes)) >= 0
        if self._inventory.has_small_experts and event.experts and is_caught_up:
            self._deferral_s = max(_REFRESH_DEADLINE_S - step_bytes / self._downlink_bytes_per_s, 0)

    def _end_deferral(self) -> None:
        self._deferral_s, self._deferred_until = 0.0, math.inf

    def _reset_failures(self, experts: Iterable[int]) -> None:
        for expert in experts:
            self._failed.discard(expert)
            del self.failure_counts[expert]

    def _prioritise_experts(self, experts: Iterable[int]) -> Iterator[Effect]:
        for expert in experts:
            if (update := self.active.get((expert, False))) and not update.is_urgent:
                yield events.RaisePriority(update)

    def _schedule_retry(self, failure_count: int, now: float) -> None:
        delay_s = _MIN_RETRY_DELAY_S * 2 ** min(max(failure_count - 1, 0), _MAX_RETRY_DOUBLINGS)
        self._retry_at = min(self._retry_at, now + delay_s)

    def _expire_timers(self, now: float) -> Iterator[Effect]:
        if now >= self._deferred_until:
            self._end_deferral()
        elif self._deferral_s and self.stale:
            self._deferred_until = min(self._deferred_until, now + self._deferral_s)
        if now >= self._retry_at:
            self._retry_at, self._retry_count = math.inf, self._retry_count + 1
            # The current holders cost server bytes, so they are requested at exponentially growing intervals.
            if (experts := sorted(self._failed | self._outdated)) and self._retry_count.bit_count() == 1:
                yield events.SendMessage(RequestHeads(experts))
            self._failed.clear()
            if self._outdated:
                self._schedule_retry(self._retry_count, now)
        if not (self.failure_counts or self._outdated):
            self._retry_count = 0

    def _start_updates(self, event: events.Flush) -> Iterator[Effect]:
        used_bytes = Counter[tuple[bool, bool]]()
        for update in self.active.values():
            used_bytes[update.is_urgent, update.base is None] += update.size
        for head, priority, is_prefetch in self._list_candidates(event.is_uploading):
            key, is_urgent = (head.expert, is_prefetch), priority == Priority.FOREGROUND
            least_bytes = min(used_bytes[is_urgent, False], used_bytes[is_urgent, True])
            # Held steps are in memory already.
            is_held = head.expert in self._held_steps and not is_prefetch
            if key in self.active or (least_bytes >= self.window_bytes and not is_held):
                continue
            update = self.plan_update(head)._replace(priority=priority, is_prefetch=is_prefetch)
            if update.base is None and head.expert >= 0 and not is_prefetch:
                self._held_steps.pop(head.expert, None)
                # The steps that waited for the last package go first, or their backlog would grow with each.
                if self._held_steps:
                    continue
            window_bytes = self.window_bytes
            if self._awaited_experts and update.base and not (is_urgent or event.is_uploading):
                window_bytes *= _AWAITING_WINDOW_SHARE
            if used_bytes[is_urgent, update.base is None] < window_bytes or (is_held and update.base):
                self.active[key] = update
                used_bytes[is_urgent, update.base is None] += update.size
                if not is_prefetch:
                    self._held_steps.pop(head.expert, None)
                yield update
        if self._unloaded_experts and self.stale.keys().isdisjoint(self._unloaded_experts):
            yield events.LoadTensors(self._unloaded_experts)
            self._unloaded_experts = []

    def _hold_steps(self, event: events.Flush) -> Iterator[Effect]:
        """Peers would delete the steps that wait for a package, so each package would cause further ones."""
        if self._inventory.has_small_experts or not any(
            expert >= 0 and not is_prefetch and update.base is None and update.size > update.head.step_size
            for (expert, is_prefetch), update in self.active.items()
        ):
            return
        held_bytes = sum(step.size for steps in self._held_steps.values() for step in steps)
        held_bytes += sum(update.size for update in self.active.values() if update.base)
        for head, priority, is_prefetch in self._list_candidates(event.is_uploading):
            if is_prefetch:
                continue
            active = self.active.get((head.expert, False))
            update = (
                self._plan_from_packages(head, [get_package_id(active.head)])
                if active
                else self.plan_update(head)
            )
            steps = tuple(step for step in update.steps if step not in self._held_steps.get(head.expert, ()))
            size = sum(step.size for step in steps)
            if steps and held_bytes + size <= _MAX_HELD_BYTES:
                held_bytes += size
                self._held_steps.setdefault(head.expert, []).extend(steps)
                yield events.HoldSteps(update._replace(steps=steps, size=size, priority=priority))

    def _list_candidates(self, is_uploading: bool) -> Iterator[tuple[Head, int, bool]]:
        """Yield heads in the order of their downloads, with the priority and whether it is a prefetch."""
        urgent = [*self._common_experts, *self._reader_counts, *self._round_experts]
        groups: list[tuple[int, Iterable[int]]] = [(Priority.FOREGROUND, urgent)]
        if not self._deferral_s:
            groups.append((Priority.BACKLOG, self._upcoming_experts))
            # A full downlink delays the acknowledgements of uploads, and this refresh cannot keep up anyway.
            if not (self._is_overloaded and is_uploading):
                groups.append((Priority.REFRESH, self.stale))
        startable = self.stale.keys() - self._failed & self.heads.keys()
        for priority, experts in groups:
            yield from ((self.heads[expert], priority, False) for expert in experts if expert in startable)
            yield from ((*request, True) for request in self._prefetches if request.priority == priority)

    def _finish_update(self, update: Update, error: RefusalError | None, now: float) -> Iterator[Effect]:
        expert = update.head.expert
        del self.active[expert, update.is_prefetch]
        if error and error.code == "step_rejected":
            if update.may_skip_steps:
                self._unskippable.add(expert)
                return
            yield events.ReportProblem(error.code, str(error))
        if are_steps_unusable := error and update.steps and error.code in ("not_found", "step_rejected"):
            self._steps[expert].clear()
        # The next plan then differs, because it lacks these steps or this base.
        is_replanned = are_steps_unusable or (
            error and update.base and update.base not in self._inventory.list_packages(expert)
        )
        if update.is_prefetch:
            if not is_replanned:
                self._prefetches = [request for request in self._prefetches if request.head != update.head]
            return
        # An expert that is behind again goes after the others, so that a slow link starves none.
        self.stale.pop(expert, None)
        self._check_expert(expert)
        if error is None:
            del self.failure_counts[expert]
            self.unavailable.discard(expert)
            self._unreported[expert] = update.head.version
            self._awaited_experts.discard(expert)
            self._has_urgent_report |= expert in self._round_experts
        elif not is_replanned:
            self.failure_counts[expert] += 1
            self.undelivered.add(expert)
            if self.heads[expert] == update.head:
                self._failed.add(expert)
                self._schedule_retry(self.failure_counts[expert], now)
            if self.failure_counts[expert] == MAX_FAILURE_COUNT and expert not in self.unavailable:
                self.unavailable.add(expert)
                failed_count = sum(count >= MAX_FAILURE_COUNT for count in self.failure_counts.values())
                # The coordinator knows if it has listed no holder, as just after its restart.
                if failed_count == 1 and update.head.fast_holder_count:
                    yield events.ReportProblem("download_failed", f"expert {format_expert(expert)}: {error}")
                yield events.ReportUnavailable(expert)

    def _report_versions(self) -> Iterator[Effect]:
        """Send one report when the round's experts are at their heads, and one when all experts are."""
        current_round = None
        while self._closed_rounds and all(
            self.get_version(expert) >= self._closed_rounds[0][1][expert] for expert in self.stale
        ):
            self.current_round = current_round = self._closed_rounds.popleft()[0]
        awaited = (expert for expert in self._round_experts if expert not in self.failure_counts)
        is_urgent = current_round is not None or (
            self._has_urgent_report and self.stale.keys().isdisjoint(awaited)
        )
        if is_urgent or (self._unreported and not self.stale):
            yield events.SendMessage(Served(self._unreported, current_round), 0.0 if is_urgent else POLL_S)
            self._unreported, self._has_urgent_report = {}, False
