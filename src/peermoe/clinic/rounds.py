"""A clinic's part in a round: declare, train, upload, and report after the merges."""

import asyncio
import contextlib
import math
import zlib
from collections import defaultdict
from collections.abc import Coroutine, Iterator
from functools import partial
from typing import Any

from peermoe.blobs.download import Transfer
from peermoe.blobs.exchange import Offer
from peermoe.blobs.messages import Priority
from peermoe.blobs.store import compute_digest
from peermoe.clinic.author import Author
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.served_model import ServedModel, ServedVersion
from peermoe.clinic.training import Selection, Training
from peermoe.clinic.version_fetcher import VersionFetcher
from peermoe.errors import RefusalError
from peermoe.matching.protocol import MatchReport, restrict_signatures
from peermoe.model.protocol import SHARED, HeldOutScore, Tensors
from peermoe.protocol.control import (
    Assignment,
    Finished,
    Intent,
    RoundClosing,
    RoundOpen,
    SharedOffer,
    Welcome,
    Withdraw,
)
from peermoe.runtime.tasks import Signal
from peermoe.transport.endpoint import Peer

# An expert that the clinic does not train refreshes at least this often, which leaves a round to download it.
REFRESH_PERIOD = 7
# Refreshes spread over this share of a round, or those of all fast links would load the holders at its start.
_REFRESH_SPREAD_SHARE, _MAX_REFRESH_SPACING_S = 0.6, 1.0
# Checkpoints are written only when the next round is at least this far away.
_CHECKPOINT_IDLE_S = 30.0


