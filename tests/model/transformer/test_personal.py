"""The personal fit sees notes that the network has trained on, and must not learn their confidence."""

import numpy as np

from peermoe.model.builtin.solver import compute_probabilities
from peermoe.model.transformer import personal

LABEL_COUNT, TRAIN_COUNT, TEST_COUNT = 10, 400, 4000


def test_amplification_of_a_fit_to_trained_notes_is_measured_and_removed():
    generator = np.random.default_rng(0)
    labels = generator.integers(LABEL_COUNT, size=TRAIN_COUNT + TEST_COUNT)
    weight, train = np.eye(LABEL_COUNT, dtype=np.float32), slice(TRAIN_COUNT)
    signals = np.repeat([2.2, 1.5], [TRAIN_COUNT, TEST_COUNT])[:, None]
    features = (signals * weight[labels] + generator.normal(size=(len(labels), LABEL_COUNT))).astype("f4")
    # These logits are calibrated for the test notes.
    logits, routes = 1.5 * features.T, np.zeros(len(labels), np.intp)
    arguments = logits[:, train], features[train], routes[train]
    cohort = {"output_weight": weight, "output_bias": np.zeros(LABEL_COUNT, np.float32)}
    parts = personal.fit_parts(*arguments, labels[train], False, cohort)
    corrected = parts.correct_logits(logits, features, routes)[:, TRAIN_COUNT:]
    accuracy = np.mean(corrected.argmax(axis=0) == labels[TRAIN_COUNT:])
    assert compute_probabilities(corrected).max(axis=0).mean() > accuracy + 0.1
    corrected /= personal.measure_amplification(parts, *arguments)
    assert abs(compute_probabilities(corrected).max(axis=0).mean() - accuracy) < 0.04
