"""Clinics that share too few cores, so that every callback of their event loops waits."""

import logging

from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Clinics that wait for a core count as stalled", is_intermittent=True)
def test_no_upload_fails_over_while_the_holders_are_equally_slow(caplog):
    caplog.set_level(logging.INFO, "peermoe.blobs.upload")
    with open_network(0, 12, 8) as network:
        # `run_round` measures only clinics without any delay, and needs one.
        for node in list(network.clinics.values())[1:]:
            node.process.callback_time_s = 0.005
        caplog.clear()
        for _ in range(2):
            network.run_round()
    with expect_known_bug():
        assert [message for message in caplog.messages if "did not store a blob" in message] == []
