"""A clinic has only its first tokens, and sends many deltas before the first refusal of their base."""

from peermoe.clinic.request_limit import RequestLimit
from peermoe.protocol.control import Declaration, Declare, Served
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Stale deltas can use up a clinic's tokens")
def test_concurrent_deltas_on_a_rolled_back_base_leave_tokens_for_a_valid_delta():
    limit = RequestLimit()
    limit.add_tokens(13_000)
    # Version 5 is a rollback.
    limit.admit_message(Served({0: 5}))
    for index in range(20):
        limit.admit_message(Declare(Declaration(0, 4, "withdrawn", str(index), 1, True), False, True))
    with expect_known_bug():
        assert limit.admit_message(Declare(Declaration(0, 5, "head", "valid", 1, True), False, True))
