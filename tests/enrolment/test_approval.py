"""`evaluate --fleet`, `promote` and the channel `approved`, on a deployed network with a standby."""

import json
import shutil
import subprocess

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.client import Client
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE, wait_until
from tests.support.damage import flip_bit
from tests.support.deployment import STANDBY, Deployment

TEXTS = ["chest pain, diaphoresis", "sore throat for two days", "ankle sprain", "abdominal pain and vomiting"]
# Its labels differ from its peers', so it has personal parts. It hosts no witness.
CLINIC = "clinic-0004"


def relabel_notes(deployment, label, step):
    path = deployment.directory / "data" / CLINIC / "train.csv"
    lines = path.read_text().splitlines()
    lines[1::step] = [line[:-1] + label for line in lines[1::step]]
    path.write_text("\n".join(lines) + "\n")


def request_predictions(deployment, name=CLINIC, **fields):
    return deployment.send_request(name, "POST", "/v1/predict", {"texts": TEXTS, **fields})


def wait_for_predictions(deployment, name=CLINIC, **fields):
    return deployment.wait_for_prediction(name, {"texts": TEXTS, **fields})


def list_probabilities(answer):
    return [row["probabilities"] for row in answer["predictions"]]


def train_rounds(deployment, round_count):
    first_round = deployment.wait_for_ready(COORDINATOR)["round"]
    deployment.post_json(COORDINATOR, "/v1/resume")
    deployment.wait_for_round(first_round + round_count)
    deployment.run_command(COORDINATOR, "pause")


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """A paused network with the releases v1 and v2, which has trained beyond both."""
    arguments = ("--witnesses", 3, "--minimum-clinics", 5, "--round-interval", 0)
    with Deployment(tmp_path_factory.mktemp("network"), *arguments, clinic_count=5) as deployment:
        relabel_notes(deployment, "5", 2)
        deployment.start_network(3)
        for name in ("v1", "v2"):
            train_rounds(deployment, 3)
            deployment.post_json(COORDINATOR, "/v1/releases", {"name": name})
        train_rounds(deployment, 2)
        yield deployment


def test_a_release_is_promoted_to_one_clinic_and_then_to_all(deployment):
    other = deployment.clinic_names[0]
    refusal = request_predictions(deployment, channel="approved")
    assert (refusal.status, refusal.parse_json()["error"]) == (409, "not_promoted")
    assert request_predictions(deployment, channel="stable").status == 400
    for body, status in [
        ({"release": "v3"}, 404),
        ({"release": "v2", "clinics": [CLINIC, "nobody"]}, 404),
        ({"release": "v2", "clinics": []}, 400),
        ({"release": "v2", "clinic": [CLINIC]}, 400),
    ]:
        assert deployment.send_request(COORDINATOR, "POST", "/v1/promotions", body).status == status
    latest = wait_for_predictions(deployment)

    deployment.run_command(COORDINATOR, "promote", "v2", "--clinic", CLINIC)
    first = wait_for_predictions(deployment)
    assert (first["channel"], first["release"]) == ("approved", "v2")
    assert first["shared_version"] > latest["shared_version"]
    assert list_probabilities(first) != list_probabilities(latest)
    assert wait_for_predictions(deployment, channel="latest")["shared_version"] == latest["shared_version"]
    assert wait_for_predictions(deployment, other)["channel"] == "latest"
    status = deployment.run_command(COORDINATOR, "status").stdout
    assert f"Serving release v2 (version {first['shared_version']}): {CLINIC}\n" in status
    assert f"Serving the latest model: {other}" in status
    assert deployment.send_request(COORDINATOR, "DELETE", "/v1/releases/v2").status == 409

    deployment.run_command(COORDINATOR, "promote", "v1", "--force")
    version = deployment.read_ledger("release_promoted")[-1]["sequence"]
    assert version > first["shared_version"]
    for name in deployment.clinic_names:
        answer = wait_for_predictions(deployment, name, min_versions={"0": version})
        assert (answer["release"], answer["shared_version"]) == ("v1", version)
        assert {item["version"] for row in answer["predictions"] for item in row["experts"]} == {version}
    assert request_predictions(deployment, min_versions={"shared": version + 1}).status == 503

    api = create_api(load_node_config(deployment.get_config_file(CLINIC)))
    client = Client(api.url, api.token, timeout_s=10)
    assert client.predict_texts(TEXTS)[0].experts[0].version == version
    assert client.get_expert(0).version < version


