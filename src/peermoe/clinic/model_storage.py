"""What a clinic needs to read its stored weights, none of which needs a network."""

import logging
from collections.abc import Callable, Mapping
from pathlib import Path

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import InitialTensors, PackageCodec
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import ClinicConfig
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.migrations.released_encoding.package import ReleasedEncoding
from peermoe.model.export import ModelFile
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import Tensors
from peermoe.model.registry import load_clinic_model
from peermoe.protocol.control import ReleaseBlob
from peermoe.serving.bundle import Bundle, find_initial_experts
from peermoe.serving.factored import create_factored_reader
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.release_store import ReleaseStore
from peermoe.serving.release_weights import ReleaseWeights
from peermoe.serving.versions import ServedVersion
from peermoe.serving.weights import WeightStore
from peermoe.storage.cache import CacheDirectory

logger = logging.getLogger(__name__)

_CHANNEL_MEMORY_SHARE = 0.25


class ModelStorage:
    def __init__(self, config: ClinicConfig, genesis: NetworkCreated) -> None:
        self.definition = load_clinic_model(genesis.model, config)
        self.layout = ModelLayout(genesis.model)
        self.packages = PackageCodec(
            UpdateCodec(genesis.model, genesis.encoding, ReleasedEncoding(genesis.model)),
            genesis.initial_digests if genesis.model.seeded else {},
            self._create_seeded_tensors,
        )
        self.initial_digests = genesis.initial_digests
        # For the cached experts of a release, and of the prediction process's channel `latest`.
        self.channel_bytes = _CHANNEL_MEMORY_SHARE * config.expert_memory_mb * 1e6
        self._read_factored = create_factored_reader(self.definition, self.packages)
        self._config = config
        self._genesis = genesis
        self._verified_experts: set[int] = set()

    def open_weights(self, open_cache: Callable[[Path], CacheDirectory]) -> WeightStore:
        config = self._config
        return WeightStore(
            self._genesis,
            open_cache(config.state_directory / "checkpoints"),
            config.expert_memory_mb * 1e6,
            bool(config.listen_address),
            self.packages,
            self.create_initial_weights,
            self._read_factored,
        )

    def open_release(self, store: ReleaseStore, blobs: Mapping[int, ReleaseBlob]) -> ReleaseWeights:
        return ReleaseWeights(store, self.layout, self.packages, self.read_tensors, blobs, self.channel_bytes)

    def create_bundle(self, clinic: str, versions: Mapping[int, ServedVersion], personal: Tensors) -> Bundle:
        """Return one with a new trainer, and without a promotion. Raises RefusalError."""
        with redact_trainer_errors():
            trainer = self.definition.create_trainer(clinic)
            if personal:
                trainer.import_personal(personal)
        return Bundle(versions, trainer, personal, find_initial_experts(versions, self.initial_digests))

    def read_tensors(self, expert: int, package: Buffer) -> Tensors:
        if self._read_factored and (tensors := self._read_factored(expert, package)):
            return tensors
        return self.layout.get_layout(expert).view_tensors(self.packages.materialise_weights(expert, package))

    def create_initial_weights(self, expert: int) -> memoryview | None:
        path = self._config.initial_model_file
        # The operator may delete the file once peers hold its weights.
        if path and path.exists():
            try:
                tensors: Tensors | None = ModelFile(path).read_network_weights(self.definition.spec, expert)
            except InputError as error:
                logger.error("%s; the initial weights must come from a peer", error)
                return None
        else:
            tensors = self.definition.create_initial_weights(expert)
        weights = self.layout.get_layout(expert).build_file(tensors) if tensors is not None else None
        is_expected = weights and compute_digest(weights) == self._genesis.initial_digests[expert]
        return weights if is_expected else None

    def _create_seeded_tensors(self, expert: int) -> InitialTensors | None:
        """Every merge and materialisation calls this, so each expert is hashed only once."""
        if expert in self._verified_experts:
            view_weights = getattr(self.definition, "view_initial_weights", None)
            return (view_weights or self.definition.create_initial_weights)(expert)
        if not (weights := self.create_initial_weights(expert)):
            return None
        self._verified_experts.add(expert)
        return self.layout.expert.view_tensors(weights)
