"""A recovery that uses all optional bytes leaves a clinic only its first tokens."""

from tests.deterministic.test_history_download import open_network_with_stale_deltas, save_valid_delta
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Stale deltas can use up a clinic's tokens")
def test_stale_deltas_leave_some_of_the_first_tokens_for_a_valid_delta():
    with open_network_with_stale_deltas(optional_bytes=200_000) as (network, _, clinic):
        answer = save_valid_delta(network, clinic)
        with expect_known_bug():
            assert "byte allowance is used up" not in answer
        assert answer == "saved"
