"""The prediction process answers as its clinic does, and follows the signals that only the clinic gets."""

import http.client
import os
import signal
import socket
from contextlib import closing
from urllib.parse import urlsplit

import numpy as np
import pytest

from peermoe.model.export import OfflineModel
from peermoe.model.prediction import parse_rows
from peermoe.testing.cluster import processes
from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import send_request, wait_until

TEXTS = ["chest pain, diaphoresis, quarrington", "sore throat for two days", "ankle sprain"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), clinic_count=4, inbound_count=3)
    # The last clinic's labels differ from its peers', so it has personal parts.
    path = max(cluster.data_directory.glob("*/train.csv"))
    lines = path.read_text().splitlines()
    lines[1::2] = [line[:-1] + "5" for line in lines[1::2]]
    path.write_text("\n".join(lines) + "\n")
    with cluster:
        cluster.clinic = cluster.clinic_names[-1]
        cluster.wait_for_round(3)
        yield cluster
        log = cluster.read_log(cluster.clinic).lower()
        assert "quarrington" not in log
        assert "traceback" not in log


@pytest.fixture(scope="module")
def release(cluster):
    """The name of a release that is older than the latest model. Training stays paused afterwards."""
    cluster.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
    cluster.wait_for_round(cluster.wait_for_ready(COORDINATOR)["round"] + 2)
    cluster.post_json(COORDINATOR, "/v1/pause")
    return "v1"


@pytest.fixture(scope="module")
def promotion(cluster, release):
    cluster.post_json(
        COORDINATOR, "/v1/promotions", {"release": release, "clinics": [cluster.clinic], "force": True}
    )
    cluster.wait_for_json(cluster.clinic, "/v1/status", lambda status: status["served_release"])


def predict_in_child(cluster, **fields):
    def find_answer():
        before = cluster.wait_for_ready(cluster.clinic)
        response = cluster.send_request(cluster.clinic, "POST", "/v1/predict", {"texts": TEXTS, **fields})
        after = cluster.get_json(cluster.clinic, "/v1/status")
        counts = [
            after[key] - before[key] for key in ("prediction_process_notes_total", "predicted_notes_total")
        ]
        return counts == [len(TEXTS)] * 2 and response.parse_json()

    return wait_until(find_answer)


def find_probabilities(cluster):
    body = {"texts": TEXTS, "channel": "latest"}
    response = cluster.send_request(cluster.clinic, "POST", "/v1/predict", body)
    rows = response.parse_json()["predictions"] if response and response.status == 200 else []
    return [value for row in rows for value in row["probabilities"].values()]


def find_child_pid(cluster):
    (pid,) = processes.list_process_tree(cluster.get_pid(cluster.clinic))[1:]
    return pid


def list_versions(cluster):
    return {
        item["expert"]: item["version"] for item in cluster.get_json(cluster.clinic, "/v1/experts")["experts"]
    }


def test_predictions_use_the_versions_that_the_clinic_reports(cluster):
    predict_in_child(cluster)
    before = first = list_versions(cluster)
    while before[0] < first[0] + 5:
        answer, after = predict_in_child(cluster), list_versions(cluster)
        used = {item["expert"]: item["version"] for row in answer["predictions"] for item in row["experts"]}
        for expert, version in (used | {"shared": answer["shared_version"]}).items():
            assert before[expert] <= version <= after[expert]
        before = after


def test_equal_versions_give_equal_answers(cluster):
    answers, first = {}, list_versions(cluster)
    while (versions := list_versions(cluster))[0] < first[0] + 5 or not answers:
        probabilities = find_probabilities(cluster)
        if probabilities and versions == list_versions(cluster):
            assert probabilities == pytest.approx(answers.setdefault(str(versions), probabilities), abs=1e-4)


@pytest.mark.parametrize("restart_node", [LocalCluster.restart_node, LocalCluster.wipe_node])
def test_first_answer_after_a_restart_has_the_same_personal_parts(cluster, release, restart_node):
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "paused")
    expected = find_probabilities(cluster)
    restart_node(cluster, cluster.clinic, wait=False)
    # The fit at the round's close may have preceded the last background downloads.
    assert wait_until(lambda: find_probabilities(cluster)) == pytest.approx(expected, abs=0.02)


