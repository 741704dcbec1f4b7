"""A clinic's part in a round: declare, train, upload, and report after the merges."""

import asyncio
import contextlib
from collections.abc import Coroutine, Iterator
from typing import Any, NamedTuple

from peermoe.blobs.messages import Priority
from peermoe.clinic.author import Author
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.core.author import RoundStarted, Stage, TrainingEnded
from peermoe.clinic.shared_updates import SharedUpdates
from peermoe.clinic.training import Selection, Training, Update
from peermoe.data.exports import SETTLE_SECONDS
from peermoe.errors import RefusalError
from peermoe.matching.protocol import MatchReport
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import (
    Finished,
    Intent,
    RoundClosing,
    RoundOpen,
    Welcome,
    Withdraw,
)
from peermoe.serving.local_model import LocalModel
from peermoe.serving.versions import ServedVersion


class _RoundWork(NamedTuple):
    round_number: int
    selection: Selection
    shared: ServedVersion | None
    training: asyncio.Task[None]


class RoundRunner:
    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        training: Training,
        author: Author,
    ) -> None:
        self.round_number = 0
        # Experts contributed to through the API, whose merges the clinic receives like its trainer's.
        self.followed: set[int] = set()
        self.shared_updates = SharedUpdates(context)
        self._context = context
        self._model = model
        self._training = training
        self._author = author
        self._task: asyncio.Task[None] | None = None
        self._is_closed = False
        self._work: _RoundWork | None = None
        self._reported_usage: dict[int, int] | None = None
        self._reported_upload_bytes = 0
        self._skipped_closing: RoundClosing | None = None
        self._late_report: tuple[float | None, MatchReport] = None, MatchReport()
        model.is_uploading = lambda: (
            bool(author.core.untrained_experts)
            or any(
                item.round_number is not None and item.stage == Stage.UPLOADING
                for item in author.core.submissions
            )
        )
        model.on_failure = lambda expert: context.link.send_message(Withdraw(self.round_number, expert, True))

    def handle_welcome(self, welcome: Welcome) -> None:
        self._reported_usage = None
        for expert in welcome.followed:
            self.follow_expert(expert)

    def handle_message(self, message: RoundOpen | RoundClosing) -> None:
        if message.round >= self.round_number:
            self.round_number, self._is_closed = message.round, isinstance(message, RoundClosing)
            self.shared_updates.end_offers()
            self._replace_task(
                self._run_round(message) if isinstance(message, RoundOpen) else self._close_round(message)
            )

    async def watch_exports(self) -> None:
        """Between rounds, so that a broken or repaired export shows on the dashboard without one."""
        while True:
            await asyncio.sleep(SETTLE_SECONDS)
            if self._task is None or (self._is_closed and self._task.done()):
                await self._training.watchdog.wait_until_idle()
                with self._report_failure():
                    await self._training.reload_notes()

    def follow_expert(self, expert: int) -> None:
        self.followed.add(expert)
        self._model.add_priority(expert)

    def _replace_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        if self._task:
            self._task.cancel()
        self._task = self._context.tasks.start_task(coroutine)

    @contextlib.contextmanager
    def _report_failure(self) -> Iterator[None]:
        try:
            yield
        except RefusalError as error:
            self._context.link.report_problem(error.code, str(error))

    async def _run_round(self, opening: RoundOpen) -> None:
        work = self._work
        if work and work.round_number == opening.round:
            # A new session repeats the opening, while the training goes on.
            self._send_intent(opening.round, work.selection)
        else:
            if work and not self._training.watchdog.is_busy:
                # After a pause, the previous round's task may still wait for its base versions. This round's
                # training replaces it.
                work.training.cancel()
            self._work = work = await self._start_work(opening)
        await asyncio.wait([work.training])
        if opening.unmasking_keys:
            await self._offer_shared_update(opening, work.shared)

    async def _start_work(self, opening: RoundOpen) -> _RoundWork:
        """Training does not wait for the assignment of holders, which arrives before the first update."""
        model, watchdog = self._model, self._training.watchdog
        selection, shared = Selection({}, {}, set()), None
        watchdog.start_round(opening.round, opening.deadline_s)
        if not watchdog.is_hung:
            await watchdog.wait_until_idle()
            if skipped := self._skipped_closing:
                self._skipped_closing = None
                await watchdog.run_job(self._compute_late_report(skipped))
            if opening.is_training:
                with self._report_failure():
                    await model.wait_until_current(())
                    shared = await model.read_version(SHARED)
                    selection = await self._training.select_experts(opening.round, shared.tensors)
        experts = [expert for expert in opening.upload_order if expert in selection.example_counts]
        model.set_priorities([*experts, *sorted(self.followed.difference(experts))], selection.next_experts)
        uploads = {
            expert: (model.heads[expert].version, min(Priority.UPLOAD + rank, Priority.SHARED_UPDATE - 1))
            for rank, expert in enumerate(experts)
        }
        self._send_intent(opening.round, selection)
        self._author.handle_event(RoundStarted(opening.round, uploads))
        training = self._context.tasks.start_task(self._train_experts(opening.round, shared, uploads))
        return _RoundWork(opening.round, selection, shared, training)

    def _send_intent(self, round_number: int, selection: Selection) -> None:
        is_usage_new = bool(selection.usage) and selection.usage != self._reported_usage
        self._reported_usage = selection.usage
        intent = Intent(
            round_number,
            selection.example_counts,
            sorted(self.followed),
            selection.usage if is_usage_new else None,
        )
        self._context.link.send_message(intent, 0.0)

    async def _train_experts(
        self, round_number: int, shared: ServedVersion | None, uploads: dict[int, tuple[int, int]]
    ) -> None:
        def submit_updates(updates: list[Update]) -> None:
            for declaration, data in updates:
                with self._report_failure():
                    _, priority = uploads[declaration.expert]
                    self._author.submit_contribution(declaration, data, priority, round_number)

        experts = [expert for expert in uploads if expert in self._author.core.untrained_experts]
        if shared and experts:
            with self._report_failure():
                await self._training.wait_for_inputs(experts, self._author.core.is_base_used)
                await self._training.watchdog.run_job(
                    self._training.train_experts(round_number, shared.tensors, experts, submit_updates)
                )
        self._author.handle_event(TrainingEnded(round_number))

    async def _offer_shared_update(self, opening: RoundOpen, shared: ServedVersion | None) -> None:
        with self._report_failure():
            if shared and (update := await self._training.train_shared(opening.round, shared.tensors)):
                await self.shared_updates.offer_update(
                    opening.round, opening.unmasking_keys, shared.version, shared.tensors, update
                )
                return
        self._context.link.send_message(Withdraw(opening.round, SHARED))

    async def _close_round(self, closing: RoundClosing) -> None:
        self._model.report_when_current(closing.round)
        has_joined_round = self._work is not None and self._work.round_number == closing.round
        if not (has_joined_round or closing.refreshes_all or self._training.watchdog.is_overdue):
            # The clinic was away, so nobody waits for its report, and the next round opens at once.
            self._send_finished(closing.round, None, MatchReport())
            return
        if not await self._training.watchdog.wait_unless_overdue():
            # A clinic that is always late still personalises and reports, one round behind.
            self._skipped_closing = closing
            self._send_finished(closing.round, *self._late_report)
            self._late_report = None, MatchReport()
            return
        self._skipped_closing, self._late_report = None, (None, MatchReport())
        self._send_finished(closing.round, *await self._compute_report(closing))

    async def _compute_report(self, closing: RoundClosing) -> tuple[float | None, MatchReport]:
        with self._report_failure():
            return await self._training.finish_round(closing)
        return None, MatchReport()

    async def _compute_late_report(self, closing: RoundClosing) -> None:
        self._late_report = await self._compute_report(closing)

    def _send_finished(self, round_number: int, accuracy: float | None, report: MatchReport) -> None:
        exchange = self._context.exchange
        upload_bytes = exchange.endpoint.count_peer_bytes()
        finished = Finished(
            round_number,
            accuracy,
            upload_bytes - self._reported_upload_bytes,
            self._model.refresh_bytes,
            round_number - (self._model.reporter.current_round or round_number),
            exchange.peak_slot_count,
            report,
        )
        self._reported_upload_bytes, self._model.refresh_bytes, exchange.peak_slot_count = (
            upload_bytes,
            0,
            0,
        )
        self._context.link.send_message(finished, 0.0)
