"""Carries out the author core's effects: fsyncs, uploads and declarations."""

import asyncio
import itertools
import logging
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from peermoe.blobs.coordinates import Contribution
from peermoe.blobs.download import Transfer, create_transfer
from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.messages import Priority
from peermoe.blobs.offer import Offer
from peermoe.blobs.plan import MAX_SMALL_CONTRIBUTION_BYTES
from peermoe.blobs.store import Entry
from peermoe.blobs.upload import place_blobs
from peermoe.clinic.context import ClinicContext, report_refusal
from peermoe.clinic.core import author as core
from peermoe.clinic.core.author import Stage, Submission
from peermoe.clinic.holder import Holder
from peermoe.clinic.job_errors import convert_job_errors
from peermoe.clinic.key_shares import encode_own_copy, read_own_copy
from peermoe.errors import RefusalError
from peermoe.ledger.records import Masking
from peermoe.masking.contribution import (
    MaskedBlob,
    MaskedContribution,
    Plaintext,
    create_plaintext,
    get_blob_size,
    mask_contribution,
)
from peermoe.masking.shares import Seeds
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.protocol.control import Declaration, Receipt
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import Signal
from peermoe.transport.connection import Connection

logger = logging.getLogger(__name__)

_MAX_SUBMISSION_COUNT = 256
# Of the API deltas that wait to be saved. Each stays in memory, also after its 503.
_MAX_EXTERNAL_BYTES = 128 << 20
# A request is answered with 503 once neither its upload nor its commit has progressed for this long.
_REQUEST_TIMEOUT_S = 8.0


@dataclass(slots=True)
class _Blob:
    offer: Offer
    seeds: Seeds = field(default_factory=dict)
    # Until its first masking. The offer is empty meanwhile, so nothing can upload it unmasked.
    unmasked: Contribution | None = None
    upload: asyncio.Task[None] | None = None
    fsync: asyncio.Task[None] | None = None


