"""Bounds the connections that have not proved who they are."""

import asyncio
import contextlib
import resource
from collections.abc import Iterator
from typing import Any


class ConnectionLimit:
    """At the limit, the host with the most connections loses its oldest, so idle ones never block another."""

    def __init__(self, max_count: int) -> None:
        # A node has up to three limits, and a connection can hold two descriptors.
        self._free_count = min(max_count, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 8)
        self._tasks_by_host: dict[str, dict[asyncio.Task[Any], None]] = {}

    @contextlib.contextmanager
    def track_connection(self, host: str) -> Iterator[None]:
        """The current task serves a connection from `host`. It gets ConnectionAbortedError if evicted."""
        task = asyncio.current_task()
        assert task
        if not self._free_count:
            busiest_host, tasks = max(self._tasks_by_host.items(), key=lambda item: len(item[1]))
            (oldest := next(iter(tasks))).cancel()
            self._remove_task(busiest_host, oldest)
        self._tasks_by_host.setdefault(host, {})[task] = None
        self._free_count -= 1
        try:
            yield
        except asyncio.CancelledError:
            if task in self._tasks_by_host.get(host, {}) or task.uncancel():
                raise
            raise ConnectionAbortedError(f"evicted an unauthenticated connection of {host}") from None
        finally:
            self._remove_task(host, task)

    def _remove_task(self, host: str, task: asyncio.Task[Any]) -> None:
        if task in (tasks := self._tasks_by_host.get(host, {})):
            del tasks[task]
            self._free_count += 1
            if not tasks:
                del self._tasks_by_host[host]
