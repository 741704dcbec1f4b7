"""These tests download the default encoder from the model hub, once."""

import numpy as np
import pytest

from peermoe.errors import InputError
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.model.neural import personal_head
from peermoe.simulation.network import SimulatedNetwork

LABELS = ["breathing", "skin", "limb", "teeth", "abdomen", "eye"]
COMMON_NOTES = [("short of breath", 0), ("itchy rash", 1), ("twisted ankle", 2), ("nausea", 4)] * 24
# No word occurs twice, so no update has these notes' terms or embeddings.
RARE_NOTES = [(text, 3) for text in ("toothache", "cracked molar", "dental abscess", "bleeding gums")]
RARE_NOTES += [(text, 5) for text in ("blurred vision", "conjunctivitis", "scratched cornea", "glaucoma")]
UNSEEN_TEXTS = ["wisdom teeth", "cataract"]


@pytest.fixture(scope="module")
def network():
    spec = registry.create_spec("neural", LABELS, 400_000)
    matcher = create_matcher(DEFAULT_STRATEGY, spec)
    network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
    for index, notes in enumerate((RARE_NOTES + COMMON_NOTES, COMMON_NOTES, COMMON_NOTES)):
        network.add_clinic(f"clinic-{index}", *zip(*notes, strict=True))
    for _ in range(6):
        network.run_round()
    return network


def test_notes_with_unique_words_train_only_their_own_clinic(network):
    assert network.predict_texts("clinic-0", UNSEEN_TEXTS).argmax(axis=1).tolist() == [3, 5]
    assert network.predict_texts("clinic-1", UNSEEN_TEXTS).argmax(axis=1).tolist() != [3, 5]


def test_personal_export_includes_the_head(network, tmp_path):
    personal, path = network.trainers["clinic-0"].export_personal(), tmp_path / "model.safetensors"
    path.write_bytes(write_model_file(network.model.spec, network.shared, network.export_experts(), personal))
    probabilities = load_offline_model(path).predict_texts(UNSEEN_TEXTS).probabilities
    np.testing.assert_allclose(probabilities, network.predict_texts("clinic-0", UNSEEN_TEXTS), atol=1e-5)


def test_import_replaces_the_head_and_refuses_another_shape(network):
    trainer = network.model.create_trainer("offline")
    personal = network.trainers["clinic-0"].export_personal()
    trainer.import_personal(personal)
    with pytest.raises(InputError, match=r"'head' has shape \(5, 384\), expected \(6, 384\)"):
        trainer.import_personal({"head": personal["head"][1:]})
    trainer.import_personal({})
    assert "head" not in trainer.export_personal()


@pytest.mark.parametrize(("label_count", "expected"), [(5, False), (6, True)])
def test_acuity_scale_gets_no_head_even_if_measured_as_unordered(network, label_count, expected):
    shared = {**network.shared, "linear": np.zeros((label_count, 2)), "label_order": np.zeros(1)}
    assert personal_head.is_applicable(shared) == expected


def test_head_does_not_memorise_noisy_labels():
    generator = np.random.default_rng(0)
    inputs = generator.normal(scale=384**-0.5, size=(100, 384)).astype(np.float32)
    labels = np.where(generator.random(100) < 0.35, generator.integers(1, 6, 100), 0)
    logits = np.zeros((6, 100), np.float32)
    logits[0] = 2
    weights = personal_head.fit_weights(inputs, logits.copy(), labels)
    assert not (logits + weights @ inputs.T).argmax(axis=0).any()
