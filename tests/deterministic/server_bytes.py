"""The schedule's actions and rule for P3. The actions run with an allowance as small as a real network's."""

import asyncio
import contextlib

from peermoe.config import split_address
from peermoe.errors import RefusalError

ALLOWANCE_BYTES_PER_CLINIC = 100_000
ROUND_INTERVAL_S = 20.0


class ServerTraffic:
    """Counts what an outside observer of the coordinators' addresses would, and checks each round's share."""

    def __init__(self, schedule, allowance_bytes, period_s):
        self._schedule = schedule
        self._allowance_bytes, self._period_s = allowance_bytes, period_s
        self._round, self._round_started_at, self._byte_count = 0, 0.0, 0

    def count_bytes(self, node_names, byte_count):
        schedule, oracle = self._schedule, self._schedule.oracle
        for node in schedule.coordinators:
            if node.name not in node_names:
                continue
            if node.process and node.process.is_alive and node.service:
                node.service.meter._closed_bytes += byte_count
            if oracle.round != self._round:
                self._round, self._round_started_at, self._byte_count = oracle.round, schedule.world.now, 0
            self._byte_count += byte_count
            # A round that outlasts its interval has one allowance for each interval.
            limit = self._allowance_bytes * max(
                (schedule.world.now - self._round_started_at) / self._period_s, 1
            )
            if self._byte_count > limit:
                message = (
                    f"P3: {self._byte_count} server bytes after round {self._round}; {limit:.0f} allowed"
                )
                schedule.world.errors.append(AssertionError(message))


def _loop_crashes(schedule, list_nodes):
    generator, world = schedule.random, schedule.world
    uptime_s, loses_disk = generator.choice((0.1, 0.5, 2.0)), generator.random() < 0.3
    ends_at = world.now + generator.uniform(1, 3) * ROUND_INTERVAL_S
    while world.now < ends_at:
        for node in list_nodes():
            images = node.stop_process()
            node.start_process({} if loses_disk and node in schedule.coordinators else images, 0.05)
        world.run_until(world.now + uptime_s * generator.uniform(0.5, 1.5))
    return f"every {uptime_s} s until {ends_at:.1f} s"


def loop_coordinator_crashes(schedule):
    return _loop_crashes(schedule, lambda: schedule.coordinators[:1])


def loop_clinic_crashes(schedule):
    nodes = [node for node in schedule.clinics.values() if not node.config.witness] or [
        schedule.clinics["clinic-0"]
    ]
    return _loop_crashes(schedule, lambda: nodes)


def loop_all_crashes(schedule):
    """Both coordinators and the clinics without a witness lose their disks at every start."""
    generator, world = schedule.random, schedule.world
    uptime_s, ends_at = generator.choice((1.0, 2.0, 4.0)), world.now + 4 * ROUND_INTERVAL_S
    wiped_nodes = [*schedule.coordinators, *(n for n in schedule.clinics.values() if not n.config.witness)]
    while world.now < ends_at:
        for node in schedule.list_nodes():
            images = node.stop_process()
            # Only a clinic's cached files are lost, because the loss of several blob stores could violate P1.
            kept_images = {} if node in schedule.coordinators else images | {"cache": {}}
            node.start_process(kept_images if node in wiped_nodes else images, 0.05)
        world.run_until(world.now + uptime_s * generator.uniform(0.5, 1.5))
    return f"every {uptime_s} s until {ends_at:.1f} s"


def reset_peers_and_retry(schedule):
    """Restarted clinics' peers answer with resets, while clients keep reading and submitting."""
    schedule.advance_time(2)
    world = schedule.world
    ends_at = world.now + schedule.random.uniform(0.5, 1) * ROUND_INTERVAL_S
    for node in schedule.clinics.values():
        node.start_process(node.stop_process())
        for expert in schedule.genesis.initial_digests:
            node.process.run_function(
                node.tasks.start_task, _retry_reads(node.service.model, expert, ends_at)
            )
    world.refused_addresses = {split_address(f"{name}:1") for name in schedule.clinics}
    while world.now < ends_at:
        schedule.submit_contribution()
        schedule.advance_time(0.02)
    world.refused_addresses = set()
    return f"until {ends_at:.1f} s"


async def _retry_reads(model, expert, ends_at):
    while asyncio.get_running_loop().time() < ends_at:
        with contextlib.suppress(RefusalError):
            await model.wait_for_versions({expert: 0})
        await asyncio.sleep(0.05)


ACTIONS = {
    action.__name__: action
    for action in (loop_coordinator_crashes, loop_clinic_crashes, loop_all_crashes, reset_peers_and_retry)
}
