"""A category reaches the model, or yields no reassuring label."""

import random

import msgspec
import pytest

from peermoe.config import NoteFormat
from peermoe.data.proposal import declare_columns
from peermoe.data.schema import bind_columns, join_records
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.prediction import compute_predictions
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import read_vocabulary

LABELS, COLUMNS = tuple("12345"), ("complaint", "priority", "anticoagulated", "seen by")
ACUITIES = {"Orange": "2", "Green": "4", "White": "5", "09E01": "1", "06C01": "3", "26A05": "5"}
SPEC = registry.create_spec("builtin", LABELS, columns=COLUMNS)


def create_record(priority="Green", flag="FALSE", nurse=None, text="head injury"):
    return next(
        join_records([dict(zip(COLUMNS, (text, priority, flag, nurse), strict=True))], NoteFormat(COLUMNS))
    )


@pytest.fixture(scope="module")
def predict_row(tmp_path_factory):
    (path := tmp_path_factory.mktemp("model") / "words.txt").write_text("09E01, 06C01\n26A05 qsofapos")
    spec, generator = msgspec.structs.replace(SPEC, vocabulary=read_vocabulary(path)), random.Random(0)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    visits = [(create_record(priority), LABELS.index(label)) for priority, label in ACUITIES.items()]
    visits += [(create_record(flag="TRUE"), 1), (create_record(text="head injury qsofapos"), 0)]
    for name in "abcd":
        network.add_clinic(name, *zip(*generator.choices(visits, k=300), strict=True))
    for _ in range(12):
        network.run_round()

    def predict_row(record, clinic_spec=spec):
        trainer, shared = registry.load_model(clinic_spec).create_trainer("clinic"), network.shared
        batch = trainer.route_texts([record], shared)
        predictions = compute_predictions(trainer, [record], batch, shared, network.export_experts(), {})
        return predictions.format_rows(LABELS)[0]

    return predict_row


def test_capitalised_words_and_added_codes_are_categories(predict_row):
    assert {priority: predict_row(create_record(priority))["label"] for priority in ACUITIES} == ACUITIES


@pytest.mark.parametrize(
    ("flag", "expected"), [(True, "2"), ("True", "2"), (False, "4"), ("Yes", None), (1, None)]
)
def test_boolean_is_read_or_gets_no_label(predict_row, flag, expected):
    assert predict_row(create_record(flag=flag))["label"] == expected


@pytest.mark.parametrize("priority", ["XQZV", "31D04", "Code 31D04"])
def test_removed_category_gets_no_reassuring_label(predict_row, priority):
    row = predict_row(create_record(priority))
    assert (row["label"], row["ignored"][0]["field"]) == (None, "priority")


def test_name_in_a_column_of_names_is_removed_without_an_abstention(predict_row):
    row = predict_row(create_record(nurse="Orange"))
    assert (row["label"], row["probabilities"]) == ("4", predict_row(create_record())["probabilities"])


def test_clinic_without_a_trained_word_gives_no_reassuring_label(predict_row):
    text = "head injury " * 4
    assert predict_row(create_record(text=text + "xqzvbn"), SPEC)["label"] in ("3", "4", "5")
    assert predict_row(create_record(text=text + "qsofapos"), SPEC)["label"] is None


@pytest.mark.parametrize("priority", ["Purple", "Head injury"])
def test_untrained_category_gets_no_reassuring_label(predict_row, priority):
    row = predict_row(create_record(priority))
    assert (row["label"], row["ignored"]) == (
        None,
        [{"field": "priority", "reason": f"untrained_words: {priority}"}],
    )


TRUE_SPELLINGS = [
    "Y",
    "X",
    "\u2713",
    "+",
    "*",
    "Checked",
    "Present",
    "Yes.",
    "1 - Yes",
    "1=Yes",
    -1,
    1,
    "Ja",
    "Yes, last dose this morning",
]
FALSE_SPELLINGS = ["N", "No", "FALSE", "0 - No", "Unchecked", 0]


