"""Runs a local cluster: starts its nodes, follows its rounds, injects faults and writes the report."""

import asyncio
import signal
import statistics
import time
from bisect import insort
from collections import Counter
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Final, Protocol

import msgspec

from peermoe.data.links import FAULT_TOLERANT_INBOUND_COUNT
from peermoe.errors import InputError
from peermoe.protocol.reports import RoundResult, Status
from peermoe.runtime.process_settings import set_stop_handler
from peermoe.storage.files import replace_file
from peermoe.testing.cluster import processes
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.assembly import (
    OpenCluster,
    create_report,
    create_workload,
    get_copy_parent,
    open_cluster,
)
from peermoe.testing.cluster.injector import FaultInjector
from peermoe.testing.cluster.manifest import MANIFEST_NAME, Manifest, Node
from peermoe.testing.cluster.options import ClusterOptions
from peermoe.testing.cluster.report import Report, RoundReport, compute_round_report

_POLL_INTERVAL_S: Final = 0.1
# A status costs the coordinator one system call per clinic.
_POLL_S_PER_CLINIC: Final = 0.0005
_RESULT_WAIT_S: Final = 5.0
_START_TIMEOUT_S: Final = 600.0
_READINESS_PROBE_COUNT: Final = 8


class Observer(Protocol):
    """Shows a run's progress. It must start no thread before `show_ready`, because the launcher forks."""

    def show_ready(self, manifest: Manifest, report: Report) -> None: ...

    def show_status(self, status: Status) -> None: ...

    def show_round(self, round_report: RoundReport, report: Report) -> None: ...

    def show_warning(self, message: str) -> None: ...


def _describe_exit(node: Node, exit_code: int) -> str:
    if exit_code < 0:
        return f"{node.name} was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    last_line = Path(node.log_file).read_text(errors="replace").strip().rpartition("\n")[2]
    return f"{node.name} exited with code {exit_code}: {last_line[:1000]} (log: {node.log_file})"


