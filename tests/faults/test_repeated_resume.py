import pytest

from tests.support.cluster import COORDINATOR, LocalCluster

CLINIC_COUNT = 5


def read_server_bytes(cluster):
    return cluster.wait_for_json(COORDINATOR, "/v1/status?confirm=false&exact_bytes=true")["server_bytes"]


def read_weights_size(cluster, expert):
    clinic, path = cluster.clinic_names[0], f"/v1/experts/{expert}/weights"
    cluster.wait_for_response(clinic, path)
    return len(cluster.send_request(clinic, "GET", path).body)


@pytest.mark.long_fault
def test_repeated_resume_stays_within_the_allowance(tmp_path):
    with LocalCluster(tmp_path, "--round-interval", 3600, clinic_count=CLINIC_COUNT) as cluster:
        cluster.wait_for_json(COORDINATOR, "/v1/rounds", lambda page: page["rounds"], timeout_s=180)
        start_bytes = read_server_bytes(cluster)
        model_bytes = 64 * read_weights_size(cluster, 0) + read_weights_size(cluster, "shared")
        with pytest.raises(TimeoutError):
            for _ in range(3500):
                assert cluster.send_request(COORDINATOR, "POST", "/v1/resume", timeout_s=5).status == 200
        byte_count = read_server_bytes(cluster) - start_bytes
    assert byte_count / (2 * CLINIC_COUNT * model_bytes) < 0.1
