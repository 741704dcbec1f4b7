"""Runs one machine's nodes and its part of the schedule. Started again after a power loss, it resumes."""

import asyncio
import multiprocessing
import os
import signal
import time
from contextlib import aclosing, closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, Final

import aiohttp
import msgspec
import psutil
import uvloop

from benchmarks.faults import probes, schedule
from benchmarks.faults.plan import SERVER_NAMES, Deployment
from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.protocol.reports import FleetView, Status
from peermoe.runtime.process_settings import raise_descriptor_limit, set_stop_handler
from peermoe.testing.checker.byte_counter import open_byte_counter
from peermoe.testing.checker.history import TrafficSample
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.injector import FaultInjector
from peermoe.testing.cluster.manifest import Node
from peermoe.testing.cluster.schedule import Fault
from peermoe.testing.cluster.supervisor import Program, Supervisor
from peermoe.testing.emulator.api_proxy import copy_stream

PAUSED_FRACTION: Final = 0.05
_POLL_INTERVAL_S: Final = 0.25
_FLEET_INTERVAL_S: Final = 1.0
# Targets are selected this long before a fault, so that every machine sees the roles from before it.
_SELECTION_LEAD_S: Final = 3.0
_LISTENER_INTERVAL_S: Final = 20.0
_COPY_AGE_S: Final = 8.0
# The rest of a disk loss's interval lets the coordinator notice it before the next one is considered.
_REPAIR_WAIT_S: Final = schedule.DISK_LOSS_INTERVAL_S - _COPY_AGE_S - 3


async def _forward_connection(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        api_reader, api_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy_stream(reader, api_writer), copy_stream(api_reader, writer))


def _fsync_copy(copy_directory: Path) -> None:
    """A power loss must not damage the copy, or it would be a different fault."""
    for path in copy_directory.rglob("*"):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


