"""Drives this clinic's contributions until each is saved or refused."""

import asyncio
import contextlib
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from peermoe.blobs.download import Transfer
from peermoe.blobs.exchange import Offer
from peermoe.blobs.messages import Priority
from peermoe.blobs.store import Entry, Pin
from peermoe.blobs.upload import MAX_INLINE_BYTES, place_blobs
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.holder import Holder
from peermoe.errors import RefusalError
from peermoe.protocol.control import (
    MAX_RECEIPT_DELAY_S,
    Declaration,
    Declare,
    Holders,
    Receipt,
    Refusal,
    Withdraw,
)
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import Signal
from peermoe.transport.endpoint import Peer

# One upload has the link; the next is ready to use it while the first is fsynced or hedged.
_CONCURRENT_UPLOADS = 2
_MAX_SUBMISSIONS = 256
_RECEIPT_TIMEOUT_S = 1.0
_MIN_RETRY_S, _MAX_RETRY_S = 0.25, 8.0
# After this many passes over the candidates without two holders, the round stops waiting.
_BLOCKED_ATTEMPTS = 2
# The declaration is needed only when the upload ends, so it can wait for others to share its frame.
_DECLARE_DELAY_S = 0.02


@dataclass(eq=False)
class Submission:
    declaration: Declaration
    offer: Offer
    # The round that awaits it, if the trainer made it.
    round_number: int | None = None
    outcome: Receipt | RefusalError | None = None
    is_fsynced: bool = False
    is_asking: bool = False
    # Whether the coordinator has said that the identity is unused, so that a receipt is news.
    is_new: bool = False
    failed_attempts: int = 0
    # The API requests that wait for the outcome.
    open_request_count: int = 0
    overridden_sequence: int = 0
    candidates: Sequence[Peer] = ()
    changed: Signal = field(default_factory=Signal)
    task: asyncio.Task[None] | None = None

    @property
    def is_blocked(self) -> bool:
        return self.failed_attempts >= _BLOCKED_ATTEMPTS

    def restart_attempts(self) -> None:
        self.failed_attempts = 0
        self.changed.notify_waiters()


