"""`peermoe round open` on a cluster with hourly rounds."""

from tests.faults.cluster import TIMEOUT_S
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until


def test_operator_opens_hourly_rounds(start_tracer_cluster):
    cluster = start_tracer_cluster("--round-interval", 3600, "--rounds", 4, "--keep-running")

    def request_round(query=""):
        response = cluster.send_request(COORDINATOR, "POST", f"/v1/rounds{query}")
        return response.status, response.parse_json().get("error", response.parse_json())

    def wait_for_interval(round_number):
        status = cluster.wait_for_json(
            COORDINATOR,
            "/v1/status",
            lambda status: status["round"] >= round_number and "opens in 3" in status["detail"],
        )
        assert status["round"] == round_number

    # Round 1 is blocked by its trainers, so both requests are for the same round.
    assert request_round() == request_round() == (200, {"round": 2, "has_opened": False})
    cluster.release_rounds()
    wait_for_interval(2)
    assert request_round("?round=2") == (200, {"round": 2, "has_opened": True})
    assert request_round("?round=4") == request_round("?round=0") == (400, "bad_request")

    cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    cluster.post_json(COORDINATOR, "/v1/pause")
    assert request_round() == (409, "training_stopped")
    cluster.post_json(COORDINATOR, "/v1/resume")
    wait_for_interval(2)
    assert cluster.list_unmerged()
    assert run_peermoe("round", "open", "--cluster", cluster.manifest_file).stdout == "Round 3 has opened.\n"
    wait_until(lambda: not cluster.list_unmerged(), TIMEOUT_S, "the merge in round 3")

    config_file = cluster.nodes[COORDINATOR].config_file
    assert run_peermoe("round", "open", "--config", config_file).stdout == "Round 4 has opened.\n"
    assert request_round() == (409, "training_stopped")
