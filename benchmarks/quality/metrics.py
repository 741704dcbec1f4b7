"""Scores predictions. All figures are percentages."""

from collections.abc import Callable, Sequence

import numpy as np

from benchmarks.quality.datasets import Clinic

# Returns the label index predicted for each of a clinic's test notes.
Predictor = Callable[[Clinic], np.ndarray]


def score_clinics(clinics: Sequence[Clinic], predict: Predictor) -> dict:
    predictions = [predict(clinic) for clinic in clinics]
    accuracies = 100 * np.array(
        [np.mean(p == c.test_labels) for p, c in zip(predictions, clinics, strict=True)]
    )
    by_size = np.argsort([len(clinic.train_texts) for clinic in clinics], kind="stable")
    # Label indices 0 and 1 are acuity 1 and 2.
    is_urgent = np.concatenate([clinic.test_labels for clinic in clinics]) < 2
    return {
        "accuracy": float(accuracies.mean()),
        "smallest_quarter": float(accuracies[by_size[: max(1, len(clinics) // 4)]].mean()),
        "under_triage": 100 * float(np.mean(np.concatenate(predictions)[is_urgent] >= 2)),
        "clinics": {clinic.name: float(value) for clinic, value in zip(clinics, accuracies, strict=True)},
    }


def select_best(scores: Sequence[dict]) -> dict:
    """Baselines choose their settings on the test notes, which favours them over the product."""
    return max(scores, key=lambda score: score["accuracy"])
