"""Scores predictions, in percent except for the calibration error. An abstention counts as wrong."""

from collections.abc import Callable, Sequence

import numpy as np

from benchmarks.quality.datasets import Clinic
from peermoe.model.evaluation import evaluate_predictions
from peermoe.model.prediction import ABSTAINED, Predictions, concatenate_predictions

# Returns the predictions for a clinic's test notes, or only their label indices.
Predictor = Callable[[Clinic], Predictions | np.ndarray]
# Acuity 1 and 2.
_URGENT_INDICES = (0, 1)


def score_clinics(clinics: Sequence[Clinic], predict: Predictor) -> dict:
    results = [predict(clinic) for clinic in clinics]
    indices = [result.label_indices if isinstance(result, Predictions) else result for result in results]
    accuracies = 100 * np.array([np.mean(p == c.test_labels) for p, c in zip(indices, clinics, strict=True)])
    by_size = np.argsort([len(clinic.train_texts) for clinic in clinics], kind="stable")
    labels = np.concatenate([clinic.test_labels for clinic in clinics])
    predicted = np.concatenate(indices)
    is_under_triaged = (predicted > labels) | (predicted == ABSTAINED)
    score = {
        "accuracy": float(accuracies.mean()),
        "smallest_quarter": float(accuracies[by_size[: max(1, len(clinics) // 4)]].mean()),
        "under_triage": 100 * float(is_under_triaged[np.isin(labels, _URGENT_INDICES)].mean()),
        "clinics": {clinic.name: float(value) for clinic, value in zip(clinics, accuracies, strict=True)},
    }
    if isinstance(results[0], Predictions):
        predictions = concatenate_predictions(results, results[0].probabilities.shape[1])
        evaluation = evaluate_predictions(predictions, labels, _URGENT_INDICES)
        score |= {
            "calibration_error": evaluation.calibration_error,
            "abstention": 100 * evaluation.abstention_rate,
        }
    return score


def select_best(scores: Sequence[dict]) -> dict:
    """Baselines choose their settings on the test notes, which favours them over the product."""
    return max(scores, key=lambda score: score["accuracy"])
