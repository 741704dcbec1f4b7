"""Changed code of a custom model is refused, also without the PyTorch adapter."""

import msgspec
import pytest

from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import create_spec, load_model

SOURCE = """
import types, zlib
import numpy as np
from peermoe.model.protocol import ModelSpec

class Model:
    def __init__(self, labels):
        self.spec = ModelSpec(name="linear", labels=labels, expert_count=4,
            expert_shapes={"weight": (len(labels), 64)}, shared_shapes={"bias": (len(labels),)})

    def create_trainer(self, clinic):
        return self

    def route_texts(self, texts, shared):
        buckets = [[zlib.crc32(word.encode()) % 64 for word in text.lower().split()] for text in texts]
        return types.SimpleNamespace(buckets=buckets, experts=[[len(text) % 4] for text in texts])

    def predict_batch(self, batch, shared, experts):
        rows = zip(batch.buckets, batch.experts)
        logits = np.array([experts[route[0]]["weight"][:, row].sum(axis=1) for row, route in rows])
        scores = np.exp(logits + shared["bias"])
        return scores / scores.sum(axis=1, keepdims=True)
"""


def load_changed_model(directory, old, new):
    assert old in SOURCE
    (directory / "original.py").write_text(SOURCE)
    (directory / "changed.py").write_text(SOURCE.replace(old, new))
    spec = create_spec(f"{directory}/original.py:Model", list("12345"))
    stored = msgspec.json.decode(msgspec.json.encode(spec), type=ModelSpec)
    return load_model(stored, f"{directory}/changed.py:Model")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("crc32", "adler32", "other logits"),
        ("sum(axis=1) for", "mean(axis=1) for", "other logits"),
        ("len(text) % 4", "(len(text) + 1) % 4", "other experts"),
        ('["weight"][', '["weights"][', "fails on texts"),
    ],
)
def test_other_behaviour_is_refused(tmp_path, old, new, message):
    with pytest.raises(InputError, match=message):
        load_changed_model(tmp_path, old, new)


def test_other_rounding_is_accepted(tmp_path):
    assert load_changed_model(tmp_path, "np.exp(logits", "np.exp(logits.astype(np.float16)").spec.fingerprint
