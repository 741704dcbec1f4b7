"""The faults on real processes and their disks. The launcher, the tests and the benchmarks all use them."""

import shutil
import signal
from abc import ABC, abstractmethod
from pathlib import Path

from peermoe.testing.cluster import processes
from peermoe.testing.cluster.manifest import Node


class NodeDriver(ABC):
    """Subclasses differ only in how they start a node, and find its process."""

    # Those on this machine.
    nodes: dict[str, Node]

    @abstractmethod
    def start_node(self, name: str) -> object: ...

    @abstractmethod
    def find_pid(self, name: str) -> int | None:
        """Return None if the node is not running."""

    def has_node(self, name: str) -> bool:
        return name in self.nodes

    def signal_node(self, name: str, signal_number: int) -> None:
        """Signal all of the node's processes."""
        if pid := self.find_pid(name):
            for member in processes.list_process_tree(pid):
                processes.send_signal(member, signal_number)

    def pause_node(self, name: str) -> None:
        """Stop only the main process, as an outside tool does, and wait until it has stopped."""
        if pid := self.find_pid(name):
            processes.send_signal(pid, signal.SIGSTOP)
            processes.wait_for_pause(pid)

    def resume_node(self, name: str) -> None:
        self.signal_node(name, signal.SIGCONT)

    def kill_nodes(self, *names: str) -> None:
        processes.kill_processes(filter(None, map(self.find_pid, names)))

    def copy_state(self, name: str, copy_directory: Path) -> None:
        """Pause the node, and copy what a crash at that instant would have left. The caller resumes it."""
        self.pause_node(name)
        shutil.rmtree(copy_directory, ignore_errors=True)
        shutil.copytree(self.nodes[name].state_directory, copy_directory)

    def replace_state(self, name: str, copy_directory: Path | None = None) -> None:
        """Empty a stopped node's state directory, or move an earlier copy there."""
        if (state_directory := Path(self.nodes[name].state_directory)).exists():
            shutil.rmtree(state_directory)
        if copy_directory:
            copy_directory.rename(state_directory)
        else:
            state_directory.mkdir()
