"""What one clinic reaches alone, with the same features and solver."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices, extract_features
from peermoe.model.builtin.layers import create_shared_design
from peermoe.model.builtin.solver import compact_design, solve_logistic
from peermoe.model.builtin.spec import read_options
from peermoe.model.protocol import ModelSpec
from peermoe.text import TextFilter, Vocabulary

_BUCKET_COUNT: Final = 1 << 16
_ITERATION_COUNT: Final = 25


def predict_local_only(
    spec: ModelSpec,
    train_texts: Sequence[str],
    train_label_indices: Sequence[int],
    test_texts: Sequence[str],
    precision: float = 2.0,
) -> Indices:
    """Return the label indices predicted by a logistic regression on `train_texts` alone."""
    options = read_options(spec)
    filter_text = TextFilter(spec.vocabulary or Vocabulary()).filter_text
    train_texts, test_texts = list(map(filter_text, train_texts)), list(map(filter_text, test_texts))
    weights = np.zeros((len(spec.labels), _BUCKET_COUNT), np.float32)
    if train_texts:
        terms = extract_features(train_texts, options).terms
        design, used = compact_design(create_shared_design(terms, _BUCKET_COUNT))
        logits = np.zeros((len(spec.labels), len(train_texts)), np.float32)
        curvatures = design.count_columns() / np.float32(len(spec.labels))
        labels = np.array(train_label_indices, np.intp)
        weights[:, used] = solve_logistic(
            design, logits, labels, np.float32(precision), curvatures, _ITERATION_COUNT
        )
    test_design = create_shared_design(extract_features(test_texts, options).terms, _BUCKET_COUNT)
    predictions: Indices = test_design.multiply_weights(weights).argmax(axis=0)
    return predictions


def score_local_only(
    spec: ModelSpec,
    train_texts: Sequence[str],
    train_label_indices: Sequence[int],
    test_texts: Sequence[str],
    test_label_indices: Sequence[int],
) -> float:
    """Return the accuracy of `predict_local_only`. Raises ValueError if `test_texts` is empty."""
    if not test_texts:
        raise ValueError("test_texts is empty, so the accuracy is undefined")
    predictions = predict_local_only(spec, train_texts, train_label_indices, test_texts)
    return float(np.mean(predictions == np.array(test_label_indices)))