def test_fleet_evaluation_scores_what_a_promotion_serves_and_names_absent_clinics(deployment):
    absent = deployment.clinic_names[3]
    deployment.kill_node(absent)
    arguments = ("evaluate", "--release", "v2", "--fleet")
    result = json.loads(deployment.run_command(COORDINATOR, *arguments, "--json").stdout)
    assert f"Absent: {absent} (disconnected)" in deployment.run_command(COORDINATOR, *arguments).stdout
    assert result["absent_clinics"].keys() == {absent}
    scores, total = result["clinics"].values(), result["total"]
    assert total["note_count"] == sum(score["note_count"] for score in scores)
    correct_count = sum(score["accuracy"] * score["note_count"] for score in scores)
    assert total["accuracy"] == pytest.approx(correct_count / total["note_count"])

    output = deployment.run_command(COORDINATOR, "promote", "v2", "--force").stdout
    assert any(
        line.startswith("Not yet serving release v2") and absent in line for line in output.split("\n")
    )
    served = json.loads(deployment.run_command(CLINIC, "evaluate", "--json").stdout)
    for field in ("note_count", "accuracy", "under_triage_rate", "abstention_rate"):
        assert result["clinics"][CLINIC][field] == pytest.approx(served[field])
    deployment.start_node(absent)
    deployment.wait_for_json(absent, "/v1/status", lambda status: status["served_release"] == "v2")


def test_approved_answers_survive_training_rollbacks_restarts_and_disk_faults(deployment):
    state_directory, old_copy = deployment.directory / CLINIC / "state", deployment.directory / "old-releases"
    releases = state_directory / "releases"
    deployment.run_command(COORDINATOR, "promote", "v2")
    shutil.copytree(releases, old_copy)
    deployment.post_json(COORDINATOR, "/v1/releases", {"name": "v3"})
    deployment.run_command(COORDINATOR, "promote", "v3", "--force")
    expected = wait_for_predictions(deployment)
    assert expected["release"] == "v3"

    def restart_clinic(change_disk):
        deployment.kill_node(CLINIC)
        change_disk()
        deployment.start_node(CLINIC)

    def damage_files(pattern):
        for path in releases.glob(pattern):
            flip_bit(path, path.stat().st_size - 2)

    train_rounds(deployment, 3)
    assert wait_for_predictions(deployment) == expected
    deployment.run_command(COORDINATOR, "rollback", "--release", "v1")
    assert wait_for_predictions(deployment) == expected
    for change_disk in (
        lambda: damage_files("*"),
        lambda: (shutil.rmtree(releases), shutil.copytree(old_copy, releases)),
        lambda: shutil.rmtree(state_directory),
        # From here on, the notes no longer reproduce the personal parts.
        lambda: (relabel_notes(deployment, "1", 1), damage_files("*.0.manifest"), damage_files("*.blob")),
        lambda: damage_files("*.1.manifest"),
    ):
        restart_clinic(change_disk)
        assert wait_for_predictions(deployment) == expected

    restart_clinic(lambda: shutil.rmtree(releases))

    def is_lost():
        response = request_predictions(deployment)
        assert response.status == 503
        return response.parse_json()["error"] == "approval_lost"

    wait_until(is_lost)
    assert "503 approval_lost" in deployment.run_command(CLINIC, "doctor", expected_code=1).stdout
    assert deployment.send_request(CLINIC, "GET", "/readyz").status == 503
    assert f"Not yet serving release v3: {CLINIC}" in deployment.run_command(COORDINATOR, "status").stdout
    wait_for_predictions(deployment, channel="latest")
    command = f"promote v3 --clinic {CLINIC}"
    assert f"`peermoe {command}`" in request_predictions(deployment).parse_json()["message"]
    assert "Not yet serving" not in deployment.run_command(COORDINATOR, *command.split()).stdout
    response = request_predictions(deployment)
    assert response.status == 200
    deployment.wait_for_ready(CLINIC)
    answer = response.parse_json()
    assert answer["shared_version"] > expected["shared_version"]
    assert list_probabilities(answer) != list_probabilities(expected)

    # The fit of v2 was lost too, and a return is not compared.
    deployment.post_json(COORDINATOR, "/v1/promotions", {"release": "v2"})
    problem = "approval_lost: the personal parts of release v2"
    wait_until(lambda: problem in deployment.run_command(COORDINATOR, "status").stdout)
    assert wait_for_predictions(deployment) == answer
    for name in ("v2", "v1"):
        deployment.post_json(COORDINATOR, "/v1/promotions", {"release": name, "force": True})
        deployment.run_command(COORDINATOR, "promote", name, "--clinic", CLINIC)
        assert wait_for_predictions(deployment)["release"] == name