@pytest.mark.parametrize(
    ("urgent_flag", "mild_flag", "urgent_spellings", "mild_spellings"),
    [
        ("Y", "N", TRUE_SPELLINGS, [*FALSE_SPELLINGS, None]),
        (1, 0, TRUE_SPELLINGS, [0, None]),
        ("X", None, TRUE_SPELLINGS, [None]),
        ("\u2713", None, TRUE_SPELLINGS, [None]),
        ("N", "Y", FALSE_SPELLINGS, ["Y"]),
        (0, 1, FALSE_SPELLINGS, [1]),
    ],
)
def test_no_spelling_of_an_urgent_flag_gets_a_mild_label(
    urgent_flag, mild_flag, urgent_spellings, mild_spellings
):
    network = SimulatedNetwork(
        registry.load_model(SPEC), registry.create_aggregator(SPEC), create_matcher(DEFAULT_STRATEGY, SPEC)
    )
    visits, generator = (
        [(create_record(flag=urgent_flag), 1), (create_record(flag=mild_flag), 3)],
        random.Random(0),
    )
    for name in "abcd":
        network.add_clinic(name, *zip(*generator.choices(visits, (1, 5), k=200), strict=True))
    for _ in range(12):
        network.run_round()

    def predict_labels(flags):
        rows = network.answer_texts("a", [create_record(flag=flag) for flag in flags]).format_rows(LABELS)
        return {flag: row["label"] for flag, row in zip(flags, rows, strict=True)}

    assert predict_labels([urgent_flag]) == {urgent_flag: "2"}
    assert [
        flag for flag, label in predict_labels(urgent_spellings).items() if label not in ("2", None)
    ] == []
    assert predict_labels(mild_spellings) == dict.fromkeys(mild_spellings, "4")


def predict_new_phrase(column, phrase="applied ice", column_type=None):
    """Return the label of a mild visit whose cell in `column` is the untrained `phrase`."""
    columns = ("complaint", column)
    declared = declare_columns(columns, [f"{column}:{column_type}"], {}) if column_type else columns
    spec = registry.create_spec("builtin", LABELS, columns=declared)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    rows = [("ankle pain", "ice applied"), ("chest pain", "oxygen"), ("ankle pain", phrase)]
    mild, urgent, new = join_records(
        [dict(zip(columns, row, strict=True)) for row in rows], bind_columns(NoteFormat(), declared)
    )
    for name in "abcd":
        network.add_clinic(name, [mild, urgent] * 50, [3, 1] * 50)
    for _ in range(8):
        network.run_round()
    return network.answer_texts("a", [new]).format_rows(LABELS)[0]["label"]


@pytest.mark.parametrize(
    ("column", "expected"),
    [("treatment notes", "4"), ("treatment area", None), ("mode of presentation", None)],
)
def test_new_phrase_in_a_column_of_free_text_is_no_new_category(column, expected):
    assert predict_new_phrase(column) == expected


@pytest.mark.parametrize("column", ["clinical concern", "intervention"])
def test_untrained_category_in_a_column_with_an_ambiguous_name_gets_no_mild_label(column):
    assert predict_new_phrase(column, "Critical") is None


@pytest.mark.parametrize(("address", "expected"), [("jo@example.com", "4"), ("dizzy@home.now", None)])
def test_address_that_may_include_a_finding_counts_in_a_free_text_column(address, expected):
    assert predict_new_phrase("notes", f"ankle pain, ice applied, {address}") == expected


@pytest.mark.parametrize("column", ["first aid", "treatment", "presentation", "notes"])
@pytest.mark.parametrize(("column_type", "expected"), [("text", "4"), ("category", None)])
def test_declared_type_decides_whether_a_new_phrase_gets_a_label(column, column_type, expected):
    assert predict_new_phrase(column, column_type=column_type) == expected
