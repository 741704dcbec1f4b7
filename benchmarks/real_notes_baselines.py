"""TF-IDF baselines on a data directory: each clinic alone, and all notes pooled. See docs/quality.md."""

import argparse
import json
from pathlib import Path

import numpy as np
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_union

from benchmarks.quality.datasets import Clinic
from benchmarks.real_notes import read_dataset, score_notes
from peermoe.model.builtin.solver import compute_probabilities
from peermoe.model.prediction import Predictions
from peermoe.model.transformer.personal import fit_bias

_INVERSE_PRECISIONS = (0.5, 1, 2, 4)
# Of a label that no training note has.
_ABSENT_LOGIT = -20.0


def fit_classifier(texts, labels, label_count: int, inverse_precision: float):
    """Return a function from texts to logits of shape (labels, notes)."""
    settings = {"sublinear_tf": True, "min_df": 2, "dtype": np.float32}
    vectoriser = make_union(
        TfidfVectorizer(ngram_range=(1, 2), **settings),
        TfidfVectorizer(analyzer="char_wb", ngram_range=(3, 5), **settings),
    )
    inputs, present = vectoriser.fit_transform(texts), np.unique(labels)
    model = (
        LogisticRegression(C=inverse_precision, max_iter=500).fit(inputs, labels)
        if len(present) > 1
        else None
    )

    def compute_logits(notes) -> np.ndarray:
        logits = np.full((label_count, len(notes)), _ABSENT_LOGIT, np.float32)
        logits[present] = model.predict_log_proba(vectoriser.transform(notes)).T if model else 0
        return logits

    return compute_logits


def score_baselines(clinics: list[Clinic], label_count: int, inverse_precision: float) -> dict[str, dict]:
    texts = [text for clinic in clinics for text in clinic.train_texts]
    labels = np.concatenate([clinic.train_labels for clinic in clinics])
    pooled = fit_classifier(texts, labels, label_count, inverse_precision)
    methods = {
        "local": lambda c: fit_classifier(c.train_texts, c.train_labels, label_count, inverse_precision)(
            c.test_texts
        ),
        "pooled": lambda c: pooled(c.test_texts),
        "pooled_with_personal_bias": lambda c: (
            pooled(c.test_texts) + fit_bias(pooled(c.train_texts), c.train_labels)
        ),
    }
    return {
        name: score_notes(
            [clinic for clinic in clinics if clinic.test_texts],
            lambda c, method=method: Predictions(
                compute_probabilities(method(c)).T, [None] * len(c.test_texts)
            ),
        )
        for name, method in methods.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.real_notes_baselines", description=__doc__)
    parser.add_argument("data", type=Path, help="one subdirectory per clinic, with train.csv and test.csv")
    dataset = read_dataset(parser.parse_args().data)
    runs = [score_baselines(dataset.clinics, len(dataset.labels), value) for value in _INVERSE_PRECISIONS]
    # Choosing the regularisation on the test notes favours the baselines.
    for name in runs[0]:
        print(json.dumps({name: max((run[name] for run in runs), key=lambda score: score["accuracy"])}))


if __name__ == "__main__":
    main()
