"""The runbook's upgrade from wire protocol 2.

Every clinic answers after each step, so none is silent for longer than the start of one of its own processes.
"""

import subprocess

from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE
from tests.support.deployment import STANDBY, Deployment

MODEL = ("--model", "synthetic", "--expert-size", "64KiB", "--model-option", "used_expert_count=1")
BODY = {"texts": ["chest pain, sweating", "mild cough for 3 days"]}


def has_stored_every_version(deployment, name):
    names = [path.name for path in (deployment.directory / name / "state" / "checkpoints").glob("*")]
    experts = deployment.get_json(name, "/v1/experts")["experts"]
    return all(any(item["digest"] in name for name in names) for item in experts if item["version"])


def test_clinics_predict_throughout_the_upgrade(extract_commit, tmp_path, monkeypatch):
    released_path = str(extract_commit("5fe5481") / "src")
    arguments = (*MODEL, "--witnesses", 3, "--minimum-clinics", 5, "--round-interval", 0)
    monkeypatch.setenv("PYTHONPATH", released_path)
    with Deployment(tmp_path, *arguments, clinic_count=5) as deployment:
        *witness_hosts, other, straggler = deployment.clinic_names
        deployment.start_network(3)
        deployment.wait_for_round(3)
        deployment.run_command(COORDINATOR, "pause")
        paused_round = deployment.wait_for_ready(COORDINATOR)["round"]
        for name in (other, straggler):
            deployment.wait_for_json(
                name, "/v1/status", lambda _, n=name: has_stored_every_version(deployment, n)
            )
        answer = deployment.wait_for_prediction(straggler, BODY)
        assert "channel" not in answer, "the network does not run the released code"
        monkeypatch.undo()

        def check_predictions(restarted=None):
            if restarted:
                deployment.wait_for_prediction(restarted, BODY)
            for name in deployment.clinic_names:
                assert (
                    deployment.post_json(name, "/v1/predict", BODY)["shared_version"]
                    >= answer["shared_version"]
                )

        for name in witness_hosts:
            model_file, config_file = tmp_path / f"{name}.safetensors", deployment.get_config_file(name)
            deployment.run_command(name, "export", "--personal", "--output", model_file)
            deployment.stop_node(name)
            command = [*PEERMOE, "serve", "--model-file", model_file, "--config", config_file]
            deployment.processes[f"serve-{name}"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            deployment.start_node(name, "--api-port", deployment.allocate_port())
            check_predictions(name)
        for name in (STANDBY, COORDINATOR):
            deployment.stop_node(name)
            check_predictions()
        for name in (COORDINATOR, STANDBY):
            deployment.start_coordinator(name)
        active = deployment.wait_for_active_coordinator()
        deployment.wait_for_json(active, "/v1/status", lambda status: status["live_clinic_count"] == 3)
        check_predictions()
        for name in (*witness_hosts, other):
            deployment.stop_node(name)
            if name in witness_hosts:
                deployment.stop_node(f"serve-{name}")
            deployment.start_node(name)
            check_predictions(name)
        deployment.run_command(active, "resume")
        deployment.wait_for_json(active, "/v1/status", lambda status: status["round"] > paused_round + 2)
        assert deployment.post_json(straggler, "/v1/predict", BODY) == answer
        deployment.stop_node(straggler)
        deployment.start_node(straggler)
        check_predictions(straggler)
        assert deployment.wait_for_prediction(straggler, BODY)["shared_version"] > answer["shared_version"]
        deployment.run_command(active, "audit")
