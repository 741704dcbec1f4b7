"""Stores the shared parts' head, so that a restart does not spend the byte allowance on loading it again."""

import contextlib
from pathlib import Path

from peermoe.blobs.download import Transfer, create_transfer
from peermoe.blobs.messages import Priority
from peermoe.environment import Environment
from peermoe.runtime.tasks import TaskOwner

_FILE_NAME = "head.v1"


class SharedWeightsCache:
    """The file is identified by the digest of its content, so a damaged one is never used."""

    def __init__(self, state_directory: Path, environment: Environment, tasks: TaskOwner) -> None:
        self.weights: Transfer | None = None
        self._directory = environment.open_cache(state_directory / "shared")
        self._worker = environment.create_worker("shared-cache")
        self._tasks = tasks
        self._is_writing = False
        with contextlib.suppress(OSError):
            self.weights = create_transfer(self._directory.read_file(_FILE_NAME), Priority.MERGE)

    def find_weights(self, digest: str) -> Transfer | None:
        return self.weights if self.weights and self.weights.digest == digest else None

    def store_weights(self, weights: Transfer) -> None:
        self.weights = weights
        if not self._is_writing:
            self._is_writing = True
            self._tasks.start_task(self._write_weights())

    async def _write_weights(self) -> None:
        """No round waits for the disk, and a slow one queues no versions."""
        written = None
        while self.weights and self.weights is not written:
            written = self.weights
            with contextlib.suppress(OSError):
                await self._worker.run_function(self._directory.write_file, _FILE_NAME, written.data)
        self._is_writing = False
