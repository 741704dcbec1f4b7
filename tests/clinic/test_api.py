"""Bad requests get an error that names the cause, and change nothing."""

import http.client
from urllib.parse import urlsplit

import numpy as np
import pytest
import safetensors.numpy

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import send_request

ELEMENT_COUNT = 16384
ZERO_DIGEST = "0" * 64
QUERY = f"base_version=0&base_digest={ZERO_DIGEST}&example_count=1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--model", "synthetic", "--no-train", "--expert-size", 4 * ELEMENT_COUNT)
    with LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments, note_limit=10) as cluster:
        yield cluster
        assert cluster.read_ledger("contribution_saved") == []
        assert not any("traceback" in cluster.read_log(name).lower() for name in cluster.nodes)


@pytest.fixture
def clinic(cluster):
    return cluster.clinic_names[0]


def check_error(response, status, code, text):
    error = response.parse_json()
    assert (response.status, error["error"]) == (status, code), error
    assert text in error["message"]


def encode_delta(name="weight", shape=ELEMENT_COUNT, dtype=np.float32, last_value=0.0, **other_tensors):
    delta = np.zeros(shape, dtype)
    delta.flat[-1] = last_value
    return safetensors.numpy.save({name: delta, **other_tensors})


@pytest.mark.parametrize("token", [None, "wrong", "é"])
@pytest.mark.parametrize(
    ("is_coordinator", "method", "path"),
    [
        (False, "POST", "/v1/predict"),
        (False, "GET", "/v1/experts/0/weights"),
        (False, "POST", f"/v1/experts/0/contributions?{QUERY}"),
        (False, "GET", "/v1/blobs"),
        (False, "GET", "/metrics"),
        (False, "POST", "/v1/faults/crash"),
        (True, "GET", "/v1/ledger"),
        (True, "GET", "/v1/status"),
        (True, "POST", "/v1/rollbacks"),
    ],
)
def test_request_without_the_token(cluster, clinic, is_coordinator, method, path, token):
    api_url = cluster.nodes[COORDINATOR if is_coordinator else clinic].api_url
    check_error(send_request(api_url, token, method, path), 401, "unauthorized", "Bearer")


@pytest.mark.parametrize(
    ("method", "path", "status", "code", "text"),
    [
        ("GET", "/v1/missing", 404, "not_found", "/v1/missing"),
        ("GET", "/v1/predict", 405, "method_not_allowed", "GET"),
        ("GET", "/v1/experts/64", 404, "unknown_expert", "'64'"),
        ("GET", "/v1/experts/-1/weights", 404, "unknown_expert", "'-1'"),
        ("GET", "/v1/experts/0?min_version=new", 400, "bad_request", "min_version=new"),
        ("GET", f"/v1/experts/0?min_version={10**30}", 400, "bad_request", "min_version"),
        ("GET", "/v1/experts/0?min_version=1", 503, "catching_up", "below 1"),
        ("GET", "/v1/experts/0/weights?min_version=7", 503, "catching_up", "below 7"),
        ("POST", f"/v1/experts/shared/contributions?{QUERY}", 404, "unknown_expert", "shared"),
        ("POST", "/v1/experts/0/contributions?base_version=0", 400, "bad_request", "base_digest"),
        ("POST", f"/v1/experts/0/contributions?{QUERY[:-1]}0", 400, "bad_request", "example_count=0"),
        ("POST", f"/v1/experts/0/contributions?{QUERY}.5", 400, "bad_request", "example_count=1.5"),
    ],
)
def test_bad_path_or_query(cluster, clinic, method, path, status, code, text):
    check_error(cluster.send_request(clinic, method, path), status, code, text)