class Author:
    def __init__(self, context: ClinicContext, holder: Holder) -> None:
        self.core = core.AuthorCore()
        self._context = context
        self._holder = holder
        self._blobs: dict[Submission, _Blob] = {}
        self._changed = Signal()
        self._loop = asyncio.get_running_loop()
        self._tick_at = math.inf

    async def resume_submissions(self) -> None:
        """Resubmit the copies that a restart left, byte for byte, rather than train a conflicting one."""
        for pin, metadata in list(self._context.store.pins.items()):
            if pin.clinic == self._context.name and (data := await self._context.store.read_blob(pin.digest)):
                copy = read_own_copy(metadata)
                submission = Submission(copy.declaration, pin, Priority.BACKLOG, is_fsynced=True)
                if copy.declaration.masking:
                    shape = get_masked_shape(self._context.codec, pin.expert)
                    try:
                        submission.holder_keys = MaskedBlob(data, shape).list_holder_keys()
                    except ValueError:
                        # It is for another model. The coordinator releases it once its base has expired.
                        continue
                self._add_submission(submission, _Blob(_create_offer(submission, data), copy.seeds))

    def submit_contribution(
        self, declaration: Declaration, data: memoryview, priority: int, round_number: int | None = None
    ) -> Submission:
        """Return the waiting submission of the same delta on the same base, or else a new one."""
        pin = declaration.get_pin(self._context.name)
        for submission in self.core.submissions:
            if submission.pin == pin and submission.declaration.base_digest == declaration.base_digest:
                return submission
        if len(self._blobs) >= _MAX_SUBMISSION_COUNT or (
            declaration.is_external and self._count_external_bytes() >= _MAX_EXTERNAL_BYTES
        ):
            raise RefusalError(
                "peers_unreachable", f"{len(self._blobs)} contributions are already waiting to be saved"
            )
        context, size = self._context, len(data)
        unmasked = context.codec.read_contribution(data) if context.genesis.is_masked else None
        if unmasked and (unmasked.values.any() or unmasked.buffers.any()):
            # The digest of the unmasked bytes would let the coordinator confirm a guess of them.
            declaration = replace(declaration, digest=context.environment.get_random_bytes(32).hex())
            submission = Submission(
                declaration, declaration.get_pin(context.name), priority, round_number, holder_keys=()
            )
            size = get_blob_size(get_masked_shape(context.codec, declaration.expert))
            blob = _Blob(_create_offer(submission, b""), unmasked=unmasked)
        else:
            # Its public norm reveals a zero delta, which must not count as a batch's third term.
            submission = Submission(declaration, pin, priority, round_number)
            blob = _Blob(_create_offer(submission, data))
        submission.is_small = size <= MAX_SMALL_CONTRIBUTION_BYTES
        self._add_submission(submission, blob)
        return submission

    async def request_save(
        self, declaration: Declaration, data: memoryview, after_refusal: int = 0
    ) -> tuple[Receipt, bool]:
        """Return the receipt, and whether it is a repeat. The submission goes on after a 503.

        The request overrides no recorded refusal but the one at the sequence `after_refusal`.
        """
        waiting = list(self._blobs)
        submission = self.submit_contribution(declaration, data, Priority.UPLOAD)
        offer, served_bytes = self._blobs[submission].offer, -1
        self.handle_event(core.RequestOpened(submission, after_refusal, submission in waiting))
        try:
            while not (submission.outcome or submission.is_blocked) and offer.served_bytes > served_bytes:
                served_bytes = offer.served_bytes
                await self._changed.wait_until(
                    lambda: submission.outcome or submission.is_blocked, _REQUEST_TIMEOUT_S
                )
        finally:
            self.handle_event(core.RequestEnded(submission))
        if isinstance(outcome := submission.outcome, Receipt):
            return outcome, not submission.is_new or submission in waiting or outcome.original_id is not None
        if isinstance(outcome, core.RecordedRefusalError):
            raise core.RecordedRefusalError(str(outcome), outcome.sequence)
        if outcome:
            raise RefusalError(outcome.code, str(outcome))
        is_placing = (
            submission.is_new
            and submission.stage != Stage.REQUESTING_HOLDERS
            and self._context.link.is_welcomed
        )
        if submission.failed_attempt_count or is_placing:
            raise RefusalError(
                "peers_unreachable", "fewer than two peers have stored the contribution; retry later"
            )
        raise RefusalError(
            "coordinator_unreachable", "the coordinator has not confirmed the contribution; retry later"
        )

    def handle_event(self, event: core.Event) -> None:
        context = self._context
        for effect in self.core.step(event, self._loop.time()):
            match effect:
                case core.Send(message, delay_s):
                    context.link.send_message(message, delay_s)
                case core.Mask(submission, holder_keys):
                    blob = self._blobs[submission]
                    if blob.upload:
                        blob.upload.cancel()
                    context.tasks.start_task(self._mask_blob(submission, blob, holder_keys))
                case core.Fsync(submission):
                    blob = self._blobs[submission]
                    blob.fsync = context.tasks.start_task(self._fsync_copy(submission, blob))
                case core.Upload(submission):
                    blob = self._blobs[submission]
                    uploading = self._upload_blob(submission, blob.offer, blob.upload)
                    blob.upload = context.tasks.start_task(uploading)
                case core.Reprioritise(submission):
                    self._blobs[submission].offer.priority = submission.priority
                case core.Finish(submission):
                    context.link.discard_declaration(submission.declaration)
                    upload = self._blobs.pop(submission).upload
                    was_uploading = upload and upload.cancel()
                    if isinstance(submission.outcome, Receipt):
                        # The receipt can overtake the holders' replies.
                        if was_uploading:
                            reach_crash_point("author.after_upload")
                        reach_crash_point("author.after_receipt")
                case core.Release(pin):
                    context.store.release_pins([pin])
        if (due_at := self.core.due_at) < self._tick_at:
            self._tick_at = due_at
            self._loop.call_at(due_at, self._handle_tick, due_at)
        self._changed.notify_waiters()

    def handle_busy_holder(self, connection: Connection) -> None:
        connection.lease.record_backlog()
        for submission, blob in self._blobs.items():
            if blob.offer.requested_holder is connection and submission.due_at < math.inf:
                self.handle_event(core.UploadQueued(submission))

    def _count_external_bytes(self) -> int:
        blobs = self._blobs.items()
        return sum(blob.offer.transfer.size for item, blob in blobs if item.declaration.is_external)

    def _handle_tick(self, due_at: float) -> None:
        if due_at == self._tick_at:
            self._tick_at = math.inf
            self.handle_event(core.Tick(due_at))

    def _add_submission(self, submission: Submission, blob: _Blob) -> None:
        self._blobs[submission] = blob
        self.handle_event(core.Submitted(submission))

    async def _mask_blob(self, submission: Submission, blob: _Blob, holder_keys: dict[str, bytes]) -> None:
        context, previous = self._context, submission.declaration
        shape = get_masked_shape(context.codec, previous.expert)

        def mask_values() -> tuple[MaskedContribution, Masking, Transfer]:
            if source := blob.unmasked:
                plaintext, generation = (
                    create_plaintext(source.values, source.buffers, source.unit),
                    source.generation,
                )
            else:
                assert previous.masking
                vector = MaskedBlob(blob.offer.transfer.data, shape).remove_masks(blob.seeds)
                plaintext, generation = Plaintext(vector, previous.masking.unit), previous.masking.generation
            masked = mask_contribution(
                plaintext, list(holder_keys.values()), context.environment.get_random_bytes, context.key_pair
            )
            masking = Masking(tuple(holder_keys), plaintext.unit, generation)
            return masked, masking, create_transfer(masked.blob, submission.priority)

        if blob.fsync and not blob.fsync.done():
            # Its event concerns the previous masking.
            await asyncio.wait([blob.fsync])
        try:
            with convert_job_errors():
                try:
                    masked, masking, transfer = await context.worker.run_sized(4 * shape.size, mask_values)
                except ValueError as error:
                    raise RefusalError("invalid_delta", str(error)) from error
        except RefusalError as error:
            context.link.report_problem(error.code, f"expert {previous.expert}: {error}")
            self.handle_event(core.Masked(submission, error))
            return
        blob.offer, blob.seeds, blob.unmasked = Offer(transfer, submission.priority), masked.seeds, None
        context.link.discard_declaration(previous)
        declaration = replace(previous, digest=transfer.digest, masking=masking, norm=masked.norm)
        self.handle_event(core.Masked(submission, declaration))

    async def _fsync_copy(self, submission: Submission, blob: _Blob) -> None:
        reach_crash_point("author.before_fsync")
        try:
            with convert_job_errors():
                metadata = encode_own_copy(submission.declaration, blob.seeds)
                self._check_backlog(submission)
                await self._holder.hold_blobs([Entry(submission.pin, blob.offer.transfer.data, metadata)])
        except RefusalError as error:
            self.handle_event(core.Fsynced(submission, error))
        else:
            reach_crash_point("author.after_fsync")
            self.handle_event(core.Fsynced(submission, None))

    def _check_backlog(self, submission: Submission) -> None:
        """Clinics that fill their disk limits with their own unsaved work could not hold each other's."""
        earlier = list(itertools.takewhile(lambda other: other is not submission, self._blobs))
        expert = submission.pin.expert
        if submission.declaration.is_external or all(other.pin.expert != expert for other in earlier):
            return
        backlog_bytes = sum(self._blobs[other].offer.transfer.size for other in earlier)
        if not self._holder.has_space(2 * backlog_bytes):
            message = f"disk_limit_mb has no space for a second unsaved contribution to expert {expert}"
            logger.warning(message)
            raise RefusalError("disk_full", message)

    async def _upload_blob(
        self, submission: Submission, offer: Offer, previous: asyncio.Task[None] | None
    ) -> None:
        # The previous upload aborts the flows on its connection as it ends, which this one may use too.
        if previous and previous.cancel():
            await asyncio.wait([previous])
        offer.priority = submission.priority
        masking = submission.declaration.masking
        shares = {
            name: index % SHARE_COUNT for index, name in enumerate(masking.key_holders if masking else ())
        }
        holders: Sequence[str] = ()
        with report_refusal(self._context.link), convert_job_errors():
            holders = await place_blobs(
                self._context.exchange, {submission.pin: offer}, submission.candidates, 2, shares
            )
        if len(holders) >= 2:
            reach_crash_point("author.after_upload")
        self.handle_event(core.Uploaded(submission, len(holders), holders))


def _create_offer(submission: Submission, data: bytes | memoryview) -> Offer:
    return Offer(Transfer(submission.pin.digest, len(data), submission.priority, data), submission.priority)
