"""Drives nodes as an outside tool does: through their commands, pid files and state directories."""

import os
import subprocess
from pathlib import Path

from peermoe.testing.cluster import processes
from peermoe.testing.cluster.driver import NodeDriver


class CommandDriver(NodeDriver):
    def __init__(self, nodes=()):
        self.nodes = {node.name: node for node in nodes}
        # The last process that this driver has started for each name.
        self.processes = {}
        self._earlier_processes = []

    def start_process(self, name, command, log_file):
        self._earlier_processes += filter(None, [self.processes.get(name)])
        with open(log_file, "ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        return self.processes[name]

    def start_node(self, name):
        """Run the stopped node's `command`, and return its process."""
        return self.start_process(name, self.nodes[name].command, self.nodes[name].log_file)

    def get_pid(self, name):
        """Return the pid in the pid file, which may be that of a process that has ended."""
        return int(Path(self.nodes[name].pid_file).read_text())

    def find_pid(self, name):
        # A process that has just started has not replaced its predecessor's pid file yet.
        if (process := self.processes.get(name)) and process.poll() is None:
            return process.pid
        return pid if name in self.nodes and processes.is_running(pid := self.get_pid(name)) else None

    def pause_node(self, name):
        assert self.find_pid(name), f"{name} is not running, so it cannot be paused"
        super().pause_node(name)

    def wait_for_exit(self, name, timeout_s=60):
        assert not processes.wait_for_exit([self.get_pid(name)], timeout_s), f"{name} is still running"

    def copy_node_state(self, name):
        """Return a crash-consistent copy of the running node's state, for `replace_state`."""
        state_directory = Path(self.nodes[name].state_directory)
        copy_directory = state_directory.parents[2] / f"copy-{name}-{os.urandom(4).hex()}"
        self.copy_state(name, copy_directory)
        self.resume_node(name)
        return copy_directory

    def kill_started_processes(self):
        for process in (*self._earlier_processes, *self.processes.values()):
            process.kill()
            process.wait()
