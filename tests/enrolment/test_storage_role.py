"""`join --role storage`, in a network whose model the storage peer cannot load."""

import msgspec
import pytest

from peermoe.data.notes import DEFAULT_LABELS
from peermoe.model import registry
from peermoe.model.layout import ModelLayout
from peermoe.model.storage_model import StorageModel
from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment
from tests.support.tiny_encoder import write_tiny_encoder


def test_storage_peer_needs_its_own_machine_and_can_leave(tmp_path):
    with Deployment(
        tmp_path, "--witnesses", 3, "--round-interval", 1, *SMALL_MODEL, clinic_count=3
    ) as deployment:
        deployment.start_founders(3)
        allowance_bytes = deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["round"])[
            "allowance_bytes"
        ]
        token = deployment.invite_clinics("--witness=witness-4=store")["store"]
        for arguments, message in (
            (("--address", f"{deployment.standby_host}:7402"), "is on the host of the coordinator"),
            (("--address", "127.0.0.2:7402", "--data", tmp_path), "reads no notes"),
            ((), "must accept connections"),
        ):
            refusal = deployment.join_clinic(
                "store", token, "--role", "storage", *arguments, inbound=False, expected_code=2
            )
            assert message in refusal.stderr
        deployment.join_clinic("store", token, "--role", "Storage")
        deployment.start_node("store")
        status = deployment.wait_for_json(
            COORDINATOR, "/v1/status", lambda status: len(status["connected_witnesses"]) == 4
        )
        assert (status["storage_peer_count"], status["allowance_bytes"]) == (1, allowance_bytes)
        deployment.run_command("store", "doctor")
        assert "storage" in deployment.run_command("store", "status").stdout
        deployment.run_command("store", "leave")
        assert deployment.get_json(COORDINATOR, "/v1/status")["storage_peer_count"] == 0


@pytest.mark.parametrize("model", ["neural", "transformer"])
def test_storage_peer_computes_the_initial_weights_without_the_encoder(tmp_path, model):
    if model == "neural":
        spec = registry.create_spec(model, DEFAULT_LABELS, 600_000)
    else:
        spec = registry.create_spec(
            model, DEFAULT_LABELS, options={"encoder": str(write_tiny_encoder(tmp_path))}
        )
    layout, expected = ModelLayout(spec).expert, registry.load_model(spec).create_initial_weights(3)
    spec = msgspec.structs.replace(spec, options=spec.options | {"encoder": str(tmp_path / "absent")})
    assert layout.build_file(StorageModel(spec).create_initial_weights(3)) == layout.build_file(expected)
