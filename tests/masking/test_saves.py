"""When the coordinator makes an author mask its contribution again."""

import pytest

from peermoe.coordinator.core import events
from peermoe.protocol import control
from tests.coordinator.test_batches import MaskedNetwork


@pytest.mark.parametrize(("domains", "lacks_shares"), [("", False), ("xyzxyz", True)])
def test_author_masks_again_only_if_no_substitute_protects_the_lost_share(domains, lacks_shares):
    network = MaskedNetwork(domains=domains)
    network.announce_experts(["c0", "c1", "c2"])
    network.send_event(events.SessionClosed("c5"))
    network.advance_time(0.5)
    network.messages.clear()
    # Without c5, only c0 and c3, which can share a domain, have the third seed.
    network.declare_contribution("c0", key_holders=["c4", "c3", "c5", "c1"])
    answers = [message.lacks_shares for _, message in network.list_messages(control.Holders)]
    assert answers == [True] * lacks_shares
