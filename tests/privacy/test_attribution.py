"""Whether the coordinator or a member can tell which clinic contributed an element of a shared update."""

import dataclasses

import msgspec
import numpy as np
import pytest

from benchmarks.leaks.attribution import collect_evidence, measure_attribution
from benchmarks.leaks.planting import plant_words
from benchmarks.quality.datasets import CORRUPTIONS, generate_dataset
from benchmarks.quality.federated import create_network
from peermoe.model.builtin import create_spec
from peermoe.simulation.network import Settings

CLINIC_COUNT = 8


@pytest.fixture(scope="module")
def dataset():
    return generate_dataset("first", "skew", CLINIC_COUNT, 0)


def resize_clinic(clinic, note_count):
    rows = np.arange(note_count) % len(clinic.train_texts)
    texts = [clinic.train_texts[row] for row in rows]
    return dataclasses.replace(clinic, train_texts=texts, train_labels=clinic.train_labels[rows])


def attribute_words(labels, clinics, round_count, paused_fraction=0.0, stored_options=None):
    planted, settings = plant_words(clinics, 20, 0), Settings(paused_fraction=paused_fraction)
    spec = create_spec(labels)
    spec = msgspec.structs.replace(spec, options=stored_options or spec.options)
    network = create_network(spec, planted.clinics, "usage", settings)
    evidence = collect_evidence(network, planted, round_count)
    return {method: measure_attribution(scores, planted.owners).mean() for method, scores in evidence.items()}


def test_the_sums_do_not_identify_the_clinic_of_a_word(dataset):
    # The option puts the planted words into the sums, so that the dither and the equal weights are tested.
    rates = attribute_words(dataset.labels, dataset.clinics, 6, 0.0, {"reveal_single_note_terms": True})
    assert max(rates.values()) < 1.6 / CLINIC_COUNT, rates


@pytest.mark.parametrize("stored_options", [None, {"share_single_note_terms": True}], ids=["new", "existing"])
def test_a_paused_clinic_reveals_no_word_of_a_single_note(dataset, stored_options):
    rates = attribute_words(dataset.labels, dataset.clinics, 16, 0.15, stored_options)
    assert max(rates.values()) < 1.6 / CLINIC_COUNT, rates


def test_a_paused_clinic_reveals_its_words_without_the_two_note_rule(dataset):
    rates = attribute_words(dataset.labels, dataset.clinics, 16, 0.15, {"reveal_single_note_terms": True})
    assert rates["participation"] > 0.5


def test_the_published_frequencies_count_every_clinics_notes_alike(dataset):
    """A fractional count would identify the outlying clinic to any member."""
    clinics = [resize_clinic(clinic, 30) for clinic in dataset.clinics]
    clinics[0] = resize_clinic(clinics[0], 901)
    clinics[1] = dataclasses.replace(
        clinics[1], train_labels=CORRUPTIONS["constant"](clinics[1].train_labels)
    )
    clinics[2] = dataclasses.replace(
        clinics[2], train_texts=[text + " pain" * 20 for text in clinics[2].train_texts]
    )
    network = create_network(create_spec(dataset.labels), clinics, "usage", Settings())
    network.run_round()
    for name in ("linear_frequencies", "expert_frequencies", "word_frequencies"):
        table = network.shared[name]
        counts = table / table[0] * sum(len(clinic.train_texts) for clinic in clinics)
        assert np.abs(counts - counts.round())[counts > 0].mean() < 0.08
