"""Runs one node as a process: state lock, pid file, JSON logs, signals and the event loop."""

import asyncio
import ctypes
import errno
import fcntl
import gc
import json
import logging
import math
import mmap
import os
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from pathlib import Path

import uvloop

from peermoe.config import NodeConfig
from peermoe.errors import InputError
from peermoe.runtime.log_handler import BackgroundLogHandler
from peermoe.runtime.process_settings import raise_descriptor_limit, set_stop_handler
from peermoe.runtime.tasks import TaskOwner

logger = logging.getLogger(__name__)

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_SHUTDOWN_TIMEOUT_S = 20.0
_HEAP_TRIM_PERIOD_S, _HEAP_TRIM_CPU_S = 2.0, 0.02
# Free pages that stay resident. A round's temporary arrays would otherwise fault again, at 2 to 5 us a page.
_SPARE_HEAP_BYTES = 24 << 20


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": round(record.created, 3),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(fields)


def run_node(config: NodeConfig, start_node: Callable[[TaskOwner], Awaitable[None]]) -> None:
    lock = _lock_state_directory(config)
    try:
        run_process(start_node)
    finally:
        os.close(lock)


def run_process(start_node: Callable[[TaskOwner], Awaitable[None]]) -> None:
    """Call `start_node`, then run its tasks until SIGTERM, SIGINT or the failure of a service."""
    handler = BackgroundLogHandler(sys.stderr.fileno())
    handler.setFormatter(_JsonFormatter())
    logging.basicConfig(level=os.environ.get("PEERMOE_LOG_LEVEL", "INFO"), handlers=[handler], force=True)
    _log_interpreter_messages()
    raise_descriptor_limit()
    # The event loop reacquires the GIL after every system call, and waits this long behind a training thread.
    sys.setswitchinterval(0.0005)
    configure_allocator()
    with ExitStack() as cleanup:
        cleanup.callback(handler.flush)

        def limit_shutdown(error: BaseException | None) -> None:
            timer = threading.Timer(_SHUTDOWN_TIMEOUT_S, _abort_shutdown, (error, handler))
            cleanup.callback(timer.cancel)
            timer.start()

        uvloop.run(_serve_until_stopped(start_node, limit_shutdown))


def _abort_shutdown(error: BaseException | None, handler: logging.Handler) -> None:
    """The last writes may hang on the disk. A node's files are consistent without them."""
    logger.warning("the shutdown has not finished within %g s", _SHUTDOWN_TIMEOUT_S, exc_info=error)
    handler.flush()
    os._exit(1 if error else 0)


def _log_interpreter_messages() -> None:
    """Python would print warnings and the errors of finalisers and threads as plain text."""
    logging.captureWarnings(True)
    sys.unraisablehook = lambda event: logger.error("an exception was ignored", exc_info=event.exc_value)
    threading.excepthook = lambda event: logger.error("a thread failed", exc_info=event.exc_value)


def configure_allocator() -> None:
    """By default glibc keeps freed experts in one heap per thread; see journal/memory.md."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_ARENA_MAX, 1)
        set_option(_M_MMAP_THRESHOLD, 2 << 20)
        set_option(_M_TRIM_THRESHOLD, _SPARE_HEAP_BYTES)


class _HeapStatistics(ctypes.Structure):
    _fields_ = (("values", ctypes.c_size_t * 10),)


def _measure_unallocated_bytes(library: ctypes.CDLL) -> float:
    """Return the resident bytes outside the allocated blocks, or NaN if they are unknown."""
    try:
        library.mallinfo2.restype = _HeapStatistics
        page_count = int(Path("/proc/self/statm").read_text().split()[1])
    except (AttributeError, OSError):
        return math.nan
    _, _, _, _, mapped_bytes, _, _, heap_bytes, _, _ = library.mallinfo2().values
    return float(page_count * mmap.PAGESIZE - mapped_bytes - heap_bytes)


async def _trim_heap_periodically() -> None:
    """glibc returns only the top of its heap, so a node would keep the pages of its highest peak."""
    library, baseline_bytes, measured_cpu_s = ctypes.CDLL(None), -math.inf, 0.0
    while hasattr(library, "malloc_trim"):
        await asyncio.sleep(_HEAP_TRIM_PERIOD_S)
        # A measurement would be a quarter of an idle node's work, whose heap does not change.
        if time.process_time() < measured_cpu_s + _HEAP_TRIM_CPU_S:
            continue
        measured_cpu_s = time.process_time()
        if not _measure_unallocated_bytes(library) < baseline_bytes + _SPARE_HEAP_BYTES:
            library.malloc_trim(0)
            baseline_bytes = _measure_unallocated_bytes(library)


def _write_pid_file(path: Path) -> None:
    temporary, content = path.with_suffix(".new"), f"{os.getpid()}\n"
    try:
        temporary.write_text(content)
        temporary.replace(path)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not path.exists():
            raise
        # This is not atomic, but reuses the disk block of the previous process's file.
        with path.open("r+") as file:
            file.write(content)
            file.truncate()


def _lock_state_directory(config: NodeConfig) -> int:
    try:
        config.state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = os.open(config.state_directory, os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if config.pid_file:
            _write_pid_file(config.pid_file)
    except BlockingIOError as error:
        raise InputError(f"another process is using the state directory {config.state_directory}") from error
    except OSError as error:
        raise InputError(f"cannot prepare the state directory {config.state_directory}: {error}") from error
    return lock


async def _serve_until_stopped(
    start_node: Callable[[TaskOwner], Awaitable[None]], on_stop: Callable[[BaseException | None], None]
) -> None:
    tasks = TaskOwner()
    set_stop_handler(tasks.stop_node)
    try:
        await start_node(tasks)
        # A full collection holds the GIL, and would spend most of its time on modules.
        gc.freeze()
        tasks.start_task(_trim_heap_periodically())
        await tasks.stopped
    finally:
        on_stop(sys.exception())
        await tasks.cancel_tasks()
