"""The runbook's upgrade from the first release, whose clinics store only the experts that they have used."""

import re
import subprocess

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE, send_request, wait_until
from tests.support.deployment import Deployment
from tests.upgrade.test_upgrade_order import BODY


@pytest.mark.long_fault
def test_clinics_predict_throughout_the_upgrade_from_the_first_release(extract_commit, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("a601946") / "src"))
    arguments = ("--witnesses", 3, "--minimum-clinics", 7, "--round-interval", 0)
    with Deployment(tmp_path, *arguments, clinic_count=7) as deployment:
        names = deployment.clinic_names
        deployment.start_founders(3)
        for name, token in deployment.invite_clinics(*names[3:]).items():
            deployment.join_clinic(name, token, inbound=name != names[-1])
            deployment.start_node(name)
        deployment.wait_for_round(5)
        deployment.stop_node(COORDINATOR)
        config_file = deployment.get_config_file(COORDINATOR)
        config_file.write_text(re.sub(r"(?m)^interval_s = .*", "interval_s = 3600", config_file.read_text()))
        deployment.start_coordinator()
        deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["live_clinic_count"] == 7)
        wait_until(
            lambda: (
                len(deployment.read_ledger("round_closed")) == len(deployment.read_ledger("round_opened"))
            ),
            120,
        )
        for name in names:
            deployment.run_command(name, "export", "--personal", "--output", tmp_path / f"{name}.safetensors")
        answer = deployment.wait_for_prediction(names[0], BODY)
        assert "channel" not in answer, "the network does not run the released code"
        monkeypatch.undo()

        def check_predictions(restarted):
            deployment.wait_for_prediction(restarted, BODY)
            for name in names:
                version = deployment.post_json(name, "/v1/predict", BODY)["shared_version"]
                assert version == answer["shared_version"]

        deployment.stop_node(COORDINATOR)
        ports = {name: deployment.allocate_port() for name in names}
        for name in names:
            model_file, config_file = tmp_path / f"{name}.safetensors", deployment.get_config_file(name)
            deployment.stop_node(name)
            command = [*PEERMOE, "serve", "--model-file", model_file, "--config", config_file]
            deployment.processes[f"serve-{name}"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            deployment.start_node(name, "--api-port", ports[name])
            check_predictions(name)
        deployment.start_coordinator()
        for name in names:
            token = create_api(load_node_config(deployment.get_config_file(name))).token
            url = f"http://127.0.0.1:{ports[name]}"
            wait_until(lambda u=url, t=token: send_request(u, t, "GET", "/readyz").status == 200, 120)
            deployment.stop_node(name)
            deployment.stop_node(f"serve-{name}")
            deployment.start_node(name)
            check_predictions(name)
        deployment.run_command(COORDINATOR, "audit")
