"""No export, replacement or new clinic answers from a model that is withdrawn, outdated or unapproved."""

import shutil
import socket
import subprocess

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.client import Client
from peermoe.model.export import ModelFile
from peermoe.serving.version_bounds import read_bounds
from tests.enrolment.test_approval import (
    CLINIC,
    TEXTS,
    list_probabilities,
    relabel_notes,
    request_predictions,
    train_rounds,
    wait_for_predictions,
)
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE, wait_until
from tests.support.deployment import Deployment

pytestmark = pytest.mark.long_fault


@pytest.fixture
def deployment(tmp_path):
    """A paused network with the release v1. Its last clinic has not joined."""
    arguments = ("--witnesses", 3, "--minimum-clinics", 5, "--round-interval", 0)
    with Deployment(tmp_path, *arguments, clinic_count=6) as deployment:
        relabel_notes(deployment, "5", 2)
        deployment.late_name = deployment.clinic_names.pop()
        deployment.start_network(3)
        train_rounds(deployment, 3)
        deployment.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
        yield deployment


def wait_for_shared_head(deployment):
    lineages = deployment.get_json(COORDINATOR, "/v1/fleet")["lineages"]
    (version,) = (item["version"] for item in lineages if item["expert"] == "shared")
    return wait_for_predictions(deployment, min_versions={"shared": version})["shared_version"]


def test_serve_refuses_an_outdated_export_and_an_offline_export_follows_a_rollback(deployment, tmp_path):
    old_file, new_file = tmp_path / "old.safetensors", tmp_path / "new.safetensors"
    deployment.run_command(CLINIC, "export", "--personal", "--output", old_file)
    train_rounds(deployment, 2)
    checkpoints = deployment.directory / CLINIC / "state" / "checkpoints"
    deployment.stop_node(CLINIC)
    shutil.copytree(checkpoints, tmp_path / "withdrawn")
    deployment.start_node(CLINIC)
    wait_for_shared_head(deployment)

    deployment.run_command(COORDINATOR, "rollback", "--release", "v1")
    version = wait_for_shared_head(deployment)
    arguments = ("export", "--offline", "--output", new_file)
    assert f"shared={version} " in deployment.run_command(CLINIC, *arguments).stdout
    assert ModelFile(new_file).versions != ModelFile(old_file).versions

    deployment.kill_node(CLINIC)
    refusal = deployment.run_command(CLINIC, "serve", "--model-file", old_file, expected_code=2)
    assert "is behind what the clinic has served" in refusal.stderr
    assert read_bounds(checkpoints.parent).describe_regression(ModelFile(new_file).versions, None) is None
    shutil.rmtree(checkpoints)
    shutil.copytree(tmp_path / "withdrawn", checkpoints)
    assert "missing or damaged" in deployment.run_command(CLINIC, *arguments, expected_code=1).stderr
    # As if the clinic had crashed before it stored the restored weights.
    (checkpoints.parent / "served" / "v1.bundle").unlink()
    assert "has withdrawn" in deployment.run_command(CLINIC, *arguments, expected_code=1).stderr


def test_promotion_waits_for_missing_notes_and_a_lost_release_is_not_exported(deployment, tmp_path):
    wait_for_shared_head(deployment)
    deployment.run_command(CLINIC, "export", "--personal", "--output", tmp_path / "personal.safetensors")
    expected, data_directory = wait_for_predictions(deployment), deployment.directory / "data" / CLINIC
    data_directory.rename(tmp_path / "moved")
    data_directory.mkdir()
    deployment.wait_for_json(CLINIC, "/v1/status", lambda status: not status["note_count"])
    deployment.post_json(COORDINATOR, "/v1/promotions", {"release": "v1"})
    wait_until(lambda: "release cannot be fitted" in deployment.read_log(CLINIC))
    assert wait_for_predictions(deployment)["channel"] == "latest"
    (tmp_path / "moved").replace(data_directory)
    answer = wait_for_predictions(deployment, channel="approved")
    assert list_probabilities(answer) == list_probabilities(expected)

    deployment.stop_node(CLINIC)
    shutil.rmtree(deployment.directory / CLINIC / "state" / "releases")
    arguments = ("export", "--offline", "--output", tmp_path / "model.safetensors")
    assert "lacks the release" in deployment.run_command(CLINIC, *arguments, expected_code=2).stderr


