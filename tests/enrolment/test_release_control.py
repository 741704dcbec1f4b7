"""`pause`, `release`, `rollback --release` and `init --from-export`, on networks set up as deployed."""

import shutil

import pytest
import safetensors.numpy

from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until
from tests.support.deployment import Deployment

TEXTS = {"texts": ["chest pain, diaphoresis", "sore throat for two days", "ankle sprain"]}


def list_digests(deployment):
    fleet = deployment.wait_for_json(COORDINATOR, "/v1/fleet", lambda fleet: fleet["lineages"])
    return {item["lineage"]: item["digest"] for item in fleet["lineages"]}


def wait_for_repair(deployment):
    deployment.wait_for_json(
        COORDINATOR,
        "/v1/status",
        lambda status: status["live_clinic_count"] == 5 and not status["under_replicated_count"],
    )


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """A paused network that has trained."""
    arguments = ("--witnesses", 3, "--minimum-clinics", 5, "--round-interval", 0)
    with Deployment(tmp_path_factory.mktemp("network"), *arguments, clinic_count=5) as deployment:
        deployment.start_founders(3)
        for name, token in deployment.invite_clinics(*deployment.clinic_names[3:]).items():
            deployment.join_clinic(name, token)
            deployment.start_node(name)
        deployment.wait_for_round(4)
        deployment.run_command(COORDINATOR, "pause")
        yield deployment


def test_a_release_outlives_the_retention_window_and_its_holders(deployment):
    paused_round, released = deployment.wait_for_ready(COORDINATOR)["round"], list_digests(deployment)
    assert f"the model of round {paused_round}" in deployment.run_command(COORDINATOR, "release", "v1").stdout
    deployment.kill_node(COORDINATOR)
    deployment.start_coordinator()
    status = deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: "paused" in status["detail"])
    assert (status["round"], status["phase"], list_digests(deployment)) == (paused_round, "paused", released)
    listed = [line.split()[0] for line in deployment.run_command(COORDINATOR, "release").stdout.splitlines()]
    assert listed[0].startswith("daily-")
    assert "v1" in listed

    deployment.run_command(COORDINATOR, "resume")
    deployment.wait_for_round(paused_round + 11)
    deployment.run_command(COORDINATOR, "pause")
    refusal = deployment.run_command(COORDINATOR, "rollback", "--round", paused_round, expected_code=1)
    assert "outside the retention window" in refusal.stderr
    # Four of the five disks, one at a time: no original pair of holders remains.
    for name in deployment.clinic_names[1:]:
        wait_for_repair(deployment)
        deployment.kill_node(name)
        for path in (deployment.directory / name / "state").glob("*"):
            if not path.name.startswith("witness"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        deployment.start_node(name)
        deployment.wait_for_ready(name)
    assert (
        "no release named"
        in deployment.run_command(COORDINATOR, "rollback", "--release", "v2", expected_code=1).stderr
    )
    deployment.run_command(COORDINATOR, "rollback", "--release", "v1")
    assert sorted(list_digests(deployment).values()) == sorted(released.values())
    for name in deployment.clinic_names:
        deployment.wait_for_json(name, "/v1/experts/0", lambda expert: expert["digest"] == released[0])
    deployment.run_command(COORDINATOR, "release", "v1", "--delete")
    assert "v1" not in deployment.run_command(COORDINATOR, "release").stdout
    deployment.run_command(COORDINATOR, "audit")
    assert len(deployment.read_ledger("training_paused")) == 2


def test_a_new_network_starts_from_an_export_and_goes_on_training(deployment, tmp_path):
    backup, copy = tmp_path / "backup.safetensors", tmp_path / "copy.safetensors"
    deployment.run_command(deployment.clinic_names[0], "export", "--output", backup)
    arguments = ("--directory", tmp_path / "refused", "--host", "127.0.0.1", "--from-export", backup)
    assert "fixes the model" in run_peermoe("init", *arguments, "--labels", "a,b", expected_code=2).stderr

    with Deployment(
        tmp_path, "--witnesses", 3, "--round-interval", 0, "--from-export", backup, clinic_count=4
    ) as restored:
        *founders, supplier = restored.clinic_names
        restored.start_founders(3)
        restored.wait_for_json(COORDINATOR, "/v1/status", lambda status: "--from-export" in status["detail"])
        restored.run_command(COORDINATOR, "pause")
        token = restored.invite_clinics(supplier)[supplier]
        content = bytearray(backup.read_bytes())
        content[-2] ^= 1
        copy.write_bytes(content)
        assert (
            "is damaged"
            in restored.join_clinic(supplier, token, "--from-export", copy, expected_code=2).stderr
        )
        # Without its digests, as release 0.1 wrote it, only the genesis record shows the difference.
        copy.write_bytes(content.replace(b"_digest", b"_absent", 2))
        assert (
            "is not the file"
            in restored.join_clinic(supplier, token, "--from-export", copy, expected_code=2).stderr
        )
        restored.join_clinic(supplier, token, "--from-export", backup, inbound=False)
        restored.start_node(supplier)
        restored.wait_for_json(COORDINATOR, "/v1/status", lambda status: "paused" in status["detail"])

        copy.unlink()
        restored.run_command(founders[0], "export", "--output", copy)
        expected, actual = map(safetensors.numpy.load_file, (backup, copy))
        assert expected.keys() == actual.keys()
        assert all((expected[name] == actual[name]).all() for name in expected)
        assert restored.post_json(founders[0], "/v1/predict", TEXTS)["predictions"][0]["label"]
        restored.run_command(COORDINATOR, "resume")
        wait_until(
            lambda: {0, "shared"} <= {item["expert"] for item in restored.read_ledger("version_committed")}
        )
