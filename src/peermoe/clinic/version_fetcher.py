"""Obtains a committed version's weights by the cheapest route: local copy, steps, or a full download."""

import contextlib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from peermoe.blobs.download import MAX_CHUNK_BYTES
from peermoe.blobs.messages import Priority
from peermoe.blobs.step import apply_steps
from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.errors import RefusalError
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import MAX_STEP_COUNT, Head
from peermoe.runtime.crash_points import reach_crash_point

Weights = bytes | memoryview

# Partial downloads survive a failure of all sources for this long.
_RETRY_S = 2.0


class VersionFetcher:
    def __init__(self, context: ClinicContext, directory: Path) -> None:
        self.refresh_bytes = 0
        file_size = context.layout.expert.file_size
        # Weights that fit in one chunk take one request, which beats several smaller ones.
        self.max_step_count = min(
            MAX_STEP_COUNT if file_size > MAX_CHUNK_BYTES else 1, file_size // context.codec.typical_size
        )
        self._context = context
        self._directory = directory / "checkpoints"
        self._checkpoint_digests: dict[int, str] = {}
        # expert -> digest of a recent head -> (its parent's digest, its step's digest and size)
        self._steps: dict[int, dict[str, tuple[str, tuple[str, int]]]] = defaultdict(dict)
        self._downloads: dict[int, tuple[str, int]] = {}

    def remember_steps(self, head: Head) -> None:
        steps = self._steps[head.expert]
        for digest, parent_digest, step_digest, step_size in (
            *head.missed_steps,
            (head.digest, head.parent_digest, head.step_digest, head.step_size),
        ):
            if parent_digest and step_digest and parent_digest != digest:
                steps[digest] = parent_digest, (step_digest, step_size or self._context.codec.typical_size)
        while len(steps) > MAX_STEP_COUNT:
            del steps[next(iter(steps))]

    def raise_priority(self, expert: int, priority: int) -> None:
        if expert in self._downloads:
            self._context.exchange.raise_priority(*self._downloads[expert], priority)

    async def fetch_weights(
        self, head: Head, current: tuple[str, Weights] | None, get_priority: Callable[[], int]
    ) -> Weights:
        """Return the head's weights, given the `current` digest and weights. Raises RefusalError."""
        context, layout = self._context, self._context.layout.get_layout(head.expert)
        current = current or await context.worker.run_sized(
            layout.file_size, self._read_checkpoint, head.expert
        )
        initial_digest = context.genesis.initial_digests[head.expert]
        if current is None and self._list_steps(head, initial_digest):
            initial = await context.exchange.read_local(initial_digest)
            current = (initial_digest, initial) if initial else None
        if current and current[0] == head.digest:
            return current[1]
        if (
            current
            and head.digest not in context.store.sizes
            and (steps := self._list_steps(head, current[0]))
        ):
            # A step may be gone while the full weights are still held.
            with contextlib.suppress(RefusalError):
                return await self._apply_steps(head, current[1], steps, get_priority)
        return await self._download_blob(head, head.digest, layout.file_size, get_priority())

    def write_checkpoint(self, expert: int, digest: str, weights: Weights) -> None:
        """Spare a restart the download. It is only a cache, verified when read, so it is not fsynced."""
        if self._checkpoint_digests.get(expert) != digest:
            self._directory.mkdir(exist_ok=True)
            self._get_checkpoint_path(expert).write_bytes(weights)
            self._checkpoint_digests[expert] = digest

    async def _apply_steps(
        self, head: Head, weights: Weights, steps: list[tuple[str, int]], get_priority: Callable[[], int]
    ) -> Weights:
        context, layout = self._context, self._context.layout.expert
        for step_digest, step_size in steps:
            step = await self._download_blob(head, step_digest, step_size, get_priority())
            reach_crash_point("receiver.before_apply")
            # A malformed step fails the digest check below.
            with contextlib.suppress(ValueError):
                weights = await context.worker.run_sized(
                    layout.file_size, apply_steps, context.codec, weights, [step]
                )
        digest = await context.worker.run_sized(layout.file_size // 4, compute_digest, weights)
        if digest != head.digest:
            message = (
                f"the step to version {head.version} of expert {head.expert} gave {digest}, not {head.digest}"
            )
            context.link.report_problem("step_rejected", message)
            raise RefusalError("step_rejected", message)
        reach_crash_point("receiver.after_apply")
        return weights

    def _get_checkpoint_path(self, expert: int) -> Path:
        return self._directory / f"{'shared' if expert == SHARED else expert}.safetensors"

    def _read_checkpoint(self, expert: int) -> tuple[str, bytes] | None:
        try:
            weights = self._get_checkpoint_path(expert).read_bytes()
        except OSError:
            return None
        return compute_digest(weights), weights

    def _list_steps(self, head: Head, from_digest: str) -> list[tuple[str, int]] | None:
        """Return the steps from `from_digest` to the head, unless the full weights are cheaper to get."""
        steps: list[tuple[str, int]] = []
        digest = head.digest
        while len(steps) < self.max_step_count and digest in self._steps[head.expert]:
            digest, step = self._steps[head.expert][digest]
            steps.append(step)
            if digest == from_digest:
                return steps[::-1]
        return None

    async def _download_blob(self, head: Head, digest: str, size: int, priority: int) -> memoryview:
        self._downloads[head.expert] = digest, size
        try:
            data = await self._context.exchange.fetch_blob(digest, size, head.sources, priority, _RETRY_S)
        finally:
            self._downloads.pop(head.expert, None)
        if priority == Priority.REFRESH and digest != self._context.genesis.initial_digests[head.expert]:
            self.refresh_bytes += size
        return data
