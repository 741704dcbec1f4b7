"""`serve --config` with an export that predates the vocabulary."""

from types import SimpleNamespace

import msgspec

from peermoe.cli import serve
from peermoe.config import ApiConfig, NoteFormat
from peermoe.model import registry
from peermoe.model.export import write_model_file
from peermoe.model.protocol import SHARED
from peermoe.serving.offline import OfflineServer


def test_export_without_a_vocabulary_is_served_with_that_of_the_clinic(tmp_path, monkeypatch):
    spec = msgspec.structs.replace(
        registry.create_spec("builtin", ("1", "2"), 1000), vocabulary=msgspec.UNSET
    )
    create_weights = registry.load_model(spec).create_initial_weights
    experts = {expert: create_weights(expert) for expert in range(spec.expert_count)}
    (path := tmp_path / "model.safetensors").write_bytes(
        write_model_file(spec, create_weights(SHARED), experts)
    )
    (vocabulary := tmp_path / "words.txt").write_text("tobillo\n")
    config = SimpleNamespace(
        api=ApiConfig(port=7411, token_file=tmp_path / "api.token"),
        model_factory=None,
        encoder_directory=None,
        notes=NoteFormat(),
        state_directory=tmp_path,
        vocabulary=vocabulary,
    )
    models = []
    monkeypatch.setattr(serve, "load_config", lambda *_: config)
    monkeypatch.setattr(serve, "run_and_exit", lambda run: run())
    monkeypatch.setattr(OfflineServer, "serve_until_stopped", lambda server, _: models.append(server._model))
    serve.serve_model(path, tmp_path / "clinic.toml")
    ignored = models[0].predict_texts(["pain tobillo", "pain rodilla"]).ignored
    assert ignored == {1: [("text", "unknown_words: rodilla")]}
