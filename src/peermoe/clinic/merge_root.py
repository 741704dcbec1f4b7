"""Executes merge plans. Several peers do so independently, and a result commits only if two agree."""

import asyncio
from dataclasses import dataclass

from peermoe.blobs.download import Transfer, list_sources
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.plan import MAX_ROOT_DELAY_S, MergePlan, compute_plan_hash
from peermoe.blobs.reducer import UNAVAILABLE_CODE, Reducer, check_coverage
from peermoe.blobs.step import apply_steps, encode_step
from peermoe.blobs.store import Entry, Pin, compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.holder import Holder
from peermoe.clinic.training import Training
from peermoe.errors import RefusalError
from peermoe.protocol.control import Held, Merge, Merged, MergeFailed, MergeResult, Prepare
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import Signal

# A merge needs about five times the expert's size. With two at once, one computes while the other waits.
_MAX_CONCURRENT_EXPERT_BYTES, _MIN_SLOT_COUNT = 40 << 20, 2
# Up to this size, a merge takes too little CPU time and memory to wait for either.
_MAX_QUICK_EXPERT_BYTES = 256 << 10


@dataclass(eq=False)
class _Job:
    plan: MergePlan
    plan_hash: bytes
    is_spare: bool
    is_superseded: bool = False

    @property
    def is_urgent(self) -> bool:
        """A merge with partial sums starts at once: their transfer is the longest stage, and needs no CPU."""
        return bool(self.plan.root.children or self.plan.root.prepared.children) and not self.is_spare


class MergeRoot:
    """A merge yields the CPU to the trainer, because an update still has to be uploaded and merged."""

    def __init__(self, context: ClinicContext, reducer: Reducer, holder: Holder, training: Training) -> None:
        self._context = context
        self._reducer = reducer
        self._holder = holder
        self._training = training
        self._slot_count = max(
            _MIN_SLOT_COUNT, _MAX_CONCURRENT_EXPERT_BYTES // context.layout.expert.file_size
        )
        # In order of arrival.
        self._waiting: list[_Job] = []
        self._running: list[_Job] = []
        self._changed = Signal()

    async def prepare_sum(self, message: Prepare) -> None:
        self._reducer.prefetch_sums(message.round, message.children)
        if message.terms:
            await self._reducer.running_sums.add_batch(
                message.round,
                message.first_digest,
                message.index,
                message.terms,
                self._training.wait_for_updates,
            )

    async def run_merge(self, message: Merge) -> None:
        """A repeated plan only changes whether the merge is a spare one."""
        job = _Job(message.plan, compute_plan_hash(message.plan), message.is_spare)
        for other in (*self._running, *self._waiting):
            if other.plan_hash == job.plan_hash and not other.is_superseded:
                other.is_spare = job.is_spare
                self._changed.notify_waiters()
                return
            other.is_superseded |= other.plan.lineage == job.plan.lineage
        self._waiting.append(job)
        self._changed.notify_waiters()
        try:
            if self._context.layout.expert.file_size > _MAX_QUICK_EXPERT_BYTES:
                if not job.is_urgent:
                    await self._training.wait_for_updates(MAX_ROOT_DELAY_S)
                await self._changed.wait_until(lambda: job.is_superseded or self._can_start_job(job))
        finally:
            self._waiting.remove(job)
            self._changed.notify_waiters()
        if job.is_superseded:
            self._context.link.send_message(MergeFailed(job.plan_hash, "a later plan has arrived", None))
            return
        self._running.append(job)
        try:
            await self._execute_job(job)
        finally:
            self._running.remove(job)
            self._changed.notify_waiters()

    def _can_start_job(self, job: _Job) -> bool:
        """Spare merges run one at a time, when no other does, and never take another's slot."""
        if min(self._waiting, key=lambda other: (other.is_spare, not other.is_urgent)) is not job:
            return False
        running_count = sum(job.is_spare or not other.is_spare for other in self._running)
        return running_count < (1 if job.is_spare else self._slot_count + job.is_urgent)

    async def _execute_job(self, job: _Job) -> None:
        context, plan, plan_hash = self._context, job.plan, job.plan_hash
        try:
            results = await self._compute_version(
                plan, Priority.SPARE_MERGE if job.is_spare else Priority.MERGE
            )
            entries = [
                Entry(Pin(plan.expert, plan.parent_version, result.digest, lineage=plan.lineage), result.data)
                for result in results
            ]
            reach_crash_point("root.before_fsync")
            await self._holder.hold_blobs(entries)
        except RefusalError as error:
            unavailable = str(error)[:500] if error.code == UNAVAILABLE_CODE else None
            context.link.send_message(MergeFailed(plan_hash, f"{error.code}: {error}"[:500], unavailable))
            return
        reach_crash_point("root.after_fsync")
        weights, step, *remainders = results
        context.exchange.cache_transfer(weights)
        context.exchange.cache_transfer(step)
        for entry in entries:
            context.link.send_message(Held(entry.pin))
        remainder_digest, remainder_size = (
            (remainders[0].digest, remainders[0].size) if remainders else (None, 0)
        )
        result = MergeResult(weights.digest, step.digest, remainder_digest, step.size, remainder_size)
        context.link.send_message(Merged(plan_hash, result), 0.0)
        context.link.reach_point_after_send("root.after_report")

    async def _compute_version(self, plan: MergePlan, priority: int) -> list[Transfer]:
        """Return the new weights, the step, and under a lossy encoding its remainder."""
        context, codec = self._context, self._context.codec
        sources = list_sources(Sources(holders=plan.parent_holders), context.name)
        sizes = {plan.parent_digest: codec.layout.file_size}
        if plan.remainder_digest:
            sizes[plan.remainder_digest] = plan.remainder_size
        transfers = [
            context.exchange.start_transfer(digest, size, sources, priority) for digest, size in sizes.items()
        ]
        total, contribution_ids = await self._reducer.sum_node(plan.root, priority)
        check_coverage(plan.root, contribution_ids)
        parent, *remainders = await asyncio.gather(*(transfer.wait_for_data() for transfer in transfers))

        def build_blobs() -> list[Transfer]:
            step, remainder = encode_step(codec, total, next(iter(remainders), None), plan.parent_version)
            total.matrices.clear()
            blobs = [apply_steps(codec, parent, [step]), step, remainder]
            return [Transfer(compute_digest(blob), len(blob), Priority.MERGE, blob) for blob in blobs if blob]

        try:
            return await context.worker.run_sized(2 * codec.layout.file_size, build_blobs)
        except ValueError as error:
            raise RefusalError("invalid_sum", str(error)) from error
