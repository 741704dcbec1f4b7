"""Carries out the effects of the round core."""

import asyncio
import contextlib
from collections.abc import Coroutine, Iterable
from functools import partial
from typing import Any

from msgspec.structs import replace

from peermoe.blobs.messages import Priority
from peermoe.clinic.author import Author
from peermoe.clinic.context import ClinicContext, report_refusal
from peermoe.clinic.core import round as core
from peermoe.clinic.core.author import RoundStarted, Stage, TrainingEnded
from peermoe.clinic.job_errors import convert_job_errors
from peermoe.clinic.latest import LatestChannel
from peermoe.clinic.shared_updates import SharedUpdates
from peermoe.clinic.training import Training, Update
from peermoe.errors import RefusalError
from peermoe.protocol.control import (
    Finished,
    Head,
    Intent,
    Prefetched,
    RoundClosing,
    RoundOpen,
    Welcome,
    Withdraw,
)
from peermoe.serving.local_model import LocalModel


class RoundDriver:
    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        latest: LatestChannel,
        training: Training,
        author: Author,
    ) -> None:
        self.shared_updates = SharedUpdates(context, training.has_public_updates)
        self._core = core.RoundCore()
        self._context = context
        self._model = model
        self._latest = latest
        self._training = training
        self._author = author
        self._tasks: dict[core.Job, asyncio.Task[None]] = {}
        self._prefetched_lineages: set[int] = set()
        self._reported_upload_bytes = 0
        training.watchdog.on_change = self._handle_event
        model.is_uploading = lambda: (
            bool(author.core.untrained_experts)
            or any(
                item.round_number is not None and item.stage == Stage.UPLOADING
                for item in author.core.submissions
            )
        )
        model.on_failure = lambda expert: context.link.send_message(Withdraw(self.round_number, expert, True))

    @property
    def round_number(self) -> int:
        return self._core.round_number

    def is_idle(self) -> bool:
        """Return whether the clinic is between rounds. Any thread may call this."""
        return self._core.is_idle

    def handle_welcome(self, welcome: Welcome) -> None:
        self._handle_event(welcome)
        for expert in welcome.followed:
            self.follow_expert(expert)

    def handle_message(self, message: RoundOpen | RoundClosing) -> None:
        if message.round < self.round_number:
            return
        self.shared_updates.end_offers()
        if isinstance(message, RoundOpen):
            self._training.watchdog.start_round(message.round, message.deadline_s)
            self._training.set_budget(message.typical_training_s)
        else:
            self._model.report_when_current(message.round)
        is_repeated = isinstance(message, RoundOpen) and message.round == self.round_number
        self._handle_event(message)
        # These follow the repeated Intent, because a new coordinator knows of no earlier withdrawal.
        for expert in self._model.list_unavailable_experts() if is_repeated else ():
            self._model.on_failure(expert)

    def follow_expert(self, expert: int) -> None:
        self._core.followed.add(expert)
        self._model.add_priority(expert)

    def prefetch_heads(self, heads: Iterable[Head]) -> None:
        """Download the destinations of moves. The coordinator repeats a request that gets no answer."""

        async def prefetch_head(head: Head) -> None:
            with contextlib.suppress(RefusalError), convert_job_errors():
                await self._model.prefetch_head(head)
                self._context.link.send_message(Prefetched(head.expert, head.lineage, head.digest))
            self._prefetched_lineages.remove(head.lineage)

        for head in heads:
            if head.lineage not in self._prefetched_lineages:
                self._prefetched_lineages.add(head.lineage)
                self._context.tasks.start_task(prefetch_head(head))

    def _handle_event(self, event: core.Event) -> None:
        for effect in self._core.step(event):
            match effect:
                case Intent() | Withdraw():
                    self._context.link.send_message(effect, 0.0)
                case core.SendReport():
                    self._send_finished(effect.round_number, effect.report)
                case core.CancelJob():
                    self._tasks.pop(effect.job).cancel()
                case _:
                    if isinstance(effect, core.TrainExperts):
                        self._start_uploads(effect)
                    self._tasks[effect] = self._context.tasks.start_task(self._run_job(effect))

    async def _run_job(self, job: core.Job) -> None:
        result = None
        with report_refusal(self._context.link), convert_job_errors():
            result = await self._create_coroutine(job)
        self._tasks.pop(job, None)
        self._handle_event(core.JobFinished(job, result))

    def _create_coroutine(self, job: core.Job) -> Coroutine[Any, Any, core.JobResult]:
        training = self._training
        match job:
            case core.SelectExperts():
                return training.select_experts(job.opening.round)
            case core.TrainExperts():
                return self._train_experts(job)
            case core.OfferSharedUpdate():
                return self._offer_shared_update(job)
            case core.ComputeReport():
                report = training.finish_round(job.closing, self._latest.refresh_bundle)
                return training.watchdog.run_job(report) if job.is_late else report
            case core.FetchCandidates():
                return self._fetch_candidates(job)
            case core.ScoreCandidates():
                return training.score_versions(job.expert, job.versions)

    def _start_uploads(self, job: core.TrainExperts) -> None:
        # A selected expert that the opening omits may merge this clinic's earlier work.
        followed = sorted(self._core.followed.union(job.selection.example_counts).difference(job.experts))
        model = self._model
        model.set_priorities([*job.experts, *followed], job.selection.next_experts)
        uploads = {
            expert: (model.heads[expert].version, _get_priority(job, expert)) for expert in job.experts
        }
        self._author.handle_event(RoundStarted(job.round_number, uploads))

    async def _train_experts(self, job: core.TrainExperts) -> None:
        def submit_updates(shared_version: int, updates: list[Update]) -> None:
            for trained, data in updates:
                declaration = replace(trained, shared_version=shared_version)
                with report_refusal(self._context.link):
                    priority = _get_priority(job, declaration.expert)
                    self._author.submit_contribution(declaration, data, priority, job.round_number)

        experts = [expert for expert in job.experts if expert in self._author.core.untrained_experts]
        if (shared := job.selection.shared) and experts:
            on_updates = partial(submit_updates, shared.version)
            with report_refusal(self._context.link), convert_job_errors():
                if experts := await self._training.wait_for_inputs(experts, self._author.core.is_base_used):
                    await self._training.watchdog.run_job(
                        self._training.train_experts(job.round_number, shared.tensors, experts, on_updates)
                    )
        self._author.handle_event(TrainingEnded(job.round_number))

    async def _offer_shared_update(self, job: core.OfferSharedUpdate) -> bool:
        opening, shared = job.opening, job.shared
        if update := await self._training.train_shared(opening.round, shared.tensors):
            await self.shared_updates.offer_update(
                opening.round, opening.unmasking_keys, shared.version, shared.tensors, update
            )
        return update is not None

    async def _fetch_candidates(self, job: core.FetchCandidates) -> core.JobResult:
        return await asyncio.gather(*map(self._model.prefetch_head, job.heads))

    def _send_finished(self, round_number: int, report: core.Report) -> None:
        exchange, model = self._context.exchange, self._model
        upload_bytes = exchange.endpoint.count_peer_bytes()
        finished = Finished(
            round_number,
            report.accuracy,
            upload_bytes - self._reported_upload_bytes,
            model.refresh_bytes,
            round_number - (self._latest.current_round or round_number),
            exchange.peak_slot_count,
            report.match_report,
            report.comparison,
            report.quality,
            # A round without scores does not end a shift.
            self._training.shifts.reported if self._training.is_enabled else (),
        )
        self._reported_upload_bytes, model.refresh_bytes, exchange.peak_slot_count = upload_bytes, 0, 0
        self._context.link.send_message(finished, 0.0)


def _get_priority(job: core.TrainExperts, expert: int) -> int:
    return min(Priority.UPLOAD + job.experts.index(expert), Priority.SHARED_UPDATE - 1)
