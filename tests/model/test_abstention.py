import functools
import itertools
import re
from collections import Counter

import numpy as np
import pytest

from benchmarks.quality.datasets import generate_dataset, generate_short_dataset
from benchmarks.quality.federated import create_network
from peermoe.columns import Cell, Record
from peermoe.model import registry
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.model.prediction import ABSTAINED, compute_predictions
from peermoe.model.protocol import SHARED
from peermoe.simulation.network import Settings
from tests.support.known_bugs import expect_known_bug, mark_known_bug

LABELS = tuple("12345")
BANKING_QUERIES = [
    " ".join(words)
    for words in itertools.product(
        ("Why was my", "How do I cancel the", "I need help with a", "Is there a fee for this"),
        ("card payment", "bank transfer", "cash withdrawal", "top up"),
        ("from last week?", "in euros?", "that is still pending?"),
    )
]


def split_words(text):
    return set(re.findall("[a-z]+", text.lower()))


def find_repeated_words(clinic):
    counts = Counter(word for text in clinic.train_texts for word in split_words(text))
    return {word for word, count in counts.items() if count >= 2}


def export_model(directory, clinics, round_count, is_masked=True):
    spec = registry.create_spec("builtin", LABELS)
    network = create_network(spec, clinics, "usage", Settings(is_masked=is_masked))
    for _ in range(round_count):
        network.run_round()
    path = directory / "model.safetensors"
    path.write_bytes(write_model_file(spec, network.shared, network.export_experts()))
    return load_offline_model(path)


@mark_known_bug("A small network abstains on more than 1% of its notes", is_intermittent=True)
def test_four_masked_clinics_answer_the_second_generator_s_notes(tmp_path):
    clinics = generate_dataset("second", "skew", 4, 0).clinics
    predictions = export_model(tmp_path, clinics, 2).predict_texts([t for c in clinics for t in c.test_texts])
    assert (abstention_rate := np.mean(predictions.label_indices == ABSTAINED)) < 0.02
    with expect_known_bug():
        assert abstention_rate <= 0.01


@pytest.fixture(scope="module")
def train_small_network(tmp_path_factory):
    @functools.cache
    def train_network(source):
        is_short = source == "short"
        clinics = (
            generate_short_dataset(3, 0, False, 200) if is_short else generate_dataset(source, "skew", 4, 0)
        ).clinics
        model = export_model(tmp_path_factory.mktemp(source), clinics, 2, is_masked=source != "second")
        return clinics, model, [text for clinic in clinics for text in clinic.test_texts]

    return train_network


def check_abstention_rates(source, clinics, texts, is_refused):
    # The model cannot read a note of which the two-note rule has withheld every word, and may abstain on it.
    trained_words = set().union(*map(find_repeated_words, clinics))
    assert np.mean(is_refused[[bool(split_words(text) & trained_words) for text in texts]]) <= 0.01
    assert np.mean(is_refused) <= (0.02 if source == "short" else 0.01)


ABSTAINS = mark_known_bug("A small network abstains on more than 1% of its notes")


@pytest.mark.parametrize(
    "source", [pytest.param("first", marks=ABSTAINS), "second", pytest.param("short", marks=ABSTAINS)]
)
def test_a_small_network_answers_its_own_notes(train_small_network, source):
    clinics, model, texts = train_small_network(source)
    is_refused = model.predict_texts(texts).label_indices == ABSTAINED
    with expect_known_bug():
        check_abstention_rates(source, clinics, texts, is_refused)


