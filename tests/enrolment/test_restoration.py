"""A genesis record from an export of a custom model with frozen tensors."""

from pathlib import Path

import pytest

from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.enrolment.restoration import check_initial_model, create_restored_genesis
from peermoe.errors import InputError
from peermoe.model.export import ModelFile, write_model_file
from peermoe.model.prediction import compute_predictions
from peermoe.model.protocol import FROZEN, SHARED
from peermoe.model.registry import load_model
from tests.model.pytorch.test_example import write_factory


def test_a_restored_network_keeps_frozen_tensors_apart_and_answers_at_version_0(tmp_path):
    settings = ModelSettings(model=write_factory(tmp_path, "clinic")[0])
    original, path = create_genesis("original", settings, {}), Path(tmp_path, "export.safetensors")
    model = load_model(original.model, settings.factory)
    weights = {expert: model.create_initial_weights(expert) for expert in original.initial_digests}
    path.write_bytes(write_model_file(original.model, weights.pop(SHARED), weights))

    with pytest.raises(InputError, match="name its factory with --model"):
        create_restored_genesis("restored", path, ModelSettings())
    with pytest.raises(InputError, match="not created with --from-export"):
        check_initial_model(path, original)
    restored = create_restored_genesis("restored", path, settings)
    assert FROZEN in restored.initial_digests
    assert restored.initial_digests == original.initial_digests

    spec, file = restored.model, ModelFile(path)
    trainer = load_model(spec, settings.factory).create_trainer("clinic")
    shared = {**file.read_network_weights(spec, FROZEN), **file.read_network_weights(spec, SHARED)}
    batch, versions = trainer.route_texts(["chest pain"], shared), dict.fromkeys(restored.initial_digests, 0)
    assert compute_predictions(trainer, ["chest pain"], batch, shared, weights, versions).abstain_reasons == [
        None
    ]
