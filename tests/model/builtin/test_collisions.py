import random
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.quality.datasets import generate_dataset, generate_short_dataset
from benchmarks.quality.federated import create_network
from peermoe.model import registry
from peermoe.model.builtin import known_words
from peermoe.model.builtin.spec import KNOWN_WORDS, KNOWN_WORDS_SHAPE
from peermoe.model.prediction import compute_predictions
from peermoe.simulation.network import Settings
from peermoe.text import Vocabulary
from peermoe.text.vocabulary import VOCABULARY_FILE
from tests.support.known_bugs import expect_known_bug, mark_known_bug

GENERATOR = random.Random(0)
NONSENSE = [
    " ".join("".join(GENERATOR.choices("bcdfghjklmnpqrstvwxz", k=6)) for _ in range(3)) for _ in range(2000)
]


def train_network(clinics, is_closed):
    spec = registry.create_spec("builtin", tuple("12345"))
    spec = msgspec.structs.replace(spec, vocabulary=Vocabulary(is_closed=is_closed))
    network = create_network(spec, clinics, "usage", Settings())
    for _ in range(6):
        network.run_round()
    return network


def predict_texts(network, texts):
    trainer = network.model.create_trainer("clinic")
    batch = trainer.route_texts(texts, network.shared)
    return compute_predictions(trainer, texts, batch, network.shared, network.export_experts(), {})


def count_answers(network, texts):
    return predict_texts(network, texts).abstain_reasons.count(None)


def draw_everyday_texts(clinics):
    """Return texts of three dictionary words that no training note has."""
    notes = " ".join(text for clinic in clinics for text in clinic.train_texts).lower()
    entries = random.Random(0).sample(VOCABULARY_FILE.read_text().splitlines(), 5000)
    words = [word for word, kind in map(str.split, entries) if kind == "g" and word not in notes]
    return [" ".join(words[start : start + 3]) for start in range(0, len(words) - 2, 3)]


@pytest.mark.parametrize("is_closed", [True, False])
def test_network_of_short_complaints_refuses_unrelated_text(is_closed):
    clinics = generate_short_dataset(5, 0, False, 1000).clinics
    network = train_network(clinics, is_closed)
    assert count_answers(network, NONSENSE) < 20
    assert count_answers(network, draw_everyday_texts(clinics)) == 0
    assert count_answers(network, ["paronychia"]) == is_closed


def test_hash_collisions_make_no_unrelated_text_familiar():
    clinics = generate_dataset("first", "skew", 20, 0).clinics
    network = train_network(clinics, is_closed=False)
    assert count_answers(network, NONSENSE + draw_everyday_texts(clinics)) == 0
    texts = [text for clinic in clinics for text in clinic.test_texts]
    assert count_answers(network, texts) >= 0.99 * len(texts)


@pytest.fixture(scope="module")
def small_network():
    return train_network(generate_dataset("first", "skew", 5, 0).clinics, is_closed=True)


def test_everyday_words_that_are_mostly_new_get_no_acuity(small_network):
    assert count_answers(small_network, ["brought umbrella invoice"]) == 0
    assert count_answers(small_network, ["brought umbrella splinter"]) == 1


def test_emergency_in_everyday_words_gets_an_urgent_acuity():
    network = train_network(generate_short_dataset(5, 0, False, 1000).clinics, is_closed=True)
    texts = ["found down at the mall", "FOUND DOWN BY NEIGHBOUR IN GARDEN", "not responding"]
    assert set(predict_texts(network, texts).label_indices.tolist()) <= {0, 1}


@mark_known_bug("An emergency in everyday words can get no acuity")
def test_trained_emergency_outside_the_list_gets_an_acuity_among_new_words():
    clinics = [
        replace(
            c, train_texts=[*c.train_texts, *["hanging"] * 8], train_labels=np.pad(c.train_labels, (0, 8))
        )
        for c in generate_short_dataset(5, 0, False, 1000).clinics
    ]
    texts = ["hanging", "hanging at the mall says neighbour"]
    alone, among_new_words = predict_texts(train_network(clinics, is_closed=True), texts).label_indices
    assert alone == 0
    with expect_known_bug():
        assert among_new_words in (0, 1)


def test_untrained_emergency_term_gets_no_mild_acuity(small_network):
    texts = [f"{term} says neighbour" for term in ("electrocuted", "strangled", "suffocation", "gunshot")]
    predictions = predict_texts(small_network, texts)
    assert predictions.label_indices.max() < 2
    assert set(predictions.abstain_reasons) <= {None, "unreadable_input"}


def test_unrelated_phrase_with_a_clinical_word_gets_no_mild_acuity(small_network):
    assert predict_texts(small_network, ["stock market fever"]).label_indices.max() < 2
    assert count_answers(small_network, ["fever", "fever. came by taxi cab"]) == 2


@mark_known_bug("Unrelated text can get an acuity")
def test_unrelated_text_with_a_clinical_word_gets_no_acuity(small_network):
    answer_count = count_answers(small_network, ["election fever"])
    with expect_known_bug():
        assert answer_count == 0


def test_word_stays_known_for_six_rounds_after_its_last_report():
    words, results = np.array([11, 13], np.uint32), []
    shared = {KNOWN_WORDS: np.zeros(KNOWN_WORDS_SHAPE, np.float32)}
    for update_count in range(1, 14):
        shared["update_count"] = np.array([update_count], np.float32)
        marks = known_words.mark_terms(words[: 1 + (update_count <= 6)], shared)
        shared |= known_words.update_filter(shared, {KNOWN_WORDS: marks})
        results.append(known_words.KnownTerms(shared).confirm_terms(words).tolist())
    assert results == [[True, True]] * 12 + [[True, False]]
