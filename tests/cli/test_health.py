"""What `status` and `doctor` report, on a network with a standby that is set up as deployed."""

import csv
import ssl
import sys
from contextlib import closing
from http.client import HTTPSConnection

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.config import split_address
from peermoe.transport.frames import PROTOCOL_VERSION
from tests.support.certificates import append_tls_table, write_server_certificate
from tests.support.cluster import COORDINATOR
from tests.support.commands import send_request, wait_until
from tests.support.deployment import STANDBY, Deployment
from tests.transport.nodes import find_free_address

OTHER_RELEASE = [
    sys.executable,
    "-c",
    "import runpy; from peermoe.transport import frames; frames.PROTOCOL_VERSION = 99; "
    "runpy.run_module('peermoe', run_name='__main__')",
]
CLINIC = "clinic-0003"


def write_export(network, name, scale):
    directory = network.directory / "data" / name
    (directory / "test.csv").unlink(missing_ok=True)
    rows = [(f"cough for {index} days", scale * (10 + index % 9), 1 + index % 5) for index in range(100)]
    with (directory / "train.csv").open("w", newline="") as file:
        csv.writer(file).writerows([("text", "marker", "label"), *rows])


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """`CLINIC` hosts no witness, and records its column in another unit. The standby serves HTTPS."""
    options = ("--witnesses", 3, "--round-interval", 1, "--column", "marker:number")
    with Deployment(tmp_path_factory.mktemp("network"), *options, clinic_count=4) as network:
        for name in network.clinic_names:
            write_export(network, name, 1000 if name == CLINIC else 1)
        network.start_founders(3)
        network.join_clinic(CLINIC, network.invite_clinics(CLINIC)[CLINIC])
        network.create_standby()
        network.https_port = split_address(find_free_address())[1]
        network.ca_file = write_server_certificate(network.directory / STANDBY)
        append_tls_table(network.get_config_file(STANDBY), f"[::]:{network.https_port}")
        network.start_coordinator(STANDBY)
        network.start_node(CLINIC)
        yield network


def restart_node(network, name):
    network.kill_node(name)
    network.start_node(name)


def wait_for_mismatch(network, name, text):
    wait_until(lambda: text.encode() in network.send_request(name, "GET", "/v1/status").body)


def test_standby_s_link_has_its_certificate_s_ipv4_address_which_the_ipv6_listener_accepts(network):
    overview = network.wait_for_json(COORDINATOR, "/v1/overview", lambda answer: answer["other_coordinators"])
    url = f"https://127.0.0.1:{network.https_port}"
    assert [link["url"] for link in overview["other_coordinators"]] == [f"{url}/"]
    context = ssl.create_default_context(cafile=network.ca_file)
    with closing(HTTPSConnection("127.0.0.1", network.https_port, context=context)) as connection:
        connection.request("GET", "/healthz")
        assert connection.getresponse().status == 200


@pytest.mark.parametrize(("token", "suffix"), [(None, ""), ("unknown", ', error="invalid_token"')])
def test_401_has_a_bearer_challenge(network, token, suffix):
    url = create_api(load_node_config(network.get_config_file(COORDINATOR))).url
    response = send_request(url, token, "GET", "/v1/status")
    assert (response.status, response.headers["WWW-Authenticate"]) == (401, f'Bearer realm="peermoe"{suffix}')


def test_doctor_checks_the_https_certificate_in_the_file_and_the_one_being_served(network):
    assert "ok    HTTPS certificate: valid until" in network.run_command(STANDBY, "doctor").stdout
    cases = {
        (-9, -2): "api.crt expired",
        (2, 9): "api.crt is not valid yet",
        (-1, 9): "serves another certificate",
    }
    for valid_days, message in cases.items():
        write_server_certificate(network.directory / STANDBY, valid_days)
        assert message in network.run_command(STANDBY, "doctor", expected_code=1).stdout


def test_incompatible_column_is_reported_until_it_is_converted(network):
    path = f"/v1/clinics/{CLINIC}"
    network.wait_for_json(COORDINATOR, path, lambda details: details["clinic"]["incompatible_columns"])
    network.run_command(COORDINATOR, "pause")
    assert (
        f"{CLINIC}: live; column 'marker' is incompatible"
        in network.run_command(COORDINATOR, "status").stdout
    )
    assert (
        "FAIL  columns: the values of 'marker'"
        in network.run_command(CLINIC, "doctor", expected_code=1).stdout
    )
    write_export(network, CLINIC, 1)
    network.wait_for_json(COORDINATOR, path, lambda details: not details["clinic"]["incompatible_columns"])
    assert "ok    columns" in network.run_command(CLINIC, "doctor").stdout
    network.run_command(COORDINATOR, "resume")


def test_status_names_a_clinic_with_another_vocabulary_until_it_is_removed(network):
    config_file, words_file = network.get_config_file(CLINIC), network.directory / "words.txt"
    original_config = config_file.read_text()
    words_file.write_text("trialert")
    config_file.write_text(f'vocabulary = "{words_file}"\n{original_config}')
    restart_node(network, CLINIC)
    expected = f"`vocabulary` differs from that of 3 other clinics at {CLINIC},"
    network.wait_for_json(COORDINATOR, "/v1/fleet", lambda fleet: expected in str(fleet["warnings"]))
    assert expected in network.run_command(COORDINATOR, "status").stdout
    config_file.write_text(original_config)
    restart_node(network, CLINIC)
    network.wait_for_json(COORDINATOR, "/v1/fleet", lambda fleet: not fleet["warnings"])


def test_status_names_a_clinic_s_other_protocol_version_at_both_ends_until_its_upgrade(network, monkeypatch):
    monkeypatch.setattr("tests.support.deployment.PEERMOE", OTHER_RELEASE)
    restart_node(network, CLINIC)
    wait_for_mismatch(network, COORDINATOR, f"{CLINIC} has 99")
    assert (
        f"protocol version 99, expected {PROTOCOL_VERSION}"
        in network.run_command(COORDINATOR, "status").stdout
    )
    assert (
        f"has {PROTOCOL_VERSION} instead of 99"
        in network.run_command(CLINIC, "status", expected_code=1).stderr
    )
    monkeypatch.undo()
    restart_node(network, CLINIC)
    network.wait_for_ready(CLINIC)
    assert "protocol" not in network.run_command(COORDINATOR, "status").stdout


def test_status_names_a_coordinator_s_other_protocol_version_at_both_ends(network, monkeypatch):
    monkeypatch.setattr("tests.support.deployment.PEERMOE", OTHER_RELEASE)
    restart_node(network, COORDINATOR)
    wait_for_mismatch(network, COORDINATOR, f"witness-1 has {PROTOCOL_VERSION}")
    assert "expected 99" in network.run_command(COORDINATOR, "status", expected_code=1).stderr
    wait_for_mismatch(network, CLINIC, "has 99")
    assert f"has 99 instead of {PROTOCOL_VERSION}" in network.run_command(CLINIC, "status").stdout
