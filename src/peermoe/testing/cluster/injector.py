"""Applies scheduled faults and random pauses to real processes. Faults on one node may overlap."""

import asyncio
import signal
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec

from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.driver import NodeDriver
from peermoe.testing.cluster.manifest import Manifest
from peermoe.testing.cluster.report import FaultEvent
from peermoe.testing.cluster.schedule import ACTIVE_SERVER, Fault, generate_pauses

# A restart clears a node's partition, and a paused node cannot accept one, so the request is repeated.
_PARTITION_REPEAT_S: Final = 0.5


async def _sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


class FaultInjector:
    def __init__(
        self, manifest: Manifest, driver: NodeDriver, client: NodeClient, log: list[FaultEvent]
    ) -> None:
        self._manifest = manifest
        self._driver = driver
        self._client = client
        self._log = log
        self._pause_counts = Counter[str]()
        self._outage_counts = Counter[str]()
        self._partition_scopes = defaultdict[str, list[str]](list)
        self._state_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def run_schedule(self, faults: Sequence[Fault], first_round_at: float, copy_parent: Path) -> None:
        """Each fault's target must be a node's name or ACTIVE_SERVER. Other machines apply their own."""
        async with asyncio.TaskGroup() as tasks:
            for index, fault in enumerate(faults):
                name = self._manifest.coordinator.name if fault.target == ACTIVE_SERVER else fault.target
                if self._driver.has_node(name):
                    tasks.create_task(self._apply_fault(fault, first_round_at, copy_parent / str(index)))

    async def keep_paused(self, fraction: float, seed: int, origin_at: float) -> None:
        """Keep `fraction` of the clinics paused until cancelled, by a schedule that began at `origin_at`."""
        async with asyncio.TaskGroup() as tasks:
            for fault in generate_pauses([node.name for node in self._manifest.clinics], fraction, seed):
                # Another machine's pauses are also waited for, so that this loop never runs far ahead.
                await _sleep_until(origin_at + fault.at_s)
                ends_at = origin_at + fault.at_s + (fault.duration_s or 0)
                if ends_at > time.time() and self._driver.has_node(fault.target):
                    tasks.create_task(self._pause_until(fault.target, ends_at))

    async def _pause_until(self, name: str, unix_time: float) -> None:
        with self._pause_node(name, "pause"):
            await _sleep_until(unix_time)

    async def _copy_state(self, name: str, copy_directory: Path) -> None:
        async with self._state_locks[name]:
            with self._pause_node(name, "copy"):
                await asyncio.to_thread(self._driver.copy_state, name, copy_directory)

    async def _apply_fault(self, fault: Fault, first_round_at: float, copy_directory: Path) -> None:
        name, duration_s = fault.target, fault.duration_s or 0
        await _sleep_until(first_round_at + fault.at_s / (2 if fault.action == "rollback" else 1))
        while name == ACTIVE_SERVER:
            if active := await self._client.find_active(self._manifest.servers):
                fault = msgspec.structs.replace(fault, target=(name := active[0].name))
            else:
                await asyncio.sleep(_PARTITION_REPEAT_S)
        if fault.action == "rollback":
            await self._copy_state(name, copy_directory)
        await _sleep_until(first_round_at + fault.at_s)
        if fault.action == "pause":
            await self._pause_until(name, time.time() + duration_s)
        elif fault.action == "partition":
            await self._partition_node(name, fault.scope, duration_s)
        else:
            await self._restart_node(fault, copy_directory if fault.action == "rollback" else None)

    @contextmanager
    def _log_event(self, name: str, action: str) -> Iterator[None]:
        event = FaultEvent(action=action, node=name, started_at=time.time())
        self._log.append(event)
        try:
            yield
        finally:
            event.ended_at = time.time()

    @contextmanager
    def _pause_node(self, name: str, action: str) -> Iterator[None]:
        with self._log_event(name, action):
            self._pause_counts[name] += 1
            self._driver.signal_node(name, signal.SIGSTOP)
            try:
                yield
            finally:
                self._pause_counts[name] -= 1
                if not self._pause_counts[name]:
                    self._driver.signal_node(name, signal.SIGCONT)

    async def _restart_node(self, fault: Fault, copy_directory: Path | None) -> None:
        name = fault.target
        if not self._outage_counts[name] and self._driver.find_pid(name) is None:
            return  # An outside tool stopped this node, so its state and its restart belong to that tool.
        with self._log_event(name, fault.action):
            restart_at = time.time() + (fault.duration_s or 0)
            self._outage_counts[name] += 1
            self._driver.kill_nodes(name)
            async with self._state_locks[name]:
                if fault.action != "kill":
                    await asyncio.to_thread(self._driver.replace_state, name, copy_directory)
            await _sleep_until(restart_at)
            async with self._state_locks[name]:
                self._outage_counts[name] -= 1
                if not self._outage_counts[name] and self._driver.find_pid(name) is None:
                    self._driver.start_node(name)
                    if self._pause_counts[name]:
                        self._driver.signal_node(name, signal.SIGSTOP)

    async def _partition_node(self, name: str, scope: str, duration_s: float) -> None:
        with self._log_event(name, "partition"):
            ends_at = time.time() + duration_s
            self._partition_scopes[name].append(scope)
            while (remaining_s := ends_at - time.time()) > 0:
                await self._send_partition_scope(name)
                await asyncio.sleep(min(_PARTITION_REPEAT_S, remaining_s))
            self._partition_scopes[name].remove(scope)
            while not await self._send_partition_scope(name):
                await asyncio.sleep(_PARTITION_REPEAT_S)

    async def _send_partition_scope(self, name: str) -> bool:
        # A request that waited in a paused node's socket could take effect after the one that heals it.
        if self._pause_counts[name]:
            return False
        scopes = self._partition_scopes[name]
        scope = "all" if "all" in scopes else "peers" if scopes else "none"
        return await self._client.set_partition(self._driver.nodes[name], scope)
