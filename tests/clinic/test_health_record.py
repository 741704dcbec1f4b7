"""A running clinic reads a database, and answers CDS Hooks calls. The notes and resources are synthetic."""

import random
import socket
import subprocess

import msgspec
import pytest

from peermoe.columns.declaration import parse_declaration
from peermoe.config import NoteFormat
from peermoe.data.schema import bind_columns
from peermoe.errors import InputError
from peermoe.protocol.answers import IgnoredField, Prediction, Predictions
from peermoe.serving.cds_hooks import create_card
from peermoe.serving.prefetch import HookRequest, read_record
from tests.data.test_fhir import create_visit
from tests.support.cluster import LocalCluster, write_test_data
from tests.support.commands import PEERMOE, run_peermoe, send_request, wait_until
from tests.support.fhir_visits import GeneratedVisit, create_attachment
from tests.support.postgresql import PASSWORD, execute_sql, move_notes_to_database, run_database

TEXT = "chest pain since this morning"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("health_record")
    write_test_data(directory / "data", 3)
    arguments = "--rounds", 2, "--keep-running", "--expert-size", "64KB"
    with LocalCluster(directory, *arguments, data_directory=directory / "data") as cluster:
        cluster.wait_for_report()
        cluster.wait_for_ready(cluster.clinic_names[0])
        yield cluster


def create_call(text, **prefetch):
    encounter, document, _ = create_visit("a", text, 5)
    other_document = create_visit("b", "sore throat", 5)[1] | {"date": "2026-03-02"}
    documents = {"resourceType": "Bundle", "entry": [{"resource": document}, {"resource": other_document}]}
    return {
        "hook": "patient-view",
        "hookInstance": "d1577c69-dfbe-44ad-ba6d-3e05e953b2ea",
        "context": {"userId": "Practitioner/1", "patientId": "pa", "encounterId": "a"},
        "prefetch": {"encounter": encounter, "documents": documents, "observations": None} | prefetch,
    }


def create_outcome_bundle(severity, code):
    outcome = {"resourceType": "OperationOutcome", "issue": [{"severity": severity, "code": code}]}
    return {"resourceType": "Bundle", "total": 0, "entry": [{"resource": outcome}]}


def call_hook(cluster, body):
    return cluster.send_request(cluster.clinic_names[0], "POST", "/cds-services/patient-view", body)


def test_card_has_the_prediction_of_the_encounters_note(cluster):
    name = cluster.clinic_names[0]
    service = cluster.get_json(name, "/cds-services")["services"][0]
    assert (service["id"], service["hook"]) == ("patient-view", "patient-view")
    assert service["prefetch"].keys() == create_call(TEXT)["prefetch"].keys()
    (card,) = call_hook(cluster, create_call(TEXT)).parse_json()["cards"]
    (expected,) = cluster.post_json(name, "/v1/predict", {"texts": [TEXT]})["predictions"]
    label = expected["label"]
    assert card["summary"] == f"Suggested label: {label} (probability {expected['probabilities'][label]:.0%})"
    assert (card["indicator"], card["source"]) == ("info", {"label": "peermoe"})
    (card,) = call_hook(cluster, create_call(TEXT, documents=None)).parse_json()["cards"]
    assert "abstains" in card["summary"] and "%" not in card["detail"]
    assert call_hook(cluster, create_call(TEXT) | {"context": {"patientId": "pa"}}).parse_json() == {
        "cards": []
    }


@pytest.mark.parametrize("seed", range(10))
def test_card_of_any_layout_has_the_prediction_of_the_whole_text(cluster, seed):
    visit = GeneratedVisit(random.Random(seed))
    (card,) = call_hook(cluster, visit.create_call()).parse_json()["cards"]
    answer = cluster.post_json(cluster.clinic_names[0], "/v1/predict", {"texts": [visit.record["text"]]})
    assert card == create_card(msgspec.convert(answer, Predictions))
    visit.children.append(visit.create_document("", content=[create_attachment("%PDF", "application/pdf")]))
    (card,) = call_hook(cluster, visit.create_call()).parse_json()["cards"]
    assert card["summary"].startswith(("Suggested label: 1", "Suggested label: 2", "No suggestion"))
    assert r"Not used\: text \(unreadable\_attachment\)" in card["detail"]


def test_card_quotes_no_ignored_word():
    prediction = Prediction(None, {}, [], "unreadable_input", [IgnoredField("text", "unknown_words: quill")])
    detail = create_card(Predictions([prediction], 1))["detail"]
    assert "unknown" in detail and "quill" not in detail


