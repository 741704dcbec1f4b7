"""Retries failed downloads with exponential back-off."""

import asyncio
from collections.abc import Callable

from peermoe.durations import POLL_S
from peermoe.protocol.control import RequestHeads
from peermoe.runtime.tasks import Signal
from peermoe.serving.refresh import RefreshPlanner
from peermoe.serving.reporting import ControlLink

_MAX_RETRY_DOUBLINGS = 5


class Retrier:
    def __init__(
        self, planner: RefreshPlanner, link: ControlLink, changed: Signal, on_retry: Callable[[], None]
    ) -> None:
        """`changed` is notified after each change of `planner`. `on_retry` starts the planned downloads."""
        # To be notified when the planner's `failed` or `outdated_heads` gains an expert.
        self.has_failure = Signal()
        # Experts whose last announced head was older than one that this process knew.
        self.outdated_heads: set[int] = set()
        # The retries since downloads began to fail, or since the round began.
        self.attempt_count = 0
        self._planner = planner
        self._link = link
        self._changed = changed
        self._on_retry = on_retry

    def _count_retry_delays(self) -> int:
        counts = (self._planner.failure_counts[expert] for expert in self._planner.failed)
        return 1 << min(max(min(counts, default=self.attempt_count) - 1, 0), _MAX_RETRY_DOUBLINGS)

    async def retry_failures(self) -> None:
        """Retry failed downloads, and ask for their current holders at exponentially growing intervals."""
        planner = self._planner
        while await self.has_failure.wait_until(lambda: planner.failed or self.outdated_heads):
            # Each failure in a row doubles the delay, and a new one may shorten it, but never to nothing.
            await asyncio.sleep(POLL_S / 4)
            delay_count = self._count_retry_delays()
            await self.has_failure.wait_until(
                lambda: self._count_retry_delays() < delay_count,  # noqa: B023
                (delay_count - 1) * POLL_S / 4,
            )
            self.attempt_count += 1
            experts = sorted(planner.failed | self.outdated_heads)
            if experts and self.attempt_count.bit_count() == 1:
                self._link.send_message(RequestHeads(experts), 0.0)
            planner.retry_failed()
            self._on_retry()
            await self._changed.wait_until(lambda: planner.failed or not planner.failure_counts)
            if not planner.failed and not self.outdated_heads:
                self.attempt_count = 0
