"""Baselines without federation: local-only training and pooled logistic regression."""

import warnings
from collections.abc import Iterator

import numpy as np
from scipy import sparse
from sklearn.exceptions import ConvergenceWarning
from sklearn.feature_extraction.text import CountVectorizer, TfidfTransformer
from sklearn.linear_model import LogisticRegression

from benchmarks.quality.datasets import Dataset
from benchmarks.quality.metrics import score_clinics, select_best
from peermoe.columns import Record, join_words
from peermoe.model.builtin import create_spec
from peermoe.model.builtin.local_only import predict_local_only

# Inverse regularisation strengths for each feature weighting, ascending for warm starts.
_GRID = {"binary": (0.03, 0.1, 0.3, 1, 3), "tfidf": (0.3, 1, 3, 10, 30, 100)}
# The numeric columns' scale relative to the words'.
_COLUMN_SCALES = {"binary": 1.0, "tfidf": 0.4}


def run_local_only(dataset: Dataset) -> dict:
    spec = create_spec(dataset.labels)

    def score_precision(precision: float) -> dict:
        return score_clinics(
            dataset.scored_clinics,
            lambda c: predict_local_only(spec, c.train_texts, c.train_labels, c.test_texts, precision),
        )

    return select_best([score_precision(precision) for precision in (0.1, 0.5, 2, 8)])


def _encode_columns(train: list[Record], test: list[Record]) -> tuple[np.ndarray, np.ndarray]:
    """Return standardised numbers, their excess over one deviation on each side, and missing-value flags."""
    values = np.array([[cell.value for cell in note.cells] for note in train + test], float)
    is_missing = ~np.isfinite(values)
    values = np.where(is_missing, np.nan, values)[:, ~is_missing[: len(train)].all(axis=0)]
    low, median, high = np.nanquantile(values[: len(train)], [0.16, 0.5, 0.84], axis=0)
    scores = np.nan_to_num((values - median) / np.maximum((high - low) / 2, 1e-6)).clip(-4, 4)
    matrix = np.hstack([scores, np.maximum(scores - 1, 0), np.maximum(-scores - 1, 0), is_missing])
    return matrix[: len(train)].astype(np.float32), matrix[len(train) :].astype(np.float32)


def _fit_grid(dataset: Dataset, weighting: str) -> Iterator[dict]:
    """Yield the predictions by clinic name, at each strength of the grid."""
    scored = dataset.scored_clinics
    train_notes = [text for clinic in dataset.clinics for text in clinic.train_texts]
    test_notes = [text for clinic in scored for text in clinic.test_texts]
    labels = np.concatenate([clinic.train_labels for clinic in dataset.clinics])
    vectorizer = CountVectorizer(
        ngram_range=(1, 2), token_pattern=r"\w+", binary=weighting == "binary", dtype=np.float32
    )
    train = vectorizer.fit_transform(map(join_words, train_notes))
    test = vectorizer.transform(map(join_words, test_notes))
    if weighting == "tfidf":
        transformer = TfidfTransformer(sublinear_tf=True)
        train, test = transformer.fit_transform(train), transformer.transform(test)
    if dataset.columns:
        parts = zip((train, test), _encode_columns(train_notes, test_notes), strict=True)
        train, test = (
            sparse.hstack([words, _COLUMN_SCALES[weighting] * numbers]).tocsr() for words, numbers in parts
        )
    boundaries = np.cumsum([len(clinic.test_texts) for clinic in scored])[:-1]
    model = LogisticRegression(solver="newton-cg", tol=1e-4, warm_start=True)
    for strength in _GRID[weighting]:
        with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
            model.set_params(C=strength).fit(train, labels)
        yield dict(zip((c.name for c in scored), np.split(model.predict(test), boundaries), strict=True))


def run_pooled_logistic(dataset: Dataset) -> dict:
    scores = []
    for weighting, strengths in _GRID.items():
        previous_accuracy = 0.0
        for strength, predictions in zip(strengths, _fit_grid(dataset, weighting), strict=True):
            score = score_clinics(dataset.scored_clinics, lambda c, labels=predictions: labels[c.name])
            scores.append(score | {"setting": f"{weighting}, C={strength}"})
            if score["accuracy"] < previous_accuracy:
                break
            previous_accuracy = score["accuracy"]
    return select_best(scores)
