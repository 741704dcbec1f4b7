"""`status`, `predict`, `export` and `rollback` on a trained cluster."""

import csv
import hashlib
import io
import json
import subprocess

import numpy as np
import pytest
import safetensors.numpy

from peermoe.cli.prediction import _read_rows
from peermoe.config import NoteFormat, split_address
from peermoe.data.notes import read_notes
from peermoe.errors import InputError
from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import PEERMOE, run_peermoe, send_request, wait_until
from tests.transport.nodes import find_free_address

CLINIC = "clinic-0000"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), "--rounds", 6, "--keep-running") as cluster:
        cluster.wait_for_report()
        yield cluster


def run_command(cluster, *arguments, **keywords):
    return run_peermoe(*arguments, "--cluster", cluster.manifest_file, **keywords)


def parse_lines(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_a_personal_export_predicts_offline_as_the_clinic_does(cluster, tmp_path):
    notes_file, model_file = cluster.data_directory / CLINIC / "test.csv", tmp_path / "model.safetensors"
    run_command(cluster, "export", "--personal", "--clinic", CLINIC, "--output", model_file)
    online = parse_lines(run_command(cluster, "predict", "--clinic", CLINIC, "--input", notes_file))
    with notes_file.open() as file:
        texts = [row["text"] for row in csv.DictReader(file)]
    offline = parse_lines(run_peermoe("predict", "--model-file", model_file, input="\n".join(["", *texts])))
    assert (
        [item["row"] for item in online]
        == [item["row"] for item in offline]
        == list(range(2, len(texts) + 2))
    )
    assert len({item["label"] for item in online}) > 1
    for expected, actual in zip(online, offline, strict=True):
        assert actual["probabilities"] == pytest.approx(expected["probabilities"], abs=1e-3)


def test_serve_answers_as_the_clinic_does_even_if_its_file_is_overwritten(cluster, tmp_path):
    model_file, token_file = tmp_path / "model.safetensors", tmp_path / "api.token"
    run_command(cluster, "export", "--personal", "--clinic", CLINIC, "--output", model_file)
    sha256 = hashlib.sha256(content := model_file.read_bytes()).hexdigest()
    _, port = split_address(find_free_address())
    with (cluster.data_directory / CLINIC / "test.csv").open() as file:
        body = {"texts": ["", *(row["text"] for row in csv.DictReader(file))]}

    def call_server(path, body=None, token=None):
        token = token or token_file.read_text().strip()
        return send_request(f"http://127.0.0.1:{port}", token, "POST" if body else "GET", path, body)

    arguments = ["serve", "--model-file", model_file, "--port", port]
    with subprocess.Popen([*PEERMOE, *map(str, arguments)], cwd=tmp_path) as process:
        try:
            status = wait_until(lambda: token_file.exists() and call_server("/v1/status")).parse_json()
            model_file.write_bytes(content[:-1])
            assert status["sha256"] == sha256
            assert call_server("/v1/predict", body).parse_json() == cluster.post_json(
                CLINIC, "/v1/predict", body
            )
            assert call_server("/v1/predict", body, "wrong").status == 401
            for surplus, expected_status in ((0, 200), (1, 503)):
                min_versions = {"0": status["versions"]["0"] + surplus}
                assert (
                    call_server("/v1/predict", body | {"min_versions": min_versions}).status
                    == expected_status
                )
        finally:
            process.terminate()
    assert (process.returncode, token_file.stat().st_mode & 0o777) == (0, 0o600)
    assert "cannot read model file" in run_peermoe(*arguments, expected_code=2, cwd=tmp_path).stderr


def test_every_prediction_path_abstains_and_answers_the_rest_of_the_batch(cluster, tmp_path):
    texts = ["", "asdf qwer zxcv", "Why has my card payment not been refunded yet?", "chest pain. HR 120"]
    notes_file, model_file = tmp_path / "notes.csv", tmp_path / "model.safetensors"
    notes_file.write_text("id,text\n" + "".join(f"{index},{text}\n" for index, text in enumerate(texts)))
    run_command(cluster, "export", "--output", model_file)
    for rows in (
        cluster.post_json(CLINIC, "/v1/predict", {"texts": texts})["predictions"],
        parse_lines(run_command(cluster, "predict", "--clinic", CLINIC, "--input", notes_file)),
        parse_lines(run_peermoe("predict", "--model-file", model_file, *texts)),
    ):
        assert [row["label"] is None for row in rows] == [True, True, True, False]
        assert [row.get("abstain_reason") for row in rows[::2]] == ["empty_text", "unfamiliar_text"]


def test_rollback_restores_the_weights_of_a_round_under_higher_versions(cluster, tmp_path):
    heads = {
        record["expert"]: record
        for record in cluster.read_ledger("version_committed")
        if record["round"] <= 4
    }
    before = {expert: cluster.get_json(CLINIC, f"/v1/experts/{expert}") for expert in heads}
    changed = [expert for expert, record in heads.items() if before[expert]["digest"] != record["digest"]]
    assert changed
    assert "round 99" in run_command(cluster, "rollback", "--round", 99, expected_code=1).stderr
    assert "Restored the model of round 4" in run_command(cluster, "rollback", "--round", 4).stdout
    for expert in changed:
        served = cluster.wait_for_json(
            CLINIC, f"/v1/experts/{expert}?min_version={before[expert]['version'] + 1}"
        )
        assert served["digest"] == heads[expert]["digest"]

    run_command(cluster, "export", "--output", tmp_path / "shared.safetensors")
    exported = safetensors.numpy.load_file(tmp_path / "shared.safetensors")
    assert not any(name.startswith("personal.") for name in exported)
    expert = next(expert for expert in changed if expert != "shared")
    for name, tensor in safetensors.numpy.load(
        cluster.send_request(CLINIC, "GET", f"/v1/experts/{expert}/weights").body
    ).items():
        np.testing.assert_array_equal(exported[f"experts.{expert}.{name}"], tensor)


def test_status_explains_an_absent_clinic(cluster):
    name = cluster.clinic_names[-1]
    cluster.kill_nodes(name)
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["live_clinic_count"] == 5)
    output = run_command(cluster, "status").stdout
    assert "Clinics: 5 of 6 live" in output
    assert f"  {name}: disconnected for" in output
    assert "no node answers" in run_command(cluster, "status", "--clinic", name, expected_code=1).stderr
    cluster.start_node(name)
    wait_until(lambda: f"name: {name}" in run_command(cluster, "status", "--clinic", name).stdout)


def test_predict_joins_columns_as_training_does(tmp_path):
    path = tmp_path / "notes.csv"
    path.write_text('Complaint;Pulse;Pain;label\n"chest\n  pain";120;;2\ncafe\u0301 burn;;3;1\n')
    note_format = NoteFormat(("complaint", "pulse", "pain"))
    texts = read_notes(path, ["1", "2"], note_format).texts
    assert _read_rows([], path, note_format) == list(zip([2, 4], texts, strict=True))


@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["cp1252", "utf-16-le"])
def test_predict_decodes_stdin_as_it_does_a_file(monkeypatch, line_break, encoding):
    def read_stdin(note_format):
        content = line_break.join(["café burn", "", "cough"]).encode(encoding)
        monkeypatch.setattr("sys.stdin", io.TextIOWrapper(io.BytesIO(content)))
        return _read_rows([], None, note_format)

    assert read_stdin(NoteFormat(encoding=encoding)) == [(1, "café burn"), (3, "cough")]
    with pytest.raises(InputError, match="stdin, row 1: the file is not valid utf-8"):
        read_stdin(NoteFormat())
