"""A release at one clinic: weights and personal parts that never change."""

import functools
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from peermoe.blobs.package import PackageCodec
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import Promotion
from peermoe.ledger.records import format_expert
from peermoe.model.columns import Note
from peermoe.model.layout import ModelLayout
from peermoe.model.prediction import Predictions, compute_predictions
from peermoe.model.protocol import FROZEN, SHARED, ExpertLoader, RoutedBatch, Tensors, Trainer
from peermoe.protocol.control import ReleaseBlob
from peermoe.serving.factored import FactoredReader
from peermoe.serving.release_store import ReleaseStore
from peermoe.serving.versions import find_initial_experts


class ReleaseWeights:
    """Keeps the most recently used experts within `memory_bytes`. Any thread may call it."""

    def __init__(
        self,
        store: ReleaseStore,
        layout: ModelLayout,
        packages: PackageCodec,
        read_factored: FactoredReader | None,
        blobs: Mapping[int, ReleaseBlob],
        memory_bytes: float,
        initial_digests: Mapping[int, str],
    ) -> None:
        self.initial_experts = find_initial_experts(
            {e: blob.digest for e, blob in blobs.items()}, initial_digests
        )
        self.versions = {expert: blob.version for expert, blob in blobs.items()}
        # Called from any thread when a blob is missing or damaged.
        self.on_damage: Callable[[], object] = lambda: None
        self._store = store
        self._layout = layout
        self._packages = packages
        self._read_factored = read_factored
        self._blobs = blobs
        self._shared: Tensors | None = None
        cached_count = max(2, int(memory_bytes // layout.expert.file_size))
        self.fits_in_memory = cached_count >= len(blobs)
        self._load_expert = functools.lru_cache(cached_count)(self._read_tensors)

    def load_tensors(self, expert: int) -> Tensors:
        """The shared parts include the frozen tensors. Raises RefusalError."""
        if expert != SHARED:
            return self._load_expert(int(expert))
        if self._shared is None:
            frozen = self._read_tensors(FROZEN) if FROZEN in self._blobs else {}
            self._shared = {**frozen, **self._read_tensors(SHARED)}
        return self._shared

    def preload_experts(self) -> None:
        for expert in self._blobs.keys() - {FROZEN} if self.fits_in_memory else [SHARED]:
            self.load_tensors(expert)

    def evict_experts(self) -> None:
        self._load_expert.cache_clear()

    def _read_tensors(self, expert: int) -> Tensors:
        """The only function that interprets a release's blobs."""
        if (content := self._store.read_blob(self._blobs[expert].blob_digest)) is None:
            self.on_damage()
            message = f"the release's copy of expert {format_expert(expert)} is missing or damaged"
            raise RefusalError("catching_up", message)
        if self._read_factored and (tensors := self._read_factored(expert, content)):
            return tensors
        return self._layout.get_layout(expert).view_tensors(
            self._packages.materialise_weights(expert, content)
        )


class _LazyExperts(Mapping[int, Tensors]):
    """Holds no weights, so a batch that reads every expert needs memory for only one at a time."""

    def __init__(self, experts: Collection[int], load_tensors: ExpertLoader) -> None:
        self._experts = experts
        self._load_tensors = load_tensors

    def __getitem__(self, expert: int) -> Tensors:
        return self._load_tensors(expert)

    def __iter__(self) -> Iterator[int]:
        return iter(self._experts)

    def __len__(self) -> int:
        return len(self._experts)


class ReleaseModel(NamedTuple):
    # It has the personal parts, and no notes.
    trainer: Trainer
    load_tensors: ExpertLoader
    # The numbers that the weights have in the channel `latest`.
    versions: Mapping[int, int]
    initial_experts: Collection[int]

    def predict_notes(self, texts: Sequence[Note]) -> tuple[RoutedBatch, Predictions]:
        shared = self.load_tensors(SHARED)
        batch = self.trainer.route_texts(texts, shared)
        experts = _LazyExperts(set[int]().union(*batch.experts), self.load_tensors)
        return batch, compute_predictions(self.trainer, texts, batch, shared, experts, self.initial_experts)


class ApprovedModel(NamedTuple):
    promotion: Promotion
    model: ReleaseModel

    def check_versions(self, min_versions: Mapping[int, int]) -> None:
        version, min_version = self.promotion.version, max(min_versions.values(), default=0)
        if version < min_version:
            message = f"the approved model is at version {version} here, below {min_version}"
            raise RefusalError("catching_up", message)
