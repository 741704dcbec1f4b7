"""The served versions and the fit that release 0.2.1 stored separately open as one bundle."""

import shutil

import safetensors.numpy

from peermoe.config import ClinicConfig, load_config
from tests.enrolment.test_approval import (
    CLINIC,
    list_probabilities,
    relabel_notes,
    train_rounds,
    wait_for_predictions,
)
from tests.support.cluster import COORDINATOR
from tests.support.deployment import Deployment


def test_stored_fit_answers_and_is_exported_after_the_upgrade(extract_commit, tmp_path, monkeypatch):
    def export_model(name):
        deployment.run_command(CLINIC, "export", "--offline", "--output", tmp_path / name)
        return safetensors.numpy.load_file(tmp_path / name)["personal.offsets"].tolist()

    monkeypatch.setenv("PYTHONPATH", str(extract_commit("033d81e") / "src"))
    arguments = ("--witnesses", 3, "--minimum-clinics", 5, "--round-interval", 0)
    with Deployment(tmp_path, *arguments, clinic_count=5) as deployment:
        relabel_notes(deployment, "5", 2)
        deployment.start_network(3)
        train_rounds(deployment, 2)
        # The restart fits the heads, which the round's closing may not have awaited.
        deployment.stop_node(CLINIC)
        deployment.start_node(CLINIC)
        expected = list_probabilities(wait_for_predictions(deployment))
        for name in list(deployment.processes):
            deployment.stop_node(name)
        expected_offsets = export_model("released.safetensors")
        assert any(map(any, expected_offsets))
        monkeypatch.undo()

        # Without the notes, the fit cannot be repeated.
        shutil.rmtree(load_config(deployment.get_config_file(CLINIC), ClinicConfig).data_directory)
        assert export_model("unmigrated.safetensors") == expected_offsets
        deployment.start_coordinator(COORDINATOR)
        for name in deployment.clinic_names:
            deployment.start_node(name)
        assert list_probabilities(wait_for_predictions(deployment)) == expected
        assert export_model("migrated.safetensors") == expected_offsets
        state_directory = tmp_path / CLINIC / "state"
        assert not [*state_directory.glob("personal"), *state_directory.glob("checkpoints/*.index")]
