"""A node's child process, which ends with the node and can tell when the node is stopped."""

import asyncio
import ctypes
import gc
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Final, NoReturn

from peermoe.runtime.exit_codes import run_and_exit

_PR_SET_PDEATHSIG, _PR_SET_NAME = 1, 15
_STOPPED_POLL_S: Final = 0.05
_MAX_MESSAGE_BYTES, _MAX_DESCRIPTOR_COUNT = 256, 8


@dataclass(frozen=True)
class Child:
    pid: int
    # One end of a socket pair that keeps message boundaries.
    control: socket.socket

    def kill_process(self) -> int:
        """Return the exit code."""
        os.kill(self.pid, signal.SIGKILL)
        self.control.close()
        return os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])


def receive_message(control: socket.socket) -> tuple[bytes, list[int]]:
    """Return a message and its file descriptors. The message is empty once the other process has ended."""
    message, descriptors, _, _ = socket.recv_fds(control, _MAX_MESSAGE_BYTES, _MAX_DESCRIPTOR_COUNT)
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    return message, descriptors


async def wait_for_message(control: socket.socket) -> tuple[bytes, list[int]]:
    """Like `receive_message`, without blocking the event loop."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(control.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(control.fileno())
    return receive_message(control)


@contextmanager
def open_prefork_executor(thread_count: int | None = None) -> Iterator[ThreadPoolExecutor]:
    """Yield a thread pool after whose exit the process may fork.

    `Thread.join` returns before the thread's native destructors have run. OpenSSL's takes a global lock,
    which would stay locked in a child that is forked meanwhile.
    """
    thread_ids: list[int] = []
    with ThreadPoolExecutor(
        thread_count, initializer=lambda: thread_ids.append(threading.get_native_id())
    ) as executor:
        yield executor
    while any(os.path.exists(f"/proc/self/task/{thread_id}") for thread_id in thread_ids):
        # Under libfaketime, `time.sleep` can raise EINVAL.
        os.sched_yield()


def fork_child(run_child: Callable[[socket.socket], None]) -> Child:
    """The caller must have one thread. The child shares its memory, and imports nothing again."""
    control, child_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with child_control:
        if (pid := os.fork()) == 0:
            control.close()
            run_as_child(run_child, child_control)
    return Child(pid, control)


def spawn_child(module: str) -> Child:
    """Run `module` in a new interpreter, with the control socket as its standard input."""
    control, child_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with child_control:
        actions = [(os.POSIX_SPAWN_DUP2, child_control.fileno(), 0)]
        command = [sys.executable, "-P", "-m", module]
        return Child(os.posix_spawn(sys.executable, command, os.environ, file_actions=actions), control)


def run_as_child(run_child: Callable[[socket.socket], None], control: socket.socket) -> NoReturn:
    bind_to_parent(b"peermoe-child")
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # A collection would copy every page of the parent's objects.
    gc.freeze()
    run_and_exit(lambda: run_child(control))


def bind_to_parent(name: bytes) -> None:
    """Name this process, and have it killed when the thread that created it ends."""
    prctl = ctypes.CDLL(None).prctl
    prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    prctl(_PR_SET_NAME, name)


class ParentState:
    def __init__(self, pid: int) -> None:
        self._descriptor = os.open(f"/proc/{pid}/task/{pid}/stat", os.O_RDONLY)

    async def wait_until_running(self) -> None:
        """SIGSTOP cannot be caught, and reaches no child."""
        while os.pread(self._descriptor, 128, 0).rpartition(b") ")[2].startswith(b"T"):
            await asyncio.sleep(_STOPPED_POLL_S)
