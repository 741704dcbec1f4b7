"""Decides how each of this clinic's contributions proceeds until it is saved or refused."""

import enum
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from peermoe.blobs.messages import Priority
from peermoe.blobs.plan import ROOT_COUNT
from peermoe.blobs.store import Pin
from peermoe.data.links import spread_domains
from peermoe.durations import POLL_S, AdaptiveTimeout
from peermoe.errors import RefusalError
from peermoe.masking.contribution import MAX_ENVELOPE_COUNT
from peermoe.masking.shares import get_key_hint, order_key_holders
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.protocol.control import (
    MAX_RECEIPT_DELAY_S,
    Assignment,
    ClinicMessage,
    Declaration,
    Declare,
    Holders,
    Receipt,
    Refusal,
    Welcome,
    Withdraw,
)
from peermoe.transport.endpoint import Peer

_MAX_BACKOFF_EXPONENT = 3
# After this many passes over the candidates without two holders, the round stops waiting.
_BLOCKED_ATTEMPT_COUNT = 2
_ATTEMPTS_PER_QUERY = 16
_MAX_HISTORY_DELAY_S = 300.0


class RecordedRefusalError(RefusalError):
    """No request of the submission names the `contribution_refused` record at `sequence`."""

    def __init__(self, message: str, sequence: int) -> None:
        super().__init__("refused_earlier", message)
        self.sequence = sequence


class Stage(enum.Enum):
    UNASSIGNED = enum.auto()
    REQUESTING_HOLDERS = enum.auto()
    MASKING = enum.auto()
    UPLOADING = enum.auto()
    # For the receipt, or for the next attempt.
    WAITING = enum.auto()


@dataclass(eq=False, slots=True)
class Submission:
    """Only the core changes its fields."""

    declaration: Declaration
    pin: Pin
    priority: int
    # The round that awaits it, if the trainer made it.
    round_number: int | None = None
    is_fsynced: bool = False
    # Whether a second upload costs less than the wait for a slow holder.
    is_small: bool = False
    # The keys for which its blob has envelopes, in their order. None if it is not to be masked.
    holder_keys: Sequence[bytes] | None = None
    # Its earlier maskings. If one of them is saved after all, it needs this clinic's seeds.
    replaced_pins: list[Pin] = field(default_factory=list)
    stage: Stage = Stage.UNASSIGNED
    outcome: Receipt | RefusalError | None = None
    # Whether the coordinator has reported the identity as unused, so that a receipt is not a repeat.
    is_new: bool = False
    failed_attempt_count: int = 0
    candidates: Sequence[Peer] = ()
    # The latest assignment during the running upload, which has no lost holder.
    retry_candidates: Sequence[Peer] = ()
    # Those that have confirmed its last upload.
    holder_names: Sequence[str] = ()
    started_at: float = 0.0
    due_at: float = math.inf
    open_request_count: int = 0
    # A lower `Declare.number` precedes the last request.
    min_answer_number: int = 0
    # Those of the declarations with `needs_record`.
    recording_numbers: set[int] = field(default_factory=set)
    overridden_sequence: int = 0
    # The `after_refusal` of each request. A client learns a sequence only after its record.
    acknowledged_sequences: set[int] = field(default_factory=set)

    @property
    def is_blocked(self) -> bool:
        return self.failed_attempt_count >= _BLOCKED_ATTEMPT_COUNT


class RoundStarted(NamedTuple):
    round_number: int
    # expert -> its base version and the priority of its upload
    uploads: dict[int, tuple[int, int]]


class TrainingEnded(NamedTuple):
    round_number: int


class Submitted(NamedTuple):
    submission: Submission


class Masked(NamedTuple):
    submission: Submission
    result: Declaration | RefusalError


class Fsynced(NamedTuple):
    submission: Submission
    error: RefusalError | None


class Uploaded(NamedTuple):
    submission: Submission
    holder_count: int
    holder_names: Sequence[str] = ()


class UploadQueued(NamedTuple):
    """Its holder is busy, so a second upload would only add load."""

    submission: Submission


class RequestOpened(NamedTuple):
    submission: Submission
    after_refusal: int
    # False if the request has created the submission.
    is_repeat: bool


class RequestEnded(NamedTuple):
    submission: Submission


class Tick(NamedTuple):
    due_at: float


