"""Baselines without federation: local-only training and pooled logistic regression."""

import warnings
from collections.abc import Iterator, Sequence

import numpy as np
from sklearn.exceptions import ConvergenceWarning
from sklearn.feature_extraction.text import CountVectorizer, TfidfTransformer
from sklearn.linear_model import LogisticRegression

from benchmarks.quality.datasets import Clinic, Dataset
from benchmarks.quality.metrics import score_clinics, select_best
from peermoe.model.builtin import create_spec
from peermoe.model.builtin.local_only import predict_local_only

# Inverse regularisation strengths for each feature weighting, ascending for warm starts.
_GRID = {"binary": (0.03, 0.1, 0.3, 1, 3), "tfidf": (1, 3, 10, 30, 100)}


def run_local_only(dataset: Dataset) -> dict:
    spec = create_spec(dataset.labels)

    def score_precision(precision: float) -> dict:
        return score_clinics(
            dataset.scored_clinics,
            lambda c: predict_local_only(spec, c.train_texts, c.train_labels, c.test_texts, precision),
        )

    return select_best([score_precision(precision) for precision in (0.1, 0.5, 2, 8)])


def _fit_grid(clinics: Sequence[Clinic], scored: Sequence[Clinic], weighting: str) -> Iterator[dict]:
    """Yield the predictions for `scored` by clinic name, at each strength of the grid."""
    texts = [text for clinic in clinics for text in clinic.train_texts]
    labels = np.concatenate([clinic.train_labels for clinic in clinics])
    vectorizer = CountVectorizer(
        ngram_range=(1, 2), token_pattern=r"\w+", binary=weighting == "binary", dtype=np.float32
    )
    train = vectorizer.fit_transform(texts)
    test = vectorizer.transform([text for clinic in scored for text in clinic.test_texts])
    if weighting == "tfidf":
        transformer = TfidfTransformer(sublinear_tf=True)
        train, test = transformer.fit_transform(train), transformer.transform(test)
    boundaries = np.cumsum([len(clinic.test_texts) for clinic in scored])[:-1]
    model = LogisticRegression(solver="newton-cg", tol=1e-4, warm_start=True)
    for strength in _GRID[weighting]:
        with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
            model.set_params(C=strength).fit(train, labels)
        yield dict(zip((c.name for c in scored), np.split(model.predict(test), boundaries), strict=True))


def run_pooled_logistic(dataset: Dataset, by_practice_group: bool = False) -> dict:
    """With `by_practice_group`, this is the oracle that fits each true group separately."""

    def get_group(clinic: Clinic) -> int:
        return clinic.practice_group if by_practice_group else 0

    scored = dataset.scored_clinics + dataset.unseen_clinics
    scores = []
    for weighting in _GRID:
        grids = [
            _fit_grid(
                [clinic for clinic in dataset.clinics if get_group(clinic) == group],
                [clinic for clinic in scored if get_group(clinic) == group],
                weighting,
            )
            for group in {get_group(clinic) for clinic in scored}
        ]
        previous_accuracy = 0.0
        for strength, parts in zip(_GRID[weighting], zip(*grids, strict=True), strict=True):
            predictions = {name: values for part in parts for name, values in part.items()}
            score, shared = (
                score_clinics(clinics, lambda clinic, predictions=predictions: predictions[clinic.name])
                for clinics in (dataset.scored_clinics, dataset.unseen_clinics)
            )
            scores.append(score | {"shared": shared, "setting": f"{weighting}, C={strength}"})
            if score["accuracy"] < previous_accuracy:
                break
            previous_accuracy = score["accuracy"]
    return select_best(scores)