def test_incomplete_calls_are_refused(cluster):
    call, node = create_call(TEXT), cluster.nodes[cluster.clinic_names[0]]
    for body in (
        call | {"prefetch": {"encounter": call["prefetch"]["encounter"]}},
        call | {"context": {"patientId": "other", "encounterId": "a"}},
        create_call(TEXT, encounter=None),
        create_call(TEXT, observations={"resourceType": "OperationOutcome"}),
        create_call(TEXT, observations={"resourceType": "Bundle", "link": [{"relation": "next"}]}),
        create_call(TEXT, observations={"resourceType": "Bundle", "entry": 1}),
        create_call(TEXT, observations={"resourceType": "Bundle", "total": 1}),
        create_call(TEXT, observations=create_outcome_bundle("error", "exception")),
        create_call(TEXT, observations=create_outcome_bundle("warning", "too-costly")),
        create_call(TEXT, documents=create_visit("a", "pain", 5, "text/plain; charset=utf-16")[1]),
        create_call(TEXT, documents=create_visit("a", "pain", 5, "text/plain; charset=undefined")[1]),
    ):
        assert call_hook(cluster, body).status == 412
    warned_call = create_call(TEXT, observations=create_outcome_bundle("warning", "informational"))
    assert call_hook(cluster, warned_call).status == 200
    assert call_hook(cluster, call | {"hook": "order-sign"}).status == 400
    assert cluster.send_request(node.name, "POST", "/cds-services/other", call).status == 404
    assert send_request(node.api_url, None, "POST", "/cds-services/patient-view", call).status == 401


def test_age_is_that_of_the_contexts_patient():
    note_format = bind_columns(NoteFormat(), list(map(parse_declaration, ["text:text", "age:number"])))

    def read_age(patient_id, **encounter_fields):
        patient = {"resourceType": "Patient", "id": patient_id, "birthDate": "1950-01-01"}
        encounter = create_visit("a", TEXT, 5, **encounter_fields)[0]
        body = msgspec.convert(create_call(TEXT, patient=patient, encounter=encounter), HookRequest)
        return read_record(body, note_format)[0]["age"]

    assert read_age("pa").startswith("76")
    assert read_age("pa", subject={"reference": "urn:uuid:1"}) == read_age("pa")
    with pytest.raises(InputError, match="patientId"):
        read_age("other")


def test_serve_answers_hooks(cluster, tmp_path):
    name, model_file = cluster.clinic_names[0], tmp_path / "model.safetensors"
    run_peermoe("export", "--cluster", cluster.manifest_file, "--clinic", name, "--output", model_file)
    (token_file := tmp_path / "token").write_text("synthetic-token-for-serve")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    arguments = "--model-file", model_file, "--token-file", token_file, "--port", str(port)
    with subprocess.Popen([*PEERMOE, "serve", *arguments]) as process:
        try:
            request = f"http://127.0.0.1:{port}", token_file.read_text(), "POST", "/cds-services/patient-view"
            (card,) = wait_until(lambda: send_request(*request, create_call(TEXT))).parse_json()["cards"]
        finally:
            process.terminate()
    assert card["summary"].startswith("Suggested label")


def test_names_stay_text_in_a_card():
    label = "[a](b)\n# <i>" + "long " * 40
    prediction = Prediction(label, {label: 1.0}, [], None, [IgnoredField("*hr*", "invalid")])
    card = create_card(Predictions([prediction], 1))
    assert len(card["summary"]) < 140
    assert card["detail"].startswith(r"- \[a\]\(b\) \# \<i\>long") and r"\*hr\*" in card["detail"]


def test_clinic_keeps_the_notes_of_an_unreachable_database(cluster, tmp_path):
    name = cluster.clinic_names[1]
    note_count = cluster.get_json(name, "/v1/status")["note_count"] - 1

    def predict_probabilities():
        response = cluster.send_request(name, "POST", "/v1/predict", {"texts": [TEXT]})
        return response.parse_json()["predictions"][0]["probabilities"] if response.status == 200 else None

    with run_database(tmp_path) as url:
        move_notes_to_database(cluster, name, url)
        probabilities = wait_until(predict_probabilities)
        execute_sql(url, "DELETE FROM visits WHERE visit_id = 1")
        # No round follows, so only a new personal fit changes the answer.
        wait_until(lambda: predict_probabilities() not in (probabilities, None))
        cluster.wait_for_json(name, "/v1/status", lambda status: status["note_count"] == note_count)
    (tmp_path / "ehr.sqlite").unlink(missing_ok=True)
    cluster.restart_node(name)
    status = cluster.wait_for_json(name, "/v1/status", lambda status: status["sql_error"])
    assert (status["note_count"], status["export_problem"]) == (note_count, "unreadable")
    config = "--config", cluster.nodes[name].config_file
    outputs = [run_peermoe("status", *config).stdout, run_peermoe("doctor", *config, expected_code=1).stdout]
    assert all(status["sql_error"] in output for output in outputs)
    assert PASSWORD not in str([outputs, cluster.get_json(name, "/v1/schema"), cluster.read_log(name)])
