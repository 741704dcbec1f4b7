"""A replaced coordinator answers no read that claims to be current."""

from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import COORDINATOR


def test_replaced_coordinator_refuses_every_current_read(start_tracer_cluster):
    cluster = start_tracer_cluster("--standbys", 1, "--round-interval", 3600, outbound_count=1)
    assert cluster.send_request(COORDINATOR, "POST", "/v1/pause").status == 200
    cluster.release_rounds()
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "paused")
    requests = {
        ("GET", "/v1/releases"): 200,
        ("GET", "/v1/status"): 200,
        ("GET", "/v1/fleet"): 200,
        ("GET", "/v1/ledger?after=1000000"): 200,
        ("GET", "/v1/ledger/batches?after=1000000"): 200,
        ("POST", "/v1/pause"): 200,
        ("DELETE", "/v1/releases/unknown"): 404,
    }

    def send_requests():
        with ThreadPoolExecutor(len(requests)) as executor:
            responses = executor.map(lambda request: cluster.send_request(COORDINATOR, *request), requests)
        return {request: response.status for request, response in zip(requests, responses, strict=True)}

    assert send_requests() == requests
    assert cluster.get_status()["is_confirmed"]
    cluster.partition_node(COORDINATOR)
    cluster.coordinator = "standby-1"
    cluster.wait_for_clinics()

    assert send_requests() == dict.fromkeys(requests, 503)
    assert not cluster.get_json(COORDINATOR, "/v1/status?confirm=false")["is_confirmed"]
    metrics = cluster.send_request(COORDINATOR, "GET", "/metrics").body
    assert b"\npeermoe_ready 0" in metrics
    assert b"peermoe_under_replicated_count" not in metrics
