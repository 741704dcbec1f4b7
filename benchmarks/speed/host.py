"""Runs one machine's part of a benchmark. The coordinator's machine runs the checker, and ends the run."""

import asyncio
import gzip
import multiprocessing
import os
import shutil
import sys
import time
import tomllib
from collections.abc import Coroutine
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Any, Final

import aiohttp
import tomli_w
import uvloop

from benchmarks.speed import monitor
from benchmarks.speed.coordinator import POLL_INTERVAL_S, CoordinatorClient, ProgressRelay
from benchmarks.speed.driver import RoundDriver, read_ledger
from benchmarks.speed.notes import append_notes, load_probe_texts, write_notes
from benchmarks.speed.plan import RELEASE_NAME, Plan, load_plan
from benchmarks.speed.probes import ServingMonitor
from benchmarks.speed.records import HostRecord, NodeRecord, write_record
from benchmarks.speed.role_faults import RoleFaults
from peermoe.errors import InputError
from peermoe.runtime.process_settings import set_stop_handler
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.assembly import OpenCluster, open_cluster
from peermoe.testing.cluster.injector import FaultInjector
from peermoe.testing.cluster.manifest import Node
from peermoe.testing.emulator.forwarder import Statistics

_REQUEST_TIMEOUT_S: Final = 5.0
# The other machines stop once no coordinator has answered for this long.
_SILENCE_S: Final = 6.0
_EARLY_SILENCE_S: Final = 60.0
# The harness times requests, so it must not wait for a core.
_NICENESS: Final = -5
_RESERVE_BYTES: Final = 64 << 20
_LOG_TAIL_BYTES: Final = 64 * 1024
# The keys that `join` or `init` of every release writes. The others keep that release's default.
_RELEASE_KEYS: Final = {
    *("state_directory", "credentials", "api", "pid_file", "fault_injection", "listen_address"),
    *("coordinator_addresses", "data_directory", "witness"),
}


def _adapt_config_to_release(node: Node, release_directory: Path) -> None:
    config = tomllib.loads(Path(node.config_file).read_text())
    adapted = {key: config[key] for key in config.keys() & _RELEASE_KEYS}
    adapted["genesis_file"] = str(release_directory / "genesis.json")
    for table, keys in (
        ("link", ("uplink_mbps", "downlink_mbps")),
        ("rounds", ("interval_s", "minimum_clinics")),
    ):
        if table in config:
            adapted[table] = {key: config[table][key] for key in keys}
    Path(node.config_file).write_text(tomli_w.dumps(adapted))


class _HostRun:
    def __init__(self, plan: Plan, running: OpenCluster, record: HostRecord, state_directory: Path) -> None:
        self._plan, self._running, self._record = plan, running, record
        self._state_directory = state_directory
        self._manifest = running.cluster.manifest
        self._clinics = [node for node in self._manifest.clinics if node.role == "clinic"]
        self._is_server_host = record.host == plan.server_host
        self._background_tasks: list[asyncio.Task[None]] = []

    async def run_until_stopped(self, timeout_s: float) -> None:
        task = asyncio.create_task(self._run_benchmark())
        asyncio.get_running_loop().call_later(timeout_s, task.cancel)
        set_stop_handler(task.cancel)
        try:
            with suppress(asyncio.CancelledError):
                await task
        finally:
            self._record.emulator = self._get_emulator_statistics()

    async def _run_benchmark(self) -> None:
        plan, record, manifest, directory = self._plan, self._record, self._manifest, self._state_directory
        session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {manifest.token}"},
            timeout=aiohttp.ClientTimeout(total=_REQUEST_TIMEOUT_S),
            connector=aiohttp.TCPConnector(limit=0),
        )
        async with (
            session,
            aclosing(NodeClient(manifest.token)) as client,
            asyncio.TaskGroup() as self._tasks,
        ):
            for name in record.nodes:
                self._running.supervisor.start_node(name)
            self._coordinator = CoordinatorClient(session, manifest.servers)
            self._progress = ProgressRelay(self._coordinator, session, plan.server_host, plan.first_port - 1)
            if plan.hosts and self._is_server_host:
                self._start_task(self._progress.serve_progress())
            self._injector = FaultInjector(manifest, self._running.supervisor, client, record.faults)
            self._role_faults = RoleFaults(
                plan, self._running, self._coordinator, self._injector, record.faults, directory
            )
            self._serving = ServingMonitor(
                plan, session, self._clinics, record.nodes, load_probe_texts(directory)
            )
            self._start_task(self._serving.observe_clinics())
            self._start_task(monitor.sample_usage(self._running, record, directory))
            self._start_task(monitor.sample_activity(self._running, record))
            rounds = self._start_task(self._follow_rounds())
            if self._is_server_host:
                await RoundDriver(plan, manifest, record, directory).run_rounds()
            else:
                await rounds
            record.updated_at = time.time()
            for task in self._background_tasks:
                task.cancel()

    def _get_emulator_statistics(self) -> Statistics | None:
        return self._running.emulator.get_statistics() if self._running.emulator else None

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._background_tasks.append(task := self._tasks.create_task(coroutine))
        return task

    async def _follow_rounds(self) -> None:
        """Return once the coordinator's machine has stopped."""
        closings, answered_at = self._record.round_closings, None
        while True:
            if status := await self._progress.fetch_progress(self._is_server_host):
                answered_at = time.time()
                for number in range(len(closings) + 1, status["run_round_count"] + 1):
                    closings[number] = answered_at
                    self._prepare_round(number + 1)
                    if status["round"] == number:
                        self._start_task(self._serving.learn_routes(self._plan.preset.gap_s / 4))
                    if self._is_server_host:
                        await self._fetch_results()
            elif not self._is_server_host and answered_at:
                # Before the last round, a busy coordinator is likelier than a stopped one.
                is_complete = len(closings) >= self._plan.preset.last_round
                if time.time() > answered_at + (_SILENCE_S if is_complete else _EARLY_SILENCE_S):
                    return
            await asyncio.sleep(2 * POLL_INTERVAL_S if self._plan.hosts else POLL_INTERVAL_S)

    def _prepare_round(self, round_number: int) -> None:
        """Called once the previous round has closed."""
        plan, preset = self._plan, self._plan.preset
        if round_number == 2:
            self._start_task(self._injector.keep_paused(preset.paused_fraction, plan.seed, plan.created_at))
        if preset.is_counted(round_number) and not self._record.warm_up_emulator:
            self._record.warm_up_emulator = self._get_emulator_statistics()
        if round_number <= preset.last_round:
            for node in self._clinics:
                if node.name in self._record.nodes:
                    append_notes(self._state_directory, node.name, round_number)
            self._serving.select_sample(round_number)
        if kind := preset.faults_by_round.get(round_number):
            self._start_task(self._role_faults.inject_fault(kind, round_number))

    async def _fetch_results(self) -> None:
        results = self._record.round_results
        for result in await self._coordinator.fetch_results(results[-1].round if results else 0):
            results.append(result)
            self._record.round_openings[result.round] = result.opened_at
            print(f"round {result.round} closed after {result.duration_s:.1f} s", flush=True)


