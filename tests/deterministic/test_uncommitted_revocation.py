"""A clinic learns of its revocation only after the commit, because it then reports that it has left."""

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


def test_clinic_that_restarts_before_the_commit_is_not_told_of_its_revocation():
    with open_network(0, 6, 4) as network:
        active = find_active(network)
        node = next(node for node in network.clinics.values() if not node.config.witness)
        network.pause_clinics(network.clinics.keys() - {node.name}, 4)
        event = RevocationRequested(node.name, discards_copies=True)
        active.process.run_function(active.service.get_core().send_event, event)
        node.start_process(node.stop_process())
        network.advance_time(3)
        assert not node.service.context.link.is_revoked
        network.run_until(lambda: node.service.context.link.is_revoked, timeout_s=30)
