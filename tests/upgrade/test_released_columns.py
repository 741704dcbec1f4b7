"""A released network's fitted types and units become its declaration, and its models keep their answers."""

import json
import os
import subprocess
import sys
from pathlib import Path

from peermoe.enrolment.genesis import ModelSettings
from peermoe.enrolment.restoration import create_restored_genesis


def predict_with_columns(directory, **environment):
    command = [sys.executable, Path(__file__).with_name("predict_with_columns.py"), directory]
    return json.loads(subprocess.check_output(command, env=os.environ | environment))


def test_export_keeps_its_answers_and_declares_its_fitted_units(extract_commit, tmp_path):
    expected = predict_with_columns(tmp_path, PYTHONPATH=str(extract_commit("033d81e") / "src"))
    assert {row["label"] for row in expected} == {"2", "4", None}
    refusals = [{"field": "glucose", "reason": "incompatible_unit"} in row["ignored"] for row in expected]
    assert sum(refusals[:400]) < 50 < 200 < sum(refusals[400:])
    assert predict_with_columns(tmp_path) == expected
    spec = create_restored_genesis("new", tmp_path / "shared", ModelSettings()).model
    assert [column.format_declaration() for column in spec.declarations[:3]] == [
        "glucose:number:mmol/l",
        "weight_lb:number:lb",
        "temp:number:c",
    ]
