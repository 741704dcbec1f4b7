"""A column's declaration, and not a clinic's notes, decides how its cells are read."""

import functools
import random
from unittest import mock

import pytest

from peermoe.config import NoteFormat
from peermoe.data.proposal import declare_columns
from peermoe.data.schema import bind_columns, join_records
from peermoe.model import registry
from peermoe.model.export import OfflineModel, write_model_file
from peermoe.model.personalisation import fit_personal_parts
from peermoe.model.protocol import SHARED
from tests.model.builtin.test_measurements import create_network, run_rounds
from tests.support.trainers import filter_trainer

GLUCOSE, LOCAL_GLUCOSE = "glucose:number:mg/dL", "glucose:number:mmol/L"
MARKER, LOCAL_MARKER = "marker:number:ng/L", "marker:number:ng/mL"
# 70 mmol/L is a severe hyperglycaemia, and 70 mg/dL is normal.
GLUCOSE_VISITS = (
    *((value, 3) for value in range(70, 126, 2)),
    *((value, 1) for value in range(270, 540, 20)),
)
CODE_LABELS = {"780.39": "1", "780.52": "5", "786.50": "2", "786.2": "5", "R07.0": "5", "R07.1": "2"}
CODE_LABELS |= {"29857009": "2", "29857016": "4"}


def create_notes(spec, values, local_columns=(), text="cough"):
    note_format = bind_columns(NoteFormat(columns=local_columns), spec.get_columns())
    return list(join_records([{"text": text, spec.columns[1]: value} for value in values], note_format))


@functools.cache
def train_network(declaration, visits):
    network, generator = create_network(declare_columns(["text"], [declaration], {})), random.Random(0)
    for name in "abcd":
        values, labels = zip(*generator.choices(visits, k=200), strict=True)
        network.add_clinic(name, create_notes(network.model.spec, values), labels)
    run_rounds(network, 12)
    return network


def predict_rows(network, values):
    return network.answer_texts("a", create_notes(network.model.spec, values)).format_rows("12345")


def export_model(network, path, spec, personal):
    path.write_bytes(write_model_file(spec, network.shared, network.export_experts(), personal))
    return path


def predict_labels(model, values):
    notes = create_notes(model.spec, values)
    return [row["label"] for row in model.predict_texts(notes).format_rows("12345")]


def fit_local_parts(network, local_declaration, values):
    spec = network.model.spec.apply_local_units([local_declaration])
    trainer, notes = registry.load_model(spec).create_trainer("new"), create_notes(spec, values)
    weights = {**network.export_experts(), SHARED: network.shared}
    return spec, fit_personal_parts(trainer, notes, [3] * len(notes), weights.get)


@pytest.mark.parametrize("value_count", [0, 1, 4, 5])
def test_declared_unit_applies_with_any_number_of_local_values(tmp_path, value_count):
    network = train_network(GLUCOSE, GLUCOSE_VISITS)
    spec, personal = fit_local_parts(network, LOCAL_GLUCOSE, [5.2] * value_count)
    model = OfflineModel(export_model(network, tmp_path / "personal", spec, personal))
    assert predict_labels(model, [70, 25, 5.5, "5.5 mmol/L", "99 mg/dL"]) == ["2", "2", "4", "4", "4"]
    assert model.predict_texts(["cough, glucose 70", "cough, BSL 5.5"]).label_indices.tolist() == [1, 3]


def test_shared_export_has_the_networks_unit_until_its_reader_declares_another(tmp_path):
    network = train_network(GLUCOSE, GLUCOSE_VISITS)
    path = export_model(
        network, tmp_path / "shared", network.model.spec.apply_local_units([LOCAL_GLUCOSE]), None
    )
    assert predict_labels(OfflineModel(path), [72]) == ["4"]
    assert predict_labels(OfflineModel(path, local_columns=[LOCAL_GLUCOSE]), [72]) == ["2"]