def test_answers_include_the_personal_parts(cluster, release, tmp_path):
    def matches_export():
        answer = predict_in_child(cluster)
        path = tmp_path / "personal.safetensors"
        path.write_bytes(cluster.send_request(cluster.clinic, "GET", "/v1/model?scope=personal").body)
        with closing(OfflineModel(path, None, None)) as model:
            assert model.trainer.export_personal()["offsets"].any()
            probabilities = parse_rows(answer["predictions"], model.spec.labels).probabilities
            return np.array_equal(probabilities, model.predict_texts(TEXTS).probabilities)

    wait_until(matches_export)


def test_promoted_release_answers_as_soon_as_the_clinic_reports_it(cluster, promotion):
    first = cluster.post_json(cluster.clinic, "/v1/predict", {"texts": TEXTS})
    assert first["channel"] == "approved"
    assert predict_in_child(cluster) == first
    assert predict_in_child(cluster, channel="latest")["channel"] == "latest"


def test_refusals_and_the_access_log_are_those_of_the_clinic(cluster):
    predict_in_child(cluster)
    name, log_length = cluster.clinic, len(cluster.read_log(cluster.clinic))
    contribution = f"/v1/experts/0/contributions?base_version=0&base_digest={'0' * 64}&example_count=1"
    cases = [
        ("/v1/predict", {"texts": TEXTS, "channel": "latest", "min_versions": {"0": 1 << 40}}, "catching_up"),
        ("/v1/predict", {"texts": TEXTS[0]}, "bad_request"),
        (contribution, TEXTS[0].encode(), "invalid_delta"),
        (contribution, bytes(8 << 20), "request_too_large"),
        ("/v1/quarrington", None, "not_found"),
    ]
    for path, body, code in cases:
        assert cluster.send_request(name, "POST", path, body).parse_json()["error"] == code
        assert send_request(cluster.nodes[name].api_url, "\xff", "POST", path, body).status == 401
    assert cluster.read_log(name)[log_length:].count('"client": "127.0.0.1"') == 2 * len(cases)


def test_one_connection_carries_predictions_and_forwarded_requests(cluster):
    predict_in_child(cluster)
    headers = {"Authorization": f"Bearer {cluster.manifest.token}"}
    with closing(
        http.client.HTTPConnection(urlsplit(cluster.nodes[cluster.clinic].api_url).netloc)
    ) as connection:
        for method, path, body in 2 * [
            ("POST", "/v1/predict", [b'{"texts": []}']),
            ("HEAD", "/v1/model", None),
            ("POST", "/v1/faults/partition", [b'{"scope":', b'"none"}']),
            ("GET", "/metrics", None),
        ]:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            assert (response.status, response.will_close, bool(response.read())) == (
                200,
                False,
                method != "HEAD",
            )


def test_stopped_clinic_does_not_answer(cluster):
    predict_in_child(cluster)
    cluster.pause_node(cluster.clinic)
    try:
        with pytest.raises(TimeoutError):
            cluster.send_request(cluster.clinic, "POST", "/v1/predict", {"texts": TEXTS}, timeout_s=0.5)
    finally:
        cluster.resume_node(cluster.clinic)
    predict_in_child(cluster)


def test_clinic_answers_while_it_restarts_a_crashed_prediction_process(cluster, promotion):
    # The latest model can change between two requests; a promoted release cannot.
    expected, pid = predict_in_child(cluster), find_child_pid(cluster)
    processes.kill_processes([pid])
    assert cluster.post_json(cluster.clinic, "/v1/predict", {"texts": TEXTS}) == expected
    assert predict_in_child(cluster) == expected
    assert find_child_pid(cluster) != pid


def test_prediction_process_has_a_higher_cpu_priority_than_its_clinic(cluster):
    predict_in_child(cluster)
    clinic_niceness = os.getpriority(os.PRIO_PROCESS, cluster.get_pid(cluster.clinic))
    assert clinic_niceness == min(os.getpriority(os.PRIO_PROCESS, find_child_pid(cluster)) + 5, 19)


def test_killed_clinic_leaves_no_process_or_listener(cluster):
    predict_in_child(cluster)
    pids = processes.list_process_tree(cluster.get_pid(cluster.clinic))
    os.kill(pids[0], signal.SIGKILL)
    assert processes.wait_for_exit(pids, 60) == []
    socket.create_server(("127.0.0.1", urlsplit(cluster.nodes[cluster.clinic].api_url).port)).close()
    cluster.start_node(cluster.clinic)
    predict_in_child(cluster)
