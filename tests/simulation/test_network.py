"""Learning behaviour of the built-in model, matcher, codec and merge rule together."""

import dataclasses
import itertools
import os
import runpy
from pathlib import Path

import numpy as np
import pytest

from benchmarks.quality.cluster import predict_test_notes, score_cluster, train_cluster
from benchmarks.quality.datasets import CORRUPTIONS, Clinic, generate_dataset, generate_short_dataset
from benchmarks.quality.federated import create_network, create_shared_predictor, run_product, score_network
from benchmarks.quality.hourly import run_changed_practice
from benchmarks.quality.metrics import score_clinics
from peermoe.blobs import update_codec
from peermoe.masking import shared_parts
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.matching.protocol import Move, Split
from peermoe.model.builtin import create_aggregator, create_spec, score_local_only
from peermoe.model.prediction import ABSTAINED
from peermoe.simulation.network import Settings
from peermoe.testing.cluster.manifest import load_manifest

BODY_PARTS = [
    "ankle",
    "knee",
    "wrist",
    "elbow",
    "shoulder",
    "neck",
    "chest",
    "ear",
    "tooth",
    "throat",
    "groin",
    "thumb",
]
FINDINGS = [
    "bruise",
    "effusion",
    "deformity",
    "cyst",
    "spasm",
    "stiffness",
    "wheeze",
    "discharge",
    "abscess",
    "redness",
    "lump",
    "blister",
]


@pytest.fixture(scope="module")
def dataset():
    return generate_dataset("first", "skew", 16, 0)


@pytest.fixture(scope="module")
def result(dataset):
    return run_product(dataset, round_count=8)


def test_the_network_beats_local_only_training_and_the_gate_does_not_collapse(dataset, result):
    spec = create_spec(dataset.labels)
    local_scores = [
        score_local_only(spec, c.train_texts, c.train_labels, c.test_texts, c.test_labels)
        for c in dataset.clinics
    ]
    assert result["accuracy"] > 100 * np.mean(local_scores) + 15
    assert result["shared"]["accuracy"] > 100 * np.mean(local_scores) + 10
    assert result["effective_expert_count"] > 30
    assert result["lineage_count"] == 64


def test_hundredfold_updates_are_attributed_and_cost_little(dataset, result):
    faulty = run_product(dataset, round_count=8, hundredfold_fraction=1 / 16)
    assert max(faulty["clip_counts"], key=faulty["clip_counts"].get) == dataset.clinics[0].name
    assert faulty["accuracy"] > result["accuracy"] - 4


def test_clinics_with_uninformative_labels_report_a_small_weight(dataset):
    clinics = sorted(dataset.clinics, key=lambda clinic: -len(clinic.train_texts))
    for index, corrupt in enumerate(CORRUPTIONS.values(), 4):
        clinics[index] = dataclasses.replace(
            clinics[index], train_labels=corrupt(clinics[index].train_labels)
        )
    network = create_network(create_spec(dataset.labels), clinics, "usage", Settings())
    for _ in range(4):
        network.run_round()
    load_expert = network.export_experts().__getitem__
    weights = [
        network.trainers[c.name].train_shared(5, network.shared, load_expert).example_count
        / len(c.train_texts)
        for c in clinics
    ]
    assert max(weights[4:7]) < 0.05
    assert set(weights[:4] + weights[7:]) == {1}


def test_a_new_complaint_gets_an_expert_and_other_notes_keep_theirs(dataset):
    network = create_network(create_spec(dataset.labels), dataset.clinics, "usage", Settings())
    for _ in range(6):
        network.run_round()
    trainer, known_texts = network.trainers[dataset.clinics[0].name], dataset.clinics[0].train_texts
    known_routes = trainer.route_texts(known_texts, network.shared).experts
    findings = itertools.product(
        ("jellyfish sting", "stung by jellyfish"), ("welts", "tentacles", "vinegar applied")
    )
    # The vital signs and remarks of known notes would scatter the new ones over the experts.
    new_texts = [
        f"{a}. {b}. {text.rpartition('. ')[2]}" for (a, b), text in zip(findings, known_texts, strict=False)
    ]
    for clinic in dataset.clinics:
        network.trainers[clinic.name].set_notes(
            clinic.train_texts + new_texts, [*clinic.train_labels, *[0] * 6]
        )
    for _ in range(5):
        network.run_round()
    new_routes = trainer.route_texts(new_texts, network.shared).experts
    assert not [route for route in known_routes if route in new_routes]
    routes = trainer.route_texts(known_texts, network.shared).experts
    assert np.mean([a == b for a, b in zip(routes, known_routes, strict=True)]) > 0.95
    assert set(network.answer_texts(dataset.clinics[0].name, new_texts).label_indices) == {0}


