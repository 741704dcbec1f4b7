"""Task ownership and worker threads."""

import asyncio
import logging
import os
import threading
from collections.abc import Callable, Coroutine, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

from peermoe.runtime.timeouts import Countdown

logger = logging.getLogger(__name__)

T = TypeVar("T")
P = ParamSpec("P")

# Below this size, handing work to a thread costs more than the work.
_INLINE_BYTES = 128 << 10


class TaskOwner:
    """Owns a node's tasks. A failed service stops the node; any other failed task is logged."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._children: list[TaskOwner] = []
        self.stopped: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """A caller that awaits the task should expect only the errors that the task returns as values."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._log_failure)
        return task

    def start_service(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._stop_on_failure)

    def create_child(self) -> "TaskOwner":
        """Its tasks can be cancelled separately. They end with this owner's, and a failure stops both."""
        child = TaskOwner()
        child.stopped = self.stopped
        self._children.append(child)
        return child

    def stop_node(self, error: BaseException | None = None) -> None:
        if self.stopped.done():
            return
        if error:
            self.stopped.set_exception(error)
        else:
            self.stopped.set_result(None)

    async def cancel_tasks(self) -> None:
        while tasks := self._list_tasks():
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def _list_tasks(self) -> list[asyncio.Task[Any]]:
        return [*self._tasks, *(task for child in self._children for task in child._list_tasks())]

    def _log_failure(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            logger.error("a task failed", exc_info=error)

    def _stop_on_failure(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self.stop_node(error)


class Worker:
    """Threads for blocking work. With `niceness`, they yield the CPU to the machine's event loops."""

    def __init__(self, name: str, thread_count: int = 1, niceness: int = 0) -> None:
        self._executor = ThreadPoolExecutor(thread_count, name, _raise_niceness, (niceness,))

    async def run_function(self, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        return await asyncio.wrap_future(self._executor.submit(function, *args, **kwargs))

    async def run_sized(self, size: int, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        """Run `function`, which makes a few passes over `size` bytes, inline if that is cheaper."""
        if size <= _INLINE_BYTES:
            return function(*args, **kwargs)
        return await self.run_function(function, *args, **kwargs)


class Signal:
    """Wakes every current waiter, in order of arrival, each time some state changes."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}

    def notify_waiters(self) -> None:
        for waiter in self._waiters:
            _wake_waiter(waiter)

    async def wait_for_change(self, timeout_s: float | None = None) -> None:
        """Return after the next notification, or after `timeout_s`."""
        loop = asyncio.get_running_loop()
        waiter = loop.create_future()
        self._waiters[waiter] = None
        timer = None if timeout_s is None else loop.call_later(timeout_s, _wake_waiter, waiter)
        try:
            await waiter
        finally:
            del self._waiters[waiter]
            if timer:
                timer.cancel()

    async def wait_until(self, predicate: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Return whether `predicate` became true before this process had run for `timeout_s`."""
        countdown = None if timeout_s is None else Countdown(timeout_s)
        while not predicate():
            if countdown and countdown.has_expired():
                return False
            await self.wait_for_change(countdown.next_check_s if countdown else None)
        return True


async def wait_for_first_result(tasks: Sequence[asyncio.Task[T]]) -> T | None:
    """Return the first true result, or None once all have ended without one. The other tasks keep running."""
    while True:
        result = next(filter(None, (task.result() for task in tasks if task.done())), None)
        if result or not (pending := [task for task in tasks if not task.done()]):
            return result
        await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)


def discard_futures(futures: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel `futures`, and mark the errors of those already finished as seen."""
    for future in futures:
        if not future.cancel() and not future.cancelled():
            future.exception()


def _wake_waiter(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


def _raise_niceness(increment: int) -> None:
    # On Linux, a priority belongs to a thread.
    thread_id = threading.get_native_id()
    os.setpriority(os.PRIO_PROCESS, thread_id, os.getpriority(os.PRIO_PROCESS, thread_id) + increment)
