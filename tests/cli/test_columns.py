"""Structured columns and `peermoe evaluate`, on one cluster."""

import csv
import json
import random
import subprocess

import openpyxl
import pytest

from benchmarks.short_rows import COLUMNS, write_data_directory
from peermoe.config import ClinicConfig, load_config, split_address
from peermoe.data.schema import bind_columns
from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE, run_peermoe, send_request, wait_until
from tests.support.deployment import Deployment
from tests.transport.nodes import find_free_address

CLINIC = "site-0000"
RECORD = dict(zip(COLUMNS, ["cough", 50, "walk in", 98.1, 80, 17, 98, 134, 76, 3], strict=True))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("columns")
    write_data_directory(5, 1000, 0, directory / "data")
    columns = [argument for column in COLUMNS for argument in ("--text-column", column)]
    with LocalCluster(
        directory, "--rounds", 6, "--keep-running", *columns, data_directory=directory / "data"
    ) as cluster:
        cluster.wait_for_report()
        run_peermoe("export", "--personal", *list_clinic_options(cluster), "--output", directory / "model")
        yield cluster


def list_clinic_options(cluster):
    return "--cluster", cluster.manifest_file, "--clinic", CLINIC


def predict_urgency(cluster, **body):
    predictions = cluster.post_json(CLINIC, "/v1/predict", body)["predictions"]
    return [row["probabilities"]["1"] + row["probabilities"]["2"] for row in predictions]


def test_abnormal_vital_signs_raise_the_urgency_of_a_record(cluster):
    abnormal = RECORD | {"o2sat": 86, "heartrate": 135, "sbp": 80, "resprate": 28}
    normal_urgency, abnormal_urgency = predict_urgency(cluster, records=[RECORD, abnormal])
    assert abnormal_urgency > normal_urgency + 0.25


def test_every_spelling_of_a_record_gets_the_same_answer(cluster):
    respelled = {name.upper(): f" {value} " for name, value in reversed(RECORD.items())} | {"label": 1}
    text = "cough" + "".join(f" {name} {value}" for name, value in list(RECORD.items())[1:])
    urgencies = predict_urgency(cluster, records=[RECORD, respelled]) + predict_urgency(cluster, texts=[text])
    assert urgencies == pytest.approx([urgencies[0]] * 3, abs=0.02)


def test_csv_four_decimals_a_workbook_and_json_numbers_get_the_same_answers(cluster, tmp_path):
    test_file = cluster.data_directory / CLINIC / "test.csv"
    header, *rows = csv.reader(test_file.read_text().splitlines())
    rows = [
        [float(cell) if cell.replace(".", "").isdecimal() else cell or None for cell in row] for row in rows
    ]
    workbook = openpyxl.Workbook()
    with (tmp_path / "decimals.csv").open("w", newline="") as file:
        for row in [header, *rows]:
            csv.writer(file).writerow(f"{cell:.4f}" if isinstance(cell, float) else cell for cell in row)
            workbook.active.append(row)
    workbook.save(tmp_path / "rows.xlsx")
    # The arithmetic gives doubles such as 62.00000000000001.
    rows = [[cell * 0.1 * 10 if isinstance(cell, float) else cell for cell in row] for row in rows]
    records = [dict(zip(header, row, strict=True)) for row in rows]
    expected = cluster.post_json(CLINIC, "/v1/predict", {"records": records})["predictions"]
    for path in (test_file, tmp_path / "decimals.csv", tmp_path / "rows.xlsx"):
        lines = run_peermoe("predict", *list_clinic_options(cluster), "--input", path).stdout.splitlines()
        assert list(map(json.loads, lines)) == [
            {"row": number, **row} for number, row in enumerate(expected, 2)
        ]


def test_another_layout_is_refused_online_and_offline(cluster, tmp_path):
    response = cluster.send_request(
        CLINIC, "POST", "/v1/predict", {"records": [RECORD, {"complaint": "cough"}]}
    )
    assert (response.status, b"records[1] has no column 'age'" in response.body) == (400, True)
    (path := tmp_path / "notes.csv").write_text("complaint,age\ncough,50\n")
    for arguments, message in [((), "'arrival'"), (("--column", "glucose:number:mg/dL"), "this network's")]:
        command = ("predict", "--model-file", cluster.directory / "model", "--input", path, *arguments)
        result = run_peermoe(*command, expected_code=2)
        assert message in result.stderr


def test_evaluate_agrees_with_predict_for_a_clinic_and_its_export(cluster):
    test_file = cluster.data_directory / CLINIC / "test.csv"
    with test_file.open() as file:
        rows = list(csv.DictReader(file))
    predictions = cluster.post_json(CLINIC, "/v1/predict", {"records": rows})["predictions"]
    pairs = [(row["label"], prediction["label"]) for row, prediction in zip(rows, predictions, strict=True)]
    is_under_triaged = [predicted is None or predicted > label for label, predicted in pairs if label in "12"]
    for arguments in (
        list_clinic_options(cluster),
        ("--model-file", cluster.directory / "model", "--input", test_file),
    ):
        result = json.loads(run_peermoe("evaluate", "--json", *arguments).stdout)
        assert result["confusion_matrix"] == [
            [pairs.count((a, b)) for b in (*"12345", None)] for a in "12345"
        ]
        assert result["under_triage_rate"] == pytest.approx(sum(is_under_triaged) / len(is_under_triaged))
    assert f"Accuracy           {result['accuracy']:.1%}" in run_peermoe("evaluate", *arguments).stdout


