"""What a clinic keeps through a model change although its exports, its settings or its model are missing."""

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.columns.declaration import parse_declaration
from peermoe.config import NoteFormat
from peermoe.errors import InputError
from peermoe.model.export import write_model_file
from peermoe.model.protocol import SHARED
from peermoe.model.registry import create_spec, load_model
from peermoe.serving.offline import OfflineServer
from tests.cli.test_model_lifecycle import convert_to_fhir
from tests.support.cluster import COORDINATOR, LocalCluster, write_test_data
from tests.support.commands import run_peermoe, send_request, wait_until
from tests.support.model_changes import (
    LOCAL_SCALE,
    Operator,
    create_deployment,
    create_rows,
    wait_for_live_clinics,
)


@pytest.fixture
def deployment(tmp_path):
    with create_deployment(tmp_path) as result:
        yield result


def test_clinic_keeps_its_notes_and_refuses_a_model_that_its_fhir_export_does_not_fit(tmp_path):
    write_test_data(data_directory := tmp_path / "data", 4)
    fhir, unmounted = sorted(path for path in data_directory.iterdir() if path.is_dir())[:2]
    convert_to_fhir(fhir)
    with LocalCluster(tmp_path, "--round-interval", 3600, data_directory=data_directory) as cluster:
        cluster.wait_for_round(1)
        command = "model", "replace", "--labels", "1,2,4,5", "--dry-run", "--cluster", cluster.manifest_file
        refusals = [
            line for line in run_peermoe(*command, expected_code=1).stdout.splitlines() if "Not ready" in line
        ]
        assert fhir.name in "".join(refusals)

        unmounted.rename(tmp_path / "unmounted")
        before = cluster.wait_for_json(
            unmounted.name, "/v1/status", lambda s: s["export_problem"] == "missing"
        )
        run_peermoe("model", "set", "sample_size=200", "--cluster", cluster.manifest_file)
        wait_until(lambda: "runs the network's new model" in cluster.read_log(unmounted.name))
        after = cluster.wait_for_json(unmounted.name, "/v1/status", lambda status: status["connected"])
        assert after["note_count"] == before["note_count"] > 0


def test_approved_release_answers_whatever_becomes_of_the_models(deployment):
    operator = Operator(deployment, 0)
    operator.start_network()
    clinic, body = operator.clinic, {"records": create_rows(6, 99, LOCAL_SCALE)}
    token = deployment.run_command(clinic, "token", "create", "ehr", "--scope", "predict").stdout.split()[-1]
    api_url = create_api(load_node_config(deployment.get_config_file(clinic))).url

    def check_answer():
        def find_answer():
            response = send_request(api_url, token, "POST", "/v1/predict", body)
            return response.status == 200 and response.parse_json()

        assert wait_until(find_answer)["predictions"] == operator.expected[0]["predictions"]

    # The clinic's settings name a column that the new model lacks, so it cannot load that.
    check_answer()
    deployment.stop_node(clinic)
    operator.run_command("model", "replace", "--column", "heartrate:number")
    deployment.start_node(clinic)
    wait_until(lambda: "cannot load" in deployment.read_log(clinic))
    check_answer()

    # The ledger drops the model of the release that the absent clinic still has.
    operator.configure_clinic(["heartrate"])
    operator.promote_release()
    deployment.stop_node(clinic)
    operator.run_command("model", "set", "sample_size=101")
    wait_for_live_clinics(deployment, 3)
    operator.run_command("release", "last")
    operator.run_command("promote", "last", "--force", "--timeout", 0)
    for release in deployment.get_json(COORDINATOR, "/v1/releases")["releases"]:
        deployment.send_request(COORDINATOR, "DELETE", f"/v1/releases/{release['name']}")
    wait_for_live_clinics(deployment, 3)
    operator.run_command("model", "set", "sample_size=102")
    deployment.start_node(clinic)
    deployment.wait_for_json(clinic, "/v1/status", lambda status: status["served_release"] == "last")


def test_serve_accepts_the_settings_of_columns_that_its_export_lacks(tmp_path):
    spec = create_spec("builtin", "12345", columns=["text", parse_declaration("heartrate:number")])
    weights = load_model(spec).create_initial_weights
    experts = {expert: weights(expert) for expert in range(spec.expert_count)}
    (path := tmp_path / "model.safetensors").write_bytes(write_model_file(spec, weights(SHARED), experts))
    unit = "glucose:number:mmol/L"
    OfflineServer(path, None, note_format=NoteFormat(columns=(unit,)))
    with pytest.raises(InputError, match="not among"):
        OfflineServer(path, None, note_format=NoteFormat(), local_columns=[unit])
