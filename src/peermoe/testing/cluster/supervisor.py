"""The single-threaded process that forks, reaps and finally stops the nodes. See journal/launcher.md.

It outlives a killed launcher just long enough to kill every node, including those that an outside tool
restarted. If it is killed itself, the kernel kills its children.
"""

import ctypes
import gc
import importlib
import os
import resource
import select
import signal
import socket
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final

import msgspec

from peermoe.errors import InputError
from peermoe.runtime.exit_codes import run_and_exit
from peermoe.testing.cluster import processes
from peermoe.testing.cluster.manifest import Node
from peermoe.testing.emulator.namespaces import Namespace

_PR_SET_PDEATHSIG: Final = 1
_PR_SET_NAME: Final = 15
_REAP_INTERVAL_S: Final = 0.05
_STOP_TIMEOUT_S: Final = 5.0
# Libraries import these on first use, which would happen in every node after the fork.
_LAZY_MODULES: Final = ("tomllib", "encodings.idna")


@dataclass(frozen=True)
class Program:
    node: Node
    run: Callable[[Path], None]
    niceness: int = 0
    namespace: Namespace | None = None
    core: int | None = None


class _SupervisorProcess:
    def __init__(self, programs: Mapping[str, Program]) -> None:
        self._programs = programs
        self._prctl = ctypes.CDLL(None).prctl
        self._pid = os.getpid()
        self._child_pids: dict[str, int] = {}
        self._exit_codes: dict[str, int] = {}

    def serve_requests(self, connection: socket.socket) -> None:
        # In its own session, a signal to the launcher's process group cannot prevent the clean-up.
        os.setsid()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.default_int_handler)
        self._prctl(_PR_SET_NAME, b"peermoe-parent")
        for name in _LAZY_MODULES:
            importlib.import_module(name)
        # Frozen objects are never written by the collector, so their pages stay shared between the nodes.
        gc.collect()
        gc.freeze()
        reader = connection.makefile("rb")
        try:
            while True:
                is_readable = bool(select.select([connection], [], [], _REAP_INTERVAL_S)[0])
                self._reap_children()
                if is_readable:
                    if not (line := reader.readline()):
                        return
                    method, *arguments = msgspec.json.decode(line)
                    connection.sendall(msgspec.json.encode(getattr(self, method)(*arguments)) + b"\n")
        except (ConnectionError, KeyboardInterrupt):
            return
        finally:
            processes.kill_processes(self._list_all_pids())
            self._reap_children()

    def start_node(self, name: str) -> None:
        if (pid := os.fork()) == 0:
            run_and_exit(lambda: self._run_node(self._programs[name]))
        self._child_pids[name] = pid

    def find_pid(self, name: str) -> int | None:
        node = self._programs[name].node
        return self._child_pids.get(name) or processes.find_restarted_pid(
            Path(node.pid_file), Path(node.config_file)
        )

    def signal_node(self, name: str, signal_number: int) -> int | None:
        if pid := self.find_pid(name):
            for member in processes.list_process_tree(pid):
                processes.send_signal(member, signal_number)
        return pid

    def kill_node(self, name: str) -> bool:
        if pid := self.find_pid(name):
            processes.kill_processes([pid])
            if self._child_pids.pop(name, None):
                os.waitpid(pid, 0)
        return pid is not None

    def collect_exit_codes(self) -> dict[str, int]:
        exit_codes, self._exit_codes = self._exit_codes, {}
        return exit_codes

    def stop_nodes(self) -> None:
        pids = self._list_all_pids()
        for pid in pids:
            processes.send_signal(pid, signal.SIGTERM)
            processes.send_signal(pid, signal.SIGCONT)
        processes.wait_for_exit(pids, _STOP_TIMEOUT_S)

    def _list_all_pids(self) -> list[int]:
        return list(filter(None, map(self.find_pid, self._programs)))

    def _reap_children(self) -> None:
        while self._child_pids and (result := os.waitpid(-1, os.WNOHANG))[0]:
            name = next(name for name, pid in self._child_pids.items() if pid == result[0])
            del self._child_pids[name]
            self._exit_codes[name] = os.waitstatus_to_exitcode(result[1])

    def _run_node(self, program: Program) -> None:
        if program.namespace:
            program.namespace.enter()  # First, because a change of credentials clears the signal below.
        self._prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != self._pid:
            return  # The supervisor died before the line above took effect.
        self._prctl(_PR_SET_NAME, program.node.name.encode())
        os.nice(program.niceness)
        if program.core is not None:
            os.sched_setaffinity(0, [program.core])
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        log_descriptor = os.open(program.node.log_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        os.dup2(log_descriptor, 1)
        os.dup2(log_descriptor, 2)
        # The objects that own these descriptors stay referenced by the stack, so none is closed twice.
        os.closerange(3, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
        program.run(Path(program.node.config_file))


class Supervisor:
    """The launcher's handle. Create it while the calling process has one thread and no event loop."""

    def __init__(self, programs: Sequence[Program]) -> None:
        self._names = {program.node.name for program in programs}
        self._connection, child_connection = socket.socketpair()
        sys.stdout.flush()
        sys.stderr.flush()
        if (pid := os.fork()) == 0:
            self._connection.close()
            by_name = {program.node.name: program for program in programs}
            run_and_exit(lambda: _SupervisorProcess(by_name).serve_requests(child_connection))
        child_connection.close()
        self._pid = pid
        self._reader = self._connection.makefile("rb")

    def has_node(self, name: str) -> bool:
        return name in self._names

    def start_node(self, name: str) -> None:
        self._call_method("start_node", name)

    def find_pid(self, name: str) -> int | None:
        pid: int | None = self._call_method("find_pid", name)
        return pid

    def signal_node(self, name: str, signal_number: int) -> int | None:
        """Signal all of the node's processes. Return its main pid, or None if it is not running."""
        pid: int | None = self._call_method("signal_node", name, int(signal_number))
        return pid

    def kill_node(self, name: str) -> bool:
        """Return once the process is gone; False if the node was not running."""
        return bool(self._call_method("kill_node", name))

    def collect_exit_codes(self) -> dict[str, int]:
        """Return the nodes that exited since the last call, except through `kill_node`."""
        return dict(self._call_method("collect_exit_codes"))

    def close(self) -> None:
        """Stop every node: with SIGTERM, then with SIGKILL."""
        try:
            with suppress(InputError):
                self._call_method("stop_nodes")
        finally:
            self._reader.close()
            self._connection.close()
            os.waitpid(self._pid, 0)

    def _call_method(self, *request: object) -> Any:
        with suppress(ConnectionError):
            self._connection.sendall(msgspec.json.encode(request) + b"\n")
            if line := self._reader.readline():
                return msgspec.json.decode(line)
        raise InputError(f"the nodes' parent process {self._pid} has exited, and the nodes with it")
