"""What a clinic needs to read its stored weights, none of which needs a network."""

import contextlib
import copy
import functools
import logging
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path

import msgspec

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import InitialTensors, PackageCodec
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.local_spec import (
    bind_spec,
    create_current_spec,
    create_local_spec,
    create_release_spec,
    update_release_spec,
)
from peermoe.clinic.release_settings import list_declared_specs
from peermoe.config import ClinicConfig
from peermoe.data.bound_format import BoundFormat
from peermoe.data.schema import remove_other_columns
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.models import compute_model_id, find_model, get_founding_model, set_model
from peermoe.ledger.records import ModelDescription, NetworkCreated, format_expert
from peermoe.migrations.released_encoding.package import ReleasedEncoding
from peermoe.model.export import ModelFile
from peermoe.model.layout import ModelLayout
from peermoe.model.protection import restrict_spec
from peermoe.model.protocol import ModelSpec, Tensors
from peermoe.model.registry import BUILTIN_MODEL, load_local_model
from peermoe.protocol.control import ReleaseBlob
from peermoe.serving.bundle import Bundle, find_initial_experts
from peermoe.serving.factored import create_factored_reader
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.release_store import MANIFEST_FORMAT_VERSION, Manifest, ReleaseStore
from peermoe.serving.versions import LazyTensors, ServedVersion, add_frozen_tensors
from peermoe.serving.weights import WeightStore, has_small_experts
from peermoe.storage.cache import CacheDirectory

logger = logging.getLogger(__name__)

_CHANNEL_MEMORY_SHARE = 0.25
_MIN_FACTORED_COUNT = 5


def is_small_builtin_model(config: ClinicConfig, spec: ModelSpec) -> bool:
    return spec.name == BUILTIN_MODEL and has_small_experts(spec, config.expert_memory_mb * 1e6)


@contextlib.contextmanager
def _convert_load_errors() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise RefusalError("missing_code", f"the release's model cannot be loaded: {error}") from error


