"""Assembles a clinic's own model from its state directory, without any process or network."""

from functools import partial

from peermoe.blobs.codec import Buffer
from peermoe.clinic.model_storage import ModelStorage
from peermoe.config import ClinicConfig
from peermoe.data.exports import check_exports
from peermoe.data.schema import bind_columns
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.promotions import Adoption
from peermoe.ledger.records import format_expert, load_genesis
from peermoe.model.personalisation import fit_personal_parts
from peermoe.model.protocol import FROZEN, SHARED, Tensors
from peermoe.model.tensor_file import FileContent
from peermoe.protocol.answers import Channel
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, ReleaseStore
from peermoe.serving.versions import find_initial_experts, stream_dense_model
from peermoe.storage.cache import CacheDirectory


class _ReadOnlyDirectory(CacheDirectory):
    """The clinic may be running, and may be of an earlier release."""

    def write_file(self, name: str, content: bytes | memoryview) -> None:
        raise PermissionError(name)

    def delete_file(self, name: str) -> None:
        pass


def export_stored_model(config: ClinicConfig, channel: Channel | None) -> FileContent:
    """Raises InputError or RefusalError."""
    storage = ModelStorage(config, load_genesis(config.genesis_file))
    path = config.state_directory / RELEASE_DIRECTORY_NAME
    releases = ReleaseStore(path, _ReadOnlyDirectory(path))
    if channel != "latest" and (adoption := releases.read_adoption()):
        return _export_approved_model(storage, releases, adoption)
    if channel == "approved":
        raise InputError(f"{path} has no approved model")
    return _export_latest_model(config, storage)


def _export_approved_model(storage: ModelStorage, releases: ReleaseStore, adoption: Adoption) -> FileContent:
    name, version = adoption.promotion.release, adoption.promotion.version
    if (manifest := releases.find_manifest(digest=adoption.model_digest)) is None:
        raise RefusalError("corrupt_blob", f"the personal parts of release {name} are missing or damaged")

    def load_weights(expert: int) -> Buffer:
        if (blob := releases.read_blob(manifest.blobs[expert].blob_digest)) is None:
            raise _create_damage_error(expert)
        return storage.packages.materialise_weights(expert, blob)

    weights = {e: (blob.version, partial(load_weights, e)) for e, blob in manifest.blobs.items()}
    personal = manifest.load_personal()
    digests = {expert: blob.digest for expert, blob in manifest.blobs.items()}
    initial_experts = find_initial_experts(digests, storage.initial_digests)
    return stream_dense_model(
        storage.definition.spec, storage.layout, weights, personal, initial_experts, (name, version)
    )


def _export_latest_model(config: ClinicConfig, storage: ModelStorage) -> FileContent:
    store, served = storage.open_weights(_ReadOnlyDirectory), {}
    store.restore_versions()
    for expert in store.get_stored_versions():
        store.verify_expert(expert)
        if (version := store.get_served(expert)) is None:
            raise _create_damage_error(expert)
        served[expert] = version
    personal = _fit_personal_parts(config, storage, {expert: item.tensors for expert, item in served.items()})
    weights = {expert: (item.version, item.load_weights) for expert, item in served.items()}
    initial_experts = find_initial_experts(
        {e: item.digest for e, item in served.items()}, storage.initial_digests
    )
    return stream_dense_model(storage.definition.spec, storage.layout, weights, personal, initial_experts)


def _create_damage_error(expert: int) -> RefusalError:
    return RefusalError("corrupt_blob", f"expert {format_expert(expert)} is missing or damaged on the disk")


def _fit_personal_parts(config: ClinicConfig, storage: ModelStorage, tensors: dict[int, Tensors]) -> Tensors:
    if config.data_directory is None:
        return {}
    spec = storage.definition.spec
    note_format = bind_columns(config.notes, spec.columns or ())
    notes = check_exports(config.data_directory, spec.labels, note_format).train
    name = HOST_ENVIRONMENT.network.load_identity(config.credentials).name
    inputs = tensors | {SHARED: {**tensors.get(FROZEN, {}), **tensors[SHARED]}}
    trainer = storage.definition.create_trainer(name)
    with redact_trainer_errors():
        return fit_personal_parts(trainer, notes.texts, notes.label_indices, inputs.__getitem__, config.train)
