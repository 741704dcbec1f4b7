"""A deployed network changes to a custom model, whose code each site installs itself."""

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, Deployment

FACTORY = """
import msgspec
from peermoe.model import synthetic

def create_model(labels):
    spec = synthetic.create_spec(labels, 1 << 20, options={"hot_clinic_fraction": 1})
    return synthetic.SyntheticModel(msgspec.structs.replace(spec, name="custom"))
"""
REQUEST = {"texts": ["chest pain"]}


@pytest.mark.exhaustive
def test_clinic_without_the_code_keeps_its_release_and_a_later_one_gets_the_new_model(tmp_path):
    (tmp_path / "model.py").write_text(FACTORY)
    factory = f"{tmp_path / 'model.py'}:create_model"
    arguments = (*SMALL_MODEL, "--witnesses", 3, "--round-interval", 1)
    with Deployment(tmp_path, *arguments, clinic_count=5) as deployment:
        *founders, unready, late = deployment.clinic_names

        def add_factory(name):
            deployment.stop_node(name)
            path = deployment.get_config_file(name)
            path.write_text(path.read_text().replace("factories = []", f'factories = ["{factory}"]'))
            deployment.start_node(name)
            deployment.wait_for_ready(name)

        def wait_for_new_model(name):
            path = "/v1/experts/0/weights"
            wait_until(lambda: len(deployment.send_request(name, "GET", path).body) > 1 << 20, 60, name)

        deployment.start_founders(3)
        tokens = deployment.invite_clinics(unready, late)
        deployment.join_clinic(unready, tokens[unready])
        deployment.start_node(unready)
        deployment.wait_for_round(3)
        deployment.run_command(COORDINATOR, "release", "first")
        deployment.run_command(COORDINATOR, "promote", "first")
        for name in founders:
            add_factory(name)
        approved = deployment.wait_for_prediction(unready, REQUEST | {"channel": "approved"})

        command = ("model", "replace", "--model", factory)
        assert (
            f"Not ready: {unready}: " in deployment.run_command(COORDINATOR, *command, expected_code=1).stdout
        )
        assert (
            "--release before-model-change-"
            in deployment.run_command(COORDINATOR, *command, "--force").stdout
        )
        wait_for_new_model(founders[0])
        deployment.stop_node(unready)
        deployment.start_node(unready)
        assert deployment.wait_for_prediction(unready, REQUEST) == approved
        assert "cannot load" in deployment.send_request(unready, "GET", "/v1/status").parse_json()["message"]
        add_factory(unready)
        wait_for_new_model(unready)

        assert "custom" in deployment.join_clinic(late, tokens[late], expected_code=2).stderr
        deployment.join_clinic(late, tokens[late], "--model", factory)
        deployment.start_node(late)
        wait_for_new_model(late)
        assert deployment.wait_for_prediction(late, REQUEST) == approved
        assert "genesis" not in deployment.run_command(late, "doctor").stderr
        deployment.wait_for_round(deployment.get_json(COORDINATOR, "/v1/status")["round"] + 2)
        assert (
            deployment.read_ledger("contribution_saved")[-1]["sequence"]
            > deployment.read_ledger("model_replaced")[0]["sequence"]
        )
