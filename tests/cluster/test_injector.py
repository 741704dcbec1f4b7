import asyncio
import signal
import time
from itertools import islice
from types import SimpleNamespace

import pytest

from peermoe.testing.cluster import injector, schedule
from peermoe.testing.cluster.schedule import Fault


class RecordingSupervisor:
    def __init__(self, names):
        self.running = set(names)
        self.paused = set()
        self.start_count = 0

    def has_node(self, name):
        return name != "remote"

    def find_pid(self, name):
        return 1 if name in self.running else None

    def signal_node(self, name, signal_number):
        if name in self.running:
            (self.paused.add if signal_number == signal.SIGSTOP else self.paused.discard)(name)

    def kill_nodes(self, name):
        self.running.discard(name)
        self.paused.discard(name)

    def start_node(self, name):
        self.running.add(name)
        self.start_count += 1


def create_injector(clinic_count):
    nodes = [SimpleNamespace(name=str(index)) for index in range(clinic_count)]
    supervisor, log = RecordingSupervisor(node.name for node in nodes), []
    manifest = SimpleNamespace(nodes=nodes, clinics=nodes)
    return injector.FaultInjector(manifest, supervisor, None, log), supervisor, log


@pytest.mark.parametrize(("clinic_count", "expected_counts"), [(100, {5}), (30, {1, 2}), (8, {0, 1})])
def test_the_paused_share_is_kept(clinic_count, expected_counts):
    pauses = list(islice(schedule.generate_pauses(list(map(str, range(clinic_count))), 0.05, seed=0), 300))
    counts = [
        len({pause.target for pause in pauses if pause.at_s <= time_s < pause.at_s + pause.duration_s})
        for time_s in range(int(pauses[-1].at_s))
    ]
    assert set(counts) == expected_counts
    assert sum(counts) / len(counts) == pytest.approx(0.05 * clinic_count, rel=0.02)
    assert all(5 <= pause.duration_s <= 60 for pause in pauses)
    assert len({pause.target for pause in pauses}) > 5


async def test_pauses_join_their_schedule_late_and_end_on_cancellation():
    fault_injector, supervisor, log = create_injector(100)
    task = asyncio.create_task(fault_injector.keep_paused(0.05, 0, origin_at=time.time() - 500))
    while len(supervisor.paused) < 5:
        await asyncio.sleep(0)
    pauses = islice(schedule.generate_pauses(list(map(str, range(100))), 0.05, seed=0), 300)
    assert supervisor.paused == {pause.target for pause in pauses if 0 < 500 - pause.at_s < pause.duration_s}
    task.cancel()
    await asyncio.wait([task])
    assert not supervisor.paused
    assert all(event.ended_at for event in log)


async def test_overlapping_kills_restart_a_node_once_and_a_node_stopped_from_outside_never(tmp_path):
    fault_injector, supervisor, log = create_injector(2)
    supervisor.kill_nodes("1")
    faults = [Fault(at_s=0, action="kill", target=name, duration_s=0.05) for name in ("0", "0", "1")]
    await fault_injector.run_schedule(faults, 0, tmp_path)
    assert (supervisor.running, supervisor.start_count) == ({"0"}, 1)
    assert [event.node for event in log] == ["0", "0"]