class _Run:
    def __init__(
        self, options: ClusterOptions, running: OpenCluster, observer: Observer, started_at: float
    ) -> None:
        self._options = options
        self._cluster = cluster = running.cluster
        self._manifest = cluster.manifest
        self._supervisor = running.supervisor
        self._observer = observer
        self._started_at = started_at
        self._last_rounds = Counter[str]()
        self._first_round_at = 0.0
        self._has_first_round = asyncio.Event()
        self._is_report_written = False
        self._workload = create_workload(options, cluster.genesis)
        self.report = create_report(options, cluster.genesis)

    async def run_until_stopped(self) -> None:
        task = asyncio.create_task(self._run_rounds())
        set_stop_handler(task.cancel)
        try:
            with suppress(asyncio.CancelledError):
                await task
        except* InputError as errors:
            error: BaseException = errors
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            raise error from None
        if not self._is_report_written and self.report.startup_s is not None:
            self._write_report()

    async def _run_rounds(self) -> None:
        options = self._options
        async with aclosing(NodeClient(self._manifest.token)) as client, asyncio.TaskGroup() as tasks:
            watcher = tasks.create_task(self._watch_exits())
            await self._start_nodes(client)
            await self._wait_for_nodes(client)
            manifest_content = msgspec.json.format(msgspec.json.encode(self._manifest))
            replace_file(options.state_directory / MANIFEST_NAME, manifest_content)
            self.report.startup_s = time.time() - self._started_at
            self._observer.show_ready(self._manifest, self.report)

            injector = FaultInjector(self._manifest, self._supervisor, client, self.report.faults)
            pauses = tasks.create_task(self._inject_pauses(injector))
            schedule = tasks.create_task(self._inject_schedule(injector))
            followers = [
                tasks.create_task(self._follow_results(client, node)) for node in self._manifest.servers
            ]
            while not await self._poll_coordinator(client):
                # Faults start when the first round is seen.
                clinic_count = len(options.clinics) if self._has_first_round.is_set() else 0
                await asyncio.sleep(max(_POLL_INTERVAL_S, _POLL_S_PER_CLINIC * clinic_count))
            for task in (pauses, *followers):
                task.cancel()
            await asyncio.wait([pauses])
            self._write_report()
            if not options.keep_running:
                schedule.cancel()
                watcher.cancel()

    async def _watch_exits(self) -> None:
        nodes = {node.name: node for node in self._manifest.nodes}
        while True:
            for name, exit_code in self._supervisor.collect_exit_codes().items():
                message = _describe_exit(nodes[name], exit_code)
                if self._options.fail_on_node_exit or self.report.startup_s is None:
                    raise InputError(message)
                self._observer.show_warning(message)
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _start_nodes(self, client: NodeClient) -> None:
        """The first coordinator that the witnesses reach becomes active, so all must listen first."""
        manifest, deadline = self._manifest, time.monotonic() + _START_TIMEOUT_S
        for node in manifest.servers:
            self._supervisor.start_node(node.name)
        for node in manifest.servers if manifest.standbys else ():
            while not await client.is_listening(node) and time.monotonic() < deadline:
                await asyncio.sleep(_POLL_INTERVAL_S / 2)
        for node in manifest.clinics:
            self._supervisor.start_node(node.name)
            await asyncio.sleep(0)

    async def _wait_for_nodes(self, client: NodeClient) -> None:
        nodes = iter(self._manifest.nodes)
        deadline = time.monotonic() + _START_TIMEOUT_S

        async def probe_nodes() -> None:
            for node in nodes:
                while not (state := await client.probe_node(node)):
                    if time.monotonic() > deadline:
                        raise InputError(
                            f"{node.name} is not ready after {_START_TIMEOUT_S:.0f} s; see {node.log_file}"
                        )
                    await asyncio.sleep(_POLL_INTERVAL_S / 2)
                if state == "revoked":
                    self._observer.show_warning(
                        f"{node.name} is revoked, and the first round waits for it for "
                        f"{self._options.rounds.start_timeout_s:.0f} s; remove it from the data directory"
                    )

        async with asyncio.TaskGroup() as tasks:
            for _ in range(_READINESS_PROBE_COUNT):
                tasks.create_task(probe_nodes())

    async def _inject_pauses(self, injector: FaultInjector) -> None:
        await self._has_first_round.wait()
        await injector.keep_paused(self._options.paused_fraction, self._cluster.seed, time.time())

    async def _inject_schedule(self, injector: FaultInjector) -> None:
        await self._has_first_round.wait()
        await injector.run_schedule(
            self._cluster.faults, self._first_round_at, get_copy_parent(self._options)
        )

    async def _poll_coordinator(self, client: NodeClient) -> bool:
        """Return True once the last round is in the report."""
        # In this order, the results include every round that was closed when the status said "finished".
        if not (active := await client.find_active(self._manifest.servers)):
            return False
        node, status = active
        is_finished = status.phase == "finished"
        if is_finished and not await self._fetch_results(client, node, 0):
            return False
        if status.round_opened_at is not None:
            self._record_opening(status.round_opened_at)
        self._observer.show_status(status)
        return is_finished

    async def _follow_results(self, client: NodeClient, node: Node) -> None:
        """Only the coordinator that closed a round has its result, so that is fetched at once."""
        while True:
            if not await self._fetch_results(client, node, _RESULT_WAIT_S):
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def _fetch_results(self, client: NodeClient, node: Node, wait_s: float) -> bool:
        """Return whether the coordinator has answered."""
        results = await client.fetch_rounds(node, self._last_rounds[node.name], wait_s)
        for result in results or ():
            if result.round > self._last_rounds[node.name]:
                self._last_rounds[node.name] = result.round
                if self._record_opening(result.opened_at) and result.training:
                    self._add_round(result)
        return results is not None

    def _record_opening(self, opened_at: float) -> bool:
        """Return False for a round that an earlier run on this state opened."""
        if opened_at < self._started_at:
            return False
        self._first_round_at = self._first_round_at or opened_at
        self._has_first_round.set()
        return True

    def _add_round(self, result: RoundResult) -> None:
        round_report = compute_round_report(result, self._workload, self.report.faults)
        insort(self.report.rounds, round_report, key=lambda item: item.round)
        if self.report.round_results is not msgspec.UNSET:
            insort(self.report.round_results, result, key=lambda item: item.round)
        self._observer.show_round(round_report, self.report)

    def _write_report(self) -> None:
        pids = filter(None, (self._supervisor.find_pid(node.name) for node in self._manifest.clinics))
        if usages := list(filter(None, map(processes.measure_memory, pids))):
            self.report.mean_pss_bytes = round(statistics.fmean(usage.pss_bytes for usage in usages))
            self.report.peak_rss_bytes = max(usage.peak_rss_bytes for usage in usages)
        if self._options.report_file:
            content = msgspec.json.format(msgspec.json.encode(self.report)) + b"\n"
            replace_file(self._options.report_file, content, 0o644)
        self._is_report_written = True


def run_cluster(options: ClusterOptions, observer: Observer) -> Report:
    """Return after the last round, or after SIGINT or SIGTERM. No node outlives this call."""
    started_at = time.time()
    with open_cluster(options) as running:
        inbound_count = sum(node.inbound for node in running.cluster.manifest.clinics)
        if inbound_count < FAULT_TOLERANT_INBOUND_COUNT:
            observer.show_warning(
                f"only {inbound_count} clinics are inbound; progress through a failure needs "
                f"{FAULT_TOLERANT_INBOUND_COUNT}"
            )
        run = _Run(options, running, observer, started_at)
        asyncio.run(run.run_until_stopped())
    return run.report
