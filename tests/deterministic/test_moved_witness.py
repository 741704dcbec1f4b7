"""The ledger counts a moved witness in the domain of its present host."""

from msgspec.structs import replace

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.ledger.records import ClinicJoined, NodeRevoked
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_unproven_recovery import LINKS, get_state, list_hosts, restart_nodes


def test_former_host_with_a_revoked_key_does_not_change_the_domain_of_a_witness():
    with open_network(0, len(LINKS), 8, links=LINKS) as network:
        former_host, state = list_hosts(network, "north")[0], get_state(network)
        new_host = next(
            node
            for node in network.clinics.values()
            if node.config.domain == "east" and not node.config.witness
        )
        witness, image = f"witness-{former_host.name}", former_host.stop_process()
        (host_key,) = state.get_keys("clinic", new_host.name)
        records = [
            NodeRevoked(
                name=witness, role="witness", keys=tuple(state.get_keys("witness", witness)), reason=""
            ),
            ClinicJoined(clinic=new_host.name, key=host_key, domain="east", witness=witness),
        ]
        active = find_active(network)
        active.process.run_function(active.service.get_core().send_event, EnrolmentDecided(records))
        network.advance_time(5)
        sequence = state.sequence
        former_host.start_process(image)
        network.run_until(lambda: state.joined_sequences[former_host.name] > sequence, 60)
        assert state.domains.get_witness_domain(witness) == "east"
        former_host.config, sequence = replace(former_host.config, witness=None), state.sequence
        restart_nodes({former_host: former_host.stop_process()})
        network.run_until(lambda: state.joined_sequences[former_host.name] > sequence, 60)
        assert state.domains.get_witness_domain(witness) == "east"
