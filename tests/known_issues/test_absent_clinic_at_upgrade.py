"""A ledger from before 0.5.0 does not say which members are inbound."""

import pytest

from peermoe.coordinator.core import events
from peermoe.ledger import records
from tests.coordinator.test_batches import MaskedNetwork
from tests.coordinator.test_domain_rule import list_key_hints, upgrade_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@pytest.fixture
def network():
    """The domain z has lost its only inbound node, and its outbound c4 is offline during the upgrade."""
    network = MaskedNetwork(5, domains="xxyzz", outbound_names=["c4"])
    network.send_event(events.RevocationRequested("c3", discards_copies=True))
    network.names.remove("c3")
    network.advance_time(2)
    upgrade_network(network, ["c0", "c1", "c2"])
    return network


def is_saved(network):
    names = ["c1", "c2"]
    declaration = network.declare_contribution("c0", names, key_hints=list_key_hints(network, names))
    network.report_shares("c0", declaration, [0, 1])
    return bool(network.list_records(records.ContributionSaved))


@mark_known_bug("After an upgrade, an offline outbound clinic can block saves")
def test_absent_outbound_clinic_blocks_no_save(network):
    is_unblocked = is_saved(network)
    with expect_known_bug():
        assert is_unblocked


def test_saves_continue_once_that_clinic_has_another_domain(network):
    network.send_event(events.DomainRequested(["c4"], "offline"))
    assert is_saved(network)
