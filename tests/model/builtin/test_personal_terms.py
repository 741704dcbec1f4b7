"""A clinic learns the terms of its single notes privately."""

import dataclasses

import numpy as np

from benchmarks.quality.datasets import generate_dataset
from benchmarks.quality.federated import create_network
from peermoe.model.builtin import create_spec
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.simulation.network import Settings

RARE_NOTE = "sore throat, volcano"


def train_network(dataset, clinics, **options):
    spec = create_spec(dataset.labels, options=options)
    network = create_network(spec, clinics, "usage", Settings())
    for round_number in range(1, 7):
        network.run_round(is_last=round_number == 6)
    return spec, network


def test_a_single_note_changes_only_its_own_clinics_predictions(tmp_path):
    dataset = generate_dataset("first", "skew", 4, 0)
    owner, *others = dataset.clinics
    owner = dataclasses.replace(
        owner, train_texts=[*owner.train_texts, RARE_NOTE], train_labels=np.append(owner.train_labels, 0)
    )
    spec, network = train_network(dataset, [owner, *others])
    _, reference = train_network(dataset, [owner, *others], personalise=False)
    np.testing.assert_equal(dict(network.shared), dict(reference.shared))

    def predict_offline(personal):
        path = tmp_path / "model.safetensors"
        path.write_bytes(write_model_file(spec, network.shared, network.export_experts(), personal))
        return load_offline_model(path).predict_texts([RARE_NOTE]).probabilities[0]

    personal = network.trainers[owner.name].export_personal()
    served = network.answer_texts(owner.name, [RARE_NOTE]).probabilities[0]
    np.testing.assert_allclose(predict_offline(personal), served, atol=1e-5)
    # An export of release 0.1 has only the offsets.
    assert served @ np.arange(5) < predict_offline({"offsets": personal["offsets"]}) @ np.arange(5) - 0.25
