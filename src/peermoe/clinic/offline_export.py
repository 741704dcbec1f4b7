"""Assembles a clinic's own model from its state directory, without any process or network."""

import time
from typing import NamedTuple

import safetensors.numpy

from peermoe.clinic.local_spec import list_equivalent_model_ids
from peermoe.clinic.model_storage import ModelStorage
from peermoe.config import ClinicConfig
from peermoe.data.exports import check_exports
from peermoe.enrolment.stored_model import load_current_genesis
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.promotions import Adoption, Promotion
from peermoe.ledger.records import NetworkCreated, format_expert
from peermoe.migrations.served_bundle import convert_served_files
from peermoe.model.personalisation import fit_personal_parts
from peermoe.model.protocol import Tensors
from peermoe.model.tensor_file import FileContent
from peermoe.protocol.answers import Channel
from peermoe.serving.bundle import stream_dense_model
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, ReleaseStore
from peermoe.serving.stored_bundle import StoredBundle, read_stored_bundle
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, read_bounds
from peermoe.serving.versions import ServedVersion, add_frozen_tensors, list_digests
from peermoe.storage.cache import CacheDirectory

# How long a running clinic may take to store the weights of a rollback.
_ROLLBACK_TIMEOUT_S, _POLL_INTERVAL_S = 10.0, 0.2


class _ReadOnlyDirectory(CacheDirectory):
    """The clinic may be running, and may be of an earlier release."""

    def write_file(self, name: str, content: bytes | memoryview) -> None:
        raise PermissionError(name)

    def delete_file(self, name: str) -> None:
        pass


class StoredModel(NamedTuple):
    storage: ModelStorage
    versions: dict[int, ServedVersion]
    personal: Tensors
    promotion: Promotion | None = None


def export_stored_model(config: ClinicConfig, channel: Channel | None) -> FileContent:
    """Raises InputError or RefusalError."""
    storage = ModelStorage(config, load_current_genesis(config))
    model = open_stored_model(config, storage, channel, _ROLLBACK_TIMEOUT_S)
    return stream_dense_model(model.storage.spec, model.storage.initial_digests, *model[1:])


def open_stored_model(
    config: ClinicConfig, storage: ModelStorage, channel: Channel | None, timeout_s: float
) -> StoredModel:
    """Return the verified model that the channel stored last. Raises InputError or RefusalError."""
    path = config.state_directory / RELEASE_DIRECTORY_NAME
    releases = ReleaseStore(path, _ReadOnlyDirectory(path))
    bounds = read_bounds(config.state_directory)
    if channel != "latest":
        adoption = releases.read_adoption()
        if adoption and adoption.promotion.version >= (bounds.approved_version or 0):
            return _open_approved_model(storage, releases, adoption)
        if bounds.approved_version is not None:
            raise InputError(
                f"{path} lacks the release that is promoted for this clinic; start the clinic to fetch it, "
                "or export the unapproved model with --channel latest"
            )
    if channel == "approved":
        raise InputError(f"{path} has no approved model")
    return _open_latest_model(config, storage, timeout_s if bounds.max_versions else 0.0)


def _open_approved_model(storage: ModelStorage, releases: ReleaseStore, adoption: Adoption) -> StoredModel:
    if (manifest := releases.find_manifest(digest=adoption.model_digest)) is None:
        message = f"the personal parts of release {adoption.promotion.release} are missing or damaged"
        raise RefusalError("corrupt_blob", message)
    for expert, blob in manifest.blobs.items():
        if releases.read_blob(blob.blob_digest) is None:
            raise _create_damage_error(expert)
    storage = storage.open_manifest_model(manifest)
    versions = storage.open_versions(releases, manifest.blobs)
    return StoredModel(storage, versions, manifest.load_personal(), adoption.promotion)


def _open_latest_model(config: ClinicConfig, storage: ModelStorage, timeout_s: float) -> StoredModel:
    """A running clinic deletes its stored bundle in a rollback, and replaces it after each merge."""
    genesis, deadline = storage.genesis, time.monotonic() + timeout_s
    while not (stored := _read_bundle(config, genesis)):
        if time.monotonic() >= deadline:
            raise RefusalError(
                "catching_up",
                f"{config.state_directory} has no valid record of the served versions, or a rollback has "
                "withdrawn them; run the clinic with free disk space until it has caught up",
            )
        time.sleep(_POLL_INTERVAL_S)
    store = storage.open_weights(_ReadOnlyDirectory)
    store.restore_versions(stored.versions)
    for expert in genesis.initial_digests:
        store.verify_expert(expert)
        if store.get_served(expert) is None:
            if _read_bundle(config, genesis) != stored:
                return _open_latest_model(config, storage, timeout_s)
            raise _create_damage_error(expert)
    versions = add_frozen_tensors(store.list_versions())
    if stored.fitted_digests is not None and stored.fitted_digests.items() <= list_digests(versions).items():
        personal: Tensors = safetensors.numpy.load(stored.personal)
    else:
        personal = _fit_personal_parts(config, storage, {e: item.tensors for e, item in versions.items()})
    return StoredModel(storage, versions, personal)


def _read_bundle(config: ClinicConfig, genesis: NetworkCreated) -> StoredBundle | None:
    directory = CacheDirectory(config.state_directory / BOUNDS_DIRECTORY_NAME)
    stored = read_stored_bundle(
        directory, genesis.network, list_equivalent_model_ids(genesis)
    ) or convert_served_files(config.state_directory, genesis.network)
    return stored if stored and stored.versions else None


def _create_damage_error(expert: int) -> RefusalError:
    return RefusalError("corrupt_blob", f"expert {format_expert(expert)} is missing or damaged on the disk")


def _fit_personal_parts(config: ClinicConfig, storage: ModelStorage, tensors: dict[int, Tensors]) -> Tensors:
    """Releases up to 0.2.1 stored the weights and the fit separately."""
    if config.data_directory is None:
        return {}
    notes = check_exports(config.data_directory, storage.spec.labels, storage.note_format).train
    name = HOST_ENVIRONMENT.network.load_identity(config.credentials).name
    trainer = storage.definition.create_trainer(name)
    with redact_trainer_errors():
        return fit_personal_parts(
            trainer, notes.texts, notes.label_indices, tensors.__getitem__, config.train
        )
