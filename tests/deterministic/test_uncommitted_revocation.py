"""A coordinator that takes over adopts a revocation that its predecessor has not committed."""

from peermoe.coordinator.core.events import RevocationRequested
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def test_clinic_is_refused_only_after_the_successor_has_committed():
    with open_network(0, 6, 4) as network:
        world, active, name = network.world, find_active(network), "clinic-0"
        standby = next(node for node in network.coordinators if node is not active)
        for other in network.clinics:
            world.blocked_until[other, active.name] = world.now + 100
        event = RevocationRequested(name, discards_copies=True)
        active.process.run_function(active.service.get_core().send_event, event)
        network.advance_time(0.2)
        active.stop_process()
        network.run_until(lambda: standby.service.endpoint.revoked_keys)
        assert find_active(network) is standby
