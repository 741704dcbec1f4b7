"""An encoder's digest covers the files from which onnxruntime reads its tensors."""

import json

import numpy as np
import pytest
from blake3 import blake3

from peermoe.errors import InputError
from peermoe.model.registry import create_spec, load_model

onnx = pytest.importorskip("onnx")


def write_encoder(directory, seed, location):
    (directory / location).parent.mkdir(parents=True)
    table = np.random.default_rng(seed).normal(size=(2, 256)).astype(np.float32)
    graph = onnx.helper.make_graph(
        [onnx.helper.make_node("Gather", ["table", "input_ids"], ["states"])],
        "encoder",
        [onnx.helper.make_tensor_value_info("input_ids", onnx.TensorProto.INT64, None)],
        [onnx.helper.make_tensor_value_info("states", onnx.TensorProto.FLOAT, None)],
        [onnx.numpy_helper.from_array(table, "table")],
    )
    model = onnx.helper.make_model(graph, ir_version=8, opset_imports=[onnx.helper.make_opsetid("", 17)])
    onnx.save(model, directory / "model.onnx", save_as_external_data=True, location=location)
    vocabulary = {"type": "WordLevel", "vocab": {"[UNK]": 0, "fever": 1}, "unk_token": "[UNK]"}
    (directory / "tokenizer.json").write_text(json.dumps({"version": "1.0", "model": vocabulary}))
    return directory


def create_encoder_spec(directory, **options):
    return create_spec("neural", list("12345"), 1_000_000, options={"encoder": str(directory), **options})


@pytest.mark.parametrize("location", ["model.onnx.data", "tensors/" + "x" * 150])
def test_other_external_weights_are_refused(tmp_path, location):
    spec = create_encoder_spec(write_encoder(tmp_path / "original", 1, location))
    assert load_model(spec, encoder_directory=write_encoder(tmp_path / "copy", 1, location)).spec == spec
    with pytest.raises(InputError, match="has the digest"):
        load_model(spec, encoder_directory=write_encoder(tmp_path / "retrained", 2, location))
    (tmp_path / "copy" / location).unlink()
    with pytest.raises(InputError, match="cannot read the encoder"):
        load_model(spec, encoder_directory=tmp_path / "copy")


def test_digest_of_an_earlier_release_still_opens(tmp_path):
    directory = write_encoder(tmp_path / "encoder", 1, "model.onnx.data")
    parts = [blake3((directory / name).read_bytes()).digest() for name in ("model.onnx", "tokenizer.json")]
    digest = blake3(b"".join(parts)).hexdigest()
    assert (
        load_model(create_encoder_spec(directory, encoder_digest=digest)).spec.options["encoder_digest"]
        == digest
    )
