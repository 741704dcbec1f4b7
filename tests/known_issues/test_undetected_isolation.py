from tests.deterministic.test_rollback_holders import (
    block_peer_links,
    list_restoring_clinics,
    open_released_network,
    request_rollback,
)
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A rollback can stop predictions until a holder returns")
def test_a_rollback_stops_no_clinic_if_its_holders_are_cut_off_at_the_commit():
    with open_released_network() as (network, holders):
        chain = network.get_context().state.lineages[0]
        network.inject_faults = lambda: chain.min_base_version and block_peer_links(network, holders)
        assert request_rollback(network) is None
        with expect_known_bug():
            assert list_restoring_clinics(network, holders) == []
