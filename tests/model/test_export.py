import numpy as np
import pytest
import safetensors.numpy

from peermoe.errors import InputError
from peermoe.model import registry
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.model.protocol import SHARED

TEXTS = ["chest pain HR 120", "ankle sprain", "", "fever and cough"]


def randomise_tensors(tensors, generator):
    # Fortran order checks that the file does not depend on memory layout.
    return {
        name: np.asfortranarray(generator.random(tensor.shape, np.float32))
        for name, tensor in tensors.items()
    }


@pytest.fixture
def parts():
    spec = registry.create_spec("builtin", tuple("12345"), 1000)
    model, generator = registry.load_model(spec), np.random.default_rng(0)
    shared = randomise_tensors(model.create_initial_weights(SHARED), generator)
    experts = {
        expert: randomise_tensors(model.create_initial_weights(expert), generator)
        for expert in range(spec.expert_count)
    }
    return spec, shared, experts


@pytest.mark.parametrize("is_personal", [False, True])
def test_offline_model_predicts_like_the_trainer(tmp_path, parts, is_personal):
    spec, shared, experts = parts
    trainer, personal = registry.load_model(spec).create_trainer("a"), None
    if is_personal:
        personal = randomise_tensors(trainer.export_personal(), np.random.default_rng(1))
        trainer.import_personal(personal)
    (path := tmp_path / "model.safetensors").write_bytes(
        write_model_file(spec, shared, experts, personal, {SHARED: 4, 7: 12})
    )
    model = load_offline_model(path, None)
    expected = trainer.predict_batch(trainer.route_texts(TEXTS, shared), shared, experts)
    np.testing.assert_allclose(model.predict_probabilities(TEXTS), expected, atol=1e-5)
    assert (model.spec, model.versions) == (spec, {SHARED: 4, 7: 12})
    assert model.predict_probabilities([]).shape == (0, 5)
    assert any(name.startswith("personal.") for name in safetensors.numpy.load_file(path)) == is_personal


def test_invalid_file_is_named(tmp_path, parts):
    spec, shared, _ = parts
    path = tmp_path / "model.safetensors"
    with pytest.raises(InputError, match="No such file"):
        load_offline_model(path)
    valid = write_model_file(spec, shared, {})
    for content, message in [
        (valid[:-1], "cannot read model file"),
        (safetensors.numpy.save({}, {"peermoe_format_version": "2"}), "peermoe_format_version is 2"),
        (safetensors.numpy.save({"a": np.zeros(1)}), "peermoe_format_version is absent"),
        (valid, r"has the tensors \{\} under 'experts\."),
    ]:
        path.unlink(missing_ok=True)
        path.write_bytes(content)
        with pytest.raises(InputError, match=message):
            load_offline_model(path).predict_probabilities(TEXTS)