class _HostInjector(FaultInjector):
    def __init__(
        self, deployment: Deployment, host: str, start_at: float, supervisor: Supervisor, client: NodeClient
    ) -> None:
        super().__init__(deployment.manifest, supervisor, client, [])
        self._deployment, self._plan, self._host, self._start_at = deployment, deployment.plan, host, start_at
        self._supervisor, self._nodes, self._local_names = (
            supervisor,
            supervisor.nodes,
            list(supervisor.nodes),
        )
        self._armed_points: dict[str, str] = {}

    def write_event(self, kind: str, **fields: Any) -> None:
        with (self._deployment.output_directory / f"{self._host}.jsonl").open("ab") as file:
            event = {"kind": kind, "at_s": round(time.time() - self._start_at, 2), **fields}
            file.write(msgspec.json.encode(event) + b"\n")

    async def _sleep_until(self, at_s: float) -> None:
        await asyncio.sleep(self._start_at + at_s - time.time())

    async def _find_active(self) -> tuple[Node, Status]:
        while not (active := await self._client.find_active(self._manifest.servers)):
            await asyncio.sleep(_POLL_INTERVAL_S)
        return active

    async def _fetch_fleet(self) -> FleetView:
        while not (
            body := await self._client._send_request("GET", (await self._find_active())[0], "/v1/fleet")
        ):
            await asyncio.sleep(_POLL_INTERVAL_S)
        return msgspec.json.decode(body, type=FleetView)

    async def _rank_targets(self, role: str, seed: float, names: list[str]) -> list[str]:
        if role == "server":
            return [(await self._find_active())[0].name]
        fleet = await self._fetch_fleet() if role.endswith("holder") else None
        return schedule.rank_clinics(self._plan, role, fleet, seed, set(names))

    async def _inject_role_fault(self, fault: schedule.RoleFault) -> None:
        if (fault.role == "server") == {*SERVER_NAMES}.isdisjoint(self._local_names):
            return
        await self._sleep_until(fault.at_s - _SELECTION_LEAD_S)
        try:
            ranking = self._rank_targets(fault.role, fault.seed, list(self._plan.links))
            targets = (await asyncio.wait_for(ranking, _SELECTION_LEAD_S))[: fault.target_count]
        except TimeoutError:
            self.write_event("skipped", action=fault.action, role=fault.role)
            return
        await self._sleep_until(fault.at_s)
        await asyncio.gather(*(self._apply_action(fault, name) for name in {*targets} & {*self._local_names}))

    async def _apply_action(self, fault: schedule.RoleFault, name: str) -> None:
        self.write_event("fault", action=fault.action, role=fault.role, node=name)
        node, (action, _, scope) = self._nodes[name], fault.action.partition("_")
        if "." in fault.action:
            self._armed_points[name] = fault.action
            await self._client._send_request("POST", node, "/v1/faults/crash", {"point": fault.action})
        elif fault.action == "roll_back_model":
            body = {"round": max(0, (await self._find_active())[1].round - 2)}
            await self._client._send_request("POST", node, "/v1/rollbacks", body)
        else:
            fields = {"action": action, "scope": scope or "all", "duration_s": fault.duration_s}
            await self._apply_fault(msgspec.convert({"at_s": 0, "target": name, **fields}, Fault), 0, Path())

    def _write_verdict(self, verdict: probes.Verdict) -> None:
        self.write_event("verdict", rule=verdict[0], is_satisfied=verdict[1], detail=verdict[2])

    async def _partition_node(self, name: str, scope: str, duration_s: float) -> None:
        node, pid = self._nodes[name], self._supervisor.find_pid(name)
        was_serving = False
        # A paused clinic must not delay its fault.
        with suppress(TimeoutError):
            request = self._client._send_request("GET", node, probes.SHARED_WEIGHTS_PATH)
            was_serving = await asyncio.wait_for(request, _POLL_INTERVAL_S) is not None
        ends_at = asyncio.get_running_loop().time() + duration_s
        partition = asyncio.create_task(super()._partition_node(name, scope, duration_s))
        with suppress(TimeoutError, aiohttp.ClientError):
            async with asyncio.timeout_at(ends_at):
                await asyncio.sleep(_POLL_INTERVAL_S)
                if name in self._plan.links and await self._send_partition_scope(name):
                    async for verdict in probes.probe_partition(node, self._manifest.token, was_serving):
                        # A restart ends the partition, and the new process may refuse until it has joined.
                        if self._supervisor.find_pid(name) == pid:
                            self._write_verdict(verdict)
        await partition

    async def _probe_listeners(self, node: Node) -> None:
        while True:
            await asyncio.sleep(_LISTENER_INTERVAL_S)
            pid = self._supervisor.find_pid(node.name)
            if pid and await self._client.probe_node(node) in ("ready", "standby"):
                with suppress(psutil.Error):
                    verdict = await asyncio.to_thread(probes.probe_listeners, node, pid)
                    # A process that is being killed has closed its listeners.
                    if await self._client.is_listening(node) and self._supervisor.find_pid(node.name) == pid:
                        self._write_verdict(verdict)

    async def _probe_rounds(self, node: Node) -> None:
        last_round = 0
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            results = await self._client.fetch_rounds(node, last_round, _FLEET_INTERVAL_S)
            if results and (status := await self._client.fetch_status(node)):
                last_round = results[-1].round
                for result in results:
                    for verdict in probes.probe_round(result, status):
                        self._write_verdict(verdict)

    async def _list_under_replicated(self) -> set[str]:
        """Leave out earlier versions: on a paused holder they are left to expire, which takes 8 merges."""
        fleet = await self._fetch_fleet()
        heads = {f"expert {item.expert}, version {item.version}" for item in fleet.lineages}
        return {name for name in fleet.under_replicated if name in heads or not name.startswith("expert ")}

    async def _wait_for_repair(self) -> None:
        """Wait until each head and unmerged contribution has had two live holders since this call.

        Among 1,000 clinics of which 5% are paused, they seldom all have two at the same moment.
        """
        subjects = await self._list_under_replicated()
        while subjects:
            await asyncio.sleep(_FLEET_INTERVAL_S)
            subjects &= await self._list_under_replicated()

    async def _inject_disk_loss(self, loss: schedule.DiskLoss) -> None:
        await self._sleep_until(loss.at_s)
        names = [
            name for name in self._local_names if loss.role == "witness" or not self._nodes[name].witness
        ]
        copy_directory = self._deployment.state_directory / f"copy-{loss.at_s:.0f}"
        try:
            async with asyncio.timeout(_COPY_AGE_S + _REPAIR_WAIT_S):
                is_server = loss.role == "server"
                name = names[0] if is_server else (await self._rank_targets(loss.role, loss.seed, names))[0]
                if loss.action == "rollback":
                    await self._copy_state(name, copy_directory)
                    await asyncio.to_thread(_fsync_copy, copy_directory)
                if not is_server:
                    await self._wait_for_repair()
                await self._sleep_until(loss.at_s + _COPY_AGE_S)
                while self._supervisor.find_pid(name) is None:
                    await asyncio.sleep(_POLL_INTERVAL_S)
        except TimeoutError:
            self.write_event("skipped", action=loss.action, role=loss.role)
            return
        self.write_event("fault", action=loss.action, role=loss.role, node=name)
        fault = msgspec.convert({"at_s": 0, "target": name, "action": loss.action}, Fault)
        await self._restart_node(fault, copy_directory if loss.action == "rollback" else None)

    async def _keep_clinics_paused(self) -> None:
        with suppress(TimeoutError):
            pauses = self.keep_paused(PAUSED_FRACTION, self._plan.seed, self._start_at)
            await asyncio.wait_for(pauses, self._start_at + self._plan.duration_s - time.time())

    async def _restart_exited_nodes(self) -> None:
        while True:
            for name, exit_code in self._supervisor.collect_exit_codes().items():
                point = self._armed_points.pop(name, None) if exit_code == -signal.SIGKILL else None
                self.write_event("crashed" if point else "exited", node=name, action=point, code=exit_code)
                self._supervisor.start_node(name)
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _sample_server_bytes(self, node: Node) -> None:
        with open_byte_counter(node) as count_bytes:
            while True:
                await asyncio.sleep(_POLL_INTERVAL_S)
                before = await self._client.fetch_status(node)
                outside_bytes, _ = await asyncio.to_thread(count_bytes, node)
                after = await self._client.fetch_status(node, has_exact_bytes=True)
                if before and after and (before.epoch, before.round) == (after.epoch, after.round):
                    sample = TrafficSample(
                        time_s=time.time() - self._start_at,
                        round=after.round,
                        epoch=after.epoch,
                        record_count=after.sequence,
                        full_model_exchange_bytes=after.full_model_exchange_bytes,
                        metered_bytes=after.server_bytes,
                        period_s=after.allowance_period_s,
                        outside_bytes=outside_bytes,
                        later_outside_bytes=(await asyncio.to_thread(count_bytes, node))[0],
                    )
                    self.write_event("traffic", sample=sample)

    async def run_nodes(self, is_counting_bytes: bool) -> None:
        self.write_event("host_started")
        async with asyncio.TaskGroup() as tasks:
            for name in self._local_names:
                node, port = self._nodes[name], self._deployment.api_ports[name]
                await asyncio.start_server(partial(_forward_connection, port), node.address, port)
                self._supervisor.start_node(name)
                tasks.create_task(self._probe_listeners(node))
                if name in SERVER_NAMES:
                    tasks.create_task(self._probe_rounds(node))
                if is_counting_bytes and name in SERVER_NAMES:
                    tasks.create_task(self._sample_server_bytes(node))
            tasks.create_task(self._restart_exited_nodes())
            tasks.create_task(self._keep_clinics_paused())
            elapsed_s = time.time() - self._start_at
            for fault in schedule.generate_transient_faults(self._plan):
                if fault.at_s - _SELECTION_LEAD_S > elapsed_s:
                    tasks.create_task(self._inject_role_fault(fault))
            for loss in schedule.generate_disk_losses(self._plan):
                if loss.at_s > elapsed_s and loss.host == self._host:
                    tasks.create_task(self._inject_disk_loss(loss))


