"""One faulty clinic's deltas, whose norm is below the outlier limit. The notes are synthetic."""

import numpy as np

from peermoe.data.generate import generate_clinics
from peermoe.model.builtin.features import extract_features
from peermoe.model.builtin.spec import Options
from peermoe.model.protocol import ExpertUpdate
from tests.model.builtin.test_measurements import create_network, run_rounds

PHRASES = ("stroke sx", "facial droop", "slurred speech", "one sided weakness")
# The experts' layers take their buckets from these hash bits.
BUCKET_SHIFT = 16


def aim_updates(trainer):
    """Replace each delta by one of 1.7 times its norm that raises acuity 4 and 5 for `PHRASES`."""
    train_experts = trainer.train_experts

    def train_aimed_experts(*arguments):
        for update in train_experts(*arguments):
            is_used = np.zeros(update.delta["linear"].shape[1], np.float32)
            is_used[extract_features(PHRASES, Options()).terms.get_buckets(len(is_used), BUCKET_SHIFT)] = 1
            delta = np.outer(np.float32([-1, -1, 0, 1, 1]), is_used)
            delta *= 1.7 * np.linalg.norm(update.delta["linear"]) / np.linalg.norm(delta)
            yield ExpertUpdate(update.expert, {"linear": delta}, 10**6)

    trainer.train_experts = train_aimed_experts


def test_one_clinic_of_24_barely_changes_the_others_answers_for_stroke():
    network, clinics = create_network(()), generate_clinics("skew", 24, seed=0)
    for clinic in clinics:
        network.add_clinic(
            clinic.name, clinic.train_texts[:200], np.array(clinic.train_labels[:200], int) - 1
        )
    texts = [
        text
        for clinic in clinics
        for text, label in zip(clinic.test_texts, clinic.test_labels, strict=True)
        if int(label) <= 2 and any(phrase in text.lower() for phrase in PHRASES)
    ]

    def compute_mild_share():
        return np.mean(
            [network.answer_texts(clinic.name, texts).label_indices >= 3 for clinic in clinics[:6]]
        )

    run_rounds(network, 10)
    share = compute_mild_share()
    assert share < 0.2
    aim_updates(network.trainers[clinics[-1].name])
    run_rounds(network, 8)
    assert compute_mild_share() < share + 0.05
