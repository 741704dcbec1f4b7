"""The faults of `failure-at-peak`. Every machine derives the same ones from the coordinator's API."""

import asyncio
import signal
import statistics
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Final

from benchmarks.speed.coordinator import CoordinatorClient, sleep_until
from benchmarks.speed.notes import BULK_ARRIVAL, append_notes
from benchmarks.speed.plan import Plan
from benchmarks.speed.presets import FAULT_ROUND_INTERVAL, RoleFault
from peermoe.protocol.reports import RoundResult
from peermoe.testing.cluster import processes
from peermoe.testing.cluster.assembly import OpenCluster
from peermoe.testing.cluster.injector import FaultInjector
from peermoe.testing.cluster.report import FaultEvent
from peermoe.testing.cluster.schedule import Fault

# A slow holder runs for 5% of each period.
_DUTY_CYCLE: Final = ((signal.SIGSTOP, 0.095), (signal.SIGCONT, 0.005))
# How long before the request to open the round these faults begin. The others begin in the round.
_LEAD_TIMES_S: Final = {"bulk-notes": 3.0, "kill-idle-coordinator": 0.5, "pause-idle-coordinator": 0.5}


class RoleFaults:
    def __init__(
        self,
        plan: Plan,
        running: OpenCluster,
        coordinator: CoordinatorClient,
        injector: FaultInjector,
        log: list[FaultEvent],
        state_directory: Path,
    ) -> None:
        self._plan, self._coordinator, self._injector, self._log = plan, coordinator, injector, log
        self._supervisor, self._manifest = running.supervisor, running.cluster.manifest
        self._state_directory = state_directory

    async def inject_fault(self, kind: RoleFault, round_number: int) -> None:
        """Call this once the previous round has closed."""
        preset = self._plan.preset
        previous = (await self._coordinator.wait_for_results(round_number - 2))[0]
        targets = list(filter(self._supervisor.has_node, await self._select_targets(kind, previous)))
        if not targets:
            return
        starts_at = previous.opened_at + previous.duration_s + preset.get_gap_s(round_number)
        await sleep_until(starts_at - _LEAD_TIMES_S.get(kind, 0))
        if kind not in _LEAD_TIMES_S:
            # The peak is when half of the clinics had saved in the previous round.
            peak_s = statistics.median(item.saved_s for item in previous.clinics.values() if item.saved_s)
            await sleep_until(await self._coordinator.wait_for_opening(round_number) + peak_s)
        period_s = previous.duration_s + preset.gap_s
        # A fault ends between rounds. One that degrades the fleet also lasts through the next round.
        duration_s = period_s * (1.5 if kind in ("slow-holder", "pause-third") or "domain" in kind else 0.75)
        if kind == "bulk-notes":
            append_notes(self._state_directory, targets[0], BULK_ARRIVAL)
            self._log_fault(kind, targets[0], FAULT_ROUND_INTERVAL * period_s)
        elif kind == "slow-holder":
            self._log_fault(kind, targets[0], duration_s)
            await self._throttle_node(targets[0], time.time() + duration_s)
        else:
            action = "kill" if "kill" in kind else "pause" if "pause" in kind else "partition"
            faults = [Fault(at_s=0, action=action, target=name, duration_s=duration_s) for name in targets]
            await self._injector.run_schedule(faults, time.time(), self._state_directory)

    async def _select_targets(self, kind: RoleFault, previous: RoundResult) -> Sequence[str]:
        if "domain" in kind:
            # The last domain has no coordinator.
            domains = {node.name: node.domain for node in self._manifest.nodes}
            active_domain = domains[self._coordinator.active_name]
            lost = active_domain if "coordinator" in kind else max(filter(None, domains.values()))
            return [name for name, domain in domains.items() if domain == lost]
        if "coordinator" in kind:
            return [self._coordinator.active_name]
        if kind == "bulk-notes":
            return [self._plan.find_bulk_clinic()]
        if kind == "pause-third":
            # Every third in this order is a third of each link tier, and a minority of the witnesses.
            witnesses = {node.name for node in self._manifest.clinics if node.witness}
            return sorted(self._plan.place_clinics(), key=lambda name: name not in witnesses)[2::3]
        merges = (item for item in previous.lineages if item.expert != "shared")
        busiest = max(merges, key=lambda item: item.merged_count)
        lineages = (await self._coordinator.wait_for_json("/v1/fleet"))["lineages"]
        # A merge's roots are the holders of its lineage's head.
        holders = max(
            (item for item in lineages if item["expert"] == busiest.expert),
            key=lambda item: (item["lineage"] == busiest.lineage, item["user_count"]),
        )["holders"]
        if kind == "cut-off-clinic":
            # A clinic that holds others' contributions, so that more than its own are affected.
            others = previous.clinics.keys() - holders
            return [max(others, key=lambda name: (previous.clinics[name].upload_bytes, name))]
        return holders[: 2 if kind == "pause-holders" else 1]

    def _log_fault(self, kind: RoleFault, name: str, duration_s: float) -> None:
        now = time.time()
        self._log.append(FaultEvent(action=kind, node=name, started_at=now, ended_at=now + duration_s))

    async def _throttle_node(self, name: str, ends_at: float) -> None:
        pids = processes.list_process_tree(pid) if (pid := self._supervisor.find_pid(name)) else []
        while time.time() < ends_at:
            for signal_number, duration_s in _DUTY_CYCLE:
                for pid in pids:
                    processes.send_signal(pid, signal_number)
                await asyncio.sleep(duration_s)
