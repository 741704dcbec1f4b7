"""What the holder of a clinic's expert updates can learn about a word."""

import msgspec
import numpy as np
import pytest

from benchmarks.leaks.holder import Holder
from benchmarks.leaks.planting import plant_words
from benchmarks.quality.datasets import generate_dataset
from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.model.builtin.features import HashRows
from peermoe.model.protocol import SHARED
from peermoe.simulation.network import SimulatedNetwork
from tests.privacy.test_attribution import resize_clinic


def compute_auc(scores, is_member):
    return np.sign(scores[is_member, None] - scores[~is_member]).mean() / 2 + 0.5


@pytest.mark.parametrize(("model", "expert_bytes"), [("builtin", None), ("neural", 200_000)])
def test_a_holder_cannot_find_a_word_of_a_single_note_in_a_network_of_an_earlier_release(model, expert_bytes):
    dataset = generate_dataset("first", "skew", 8, 0)
    planted = plant_words([resize_clinic(clinic, 20) for clinic in dataset.clinics], 15, 0)
    spec = registry.create_spec(model, dataset.labels, expert_bytes)
    options = {name: value for name, value in spec.options.items() if name != "reveal_single_note_terms"}
    spec = msgspec.structs.replace(spec, options=options)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher("usage", spec)
    )
    for clinic in planted.clinics:
        network.add_clinic(clinic.name, clinic.train_texts, clinic.train_labels.tolist())
    holder = Holder(network, planted)
    for _ in range(6):
        holder.observe_round()
    evidence = holder.get_word_evidence()
    assert max(compute_auc(scores, evidence.is_member) for scores in evidence.statistics.T) < 0.6


@pytest.mark.parametrize(
    ("texts", "is_trained"),
    [(["syphilis"], False), (["syphilis, syphilis"], False), (["syphilis"] * 2, True)],
)
def test_a_word_trains_an_expert_and_the_shared_parts_from_its_second_note(texts, is_trained):
    model = registry.load_model(registry.create_spec("builtin", ["1", "2"], options={"held_out_fraction": 0}))
    trainer = model.create_trainer("clinic")
    shared = {**model.create_initial_weights(SHARED), "update_count": np.array([50], np.float32)}
    weights = {"linear": np.zeros_like(model.create_initial_weights(0)["linear"])}
    trainer.set_notes(texts + ["rash"] * 9, [0] * len(texts) + [1] * 9)
    (update,) = trainer.train_experts(1, shared, [0], lambda _: weights)
    terms = trainer.route_texts(["syphilis"], shared).trainer_batch.terms
    assert update.delta["linear"][:, terms.get_buckets(3072, 16)[1:]].any() == is_trained
    tensors = trainer.train_shared(1, shared, lambda _: weights).tensors
    for name in ("linear", "linear_frequencies"):
        assert ((tensors[name][..., terms.get_buckets(4096)[1:]] != 0) == is_trained).all()


def test_terms_that_share_a_bucket_are_counted_separately():
    from peermoe.model.builtin.two_note_rule import find_repeated_terms

    hashes = np.array([0, 0x70001, 9, 9, 0, 0x70002, 5, 0, 5, 0x80001], np.uint32)
    is_repeated = find_repeated_terms(HashRows(hashes, np.array([0, 4, 7, 10])))
    assert hashes[is_repeated].tolist() == [0, 0, 5, 0, 5]
