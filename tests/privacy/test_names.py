"""Runs that differ only in names and record numbers must send the same bytes."""

import itertools

import msgspec
import numpy as np
import pytest

from peermoe.data.generate import LABELS, generate_clinics
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.prediction import compute_predictions
from peermoe.model.protocol import SHARED
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import Vocabulary

FIRST_IDENTITIES = [("Zebulon Quarrington", "48151623420"), ("Hope Stone", "AB-1234"), ("Li Wu", "17")]
SECOND_IDENTITIES = [
    ("Maria van der Berg", "943 476 5919"),
    ("Burns, Frank", "0042"),
    ("J. R. Young", "9X71"),
    # One edit from clinical words.
    ("Colin Feaver", "1200"),
    ("Rasha Siezure", "62"),
]
TEMPLATES = ("{0}, MRN {1}. {2}", "{2}\nMrs {0} #{1}", "Name: {0}. ID: {1}. {2}", "{2}. seen by {0}")
SENT_METHODS = ("count_usage", "select_experts", "train_shared", "compute_signatures", "score_expert")


class RecordingTrainer:
    """Records every result that a clinic would send."""

    def __init__(self, trainer, messages):
        self.trainer, self.messages = trainer, messages

    def record_message(self, message):
        self.messages.append(msgspec.msgpack.encode(message, enc_hook=lambda value: value.tobytes()))
        return message

    def train_experts(self, *arguments):
        return map(self.record_message, self.trainer.train_experts(*arguments))

    def __getattr__(self, name):
        method = getattr(self.trainer, name)
        return (
            (lambda *arguments: self.record_message(method(*arguments))) if name in SENT_METHODS else method
        )


def record_run(identities, vocabulary=msgspec.UNSET):
    spec = msgspec.structs.replace(registry.create_spec("builtin", LABELS), vocabulary=vocabulary)
    model, messages = registry.load_model(spec), []
    network = SimulatedNetwork(
        model, registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    for clinic in generate_clinics("skew", 5, seed=0):
        rows = zip(itertools.cycle(TEMPLATES), itertools.cycle(identities), clinic.train_texts[:150])
        texts = [template.format(*identity, text) for template, identity, text in rows]
        network.add_clinic(clinic.name, texts, [int(label) - 1 for label in clinic.train_labels[:150]])
        network.trainers[clinic.name] = RecordingTrainer(network.trainers[clinic.name], messages)
    for _ in range(4):
        network.run_round()
    return messages, network


def test_runs_that_differ_in_names_and_record_numbers_send_identical_bytes():
    first_messages, network = record_run(FIRST_IDENTITIES)
    assert sum(map(len, first_messages)) > 1_000_000
    assert first_messages == record_run(SECOND_IDENTITIES)[0]
    texts = [f"{name} c/o chest pain" for name in ("Zebulon Quarrington", "Ferdinand Ostrowick")]
    np.testing.assert_array_equal(*network.predict_texts(next(iter(network.trainers)), texts))


def test_names_change_the_bytes_without_the_vocabulary():
    vocabulary = Vocabulary(is_closed=False)
    assert record_run(FIRST_IDENTITIES, vocabulary)[0] != record_run(SECOND_IDENTITIES, vocabulary)[0]


FACTORY_SOURCE = """
from peermoe.model.protocol import ModelSpec

class EchoModel:
    spec = ModelSpec(name="echo", labels=("a", "b"), expert_count=1, expert_shapes={}, shared_shapes={})

    def create_trainer(self, clinic):
        return self

    def set_notes(self, texts, label_indices):
        self.texts = texts

    def route_texts(self, texts, shared):
        return texts

def create_model(labels):
    return EchoModel()
"""


@pytest.mark.parametrize(
    ("network_vocabulary", "override", "expected_text"),
    [
        (msgspec.UNSET, None, "fever"),
        (Vocabulary(additions=("dolor",)), None, "dolor fever"),
        (Vocabulary(additions=("dolor",)), "words.txt", "dolor fiebre fever"),
        (Vocabulary(is_closed=False), "words.txt", "fiebre fever"),
        (msgspec.UNSET, "none", "Quarrington dolor fiebre fever"),
    ],
)
def test_custom_model_receives_only_filtered_text(tmp_path, network_vocabulary, override, expected_text):
    (tmp_path / "echo.py").write_text(FACTORY_SOURCE)
    (tmp_path / "words.txt").write_text("fiebre")
    factory = f"{tmp_path}/echo.py:create_model"
    spec = msgspec.structs.replace(registry.create_spec(factory, ("a", "b")), vocabulary=network_vocabulary)
    override = tmp_path / override if override == "words.txt" else override
    trainer = registry.load_model(spec, factory, override).create_trainer("clinic")
    texts = ["Quarrington\u00a0dolor fiebre fever"]
    trainer.set_notes(texts, [0])
    assert trainer.texts == trainer.route_texts(texts, {}).trainer_batch == [expected_text]


def test_text_that_the_vocabulary_empties_gets_no_label():
    model = registry.load_model(registry.create_spec("synthetic", LABELS))
    trainer, shared = model.create_trainer("a"), model.create_initial_weights(SHARED)
    texts = ["qwer", "cough"]
    experts = {expert: model.create_initial_weights(expert) for expert in range(model.spec.expert_count)}
    predictions = compute_predictions(trainer, texts, trainer.route_texts(texts, shared), shared, experts, {})
    assert predictions.abstain_reasons == ["empty_text", None]
