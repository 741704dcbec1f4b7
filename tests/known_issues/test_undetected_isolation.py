from tests.deterministic.test_rollback_holders import (
    block_peer_links,
    list_restoring_clinics,
    open_released_network,
    request_rollback,
)
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A rollback can stop predictions until a holder returns")
def test_a_rollback_stops_no_clinic_if_its_holders_were_cut_off_since_the_last_round():
    with open_released_network() as (network, holders):
        block_peer_links(network, holders)
        request_rollback(network)
        with expect_known_bug():
            assert list_restoring_clinics(network, holders) == []
