"""A record in a cache directory: a digest, and the MessagePack content that has this digest."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import Final, TypeVar

import msgspec
from blake3 import blake3

from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.storage.cache import CacheDirectory

logger = logging.getLogger(__name__)

T = TypeVar("T")

_DIGEST_LENGTH: Final = 64
# A write that takes longer counts as stalled, and nothing waits for writes until it ends.
_WRITE_TIMEOUT_S: Final = 0.25


def read_record(directory: CacheDirectory, name: str, record_type: type[T]) -> T | None:
    """Return None if the file is missing or damaged."""
    with contextlib.suppress(OSError):
        content = directory.read_file(name)
        if has_valid_digest(content):
            return msgspec.msgpack.decode(content[_DIGEST_LENGTH:], type=record_type)
    return None


def has_valid_digest(content: bytes) -> bool:
    return content[:_DIGEST_LENGTH] == blake3(content[_DIGEST_LENGTH:]).hexdigest().encode()


def encode_record(record: object) -> bytes:
    content = msgspec.msgpack.encode(record)
    return blake3(content).hexdigest().encode() + content


class RecordWriter:
    """Writes the newest record in the background, so that a hung disk stops no caller."""

    def __init__(self, directory: CacheDirectory, name: str, tasks: TaskOwner, worker: Worker) -> None:
        self._directory = directory
        self._name = name
        self._tasks = tasks
        self._worker = worker
        self._create_record: Callable[[], object] | None = None
        self._callbacks: list[Callable[[], object]] = []
        self._is_writing = self._is_stalled = self._has_failed = False

    def request_write(
        self, create_record: Callable[[], object], on_written: Callable[[], object] = lambda: None
    ) -> None:
        """`create_record` runs on the worker. `on_written` is also called if the write fails or stalls."""
        self._create_record = create_record
        if self._is_stalled:
            on_written()
        else:
            self._callbacks.append(on_written)
        if not self._is_writing:
            self._is_writing = True
            self._tasks.start_task(self._write_records())

    def write_record(self, record: object) -> None:
        """A failure deletes the file, because its content is outdated."""
        try:
            self._directory.write_file(self._name, encode_record(record))
            self._has_failed = False
        except OSError as error:
            if not self._has_failed:
                logger.warning("the file %s cannot be written: %s", self._name, error.strerror)
            self._has_failed = True
            self._directory.delete_file(self._name)

    async def _write_records(self) -> None:
        def handle_stall() -> None:
            self._is_stalled = True
            self._run_callbacks(len(self._callbacks))

        def write_created(create_record: Callable[[], object]) -> None:
            self.write_record(create_record())

        while create_record := self._create_record:
            self._create_record, callback_count = None, len(self._callbacks)
            timer = asyncio.get_running_loop().call_later(_WRITE_TIMEOUT_S, handle_stall)
            await self._worker.run_function(write_created, create_record)
            timer.cancel()
            self._is_stalled = False
            self._run_callbacks(callback_count)
        self._is_writing = False

    def _run_callbacks(self, count: int) -> None:
        callbacks, self._callbacks = self._callbacks[:count], self._callbacks[count:]
        for callback in callbacks:
            callback()
