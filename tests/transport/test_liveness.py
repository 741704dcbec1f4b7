"""The failure detector and the peer pool on a virtual clock."""

import asyncio
from unittest import mock

import pytest

from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.liveness import CLINIC_POLICY, COORDINATOR_POLICY, FailureDetector, Target
from peermoe.transport.meter import TcpStatistics
from peermoe.transport.pool import Peer, PeerPool
from tests.deterministic.runtime import Process, World

ROUND_TRIP_S = 0.05


class FakeConnection(Target):
    """A connection whose peer answers each probe after `answer_delay_s`, or with None never."""

    def __init__(self, detector, answer_delay_s=None, awaited_count=1):
        self.statistics = TcpStatistics(*[0] * 14)._replace(round_trip_us=int(ROUND_TRIP_S * 1e6))
        self.answer_delay_s, self.awaited_count = answer_delay_s, awaited_count
        self.is_acknowledging = True
        self.probe_count, self.stall_times, self.is_closed = 0, [], False
        self._detector = detector
        self.lease = detector.create_lease(self)
        self.lease.expect_answer()

    def add_counts(self, **counts):
        fields = {name: getattr(self.statistics, name) + count for name, count in counts.items()}
        self.statistics = self.statistics._replace(**fields)

    def count_awaited(self):
        return self.awaited_count

    def send_probe(self):
        self.probe_count += 1
        self.add_counts(sent_bytes=32, acked_bytes=32 * self.is_acknowledging)
        if self.answer_delay_s is not None:
            self._detector.loop.call_later(self.answer_delay_s, self.lease.renew)

    def read_statistics(self):
        return self.statistics

    def handle_stall(self):
        self.stall_times.append(self._detector.loop.time())

    def abort(self):
        self.is_closed = True
        self._detector.remove_lease(self.lease)


class Node:
    def __init__(self, policy=CLINIC_POLICY):
        self.world = World(0)
        self.process = Process(self.world, "node")
        self.detector = self.process.run_function(FailureDetector, policy, lambda: False)

    def add_target(self, *arguments):
        return self.process.run_function(FakeConnection, self.detector, *arguments)


def test_silent_peer_is_suspect_before_it_is_stalled_and_until_it_answers():
    node = Node()
    target = node.add_target()
    node.world.run_until(0.55)
    assert target.lease.is_suspect and not target.stall_times
    node.process.run_function(target.lease.renew)
    assert not target.lease.is_suspect


@pytest.mark.parametrize(
    ("elapsed_s", "has_calls", "is_suspect"), [(5, True, False), (35, True, True), (3600, False, False)]
)
def test_no_peer_is_suspect_soon_after_another_has_answered_late(elapsed_s, has_calls, is_suspect):
    node = Node()
    busy = node.add_target(0.4)
    node.world.run_until(1)
    busy.awaited_count = 0
    for time_s in range(2, elapsed_s) if has_calls else ():
        node.world.run_until(time_s)
        node.add_target(ROUND_TRIP_S, 0)
    node.world.run_until(elapsed_s)
    silent = node.add_target()
    node.world.run_until(elapsed_s + 0.55)
    assert silent.lease.is_suspect == is_suspect


@pytest.mark.parametrize("has_unread_answer", [False, True])
def test_busy_event_loop_does_not_delay_the_verdict_on_a_delivered_probe(has_unread_answer):
    node = Node()
    target = node.add_target()
    node.world.run_until(0.28)
    node.process.pause(0.8)
    target.add_counts(data_segments_in=has_unread_answer)
    node.world.run_until(1.1)
    assert bool(target.stall_times) != has_unread_answer


def test_paused_peer_stalls_within_a_second_and_keeps_its_connection():
    node = Node()
    paused, unreachable = node.add_target(), node.add_target()
    unreachable.is_acknowledging = False
    node.world.run_until(60)
    assert paused.stall_times[0] <= 0.8 < unreachable.stall_times[0] <= 1.1
    assert (paused.is_closed, unreachable.is_closed) == (False, True)


def test_paused_peer_with_a_closed_receive_window_stalls_as_soon_beside_a_congested_uplink():
    node = Node()
    node.detector._is_uplink_congested = lambda: True
    paused = node.add_target()
    paused.is_acknowledging = False
    paused.add_counts(unsent_bytes=1 << 20)
    node.world.run_until(60)
    assert paused.stall_times[0] <= 0.8
    assert not paused.is_closed


def test_acknowledgement_of_a_proxy_is_no_delivery():
    node = Node()
    delayed, unreachable = node.add_target(2.0), node.add_target()
    delayed.lease.is_proxied = unreachable.lease.is_proxied = True
    node.world.run_until(60)
    assert not delayed.stall_times
    assert unreachable.stall_times[0] < 10
    assert unreachable.is_closed


@pytest.mark.parametrize("counter", ["acked_bytes", "data_segments_in"])
def test_byte_progress_postpones_the_verdict(counter):
    node = Node()
    target = node.add_target()
    if counter == "acked_bytes":
        target.add_counts(sent_bytes=1 << 20)
    for step in range(1, 30):
        node.world.run_until(0.3 * step)
        target.add_counts(**{counter: 1000})
    assert not target.stall_times
    node.world.run_until(12)
    assert len(target.stall_times) == 1


def test_busy_peer_is_suspected_once_and_does_not_delay_other_verdicts():
    node = Node()
    busy = node.add_target(0.9)
    node.world.run_until(20)
    paused = node.add_target()
    node.world.run_until(20.8)
    assert len(busy.stall_times) == len(paused.stall_times) == 1