@pytest.mark.parametrize(
    ("body", "status", "code", "text"),
    [
        (b"", 400, "bad_request", "truncated"),
        (b'{"texts": ["fever"', 400, "bad_request", "truncated"),
        (b'{"texts": ["\xff"]}', 400, "bad_request", "invalid JSON"),
        (b'{"other": ' + b"[" * 100_000, 400, "bad_request", "invalid JSON"),
        ({}, 400, "bad_request", "texts"),
        ({"texts": "fever"}, 400, "bad_request", "$.texts"),
        ({"texts": ["fever", 3]}, 400, "bad_request", "$.texts[1]"),
        ({"texts": ["x" * 100_001]}, 400, "bad_request", "100000"),
        ({"texts": [""] * 100_001}, 400, "bad_request", "100000"),
        ({"texts": ["fever"], "min_versions": {"99": 1}}, 404, "unknown_expert", "'99'"),
        ({"texts": ["fever"], "min_versions": {"7": 1}}, 503, "catching_up", "expert 7"),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_bad_prediction_request(cluster, clinic, body, status, code, text):
    check_error(cluster.send_request(clinic, "POST", "/v1/predict", body), status, code, text)


@pytest.mark.parametrize(
    ("body", "text"),
    [
        pytest.param(b"", "not a safetensors file", id="empty"),
        pytest.param(b"text,label\n", "not a safetensors file", id="csv"),
        pytest.param(encode_delta()[:-1], "not a safetensors file", id="truncated"),
        pytest.param(encode_delta(last_value=np.nan), "nan", id="nan"),
        pytest.param(encode_delta(last_value=-np.inf), "inf", id="infinite"),
        pytest.param(encode_delta(last_value=1e30), "root mean square", id="huge"),
        pytest.param(encode_delta(shape=ELEMENT_COUNT - 1), f"({ELEMENT_COUNT - 1},)", id="short"),
        pytest.param(encode_delta(shape=(128, 128)), "(128, 128)", id="reshaped"),
        pytest.param(encode_delta(name="bias"), "bias", id="renamed"),
        pytest.param(encode_delta(bias=np.zeros(1, np.float32)), "bias", id="extra"),
        pytest.param(encode_delta(dtype=np.float64), "F64", id="float64"),
    ],
)
def test_invalid_delta(cluster, clinic, body, text):
    digest = cluster.get_json(clinic, "/v1/experts/0")["digest"]
    path = f"/v1/experts/0/contributions?base_version=0&base_digest={digest}&example_count=1"
    check_error(cluster.send_request(clinic, "POST", path, body), 422, "invalid_delta", text)


@pytest.mark.parametrize("path", ["/v1/predict", f"/v1/experts/0/contributions?{QUERY}"])
def test_oversized_body_is_refused_before_it_is_sent(cluster, clinic, path):
    connection = http.client.HTTPConnection(urlsplit(cluster.nodes[clinic].api_url).netloc, timeout=60)
    headers = {"Authorization": f"Bearer {cluster.manifest.token}", "Content-Length": str(1 << 40)}
    connection.request("POST", path, headers=headers)
    response = connection.getresponse()
    assert response.status == 413
    assert b"request_too_large" in response.read()
    connection.close()


def test_oversized_body_without_a_length(cluster, clinic):
    connection = http.client.HTTPConnection(urlsplit(cluster.nodes[clinic].api_url).netloc, timeout=60)
    headers = {"Authorization": f"Bearer {cluster.manifest.token}"}
    connection.request("POST", f"/v1/experts/0/contributions?{QUERY}", [bytes(1 << 16)] * 20, headers)
    assert connection.getresponse().status == 413
    connection.close()


@pytest.mark.parametrize("query", ["after=-1", "after=last"])
def test_bad_ledger_query(cluster, query):
    check_error(cluster.send_request(COORDINATOR, "GET", f"/v1/ledger?{query}"), 400, "bad_request", query)


@pytest.mark.parametrize("method", ["GET", "POST"])
@pytest.mark.parametrize("path", ["/v1/experts/0/weights", "/v1/experts/0/contributions", "/v1/blobs"])
def test_coordinator_has_no_expert_endpoint(cluster, method, path):
    check_error(cluster.send_request(COORDINATOR, method, path), 404, "not_found", path)


def test_prediction_names_the_served_versions(cluster, clinic):
    (prediction,) = cluster.post_json(clinic, "/v1/predict", {"texts": ["fever"]})["predictions"]
    (reference,) = prediction["experts"]
    response = cluster.send_request(clinic, "GET", f"/v1/experts/{reference['expert']}/weights")
    assert reference["version"] == int(response.headers["X-Version"])
    # The synthetic model predicts the softmax of the expert's first weights.
    odds = np.exp(safetensors.numpy.load(response.body)["weight"][:5])
    assert prediction["probabilities"] == pytest.approx(dict(zip("12345", odds / odds.sum(), strict=True)))
    assert prediction["label"] == str(1 + odds.argmax())


def test_restarted_clinic_answers_503_until_it_has_joined(cluster):
    clinic = cluster.clinic_names[-1]
    cluster.pause_node(COORDINATOR)
    cluster.restart_node(clinic, wait=False)
    cluster.wait_for_response(clinic, "/metrics")
    responses = [
        cluster.send_request(clinic, "GET", "/v1/experts/0"),
        cluster.send_request(clinic, "POST", "/v1/predict", {"texts": ["fever"]}),
        cluster.send_request(clinic, "POST", f"/v1/experts/0/contributions?{QUERY}", encode_delta()),
    ]
    cluster.resume_node(COORDINATOR)
    for response in responses:
        check_error(response, 503, "catching_up", "has not joined")
    assert cluster.wait_for_json(clinic, "/v1/experts/0")["version"] == 0