def test_join_refuses_other_columns_and_by_default_takes_those_of_the_network(tmp_path):
    columns = ("--text-column", "complaint", "--text-column", "heartrate")
    with Deployment(tmp_path, *columns, clinic_count=3) as deployment:
        deployment.start_coordinator()
        name = deployment.clinic_names[0]
        token = deployment.invite_clinics(f"--witness=witness-1={name}")[name]
        assert "'complaint'" in deployment.join_clinic(name, token, expected_code=2).stderr
        (tmp_path / "data" / name / "test.csv").unlink()
        (tmp_path / "data" / name / "train.csv").write_text(
            "Heart Rate,complaint,sbp,label\n90,cough,120,4\n"
        )
        refusal = deployment.join_clinic(name, token, *columns[:3], "sbp", expected_code=2).stderr
        assert "are ['complaint', 'sbp'], but this network's are ['complaint', 'heartrate']" in refusal
        assert f"Enrolled {name}" in deployment.join_clinic(name, token).stdout


def test_join_refuses_further_columns_in_a_network_that_was_created_without_any(tmp_path):
    with Deployment(tmp_path, clinic_count=3) as deployment:
        deployment.start_coordinator()
        name = deployment.clinic_names[0]
        token = deployment.invite_clinics(f"--witness=witness-1={name}")[name]
        (tmp_path / "data" / name / "test.csv").unlink()
        (tmp_path / "data" / name / "train.csv").write_text("complaint,sbp,label\ncough,120,4\n")
        columns = ("--text-column", "complaint", "--text-column", "sbp")
        refusal = deployment.join_clinic(name, token, *columns, expected_code=2).stderr
        assert "are ['complaint', 'sbp'], but this network's are ['text']" in refusal
        assert f"Enrolled {name}" in deployment.join_clinic(name, token, *columns[:2]).stdout


def test_join_reads_the_column_text_if_it_is_named(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, "--text-column", "complaint", clinic_count=3) as deployment:
        name = deployment.clinic_names[0]
        token = deployment.invite_clinics(f"--witness=witness-1={name}")[name]
        deployment.start_coordinator()
        deployment.join_clinic(name, token, "--text-column", "text")
        notes = load_config(deployment.get_config_file(name), ClinicConfig).notes
    assert [column.lower() for column in bind_columns(notes, ["complaint"]).text_columns] == ["text"]


def write_glucose_export(directory, factor):
    """Each visit is mild, unless its glucose is high or its code is that of convulsions."""
    rows = [
        ("weak", f"{value * factor:g}", code, 2 if value > 250 or code == "780.39" else 4)
        for value in (*range(72, 126, 3), *range(270, 540, 45))
        for code in ("780.39", "780.52", "780.52", "R53.83", "R53.83", "R53.83")
    ]
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "train.csv").open("w", newline="") as file:
        csv.writer(file).writerows(
            [("text", "glucose", "dx", "label"), *random.Random(0).sample(rows, len(rows))]
        )


def test_clinic_declares_its_own_unit_for_training_predictions_and_exports(tmp_path):
    options = (
        "--witnesses",
        3,
        "--round-interval",
        0,
        "--column",
        "glucose:number:mg/dL",
        "--column",
        "dx:code",
    )
    cells = [(5.5, "780.52"), (5.5, "78039"), (72, "780.52"), ("72 mg/dL", "780.52")]
    body, expected = (
        {"records": [{"text": "weak", "glucose": a, "dx": b} for a, b in cells]},
        ["4", "2", "2", "4"],
    )
    (input_file := tmp_path / "today.csv").write_text(
        "text,glucose,dx\n" + "".join(f"weak,{a},{b}\n" for a, b in cells)
    )

    def predict_file(*arguments):
        lines = run_peermoe("predict", "--input", input_file, *arguments).stdout.splitlines()
        return [json.loads(line)["label"] for line in lines]

    with Deployment(tmp_path, *options, clinic_count=4) as network:
        *_, name = network.clinic_names
        for other in network.clinic_names:
            (tmp_path / "data" / other / "test.csv").unlink()
            write_glucose_export(tmp_path / "data" / other, 1 / 18 if other == name else 1)
        network.start_founders(3)
        local_option, token = ("--column", "glucose:number:mmol/L"), network.invite_clinics(name)[name]
        assert "--column glucose:number:mmol/l or" in network.join_clinic(name, token, expected_code=2).stderr
        assert "read in mmol/l" in network.join_clinic(name, token, *local_option).stdout
        network.start_node(name)
        network.wait_for_round(12)
        network.run_command("coordinator", "pause")
        assert [row["label"] for row in network.wait_for_prediction(name, body)["predictions"]] == expected
        config_option = ("--config", network.get_config_file(name))
        assert predict_file(*config_option) == expected
        assert predict_file(*config_option, "--column", "glucose:number:mg/dL")[2:] == ["4", "4"]
        network.run_command(name, "export", "--personal", "--output", tmp_path / "personal")
        network.run_command(name, "export", "--output", tmp_path / "shared")
        assert predict_file("--model-file", tmp_path / "personal") == expected
        assert predict_file("--model-file", tmp_path / "shared", *local_option) == expected
        assert predict_file("--model-file", tmp_path / "shared")[2:] == ["4", "4"]
    port, token_file = split_address(find_free_address())[1], tmp_path / "serve.token"
    command = [
        "serve",
        "--model-file",
        tmp_path / "shared",
        "--port",
        port,
        "--token-file",
        token_file,
        *local_option,
    ]

    def find_answer():
        url = f"http://127.0.0.1:{port}"
        response = token_file.exists() and send_request(
            url, token_file.read_text().strip(), "POST", "/v1/predict", body
        )
        return response and response.status == 200 and response.parse_json()

    with subprocess.Popen([*PEERMOE, *map(str, command)]) as server:
        try:
            assert [row["label"] for row in wait_until(find_answer)["predictions"]] == expected
        finally:
            server.terminate()