@pytest.mark.parametrize(
    ("declaration", "local_declaration", "values"),
    [(GLUCOSE, LOCAL_GLUCOSE, [5.5, 25]), (MARKER, LOCAL_MARKER, [0.1, 0.45])],
)
def test_fit_of_an_emptied_column_has_no_unit_and_is_reproducible(
    tmp_path, declaration, local_declaration, values
):
    network = train_network(declaration, GLUCOSE_VISITS)
    spec, expected = fit_local_parts(network, local_declaration, [None] * 9)
    trainer = registry.load_model(spec).create_trainer("new")
    weights = {**network.export_experts(), SHARED: network.shared}
    fit_personal_parts(trainer, create_notes(spec, values * 9), [3, 1] * 9, weights.get)
    personal = fit_personal_parts(trainer, create_notes(spec, [None] * 9), [3] * 9, weights.get)
    assert personal.keys() == expected.keys()
    assert all((personal[name] == expected[name]).all() for name in expected)
    model = OfflineModel(export_model(network, tmp_path / "personal", spec, personal))
    assert predict_labels(model, values) == ["4", "2"]


@pytest.mark.parametrize("declaration", [GLUCOSE, MARKER])
def test_undeclared_unit_is_refused_and_never_becomes_the_networks(declaration):
    network = train_network.__wrapped__(declaration, GLUCOSE_VISITS)
    quantiles = network.shared["column_quantiles"]
    for name in "abc":
        network.add_clinic(name, create_notes(network.model.spec, [4, 5, 6, 7] * 20), [3] * 80)
    run_rounds(network, 9)
    assert (network.shared["column_quantiles"] == quantiles).all()
    (row,) = predict_rows(network, [70])
    assert (row["label"], row["ignored"][0]["reason"]) == (None, "incompatible_unit")


@pytest.fixture(scope="module")
def code_network():
    return train_network(
        "diagnosis:code", tuple((code, int(label) - 1) for code, label in CODE_LABELS.items())
    )


def test_each_code_has_its_own_label_in_every_spelling(code_network):
    expected = CODE_LABELS | {"78039": "1", "r071": "2", 29857009: "2", "29857016.0": "4", 780.39: "1"}
    assert [row["label"] for row in predict_rows(code_network, expected)] == list(expected.values())


@pytest.mark.parametrize("cell", ["780.51", "R07.2", "29857017", "2.9857E+07", "786.2; I46.9", "XQZV"])
def test_untrained_code_gets_no_mild_label(code_network, cell):
    (row,) = predict_rows(code_network, [cell])
    assert row["label"] in (None, "1", "2")
    assert row["ignored"][0]["field"] == "diagnosis"


def test_numbered_categories_are_not_ordered():
    labels = {"11": "1", "12": "5", "13": "2", "14": "4"}
    network = train_network("arrival:category", tuple((key, int(label) - 1) for key, label in labels.items()))
    rows = predict_rows(network, [*labels, "12.0", "15"])
    assert [row["label"] for row in rows][:-1] == [*labels.values(), "5"]
    assert rows[-1]["ignored"][0]["field"] == "arrival"


@pytest.mark.parametrize(
    ("local_columns", "value", "expected"),
    [((), "99", "99"), ((), "5.5 mmol/L", "99.088"), ((LOCAL_GLUCOSE,), "5.5", "99.088")],
)
def test_custom_model_reads_numbers_in_the_networks_unit(local_columns, value, expected):
    spec = registry.create_spec("builtin", "12", columns=declare_columns(["text"], [GLUCOSE], {}))
    trainer, spec = mock.Mock(), spec.apply_local_units(local_columns)
    filter_trainer(trainer, spec).set_notes(create_notes(spec, [value]), [0])
    trainer.set_notes.assert_called_once_with([f"cough\x1fglucose {expected}"], [0])


@pytest.mark.parametrize("column_type", ["code", "category", "text"])
def test_no_type_lets_a_name_or_a_telephone_number_reach_a_model(column_type):
    spec = registry.create_spec("builtin", "12", columns=declare_columns(["text"], [f"x:{column_type}"], {}))
    trainer = mock.Mock()
    notes = create_notes(spec, ["R55 Zebulon Quarrington", "Quarrington2", "Quarrington 555-013-4477"])
    filter_trainer(trainer, spec, reads_records=True).set_notes(notes, [0] * 3)
    received = str(trainer.set_notes.call_args).lower()
    assert "quarrington" not in received
    assert "4477" not in received
