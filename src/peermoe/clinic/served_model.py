"""The versions that this clinic serves. Each only ever rises, and is swapped in one assignment."""

import asyncio
import contextlib
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from peermoe.blobs.messages import Priority
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.version_fetcher import VersionFetcher, Weights
from peermoe.errors import RefusalError
from peermoe.ledger.records import format_expert
from peermoe.model.protocol import FROZEN, SHARED, Tensors
from peermoe.protocol.control import Head, RequestHeads, Served, Welcome
from peermoe.runtime.tasks import Signal

_HEADS_TIMEOUT_S = 5.0
_RETRY_S = 0.25
# A download is given up after this many failures in a row; the next head or request starts it again.
_MAX_FAILURES = 4
_MAX_FUTILE_QUERIES = 30
_CONCURRENT_REFRESHES = 2


class ServedVersion(NamedTuple):
    lineage: int
    version: int
    digest: str
    weights: Weights
    tensors: Tensors


class ServedModel:
    """An expert takes memory only once something has asked for it."""

    def __init__(self, context: ClinicContext, fetcher: VersionFetcher) -> None:
        self.versions: dict[int, ServedVersion] = {}
        self.heads: dict[int, Head] = {}
        # The heads when this process joined. Its disk may be old, so it serves nothing below them.
        self.floors: dict[int, int] | None = None
        # Experts whose heads are downloaded ahead of background refresh.
        self.priorities: dict[int, int] = {}
        # The least time between the starts of two background downloads.
        self.refresh_spacing_s = 0.0
        self.on_failure: Callable[[int], None] = lambda _: None
        self._context = context
        self._fetcher = fetcher
        self._requested = {SHARED}
        self._waiter_counts: Counter[int] = Counter()
        self._syncs: dict[int, asyncio.Task[None]] = {}
        self._suspension_count = 0
        self._next_refresh_at = -math.inf
        self._futile_query_counts: Counter[int] = Counter()
        self._queried_times: dict[int, float] = {}
        self._request_ids = itertools.count()
        self._unanswered: dict[int, RequestHeads] = {}
        self._changed = Signal()

    def handle_welcome(self, welcome: Welcome) -> None:
        if self.floors is None:
            self.floors = welcome.floors
        for expert, served in self.versions.items():
            self._context.link.send_message(Served(expert, served.version))
        for request in self._unanswered.values():
            self._context.link.send_message(request)

    def handle_head(self, head: Head) -> None:
        known = self.heads.get(head.expert)
        if head.expert not in self._requested or self.floors is None:
            return
        if head.version >= max(known.version if known else 0, self.floors[head.expert]):
            self.heads[head.expert] = head
            self._fetcher.remember_steps(head)
            self._start_sync(head.expert)

    def handle_heads_sent(self, request_id: int) -> None:
        self._unanswered.pop(request_id, None)
        self._changed.notify_waiters()

    def subscribe_experts(self, experts: Iterable[int]) -> dict[int, int]:
        """Accept heads of `experts` from now on. Return the versions to report as known."""
        self._requested.update(experts := list(experts))
        # An expert whose download has failed needs its head again, for the new sources.
        return {
            expert: self.heads[expert].version if self.is_current(expert) or expert in self._syncs else -1
            for expert in experts
        }

    def set_priorities(self, priorities: dict[int, int]) -> None:
        self.priorities = priorities
        self._futile_query_counts.clear()
        for expert in self._syncs:
            self._apply_priority(expert)

    @contextlib.contextmanager
    def suspend_refresh(self) -> Iterator[None]:
        """Start no background download, whose steps would take CPU time from training."""
        self._suspension_count += 1
        try:
            yield
        finally:
            self._suspension_count -= 1
            self._changed.notify_waiters()

    def check_joined(self) -> None:
        if self.floors is None:
            raise RefusalError(
                "catching_up", f"this clinic has not joined yet ({self._context.link.describe_wait()})"
            )

    def is_current(self, expert: int) -> bool:
        served = self.versions.get(expert)
        return served is not None and served.version == self.heads[expert].version

    def find_weights(self, digest: str) -> Weights | None:
        return next((served.weights for served in self.versions.values() if served.digest == digest), None)

    async def request_heads(self, known_versions: dict[int, int]) -> bool:
        """Return whether the coordinator answered."""
        request = RequestHeads(next(self._request_ids), known_versions)
        self._unanswered[request.request_id] = request
        self._context.link.send_message(request, 0.0)
        try:
            return await self._changed.wait_until(
                lambda: request.request_id not in self._unanswered, _HEADS_TIMEOUT_S
            )
        finally:
            self._unanswered.pop(request.request_id, None)

    async def load_head(self, expert: int) -> ServedVersion:
        """Return the newest version that this clinic has heard of."""
        return await self.load_version(expert, self.heads[expert].version if expert in self.heads else 0)

    async def load_version(self, expert: int, min_version: int = 0) -> ServedVersion:
        """Return the served version, first fetching one if there is none at `min_version` or above."""
        self.check_joined()
        self._waiter_counts[expert] += 1
        try:
            while (served := self.versions.get(expert)) is None or served.version < min_version:
                await self._advance_version(expert, min_version)
        finally:
            self._waiter_counts[expert] -= 1
        return served

    async def fetch_tensors(self, head: Head) -> Tensors:
        """Return the weights of any lineage's head, without serving them."""
        layout = self._context.layout.get_layout(head.expert)
        weights = await self._context.exchange.fetch_blob(
            head.digest, layout.file_size, head.sources, Priority.FOREGROUND
        )
        return layout.view_tensors(weights)

    async def _advance_version(self, expert: int, min_version: int) -> None:
        subject = f"expert {format_expert(expert)}"
        if expert not in self.heads or self.heads[expert].version < min_version:
            if expert in self.heads:
                self._context.link.check_allowance()
                self._limit_futile_queries(expert, min_version)
            is_answered = await self.request_heads(self.subscribe_experts([expert]))
            if expert not in self.heads or (self.heads[expert].version < min_version and not is_answered):
                raise RefusalError(
                    "catching_up", f"the coordinator does not answer with the head of {subject}"
                )
            if (version := self.heads[expert].version) < min_version:
                self._futile_query_counts[expert] += 1
                raise RefusalError(
                    "catching_up", f"{subject} is at version {version} here, below {min_version}"
                )
        self._start_sync(expert)
        self._apply_priority(expert)
        if sync := self._syncs.get(expert):
            before = self.versions.get(expert)
            await self._changed.wait_until(
                lambda: self._syncs.get(expert) is not sync or self.versions.get(expert) is not before
            )
            if self.versions.get(expert) is before:
                raise RefusalError(
                    "catching_up", f"no peer delivers version {self.heads[expert].version} of {subject}"
                )

    def _limit_futile_queries(self, expert: int, min_version: int) -> None:
        """A client that polls for a future version must not use up the coordinator's allowance."""
        now = asyncio.get_running_loop().time()
        is_recent = (
            now - self._queried_times.get(expert, -math.inf) < self._context.link.dialer.probe_interval_s
        )
        if is_recent and self._futile_query_counts[expert] >= _MAX_FUTILE_QUERIES:
            raise RefusalError(
                "catching_up", f"expert {format_expert(expert)} is below version {min_version} here"
            )
        self._queried_times[expert] = now

    def _apply_priority(self, expert: int) -> None:
        self._fetcher.raise_priority(expert, self._get_priority(expert))
        self._changed.notify_waiters()

    def _get_priority(self, expert: int) -> int:
        is_awaited = expert == SHARED or self._waiter_counts[expert] > 0
        return Priority.FOREGROUND if is_awaited else self.priorities.get(expert, Priority.REFRESH)

    def _has_turn(self, expert: int) -> bool:
        """Background downloads run in order, so that each completes and few queue ahead of a raised one."""
        if self._get_priority(expert) != Priority.REFRESH:
            return True
        waiting = (other for other in self._syncs if self._get_priority(other) == Priority.REFRESH)
        return not self._suspension_count and expert in itertools.islice(waiting, _CONCURRENT_REFRESHES)

    async def _wait_for_turn(self, expert: int) -> None:
        await self._changed.wait_until(lambda: self._has_turn(expert))
        if self._get_priority(expert) == Priority.REFRESH:
            now = asyncio.get_running_loop().time()
            delay_s = min(max(self._next_refresh_at - now, 0), _CONCURRENT_REFRESHES * self.refresh_spacing_s)
            self._next_refresh_at = now + delay_s + self.refresh_spacing_s
            await self._changed.wait_until(lambda: self._get_priority(expert) != Priority.REFRESH, delay_s)

    def _start_sync(self, expert: int) -> None:
        if expert not in self._syncs and not self.is_current(expert):
            self._syncs[expert] = self._context.tasks.start_task(self._sync_expert(expert))

    async def _sync_expert(self, expert: int) -> None:
        failure_count = 0
        try:
            while not self.is_current(expert):
                await self._wait_for_turn(expert)
                head, served = self.heads[expert], self.versions.get(expert)
                try:
                    if expert == SHARED and self._context.genesis.model.frozen_shapes:
                        await self.load_version(FROZEN)
                    current = (served.digest, served.weights) if served else None
                    weights = await self._fetcher.fetch_weights(
                        head, current, lambda: self._get_priority(expert)
                    )
                except RefusalError as error:
                    failure_count += 1
                    if failure_count == _MAX_FAILURES:
                        self._context.link.report_problem(
                            "download_failed", f"expert {format_expert(expert)}: {error}"
                        )
                        self.on_failure(expert)
                        return
                    await asyncio.sleep(_RETRY_S * (failure_count - 1))
                    await self.request_heads({expert: -1})
                else:
                    failure_count = 0
                    self._swap_version(head, weights)
        finally:
            del self._syncs[expert]
            self._changed.notify_waiters()

    def _swap_version(self, head: Head, weights: Weights) -> None:
        served = self.versions.get(head.expert)
        is_unchanged = served is not None and served.digest == head.digest
        layout = self._context.layout.get_layout(head.expert)
        tensors = served.tensors if served and is_unchanged else layout.view_tensors(weights)
        if head.expert == SHARED and FROZEN in self.versions and not is_unchanged:
            tensors = {**self.versions[FROZEN].tensors, **tensors}
        self.versions[head.expert] = ServedVersion(head.lineage, head.version, head.digest, weights, tensors)
        # Only the report of a round's merge is urgent, and only once no other is being fetched.
        is_urgent = head.expert in self.priorities and self._syncs.keys() & self.priorities.keys() == {
            head.expert
        }
        self._context.link.send_message(Served(head.expert, head.version), 0.0 if is_urgent else 1.0)
        self._changed.notify_waiters()
