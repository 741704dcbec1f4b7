"""The served bundles in shared memory: the clinic publishes them, and its prediction process reads them.

A slot is pending while the clinic switches the bundle that it mirrors. So the two processes switch at one
instant, and neither ever answers with a version that the other has left or not reached.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from enum import IntEnum
from functools import partial
from typing import TypeVar

from peermoe.clinic.model_storage import ModelStorage
from peermoe.clinic.node import ClinicNode
from peermoe.config import ClinicConfig
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import Promotion
from peermoe.model.personalisation import create_predictor
from peermoe.model.protocol import FROZEN, SHARED, Tensors
from peermoe.protocol.answers import Channel
from peermoe.runtime.shared_slots import SharedSlots, SlotReader, create_slots
from peermoe.serving.bundle import Bundle
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, Manifest, ReleaseStore
from peermoe.serving.versions import ServedVersion, Snapshot
from peermoe.storage.cache import CacheDirectory

T = TypeVar("T")

# Beyond the largest package, for the personal parts and the settings.
_EXTRA_SLOT_BYTES = 4 << 20
# The frozen and the shared parts, and the experts of one note.
_MIN_CACHED_COUNT = 5

# A bundle's lineages, numbers and digests, its personal parts and its initial experts.
_BundleValue = tuple[dict[int, tuple[int, int, str]], Tensors, set[int]]


class Slot(IntEnum):
    """One slot for each expert follows these, with the digest of its weights and its package."""

    SETTINGS = 0
    # The only one that the prediction process writes: its counts of notes and of bytes.
    COUNTS = 1
    # A `_BundleValue`, or None while the channel has no bundle.
    LATEST = 2
    # False without an approved model, else its promotion and its manifest.
    APPROVED = 3
    # The ledger's revocations of the clinic's API tokens.
    API_TOKENS = 4


def _get_expert_slot(expert: int) -> int:
    return len(Slot) + expert - FROZEN


class ModelPublisher:
    """Mirrors the node's channels from its creation. Raises OSError."""

    def __init__(self, node: ClinicNode, on_switch: Callable[[], None]) -> None:
        context = node.context
        slot_bytes = max(context.packages.max_size, context.layout.max_file_size) + _EXTRA_SLOT_BYTES
        self.slots = create_slots(_get_expert_slot(node.spec.expert_count), slot_bytes)
        self._node, self._on_switch = node, on_switch
        self._worker = context.environment.create_worker("mirror")
        self._staged_digests: dict[int, str] = {}
        node.latest.mirror = self
        node.approved.guard_switch = lambda *approval: self.slots.replace_value(Slot.APPROVED, approval)
        context.link.on_api_tokens = self._publish_api_tokens
        approved = node.approved.served
        self.slots.write_value(Slot.LATEST, _describe_bundle(node.latest.bundle))
        self.slots.write_value(
            Slot.APPROVED, approved is not None and (approved.promotion, node.approved.served_manifest)
        )
        self._publish_api_tokens()

    async def stage_bundle(self, bundle: Bundle) -> None:
        """Write its packages. Until the switch, the clinic answers what needs a replaced, uncached one."""
        await self._worker.run_function(self._write_packages, bundle.versions)

    @contextlib.contextmanager
    def guard_switch(self, bundle: Bundle | None) -> Iterator[None]:
        with self.slots.replace_value(Slot.LATEST, _describe_bundle(bundle)):
            yield
        self._on_switch()

    def _write_packages(self, versions: Mapping[int, ServedVersion]) -> None:
        for expert, served in versions.items():
            if self._staged_digests.get(expert) != served.digest:
                with contextlib.suppress(RefusalError):
                    self.slots.write_value(
                        _get_expert_slot(expert), (served.digest, bytes(served.load_package()))
                    )
                    self._staged_digests[expert] = served.digest

    def _publish_api_tokens(self) -> None:
        self.slots.write_value(Slot.API_TOKENS, self._node.context.link.api_tokens)


