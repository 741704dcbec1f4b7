"""The round after a coordinator outage omits clinics."""

from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("The round after a coordinator outage omits clinics")
def test_round_due_during_an_outage_includes_most_clinics():
    with open_network(0, 20, 8, interval_s=130, clinic_allowance_bytes=840e3) as network:
        world = network.world
        healed_at = network.find_result(2).opened_at + 140
        world.run_until(healed_at - 90)
        for node in network.coordinators:
            for name in network.clinics:
                world.blocked_until[node.name, name] = world.blocked_until[name, node.name] = healed_at
        result = network.run_until(lambda: network.find_result(3), 600)
        included_count = sum(entry.included_count > 0 for entry in result.clinics.values())
    with expect_known_bug():
        assert included_count >= 18
