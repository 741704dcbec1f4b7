"""The encoder does not outvote a plain denial. The phrases are model-labelled."""

import random

import numpy as np
import pytest

from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.builtin.features import extract_features
from peermoe.model.builtin.spec import Options
from peermoe.model.transformer import denials, share
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text.parsed_text import remove_negated_words
from tests.model.builtin.test_uncertain_scopes import FINDINGS

pytest.importorskip("transformers")


@pytest.fixture(scope="module", params=["123456", "12345"])
def predict_labels(request):
    """No training note denies one of `FINDINGS`. With five labels, validation prefers the encoder."""
    labels, generator = tuple(request.param), random.Random(0)
    options = {"routed_experts_per_round": 0, "max_training_note_count": 16}
    spec = registry.create_spec("transformer", labels, expert_bytes=1, options=options)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    mild_texts = ("", "fever", "cough", "rash", "no fever", "denies cough", "pulse regular", "no rash")
    visits = [(f"sore throat. {text}", 4) for text in mild_texts]
    visits += [(f"sore throat. {text}", 0) for text in (*FINDINGS, "no pulse")]
    for name in "abcd":
        network.add_clinic(name, *zip(*generator.choices(visits, k=300), strict=True))
    for _ in range(6):
        network.run_round()
    if share.EVIDENCE in network.shared:
        network.shared = {**network.shared, share.EVIDENCE: -1000 * share.SHARES}

    def predict_labels(texts):
        predictions = network.answer_texts("a", [f"sore throat. {text}" for text in texts])
        return {row["label"] for row in predictions.format_rows(labels)}

    return predict_labels


@pytest.mark.parametrize("template", ["no {}", "denies {}", "without {}", "negative for {}", "{}: no"])
def test_denied_finding_gets_the_mild_label(predict_labels, template):
    assert predict_labels(map(template.format, FINDINGS)) == {"5"}


def test_finding_beside_a_denial_gets_the_urgent_label(predict_labels):
    assert predict_labels(f"no fever. {finding}" for finding in FINDINGS) == {"1"}


def test_denial_that_is_the_finding_gets_the_urgent_label(predict_labels):
    assert predict_labels(["no pulse", "cough, no pulse"]) == {"1"}


def test_encoder_keeps_a_label_that_does_not_depend_on_the_denial():
    texts = ["retrosternal pressure. no fever", "retrosternal pressure"]
    assert remove_negated_words(texts[0]).split() == ["retrosternal", "pressure."]
    probabilities = np.array([2 * [[0.9, 0.1]], 2 * [[0.1, 0.9]]], np.float32)
    result = denials.resolve_disagreements(
        extract_features(texts, Options()), probabilities.copy(), lambda rows: probabilities[:, rows]
    )
    assert np.array_equal(result, probabilities[0])


def test_unsure_term_model_decides_if_the_encoder_s_label_rests_on_denied_words():
    features = extract_features(["sore throat. no seizure"], Options())
    probabilities = np.array([[[0.9, 0.1]], [[0.45, 0.55]]], np.float32)
    without_denials = np.array(2 * [[[0.2, 0.8]]], np.float32)
    result = denials.resolve_disagreements(features, probabilities.copy(), lambda _: without_denials)
    assert np.array_equal(result, probabilities[1])
