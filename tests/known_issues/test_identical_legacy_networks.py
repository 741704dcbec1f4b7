"""Networks with equal settings and notes compute equal versions, and 0.1.0 stored nothing else about them."""

import pytest

from tests.support.known_bugs import expect_known_bug, mark_known_bug
from tests.upgrade.conftest import extract_commit  # noqa: F401
from tests.upgrade.test_swapped_legacy_state import upgrade_with_waiting_delta


@pytest.mark.long_fault
@mark_known_bug("Identical 0.1.0 networks accept each other's state", is_intermittent=True)
def test_delta_of_an_identical_network_is_not_saved(extract_commit, tmp_path):  # noqa: F811
    outcome = upgrade_with_waiting_delta(extract_commit, tmp_path, ())
    with expect_known_bug():
        assert outcome != "saved"
