"""Assembles a clinic's own model from its state directory, without any process or network."""

import time
from collections.abc import Mapping
from functools import partial

from peermoe.blobs.codec import Buffer
from peermoe.clinic.model_storage import ModelStorage
from peermoe.clinic.personal_store import PERSONAL_DIRECTORY_NAME, read_stored_fit, read_stored_units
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
from peermoe.serving.version_bounds import read_bounds
from peermoe.serving.versions import find_initial_experts, stream_dense_model
from peermoe.serving.weights import WeightStore
from peermoe.storage.cache import CacheDirectory

# How long a running clinic may take to store the weights of a rollback.
_ROLLBACK_TIMEOUT_S, _POLL_INTERVAL_S = 10.0, 0.2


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
    bounds = read_bounds(config.state_directory)
    if channel != "latest":
        adoption = releases.read_adoption()
        if adoption and adoption.promotion.version >= (bounds.approved_version or 0):
            return _export_approved_model(storage, releases, adoption)
        if bounds.approved_version is not None:
            raise InputError(
                f"{path} lacks the release that is promoted for this clinic; start the clinic to fetch it, "
                "or export the unapproved model with --channel latest"
            )
    if channel == "approved":
        raise InputError(f"{path} has no approved model")
    return _export_latest_model(config, storage, _open_restored_weights(storage, bounds.min_versions))


def _open_restored_weights(storage: ModelStorage, min_versions: Mapping[int, int]) -> WeightStore:
    """Raises RefusalError if the disk has only versions that a rollback has withdrawn."""
    deadline = time.monotonic() + _ROLLBACK_TIMEOUT_S
    while True:
        store = storage.open_weights(_ReadOnlyDirectory)
        store.restore_versions()
        withdrawn = [e for e, served, _ in store.list_replicas() if served.version < min_versions.get(e, 0)]
        is_complete = len(store.list_replicas()) == len(store.get_stored_versions())
        is_expired = time.monotonic() >= deadline
        if not withdrawn and (is_complete or is_expired or not min_versions):
            return store
        if is_expired:
            raise RefusalError(
                "catching_up",
                f"a rollback has withdrawn the stored version of expert {format_expert(withdrawn[0])}, "
                "and the clinic has not stored the restored one yet",
            )
        time.sleep(_POLL_INTERVAL_S)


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


def _export_latest_model(config: ClinicConfig, storage: ModelStorage, store: WeightStore) -> FileContent:
    if not store.get_saved_versions():
        raise RefusalError(
            "catching_up",
            f"{config.state_directory} has no valid index of the served versions; run the clinic with this "
            "release and with free disk space until it has joined",
        )
    served = {}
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
    note_format = bind_columns(config.notes, spec.get_columns())
    notes = check_exports(config.data_directory, spec.labels, note_format).train
    directory = _ReadOnlyDirectory(config.state_directory / PERSONAL_DIRECTORY_NAME)
    network = load_genesis(config.genesis_file).network
    if config.train and not notes.texts and (fit := read_stored_fit(directory, network)):
        # The clinic last answered with this fit, which cannot be repeated.
        return fit[1]
    previous = read_stored_units(directory, network)
    name = HOST_ENVIRONMENT.network.load_identity(config.credentials).name
    inputs = tensors | {SHARED: {**tensors.get(FROZEN, {}), **tensors[SHARED]}}
    trainer = storage.definition.create_trainer(name)
    with redact_trainer_errors():
        return fit_personal_parts(
            trainer, notes.texts, notes.label_indices, inputs.__getitem__, config.train, previous=previous
        )
