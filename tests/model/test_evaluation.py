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


def test_a_more_urgent_label_is_no_under_triage_even_if_it_is_not_listed():
    predictions = Predictions(np.eye(5, dtype=np.float32)[[0, 2]], [None, None])
    assert evaluate_predictions(predictions, [1, 1], [1]).under_triage_rate == 0.5
