import asyncio
import threading
from unittest.mock import Mock

import pytest

from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, BoundsRecorder, read_bounds
from peermoe.storage.cache import CacheDirectory


def create_recorder(state_directory, tasks):
    directory = CacheDirectory(state_directory / BOUNDS_DIRECTORY_NAME)
    return BoundsRecorder(directory, tasks, Worker("bounds"))


async def test_versions_are_recorded_before_they_are_served_and_never_lowered(tmp_path, monkeypatch):
    monkeypatch.setattr("peermoe.serving.version_bounds._WRITE_TIMEOUT_S", 60)
    for version in (5, 4):
        await create_recorder(tmp_path, TaskOwner()).record_versions({0: Mock(version=version)})
        assert read_bounds(tmp_path).describe_regression({0: 3}, None) == "expert 0 is at version 3, below 5"


async def test_hung_write_does_not_keep_a_version_from_being_served(tmp_path, monkeypatch):
    tasks, has_ended = TaskOwner(), threading.Event()
    monkeypatch.setattr(CacheDirectory, "write_file", lambda *_: has_ended.wait())
    recorder = create_recorder(tmp_path, tasks)
    try:
        recorder.record_approval(7)
        await asyncio.wait_for(recorder.wait_for_write(), 30)
        recorder.record_approval(8)
        # The coroutine ends without a suspension.
        with pytest.raises(StopIteration):
            recorder.wait_for_write().send(None)
    finally:
        has_ended.set()
        await tasks.cancel_tasks()