Event = (
    RoundStarted
    | TrainingEnded
    | Submitted
    | Masked
    | Fsynced
    | Uploaded
    | UploadQueued
    | RequestOpened
    | RequestEnded
    | Tick
    | Welcome
    | Assignment
    | Holders
    | Receipt
    | Refusal
)


class Send(NamedTuple):
    message: ClinicMessage
    # It may wait this long for another message to share its frame.
    delay_s: float = 0.0


class Mask(NamedTuple):
    """End the running upload, and mask the contribution with new seeds. Its digest changes."""

    submission: Submission
    # name -> key
    holder_keys: dict[str, bytes]


class Fsync(NamedTuple):
    submission: Submission


class Upload(NamedTuple):
    """It replaces the submission's running upload."""

    submission: Submission


class Reprioritise(NamedTuple):
    submission: Submission


class Finish(NamedTuple):
    submission: Submission


class Release(NamedTuple):
    """Delete this clinic's own copy."""

    pin: Pin


Effect = Send | Mask | Fsync | Upload | Reprioritise | Finish | Release


class AuthorCore:
    def __init__(self) -> None:
        self.submissions: list[Submission] = []
        # Experts that the trainer is still to deliver in this round.
        self.untrained_experts: set[int] = set()
        self._round_number = 0
        self._assignment: Assignment | None = None
        # That of a round which has not started here.
        self._advance_assignment: Assignment | None = None
        # holder -> the key to which its share is encrypted
        self._keys: dict[str, bytes] = {}
        self._domains: dict[str, str] = {}
        self._reserve_holders: Sequence[str] = ()
        # expert -> the newest base on which a contribution is known to be saved
        self._saved_bases: dict[int, int] = {}
        # Experts whose contribution to this round is saved.
        self._round_saves: set[int] = set()
        # Experts whose contribution to this round was submitted in an earlier session.
        self._resumed_experts: set[int] = set()
        # Those that the previous process trained on the heads of the join. Empty from the first round on.
        self._restored_experts: set[int] = set()
        # Refused with `catching_up`. Each repeat costs tokens, so only the first one has a timer.
        self._history_queue: list[Submission] = []
        self._history_delay_s = POLL_S
        self._upload_timeout = AdaptiveTimeout()
        self._answer_delay_s = POLL_S
        self._effects: list[Effect] = []
        self._now = 0.0
        self._declaration_count = 0

    @property
    def due_at(self) -> float:
        """The time of the next `Tick`."""
        return min((submission.due_at for submission in self.submissions), default=math.inf)

    def is_base_used(self, expert: int, base_version: int) -> bool:
        """Whether this process has a saved or waiting contribution on the base."""
        return self._saved_bases.get(expert) == base_version or any(
            (item.pin.expert, item.pin.base_version) == (expert, base_version) for item in self.submissions
        )

    def step(self, event: Event, now: float) -> list[Effect]:
        self._now, self._effects = now, []
        if isinstance(event, Assignment | Holders):
            self._keys.update(event.keys)
            self._domains.update(event.domains)
            self._reserve_holders = event.reserve_holders
        match event:
            case Submitted(submission):
                self._add_submission(submission)
            case Masked(submission, result) if submission.outcome is None:
                self._handle_masked(submission, result)
            case Fsynced(submission, error):
                self._handle_fsync(submission, error)
            case Uploaded(submission, holder_count, holder_names) if submission.outcome is None:
                submission.holder_names = holder_names
                self._handle_upload(submission, holder_count)
            case UploadQueued(submission) if submission.stage == Stage.UPLOADING:
                submission.due_at = math.inf
            case RequestOpened(submission, after_refusal, is_repeat):
                submission.acknowledged_sequences.add(after_refusal)
                submission.open_request_count += 1
                if is_repeat:
                    submission.min_answer_number = self._declaration_count + 1
                self._restart_attempts(submission)
                if submission in self._history_queue and submission.stage == Stage.WAITING:
                    self._request_holders(submission)
            case RequestEnded(submission):
                submission.open_request_count -= 1
            case RoundStarted():
                self._start_round(event)
            case TrainingEnded(self._round_number):
                self.untrained_experts = set()
                self._withdraw_unsubmitted()
            case Assignment(round=self._round_number):
                self._assignment = event
                for submission in list(self.submissions):
                    if submission.round_number == event.round:
                        self._redirect_upload(submission, event.holders.get(submission.pin.expert, ()))
                    self._apply_assignment(submission)
                self._withdraw_unsubmitted()
            case Assignment() if event.round > self._round_number:
                self._advance_assignment = event
            case Receipt():
                for submission in [item for item in self.submissions if item.pin == event.pin]:
                    if event.base_digest in (None, submission.declaration.base_digest):
                        self._resolve_submission(submission, event)
            case Holders() | Refusal():
                for submission in [
                    item for item in self.submissions if item.declaration == event.declaration
                ]:
                    self._handle_answer(submission, event)
            case Welcome():
                self._advance_assignment = None
                self._answer_delay_s = max(POLL_S, event.max_answer_delay_s)
                submitted = (item.pin.expert for item in self._list_round_submissions())
                self._resumed_experts = self._round_saves.union(submitted)
                for item in () if self._round_number else self.submissions:
                    is_on_head = item.pin.base_version == event.min_versions.get(item.pin.expert)
                    if is_on_head and not item.declaration.is_external:
                        self._restored_experts.add(item.pin.expert)
                for submission in self.submissions:
                    if submission.is_fsynced or submission.stage == Stage.REQUESTING_HOLDERS:
                        self._send_declaration(submission, is_urgent=True)
                self._history_delay_s = POLL_S
                self._schedule_history_query(0.0)
            case Tick(due_at):
                for submission in [item for item in self.submissions if item.due_at <= due_at]:
                    self._retry_submission(submission)
        return self._effects

    def _start_round(self, event: RoundStarted) -> None:
        """Earlier rounds' uploads go on behind this round's, and enter whichever merge comes next."""
        self._round_number, self._assignment, self._round_saves = event.round_number, None, set()
        self._resumed_experts = set()
        if (advance := self._advance_assignment) and advance.round == event.round_number:
            # Another assignment follows only if this one does not hold for all selected experts.
            decided = advance.holders.keys() - set(advance.undecided_experts)
            holders = {expert: advance.holders[expert] for expert in sorted(decided)}
            undecided = sorted(event.uploads.keys() - decided)
            self._assignment = Assignment(advance.round, holders, undecided_experts=undecided)
        self.untrained_experts = {
            expert for expert, (base, _) in event.uploads.items() if self._saved_bases.get(expert) != base
        }
        # If such a head has merged since, a second training in this round would have another identity.
        self.untrained_experts -= self._restored_experts
        self._restored_experts = set()
        for submission in self.submissions:
            base_version, priority = event.uploads.get(submission.pin.expert, (None, 0))
            if base_version == submission.pin.base_version:
                # A second contribution with this identity would be refused.
                self.untrained_experts.discard(submission.pin.expert)
                submission.round_number, submission.priority = event.round_number, priority
            elif submission.round_number is not None:
                submission.round_number, submission.priority = None, Priority.BACKLOG
            self._effects.append(Reprioritise(submission))
            # A query that waits for tokens is repeated with the round's number, which exempts it.
            is_query = submission.stage == Stage.REQUESTING_HOLDERS or submission in self._history_queue
            if submission.stage == Stage.UNASSIGNED or (is_query and submission.round_number):
                self._request_holders(submission)
            self._restart_attempts(submission)

    def _add_submission(self, submission: Submission) -> None:
        self.submissions.append(submission)
        if submission.round_number == self._round_number:
            self.untrained_experts.discard(submission.pin.expert)
            self._apply_assignment(submission)
        else:
            if submission.round_number is not None:
                submission.round_number, submission.priority = None, Priority.BACKLOG
            self._request_holders(submission)

    def _apply_assignment(self, submission: Submission) -> None:
        if self._assignment and submission.stage == Stage.UNASSIGNED:
            if candidates := self._assignment.holders.get(submission.pin.expert):
                self._start_upload(submission, candidates)
            elif candidates is not None:
                # No other inbound clinic was live at the time of the assignment, as during a reconnection.
                self._request_holders(submission)
            elif submission.pin.expert not in self._assignment.undecided_experts:
                reason = "the identity is used, or too few clinics train the expert"
                self._resolve_submission(submission, RefusalError("unassigned", reason))

    def _withdraw_unsubmitted(self) -> None:
        """A new coordinator repeats the assignment, and knows of no earlier withdrawal.

        It also awaits a saved contribution again that a rollback has retired, or whose base is not the head.
        """
        expected = self.untrained_experts | (self._round_saves - self._resumed_experts)
        expected.update(item.pin.expert for item in self._list_round_submissions() if not item.is_blocked)
        for expert in sorted(self._assignment.holders.keys() - expected if self._assignment else ()):
            self._effects.append(Send(Withdraw(self._round_number, expert)))

    def _list_round_submissions(self) -> list[Submission]:
        return [item for item in self.submissions if item.round_number == self._round_number]

    def _handle_answer(self, submission: Submission, message: Holders | Refusal) -> None:
        is_unknown = isinstance(message, Refusal) and message.code == "unknown_base"
        if isinstance(message, Holders):
            self._leave_history_queue(submission)
            self._handle_holders(submission, message)
        elif message.code == "catching_up":
            if submission.stage == Stage.REQUESTING_HOLDERS:
                self._wait_for_history(submission)
        elif message.sequence:
            if message.sequence > submission.overridden_sequence:
                self._handle_recorded_refusal(submission, message)
        elif (
            submission.open_request_count
            and (message.is_recorded or is_unknown)
            and (
                message.number < submission.min_answer_number
                or (is_unknown and message.number not in submission.recording_numbers)
            )
        ):
            # Before the last request, the base may have been committed or the delta submitted elsewhere.
            self._send_declaration(submission, is_urgent=True, needs_record=is_unknown)
        else:
            self._resolve_submission(submission, RefusalError(message.code, message.message))

    def _handle_holders(self, submission: Submission, message: Holders) -> None:
        candidates = message.candidates
        if submission.is_fsynced:
            # The identity is unused, and this declaration has replaced the earlier ones.
            self._release_replaced_copies(submission)
        stored = [peer for peer in candidates if peer.name in submission.holder_names]
        if self._lacks_two_shares(submission, stored):
            # The same upload would reach the same two holders again. In front, they get different shares.
            candidates = sorted(candidates, key=lambda peer: peer not in stored)
        if submission.stage == Stage.MASKING:
            submission.candidates = candidates
        elif (
            submission.stage != Stage.UPLOADING
            or message.lacks_shares
            or self._lacks_two_shares(submission, candidates)
        ):
            self._start_upload(submission, candidates, message.lacks_shares)

    def _wait_for_history(self, submission: Submission) -> None:
        """The queue rotates, because the coordinator may have copied the history that another base needs."""
        queue = self._history_queue
        submission.stage, submission.due_at = Stage.WAITING, math.inf
        if submission not in queue:
            queue.append(submission)
        # Only a declaration that cannot be saved needs the history.
        self._withdraw_from_round(submission)
        if submission is queue[0]:
            queue.append(queue.pop(0))
            self._schedule_history_query(self._history_delay_s)
            self._history_delay_s = min(2 * self._history_delay_s, _MAX_HISTORY_DELAY_S)

    def _leave_history_queue(self, submission: Submission) -> None:
        if submission in self._history_queue:
            self._history_queue.remove(submission)
            self._history_delay_s = POLL_S
            self._schedule_history_query(0.0)

    def _schedule_history_query(self, delay_s: float) -> None:
        if self._history_queue and self._history_queue[0].stage == Stage.WAITING:
            self._history_queue[0].due_at = self._now + delay_s

    def _handle_recorded_refusal(self, submission: Submission, message: Refusal) -> None:
        """A request that does not name the record may have been sent before it, however late it arrived."""
        if message.sequence in submission.acknowledged_sequences:
            submission.overridden_sequence = message.sequence
            self._send_declaration(submission, is_urgent=True)
        else:
            # A 409 would state another clinic's reason, and would not end the submissions since the record.
            self._resolve_submission(submission, RecordedRefusalError(message.message, message.sequence))

    def _start_upload(
        self, submission: Submission, candidates: Sequence[Peer], lacks_shares: bool = False
    ) -> None:
        if not (submission.is_blocked or set(candidates).issuperset(submission.candidates)):
            # A failure at a lost holder does not show that this clinic is cut off.
            submission.failed_attempt_count = 0
        submission.stage, submission.candidates, submission.due_at = Stage.UPLOADING, candidates, math.inf
        if submission.holder_keys is not None:
            live_keys = self._select_keys(candidates)
            keys = self._add_reserve_key(live_keys)
            # Unless the coordinator objects, an absent domain's earlier envelope is as good as a new one.
            preferred = list((keys if lacks_shares else live_keys).values())[:SHARE_COUNT]
            if not submission.declaration.masking or _count_shares(submission, preferred) < len(preferred):
                submission.stage, submission.holder_keys = Stage.MASKING, list(keys.values())
                self._effects.append(Mask(submission, keys))
                return
            submission.candidates = self._list_key_holders(submission, candidates)
        submission.started_at = self._now
        if submission.is_small and submission.round_number is not None and not submission.is_new:
            submission.due_at = self._now + self._upload_timeout.compute_timeout_s()
        self._effects.append(Upload(submission))
        if not (submission.is_new or submission.is_fsynced):
            self._effects.append(Fsync(submission))
        submission.is_new = True

    def _select_keys(self, candidates: Sequence[Peer]) -> dict[str, bytes]:
        """A retry reorders the candidates, so the domains are separated here too."""
        names = [peer.name for peer in candidates[:MAX_ENVELOPE_COUNT] if peer.name in self._keys]
        return {name: self._keys[name] for name in order_key_holders(names, self._domains)}

    def _add_reserve_key(self, keys: dict[str, bytes]) -> dict[str, bytes]:
        """While only two domains can hold, the blob carries the share of a third, encrypted to it."""
        if len(keys) != 2:
            return keys
        reserves = [name for name in self._reserve_holders if name in self._keys and name not in keys]
        ordered = order_key_holders([*keys, *reserves], self._domains)
        return {name: self._keys[name] for name in ordered[:SHARE_COUNT]}

    def _list_key_holders(self, submission: Submission, candidates: Sequence[Peer]) -> Sequence[Peer]:
        if (keys := submission.holder_keys) is None:
            return candidates
        # An upload reaches the first three, which must not share a domain.
        holders = (peer for peer in candidates if self._keys.get(peer.name) in keys)
        return spread_domains(holders, lambda peer: self._domains.get(peer.name) or None)

    def _lacks_two_shares(self, submission: Submission, candidates: Sequence[Peer]) -> bool:
        """Whether only new masks would let `candidates` save it."""
        keys = list(self._select_keys(candidates).values())
        return submission.holder_keys is not None and _count_shares(submission, keys) < 2 <= len(keys)

    def _handle_masked(self, submission: Submission, result: Declaration | RefusalError) -> None:
        if isinstance(result, RefusalError):
            self._resolve_submission(submission, result)
            return
        if submission.is_fsynced:
            submission.replaced_pins.append(submission.pin)
        submission.declaration, submission.pin = result, result.get_pin(submission.pin.clinic)
        submission.is_fsynced = submission.is_new = False
        submission.retry_candidates = submission.holder_names = ()
        self._start_upload(submission, submission.candidates)

    def _release_replaced_copies(self, submission: Submission) -> None:
        self._effects += map(Release, submission.replaced_pins)
        submission.replaced_pins.clear()

    def _redirect_upload(self, submission: Submission, candidates: Sequence[Peer]) -> None:
        """Restart an upload that would wait for a timeout at a holder that is no longer a candidate."""
        if submission.stage == Stage.MASKING:
            submission.candidates = candidates or submission.candidates
        if submission.stage not in (Stage.UPLOADING, Stage.WAITING):
            return
        if self._lacks_two_shares(submission, candidates):
            self._start_upload(submission, candidates)
        elif candidates := self._list_key_holders(submission, candidates):
            is_kept = [peer in candidates for peer in submission.candidates[:ROOT_COUNT]]
            if submission.holder_keys and any(self._domains.values()) and not all(is_kept):
                # Any two shares may not do. A first holder that has the bytes sends them to the substitute.
                first = submission.candidates[0]
                self._start_upload(submission, sorted(candidates, key=lambda peer: peer != first))
            elif submission.stage == Stage.UPLOADING and submission.is_small:
                submission.retry_candidates = candidates
                if not (any(is_kept[1:]) and is_kept[0]):
                    submission.due_at += self._now - submission.started_at
                    submission.candidates, submission.started_at = candidates, self._now
                    self._effects.append(Upload(submission))

    def _handle_fsync(self, submission: Submission, error: RefusalError | None) -> None:
        if submission.outcome is not None:
            self._effects += [] if error else [Release(submission.pin)]
            return
        if error:
            self._resolve_submission(submission, error)
            return
        submission.is_fsynced = True
        # A round's declarations share a frame, which leaves with the last of them.
        is_last = not self.untrained_experts and all(
            other.is_fsynced for other in self._list_round_submissions()
        )
        self._send_declaration(submission, is_urgent=is_last or submission.round_number is None)

    def _handle_upload(self, submission: Submission, holder_count: int) -> None:
        submission.stage = Stage.WAITING
        if holder_count >= 2:
            self._upload_timeout.record_duration(self._now - submission.started_at)
            submission.failed_attempt_count = 0
            # A large fleet's repeated declarations would add to the backlog that delays their receipts.
            timeout_s = self._answer_delay_s + MAX_RECEIPT_DELAY_S
            stored = [peer for peer in submission.candidates if peer.name in submission.holder_names]
            if self._lacks_two_shares(submission, stored):
                # A substitute has answered. Unless the other forward succeeds, no receipt can follow.
                timeout_s = min(timeout_s, self._upload_timeout.compute_timeout_s(), POLL_S)
            submission.due_at = self._now + (POLL_S if submission.declaration.is_external else timeout_s)
            return
        submission.failed_attempt_count += 1
        exponent = min(submission.failed_attempt_count - 3, _MAX_BACKOFF_EXPONENT)
        submission.due_at = self._now + POLL_S * 2.0**exponent
        if submission.failed_attempt_count == _BLOCKED_ATTEMPT_COUNT:
            self._withdraw_from_round(submission)

    def _restart_attempts(self, submission: Submission) -> None:
        """Reset the back-off, because a new round or request may find the holders reachable again."""
        if submission.failed_attempt_count and submission.stage == Stage.WAITING:
            self._request_holders(submission)
        submission.failed_attempt_count = 0

    def _retry_submission(self, submission: Submission) -> None:
        """A clinic that is cut off from its peers for hours must not use up the coordinator's allowance."""
        if submission.stage == Stage.UPLOADING:
            first = submission.candidates[:1]
            candidates = submission.retry_candidates or submission.candidates
            submission.candidates, submission.due_at = sorted(candidates, key=first.__contains__), math.inf
            self._effects.append(Upload(submission))
        elif submission.is_blocked and submission.failed_attempt_count % _ATTEMPTS_PER_QUERY:
            self._start_upload(submission, submission.candidates)
        else:
            self._request_holders(submission)

    def _request_holders(self, submission: Submission) -> None:
        submission.stage, submission.due_at = Stage.REQUESTING_HOLDERS, math.inf
        self._send_declaration(submission, is_urgent=True)

    def _resolve_submission(self, submission: Submission, outcome: Receipt | RefusalError) -> None:
        submission.outcome = outcome
        self.submissions.remove(submission)
        self._leave_history_queue(submission)
        is_original = isinstance(outcome, Receipt) and outcome.original_id is None
        if is_original:
            self._saved_bases[submission.pin.expert] = submission.pin.base_version
            if submission.round_number == self._round_number:
                self._round_saves.add(submission.pin.expert)
                if submission.pin.expert in self._resumed_experts:
                    # The save may precede the repeated Intent, and its receipt follow the assignment.
                    self._withdraw_from_round(submission)
        else:
            self._withdraw_from_round(submission)
            self._effects += [Release(submission.pin)] if submission.is_fsynced else []
        self._effects.append(Finish(submission))

    def _withdraw_from_round(self, submission: Submission) -> None:
        if submission.round_number is not None:
            self._effects.append(Send(Withdraw(submission.round_number, submission.pin.expert)))

    def _send_declaration(
        self, submission: Submission, *, is_urgent: bool, needs_record: bool = False
    ) -> None:
        number = 0
        if submission.declaration.is_external:
            number = self._declaration_count = self._declaration_count + 1
        if needs_record:
            submission.recording_numbers.add(number)
        message = Declare(
            submission.declaration,
            submission.is_fsynced,
            submission.stage == Stage.REQUESTING_HOLDERS,
            submission.overridden_sequence,
            submission.round_number,
            number,
            needs_record,
            tuple(map(get_key_hint, submission.holder_keys or ())) if any(self._domains.values()) else (),
        )
        # Early declarations let the largest cohorts seal while their members still train other experts.
        self._effects.append(Send(message, 0.0 if is_urgent else POLL_S / 2))


def _count_shares(submission: Submission, keys: Sequence[bytes]) -> int:
    """Return how many distinct shares of its blob the owners of `keys` can decrypt."""
    return len({index % SHARE_COUNT for index, key in enumerate(submission.holder_keys or ()) if key in keys})