def test_a_clinic_that_changes_its_practice_serves_the_new_one():
    """One clinic's gain is 9 to 14 points, depending on the data and on the CPU's rounding."""
    datasets = (generate_dataset("first", "skew", 16, seed) for seed in range(3))
    results = [run_changed_practice(dataset, round_count=8) for dataset in datasets]
    assert np.mean([result["accuracy"] - result["before"] for result in results]) > 8


def test_an_export_sorted_by_label_is_no_change_of_practice(dataset):
    clinic = max(dataset.clinics, key=lambda clinic: len(clinic.train_texts))
    order = np.argsort(clinic.train_labels)
    network = create_network(
        create_spec(dataset.labels, options={"max_training_note_count": 200}),
        dataset.clinics,
        "usage",
        Settings(),
    )
    for _ in range(5):
        network.run_round()
    network.add_clinic(
        clinic.name, [clinic.train_texts[row] for row in order], clinic.train_labels[order].tolist()
    )
    trainer = network.trainers[clinic.name]
    trainer.personalise_model(5, network.shared, network.export_experts().__getitem__)
    personalised_accuracy = score_network(network, [clinic])["accuracy"]
    trainer.import_personal({})
    assert personalised_accuracy >= score_network(network, [clinic])["accuracy"]


def test_unrepresentative_validation_notes_do_not_cause_underfitting():
    # With a constant overconfidence target, the log prior scale reaches 3.6 and accuracy falls by 3 points.
    result = run_product(generate_short_dataset(6, 4, has_columns=True), 30)
    assert result["accuracy"] >= max(accuracy for _, accuracy, *_ in result["curve"]) - 1.5