def test_offline_export_of_a_stopped_clinic_answers_as_each_channel_did(deployment, tmp_path):
    deployment.run_command(COORDINATOR, "promote", "v2")
    train_rounds(deployment, 2)
    for item in deployment.get_json(COORDINATOR, "/v1/fleet")["lineages"]:
        if item["lineage"] < 64:
            deployment.send_request(
                CLINIC, "GET", f"/v1/experts/{item['expert']}?min_version={item['version']}"
            )
    answers = {
        channel: wait_for_predictions(deployment, channel=channel) for channel in ("approved", "latest")
    }
    deployment.stop_node(CLINIC)
    model_file, config_file = tmp_path / "model.safetensors", deployment.get_config_file(CLINIC)
    api = load_node_config(config_file).api
    arguments = ("export", "--offline", "--output", model_file)
    for channel, options, address_options in [
        ("approved", (), ("--config", config_file)),
        ("latest", ("--channel", "latest"), ("--port", str(api.port), "--token-file", api.token_file)),
    ]:
        output = deployment.run_command(CLINIC, *arguments, *options).stdout
        assert ("release v2" in output) == (channel == "approved")
        command = [*PEERMOE, "serve", "--model-file", model_file, *address_options]
        deployment.processes["serve"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        assert wait_for_predictions(deployment) == answers[channel]
        deployment.stop_node("serve")
    assert f"Versions: shared={answers['latest']['shared_version']} 0=" in output
    refusal = deployment.run_command(CLINIC, "serve", "--model-file", model_file, expected_code=2)
    assert "is not an approved release" in refusal.stderr

    paths = list((deployment.directory / CLINIC / "state" / "checkpoints").glob("v?.0.*"))
    for path in paths:
        flip_bit(path, path.stat().st_size - 2)
    refusal = deployment.run_command(CLINIC, *arguments, "--channel", "latest", expected_code=1)
    assert "expert 0 is missing or damaged" in refusal.stderr
    assert all(path.exists() for path in paths)
    deployment.start_node(CLINIC)
    wait_for_predictions(deployment)


def test_running_clinic_stores_a_removed_release_again(deployment, tmp_path):
    deployment.run_command(COORDINATOR, "promote", "v2")
    expected = wait_for_predictions(deployment, channel="approved")
    releases = deployment.directory / CLINIC / "state" / "releases"
    releases.rename(tmp_path / "removed")
    # One for each of the 64 experts, and one for the shared parts.
    wait_until(lambda: len(list(releases.glob("*.blob"))) == 65, 120)
    deployment.run_command(CLINIC, "export", "--offline", "--output", tmp_path / "model.safetensors")
    assert wait_for_predictions(deployment, channel="approved") == expected


def test_promotions_survive_a_takeover(deployment):
    deployment.run_command(COORDINATOR, "promote", "v1")
    expected = wait_for_predictions(deployment)
    deployment.kill_node(COORDINATOR)
    assert request_predictions(deployment).parse_json() == expected
    deployment.wait_for_json(
        STANDBY,
        "/v1/fleet",
        lambda fleet: (
            {(item["state"], item["served_release"]) for item in fleet["clinics"]} == {("live", "v1")}
        ),
    )
    assert wait_for_predictions(deployment) == expected
    deployment.run_command(STANDBY, "promote", "v2")
    assert wait_for_predictions(deployment)["release"] == "v2"
    deployment.run_command(STANDBY, "release", "v1", "--delete")
    deployment.run_command(STANDBY, "audit")


def test_a_clinic_that_restarts_while_partitioned_can_export_both_channels(deployment, tmp_path):
    for name in deployment.processes.keys() & {COORDINATOR, STANDBY}:
        deployment.kill_node(name)
    version = wait_for_predictions(deployment, channel="latest")["shared_version"]
    for _ in range(2):
        deployment.stop_node(CLINIC)
        deployment.start_node(CLINIC)
        deployment.wait_for_response(CLINIC, "/metrics")
    assert request_predictions(deployment).status == 503
    arguments = ("export", "--offline", "--output", tmp_path / "model.safetensors", "--channel")
    assert f"shared={version} " in deployment.run_command(CLINIC, *arguments, "latest").stdout
    assert "release v2" in deployment.run_command(CLINIC, *arguments, "approved").stdout