@pytest.mark.parametrize("answer_delay_s", [1.4, 2.4])
def test_timeout_covers_the_whole_delay_of_an_answer_that_ended_a_stall(answer_delay_s):
    node = Node()
    busy = node.add_target(answer_delay_s)
    node.world.run_until(20)
    assert len(busy.stall_times) == 1


def test_own_pause_expires_no_lease():
    node = Node()
    target = node.add_target(0.2)
    node.world.run_until(0.26)
    assert target.lease.probed_at
    node.process.pause(30)
    node.world.run_until(40)
    assert not target.stall_times


def test_coordinator_withholds_verdicts_while_no_peer_answers():
    node, changes = Node(COORDINATOR_POLICY), []
    targets = [node.add_target(None, 0) for _ in range(100)]
    for target in targets:
        target.lease.close_after_s, target.lease.on_change = 120, changes.append
    targets[0].lease.probe_after_s, targets[0].is_acknowledging = 0.4, False
    node.process.run_function(node.detector.schedule_lease, targets[0].lease)
    node.world.run_until(10)
    assert not changes
    node.process.run_function(targets[1].lease.renew)
    node.world.run_until(10.1)
    assert targets[0].stall_times
    assert not targets[1].stall_times


def test_byte_from_just_before_a_partition_does_not_expire_lease():
    node = Node(COORDINATOR_POLICY)
    probed, other = node.add_target(), node.add_target(None, 0)
    node.world.run_until(0.21)
    assert probed.lease.probed_at
    node.process.run_function(other.lease.renew)
    node.world.run_until(3)
    assert not probed.stall_times


def test_lease_of_a_paused_clinic_expires_in_half_a_second():
    node = Node(COORDINATOR_POLICY)
    paused, _ = node.add_target(), node.add_target(ROUND_TRIP_S, 0)
    node.world.run_until(0.7)
    assert paused.stall_times


def start_outage(late_count):
    """Of 100 clinics, 10 are silent from time 0, `late_count` answer late, and one answers in time."""
    node = Node(COORDINATOR_POLICY)
    for index in range(100):
        answer_delay_s = None if index < 10 else 0.3 if index < 10 + late_count else ROUND_TRIP_S
        node.add_target(answer_delay_s, int(index <= 10 + late_count))
    node.world.run_until(0.55)
    for lease in list(node.detector.leases)[10:]:
        lease.target.answer_delay_s = ROUND_TRIP_S
    return node


@pytest.mark.parametrize(("late_count", "is_overloaded"), [(0, False), (2, False), (10, True)])
def test_clinics_probed_during_an_outage_get_the_usual_timeout_unless_many_answer_late(
    late_count, is_overloaded
):
    node = start_outage(late_count)
    paused = [node.add_target() for _ in range(30)]
    for target in paused:
        node.process.run_function(node.detector.probe_lease, target.lease)
    node.world.run_until(node.world.now + 1.5 * node.detector.compute_timeout(paused[0].lease))
    assert {not target.stall_times for target in paused} == {is_overloaded}


def run_pool(dial_node, use_pool):
    node = Node()

    async def run():
        return await use_pool(PeerPool(dial_node, node.detector, TaskOwner()), node.process)

    task = node.process.run_function(node.process.create_task, run())
    node.world.run_until(100)
    return task.result()


async def time_failure(pool, loop, name):
    started_at = loop.time()
    with pytest.raises(ConnectionError):
        await pool.connect_peer(Peer(name, name))
    return loop.time() - started_at


def test_clinic_that_reaches_no_peer_fails_at_once_until_one_responds():
    async def connect_forever(address, on_connect):
        await asyncio.Event().wait()

    async def use_pool(pool, loop):
        times = [await time_failure(pool, loop, name) for name in "aabcd"]
        assert pool.is_isolated
        await asyncio.sleep(1)
        pool.add_connection(
            mock.Mock(**{"lease.last_received_at": loop.time(), "closed.done.return_value": False})
        )
        assert not pool.is_isolated
        return [0 < value < 1 for value in times], sum(times)

    is_awaited, total_s = run_pool(connect_forever, use_pool)
    assert is_awaited == [True, False, True, True, False]
    assert total_s < 3


def test_refused_peer_is_dialled_with_back_off():
    dial_node = mock.AsyncMock(side_effect=ConnectionRefusedError())

    async def use_pool(pool, loop):
        while loop.time() < 20:
            await time_failure(pool, loop, "a")
            await asyncio.sleep(0.01)
        assert not pool.is_isolated

    run_pool(dial_node, use_pool)
    assert 10 <= dial_node.call_count <= 16


@pytest.mark.parametrize(("pause_count", "is_stalled"), [(1, True), (2, False)])
def test_a_node_that_repeatedly_waits_for_a_core_gives_its_peers_longer(pause_count, is_stalled):
    node = Node()
    answering = node.add_target(ROUND_TRIP_S)
    for index in range(pause_count):
        node.world.run_until(2 * index + 1)
        node.process.pause(0.9)
    node.world.run_until(5)
    answering.awaited_count, silent = 0, node.add_target()
    node.world.run_until(6.5)
    assert bool(silent.stall_times) == silent.lease.is_suspect == is_stalled
    node.world.run_until(9)
    assert silent.stall_times


def test_only_the_peer_that_says_it_is_busy_gets_a_longer_timeout():
    node = Node()
    busy, silent = node.add_target(), node.add_target()
    busy.lease.record_backlog()
    node.world.run_until(2.5)
    assert silent.stall_times and not (busy.stall_times or busy.lease.is_suspect)
    node.world.run_until(4)
    assert busy.stall_times
