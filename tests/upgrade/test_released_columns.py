"""A released network's fitted types and units become its declaration, and its models keep their answers."""

import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

from peermoe.enrolment.genesis import ModelSettings
from peermoe.enrolment.restoration import create_restored_genesis
from tests.cli.test_columns import write_glucose_export
from tests.support.cluster import LocalCluster
from tests.support.commands import run_peermoe, wait_until
from tests.upgrade.predict_with_columns import create_visits


def predict_with_columns(directory, **environment):
    command = [sys.executable, Path(__file__).with_name("predict_with_columns.py"), directory]
    return json.loads(subprocess.check_output(command, env=os.environ | environment))


def test_export_keeps_its_answers_and_declares_its_fitted_units(extract_commit, tmp_path):
    expected = predict_with_columns(tmp_path, PYTHONPATH=str(extract_commit("033d81e") / "src"))
    assert {row["label"] for row in expected} == {"2", "4", None}
    refusals = [{"field": "glucose", "reason": "incompatible_unit"} in row["ignored"] for row in expected]
    assert sum(refusals[:400]) < 50 < 200 < sum(refusals[400:])
    # The network has no column for a heart rate, and has never trained a critical one.
    for row, (values, _) in zip(expected, 2 * list(create_visits(random.Random(1), 400, True)), strict=True):
        if "HR 170" in values[0]:
            row["ignored"].append({"field": "text", "reason": "untrained_value"})
            row |= {"label": None, "abstain_reason": "unreadable_input"} if row["label"] == "4" else {}
    assert predict_with_columns(tmp_path) == expected
    spec = create_restored_genesis("new", tmp_path / "shared", ModelSettings()).model
    assert [column.format_declaration() for column in spec.declarations[:3]] == [
        "glucose:number:mmol/l",
        "weight_lb:number:lb",
        "temp:number:c",
    ]


def test_promoted_release_keeps_its_answers_after_the_upgrade_and_a_disk_loss(
    extract_commit, tmp_path, monkeypatch
):
    for index in range(5):
        write_glucose_export(tmp_path / "data" / f"clinic-{index}", 1 / 18)
    columns = [argument for name in ("text", "glucose", "dx") for argument in ("--text-column", name)]
    cluster = LocalCluster(
        tmp_path, *columns, "--rounds", 6, "--keep-running", data_directory=tmp_path / "data"
    )
    records = [
        {"text": "weak", "glucose": value, "dx": "780.52"} for value in (5.5, 25, "99 mg/dL", "450 mg/dL")
    ]

    def predict_approved():
        def find_answer():
            response = cluster.send_request(
                "clinic-0", "POST", "/v1/predict", {"records": records, "channel": "approved"}
            )
            return response.status == 200 and response.parse_json()["predictions"]

        return wait_until(find_answer)

    with monkeypatch.context() as released:
        released.setenv("PYTHONPATH", str(extract_commit("033d81e") / "src"))
        with cluster:
            cluster.wait_for_report()
            assert "declarations" not in cluster.get_json("clinic-0", "/v1/schema"), (
                "expected the released code"
            )
            cluster.post_json("coordinator", "/v1/releases", {"name": "v1"})
            run_peermoe("promote", "v1", "--cluster", cluster.manifest_file)
            expected = predict_approved()
    assert [row["label"] for row in expected] == ["4", "2", "4", "2"]
    with cluster:
        cluster.wait_for_report()
        assert predict_approved() == expected
    shutil.rmtree(cluster.nodes["clinic-0"].state_directory)
    with cluster:
        assert predict_approved() == expected