def _write_notes(deployment: Deployment, names: set[str]) -> None:
    clinics = generate_clinics("conflict", len(deployment.plan.links), deployment.plan.seed)
    write_data_directory([clinic for clinic in clinics if clinic.name in names], deployment.data_directory)


def run_host(deployment: Deployment, host: str, start_at: float, is_counting_bytes: bool) -> None:
    """Run until SIGINT or SIGTERM. `start_at` is the Unix time at which the schedule begins."""
    plan = deployment.plan
    nodes = [node for node in deployment.manifest.nodes if plan.hosts[node.name] == host]
    raise_descriptor_limit()
    if (
        names := plan.links.keys() & {node.name for node in nodes}
    ) and not deployment.data_directory.exists():
        # In another process, so that forked nodes do not inherit the memory of all clinics' notes.
        generator = multiprocessing.Process(target=_write_notes, args=(deployment, names))
        generator.start()
        generator.join()
    for node in nodes:
        deployment.write_node_config(node)
        Path(node.state_directory).mkdir(parents=True, exist_ok=True)

    async def run_until_stopped(supervisor: Supervisor) -> None:
        async with aclosing(NodeClient(deployment.manifest.token)) as client:
            injector = _HostInjector(deployment, host, start_at, supervisor, client)
            task = asyncio.create_task(injector.run_nodes(is_counting_bytes))
            set_stop_handler(task.cancel)
            with suppress(asyncio.CancelledError):
                await task

    with closing(Supervisor(list(map(Program, nodes)))) as supervisor:
        uvloop.run(run_until_stopped(supervisor))