@pytest.mark.parametrize("revision", [1, 2])
def test_growing_network_weakens_its_priors_and_approaches_a_new_network(revision):
    """This growth restarts the schedule of revision 2, and only weakens the priors of revision 1."""
    dataset = generate_dataset("first", "skew", 12, 2)
    initial_clinics = [
        dataclasses.replace(
            clinic, train_texts=clinic.train_texts[:count], train_labels=clinic.train_labels[:count]
        )
        for clinic in dataset.clinics
        for count in [len(clinic.train_texts) * 3 // 10]
    ]
    spec = create_spec(dataset.labels, options={"revision": revision})
    network = create_network(spec, initial_clinics, DEFAULT_STRATEGY, Settings())
    for _ in range(18):
        network.run_round()
    for clinic in dataset.clinics:
        network.trainers[clinic.name].set_notes(clinic.train_texts, clinic.train_labels.tolist())
    for _ in range(30):
        network.run_round()
    expected = run_product(dataset, 30, revision=revision)["accuracy"]
    assert score_network(network, dataset.clinics)["accuracy"] > expected - 1.5


def test_short_noisy_rows_gain_from_columns_stay_calibrated_and_do_not_decline():
    text, columns = (
        run_product(generate_short_dataset(6, 0, has_columns), 30) for has_columns in (False, True)
    )
    assert columns["accuracy"] > text["accuracy"] + 4
    for result in (text, columns):
        assert result["calibration_error"] <= 0.07
        assert result["accuracy"] >= max(accuracy for _, accuracy, *_ in result["curve"]) - 1


@pytest.mark.parametrize(
    "arguments",
    [{"encoding": "int2"}, {"paused_fraction": 0.2}],
)
def test_alternatives_learn_too(dataset, result, arguments):
    accuracy = run_product(dataset, round_count=4, **arguments)["accuracy"]
    expected = next(point[1] for point in result["curve"] if point[0] == 4)
    assert accuracy != expected
    assert accuracy > expected - 4


def create_practice_clinic(index):
    """Every third clinic rates the first six of twelve complaints two levels higher."""
    generator = np.random.default_rng(index)
    complaints = generator.integers(12, size=200)
    texts = [
        f"{BODY_PARTS[c]} ache. {FINDINGS[c]} {generator.choice(['mild', 'new', 'worse'])}"
        for c in complaints
    ]
    labels = complaints % 3 + 2 * (index % 3 == 0) * (complaints < 6)
    return Clinic(f"clinic-{index:02d}", texts[:150], labels[:150], texts[150:], labels[150:])


def test_cohorts_learn_conflicting_practices_across_restarts_and_place_a_late_clinic():
    clinics = [create_practice_clinic(index) for index in range(19)]
    spec = create_spec("12345", options={"personalise": False})
    network = create_network(spec, clinics[:-1], "residual", Settings())
    for round_number in range(1, 15):
        if round_number == 8:
            network.matcher, network.aggregator = create_matcher("residual", spec), create_aggregator(spec)
            for clinic in (clinics[0], clinics[-1]):
                network.add_clinic(clinic.name, clinic.train_texts, clinic.train_labels.tolist())
        network.run_round(is_last=round_number == 14)
    assert [name for name, lineages in network.assignments.items() if lineages] == [
        c.name for c in clinics[::3]
    ]
    for clinic in clinics:
        predictions = network.predict_texts(clinic.name, clinic.test_texts).argmax(axis=1)
        assert np.mean(predictions == clinic.test_labels) > 0.95


def test_label_order_is_detected_only_if_it_exists(dataset):
    orders = []
    for permutation in ([0, 1, 2, 3, 4], [1, 4, 2, 0, 3]):
        clinics = [
            dataclasses.replace(c, train_labels=np.array(permutation)[c.train_labels])
            for c in dataset.clinics
        ]
        network = create_network(create_spec(dataset.labels), clinics, "usage", Settings())
        for _ in range(4):
            network.run_round()
        orders.append(float(network.shared["label_order"][0]))
    assert orders[0] > 0.9
    assert orders[1] == 0


def test_the_shared_layer_does_not_oscillate_when_all_clinics_are_small():
    dataset = generate_dataset("first", "iid", 64, 0)
    settings = Settings()
    network = create_network(create_spec(dataset.labels), dataset.clinics, "usage", settings)
    versions = []
    for _ in range(10):
        network.run_round()
        versions.append(network.shared["linear"])
    # Weighting by term frequency measures a step by its effect on the logits.
    previous_step, last_step = np.diff(versions[-3:], axis=0) * np.sqrt(network.shared["linear_frequencies"])
    cosine = np.vdot(previous_step, last_step) / np.linalg.norm(previous_step) / np.linalg.norm(last_step)
    assert cosine > -0.3


def test_the_simulator_agrees_with_the_real_cluster(dataset, monkeypatch):
    # A clinic's random factors are secret, so both get the same ones here.
    directory = Path(__file__).with_name("fixed_noise")
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
    monkeypatch.setattr(update_codec, "scale_randomly", update_codec.scale_randomly)
    monkeypatch.setattr(shared_parts, "derive_dither_seeds", shared_parts.derive_dither_seeds)
    runpy.run_path(str(directory / "sitecustomize.py"))
    # Until the third round, the two differ only by rounding, which the random masks dither. That changes
    # the route of a few percent of the notes, and with it a small clinic's accuracy by several points.
    # With fewer clinics, the coordinator's byte allowance would also shrink the shared sample.
    with train_cluster(dataset, 2) as (manifest_path, _):
        served = predict_test_notes(dataset, load_manifest(manifest_path))
        real = score_cluster(dataset, manifest_path)
    network = create_network(create_spec(dataset.labels), dataset.clinics, DEFAULT_STRATEGY, Settings())
    for _ in range(2):
        network.run_round()
    differences = []
    for clinic in dataset.scored_clinics:
        actual, expected = served[clinic.name], network.answer_texts(clinic.name, clinic.test_texts)
        is_answered = (actual.label_indices != ABSTAINED) & (expected.label_indices != ABSTAINED)
        differences += np.abs(actual.probabilities - expected.probabilities)[is_answered].sum(axis=1).tolist()
    exported = score_clinics(dataset.unseen_clinics, create_shared_predictor(network))
    assert np.quantile(differences, 0.75) < 0.005
    assert real["shared"]["accuracy"] == pytest.approx(exported["accuracy"], abs=0.2)


def test_late_contribution_to_a_closed_lineage_is_dropped():
    dataset = generate_short_dataset(6, 0, has_columns=False)
    # With a fraction of 2, every clinic delivers late.
    network = create_network(
        create_spec(dataset.labels), dataset.clinics, "usage", Settings(paused_fraction=2)
    )
    clinics = [dataset.clinics[0].name]
    network._apply_change(Split(0, 0, clinics))
    network.run_round()
    network._apply_change(Move(0, 0, clinics))
    network.run_round()
    assert list(network.lineages[0]) == [0]
