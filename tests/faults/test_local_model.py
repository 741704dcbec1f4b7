"""Every clinic keeps the whole model. These experts are large enough to be served from files."""

from pathlib import Path

import safetensors.numpy

from tests.faults.scripted_model import EXPERT_COUNT, TENSOR_NAME
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

# Twelve steps of this encoding are smaller than an expert.
CLUSTER_OPTIONS = {"encoding": "int2"}


def count_peer_bytes(cluster):
    return sum(cluster.get_json(name, "/v1/status")["peer_bytes_total"] for name in cluster.inbound_names)


def wait_for_version(cluster, name, expert, version):
    """The listing starts no download."""
    cluster.wait_for_json(name, "/v1/experts", lambda answer: answer["experts"][expert]["version"] == version)


def test_paused_reader_catches_up_by_steps_and_a_restart_downloads_nothing(cluster):
    (author, reader), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.pause_node(reader)
    head = [cluster.commit_version(author, expert) for _ in range(12)][-1]
    for name in cluster.inbound_names:
        wait_for_version(cluster, name, expert, 12)
    before = count_peer_bytes(cluster)
    cluster.resume_node(reader)
    wait_for_version(cluster, reader, expert, 12)
    assert count_peer_bytes(cluster) - before < 4 * cluster.element_count

    # A version is served before its files are written.
    checkpoint_directory = Path(cluster.nodes[reader].state_directory, "checkpoints")
    wait_until(lambda: any(checkpoint_directory.glob(f"v3.{expert}.12.{head['digest']}.*")))
    before = count_peer_bytes(cluster)
    cluster.restart_nodes(reader)
    assert cluster.read_weights(reader, expert)[:2] == (12, head["digest"])
    assert count_peer_bytes(cluster) - before < 4 * cluster.element_count / 100


def test_caught_up_clinic_predicts_and_exports_with_all_other_nodes_killed(start_tracer_cluster):
    cluster = start_tracer_cluster()
    (author, reader), experts = cluster.outbound_names, range(EXPERT_COUNT - 1)[::8]
    for expert in experts:
        cluster.save_contribution(author, expert)
    cluster.merge_contributions()
    expected = {expert: cluster.read_weights(author, expert, min_version=1)[2] for expert in experts}
    for expert in experts:
        wait_for_version(cluster, reader, expert, 1)
    cluster.kill_nodes(COORDINATOR, author, *cluster.inbound_names)

    texts = [f"pain for {number} days" for number in range(200)]
    predictions = cluster.post_json(reader, "/v1/predict", {"texts": texts})["predictions"]
    versions = {item["expert"]: item["version"] for row in predictions for item in row["experts"]}
    assert set(versions.values()) == {0, 1}
    assert versions == {expert: int(expert in experts) for expert in versions}
    for scope in ("personal", "shared"):
        tensors = safetensors.numpy.load(cluster.send_request(reader, "GET", f"/v1/model?scope={scope}").body)
        assert all((tensors[f"experts.{e}.{TENSOR_NAME}"] == expected[e]).all() for e in experts)

    cluster.restart_node(reader, wait=False)
    response = wait_until(lambda: cluster.send_request(reader, "POST", "/v1/predict", {"texts": texts}))
    assert (response.status, response.parse_json()["error"]) == (503, "catching_up")


def test_export_is_refused_while_a_committed_version_is_missing(cluster):
    (author, reader), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.partition_node(reader, "peers")
    cluster.commit_version(author, expert)
    for scope in ("personal", "shared"):
        response = cluster.send_request(reader, "GET", f"/v1/model?scope={scope}")
        assert response.status == 503
        assert f"version 1 of expert {expert}" in response.parse_json()["message"]

    cluster.partition_node(reader, "none")
    cluster.wait_for_response(reader, "/v1/model")
    tensors = safetensors.numpy.load(cluster.send_request(reader, "GET", "/v1/model").body)
    expected = cluster.read_weights(author, expert, min_version=1)[2]
    assert (tensors[f"experts.{expert}.{TENSOR_NAME}"] == expected).all()