def _describe_machine(host: str) -> HostRecord:
    return HostRecord(
        host=host,
        processor=Path("/proc/cpuinfo")
        .read_text()
        .partition("model name")[2]
        .partition("\n")[0]
        .strip("\t :"),
        core_count=len(os.sched_getaffinity(0)),
        congestion_control=Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip(),
        started_at=time.time(),
    )


def run_host(
    bundle: Path, host: str, state_directory: Path, output_directory: Path, timeout_s: float
) -> None:
    """`state_directory` must not exist. The record is also written after a timeout, a signal or an error."""
    plan, record = load_plan(bundle), _describe_machine(host)
    if host not in (*plan.hosts, plan.server_host):
        raise InputError(f"the bundle {bundle} has no host {host!r}")
    if state_directory.exists():
        raise InputError(f"--state {state_directory} exists; expected a new directory")
    timeout_s += sum(map(plan.preset.get_gap_s, range(2, plan.preset.last_round + 1)))
    shutil.copytree(bundle / "network", state_directory / "network")
    output_directory.mkdir(parents=True, exist_ok=True)
    # Keeps room for the record, in case the nodes fill the disk.
    (reserve_file := state_directory / "reserve").write_bytes(bytes(_RESERVE_BYTES))
    # In another process, so that forked nodes do not inherit the memory of all clinics' notes.
    generator = multiprocessing.Process(target=write_notes, args=(plan, host, state_directory, bundle))
    generator.start()
    generator.join()
    if generator.exitcode:
        raise InputError(f"cannot write the notes to {state_directory}")
    if plan.preset.release:
        os.environ["PYTHONPATH"] = os.pathsep.join([str(bundle / RELEASE_NAME), *sys.path])
    options = plan.create_options(host, state_directory)
    with open_cluster(options) as running:
        nodes = [node for node in running.cluster.manifest.nodes if options.is_local(node.name)]
        record.nodes = {node.name: NodeRecord() for node in nodes}
        for node in nodes if plan.preset.release else ():
            _adapt_config_to_release(node, bundle / RELEASE_NAME)
        with suppress(PermissionError):
            os.nice(_NICENESS)
        try:
            uvloop.run(_HostRun(plan, running, record, state_directory).run_until_stopped(timeout_s))
        finally:
            reserve_file.unlink()
            record.updated_at = record.updated_at or time.time()
            for node in nodes:
                record.nodes[node.name].state_bytes = monitor.measure_directory(Path(node.state_directory))
            read_ledger(state_directory, record)
            write_record(record, output_directory)
            with gzip.open(output_directory / f"{host}.log.gz", "wb") as log:
                for node in nodes:
                    tail = Path(node.log_file).read_bytes()[-_LOG_TAIL_BYTES:]
                    log.writelines(b"%s %s\n" % (node.name.encode(), line) for line in tail.splitlines())
