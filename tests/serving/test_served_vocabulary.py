"""An export that lacks a clinic's vocabulary, its column names or its latest promotion."""

from types import SimpleNamespace

import msgspec
import pytest

from peermoe.cli import serve
from peermoe.cli.predictor import ModelSource, open_predictor
from peermoe.config import ApiConfig, NoteFormat
from peermoe.errors import InputError
from peermoe.ledger.promotions import Adoption, Promotion
from peermoe.model import registry
from peermoe.model.export import stream_model_file
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import ReleaseBlob
from peermoe.serving.offline import OfflineServer
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, ReleaseStore, create_manifest
from peermoe.serving.version_bounds import VersionBounds
from peermoe.storage.cache import CacheDirectory
from peermoe.text import Vocabulary

SPEC = registry.create_spec("builtin", ("1", "2"), 1000)
EXPERTS = range(SHARED, SPEC.expert_count)


def write_export(directory, vocabulary=msgspec.UNSET, **fields):
    spec = msgspec.structs.replace(SPEC, vocabulary=vocabulary)
    create_weights = registry.load_model(spec).create_initial_weights
    experts = {expert: create_weights(expert) for expert in range(spec.expert_count)}
    content = stream_model_file(spec, create_weights(SHARED), experts, **fields)
    (path := directory / "model.safetensors").write_bytes(b"".join(content.parts))
    return path


@pytest.fixture
def config(tmp_path):
    (vocabulary := tmp_path / "words.txt").write_text("tobillo\n")
    return SimpleNamespace(
        api=ApiConfig(port=7411, token_file=tmp_path / "api.token"),
        credentials=SimpleNamespace(key_file=tmp_path / "clinic.key"),
        model_factory=None,
        encoder_directory=None,
        notes=NoteFormat(("text", "xqzv_score")),
        state_directory=tmp_path,
        vocabulary=vocabulary,
    )


@pytest.fixture
def load_served_model(config, monkeypatch):
    models = []
    monkeypatch.setattr(serve, "load_config", lambda *_: config)
    monkeypatch.setattr(serve, "run_and_exit", lambda run: run())
    monkeypatch.setattr(OfflineServer, "serve_until_stopped", lambda server, *_: models.append(server._model))

    def load_served_model(path):
        serve.serve_model(path, path.with_name("clinic.toml"))
        return models.pop()

    return load_served_model


@pytest.mark.parametrize("vocabulary", [msgspec.UNSET, Vocabulary(additions=("codo",))])
def test_export_is_served_with_the_clinics_vocabulary_and_column_names(
    tmp_path, load_served_model, vocabulary
):
    model = load_served_model(write_export(tmp_path, vocabulary))
    ignored = model.predict_texts(["pain tobillo", "pain rodilla", "pain | xqzv score 3"]).ignored
    assert ignored == {1: [("text", "unknown_words: rodilla")]}


def test_predict_applies_a_vocabulary_to_an_export(tmp_path, config):
    predictor = open_predictor(ModelSource(write_export(tmp_path), vocabulary=config.vocabulary))
    rows = predictor.predict_batch(["pain tobillo", "pain rodilla"])
    assert [bool(row.get("ignored")) for row in rows] == [False, True]


@pytest.mark.parametrize("changed_part", [None, "release", "weights", "personal"])
def test_only_an_unchanged_export_follows_a_renumbered_promotion(
    tmp_path, monkeypatch, load_served_model, changed_part
):
    personal = registry.load_model(SPEC).create_trainer("clinic").export_personal()
    path = write_export(tmp_path, personal=personal, versions=dict.fromkeys(EXPERTS, 3), promotion=("v1", 5))
    manifest = create_manifest(
        dict.fromkeys(EXPERTS, ReleaseBlob(3 + (changed_part == "weights"), "0" * 64, "0" * 64, 1)),
        {name: tensor + (changed_part == "personal") for name, tensor in personal.items()},
    )
    (directory := tmp_path / RELEASE_DIRECTORY_NAME).mkdir()
    releases = ReleaseStore(directory, CacheDirectory(directory))
    releases.write_manifest(manifest, "v1")
    promotion = Promotion("v2" if changed_part == "release" else "v1", 9)
    releases.write_adoption(Adoption(promotion, manifest.compute_digest()))
    monkeypatch.setattr("peermoe.serving.offline.read_bounds", lambda _: VersionBounds(approved_version=9))
    if changed_part:
        with pytest.raises(InputError, match="approved version is 5, below 9"):
            load_served_model(path)
    else:
        assert load_served_model(path).promotion == ("v1", 9)


def test_clinic_vocabulary_extends_that_of_the_network_in_an_unfiltered_export(tmp_path, load_served_model):
    vocabulary = Vocabulary(is_closed=False, network=Vocabulary(additions=("desmayo",)))
    model = load_served_model(write_export(tmp_path, vocabulary))
    ignored = model.predict_texts(["pain tobillo", "pain rodilla", "pain desmayo"]).ignored
    assert ignored == {1: [("text", "unknown_words: rodilla")]}
