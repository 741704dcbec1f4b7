"""Decides a clinic's part in a round: select, train, offer the shared update, and report. No I/O."""

import enum
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace

import msgspec

from peermoe.matching.protocol import MatchReport
from peermoe.model.protocol import SHARED, HeldOutScore
from peermoe.protocol.control import Head, Intent, RoundClosing, RoundOpen, Welcome, Withdraw
from peermoe.protocol.reports import ChannelComparison, Quality
from peermoe.serving.versions import ServedVersion


class TrainerState(enum.Enum):
    IDLE = enum.auto()
    BUSY = enum.auto()
    # Busy for longer than a round's deadline.
    OVERDUE = enum.auto()
    # Overdue for so many rounds that its result would be refused as stale.
    HUNG = enum.auto()


@dataclass(frozen=True)
class Selection:
    usage: dict[int, int] = field(default_factory=dict)
    example_counts: dict[int, int] = field(default_factory=dict)
    next_experts: set[int] = field(default_factory=set)
    # None if the clinic does not train in this round.
    shared: ServedVersion | None = None


@dataclass(frozen=True)
class Report:
    accuracy: float | None = None
    match_report: MatchReport = field(default_factory=MatchReport)
    comparison: ChannelComparison | None = None
    quality: Quality | None = None


# Jobs: effects that are answered with `JobFinished`, unless they are cancelled.


@dataclass(eq=False)
class SelectExperts:
    opening: RoundOpen


@dataclass(eq=False)
class TrainExperts:
    round_number: int
    selection: Selection
    # In the order of their uploads.
    experts: list[int]


@dataclass(eq=False)
class OfferSharedUpdate:
    opening: RoundOpen
    shared: ServedVersion


@dataclass(eq=False)
class ComputeReport:
    closing: RoundClosing
    # A late report counts as the trainer's work from its start, and no message cancels it.
    is_late: bool = False


@dataclass(eq=False)
class FetchCandidates:
    heads: Sequence[Head]


@dataclass(eq=False)
class ScoreCandidates:
    expert: int
    versions: Sequence[ServedVersion]


Job = SelectExperts | TrainExperts | OfferSharedUpdate | ComputeReport | FetchCandidates | ScoreCandidates
# `OfferSharedUpdate` returns whether it made an offer. None is the result of any job that failed.
JobResult = Selection | bool | Report | list[ServedVersion] | dict[int, HeldOutScore] | None


@dataclass(frozen=True)
class JobFinished:
    job: Job
    result: JobResult = None


@dataclass(frozen=True)
class CancelJob:
    job: Job


@dataclass(frozen=True)
class SendReport:
    round_number: int
    report: Report


Event = RoundOpen | RoundClosing | Welcome | TrainerState | JobFinished
Effect = Job | CancelJob | SendReport | Intent | Withdraw


