"""The built-in model on three clinics with a standby, which has the fewest optional bytes of all defaults."""

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.known_bugs import expect_known_bug, mark_known_bug

ROUND_COUNT = 5
# With the default size, a round needs nearly its whole grant.
TOKEN_BUG = mark_known_bug("A small network needs minutes after its tokens run out", is_intermittent=True)


@pytest.mark.parametrize("model_options", [("--expert-size", "250kB"), pytest.param((), marks=TOKEN_BUG)])
def test_every_hourly_round_aggregates_the_shared_parts(tmp_path, model_options):
    arguments = ("--keep-running", "--rounds", 100, "--round-interval", 3600, "--standbys", 1)
    with LocalCluster(tmp_path, *arguments, *model_options, clinic_count=3) as cluster, expect_known_bug():
        for number in range(1, ROUND_COUNT + 1):
            cluster.wait_for_json(
                COORDINATOR,
                "/v1/status",
                lambda status, number=number: (status["round"], status["phase"]) == (number, "waiting"),
            )
            cluster.post_json(COORDINATOR, f"/v1/rounds?round={number + 1}")
        versions = cluster.read_ledger("version_committed")
        assert sum(record["expert"] == "shared" for record in versions) >= ROUND_COUNT
