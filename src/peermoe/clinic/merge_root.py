"""Executes merge plans. Several peers do so independently, and a result commits only if two agree."""

import asyncio

from peermoe.blobs.download import Transfer, list_sources
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.plan import MergePlan, compute_plan_hash
from peermoe.blobs.reducer import UNAVAILABLE_CODE, Reducer, check_coverage
from peermoe.blobs.step import apply_steps, encode_step
from peermoe.blobs.store import Entry, Pin, compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.holder import Holder
from peermoe.errors import RefusalError
from peermoe.protocol.control import Held, Merge, Merged, MergeFailed, MergeResult
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import Signal

# A merge needs about five times the expert's size. With two at once, one computes while the other waits.
_MAX_CONCURRENT_EXPERT_BYTES, _MIN_SLOT_COUNT = 40 << 20, 2


class MergeRoot:
    def __init__(self, context: ClinicContext, reducer: Reducer, holder: Holder) -> None:
        self._context = context
        self._reducer = reducer
        self._holder = holder
        self._free_slot_count = max(
            _MIN_SLOT_COUNT, _MAX_CONCURRENT_EXPERT_BYTES // context.layout.expert.file_size
        )
        # In order of arrival.
        self._waiting: list[Merge] = []
        self._changed = Signal()

    async def run_merge(self, message: Merge) -> None:
        """Wait for a slot, for which a spare merge yields to those that a commit is waiting for."""

        def is_next() -> bool:
            return self._free_slot_count > 0 and min(self._waiting, key=lambda item: item.is_spare) is message

        self._waiting.append(message)
        await self._changed.wait_until(is_next)
        self._waiting = [item for item in self._waiting if item is not message]
        self._free_slot_count -= 1
        self._changed.notify_waiters()
        try:
            await self._execute_plan(message.plan)
        finally:
            self._free_slot_count += 1
            self._changed.notify_waiters()

    async def _execute_plan(self, plan: MergePlan) -> None:
        context, plan_hash = self._context, compute_plan_hash(plan)
        try:
            results = await self._compute_version(plan)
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

    async def _compute_version(self, plan: MergePlan) -> list[Transfer]:
        """Return the new weights, the step, and under a lossy encoding its remainder."""
        context, codec = self._context, self._context.codec
        sources = list_sources(Sources(holders=plan.parent_holders), context.name)
        sizes = {plan.parent_digest: codec.layout.file_size}
        if plan.remainder_digest:
            sizes[plan.remainder_digest] = plan.remainder_size
        transfers = [
            context.exchange.start_transfer(digest, size, sources, Priority.MERGE)
            for digest, size in sizes.items()
        ]
        total, contribution_ids = await self._reducer.sum_node(plan.root)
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