class ModelStorage:
    def __init__(
        self, config: ClinicConfig, genesis: NetworkCreated, local_spec: ModelSpec | None = None
    ) -> None:
        """`local_spec` is a release's. Raises InputError."""
        self._local_spec = local_spec or create_current_spec(config, genesis)
        self.definition = load_local_model(self._local_spec, config)
        # With the clinic's units and vocabulary, and a release's also with its FHIR sources.
        self.spec = self.definition.spec
        self.layout = ModelLayout(genesis.model)
        self.is_inline = is_small_builtin_model(config, genesis.model)
        self.packages = PackageCodec(
            UpdateCodec(genesis.model, genesis.encoding, ReleasedEncoding(genesis.model)),
            genesis.initial_digests if genesis.model.seeded else {},
            functools.cache(self._create_seeded_tensors) if self.is_inline else self._create_seeded_tensors,
        )
        self.initial_digests = genesis.initial_digests
        # For the cached experts of a release, and of the prediction process's channel `latest`.
        self.channel_bytes = _CHANNEL_MEMORY_SHARE * config.expert_memory_mb * 1e6
        self._read_factored = create_factored_reader(self.definition, self.packages)
        self._config = config
        self.genesis = genesis
        self._verified_experts: set[int] = set()
        self.model_id = compute_model_id(genesis)
        # For the served release and an evaluated one.
        self._open_other_model = functools.lru_cache(2)(self._load_other_model)

    @property
    def note_format(self) -> BoundFormat:
        return bind_spec(self._config, self.spec)

    def describe_release_model(self, model_id: str, *, is_legacy: bool = False) -> ModelDescription:
        """Return the model with this clinic's present settings, for a manifest. Raises RefusalError.

        A fit from before 0.5.0 `is_legacy`: it has the vocabulary and options that the coordinator gave.
        """
        if (model := find_model(self.genesis, model_id)) is None:
            raise RefusalError("catching_up", "this clinic does not know the release's model yet")
        founding = get_founding_model(self.genesis).spec
        with _convert_load_errors():
            spec = model.spec if is_legacy else restrict_spec(model.spec, founding)
            is_current = spec == restrict_spec(self.genesis.model, founding)
            spec = self._local_spec if is_current else create_local_spec(spec, self._config)
            spec = create_release_spec(
                spec, self._config, self.genesis.model, list_declared_specs(self._config)
            )
        return ModelDescription(spec, model.initial_digests)

    def open_model(self, model: ModelDescription) -> "ModelStorage":
        """Return the storage for a result of `describe_release_model`. Raises RefusalError."""
        notes = remove_other_columns(self._config.notes, model.spec.get_columns())
        spec = msgspec.structs.replace(
            model.spec.apply_local_units(notes.columns), fhir_sources=msgspec.UNSET
        )
        loaded = ModelDescription(spec, model.initial_digests)
        is_current = loaded == ModelDescription(self._local_spec, self.initial_digests)
        storage = copy.copy(self if is_current else self._open_other_model(msgspec.msgpack.encode(loaded)))
        storage.spec = msgspec.structs.replace(storage.spec, fhir_sources=model.spec.fhir_sources)
        return storage

    def complete_manifest(self, manifest: Manifest) -> Manifest:
        """Give it the last declared settings, and one of format 1 also its model. Raises RefusalError."""
        model = manifest.model or self.describe_release_model(manifest.model_id, is_legacy=True)
        # A fit that has never been served may be newer than the served releases' settings.
        declared = list_declared_specs(self._config) if manifest.is_approved or not manifest.model else ()
        with _convert_load_errors():
            spec = update_release_spec(model.spec, self._config, declared)
        model = msgspec.structs.replace(model, spec=spec)
        return msgspec.structs.replace(manifest, model=model, format_version=MANIFEST_FORMAT_VERSION)

    def open_manifest_model(self, manifest: Manifest) -> "ModelStorage":
        """Raises RefusalError."""
        model = self.complete_manifest(manifest).model
        assert model
        return self.open_model(model)

    def compute_max_blob_bytes(self) -> int:
        """A clinic also holds the releases of earlier models."""
        codecs = (UpdateCodec(item.spec, self.genesis.encoding) for item in self.genesis.earlier_models or ())
        specs = (self.genesis.model, *(item.spec for item in self.genesis.earlier_models or ()))
        return max(
            self.packages.codec.max_size,
            self.packages.max_size,
            *(PackageCodec(codec, {}, lambda _: None).max_size for codec in codecs),
            *(ModelLayout(spec).max_file_size + 4096 for spec in specs),
        )

    def open_weights(self, open_cache: Callable[[Path], CacheDirectory]) -> WeightStore:
        config = self._config
        return WeightStore(
            self.genesis,
            open_cache(config.state_directory / "checkpoints"),
            config.expert_memory_mb * 1e6,
            bool(config.listen_address),
            self.packages,
            self.create_initial_weights,
            self._read_factored,
        )

    def open_versions(
        self,
        store: ReleaseStore,
        blobs: Mapping[int, ReleaseBlob],
        on_damage: Callable[[], object] = lambda: None,
    ) -> dict[int, ServedVersion]:
        """Return a release's, which keep their most recently used tensors within `channel_bytes`.

        Raises RefusalError after a call of `on_damage`, as does a read of them on any thread.
        """

        def read_blob(expert: int) -> bytes:
            if (content := store.read_blob(blobs[expert].blob_digest)) is None:
                on_damage()
                message = f"the release's copy of expert {format_expert(expert)} is missing or damaged"
                raise RefusalError("catching_up", message)
            return content

        def load_weights(expert: int) -> Buffer:
            return self.packages.materialise_weights(expert, read_blob(expert))

        # A note can read three experts, and a factored one takes a small part of its file's size.
        min_count = _MIN_FACTORED_COUNT if self._read_factored else 2
        cached_count = max(min_count, int(self.channel_bytes // self.layout.expert.file_size))
        load_tensors = functools.lru_cache(cached_count)(lambda e: self.read_tensors(e, read_blob(e)))
        for expert in blobs if cached_count >= len(blobs) else ():
            # A damaged blob is read again by each request, until the clinic has repaired it.
            with contextlib.suppress(RefusalError):
                load_tensors(expert)
        versions = {
            expert: ServedVersion(
                expert,
                blob.version,
                blob.digest,
                partial(load_weights, expert),
                LazyTensors(self.layout.get_layout(expert).shapes, partial(load_tensors, expert)),
            )
            for expert, blob in blobs.items()
        }
        return add_frozen_tensors(versions)

    def open_release(
        self,
        clinic: str,
        store: ReleaseStore,
        manifest: Manifest,
        on_damage: Callable[[], object] = lambda: None,
    ) -> Bundle:
        """Raises RefusalError."""
        storage = self.open_manifest_model(manifest)
        versions = storage.open_versions(store, manifest.blobs, on_damage)
        return storage.create_bundle(clinic, versions, manifest.load_personal())

    def create_bundle(self, clinic: str, versions: Mapping[int, ServedVersion], personal: Tensors) -> Bundle:
        """Return one with a new trainer, and without a promotion. Raises RefusalError."""
        with redact_trainer_errors():
            trainer = self.definition.create_trainer(clinic)
            if personal:
                trainer.import_personal(personal)
        initial_experts = find_initial_experts(versions, self.initial_digests)
        return Bundle(self.spec, versions, trainer, personal, initial_experts, None, self.is_inline)

    def read_tensors(self, expert: int, package: Buffer) -> Tensors:
        if self._read_factored and (tensors := self._read_factored(expert, package)):
            return tensors
        return self.layout.get_layout(expert).view_tensors(self.packages.materialise_weights(expert, package))

    def create_initial_weights(self, expert: int) -> memoryview | None:
        path = self._config.initial_model_file
        # The operator may delete the file once peers hold its weights.
        if path and self.genesis.model.is_restored and path.exists():
            try:
                tensors: Tensors | None = ModelFile(path).read_network_weights(self.definition.spec, expert)
            except InputError as error:
                logger.error("%s; the initial weights must come from a peer", error)
                return None
        else:
            tensors = self.definition.create_initial_weights(expert)
        weights = self.layout.get_layout(expert).build_file(tensors) if tensors is not None else None
        is_expected = weights and compute_digest(weights) == self.genesis.initial_digests[expert]
        return weights if is_expected else None

    def _load_other_model(self, encoded: bytes) -> "ModelStorage":
        model = msgspec.msgpack.decode(encoded, type=ModelDescription)
        with _convert_load_errors():
            return ModelStorage(self._config, set_model(self.genesis, model), model.spec)

    def _create_seeded_tensors(self, expert: int) -> InitialTensors | None:
        """Every merge and materialisation calls this, so each expert is hashed only once.

        One expert suffices for a model with factored reads, since those are not hashed either.
        """
        if expert in self._verified_experts or (self._verified_experts and self._read_factored):
            view_weights = getattr(self.definition, "view_initial_weights", None)
            return (view_weights or self.definition.create_initial_weights)(expert)
        if not (weights := self.create_initial_weights(expert)):
            return None
        self._verified_experts.add(expert)
        return self.layout.expert.view_tensors(weights)
