import asyncio
import threading

from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, BoundsRecorder, read_bounds
from peermoe.storage.cache import CacheDirectory


def create_recorder(state_directory, tasks):
    """Its clinic serves version 3 of every expert."""
    directory = CacheDirectory(state_directory / BOUNDS_DIRECTORY_NAME)
    return BoundsRecorder(directory, tasks, Worker("bounds"), lambda _: 3, lambda _: None)


async def test_heads_are_recorded_before_they_are_served_and_unserved_ones_are_dropped_at_exit(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("peermoe.storage.cached_record._WRITE_TIMEOUT_S", 60)
    tasks, stored = TaskOwner(), asyncio.Queue()
    create_recorder(tmp_path, tasks).record_heads({0: 5}, lambda: stored.put_nowait(read_bounds(tmp_path)))
    assert (await stored.get()).describe_regression({0: 3}, None) == "expert 0 is at version 3, below 5"
    await tasks.cancel_tasks()
    assert read_bounds(tmp_path).max_versions == {0: 3}


async def test_hung_write_does_not_keep_a_version_from_being_served(tmp_path, monkeypatch):
    tasks, has_ended = TaskOwner(), threading.Event()
    monkeypatch.setattr(CacheDirectory, "write_file", lambda *_: has_ended.wait())
    recorder = create_recorder(tmp_path, tasks)
    try:
        await asyncio.wait_for(recorder.record_approval(7).wait(), 30)
        assert recorder.record_approval(8).is_set()
    finally:
        has_ended.set()
        await tasks.cancel_tasks()
