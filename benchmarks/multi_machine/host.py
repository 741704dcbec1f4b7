"""Runs one host's nodes and its share of the pauses, and records them. Run again, it resumes their state."""

import asyncio
import os
import signal
import time
import zlib
from contextlib import ExitStack, aclosing, closing, suppress
from pathlib import Path
from typing import Final

import msgspec
import psutil  # type: ignore[import-untyped]
import uvloop
from msgspec.structs import replace

from benchmarks.multi_machine.forwarder import start_forwarder
from benchmarks.multi_machine.plan import ROUNDS_NAME, HostRecord, NodeUsage, Plan, load_plan
from benchmarks.multi_machine.provision import load_node_config
from peermoe.clinic.main import run_clinic
from peermoe.coordinator.main import run_coordinator
from peermoe.enrolment.authority import COORDINATOR_NAME
from peermoe.enrolment.config_file import write_config
from peermoe.errors import InputError
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.injector import FaultInjector
from peermoe.testing.cluster.manifest import Manifest, Node
from peermoe.testing.cluster.processes import measure_memory
from peermoe.testing.cluster.provision import lock_state_directory
from peermoe.testing.cluster.supervisor import Program, Supervisor

_POLL_INTERVAL_S: Final = 0.5
_SAMPLE_INTERVAL_S: Final = 2.0


def _read_processor_name() -> str:
    return Path("/proc/cpuinfo").read_text().partition("model name")[2].partition("\n")[0].strip("\t :")


def _describe_node(name: str, plan: Plan, state_directory: Path, output_directory: Path) -> Node:
    return Node(
        name=name,
        api_url=plan.placements[name].forwarded_url,
        address=plan.placements[name].host,
        pid_file=str(state_directory / "run" / f"{name}.pid"),
        state_directory=str(state_directory / "nodes" / name),
        command=[],
        config_file=str(state_directory / "run" / f"{name}.toml"),
        log_file=str(output_directory / f"{name}.log"),
        inbound=name == COORDINATOR_NAME or plan.workload.links[name].inbound,
    )


class _HostRun:
    def __init__(
        self, host: str, plan: Plan, manifest: Manifest, supervisor: Supervisor, output_directory: Path
    ) -> None:
        self._plan = plan
        self._manifest = manifest
        self._supervisor = supervisor
        self._output_directory = output_directory
        self._names = [name for name, placement in plan.placements.items() if placement.host == host]
        self._record_file = output_directory / f"host-{host}-{time.time_ns()}.json"
        self._record = HostRecord(
            host=host,
            processor=_read_processor_name(),
            core_count=os.cpu_count() or 1,
            started_at=time.time(),
        )

    async def run_until_stopped(self) -> None:
        forwarders = [await start_forwarder(self._plan.placements[name]) for name in self._names]
        task = asyncio.create_task(self._run_nodes())
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task
        self._write_record()
        for forwarder in forwarders:
            forwarder.close()

    async def _run_nodes(self) -> None:
        for name in self._names:
            self._supervisor.start_node(name)
        async with aclosing(NodeClient(self._plan.token)) as client, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._inject_pauses(client))
            if COORDINATOR_NAME in self._names:
                tasks.create_task(self._record_rounds(client))
            psutil.cpu_percent()
            while True:
                await asyncio.sleep(_SAMPLE_INTERVAL_S)
                self._sample_usage()
                self._write_record()

    async def _inject_pauses(self, client: NodeClient) -> None:
        """As in the launcher, the pauses start with the first round."""
        while not (status := await client.fetch_status(self._manifest.coordinator)) or not status.round:
            await asyncio.sleep(_POLL_INTERVAL_S)
        injector = FaultInjector(self._manifest, self._supervisor, client, self._record.faults)
        seed = zlib.crc32(f"{self._plan.seed}/{self._record.host}".encode())
        await injector.keep_paused(self._plan.paused_fraction, seed)

    async def _record_rounds(self, client: NodeClient) -> None:
        last_round = 0
        with (self._output_directory / ROUNDS_NAME).open("ab", buffering=0) as file:
            while True:
                for result in await client.fetch_rounds(self._manifest.coordinator, last_round) or ():
                    file.write(msgspec.json.encode(result) + b"\n")
                    last_round = result.round
                await asyncio.sleep(_POLL_INTERVAL_S)

    def _sample_usage(self) -> None:
        self._record.cpu_samples.append((round(time.time(), 1), psutil.cpu_percent()))
        self._record.exit_codes |= self._supervisor.collect_exit_codes()
        for name in self._names:
            if (pid := self._supervisor.find_pid(name)) and (memory := measure_memory(pid)):
                with suppress(psutil.NoSuchProcess):
                    cpu_s = sum(psutil.Process(pid).cpu_times()[:2])
                    self._record.nodes[name] = NodeUsage(memory.peak_rss_bytes, memory.pss_bytes, cpu_s)

    def _write_record(self) -> None:
        self._record.updated_at = time.time()
        replace_file(self._record_file, msgspec.json.encode(self._record), 0o644)


def run_host(bundle_directory: Path, host: str, state_directory: Path, output_directory: Path) -> None:
    """Return after SIGINT or SIGTERM. No node outlives this call."""
    plan = load_plan(bundle_directory)
    names = [name for name, placement in plan.placements.items() if placement.host == host]
    if not names:
        raise InputError(f"the bundle {bundle_directory} places no node on the host {host!r}")
    nodes = {
        name: _describe_node(name, plan, state_directory, output_directory)
        for name in (COORDINATOR_NAME, *names)
    }
    with ExitStack() as resources:
        lock_state_directory(state_directory, resources)
        output_directory.mkdir(parents=True, exist_ok=True)
        programs = []
        for node in map(nodes.__getitem__, names):
            config = load_node_config(bundle_directory / f"{node.name}.toml")
            config = replace(config, state_directory=Path(node.state_directory), pid_file=Path(node.pid_file))
            write_config(Path(node.config_file), config)
            programs.append(Program(node, run_coordinator if node.name == COORDINATOR_NAME else run_clinic))
        coordinator, *clinics = nodes.values()
        manifest = Manifest(token=plan.token, coordinator=coordinator, clinics=clinics)
        supervisor = resources.enter_context(closing(Supervisor(programs)))
        uvloop.run(_HostRun(host, plan, manifest, supervisor, output_directory).run_until_stopped())
