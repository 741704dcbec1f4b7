"""Runs one machine's part of a benchmark. The coordinator's machine runs the checker, and ends the run."""

import asyncio
import multiprocessing
import os
import shutil
import signal
import sys
import time
import tomllib
from collections.abc import Coroutine
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Any, Final

import aiohttp
import msgspec
import tomli_w
import uvloop

from benchmarks.speed import monitor
from benchmarks.speed.plan import RELEASE_NAME, Plan, load_plan, write_notes
from benchmarks.speed.records import HostRecord, Merge, NodeRecord, write_record
from benchmarks.speed.role_faults import FAULT_ROUND_INTERVAL, select_faults
from peermoe.errors import InputError
from peermoe.protocol.reports import RoundResult
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.assembly import OpenCluster, open_cluster
from peermoe.testing.cluster.injector import FaultInjector
from peermoe.testing.cluster.manifest import MANIFEST_NAME, Node
from peermoe.testing.emulator.forwarder import Statistics

_REQUEST_TIMEOUT_S: Final = 5.0
_LOCAL_POLL_INTERVAL_S: Final = 0.5
# A status costs the coordinator time in proportion to the clinics, so a large run's machines ask rarely.
_POLL_S_PER_HOST: Final = 0.03
# The other machines stop once no coordinator has answered for this long.
_SILENCE_S: Final = 12.0
_RESERVE_BYTES: Final = 64 << 20
_LOG_TAIL_BYTES: Final = 16 * 1024
# The checker only reads, because its contributions would change the workload.
_CHECKER_OPTIONS: Final = "--duration 86400 --readers 1 --traced-experts 1 --settle-timeout 60"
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
        self._plan, self._running, self._record, self._state_directory = (
            plan,
            running,
            record,
            state_directory,
        )
        self._manifest = running.cluster.manifest
        self._servers = self._manifest.servers
        self._is_server_host = record.host == plan.server_host
        self._last_round = plan.preset.warm_up_round_count + plan.preset.round_count
        self._background_tasks: list[asyncio.Task[None]] = []

    async def run_until_stopped(self, timeout_s: float) -> None:
        task = asyncio.create_task(self._run_benchmark())
        asyncio.get_running_loop().call_later(timeout_s, task.cancel)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        try:
            with suppress(asyncio.CancelledError):
                await task
        finally:
            self._record.emulator = self._get_emulator_statistics()

    async def _run_benchmark(self) -> None:
        for name in self._record.nodes:
            self._running.supervisor.start_node(name)
        self._session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {self._manifest.token}"},
            timeout=aiohttp.ClientTimeout(total=_REQUEST_TIMEOUT_S),
            connector=aiohttp.TCPConnector(limit=0),
        )
        async with self._session, aclosing(NodeClient(self._manifest.token)) as client:
            self._injector = FaultInjector(
                self._manifest, self._running.supervisor, client, self._record.faults
            )
            async with asyncio.TaskGroup() as self._tasks:
                self._start_task(monitor.sample_usage(self._running, self._record, self._state_directory))
                for node in self._manifest.clinics:
                    if self._running.emulator and node.name in self._record.nodes:
                        self._start_task(
                            monitor.sample_versions(self._session, node, self._record.nodes[node.name])
                        )
                rounds = self._start_task(self._follow_rounds())
                await (self._check_run() if self._is_server_host else rounds)
                self._record.updated_at = time.time()
                for task in self._background_tasks:
                    task.cancel()

    def _get_emulator_statistics(self) -> Statistics | None:
        return self._running.emulator.get_statistics() if self._running.emulator else None

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._background_tasks.append(task := self._tasks.create_task(coroutine))
        return task

    async def _fetch_json(self, path: str) -> Any:
        """Return the answer of whichever coordinator is active, or None."""
        for node in list(self._servers):
            with suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.get(node.api_url + path) as response:
                    if response.ok:
                        self._servers.sort(key=lambda server: server is not node)
                        return msgspec.json.decode(await response.read())
        return None

    async def _follow_rounds(self) -> None:
        """Start the faults when they are due. Return once the coordinator's machine has stopped."""
        preset, openings, answered_at = self._plan.preset, self._record.round_openings, None
        is_polling_often = self._is_server_host or preset.role_faults
        interval_s = max(
            _LOCAL_POLL_INTERVAL_S, 0 if is_polling_often else _POLL_S_PER_HOST * len(self._plan.hosts)
        )
        while self._is_server_host or answered_at is None or time.time() < answered_at + _SILENCE_S:
            if status := await self._fetch_json("/v1/status?confirm=false"):
                answered_at, number = time.time(), status["round"]
                if status["round_opened_at"] and number not in openings:
                    if not openings:
                        seed, origin_at = self._plan.seed, self._plan.created_at
                        self._start_task(self._injector.keep_paused(preset.paused_fraction, seed, origin_at))
                    if number > preset.warm_up_round_count and not self._record.warm_up_emulator:
                        self._record.warm_up_emulator = self._get_emulator_statistics()
                    openings[number] = status["round_opened_at"]
                    self._start_task(self._inject_role_fault(number))
                if self._is_server_host:
                    await self._fetch_results()
            await asyncio.sleep(interval_s)

    async def _inject_role_fault(self, round_number: int) -> None:
        preset, opened_at = self._plan.preset, self._record.round_openings[round_number]
        index, remainder = divmod(round_number - preset.warm_up_round_count, FAULT_ROUND_INTERVAL)
        if not preset.role_faults:
            return
        if (index, remainder) == (0, FAULT_ROUND_INTERVAL - 1):
            page = await self._fetch_json(f"/v1/rounds?after={round_number - 2}")
            self._ordinary_round = msgspec.convert(page["rounds"][0], RoundResult)
        elif remainder == 0 and 1 <= index <= len(preset.role_faults):
            kind, active_server = preset.role_faults[index - 1], self._servers[0].name
            # Another machine may already have stopped the coordinator.
            while not (fleet := await self._fetch_json("/v1/fleet")):
                await asyncio.sleep(_LOCAL_POLL_INTERVAL_S)
            faults = select_faults(kind, fleet, self._ordinary_round, active_server)
            await self._injector.run_schedule(faults, opened_at, self._state_directory)

    async def _fetch_results(self) -> None:
        results = self._record.round_results
        page = await self._fetch_json(f"/v1/rounds?after={results[-1].round if results else 0}")
        for result in msgspec.convert(page["rounds"] if page else [], list[RoundResult]):
            results.append(result)
            self._record.round_openings.setdefault(result.round, result.opened_at)
            print(f"round {result.round} closed after {result.duration_s:.1f} s", flush=True)

    async def _wait_for_round(self, round_number: int) -> None:
        while max(self._record.round_openings, default=0) < round_number:
            for name, node in self._record.nodes.items():
                if node.exit_code is not None and not self._plan.preset.role_faults:
                    raise InputError(f"{name} has exited; see its log in the output directory")
            await asyncio.sleep(_LOCAL_POLL_INTERVAL_S)

    async def _check_run(self) -> None:
        await self._wait_for_round(2)
        directory = self._state_directory
        replace_file(directory / MANIFEST_NAME, msgspec.json.encode(self._manifest))
        arguments = f"check --cluster {MANIFEST_NAME} --report checker.json --history history.jsonl"
        checker = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "peermoe", *arguments.split(), *_CHECKER_OPTIONS.split()),
            cwd=directory,
            stdout=asyncio.subprocess.DEVNULL,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
        )
        try:
            # The slowest clinics finish downloading a round's steps during the next one.
            await self._wait_for_round(self._last_round + 2)
            with suppress(ProcessLookupError):
                checker.send_signal(signal.SIGUSR1)
            await checker.wait()
            with suppress(FileNotFoundError):
                self._record.checker_report = msgspec.json.decode((directory / "checker.json").read_bytes())
        finally:
            with suppress(ProcessLookupError):
                checker.kill()


