"""P3 while nodes restart in a loop, with the allowance of the built-in model or a smaller one."""

from msgspec.structs import replace

from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.layout import ModelLayout
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network

CLINIC_ALLOWANCE_BYTES = 840e3
FAST_RESTART_COUNT = 20
# The snapshot has its full size by then.
ROUND_COUNT = 14
BUILTIN_SHARED_LENGTH = ModelLayout(ModelSettings().create_spec()).shared.element_count


class ServerByteCounter:
    """Counts the coordinators' bytes from each round's opening."""

    def __init__(self, network):
        self.byte_count = self.max_byte_count = self._round_number = 0
        self._coordinators = network.coordinators
        network.world.count_bytes = self.count_bytes

    def count_bytes(self, node_names, byte_count):
        for node in self._coordinators:
            if node.name in node_names:
                if node.service.progress.round > self._round_number:
                    self.byte_count, self._round_number = 0, node.service.progress.round
                self.byte_count += byte_count
                self.max_byte_count = max(self.max_byte_count, self.byte_count)
                node.service.meter._closed_bytes += byte_count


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
    follows_outage=False,
):
    """Return the share of the allowance used in one period, and the first recovery's duration.

    `restored_count` clinics, witnesses first, restart from one old disk each time. With `follows_outage`,
    each process runs just long enough for those to dial, which maximises their attempts.
    """
    with open_network(
        0,
        clinic_count,
        interval_s=interval_s,
        clinic_allowance_bytes=allowance_bytes,
        shared_length=BUILTIN_SHARED_LENGTH if has_shared_parts else None,
    ) as network:
        for node in network.clinics.values() if follows_outage else ():
            node.config = replace(node.config, round_interval_s=interval_s)
            node.enrolled_at = -86_400
        world, counter = network.world, ServerByteCounter(network)
        active = find_active(network)
        while active.service.progress.round < round_count:
            network.advance_time(1)
            started_at = world.now
            network.run_round()
        bucket = active.service._get_bucket()
        limits = bucket.get_limits()
        counter.count_bytes([active.name], is_drained * bucket.count_optional_bytes())
        # After a drain, the probes use their reserve too.
        world.run_until(world.now + 1 + is_drained * idle_share * interval_s)
        clinics = sorted(network.clinics.values(), key=lambda node: not node.config.witness)
        images = {node: {} for node in network.coordinators if not keeps_disks}
        images |= {node: node.copy_disk() for node in clinics[:restored_count]}
        ends_at, durations_s = started_at + limits.period_s, []
        while world.now < ends_at:
            for node in network.list_nodes() if restarts_all else images:
                current_images = node.stop_process()
                node.start_process(images.get(node, current_images), 0.05)
            restarted_at = world.now
            timeout_s = 3 if len(durations_s) < FAST_RESTART_COUNT else 70
            if follows_outage:
                timeout_s = min(3 + 0.1 * sum(durations_s), 70)
            while world.now < min(restarted_at + timeout_s, ends_at) and not find_active(network):
                world.run_until(world.now + 0.05)
            durations_s.append(world.now - restarted_at)
            world.run_until(world.now + uptime_s)
        return counter.max_byte_count / limits.allowance_bytes, durations_s[0]
