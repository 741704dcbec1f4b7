from tests.deterministic.test_ledger_backlog import ALLOWANCE_BYTES, open_lagging_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Recovering a large ledger exceeds the byte allowance")
def test_the_backlog_of_witnesses_that_the_majority_needs_stays_within_the_allowance():
    with open_lagging_network() as (network, counter, hosts):
        for node in hosts[:2]:
            node.stop_process()
        network.advance_time(30)
    with expect_known_bug():
        assert counter.max_byte_count < ALLOWANCE_BYTES
