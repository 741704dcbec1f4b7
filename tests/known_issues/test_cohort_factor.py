"""The personal factor on the transformer's cohort expert replaces a skewed clinic's label prior."""

import numpy as np

from peermoe.model.transformer import personal
from tests.support.known_bugs import expect_known_bug, mark_known_bug

LABEL_COUNT, TRAIN_COUNT, TEST_COUNT = 40, 100, 2000


@mark_known_bug("The transformer's cohort expert costs accuracy where clinics use different labels")
def test_cohort_factor_costs_a_clinic_with_few_labels_no_accuracy():
    generator = np.random.default_rng(0)
    labels = generator.integers(4, size=TRAIN_COUNT + TEST_COUNT)
    # The network has trained on the clinic's notes, so their features are nearer to their labels.
    deviations = np.repeat([0.15, 0.45], [TRAIN_COUNT, TEST_COUNT])[:, None]
    weight = np.eye(LABEL_COUNT, dtype=np.float32)
    features = (weight[labels] + generator.normal(0, deviations, (len(labels), LABEL_COUNT))).astype("f4")
    logits, routes = 4 * features.T, np.zeros(len(labels), np.intp)

    def measure_accuracy(cohort):
        train = slice(TRAIN_COUNT)
        arguments = logits[:, train], features[train], routes[train], labels[train]
        predicted = personal.fit_parts(*arguments, False, cohort).correct_logits(logits, features, routes)
        return np.mean((predicted.argmax(axis=0) == labels)[TRAIN_COUNT:])

    assert (expected := measure_accuracy(None)) > 0.7
    accuracy = measure_accuracy({"output_weight": weight, "output_bias": np.zeros(LABEL_COUNT, np.float32)})
    with expect_known_bug():
        assert accuracy > expected - 0.01
