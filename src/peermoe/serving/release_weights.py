"""Reads a release's weights from its blobs, in bounded memory."""

import functools
from collections.abc import Callable, Mapping
from functools import partial

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec
from peermoe.errors import RefusalError
from peermoe.ledger.records import format_expert
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import FROZEN, SHARED, Tensors
from peermoe.protocol.control import ReleaseBlob
from peermoe.serving.release_store import ReleaseStore
from peermoe.serving.versions import LazyTensors, ServedVersion


class ReleaseWeights:
    """Keeps the most recently used experts within `memory_bytes`. Any thread may call it."""

    def __init__(
        self,
        store: ReleaseStore,
        layout: ModelLayout,
        packages: PackageCodec,
        read_tensors: Callable[[int, Buffer], Tensors],
        blobs: Mapping[int, ReleaseBlob],
        memory_bytes: float,
    ) -> None:
        # Called from any thread when a blob is missing or damaged.
        self.on_damage: Callable[[], object] = lambda: None
        self._store = store
        self._layout = layout
        self._packages = packages
        self._read_package = read_tensors
        self._blobs = blobs
        cached_count = max(2, int(memory_bytes // layout.expert.file_size))
        self._fits_in_memory = cached_count >= len(blobs)
        self._load_expert = functools.lru_cache(cached_count)(self._read_tensors)

    def open_versions(self) -> dict[int, ServedVersion]:
        """Raises RefusalError, as do the versions' tensors."""
        versions = {
            expert: ServedVersion(
                expert,
                blob.version,
                blob.digest,
                partial(self._load_weights, expert),
                LazyTensors(self._layout.get_layout(expert).shapes, partial(self._load_expert, expert)),
            )
            for expert, blob in self._blobs.items()
        }
        frozen = self._read_tensors(FROZEN) if FROZEN in versions else {}
        versions[SHARED] = versions[SHARED]._replace(tensors={**frozen, **self._read_tensors(SHARED)})
        return versions

    def preload_experts(self) -> None:
        for expert in self._blobs.keys() - {FROZEN, SHARED} if self._fits_in_memory else ():
            self._load_expert(expert)

    def evict_experts(self) -> None:
        self._load_expert.cache_clear()

    def _read_blob(self, expert: int) -> bytes:
        if (content := self._store.read_blob(self._blobs[expert].blob_digest)) is None:
            self.on_damage()
            message = f"the release's copy of expert {format_expert(expert)} is missing or damaged"
            raise RefusalError("catching_up", message)
        return content

    def _load_weights(self, expert: int) -> Buffer:
        return self._packages.materialise_weights(expert, self._read_blob(expert))

    def _read_tensors(self, expert: int) -> Tensors:
        return self._read_package(expert, self._read_blob(expert))
