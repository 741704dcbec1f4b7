"""Lets a holder take uploads at its own rate. See journal/holder-path.md."""

import asyncio
import enum
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Final

# An author's upload waits while the admitted ones exceed both limits.
_MAX_ADMITTED_BYTES: Final = 96 << 20
_MIN_ADMITTED_COUNT: Final = 64
# So many checks run in one iteration of the event loop, which must also answer probes.
_CHECKS_PER_ITERATION: Final = 16
# From this many received uploads that await their check or fsync, authors are told that the holder is busy.
_MIN_BUSY_COUNT: Final = 64
# A commit costs as much as ten small blobs, so it waits this long for each upload that is not ready for it.
_COMMIT_DELAY_S, _MAX_COMMIT_DELAY_S = 0.0005, 0.025


class Stage(enum.IntEnum):
    QUEUED = 0
    RECEIVING = 1
    CHECKING = 2
    COMMITTING = 3
    # Or failed. The blob is in memory until its other copies are stored too.
    STORED = 4


@dataclass(slots=True)
class Upload:
    size: int
    is_from_author: bool
    stage: Stage = Stage.QUEUED
    # None if it was admitted at once.
    admitted: asyncio.Future[None] | None = None


class Admission:
    def __init__(self) -> None:
        self._stage_counts = [0] * len(Stage)
        self._admitted_bytes = 0
        self._queue: deque[Upload] = deque()
        self._check_slots = asyncio.Semaphore(_CHECKS_PER_ITERATION)

    @property
    def is_busy(self) -> bool:
        return sum(self._stage_counts[Stage.CHECKING : Stage.STORED]) >= _MIN_BUSY_COUNT

    @property
    def has_backlog(self) -> bool:
        """Whether many received uploads wait for this holder or for the others."""
        return sum(self._stage_counts[Stage.CHECKING :]) >= _MIN_BUSY_COUNT

    @property
    def commit_delay_s(self) -> float:
        unchecked_count = sum(self._stage_counts[Stage.RECEIVING : Stage.COMMITTING])
        return min(unchecked_count * _COMMIT_DELAY_S, _MAX_COMMIT_DELAY_S)

    def add_upload(self, size: int, is_from_author: bool) -> Upload:
        """A forwarded copy is never queued, because two holders would then wait for each other."""
        upload = Upload(size, is_from_author)
        if is_from_author and (self._queue or self._is_full()):
            upload.admitted = asyncio.get_running_loop().create_future()
            self._queue.append(upload)
        else:
            self._admit_upload(upload)
        return upload

    def set_stage(self, upload: Upload, stage: Stage) -> None:
        self._stage_counts[upload.stage] -= 1
        self._stage_counts[stage] += 1
        upload.stage = stage

    async def wait_for_check_slot(self) -> None:
        """Call before a check on the event loop. The slot is free again in the next iteration."""
        await self._check_slots.acquire()
        asyncio.get_running_loop().call_soon(self._check_slots.release)

    def end_upload(self, upload: Upload, forwards: Sequence[asyncio.Future[Any]]) -> None:
        """Its bytes count until all `forwards` are done, so a slower holder slows the admission."""
        if upload.stage == Stage.QUEUED:
            return
        self.set_stage(upload, Stage.STORED)
        if running := next((forward for forward in forwards if not forward.done()), None):
            running.add_done_callback(lambda _: self.end_upload(upload, forwards))
            return
        self._stage_counts[Stage.STORED] -= 1
        self._admitted_bytes -= upload.size
        while self._queue and not self._is_full():
            if (admitted := (queued := self._queue.popleft()).admitted) and not admitted.cancelled():
                self._admit_upload(queued)
                admitted.set_result(None)

    def _admit_upload(self, upload: Upload) -> None:
        upload.stage = Stage.RECEIVING
        self._stage_counts[Stage.RECEIVING] += 1
        self._admitted_bytes += upload.size

    def _is_full(self) -> bool:
        return self._admitted_bytes >= _MAX_ADMITTED_BYTES and sum(self._stage_counts) >= _MIN_ADMITTED_COUNT
