"""Storage peers whose event loops fall behind in every round."""

import logging

from peermoe.data.links import Link
from tests.deterministic.hourly_network import open_network


def test_no_upload_fails_over_from_peers_that_were_as_busy_in_the_previous_round(caplog):
    links = [Link(1000, 1000, True, f"domain-{index % 3}", "storage") for index in range(6)]
    links += [Link(20, 100, False, f"domain-{index % 3}") for index in range(12)]
    caplog.set_level(logging.INFO, "peermoe.blobs.upload")
    with open_network(0, len(links), 8, links=links) as network:
        for node in network.clinics.values():
            node.process.callback_time_s = 0.002 * (node.config.role == "storage")

        def count_failovers(gap_s):
            network.advance_time(gap_s)
            caplog.clear()
            assert network.run_round().inclusion == 1
            return sum("did not store a blob" in message for message in caplog.messages)

        first_count = count_failovers(0)
        assert count_failovers(120) < first_count / 10