class RoundRunner:
    def __init__(
        self,
        context: ClinicContext,
        model: ServedModel,
        fetcher: VersionFetcher,
        training: Training,
        author: Author,
    ) -> None:
        self.round_number = 0
        # Experts contributed to through the API, whose merges the clinic receives like its trainer's.
        self.followed: set[int] = set()
        self.shared_update_digest: str | None = None
        self._context = context
        self._model = model
        self._fetcher = fetcher
        self._training = training
        self._author = author
        self._task: asyncio.Task[None] | None = None
        self._assignment: Assignment | None = None
        self._assigned = Signal()
        self._reported_usage: dict[int, int] | None = None
        self._used_experts: set[int] = set()
        # expert -> version -> the last round in which it was the head, until the clinic serves it
        self._head_rounds: dict[int, dict[int, int]] = defaultdict(dict)
        # expert -> the last round in which the served version was known to be the head
        self._current_rounds: dict[int, int] = {}
        self._reported_upload_bytes = 0
        self._declared_at: float | None = None
        self._skipped_closing: RoundClosing | None = None
        self._late_report: tuple[float | None, MatchReport] = None, MatchReport()
        model.on_failure = lambda expert: context.link.send_message(Withdraw(self.round_number, expert, True))

    def handle_welcome(self, welcome: Welcome) -> None:
        self._reported_usage = None
        for expert in welcome.followed:
            self.follow_expert(expert)

    def handle_message(self, message: RoundOpen | Assignment | RoundClosing) -> None:
        if isinstance(message, Assignment):
            self._assignment = message
            self._assigned.notify_waiters()
        elif message.round >= self.round_number:
            self.round_number = message.round
            self._replace_task(
                self._run_round(message) if isinstance(message, RoundOpen) else self._close_round(message)
            )

    def follow_expert(self, expert: int) -> None:
        self.followed.add(expert)
        self._model.subscribe_experts([expert])
        self._model.set_priorities({expert: Priority.FOREGROUND, **self._model.priorities})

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
        self._author.start_round(opening.round)
        selection, shared = Selection({}, {}, set()), None
        watchdog = self._training.watchdog
        watchdog.start_round(opening.round, opening.deadline_s)
        if watchdog.is_hung:
            await self._declare_intent(opening.round, [], selection)
            self._context.link.send_message(Withdraw(opening.round, SHARED))
            return
        await watchdog.wait_until_idle()
        if skipped := self._skipped_closing:
            self._skipped_closing = None
            await watchdog.run_job(self._compute_late_report(skipped))
        if opening.is_training:
            with self._report_failure():
                await self._training.reload_notes()
                shared = await self._model.load_head(SHARED)
                selection = await self._training.select_experts(opening.round, shared.tensors)
        experts = [expert for expert in opening.upload_order if expert in selection.example_counts]
        with self._model.suspend_refresh():
            holders = await self._declare_intent(opening.round, experts, selection)
            if shared:
                await watchdog.run_job(self._train_experts(opening.round, shared.tensors, experts, holders))
        if opening.trains_shared:
            await self._offer_shared_update(opening.round, shared)

    async def _declare_intent(
        self, round_number: int, experts: list[int], selection: Selection
    ) -> dict[int, list[Peer]]:
        model = self._model
        self._note_current_experts()
        ranked = {
            expert: min(Priority.FOREGROUND + rank, Priority.UPLOAD - 1)
            for rank, expert in enumerate(experts)
        }
        model.set_priorities(dict.fromkeys(self.followed, int(Priority.FOREGROUND)) | ranked)
        self._used_experts = set(selection.usage) or self._used_experts
        requested = self._choose_refreshes(round_number).union(model.priorities, selection.next_experts)
        self._spread_refreshes(len(requested - model.priorities.keys()))
        is_usage_new = bool(selection.usage) and selection.usage != self._reported_usage
        intent = Intent(
            round_number,
            selection.example_counts,
            sorted(self.followed),
            model.subscribe_experts(requested),
            selection.usage if is_usage_new else None,
        )
        self._assignment, self._reported_usage = None, selection.usage
        self._context.link.send_message(intent, 0.0)
        await self._assigned.wait_until(lambda: self._assignment and self._assignment.round == round_number)
        assert self._assignment
        self._note_heads(requested, round_number)
        return self._assignment.holders

    def _spread_refreshes(self, refresh_count: int) -> None:
        now = asyncio.get_running_loop().time()
        round_s, self._declared_at = now - (self._declared_at or now), now
        spacing_s = _REFRESH_SPREAD_SHARE * round_s / max(refresh_count, 1)
        self._model.refresh_spacing_s = min(spacing_s, _MAX_REFRESH_SPACING_S)

    def _choose_refreshes(self, round_number: int) -> set[int]:
        experts = self._used_experts.union(self._model.versions) - {SHARED} - self._model.priorities.keys()
        if self._fetcher.max_step_count > 1:
            # Steps cost the same bytes however often they are fetched, and relays still cache the latest.
            return experts
        # Small experts travel whole, so they take turns, the stalest first.
        ordered = sorted(
            experts,
            key=lambda expert: (
                self._current_rounds.get(expert, 0),
                zlib.crc32(f"{self._context.name}:{expert}".encode()),
            ),
        )
        overdue = (
            expert
            for expert in experts
            if round_number - self._current_rounds.get(expert, -REFRESH_PERIOD) >= REFRESH_PERIOD
        )
        return {*ordered[: math.ceil(len(ordered) / REFRESH_PERIOD)], *overdue}

    async def _train_experts(
        self, round_number: int, shared: Tensors, experts: list[int], holders: dict[int, list[Peer]]
    ) -> None:
        priorities = {
            expert: min(Priority.UPLOAD + rank, Priority.SHARED_UPDATE - 1)
            for rank, expert in enumerate(experts)
        }
        remaining = [
            expert
            for expert in experts
            if expert in holders
            and not self._author.adopt_submission(
                expert, self._model.heads[expert].version, round_number, priorities[expert]
            )
        ]
        bases: dict[int, ServedVersion] = {}
        load_expert = self._training.create_loader(bases, experts)
        with self._report_failure():
            train = partial(
                self._training.trainer.train_experts, round_number, shared, list(remaining), load_expert
            )
            updates = await self._training.run_trainer(train) if remaining else iter(())
            while remaining and (batch := await self._training.encode_next_updates(updates, bases)):
                for declaration, data in batch:
                    expert = declaration.expert
                    remaining.remove(expert)
                    if round_number == self.round_number:
                        self._author.submit_contribution(
                            declaration, data, priorities[expert], round_number, holders[expert]
                        )
                    else:
                        self._author.submit_contribution(declaration, data, Priority.BACKLOG)
        for expert in remaining:
            self._context.link.send_message(Withdraw(round_number, expert))

    async def _offer_shared_update(self, round_number: int, shared: ServedVersion | None) -> None:
        with self._report_failure():
            if shared and (update := await self._training.train_shared(round_number, shared.tensors)):
                data, example_count = update
                transfer = Transfer(compute_digest(data), len(data), Priority.SHARED_UPDATE, data)
                self.shared_update_digest = transfer.digest
                with self._context.exchange.offer_blob(Offer(transfer, Priority.SHARED_UPDATE)):
                    offer = SharedOffer(
                        round_number, shared.version, transfer.digest, len(data), example_count
                    )
                    self._context.link.send_message(offer)
                    # The offer stands until the round's next phase cancels this task.
                    await asyncio.Event().wait()
        self._context.link.send_message(Withdraw(round_number, SHARED))

    async def _close_round(self, closing: RoundClosing) -> None:
        if not await self._training.watchdog.wait_unless_overdue():
            # A clinic that is always late still personalises and reports, one round behind.
            self._skipped_closing = closing
            self._send_finished(closing.round, *self._late_report)
            self._late_report = None, MatchReport()
            return
        self._skipped_closing, self._late_report = None, (None, MatchReport())
        self._send_finished(closing.round, *await self._compute_report(closing))
        if closing.idle_s >= _CHECKPOINT_IDLE_S:
            with contextlib.suppress(OSError):
                for expert, served in list(self._model.versions.items()):
                    await self._context.worker.run_function(
                        self._fetcher.write_checkpoint, expert, served.digest, served.weights
                    )

    async def _compute_report(self, closing: RoundClosing) -> tuple[float | None, MatchReport]:
        accuracy, report = None, MatchReport()
        with self._report_failure():
            shared = (await self._model.load_head(SHARED)).tensors
            if closing.refreshes_all:
                await self._refresh_all_experts(closing.round)
            if self._training.is_enabled:
                await self._training.reload_notes()
                personalise = self._training.trainer.personalise_model
                await self._training.run_trainer(
                    partial(personalise, closing.round, shared, self._training.create_loader({}))
                )
                report = await self._build_match_report(closing, shared)
                accuracy = await self._training.evaluate_accuracy(shared)
        return accuracy, report

    async def _compute_late_report(self, closing: RoundClosing) -> None:
        self._late_report = await self._compute_report(closing)

    async def _refresh_all_experts(self, round_number: int) -> None:
        experts = self._used_experts.union(self._model.versions) - {SHARED}
        if experts and await self._model.request_heads(self._model.subscribe_experts(experts)):
            self._note_heads(experts, round_number)
            for expert in experts:
                await self._model.load_head(expert)

    async def _build_match_report(self, closing: RoundClosing, shared: Tensors) -> MatchReport:
        training, signatures = self._training, {}
        if closing.signature_field:
            signatures = await training.run_trainer(
                partial(training.trainer.compute_signatures, shared, training.create_loader({}))
            )
            signatures = restrict_signatures(signatures, closing.signature_field)
        scores: dict[int, dict[int, HeldOutScore]] = defaultdict(dict)
        for head in closing.candidates:
            with self._report_failure():
                weights = await self._model.fetch_tensors(head)
                score = await training.run_trainer(
                    partial(training.trainer.score_expert, head.expert, shared, weights)
                )
                scores[head.expert][head.lineage] = score
        return MatchReport(signatures, dict(scores))

    def _note_heads(self, experts: set[int], round_number: int) -> None:
        for expert in experts & self._model.heads.keys():
            self._head_rounds[expert][self._model.heads[expert].version] = round_number

    def _note_current_experts(self) -> None:
        for expert, served in self._model.versions.items():
            head_rounds = self._head_rounds[expert]
            for version in [version for version in head_rounds if version <= served.version]:
                self._current_rounds[expert] = head_rounds.pop(version)

    def _send_finished(self, round_number: int, accuracy: float | None, report: MatchReport) -> None:
        self._note_current_experts()
        exchange = self._context.exchange
        upload_bytes = exchange.endpoint.count_peer_bytes()
        finished = Finished(
            round_number,
            accuracy,
            upload_bytes - self._reported_upload_bytes,
            self._fetcher.refresh_bytes,
            round_number - min(self._current_rounds.values(), default=round_number),
            exchange.peak_slot_count,
            report,
        )
        self._reported_upload_bytes, self._fetcher.refresh_bytes, exchange.peak_slot_count = (
            upload_bytes,
            0,
            0,
        )
        self._context.link.send_message(finished, 0.0)
