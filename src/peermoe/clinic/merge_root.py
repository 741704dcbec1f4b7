"""Executes a merge plan. Two peers do so independently, and the result commits only if they agree."""

import asyncio

from peermoe.blobs.download import Transfer, list_sources
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.plan import MergePlan, compute_plan_hash
from peermoe.blobs.reducer import UNAVAILABLE_CODE, Reducer, check_coverage
from peermoe.blobs.step import apply_step, encode_step
from peermoe.blobs.store import Entry, Pin, compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.holder import Holder
from peermoe.errors import RefusalError
from peermoe.model.protocol import Vector
from peermoe.protocol.control import Held, Merged, MergeFailed, MergeResult
from peermoe.runtime.crash_points import reach_crash_point


async def execute_plan(context: ClinicContext, reducer: Reducer, holder: Holder, plan: MergePlan) -> None:
    plan_hash = compute_plan_hash(plan)
    try:
        results = await _compute_version(context, reducer, plan)
        entries = [
            Entry(Pin(plan.expert, plan.parent_version, result.digest, lineage=plan.lineage), result.data)
            for result in results
        ]
        reach_crash_point("root.before_fsync")
        await holder.hold_blobs(entries)
    except RefusalError as error:
        unavailable = str(error)[:500] if error.code == UNAVAILABLE_CODE else None
        context.link.send_message(MergeFailed(plan_hash, f"{error.code}: {error}"[:500], unavailable))
        return
    reach_crash_point("root.after_fsync")
    weights, step, *remainder = results
    context.exchange.cache_transfer(weights)
    context.exchange.cache_transfer(step)
    for entry in entries:
        context.link.send_message(Held(entry.pin))
    result = MergeResult(weights.digest, step.digest, remainder[0].digest if remainder else None)
    context.link.send_message(Merged(plan_hash, result), 0.0)
    context.link.reach_point_after_send("root.after_report")


async def _compute_version(context: ClinicContext, reducer: Reducer, plan: MergePlan) -> list[Transfer]:
    """Return the new weights, the step, and under a lossy encoding its remainder."""
    layout, encoding = context.layout.expert, context.encoding
    sources = list_sources(Sources(holders=plan.parent_holders), context.name)
    sizes = {plan.parent_digest: layout.file_size}
    if plan.remainder_digest:
        sizes[plan.remainder_digest] = encoding.precise.get_size(layout.element_count)
    transfers = [
        context.exchange.start_transfer(digest, size, sources, Priority.MERGE)
        for digest, size in sizes.items()
    ]
    total, contribution_ids = await reducer.sum_node(plan.root, 0, layout.element_count)
    check_coverage(plan.root, contribution_ids)
    parent, *remainder = await asyncio.gather(*(transfer.wait_for_data() for transfer in transfers))

    def build_blobs(total: Vector) -> list[Transfer]:
        step, new_remainder = encode_step(encoding, total, remainder[0] if remainder else None)
        blobs = [apply_step(encoding, layout, parent, step), step, new_remainder]
        return [Transfer(compute_digest(blob), len(blob), Priority.MERGE, blob) for blob in blobs if blob]

    try:
        return await context.worker.run_sized(2 * layout.file_size, build_blobs, total)
    except ValueError as error:
        raise RefusalError("invalid_sum", str(error)) from error
