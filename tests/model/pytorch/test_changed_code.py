"""A model whose code differs from the network's is refused, although its shapes are equal."""

import msgspec
import pytest

from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import create_spec, load_model
from tests.support.known_bugs import expect_known_bug, mark_known_bug

pytest.importorskip("torch")

SOURCE = """
import zlib
import torch
from torch import nn
from peermoe.model.pytorch import Declaration, TorchModel

class Mixture(nn.Module):
    def __init__(self, label_count):
        super().__init__()
        self.embedding, self.norm = nn.EmbeddingBag(256, 16), nn.LayerNorm(16)
        self.experts = nn.ModuleList(nn.Linear(16, label_count) for _ in range(2))

    def forward(self, tokens):
        return sum(expert(self.norm(self.embedding(tokens)).relu()) for expert in self.experts)

def encode_texts(texts):
    rows = [(text.lower().split() + [""] * 8)[:8] for text in texts]
    return torch.tensor([[zlib.crc32(word.encode()) % 256 for word in row] for row in rows])

def create_model(labels):
    return TorchModel(Declaration(
        name="mixture", labels=labels, create_module=lambda: Mixture(len(labels)).to(torch.float32),
        encode_texts=encode_texts, shared=["embedding.*", "norm.*"], experts=["experts.{expert}.*"],
    ))
"""


def write_models(directory, old, new, dtype="float32"):
    """Return the network's spec as it is stored, and the factory of the changed code."""
    assert old in SOURCE
    for name, source in (("original", SOURCE), ("changed", SOURCE.replace(old, new))):
        (directory / f"{name}.py").write_text(source.replace("float32", dtype))
    spec = create_spec(f"{directory / 'original.py'}:create_model", list("12345"))
    stored = msgspec.json.decode(msgspec.json.encode(spec), type=ModelSpec)
    return stored, f"{directory / 'changed.py'}:create_model"


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("crc32", "adler32", "other inputs"),
        (".lower()", "", "other inputs"),
        ("relu", "tanh", "other logits"),
    ],
)
def test_other_tokeniser_or_forward_pass_is_refused(tmp_path, old, new, message, dtype):
    with pytest.raises(InputError, match=message):
        load_model(*write_models(tmp_path, old, new, dtype))


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("torch.float32", "torch.bfloat16"),
        (".relu()", ".clamp(min=0)"),
        ("super().__init__()", "super().__init__(); torch.rand(7)"),
    ],
)
def test_other_rounding_wording_or_initial_weights_are_accepted(tmp_path, old, new):
    spec, factory = write_models(tmp_path, old, new)
    assert spec.fingerprint.outputs
    assert load_model(spec, factory).spec == spec


@mark_known_bug("Changed custom model code can be accepted")
def test_other_tokeniser_is_refused_without_a_stored_fingerprint(tmp_path):
    spec, factory = write_models(tmp_path, "crc32", "adler32")
    try:
        model = load_model(msgspec.structs.replace(spec, fingerprint=msgspec.UNSET), factory)
    except InputError:
        model = None
    with expect_known_bug():
        assert model is None