def _read_merges(history_file: Path) -> list[Merge]:
    """Take the ledger from the checker's history, which spares the coordinator a second reader."""
    authors, merges = {}, []
    with suppress(FileNotFoundError, msgspec.DecodeError), history_file.open("rb") as lines:
        for record in (item for line in lines for item in msgspec.json.decode(line).get("new_records", ())):
            if record["type"] == "contribution_saved":
                authors[record["contribution_id"]] = record["clinic"]
            elif record["type"] == "version_committed" and isinstance(record["expert"], int):
                clinics = [
                    authors[item["contribution_id"]]
                    for item in record["contributions"]
                    if item["coefficient"] > 0
                ]
                merges.append(
                    Merge(record["round"], record["expert"], record["lineage"], record["version"], clinics)
                )
    return merges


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
    shutil.copytree(bundle / "network", state_directory / "network")
    output_directory.mkdir(parents=True, exist_ok=True)
    # Keeps room for the record, in case the nodes fill the disk.
    (reserve_file := state_directory / "reserve").write_bytes(bytes(_RESERVE_BYTES))
    # In another process, so that forked nodes do not inherit the memory of all clinics' notes.
    generator = multiprocessing.Process(target=write_notes, args=(plan, host, state_directory / "data"))
    generator.start()
    generator.join()
    if plan.preset.release:
        os.environ["PYTHONPATH"] = os.pathsep.join([str(bundle / RELEASE_NAME), *sys.path])
    options = plan.create_options(host, state_directory)
    with open_cluster(options) as running:
        nodes = [node for node in running.cluster.manifest.nodes if options.is_local(node.name)]
        record.nodes = {node.name: NodeRecord() for node in nodes}
        for node in nodes if plan.preset.release else ():
            _adapt_config_to_release(node, bundle / RELEASE_NAME)
        try:
            uvloop.run(_HostRun(plan, running, record, state_directory).run_until_stopped(timeout_s))
        finally:
            reserve_file.unlink()
            record.updated_at = record.updated_at or time.time()
            for node in nodes:
                record.nodes[node.name].state_bytes = monitor.measure_directory(Path(node.state_directory))
            record.merges = _read_merges(state_directory / "history.jsonl")
            write_record(record, output_directory)
            with (output_directory / f"{host}.log").open("wb") as log:
                for node in nodes:
                    tail = Path(node.log_file).read_bytes()[-_LOG_TAIL_BYTES:]
                    log.writelines(b"%s %s\n" % (node.name.encode(), line) for line in tail.splitlines())
