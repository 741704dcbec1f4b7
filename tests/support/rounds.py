"""Rounds on request, for a cluster with a long `--round-interval`."""

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until


def run_round(cluster, number, timeout_s=180):
    """Request round `number`, with retries after a refusal, and wait until it has closed."""
    path = f"/v1/rounds?round={number}"
    wait_until(lambda: cluster.send_request(COORDINATOR, "POST", path).status == 200, timeout_s, path)
    cluster.wait_for_json(
        COORDINATOR, f"/v1/rounds?after={number - 1}", lambda page: page["rounds"], timeout_s
    )
