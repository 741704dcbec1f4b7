import os

import numpy as np
import pytest
import safetensors.numpy

from peermoe.errors import InputError
from peermoe.model import registry
from peermoe.model.export import ModelFile, load_offline_model, write_model_file
from peermoe.model.protocol import SHARED
from tests.support.commands import run_peermoe
from tests.support.damage import flip_bit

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
        (safetensors.numpy.save({}, {"peermoe_format_version": "4"}), "peermoe_format_version is 4"),
        (safetensors.numpy.save({"a": np.zeros(1)}), "peermoe_format_version is absent"),
        (valid, r"has the tensors \{\} under 'experts\."),
    ]:
        path.unlink(missing_ok=True)
        path.write_bytes(content)
        with pytest.raises(InputError, match=message):
            load_offline_model(path).predict_probabilities(TEXTS)


def test_every_flipped_bit_and_truncation_is_refused(tmp_path):
    spec, path = (
        registry.create_spec("synthetic", ("1", "2"), 400, options={"expert_count": 2}),
        tmp_path / "model",
    )
    weights = {expert: registry.load_model(spec).create_initial_weights(expert) for expert in (SHARED, 0, 1)}
    path.write_bytes(write_model_file(spec, weights.pop(SHARED), weights, {"bias": np.ones(2)}, {0: 7}))
    for offset in range(path.stat().st_size):
        for bit_index in {0, offset % 8}:
            flip_bit(path, offset, bit_index)
            with pytest.raises(InputError, match=path.name):
                ModelFile(path).verify_tensors()
            flip_bit(path, offset, bit_index)
    ModelFile(path).verify_tensors()
    for size in reversed(range(path.stat().st_size)):
        os.truncate(path, size)
        with pytest.raises(InputError, match=path.name):
            ModelFile(path)


@pytest.mark.parametrize(
    "arguments",
    [
        ("serve", "--model-file"),
        ("predict", "chest pain", "--model-file"),
        ("evaluate", "--input", "notes.csv", "--model-file"),
        ("init", "--directory", "network", "--host", "127.0.0.1", "--from-export"),
    ],
    ids=lambda arguments: arguments[0],
)
def test_command_refuses_a_damaged_export(tmp_path, parts, arguments):
    (tmp_path / "notes.csv").write_text("text,label\nchest pain,2\n")
    (path := tmp_path / "model.safetensors").write_bytes(write_model_file(*parts))
    flip_bit(path, path.stat().st_size - 4)
    assert "is damaged" in run_peermoe(*arguments, path, expected_code=2, timeout_s=30, cwd=tmp_path).stderr


def test_file_that_is_truncated_after_opening_is_refused(tmp_path, parts):
    (path := tmp_path / "model.safetensors").write_bytes(write_model_file(*parts))
    model = load_offline_model(path)
    os.truncate(path, 0)
    with pytest.raises(InputError, match="is damaged"):
        model.predict_probabilities(TEXTS)


@pytest.mark.parametrize("has_digests", [False, True])
def test_export_that_the_library_has_saved_opens(tmp_path, parts, has_digests):
    """Release 0.1 wrote no digests, so only its invalid values can be detected."""
    (path := tmp_path / "model.safetensors").write_bytes(write_model_file(*parts))
    expected = load_offline_model(path).predict_probabilities(TEXTS)
    with safetensors.safe_open(path, "numpy") as file:
        metadata = {
            key: value for key, value in file.metadata().items() if has_digests or "digest" not in key
        }
    tensors = safetensors.numpy.load(path.read_bytes())
    path.write_bytes(safetensors.numpy.save(tensors, metadata))
    assert (load_offline_model(path).predict_probabilities(TEXTS) == expected).all()

    name = min(tensors)
    path.write_bytes(safetensors.numpy.save(tensors | {name: tensors[name] * np.nan}, metadata))
    with pytest.raises(InputError, match="is damaged"):
        load_offline_model(path)