def test_clinic_that_joins_after_a_promotion_never_answers_from_latest_by_default(deployment):
    name = deployment.late_name
    deployment.run_command(COORDINATOR, "promote", "v1")
    deployment.join_clinic(name, deployment.invite_clinics(name)[name])
    # A file in place of the directory keeps the clinic from storing the release.
    releases = deployment.directory / name / "state" / "releases"
    releases.parent.mkdir(exist_ok=True)
    releases.touch()
    for _ in range(2):
        deployment.start_node(name)
        wait_for_predictions(deployment, name, channel="latest")
        assert request_predictions(deployment, name).status == 503
        deployment.kill_node(name)
    releases.unlink()
    deployment.start_node(name)
    assert wait_for_predictions(deployment, name)["channel"] == "approved"


def start_replacement(deployment, model_file):
    command = [*PEERMOE, "serve", "--model-file", model_file, "--config", deployment.get_config_file(CLINIC)]
    deployment.processes[CLINIC] = subprocess.Popen(command)


def predict_with_failover(deployment, channel):
    """Return the predictions that a client gets whose first node is CLINIC."""
    apis = [create_api(load_node_config(deployment.get_config_file(n))) for n in (CLINIC, "clinic-0003")]
    client = Client([api.url for api in apis], [api.token for api in apis], channel=channel)
    return client.predict_texts(TEXTS)


def test_second_serve_refuses_a_lower_version_until_the_clinic_has_served_again(deployment, tmp_path):
    own_file, newer_file = tmp_path / "own.safetensors", tmp_path / "newer.safetensors"
    old_version = wait_for_shared_head(deployment)
    deployment.stop_node(CLINIC)
    deployment.run_command(CLINIC, "export", "--offline", "--output", own_file)
    train_rounds(deployment, 2)
    wait_for_predictions(deployment, "clinic-0003", min_versions={"shared": old_version + 1})
    deployment.run_command("clinic-0003", "export", "--output", newer_file)
    with socket.create_server(("127.0.0.1", load_node_config(deployment.get_config_file(CLINIC)).api.port)):
        deployment.run_command(CLINIC, "serve", "--model-file", newer_file, expected_code=2)
    start_replacement(deployment, own_file)
    assert wait_for_predictions(deployment)["shared_version"] == old_version
    deployment.stop_node(CLINIC)
    start_replacement(deployment, newer_file)
    assert wait_for_predictions(deployment)["shared_version"] > old_version
    deployment.stop_node(CLINIC)
    refusal = deployment.run_command(CLINIC, "serve", "--model-file", own_file, expected_code=2)
    assert "is behind what `peermoe serve` has served" in refusal.stderr
    deployment.start_node(CLINIC)
    wait_until(lambda: not (deployment.directory / CLINIC / "state/served/v1.replacement").exists())


def test_client_skips_a_serve_that_has_the_other_channel(deployment, tmp_path):
    deployment.run_command(COORDINATOR, "promote", "v1", "--clinic", "clinic-0003")
    wait_for_predictions(deployment, "clinic-0003", channel="approved")
    wait_for_shared_head(deployment)
    for exporter, channel in ((CLINIC, "approved"), ("clinic-0003", "latest")):
        deployment.stop_node(CLINIC)
        deployment.run_command(exporter, "export", "--offline", "--output", tmp_path / "model.safetensors")
        start_replacement(deployment, tmp_path / "model.safetensors")
        assert wait_for_predictions(deployment)["channel"] != channel
        assert len(predict_with_failover(deployment, channel)) == len(TEXTS)


def test_rollback_that_cannot_be_recorded_still_withdraws_the_offline_export(
    deployment, tmp_path, monkeypatch
):
    train_rounds(deployment, 2)
    wait_for_shared_head(deployment)
    deployment.stop_node(CLINIC)
    arguments = ("export", "--offline", "--output", tmp_path / "model.safetensors")
    deployment.run_command(CLINIC, *arguments)
    # As on a disk with less free space than the reserve.
    (tmp_path / "sitecustomize.py").write_text(
        "import peermoe.storage.cache\npeermoe.storage.cache.CACHE_RESERVED_BYTES = 1 << 60\n"
    )
    with monkeypatch.context() as full_disk:
        full_disk.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        deployment.start_node(CLINIC)
    wait_for_shared_head(deployment)
    deployment.run_command(COORDINATOR, "rollback", "--release", "v1")
    version = wait_for_shared_head(deployment)
    deployment.stop_node(CLINIC)
    assert "has no valid record" in deployment.run_command(CLINIC, *arguments, expected_code=1).stderr
    deployment.start_node(CLINIC)
    wait_for_shared_head(deployment)
    wait_until(lambda: list((deployment.directory / CLINIC / "state/served").glob("v1.bundle")))
    assert f"shared={version} " in deployment.run_command(CLINIC, *arguments).stdout
