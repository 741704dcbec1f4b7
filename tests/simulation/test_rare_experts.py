"""With masks, an expert that too few clinics select is not trained."""

import dataclasses

import numpy as np
import pytest

from benchmarks.quality.datasets import generate_dataset
from benchmarks.quality.federated import create_network, score_network
from peermoe.model.builtin import create_spec
from peermoe.simulation.network import Settings


@pytest.fixture(scope="module")
def dataset():
    return generate_dataset("first", "skew", 3, 0)


def train_network(dataset, round_count=10, **settings):
    network = create_network(create_spec(dataset.labels), dataset.clinics, "usage", Settings(**settings))
    for round_number in range(1, round_count + 1):
        network.run_round(fits_personal_parts=round_number == round_count)
    return network


@pytest.mark.parametrize(("is_masked", "min_author_count"), [(True, 3), (False, 1)])
def test_masked_merge_has_three_authors_also_when_some_are_late(dataset, is_masked, min_author_count):
    author_counts = []

    def compute_coefficients(inputs, context):
        author_counts.append(len({entry.clinic for entry in inputs}))
        return Settings().merge_rule(inputs, context)

    train_network(dataset, is_masked=is_masked, paused_fraction=0.3, merge_rule=compute_coefficients)
    assert min(author_counts) == min_author_count


def test_three_clinics_learn_as_well_as_without_masks():
    """One network's accuracy varies by several points, because it has about 200 test notes."""
    datasets = [generate_dataset("first", "skew", 3, seed) for seed in range(4)]
    masked, unmasked = (
        np.mean(
            [score_network(train_network(d, is_masked=is_masked), d.clinics)["accuracy"] for d in datasets]
        )
        for is_masked in (True, False)
    )
    assert masked > unmasked - 2


def test_notes_of_an_untrained_expert_improve_their_clinic_s_model(dataset):
    network = train_network(dataset)
    clinic, experts = dataset.clinics[0], network.export_experts()
    trainer = network.trainers[clinic.name]
    routes = [route[-1] for route in trainer.route_texts(clinic.train_texts, network.shared).experts]
    is_untrained = {
        expert: np.array_equal(weights["linear"], network.model.create_initial_weights(expert)["linear"])
        for expert, weights in experts.items()
    }
    rows = [row for row, route in enumerate(routes) if is_untrained[route]]
    rare = dataclasses.replace(
        clinic, test_texts=[clinic.train_texts[row] for row in rows], test_labels=clinic.train_labels[rows]
    )

    def measure_loss():
        probabilities = network.predict_texts(rare.name, rare.test_texts)
        return -np.log(probabilities[np.arange(len(rows)), rare.test_labels]).mean()

    loss, personal = measure_loss(), dict(trainer.export_personal())
    del personal["routed_terms"]
    trainer.import_personal(personal)
    assert loss < 0.8 * measure_loss()
