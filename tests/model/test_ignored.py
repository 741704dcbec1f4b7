"""What a model could not read is listed, and yields no reassuring label."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from peermoe.config import NoteFormat
from peermoe.data.schema import bind_columns, join_records
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.model.prediction import compute_predictions
from peermoe.simulation.network import SimulatedNetwork
from tests.support.trainers import filter_trainer

LABELS, COLUMNS = tuple("12345"), ("complaint", "heartrate")
ACUITIES = {
    "anaphylaxis": 1,
    "chest pain": 2,
    "abd pain, no fever": 3,
    "sore throat": 4,
    "rash after bee sting": 5,
}


def create_record(text, heart_rate=80):
    return next(
        join_records([{"complaint": text, "heartrate": heart_rate}], bind_columns(NoteFormat(), COLUMNS))
    )


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    spec, generator = registry.create_spec("builtin", LABELS, columns=COLUMNS), random.Random(0)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    for name in "abcd":
        texts = generator.choices(list(ACUITIES), k=200)
        records = [create_record(text, generator.randint(60, 100)) for text in texts]
        network.add_clinic(name, records, [ACUITIES[text] - 1 for text in texts])
    for _ in range(8):
        network.run_round()
    path = tmp_path_factory.mktemp("model") / "model.safetensors"
    path.write_bytes(write_model_file(spec, network.shared, network.export_experts()))
    return load_offline_model(path)


def predict_row(model, *values):
    return model.predict_texts([create_record(*values)]).format_rows(LABELS)[0]


@pytest.mark.parametrize(
    "text",
    [
        *(
            "no puede respirar",
            "NO PUEDE RESPIRAR",
            "No Puede Respirar",
            "inconsciente, no responde",
            "asdf qwer",
        ),
        *(
            "sore throat, no puede respirar",
            "Xqzvbn after bee sting",
            "rash. \u80f8\u75db",
            "pt inconsciente",
        ),
        *("Why was my card payment declined?", "sore throat, epiglottitis", "rash, cant breth"),
    ],
)
def test_unread_complaint_with_normal_vital_signs_gets_no_label(model, text):
    assert predict_row(model, text)["label"] is None


@pytest.mark.parametrize(
    ("values", "expected_label", "expected_entries"),
    [
        (["sore throat"], "4", []),
        (["anaphalaxis"], "1", []),
        (["sore throat, no epiglottitis"], "4", []),
        (["Zebulon Quarrington, MRN 12. sore throat"], "4", [("complaint", "name_or_identifier")]),
        (["chest pain, xqzvbn"], "2", [("complaint", "unknown_words: xqzvbn")]),
        (["sore throat, xqzvbn"], None, [("complaint", "unknown_words: xqzvbn")]),
        (["sore throat, stridor"], None, [("complaint", "untrained_words: stridor")]),
        (["sore throat", "not palpable"], None, [("heartrate", "unreadable_value")]),
        (["sore throat", 8000], None, [("heartrate", "implausible_value")]),
        (["sore throat", 0], None, [("heartrate", "untrained_value")]),
        (["sore throat, HR 190"], None, [("heartrate", "untrained_value")]),
        (["chest pain", 30], "2", [("heartrate", "untrained_value")]),
        (["sore throat", 48], "4", []),
        (["sore throat", "#VALUE!"], None, [("heartrate", "unreadable_value")]),
        (["chest pain", 8000], "2", [("heartrate", "implausible_value")]),
    ],
)
def test_answer_lists_what_was_ignored(model, values, expected_label, expected_entries):
    row = predict_row(model, *values)
    assert row["ignored"] == [{"field": field, "reason": reason} for field, reason in expected_entries]
    assert row["label"] == expected_label


def test_ignored_input_stays_with_its_row_in_a_large_batch(model):
    records = [create_record("sore throat")] * 9000 + [create_record("xqzvbn")]
    assert list(model.predict_texts(records).ignored) == [9000]


@pytest.mark.parametrize("text", ["#NAME?", "#REF!", "########", "?????? ???"])
def test_a_destroyed_complaint_is_not_answered_from_its_vital_signs(model, text):
    assert predict_row(model, text)["abstain_reason"] == "unreadable_input"


@pytest.mark.parametrize(
    ("heart_rate", "reason"), [(1700, "implausible_value"), ("80->170", "unreadable_value")]
)
def test_custom_model_gives_no_reassuring_label_beside_an_unusable_cell(heart_rate, reason):
    custom = SimpleNamespace(
        route_texts=lambda *_: SimpleNamespace(experts=[[0]]),
        predict_batch=lambda *_: np.eye(5, dtype=np.float32)[[3]],
    )
    trainer = filter_trainer(custom, registry.create_spec("builtin", LABELS, columns=COLUMNS))
    notes = [create_record("sore throat", heart_rate)]
    (row,) = compute_predictions(trainer, notes, trainer.route_texts(notes, {}), {}, {}, ()).format_rows(
        LABELS
    )
    assert (row["label"], row["ignored"]) == (None, [{"field": "heartrate", "reason": reason}])


@pytest.mark.parametrize(
    "text",
    [
        *("denies fever, 1400-seizure", "denies fever, seizure-1400", "1400-denies fever, 1430-seizure"),
        *("denies fever, rash, stridor-14/03/2024", "denying fever and 0915-stridor"),
        "denies fever per Dr. Jones, 1400-seizure",
    ],
)
def test_finding_attached_to_a_time_after_a_negation_allows_no_reassuring_label(model, text):
    assert predict_row(model, f"sore throat. {text}")["abstain_reason"] == "unreadable_input"


@pytest.mark.parametrize(
    ("text", "expected_label"),
    [
        ("no fever. sore throat-1400", "4"),
        ("sore throat-1400, no fever", "4"),
        ("sore throat. 1400-denies fever", "4"),
        ("anaphylaxis. denies fever, 1400-seizure", "1"),
    ],
)
def test_attached_time_keeps_a_label_that_is_urgent_or_follows_no_negation(model, text, expected_label):
    assert predict_row(model, text)["label"] == expected_label


@pytest.mark.parametrize("text", ["seizure 1400", "seizure on 14/03/2024"])
def test_finding_with_a_separate_time_after_a_negation_allows_no_reassuring_label(model, text):
    label = predict_row(model, f"sore throat. denies fever, {text}")["label"]
    assert label in (None, "1", "2")


@pytest.mark.parametrize("text", ["sore throat, Mr Jones Found down", "sore throat, seen by Dr. Coma today"])
def test_emergency_term_in_a_removed_name_allows_no_reassuring_label(model, text):
    assert predict_row(model, text)["abstain_reason"] == "unreadable_input"


@pytest.mark.parametrize(
    "text",
    [
        "pulse counted twice 170",
        "HR 1700",
        "HR | 60-100 | 170",
        "HR (60-100 bpm): 170",
        "HR @ 0100: 170",
        "HR | RR | SpO2\n170 | 98",
    ],
)
def test_critical_value_that_may_belong_to_a_label_allows_no_reassuring_label(model, text):
    row = predict_row(model, f"sore throat, rash after bee sting. {text}")
    assert row["label"] is None
    assert {"field": "heartrate", "reason": "unreadable_value"} in row["ignored"]


def test_critical_value_without_a_unit_is_judged_in_the_unit_of_its_column():
    columns, generator = ("text", "glucose"), random.Random(0)
    spec = registry.create_spec("builtin", LABELS, columns=columns)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )

    def create_records(values):
        return list(
            join_records([{"text": "cough", "glucose": value} for value in values], NoteFormat(columns))
        )

    for name in "abcd":
        network.add_clinic(name, create_records(generator.choices(range(80, 140), k=100)), [3, 3, 3, 4] * 25)
    for _ in range(8):
        network.run_round()
    assert network.answer_texts("a", create_records([12, 100])).ignored == {
        0: [("glucose", "untrained_value")]
    }


@pytest.mark.parametrize("word", ["garrotting", "uninflatable"])
def test_untrained_rare_word_that_passes_the_filter_allows_no_reassuring_label(model, word):
    row = predict_row(model, f"sore throat, {word}")
    assert (row["label"], row["ignored"]) == (
        None,
        [{"field": "complaint", "reason": f"untrained_words: {word}"}],
    )


@pytest.mark.parametrize("text", ["Patinet aged 40. sore throat", "SORE THROAT, PT RECEIVD"])
def test_removed_misspelling_of_an_everyday_word_keeps_the_label(model, text):
    assert predict_row(model, text)["label"] == "4"
