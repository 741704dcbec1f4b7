"""These tests download the default encoder from the model hub, once."""

import shutil

import msgspec
import numpy as np
import pytest

from peermoe.data.generate import LABELS
from peermoe.errors import InputError
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.builtin.gate import compute_gate_inputs
from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.model.layout import ModelLayout
from peermoe.model.neural import gate
from peermoe.model.neural.dense import compute_dense_logits
from peermoe.model.neural.embedding_cache import EmbeddingCache
from peermoe.model.neural.embeddings import Embedder
from peermoe.simulation.network import SimulatedNetwork

TOPICS = {
    "breathing": ("short of breath", "difficulty breathing", "wheezing", "gasping for air"),
    "skin": ("itchy rash", "red spots on skin", "eczema flare", "blistering dermatitis"),
    "limb": ("twisted ankle", "sprained wrist", "broken foot", "fractured elbow"),
}
ASIDES = ("since morning", "for two days", "after work", "overnight", "getting worse")
# No training note has a word of these.
UNSEEN_TEXTS = [f"{wordings[-1]}. overnight" for wordings in TOPICS.values()]


def train_network(**options):
    spec = registry.create_spec("neural", list(TOPICS), 400_000, options=options)
    matcher = create_matcher(DEFAULT_STRATEGY, spec)
    network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
    notes = [
        (f"{wording}. {aside}", label)
        for label, wordings in enumerate(TOPICS.values())
        for wording in wordings[:-1]
        for aside in ASIDES
    ]
    for index in range(3):
        network.add_clinic(f"clinic-{index}", *zip(*notes[index:], *notes[:index], strict=True))
    for _ in range(9):
        network.run_round()
    return network


@pytest.fixture(scope="module")
def network():
    return train_network()


def test_default_expert_has_20_megabytes_of_mostly_dense_weights():
    spec = registry.create_spec("neural", LABELS)
    assert 19_990_000 < 4 * ModelLayout(spec).expert.element_count <= 20_000_000
    assert 4 * np.prod(spec.expert_shapes["hidden"]) > 19_000_000


def test_experts_have_uncorrelated_initial_weights_that_are_generated_once(monkeypatch):
    model = registry.load_model(registry.create_spec("neural", LABELS, 400_000))
    model.create_initial_weights(0)
    monkeypatch.setattr("peermoe.model.neural.model.create_uniform_codes", None)
    units = np.concatenate([model.create_initial_weights(expert)["hidden"] for expert in (0, 1, 2, 63)])
    assert np.abs(np.corrcoef(units) - np.eye(len(units))).max() < 0.3


def test_spec_of_release_0_1_keeps_its_initial_weights():
    spec = registry.create_spec("neural", LABELS, 400_000)
    del spec.options["shared_initial_codes"]
    hidden = registry.load_model(spec).create_initial_weights(7)["hidden"]
    np.testing.assert_array_equal(hidden, create_uniform_array(hidden.shape, 0, 7, "hidden"))


def test_unseen_wordings_get_their_topic(network):
    probabilities = network.predict_texts("clinic-0", UNSEEN_TEXTS)
    assert probabilities.argmax(axis=1).tolist() == [0, 1, 2]


def test_both_dense_layers_are_trained_unless_frozen(network):
    for trained, is_changed in ((network, True), (train_network(train_dense=False), False)):
        initial, final = trained.model.create_initial_weights(0), trained.export_experts()[0]
        assert [(final[name] != initial[name]).any() for name in ("hidden", "output")] == [is_changed] * 2


def test_prediction_does_not_depend_on_the_batch_or_on_names(network):
    alone = network.predict_texts("clinic-0", UNSEEN_TEXTS[:1])
    texts = ["cough " * 2000, f"Zebulon Quarrington MRN 4815162 {UNSEEN_TEXTS[0]}", ""]
    np.testing.assert_allclose(network.predict_texts("clinic-0", texts)[1:2], alone, atol=1e-5)


def test_export_predicts_with_a_local_copy_of_the_encoder(network, encoder_directory, tmp_path):
    spec, path = network.model.spec, tmp_path / "model.safetensors"
    spec = msgspec.structs.replace(spec, options=spec.options | {"encoder": "/absent"})
    personal = network.trainers["clinic-0"].export_personal()
    path.write_bytes(write_model_file(spec, network.shared, network.export_experts(), personal))
    with pytest.raises(InputError, match="'/absent' is neither a directory nor a hub name"):
        load_offline_model(path)
    predictions = load_offline_model(path, encoder_directory=encoder_directory).predict_texts(UNSEEN_TEXTS)
    expected = network.predict_texts("clinic-0", UNSEEN_TEXTS)
    np.testing.assert_allclose(predictions.probabilities, expected, atol=1e-5)


def test_trainer_needs_no_encoder_file_after_its_creation(network, encoder_directory):
    trainer = registry.load_model(network.model.spec, encoder_directory=encoder_directory).create_trainer("a")
    shutil.rmtree(encoder_directory)
    assert len(trainer.route_texts(UNSEEN_TEXTS, network.shared).experts) == len(UNSEEN_TEXTS)


def test_encoder_with_another_digest_is_refused(network, encoder_directory):
    with (encoder_directory / "tokenizer.json").open("a") as file:
        file.write("\n")
    with pytest.raises(InputError, match=f"expected {network.model.spec.options['encoder_digest']}"):
        registry.load_model(network.model.spec, encoder_directory=encoder_directory)


def test_unusable_encoder_directory_is_refused(encoder_directory):
    options = {"encoder": str(encoder_directory)}
    (encoder_directory / "model_quantized.onnx").write_text("version https://git-lfs.github.com/spec/v1")
    with pytest.raises(InputError, match="cannot run the encoder"):
        registry.create_spec("neural", LABELS, options=options)
    (encoder_directory / "tokenizer.json").unlink()
    with pytest.raises(InputError, match=r"must have tokenizer\.json"):
        registry.create_spec("neural", LABELS, options=options)


