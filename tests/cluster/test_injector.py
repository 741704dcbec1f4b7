import asyncio
import signal
from types import SimpleNamespace

import pytest

from peermoe.testing.cluster import injector
from peermoe.testing.cluster.schedule import Fault


class RecordingSupervisor:
    def __init__(self, names):
        self.running = set(names)
        self.paused = set()
        self.start_count = 0

    def find_pid(self, name):
        return 1 if name in self.running else None

    def signal_node(self, name, signal_number):
        if name in self.running:
            (self.paused.add if signal_number == signal.SIGSTOP else self.paused.discard)(name)

    def kill_node(self, name):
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
async def test_the_paused_share_is_kept_and_ends_on_cancellation(monkeypatch, clinic_count, expected_counts):
    monkeypatch.setattr(injector, "PAUSE_RANGE_S", (0.005, 0.02))
    fault_injector, supervisor, log = create_injector(clinic_count)
    task = asyncio.create_task(fault_injector.keep_paused(0.05, seed=0))
    counts = set()
    while len(log) < 20:
        await asyncio.sleep(0)
        counts |= {len(supervisor.paused)} if log else set()
    task.cancel()
    await asyncio.wait([task])
    assert counts == expected_counts
    assert len({event.node for event in log}) > 5
    assert not supervisor.paused
    assert all(event.ended_at for event in log)


async def test_overlapping_kills_restart_a_node_once_and_a_node_stopped_from_outside_never(tmp_path):
    fault_injector, supervisor, log = create_injector(2)
    supervisor.kill_node("1")
    faults = [Fault(at_s=0, action="kill", target=name, duration_s=0.05) for name in ("0", "0", "1")]
    await fault_injector.run_schedule(faults, 0, tmp_path)
    assert (supervisor.running, supervisor.start_count) == ({"0"}, 1)
    assert [event.node for event in log] == ["0", "0"]
