"""The built-in model on three clinics with a standby, which has the fewest optional bytes of all defaults."""

from tests.support.cluster import COORDINATOR, LocalCluster

ROUND_COUNT = 5


def test_every_hourly_round_aggregates_the_shared_parts(tmp_path):
    arguments = ("--keep-running", "--rounds", 100, "--round-interval", 3600, "--standbys", 1)
    with LocalCluster(tmp_path, *arguments, clinic_count=3) as cluster:
        for number in range(1, ROUND_COUNT + 1):
            cluster.wait_for_json(
                COORDINATOR,
                "/v1/status",
                lambda status, number=number: (status["round"], status["phase"]) == (number, "waiting"),
            )
            cluster.post_json(COORDINATOR, f"/v1/rounds?round={number + 1}")
        versions = cluster.read_ledger("version_committed")
    assert sum(record["expert"] == "shared" for record in versions) >= ROUND_COUNT
