"""P3 while nodes restart in a loop, with the allowance of the built-in model or a smaller one."""

from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.layout import ModelLayout
from peermoe.protocol.byte_limits import compute_clinic_allowance
from tests.deterministic.failover import find_active
from tests.deterministic.floods import flood_with_deltas
from tests.deterministic.hourly_network import open_network

CLINIC_ALLOWANCE_BYTES = 840e3
FAST_RESTART_COUNT = 20
# The snapshot has its full size by then.
ROUND_COUNT = 14
BUILTIN_SHARED_LENGTH = ModelLayout(ModelSettings().create_spec()).shared.element_count


class ServerByteCounter:
    """Counts the coordinators' bytes as an outside observer would, from each round's opening and close.

    `max_share` is the largest count, in allowances. One that spans several intervals has one for each.
    """

    def __init__(self, network):
        self.byte_count, self.max_share = 0, 0.0
        self._world, self._coordinators = network.world, network.coordinators
        node = network.coordinators[0]
        self._allowance_bytes = len(network.clinics) * compute_clinic_allowance(node.genesis)
        self._period_s = max(node.config.rounds.interval_s, 30)
        # The round's number, the time and `byte_count` at the last opening, and at the last close.
        self._marks = [(0, self._world.now, 0)] * 2
        network.world.count_bytes = self.count_bytes

    def count_bytes(self, node_names, byte_count):
        now = self._world.now
        for node in self._coordinators:
            if node.name not in node_names:
                continue
            progress = node.service.progress
            for index, number in enumerate((progress.round, progress.run_round_count)):
                if number > self._marks[index][0]:
                    self._marks[index] = number, now, self.byte_count
            self.byte_count += byte_count
            node.service.meter._closed_bytes += byte_count
            for _, started_at, start_bytes in self._marks:
                limit_bytes = self._allowance_bytes * max((now - started_at) / self._period_s, 1)
                self.max_share = max(self.max_share, (self.byte_count - start_bytes) / limit_bytes)


def measure_wipe_loop(
    clinic_count,
    interval_s,
    uptime_s,
    restored_count=0,
    is_drained=False,
    restarts_all=False,
    *,
    has_shared_parts=False,
    keeps_disks=False,
    idle_share=0.85,
    round_count=ROUND_COUNT,
    allowance_bytes=CLINIC_ALLOWANCE_BYTES,
):
    """Return the share of the allowance used in one period, and the first recovery's duration.

    `restored_count` clinics, witnesses first, restart from one old disk each time.
    """
    with open_network(
        0,
        clinic_count,
        interval_s=interval_s,
        clinic_allowance_bytes=allowance_bytes,
        shared_length=BUILTIN_SHARED_LENGTH if has_shared_parts else None,
    ) as network:
        world, counter = network.world, ServerByteCounter(network)
        active = find_active(network)
        while active.service.progress.round < round_count:
            network.advance_time(1)
            started_at = world.now
            network.run_round()
        # Every bucket is full again.
        world.run_until(world.now + (not is_drained) * 0.4 * interval_s)
        if is_drained:
            flood_with_deltas(network)
        # After a drain, the probes use their reserve too.
        world.run_until(world.now + 1 + is_drained * idle_share * interval_s)
        clinics = sorted(network.clinics.values(), key=lambda node: not node.config.witness)
        images = {node: {} for node in network.coordinators if not keeps_disks}
        images |= {node: node.copy_disk() for node in clinics[:restored_count]}
        ends_at, durations_s = max(started_at + interval_s, world.now + 0.1 * interval_s), []
        while world.now < ends_at:
            for node in network.list_nodes() if restarts_all else images:
                current_images = node.stop_process()
                node.start_process(images.get(node, current_images), 0.05)
            restarted_at = world.now
            timeout_s = 3 if len(durations_s) < FAST_RESTART_COUNT else 70
            while world.now < min(restarted_at + timeout_s, ends_at) and not find_active(network):
                world.run_until(world.now + 0.05)
            durations_s.append(world.now - restarted_at)
            world.run_until(world.now + uptime_s)
        return counter.max_share, durations_s[0]
