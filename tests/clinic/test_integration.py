"""HTTPS, scoped tokens, OpenAPI, the access log and the client, on a network set up as deployed."""

import json
import os
import re
import shutil
import ssl
import subprocess
import sys
from pathlib import Path

import numpy as np
import openapi_spec_validator
import pytest

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.client import ApiError, Client
from tests.support.certificates import append_tls_table, write_server_certificate
from tests.support.cluster import COORDINATOR
from tests.support.commands import send_request, wait_until
from tests.support.deployment import Deployment
from tests.transport.nodes import find_free_address

NOTE = "chest pain and sweating, quarrington"


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """The first clinic has an HTTPS listener."""
    with Deployment(tmp_path_factory.mktemp("network"), "--witnesses", 3, clinic_count=3) as deployment:
        deployment.start_founders(3)
        deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["run_round_count"])
        deployment.clinic = name = deployment.clinic_names[0]
        deployment.ca_file = write_server_certificate(deployment.directory / name)
        address = find_free_address()
        deployment.url = f"https://{address}"
        append_tls_table(deployment.get_config_file(name), address)
        deployment.kill_node(name)
        deployment.start_node(name)
        deployment.wait_for_response(name, "/readyz")
        yield deployment


def create_token(deployment, token_name, scope, node=None):
    return deployment.run_command(
        node or deployment.clinic, "token", "create", token_name, "--scope", scope
    ).stdout.strip()


def get_local_url(deployment, name):
    return create_api(load_node_config(deployment.get_config_file(name))).url


def test_prediction_token_predicts_over_https_and_nothing_else_until_it_is_revoked(deployment):
    token, local_url = (
        create_token(deployment, "ehr", "predict"),
        get_local_url(deployment, deployment.clinic),
    )
    client = Client(deployment.url, token, ca_file=deployment.ca_file)
    (prediction,) = client.predict_texts([NOTE])
    assert sum(prediction.probabilities.values()) == pytest.approx(1, abs=1e-4)
    assert client.min_versions["0"] == client.get_expert(0).version >= 1
    for request in (
        "GET /v1/model?scope=personal",
        "POST /v1/leave",
        "GET /v1/experts/0/weights",
        "GET /metrics",
    ):
        response = send_request(local_url, token, *request.split())
        assert (response.status, response.parse_json()["error"]) == (403, "insufficient_scope")
    assert send_request(local_url, token, "GET", "/quarrington?text=quarrington").status == 404
    assert "ehr\tpredict" in deployment.run_command(deployment.clinic, "token", "list").stdout
    deployment.run_command(deployment.clinic, "token", "revoke", "ehr")
    with pytest.raises(ApiError, match="unauthorized"):
        client.predict_texts([NOTE])

    log = deployment.read_log(deployment.clinic)
    entries = [entry for entry in map(json.loads, log.splitlines()) if entry["logger"] == "peermoe.access"]
    accesses = {(entry["message"], entry["token"], entry["status"]) for entry in entries}
    assert accesses >= {
        ("POST /v1/predict", "ehr", 200),
        ("POST /v1/leave", "ehr", 403),
        ("POST /v1/predict", None, 401),
    }
    assert "quarrington" not in log
    assert token not in log


def test_https_listener_needs_a_trusted_certificate_and_serves_no_plain_http(deployment):
    with pytest.raises(ssl.SSLCertVerificationError):
        Client(deployment.url, "token").get_expert(0)
    with pytest.raises(ApiError, match="unreachable"):
        Client(deployment.url.replace("https", "http"), "token", timeout_s=0.2).get_expert(0)


def test_client_changes_clinics_without_a_second_save_or_an_older_version(deployment):
    names = deployment.clinic_names[1:]
    urls = [get_local_url(deployment, name) for name in names]
    tokens = [create_token(deployment, "trainer", "contribute", name) for name in names]
    client = Client([f"http://{find_free_address()}", urls[0]], tokens[0])
    base = client.get_weights(0)
    delta = {name: np.full_like(tensor, 1e-3) for name, tensor in base.tensors.items()}
    receipt = client.submit_contribution(base, delta, 10)
    assert Client(urls[1], tokens[1]).submit_contribution(base, delta, 10) == receipt
    with pytest.raises(ApiError, match=r"catching_up|timed out"):
        Client(urls, tokens, timeout_s=1, min_versions={"0": base.version + 1000}).get_expert(0)


def test_health_and_openapi_need_no_token(deployment):
    for name in (COORDINATOR, deployment.clinic):
        url = get_local_url(deployment, name)
        assert [send_request(url, None, "GET", path).status for path in ("/healthz", "/readyz")] == [200, 200]
        document = send_request(url, None, "GET", "/openapi.json").parse_json()
        openapi_spec_validator.validate(document)
        assert [
            path for path, item in document["paths"].items() if not all(o["summary"] for o in item.values())
        ] == []
    assert document["paths"]["/v1/predict"]["post"]["security"] == [
        {"token": ["predict"]},
        {"token": ["admin"]},
    ]


def test_metrics_and_alert_rules_pass_promtool(deployment):
    promtool = shutil.which("promtool", path=f"{os.path.dirname(sys.executable)}:{os.environ['PATH']}")
    if promtool is None:
        pytest.skip("promtool is not installed")
    for name in (COORDINATOR, deployment.clinic):
        metrics = deployment.send_request(name, "GET", "/metrics").body
        result = subprocess.run([promtool, "check", "metrics"], input=metrics, capture_output=True)
        assert (result.returncode, result.stderr.decode()) == (0, "")
    rules = Path(__file__).parents[2] / "deploy" / "alerts.yml"
    subprocess.run([promtool, "check", "rules", "--lint-fatal", rules], check=True)
    names = set(re.findall(r"peermoe_\w+", rules.read_text()))
    deployment.post_json(COORDINATOR, "/v1/rounds")
    wait_until(
        lambda: names <= set(deployment.send_request(COORDINATOR, "GET", "/metrics").body.decode().split()),
        60,
        "every metric of the rules",
    )