class CountingEncoder:
    def __init__(self):
        self.texts = []

    def encode_text(self, text):
        self.texts.append(text)
        return np.full(4, len(text), np.float16)

    encode_cached_text = encode_text


def test_disk_cache_holds_training_notes_only_and_survives_damage(tmp_path):
    path = tmp_path / "000000000.v2"

    def list_encoded_texts(notes, digest="digest"):
        counter = CountingEncoder()
        embedder = Embedder(counter, digest, 4, lambda: EmbeddingCache(tmp_path, 8))
        assert embedder.embed_notes(notes)[:, 0].tolist() == list(map(len, notes))
        embedder.embed_requests(["request"])
        return counter.texts[:-1]

    assert list_encoded_texts(["cough", "rash", "cough"]) == ["cough", "rash"]
    assert list_encoded_texts(["rash", "request"]) == ["request"]
    assert list_encoded_texts(["rash", "cough"]) == ["cough"]
    assert b"cough" not in path.read_bytes()
    assert list_encoded_texts(["rash"], "other digest") == ["rash"]
    for damage in (lambda content: content[:20], lambda content: content[:-1] + bytes([content[-1] ^ 1])):
        path.write_bytes(damage(path.read_bytes()))
        assert list_encoded_texts(["rash"], "other digest") == ["rash"]


def test_new_topic_of_the_word_gate_keeps_its_notes(network):
    shared, trainer = dict(network.shared), network.trainers["clinic-0"]
    texts = ["itchy rash. overnight", "wheezing. overnight"]
    before = trainer.route_texts(texts, shared).trainer_batch
    expert = next(e for e in range(63, 0, -1) if e not in before.routes)
    prototypes = shared["prototypes"].copy()
    prototypes[expert] = 2 * compute_gate_inputs(before.features.words, shared)[0]
    shared |= gate.fit_gate(shared, {}, prototypes) | {"prototypes": prototypes}
    assert trainer.route_texts(texts, shared).trainer_batch.routes[0] == expert


def test_cached_dense_logits_follow_rows_and_changes_in_place(network):
    notes, shared = network.trainers["clinic-0"]._notes, network.shared
    weights = {name: tensor.copy() for name, tensor in network.export_experts()[0].items()}
    for rows, factor in (([7, 3], 1), ([9, 3, 0], 1), ([3, 9], 2), ([], 1)):
        weights["output"] *= factor
        rows = np.array(rows, np.intp)
        expected = compute_dense_logits(notes.get_routed(shared).inputs[rows], weights)
        np.testing.assert_allclose(notes.get_dense_logits(rows, shared, weights), expected, atol=1e-5)


def test_cached_encoder_needs_no_hub(network, monkeypatch):
    monkeypatch.setattr("huggingface_hub.hf_hub_download", None)
    assert registry.load_model(network.model.spec).spec == network.model.spec


@pytest.mark.parametrize("is_merged_meanwhile", [False, True])
def test_precomputed_round_has_the_same_deltas_and_computes_no_logits(
    network, monkeypatch, is_merged_meanwhile
):
    texts = [f"{wordings[0]}. {aside}" for wordings in TOPICS.values() for aside in ASIDES] * 3
    shared, experts, deltas = network.shared, network.export_experts(), []
    for is_precomputed in (False, True):
        trainer = network.model.create_trainer("clinic")
        prepared = trainer.prepare_notes(texts, [row // 5 % 3 for row in range(len(texts))])
        if is_precomputed and is_merged_meanwhile:
            list(prepared.precompute_round(10, shared, network.model.create_initial_weights))
        elif is_precomputed:
            list(prepared.precompute_round(10, shared, experts.get))
            monkeypatch.setattr("peermoe.model.neural.notes.compute_dense_logits", None)
        prepared.adopt_notes()
        updates = trainer.train_experts(10, shared, list(trainer.select_experts(10, shared)), experts.get)
        deltas.append(np.hstack([update.delta["output"].values for update in updates]))
    assert deltas[0].any()
    np.testing.assert_allclose(*deltas, atol=1e-5)


@pytest.mark.parametrize("term", ["anaphylaxis", "no pulse", "not breathing"])
def test_untrained_emergency_term_withholds_the_label(network, term):
    predictions = network.answer_texts("clinic-0", [f"itchy rash, {term}", "itchy rash, no anaphylaxis"])
    assert predictions.abstain_reasons == ["unreadable_input", None]
    assert predictions.ignored == {0: [("text", f"untrained_words: {term}")]}


def train_new_clinic(network, texts, experts):
    trainer, weights = network.model.create_trainer("new"), network.export_experts()
    trainer.set_notes(texts, [index % 3 for index in range(len(texts))])
    selected = trainer.select_experts(10, network.shared)
    return selected, list(trainer.train_experts(10, network.shared, experts, weights.__getitem__))


def test_contribution_to_an_expert_without_own_notes_hides_the_other_authors_dense_deltas(network):
    texts = [f"itchy rash. {aside}" for aside in ASIDES] * 4
    _, updates = train_new_clinic(network, texts, [0, 61, 62])
    assert [update.expert for update in updates] == [0, 61, 62]
    assert all(update.delta["output"].values.any() for update in updates)


def test_clinic_with_too_few_notes_for_a_dense_delta_is_no_term_of_a_batch(network):
    words = "knee hip neck chest ear tooth eye back arm leg hand toe nose jaw thumb heel calf thigh rib lip"
    assert train_new_clinic(network, [f"{word} pain" for word in words.split()], [0]) == ({}, [])
