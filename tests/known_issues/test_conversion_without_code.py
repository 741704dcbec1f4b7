"""Only inbound nodes convert weights, and only a custom model's code computes its initial ones."""

import subprocess

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE
from tests.support.deployment import Deployment
from tests.support.known_bugs import expect_known_bug, mark_known_bug
from tests.support.model_changes import wait_for_live_clinics

FACTORY = """
import msgspec
from peermoe.model import synthetic

def create_model(labels):
    spec = synthetic.create_spec(labels, 64 << 10, options={"hot_clinic_fraction": 1})
    return synthetic.SyntheticModel(msgspec.structs.replace(spec, name="custom", seeded=False))
"""
KNOWN_BUG = mark_known_bug("Storage peers without a custom model's code cannot convert its weights")


@pytest.mark.exhaustive
@pytest.mark.parametrize("has_code", [True, pytest.param(False, marks=KNOWN_BUG)])
def test_custom_model_is_replaced_although_only_storage_peers_are_inbound(tmp_path, has_code):
    (tmp_path / "model.py").write_text(FACTORY)
    model = "--model", f"{tmp_path / 'model.py'}:create_model"
    with Deployment(
        tmp_path, *model, "--witnesses", 3, "--round-interval", 3600, clinic_count=3
    ) as deployment:
        deployment.start_coordinator()
        stores = {f"store-{number}": f"--witness=witness-{number}=store-{number}" for number in (1, 2, 3)}
        for name, token in deployment.invite_clinics(*stores.values()).items():
            address = f"127.0.2.{name[-1]}:{deployment.allocate_port()}"
            arguments = "--role", "storage", "--address", address, "--listen", address, *model * has_code
            deployment.join_clinic(name, token, *arguments, inbound=False)
            deployment.start_node(name)
        deployment.wait_for_ready(COORDINATOR)
        for name, token in deployment.invite_clinics(*deployment.clinic_names).items():
            deployment.join_clinic(name, token, *model, inbound=False)
            deployment.start_node(name)
        deployment.wait_for_round(1)
        wait_for_live_clinics(deployment, 6)
        command = [*PEERMOE, "model", "replace", *model, "--labels", "1,2,3,4,5,direct"]
        result = subprocess.run(
            [*command, "--config", deployment.get_config_file(COORDINATOR)], capture_output=True, text=True
        )
    assert result.returncode == 0 or "lacks the initial weights" in result.stderr, result.stderr
    with expect_known_bug():
        assert result.returncode == 0