class RoundCore:
    """Each message replaces the work for the previous one. Only training outlasts its round's closing."""

    def __init__(self) -> None:
        self.round_number = 0
        # Experts contributed to through the API, whose merges the clinic receives like its trainer's.
        self.followed: set[int] = set()
        self._trainer = TrainerState.IDLE
        # The message that is not fully answered yet, and the job that runs for it.
        self._message: RoundOpen | RoundClosing | None = None
        self._job: Job | None = None
        self._training: TrainExperts | None = None
        self._is_training = False
        self._reported_usage: dict[int, int] | None = None
        self._has_reported_idle = False
        # A clinic that is always overdue still personalises and reports, one round behind.
        self._skipped_closing: RoundClosing | None = None
        self._late_report = Report()
        # Candidates by expert: in download, downloaded, and scored. The next report carries the scores.
        self._fetching: set[int] = set()
        self._unscored: dict[int, list[ServedVersion]] = {}
        self._scores: dict[int, dict[int, HeldOutScore]] = {}

    @property
    def is_idle(self) -> bool:
        return self._message is None

    def step(self, event: Event) -> list[Effect]:
        effects: list[Effect] = []
        match event:
            case RoundOpen() | RoundClosing() if event.round >= self.round_number:
                effects += self._replace_message(event)
            case Welcome():
                self._reported_usage, self._has_reported_idle = None, False
            case TrainerState():
                self._trainer = event
            case JobFinished(job, result):
                effects += self._finish_job(job, result)
        if self._job is None and isinstance(self._message, RoundOpen):
            effects += self._advance_opening(self._message)
        elif self._job is None and isinstance(self._message, RoundClosing):
            effects += self._advance_closing(self._message)
        has_trained = isinstance(self._message, RoundOpen) and self._has_joined() and not self._is_training
        if (
            self._unscored
            and self._trainer == TrainerState.IDLE
            and (self.is_idle or has_trained)
            and not self._job
        ):
            self._trainer = TrainerState.BUSY
            effects.append(ScoreCandidates(*self._unscored.popitem()))
        return effects

    def _has_joined(self) -> bool:
        return self._training is not None and self._training.round_number == self.round_number

    def _replace_message(self, message: RoundOpen | RoundClosing) -> Iterator[Effect]:
        if self._job:
            yield CancelJob(self._job)
        self.round_number, self._message, self._job = message.round, message, None
        if isinstance(message, RoundOpen) and self._training and self._has_joined():
            # A new session repeats the opening, while the training goes on.
            yield self._create_repeated_intent(self._training)

    def _advance_opening(self, opening: RoundOpen) -> Iterator[Effect]:
        if self._training and self._has_joined():
            if opening.unmasking_keys and not self._is_training:
                self._message = msgspec.structs.replace(opening, unmasking_keys=[])
                shared = self._training.selection.shared
                self._job = OfferSharedUpdate(opening, shared) if shared else None
                yield self._job or Withdraw(opening.round, SHARED)
        elif self._trainer == TrainerState.HUNG:
            yield from self._start_training(opening, Selection())
        elif self._trainer == TrainerState.IDLE:
            if self._training and self._is_training:
                # After a pause, the previous round's training may still wait for its base versions.
                self._is_training = False
                yield CancelJob(self._training)
            if skipped := self._skipped_closing:
                self._skipped_closing, self._trainer = None, TrainerState.BUSY
                yield ComputeReport(skipped, is_late=True)
            elif opening.is_training:
                self._job = SelectExperts(opening)
                yield self._job
            else:
                yield from self._start_training(opening, Selection())

    def _start_training(self, opening: RoundOpen, selection: Selection) -> Iterator[Effect]:
        """Training does not wait for the assignment of holders, which arrives before the first update."""
        if opening.required_experts and selection.shared:
            required = {expert: max(selection.usage.get(expert, 0), 1) for expert in opening.required_experts}
            selection = replace(selection, example_counts=required | selection.example_counts)
        experts = [expert for expert in opening.upload_order if expert in selection.example_counts]
        if opening.max_expert_count:
            offset = opening.round * opening.max_expert_count % max(len(experts), 1)
            experts = (experts[offset:] + experts[:offset])[: opening.max_expert_count]
            counts = {expert: selection.example_counts[expert] for expert in experts}
            selection = replace(selection, example_counts=counts)
        self._training, self._is_training = TrainExperts(opening.round, selection, experts), True
        yield self._create_intent(selection)
        yield self._training

    def _create_intent(self, selection: Selection) -> Intent:
        usage = selection.usage if selection.usage and selection.usage != self._reported_usage else None
        self._reported_usage = selection.usage
        # `usage` distinguishes a selection without experts from a failure, whose examples stay expected.
        is_idle = selection.shared is not None and not selection.example_counts
        if is_idle and not self._has_reported_idle:
            usage = selection.usage
        self._has_reported_idle = is_idle
        next_experts = sorted(selection.next_experts) if selection.shared else None
        return Intent(self.round_number, selection.example_counts, sorted(self.followed), usage, next_experts)

    def _create_repeated_intent(self, training: TrainExperts) -> Intent:
        """A new coordinator does not know the omitted experts, and would expect contributions to them."""
        intent = self._create_intent(training.selection)
        counts = {expert: intent.example_counts[expert] for expert in training.experts}
        followed = sorted(self.followed | (intent.example_counts.keys() - counts.keys()))
        # Empty `example_counts` would report a clinic that selects no expert.
        return msgspec.structs.replace(intent, example_counts=counts, followed=followed) if counts else intent

    def _advance_closing(self, closing: RoundClosing) -> Iterator[Effect]:
        if self._trainer in (TrainerState.OVERDUE, TrainerState.HUNG):
            self._skipped_closing = closing
            yield from self._send_report(closing, self._late_report)
        elif not (self._has_joined() or closing.refreshes_all):
            # The clinic was away, so nobody waits for its report, and the next round opens at once.
            yield from self._send_report(closing, Report())
        elif self._trainer == TrainerState.IDLE:
            self._skipped_closing, self._late_report, self._job = None, Report(), ComputeReport(closing)
            yield self._job

    def _send_report(self, closing: RoundClosing, report: Report) -> Iterator[Effect]:
        match_report = msgspec.structs.replace(report.match_report, scores=self._scores)
        self._message, self._late_report, self._scores = None, Report(), {}
        yield SendReport(closing.round, replace(report, match_report=match_report))
        for expert in sorted({head.expert for head in closing.candidates} - self._fetching):
            self._fetching.add(expert)
            yield FetchCandidates([head for head in closing.candidates if head.expert == expert])

    def _finish_job(self, job: Job, result: JobResult) -> Iterator[Effect]:
        if is_current := job is self._job:
            self._job = None
        match job:
            case SelectExperts(opening) if is_current:
                yield from self._start_training(
                    opening, result if isinstance(result, Selection) else Selection()
                )
            case TrainExperts() if job is self._training:
                self._is_training = False
            case OfferSharedUpdate(opening) if is_current and not result:
                yield Withdraw(opening.round, SHARED)
            case ComputeReport(closing) if is_current:
                yield from self._send_report(closing, result if isinstance(result, Report) else Report())
            case ComputeReport(is_late=True) if isinstance(result, Report):
                self._late_report = result
            case FetchCandidates([head, *_]):
                self._fetching.remove(head.expert)
                if isinstance(result, list):
                    self._unscored[head.expert] = result
            case ScoreCandidates(expert) if isinstance(result, dict):
                self._scores[expert] = result
