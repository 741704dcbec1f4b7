"""Input that gets another meaning without a message. The phrases are model-labelled."""

import pytest

from peermoe.cli.prediction import _read_rows
from peermoe.config import NoteFormat
from tests.model.builtin.test_measurements import (
    add_clinic,
    create_network,
    create_notes,
    run_rounds,
    train_network,
)
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("An unknown unit can be read as a title or a visit")
@pytest.mark.parametrize("header", [",Tage\ntext,age", "text,age\nFreitext,Tage"])
def test_unknown_unit_is_reported(tmp_path, header):
    (path := tmp_path / "today.csv").write_text(f"{header}\nfever,20\n")
    *_, (_, record) = _read_rows([], path, NoteFormat(("text", "age")))
    with expect_known_bug():
        assert record.cells[0].problem == "incompatible_unit"


@pytest.mark.parametrize(
    "value_count", [5, 4, pytest.param(0, marks=mark_known_bug("A new clinic can lack the unit check"))]
)
def test_value_in_another_unit_gets_no_mild_label(value_count):
    """The network is in mg/dL, and 70 mmol/L is a severe hyperglycaemia."""
    distribution = {"normal": (3.8, 7), "abnormal": (15, 30)}
    network = train_network("glucose", [lambda value: round(value * 18)] * 4, **distribution)
    add_clinic(network, 4, str, count=value_count, **distribution)
    (row,) = network.answer_texts("c4", create_notes("glucose", [70])).format_rows("12345")
    with expect_known_bug():
        assert row["label"] != "4"


@pytest.mark.parametrize(
    "denial",
    [
        "no seizure",
        pytest.param(
            "never had a seizure", marks=mark_known_bug("Training takes one reading of an uncertain negation")
        ),
    ],
)
def test_training_on_denials_gives_a_report_no_mild_label(denial):
    network = create_network(())
    texts = [f"sore throat. {text}" for text in ("", "daytime cough", denial, "chest pain")]
    for name in "abcd":
        network.add_clinic(name, texts * 50, [4, 4, 4, 0] * 50)
    run_rounds(network, 10)
    rows = network.answer_texts("a", [texts[-1], "sore throat. seizure"]).format_rows("12345")
    assert rows[0]["label"] == "1"
    with expect_known_bug():
        assert rows[1]["label"] != "5"
