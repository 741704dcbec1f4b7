"""Lets the trainer's work outlast its round, and reports a trainer that is slow or hangs."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from peermoe.clinic.core.round import TrainerState
from peermoe.errors import RefusalError
from peermoe.ledger.records import MAX_STALENESS
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import Timer

T = TypeVar("T")


class TrainerWatchdog:
    """The trainer is overdue once it has been busy for a round's deadline, suspensions excluded."""

    def __init__(self, tasks: TaskOwner, report_problem: Callable[[str, str], None]) -> None:
        self.is_overdue = False
        self.on_change: Callable[[TrainerState], None] = lambda _: None
        self._tasks = tasks
        self._report_problem = report_problem
        self._round_number = self._started_round = 0
        self.deadline_s: float | None = None
        self._job_count = 0
        self._timer: Timer | None = None

    @property
    def is_busy(self) -> bool:
        return self._job_count > 0

    @property
    def is_hung(self) -> bool:
        """Its result would be refused as stale, so no round should wait for it."""
        return self.is_overdue and self._round_number - self._started_round > MAX_STALENESS

    def start_round(self, round_number: int, deadline_s: float) -> None:
        self._round_number, self.deadline_s = round_number, deadline_s
        if self.is_overdue:
            self._report_overdue()
        elif self._job_count and self._timer is None:
            self._start_timer()

    async def run_job(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Run `coroutine` to its end, even if the caller is cancelled: a thread cannot be interrupted."""
        if not self._job_count:
            self._start_timer()
            self.on_change(TrainerState.BUSY)
        self._job_count += 1
        result = await asyncio.shield(self._tasks.start_task(self._complete_job(coroutine)))
        if isinstance(result, RefusalError):
            raise result
        return result

    async def _complete_job(self, coroutine: Coroutine[Any, Any, T]) -> T | RefusalError:
        try:
            return await coroutine
        except RefusalError as error:
            return error
        finally:
            self._job_count -= 1
            if not self._job_count:
                if self._timer:
                    self._timer.cancel()
                self._timer, self.is_overdue = None, False
                self.on_change(TrainerState.IDLE)

    def _start_timer(self) -> None:
        self._started_round = self._round_number
        if self.deadline_s is not None:
            self._timer = Timer(self.deadline_s, self._report_overdue)

    def _report_overdue(self) -> None:
        self.is_overdue = True
        self.on_change(TrainerState.HUNG if self.is_hung else TrainerState.OVERDUE)
        consequence = (
            "rounds no longer wait for it; restart the clinic, or raise the round deadline"
            if self.is_hung
            else "its updates enter a later merge"
        )
        self._report_problem(
            "trainer_overdue",
            f"the trainer has been busy since round {self._started_round}, "
            f"for longer than the deadline of {self.deadline_s:g} s; {consequence}",
        )
