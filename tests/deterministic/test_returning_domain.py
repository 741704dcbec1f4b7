"""A failure domain that returns during masked saves delays the round little, on the virtual clock."""

from msgspec.structs import replace

from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_failure_domains import LINKS, SETTINGS, declare_domains, wait_for_repair


def test_return_of_a_domain_delays_a_round_by_under_a_second():
    with open_network(
        0, len(LINKS), links=LINKS, settings=replace(SETTINGS["small"], masking=True)
    ) as network:
        nodes = [
            network.clinics[name] for name, domain in declare_domains(network).items() if domain == "west"
        ]
        wait_for_repair(network)
        expected_s, delays_s, disk_images = network.run_round().closed_s, [], {}

        def start_domain(_):
            for node in nodes:
                node.start_process(disk_images[node.name])
            return list(disk_images)

        for return_time_s in (0.05, 0.1, 0.15):
            disk_images.update({node.name: node.stop_process() for node in nodes})
            network.advance_time(30)
            wait_for_repair(network, has_two_domains=True)
            assert network.run_round().inclusion == 1
            network.advance_time(10)
            delays_s.append(network.run_round(start_domain, return_time_s).closed_s - expected_s)
            wait_for_repair(network)
    assert max(delays_s) < 1
