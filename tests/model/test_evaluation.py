import numpy as np
import pytest

from peermoe.model.evaluation import evaluate_predictions
from peermoe.model.prediction import Predictions


@pytest.mark.parametrize(
    ("urgent_indices", "label_index", "predicted_index", "expected_rate"),
    [
        ([0, 1], 0, 1, 1),
        ([1, 0], 0, 1, 1),
        ([0, 1], 1, 2, 1),
        ([0, 1], 1, 0, 0),
        ([0, 1], 1, 1, 0),
        ([0, 1], 2, 4, None),
        ([3, 4], 4, 3, 1),
        ([3, 4], 3, 4, 0),
        ([], 0, 1, None),
    ],
)
def test_under_triage_is_any_less_urgent_label(urgent_indices, label_index, predicted_index, expected_rate):
    predictions = Predictions(np.eye(5, dtype=np.float32)[[predicted_index]], [None])
    assert evaluate_predictions(predictions, [label_index], urgent_indices).under_triage_rate == expected_rate
