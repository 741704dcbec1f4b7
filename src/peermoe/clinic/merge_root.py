"""Executes plans. Three peers do so independently, and a result commits only if two agree."""

import asyncio
import contextlib
import logging
from collections.abc import Iterator

from peermoe.blobs.codec import Buffer
from peermoe.blobs.download import Transfer, create_transfer, list_sources
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.plan import UNAVAILABLE_CODE, MergePlan, compute_plan_hash
from peermoe.blobs.reducer import Reducer
from peermoe.blobs.step_feed import StepFeed, compute_topic
from peermoe.blobs.store import Entry
from peermoe.blobs.update_codec import UpdateSum
from peermoe.blobs.weights_digest import InitialTensors
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.holder import Holder
from peermoe.clinic.job_errors import convert_job_errors
from peermoe.errors import RefusalError
from peermoe.migrations.remainders import ReleasedSum
from peermoe.protocol.control import Held, Merged, MergeFailed, MergeResult
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import discard_futures

logger = logging.getLogger(__name__)

# A merge needs about 40 times a contribution's size. With two at once, one computes while the other waits.
_MAX_CONCURRENT_CONTRIBUTION_BYTES, _MIN_SLOT_COUNT = 1 << 20, 2

_Initial = asyncio.Future[InitialTensors | None] | None


class MergeRoot:
    def __init__(self, context: ClinicContext, reducer: Reducer, holder: Holder, step_feed: StepFeed) -> None:
        self._context = context
        self._reducer = reducer
        self._holder = holder
        self._step_feed = step_feed
        self._merge_slots = asyncio.Semaphore(
            max(_MIN_SLOT_COUNT, _MAX_CONCURRENT_CONTRIBUTION_BYTES // context.codec.typical_size)
        )
        self._is_preparing = False
        self._plan_hashes: set[bytes] = set()
        # lineage -> the hash of its newest merge plan
        self._newest_hashes: dict[int, bytes] = {}

    async def run_plan(self, plan: MergePlan, step_key: bytes) -> None:
        link, plan_hash = self._context.link, compute_plan_hash(plan)
        self._newest_hashes[plan.lineage] = plan_hash
        if plan_hash in self._plan_hashes:
            return
        self._plan_hashes.add(plan_hash)
        try:
            async with self._merge_slots:
                if self._newest_hashes[plan.lineage] != plan_hash:
                    raise RefusalError("superseded", "a later plan has arrived")
                with convert_job_errors(), self._prepare_initial_tensors(plan.expert) as initial:
                    result = await self._execute_plan(plan, step_key, initial)
        except RefusalError as error:
            unavailable = str(error)[:500] if error.code == UNAVAILABLE_CODE else None
            link.send_message(MergeFailed(plan_hash, f"{error.code}: {error}"[:500], unavailable))
        else:
            link.send_message(Merged(plan_hash, result), 0.0)
            link.reach_point_after_send("root.after_report")
        finally:
            self._plan_hashes.remove(plan_hash)

    @contextlib.contextmanager
    def _prepare_initial_tensors(self, expert: int) -> Iterator[_Initial]:
        """Use the wait for the seal's commit. One merge at a time does, which bounds the memory."""
        if self._is_preparing:
            yield None
            return
        context, self._is_preparing = self._context, True
        future = asyncio.ensure_future(
            self._reducer.worker.run_sized(
                context.layout.expert.file_size, context.packages.create_initial_tensors, expert
            )
        )
        try:
            yield future
        finally:
            self._is_preparing = False
            discard_futures([future])

    async def _execute_plan(self, plan: MergePlan, step_key: bytes, initial: _Initial) -> MergeResult:
        context, get_time = self._context, asyncio.get_running_loop().time
        started_at, topic = get_time(), compute_topic(step_key, plan.lineage)
        sources = plan.list_sources()
        initial_package = context.packages.find_initial_package(plan.expert, sources[0].digest)
        transfers = [
            context.exchange.start_transfer(
                source.digest,
                source.size,
                list_sources(Sources(holders=source.holders), context.name),
                Priority.MERGE,
            )
            for source in sources[bool(initial_package) :]
        ]
        total = await self._reducer.sum_node(plan.root, topic)
        if plan.released_terms:
            await self._add_released_terms(plan, total)
        inputs: list[Buffer] = [initial_package] if initial_package else []
        inputs += await asyncio.gather(*(transfer.wait_for_data() for transfer in transfers))
        gathered_at = get_time()
        try:
            result, blobs = await self._reducer.worker.run_sized(
                2 * context.layout.expert.file_size,
                self._compute_version,
                plan,
                total,
                inputs,
                await initial if initial else None,
            )
        except ValueError as error:
            raise RefusalError("invalid_sum", str(error)) from error
        computed_at = get_time()
        entries = [Entry(plan.create_pin(blob.digest), blob.data) for blob in blobs]
        self._step_feed.publish_step(topic, entries[1].pin, blobs[1])
        reach_crash_point("root.before_fsync")
        await self._holder.hold_blobs(entries)
        reach_crash_point("root.after_fsync")
        for blob in blobs[:2]:
            context.exchange.cache_transfer(blob)
        self._holder.report_blobs([Held(entry.pin, size=len(entry.data)) for entry in entries])
        logger.info(
            "merge of %d contributions to expert %d: %.3f s to fetch, %.3f s to compute, %.3f s to store",
            *(len(plan.root.list_terms()), plan.expert),
            *(gathered_at - started_at, computed_at - gathered_at, get_time() - computed_at),
        )
        return result

    async def _add_released_terms(self, plan: MergePlan, total: UpdateSum) -> None:
        released_sum = ReleasedSum(self._context.packages, plan.expert)
        for released in plan.released_terms:
            blob = await self._reducer.fetch_term(released.term)
            await self._reducer.run_pass(2, released_sum.add_term, released, blob)
        await self._reducer.run_pass(1, released_sum.add_result, total)

    def _compute_version(
        self, plan: MergePlan, total: UpdateSum, inputs: list[Buffer], initial: InitialTensors | None
    ) -> tuple[MergeResult, list[Transfer]]:
        """The blobs are the package, the step, and under a lossy encoding its remainder."""
        parent, *added = inputs
        packages = self._context.packages
        version = packages.advance_version(
            plan.expert, parent, total, added, plan.folds, initial, needs_weights=False
        )
        has_package = version.package is not version.weights
        package = create_transfer(version.package, Priority.MERGE, None if has_package else version.digest)
        step = create_transfer(version.step, Priority.MERGE)
        remainder = create_transfer(version.remainder, Priority.MERGE) if version.remainder else None
        result = MergeResult(
            version.digest,
            step.digest,
            remainder.digest if remainder else None,
            step.size,
            remainder.size if remainder else 0,
            package.digest if has_package else None,
            package.size if has_package else 0,
        )
        return result, [package, step, *filter(None, [remainder])]
