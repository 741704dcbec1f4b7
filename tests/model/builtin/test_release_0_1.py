"""A network of release 0.1 with 1 MB experts has retired options, a bilinear form and other shared parts."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from benchmarks.quality.datasets import generate_dataset
from benchmarks.quality.federated import create_network, score_network
from peermoe.config import NoteFormat
from peermoe.data.notes import join_cells
from peermoe.model.builtin import create_model
from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.protocol import SHARED, ModelSpec
from peermoe.model.registry import load_model
from peermoe.simulation.network import Settings

SPEC = msgspec.json.decode(Path(__file__).with_name("release_0_1_spec.json").read_bytes(), type=ModelSpec)


def create_weights(expert):
    shapes = SPEC.shared_shapes if expert == SHARED else SPEC.expert_shapes
    return {name: create_uniform_array(shape, expert, name) / 4 for name, shape in shapes.items()}


@pytest.mark.parametrize(
    ("routed_expert_count", "expected"),
    [
        (1, [[0.1151, 0.1453, 0.2242, 0.3505, 0.1648], [0.0813, 0.208, 0.0815, 0.1886, 0.4407]]),
        (2, [[0.1552, 0.1075, 0.1341, 0.4352, 0.168], [0.0529, 0.2752, 0.0518, 0.2415, 0.3786]]),
    ],
)
def test_the_same_weights_give_the_probabilities_that_the_release_gave(routed_expert_count, expected):
    spec = msgspec.structs.replace(SPEC, options={**SPEC.options, "routed_expert_count": routed_expert_count})
    trainer, shared = create_model(spec).create_trainer("clinic"), create_weights(SHARED)
    batch = trainer.route_texts(["chest pain, no fever. HR 118", "rolled ankle"], shared)
    experts = {expert: create_weights(expert) for route in batch.experts for expert in route}
    np.testing.assert_allclose(trainer.predict_batch(batch, shared, experts), expected, atol=1e-4)


def test_the_names_of_appended_columns_pass_the_vocabulary():
    record = join_cells(NoteFormat(("text", "heartrate", "Vs_Resprt")), ["kidney stone", "153.0000", "30"])
    texts = ["kidney stone heartrate 153 Vs_Resprt 30", "kidney stone heartrate 153 resprate 30 o2sat 88"]
    shared, experts = create_weights(SHARED), dict.fromkeys(range(SPEC.expert_count), create_weights(0))

    def predict_notes(model, notes):
        trainer = model.create_trainer("clinic")
        return trainer.predict_batch(trainer.route_texts(notes, shared), shared, experts)

    expected = predict_notes(create_model(SPEC), texts)
    np.testing.assert_array_equal(predict_notes(load_model(SPEC), [record, texts[1]]), expected)


def test_the_network_trains_and_abstains():
    clinics = generate_dataset("first", "skew", 6, 0).clinics
    network = create_network(SPEC, clinics, "usage", Settings())
    for _ in range(6):
        network.run_round()
    assert score_network(network, clinics)["accuracy"] > 50
    assert network.answer_texts(clinics[0].name, ["Where is my new card?"]).abstain_reasons == [
        "unfamiliar_text"
    ]
