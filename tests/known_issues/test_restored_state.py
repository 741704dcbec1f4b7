"""A clinic's files that contradict the ledger at its first join."""

from peermoe.http_api.tokens import Scope
from tests.enrolment.test_token_cutoffs import create_store, merge_future_cutoff
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A restored clinic can delete a new API token")
def test_a_token_created_after_a_restore_survives_a_future_cutoff(tmp_path):
    store = create_store(tmp_path)
    secret = store.create_token("ehr", [Scope.ADMIN])
    merge_future_cutoff(store, "ehr")
    with expect_known_bug():
        assert store.find_token(secret.encode())
