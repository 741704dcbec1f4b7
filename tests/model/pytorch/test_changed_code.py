"""A model whose code differs from the network's is refused, although its shapes are equal."""

import msgspec
import pytest

from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import create_spec, load_model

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


def test_other_routing_is_refused(tmp_path):
    declaration = 'experts=["experts.{expert}.*"],'
    source = SOURCE.replace(
        declaration, declaration + " route_inputs=lambda module, tokens: tokens[:, 0] % 2,"
    )
    (tmp_path / "original.py").write_text(source)
    (tmp_path / "changed.py").write_text(source.replace("tokens[:, 0] % 2", "1 - tokens[:, 0] % 2"))
    spec = create_spec(f"{tmp_path / 'original.py'}:create_model", list("12345"))
    with pytest.raises(InputError, match="other experts"):
        load_model(spec, f"{tmp_path / 'changed.py'}:create_model")


@pytest.mark.parametrize("fingerprint_field", ["routes", None])
def test_earlier_network_with_less_of_a_fingerprint_opens(tmp_path, fingerprint_field):
    spec, factory = write_models(tmp_path, "relu", "relu")
    earlier = (
        msgspec.structs.replace(spec.fingerprint, routes=msgspec.UNSET)
        if fingerprint_field
        else msgspec.UNSET
    )
    spec = msgspec.structs.replace(spec, fingerprint=earlier)
    assert load_model(spec, factory).spec == spec