def _describe_bundle(bundle: Bundle | None) -> _BundleValue | None:
    if bundle is None:
        return None
    version_ids = {expert: served[:3] for expert, served in bundle.versions.items()}
    return version_ids, dict(bundle.personal), set(bundle.initial_experts)


def _require_value(value: T | None) -> T:
    if value is None:
        raise RefusalError("catching_up", "the prediction process lacks a part of the model")
    return value


class MirroredModel:
    """Raises RefusalError `catching_up` wherever only the clinic can answer, wait or explain a refusal."""

    def __init__(self, slots: SharedSlots, storage: ModelStorage, config: ClinicConfig, name: str) -> None:
        self._create_trainer = partial(storage.definition.create_trainer, name)
        self._trainer = self._create_trainer()
        self._slots = slots
        self._storage = storage
        self._name = name
        self._release_path = config.state_directory / RELEASE_DIRECTORY_NAME
        cached_count = _MIN_CACHED_COUNT + int(storage.channel_bytes // storage.layout.expert.file_size)
        # expert -> digest -> tensors, of one version each
        self._get_cached_tensors = functools.lru_cache(cached_count)(lambda _: dict[str, Tensors]())
        self._latest = SlotReader(slots, Slot.LATEST, self._import_personal)
        loader = ThreadPoolExecutor(1, "releases")
        self._approved: SlotReader[Future[Bundle] | bool] = SlotReader(
            slots, Slot.APPROVED, lambda approval: approval and loader.submit(self._open_release, *approval)
        )

    async def select_bundle(self, channel: Channel | None, min_versions: Mapping[int, int]) -> Bundle:
        loading = False if channel == "latest" else self._approved.read_value()
        if loading is not False or channel == "approved":
            return _require_value(
                loading.result() if isinstance(loading, Future) and loading.done() else None
            )
        version_ids, personal, initial_experts = _require_value(self._latest.read_value())
        if any(version_ids[expert][1] < version for expert, version in min_versions.items()):
            raise RefusalError("catching_up", "the served bundle is below `min_versions`")

        def load_version(expert: int) -> ServedVersion:
            return ServedVersion(*version_ids[expert], bytes, self._load_tensors(expert, version_ids))

        spec, is_inline = self._storage.genesis.model, self._storage.is_inline
        return Bundle(spec, Snapshot(load_version), self._trainer, personal, initial_experts, None, is_inline)

    async def prepare_bundle(self) -> None:
        """Load what every note reads of a new default bundle, for which its first request would wait."""
        if self._approved.read_value() is False:
            # A request reports the error.
            with contextlib.suppress(RefusalError), redact_trainer_errors():
                bundle = await self.select_bundle("latest", {})
                bundle.predict_notes([""])

    def _import_personal(self, value: _BundleValue) -> _BundleValue:
        with redact_trainer_errors():
            self._trainer = create_predictor(self._trainer, self._create_trainer, value[1])
        return value

    def _load_tensors(self, expert: int, version_ids: Mapping[int, tuple[int, int, str]]) -> Tensors:
        cache, digest, storage = self._get_cached_tensors(expert), version_ids[expert][2], self._storage
        if (tensors := cache.get(digest)) is None:
            staged_digest, package = _require_value(self._slots.read_value(_get_expert_slot(expert))[1])
            tensors = storage.read_tensors(
                expert, _require_value(package if staged_digest == digest else None)
            )
            if expert == SHARED and FROZEN in version_ids:
                tensors = {**self._load_tensors(FROZEN, version_ids), **tensors}
            cache.clear()
            cache[digest] = tensors
        return tensors

    def _open_release(self, promotion: Promotion, manifest: Manifest) -> Bundle:
        store = ReleaseStore(self._release_path, CacheDirectory(self._release_path))
        return self._storage.open_release(self._name, store, manifest)._replace(promotion=promotion)
