"""Decides whether this machine's `checkpoint_days` may lower the number of checkpoints."""

import contextlib
from pathlib import Path

from peermoe.environment import Environment
from peermoe.runtime.tasks import TaskOwner

_FILE_NAME = "authority.v1"
_AUTHORITATIVE = b"1"


class CheckpointSetting:
    """A standby's setting may be outdated, and nothing in its configuration identifies it as a standby.

    The setting is authoritative once an epoch has started on this machine with no more checkpoints than it
    allows, and until the machine follows another coordinator. A lower value is then the operator's change.
    """

    def __init__(self, state_directory: Path, environment: Environment, tasks: TaskOwner) -> None:
        self.is_authoritative = False
        self._directory = environment.open_cache(state_directory / "checkpoint_setting")
        self._worker = environment.create_worker("checkpoint-setting")
        self._tasks = tasks
        with contextlib.suppress(OSError):
            self.is_authoritative = bytes(self._directory.read_file(_FILE_NAME)) == _AUTHORITATIVE

    def set_authoritative(self, is_authoritative: bool) -> None:
        if is_authoritative != self.is_authoritative:
            self.is_authoritative = is_authoritative
            self._tasks.start_task(self._write_file(_AUTHORITATIVE if is_authoritative else b"0"))

    async def _write_file(self, content: bytes) -> None:
        with contextlib.suppress(OSError):
            await self._worker.run_function(self._directory.write_file, _FILE_NAME, content)
