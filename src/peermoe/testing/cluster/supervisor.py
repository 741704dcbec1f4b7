"""The single-threaded process that forks and reaps the nodes. See journal/launcher.md.

It outlives a killed launcher just long enough to kill every node, including those that an outside tool
restarted. If it is killed itself, the kernel kills its children.
"""

import gc
import importlib
import multiprocessing
import os
import resource
import signal
import sys
from collections.abc import Mapping, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Final, NamedTuple

from peermoe.clinic.main import run_clinic
from peermoe.coordinator.main import run_coordinator
from peermoe.errors import InputError
from peermoe.runtime.child import bind_to_parent
from peermoe.runtime.exit_codes import run_and_exit
from peermoe.testing.cluster import processes
from peermoe.testing.cluster.driver import NodeDriver
from peermoe.testing.cluster.manifest import Node
from peermoe.testing.emulator.namespaces import Namespace
from peermoe.transport.tls import COORDINATOR_ROLE

_STOP_TIMEOUT_S: Final = 5.0
# Libraries import these on first use, which would happen in every node after the fork.
_LAZY_MODULES: Final = ("tomllib", "encodings.idna")


class Program(NamedTuple):
    node: Node
    # Without it, the forked process runs the node itself.
    command: Sequence[str] = ()
    niceness: int = 0
    namespace: Namespace | None = None
    core: int | None = None


def _find_restarted_pid(node: Node) -> int | None:
    return processes.find_restarted_pid(Path(node.pid_file), Path(node.config_file))


def _run_node(program: Program, parent_pid: int) -> None:
    if program.namespace:
        program.namespace.enter()  # First, because a change of credentials would undo the next line.
    bind_to_parent(program.node.name.encode())
    if os.getppid() != parent_pid:
        return  # The supervisor died before the line above took effect.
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
    if program.command:
        os.execv(program.command[0], list(program.command))
    run = run_coordinator if program.node.role == COORDINATOR_ROLE else run_clinic
    run(Path(program.node.config_file))


def _serve_requests(programs: Mapping[str, Program], connection: Connection) -> None:
    """Answer a node's name with the pid of its new process, and None with the exit codes by pid.

    Children are reaped only on request, so a pid is not reused while the launcher still signals it.
    """

    def reap_children() -> dict[int, int]:
        exit_codes = {}
        while child_pids and (result := os.waitpid(-1, os.WNOHANG))[0]:
            child_pids.remove(result[0])
            exit_codes[result[0]] = os.waitstatus_to_exitcode(result[1])
        return exit_codes

    def start_node(program: Program) -> int:
        if (pid := os.fork()) == 0:
            run_and_exit(lambda: _run_node(program, own_pid))
        child_pids.add(pid)
        return pid

    own_pid, child_pids = os.getpid(), set[int]()
    # In its own session, a signal to the launcher's process group cannot prevent the clean-up.
    os.setsid()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    Path("/proc/self/comm").write_text("peermoe-parent")
    for module in _LAZY_MODULES:
        importlib.import_module(module)
    # Frozen objects are never written by the collector, so their pages stay shared between the nodes.
    gc.collect()
    gc.freeze()
    try:
        with suppress(EOFError, ConnectionError, KeyboardInterrupt):
            while True:
                name = connection.recv()
                connection.send(start_node(programs[name]) if name else reap_children())
    finally:
        restarted_pids = (_find_restarted_pid(program.node) for program in programs.values())
        processes.kill_processes([*child_pids, *filter(None, restarted_pids)])
        reap_children()


class Supervisor(NodeDriver):
    """The launcher's handle. Create it while the calling process has one thread and no event loop."""

    def __init__(self, programs: Sequence[Program]) -> None:
        self.nodes = {program.node.name: program.node for program in programs}
        self._child_pids: dict[str, int] = {}
        self._connection, child_connection = multiprocessing.Pipe()
        sys.stdout.flush()
        sys.stderr.flush()
        if (pid := os.fork()) == 0:
            self._connection.close()
            by_name = dict(zip(self.nodes, programs, strict=True))
            run_and_exit(lambda: _serve_requests(by_name, child_connection))
        child_connection.close()
        self._pid = pid

    def start_node(self, name: str) -> None:
        self._child_pids[name] = self._send_request(name)

    def find_pid(self, name: str) -> int | None:
        pid = self._child_pids.get(name)
        return pid if pid and processes.is_running(pid) else _find_restarted_pid(self.nodes[name])

    def kill_nodes(self, *names: str) -> None:
        super().kill_nodes(*names)
        for name in names:
            self._child_pids.pop(name, None)

    def collect_exit_codes(self) -> dict[str, int]:
        """Return the nodes that exited since the last call, except through `kill_nodes`."""
        exit_codes = self._send_request(None)
        names = [name for name, pid in self._child_pids.items() if pid in exit_codes]
        return {name: exit_codes[self._child_pids.pop(name)] for name in names}

    def close(self) -> None:
        """Stop every node: with SIGTERM, then with SIGKILL."""
        try:
            pids = list(filter(None, map(self.find_pid, self.nodes)))
            for pid in pids:
                processes.send_signal(pid, signal.SIGTERM)
                processes.send_signal(pid, signal.SIGCONT)
            processes.wait_for_exit(pids, _STOP_TIMEOUT_S)
        finally:
            self._connection.close()
            os.waitpid(self._pid, 0)

    def _send_request(self, name: str | None) -> Any:
        with suppress(EOFError, ConnectionError):
            self._connection.send(name)
            return self._connection.recv()
        raise InputError(f"the nodes' parent process {self._pid} has exited, and the nodes with it")
