"""Outbound authors have saved on inbound clinics of three domains, of which only one remains."""

import pytest

from peermoe.ledger.records import ContributionSaved
from peermoe.protocol import control
from tests.coordinator.test_batches import MaskedNetwork
from tests.support.known_bugs import expect_known_bug, mark_known_bug

AUTHORS, HOLDERS, SPARE = ["c0", "c1", "c2"], ["c3", "c4", "c5"], "c6"


@pytest.mark.parametrize(
    "spare_domain",
    ["y", pytest.param("x", marks=mark_known_bug("A contribution waits while only one domain can hold"))],
)
def test_spare_holder_gets_the_missing_key_share(spare_domain):
    network = MaskedNetwork(7, domains="xyzxyz" + spare_domain, outbound_names=AUTHORS)
    network.announce_experts(AUTHORS)
    network.save_contributions(AUTHORS, HOLDERS)
    assert len(network.list_records(ContributionSaved)) == 3
    for name in HOLDERS[1:]:
        network.set_liveness(name, False)
    network.advance_time(60)
    requests = [item for _, item in network.list_messages(control.SendShare) if item.recipient.name == SPARE]
    assert requests
    with expect_known_bug():
        # The first holder has the share with index 0, and any other one completes it.
        assert any(item.share_index for item in requests)