@pytest.mark.parametrize("source", ["first", "second", "short"])
def test_a_small_network_abstains_only_on_untrained_emergencies_and_other_topics(train_small_network, source):
    clinics, model, texts = train_small_network(source)
    predictions, labels = model.predict_texts(texts), np.concatenate([c.test_labels for c in clinics])
    # So few notes lack emergencies such as `not rousable`, for which a mild label would be the wrong answer.
    is_under_triaged = (labels < 2) & (predictions.probabilities.argmax(axis=1) >= 2)
    is_under_triaged |= ["not rousable" in text for text in texts]
    is_withheld = np.array([reason == "unreadable_input" for reason in predictions.abstain_reasons])
    is_refused = (predictions.label_indices == ABSTAINED) & ~(is_withheld & is_under_triaged)
    check_abstention_rates(source, clinics, texts, is_refused)
    assert model.predict_texts(BANKING_QUERIES).abstain_reasons.count("unfamiliar_text") >= 44
    assert (
        model.predict_texts(["", " ?! ", "asdf qwer zxcv", "боль в груди"]).abstain_reasons
        == ["empty_text"] * 4
    )


def test_an_untrained_network_abstains(tmp_path):
    (row,) = export_model(tmp_path, [], 0).predict_texts(["chest pain"]).format_rows(LABELS)
    assert (row["label"], row["abstain_reason"]) == (None, "untrained_model")


class PlainTrainer:
    """It has no `find_abstain_reasons`, and is its own batch."""

    experts = ([0], [1], [1])

    def predict_batch(self, batch, shared, experts):
        return np.eye(2, dtype=np.float32)[[1, 1, 1]]


@pytest.mark.parametrize(
    ("initial_experts", "expected"),
    [({SHARED, 0}, ["untrained_model", None, "empty_text"]), ({0}, [None, None, "empty_text"])],
)
def test_any_model_abstains_on_empty_text_and_on_initial_weights(initial_experts, expected):
    trainer = PlainTrainer()
    predictions = compute_predictions(trainer, ["a", "b", " "], trainer, {}, {}, initial_experts)
    assert predictions.abstain_reasons == expected
    assert predictions.format_rows(["x", "y"])[1] == {
        "label": "y",
        "probabilities": {"x": 0, "y": 1},
        "ignored": [],
    }


def test_a_small_network_gives_no_reassuring_label_for_an_untrained_emergency(tmp_path):
    clinics = generate_dataset("first", "skew", 3, 0).clinics
    model = export_model(tmp_path, clinics, 4)
    texts = [text for clinic in clinics for text in clinic.test_texts]
    mild_text = texts[model.predict_texts(texts).label_indices.argmax()]
    findings = ("anaphalaxis after bee sting", "EPIGLOTTITIS", "DKA", "no pulse", "turning blue", "in a coma")
    predictions = model.predict_texts([f"{finding}. {mild_text}" for finding in findings])
    assert {row["label"] for row in predictions.format_rows(LABELS)} <= {None, "1", "2"}
    assert ("text", "untrained_words: dka") in predictions.ignored[2]
    assert model.predict_texts([f"no epiglottitis. {mild_text}"]).abstain_reasons == [None]


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_output_that_is_not_finite_gets_no_label(value):
    trainer = PlainTrainer()
    trainer.predict_batch = lambda *_: np.array([[value, value], [0, 1], [0, value]], np.float32)
    predictions = compute_predictions(trainer, ["a", "b", "c"], trainer, {}, {}, {})
    assert predictions.abstain_reasons == ["invalid_output", None, "invalid_output"]
    assert predictions.probabilities.tolist() == [[0.5, 0.5], [0, 1], [0.5, 0.5]]


def test_column_name_is_no_content_for_a_model_that_reads_strings():
    model = registry.load_model(registry.create_spec("synthetic", LABELS, 64, columns=("text", "heart rate")))
    trainer, shared = model.create_trainer("clinic"), model.create_initial_weights(SHARED)
    notes = [Record("", (Cell("heart rate", ""),)), Record("", (Cell("heart rate", "80", 80.0),))]
    batch = trainer.route_texts(notes, shared)
    experts = {expert: model.create_initial_weights(expert) for route in batch.experts for expert in route}
    assert compute_predictions(trainer, notes, batch, shared, experts, {}).abstain_reasons == [
        "empty_text",
        None,
    ]