class Author:
    def __init__(self, context: ClinicContext, holder: Holder) -> None:
        self.submissions: list[Submission] = []
        self._context = context
        self._holder = holder
        self._blocked_query_at = -math.inf
        self._upload_slots = asyncio.Semaphore(_CONCURRENT_UPLOADS)

    async def resume_submissions(self) -> None:
        """Resubmit the copies that a restart left, byte for byte, rather than train a conflicting one."""
        for pin, metadata in list(self._context.store.pins.items()):
            if pin.clinic == self._context.name and (data := await self._context.store.read_blob(pin.digest)):
                declaration = msgspec.msgpack.decode(metadata, type=Declaration)
                self._start_submission(declaration, data, Priority.BACKLOG).is_fsynced = True

    def submit_contribution(
        self,
        declaration: Declaration,
        data: memoryview,
        priority: int,
        round_number: int | None = None,
        candidates: Sequence[Peer] = (),
    ) -> Submission:
        """Without `candidates`, the coordinator checks the identity and the base before any upload."""
        for submission in self.submissions:
            if (
                msgspec.structs.replace(declaration, example_count=submission.declaration.example_count)
                == submission.declaration
            ):
                return submission
        if len(self.submissions) >= _MAX_SUBMISSIONS:
            raise RefusalError(
                "peers_unreachable", f"{_MAX_SUBMISSIONS} contributions are already waiting to be saved"
            )
        submission = self._start_submission(declaration, data, priority)
        submission.round_number, submission.candidates = round_number, candidates
        return submission

    def start_round(self, round_number: int) -> None:
        """Earlier rounds' uploads go on behind this round's, and enter whichever merge comes next."""
        for submission in self.submissions:
            if submission.round_number not in (None, round_number):
                submission.offer.priority = Priority.BACKLOG
            if submission.is_blocked:
                submission.restart_attempts()
        self._upload_slots = asyncio.Semaphore(_CONCURRENT_UPLOADS)

    def adopt_submission(self, expert: int, base_version: int, round_number: int, priority: int) -> bool:
        """Let a waiting contribution with this identity stand for the round. Return whether there is one."""
        for submission in self.submissions:
            if (submission.declaration.expert, submission.declaration.base_version) == (expert, base_version):
                submission.round_number, submission.offer.priority = round_number, priority
                submission.restart_attempts()
                return True
        return False

    def repeat_declarations(self) -> None:
        for submission in self.submissions:
            if submission.is_fsynced or submission.is_asking:
                self._send_declaration(submission)

    def handle_answer(self, message: Holders | Receipt | Refusal) -> None:
        for submission in list(self.submissions):
            if isinstance(message, Receipt):
                if message.pin == self._get_pin(submission):
                    reach_crash_point("author.after_receipt")
                    self._settle_submission(submission, message)
            elif message.declaration != submission.declaration:
                continue
            elif isinstance(message, Refusal) and message.sequence and submission.open_request_count:
                submission.overridden_sequence = message.sequence
                self._send_declaration(submission)
            elif isinstance(message, Refusal) and 0 < message.sequence <= submission.overridden_sequence:
                continue
            elif isinstance(message, Refusal) and message.code != "catching_up":
                self._settle_submission(submission, RefusalError(message.code, message.message))
            else:
                submission.is_new |= isinstance(message, Holders)
                submission.candidates = message.candidates if isinstance(message, Holders) else ()
                submission.is_asking = False
                submission.changed.notify_waiters()

    def _get_pin(self, submission: Submission) -> Pin:
        return submission.declaration.get_pin(self._context.name)

    def _start_submission(
        self, declaration: Declaration, data: bytes | memoryview, priority: int
    ) -> Submission:
        submission = Submission(
            declaration, Offer(Transfer(declaration.digest, len(data), priority, data), priority)
        )
        self.submissions.append(submission)
        submission.task = self._context.tasks.start_task(
            self._save_contribution(submission, self._upload_slots)
        )
        return submission

    def _settle_submission(self, submission: Submission, outcome: Receipt | RefusalError) -> None:
        if submission.outcome is not None:
            return
        submission.outcome = outcome
        self.submissions.remove(submission)
        submission.changed.notify_waiters()
        if submission.task:
            submission.task.cancel()
            # The task's traceback refers back to the submission, whose blob would await a full collection.
            submission.task = None
        if isinstance(outcome, RefusalError):
            self._withdraw_from_round(submission)
        if submission.is_fsynced and (isinstance(outcome, RefusalError) or outcome.original_id):
            self._context.store.release_pins([self._get_pin(submission)])

    def _withdraw_from_round(self, submission: Submission) -> None:
        if submission.round_number is not None:
            self._context.link.send_message(Withdraw(submission.round_number, submission.declaration.expert))

    def _send_declaration(self, submission: Submission) -> None:
        message = Declare(
            submission.declaration,
            submission.is_fsynced,
            submission.is_asking,
            submission.overridden_sequence,
        )
        self._context.link.send_message(message, 0.0 if submission.is_asking else _DECLARE_DELAY_S)

    async def _ask_for_holders(self, submission: Submission) -> None:
        submission.is_asking = True
        self._send_declaration(submission)
        await submission.changed.wait_until(lambda: not submission.is_asking)

    async def _fsync_and_declare(self, submission: Submission) -> None:
        entry = Entry(
            self._get_pin(submission),
            submission.offer.transfer.data,
            msgspec.msgpack.encode(submission.declaration),
        )
        reach_crash_point("author.before_fsync")
        try:
            await self._holder.hold_blobs([entry])
        except RefusalError as error:
            self._settle_submission(submission, error)
            return
        reach_crash_point("author.after_fsync")
        submission.is_fsynced = True
        self._send_declaration(submission)

    async def _save_contribution(self, submission: Submission, upload_slots: asyncio.Semaphore) -> None:
        """Runs until `_settle_submission` cancels it."""
        while not (submission.candidates or submission.is_new):
            await self._ask_for_holders(submission)
            if not submission.is_new:
                await asyncio.sleep(_RECEIPT_TIMEOUT_S)
        if not submission.is_fsynced:
            self._context.tasks.start_task(self._fsync_and_declare(submission))
        offers = {self._get_pin(submission): submission.offer}
        is_queued = submission.round_number is not None and submission.offer.transfer.size > MAX_INLINE_BYTES
        while True:
            async with upload_slots if is_queued else contextlib.nullcontext():
                holders = await place_blobs(self._context.exchange, offers, submission.candidates, 2)
            if len(holders) >= 2:
                reach_crash_point("author.after_upload")
                await asyncio.sleep(
                    _RECEIPT_TIMEOUT_S + MAX_RECEIPT_DELAY_S * (not submission.declaration.is_external)
                )
            else:
                submission.failed_attempts += 1
                submission.changed.notify_waiters()
                if submission.failed_attempts == _BLOCKED_ATTEMPTS:
                    self._withdraw_from_round(submission)
                delay_s = min(_MIN_RETRY_S * 2 ** min(submission.failed_attempts - 1, 10), _MAX_RETRY_S)
                await submission.changed.wait_for_change(delay_s)
            if not submission.is_blocked or self._claim_blocked_query():
                await self._ask_for_holders(submission)

    def _claim_blocked_query(self) -> bool:
        """A clinic that is cut off from its peers for hours must not use up the coordinator's allowance."""
        now = asyncio.get_running_loop().time()
        if now - self._blocked_query_at < 2 * self._context.link.dialer.probe_interval_s:
            return False
        self._blocked_query_at = now
        return True
