import importlib.util
import json
import subprocess
import sys

import pytest
from safetensors.numpy import load_file, save_file

from peermoe.data.generate import LABELS
from peermoe.errors import InputError
from peermoe.model import registry
from peermoe.model.transformer.files import find_encoder_files
from tests.support.commands import PEERMOE
from tests.support.tiny_encoder import write_tiny_encoder

torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")

from peermoe.model.transformer.encoder import Encoder  # noqa: E402
from peermoe.model.transformer.layer_weights import LayerWeights  # noqa: E402
from peermoe.model.transformer.linear import compute_linear  # noqa: E402


@pytest.fixture
def directory(tmp_path):
    return write_tiny_encoder(tmp_path / "encoder")


def create_spec(directory, expert_bytes=70_000):
    return registry.create_spec("transformer", LABELS, expert_bytes, options={"encoder": str(directory)})


def compute_features(encoder, texts):
    states = encoder.compute_states(encoder.tokenize_texts(texts), False)
    return encoder.compute_features(states, LayerWeights(encoder.parameters, {}, False))


@pytest.mark.parametrize("layer_count", [1, 2])
@pytest.mark.parametrize("model_type", ["bert", "roberta", "distilbert", "mpnet", "electra", "deberta-v2"])
def test_halves_compute_the_whole_model(tmp_path, model_type, layer_count):
    write_tiny_encoder(tmp_path, model_type=model_type)
    encoder = Encoder(find_encoder_files(str(tmp_path)), lambda _: layer_count)
    texts, model = ["cut", "burn of the left hand"], transformers.AutoModel.from_pretrained(tmp_path)
    expected = [model(ids[None]).last_hidden_state[0].mean(0) for (ids,) in encoder.tokenize_texts(texts)]
    assert torch.allclose(compute_features(encoder, texts), torch.stack(expected), atol=1e-4)


def test_prediction_is_near_the_float32_features_and_independent_of_its_batch(directory):
    encoder, texts = (
        Encoder(find_encoder_files(str(directory)), lambda _: 1),
        ["cut", "burn of the left hand"],
    )
    notes, weights = encoder.tokenize_texts(texts), LayerWeights(encoder.parameters, {}, False)
    with torch.no_grad():
        batch, single = (encoder.compute_features(items, weights) for items in (notes, notes[:1]))
    assert torch.allclose(batch, compute_features(encoder, texts), atol=2e-3)
    assert torch.allclose(batch[:1], single, atol=1e-5)


def test_words_after_the_first_window_change_the_features(directory):
    encoder = Encoder(find_encoder_files(str(directory)), lambda _: 1)
    first, second = compute_features(encoder, ["a " * 600 + ending for ending in ("seizure", "itch")])
    assert not torch.allclose(first, second, atol=1e-4)
    assert len(encoder.tokenize_texts(["a " * 10**6 + "\ud800"])[0]) == 8


@pytest.mark.parametrize(("expert_bytes", "indices"), [(1, "2"), (70_000, "12"), (10**8, "12")])
def test_expert_size_selects_the_top_layers(directory, expert_bytes, indices):
    names = [
        name for name in create_spec(directory, expert_bytes).expert_shapes if name.startswith("layers.")
    ]
    assert {name.split(".")[1] for name in names} == set(indices)


@pytest.mark.parametrize("name", ["config.json", "model.safetensors", "tokenizer_config.json", "vocab.txt"])
def test_changed_or_added_file_is_refused(directory, name):
    spec = create_spec(directory)
    with (directory / name).open("ab") as file:
        file.write(b" ")
    with pytest.raises(InputError, match=f"expected {spec.options['encoder_digest']}"):
        registry.load_model(spec)


def test_file_outside_the_digest_is_never_loaded(directory):
    config = json.loads((directory / "config.json").read_text())
    (directory / "other.safetensors").write_bytes((directory / "model.safetensors").read_bytes())
    (directory / "config.json").write_text(json.dumps(config | {"transformers_weights": "other.safetensors"}))
    with pytest.raises(InputError, match="as a BERT-like encoder"):
        create_spec(directory)


def test_missing_weights_are_refused_rather_than_initialised(directory):
    tensors = load_file(directory / "model.safetensors")
    del tensors["encoder.layer.0.output.dense.weight"]
    save_file(tensors, directory / "model.safetensors")
    with pytest.raises(InputError, match=r"lack 1 tensors, such as encoder\.layer\.0\.output\.dense\.weight"):
        create_spec(directory)


@pytest.mark.parametrize("name", ["config.json", "model.safetensors"])
def test_incomplete_or_damaged_directory_is_refused(directory, name):
    (directory / name).write_bytes(b"{")
    with pytest.raises(InputError, match="as a BERT-like encoder"):
        create_spec(directory)
    (directory / name).unlink()
    with pytest.raises(InputError, match=r"must have config\.json"):
        create_spec(directory)


def test_missing_extra_is_named(directory, monkeypatch):
    monkeypatch.setattr(importlib.util, "find_spec", lambda name: name != "torch")
    with pytest.raises(InputError, match=r"needs torch; run: pip install 'peermoe\[transformer\]'"):
        create_spec(directory)


def test_init_with_a_wrong_encoder_writes_nothing(tmp_path):
    (tmp_path / "encoder").mkdir()
    arguments = (
        "init",
        "--model",
        "transformer",
        "--model-option",
        "encoder=encoder",
        "--directory",
        "state",
        "--host",
        "localhost",
    )
    result = subprocess.run([*PEERMOE, *arguments], cwd=tmp_path, capture_output=True, text=True)
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert "must have config.json" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["encoder"]


def test_coordinator_imports_no_pytorch():
    code = "import sys, peermoe.coordinator.main, peermoe.model.registry; sys.exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_factored_linear_has_the_gradients_of_the_dense_layer():
    shapes = (3, 5, 8), (6, 8), (6,), (1, 6, 2), (1, 2, 8)
    inputs, matrix, bias, left, right = (torch.randn(shape) for shape in shapes)
    trained = [tensor.requires_grad_() for tensor in (inputs, bias, left)]
    outputs = (
        compute_linear(inputs, matrix, bias, left, right),
        inputs @ (matrix + left @ right).mT + bias,
    )
    actual, expected = ((output, *torch.autograd.grad(output.square().sum(), trained)) for output in outputs)
    torch.testing.assert_close(actual, expected, rtol=1e-3, atol=1e-3)
