"""A new coordinator reads the trainers' recent example counts from the history."""

from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def test_takeover_keeps_the_exact_counts_of_minor_contributors():
    """A split can make any of them the main contributor of a lineage that has never merged."""

    def estimate_counts():
        return network.get_context().selections.estimate_counts(0, network.clinics.keys())

    with open_network(0, 12, 16) as network:
        expected = estimate_counts()
        assert len({count for count in expected.values() if 4 * count < sum(expected.values())}) > 1
        find_active(network).stop_process()
        network.advance_time(60)
        assert estimate_counts() == expected
