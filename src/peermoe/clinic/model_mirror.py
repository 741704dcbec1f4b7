"""The served model in shared memory: the clinic publishes it, and its prediction process reads it.

A slot is pending while the clinic switches the value that it mirrors. So the two processes switch at one
instant, and neither ever answers with a version that the other has left or not reached.
"""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from enum import IntEnum
from functools import partial
from typing import TypeVar

from peermoe.blobs.codec import Buffer
from peermoe.clinic.model_storage import ModelStorage
from peermoe.clinic.node import ClinicNode
from peermoe.clinic.serving_fit import FittedTrainer
from peermoe.config import ClinicConfig
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import Promotion
from peermoe.model.personalisation import copy_personal_parts, copy_trainer
from peermoe.model.protocol import FROZEN, SHARED, Tensors
from peermoe.protocol.answers import Channel
from peermoe.runtime.shared_slots import PackedValue, SharedSlots, SlotReader, create_slots, pack_value
from peermoe.serving.factored import create_factored_reader
from peermoe.serving.prediction import FittedModel, Snapshot, redact_trainer_errors
from peermoe.serving.release_model import ApprovedModel, ReleaseModel, ReleaseWeights
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, Manifest, ReleaseStore
from peermoe.serving.versions import ServedVersion, VersionId
from peermoe.storage.cache import CacheDirectory

T = TypeVar("T")

# Beyond the largest package, for the personal parts and the settings.
_EXTRA_SLOT_BYTES = 4 << 20
# The prediction process's cached experts of each channel, as a share of `expert_memory_mb`.
_MEMORY_SHARE = 0.25
# The frozen and the shared parts, and the experts of one note.
_MIN_CACHED_COUNT = 5


class Slot(IntEnum):
    SETTINGS = 0
    # The only one that the prediction process writes: its counts of notes and of bytes.
    COUNTS = 1
    # The digest of the shared parts that they require, if any, and the personal parts.
    PERSONAL = 2
    # False without an approved model, else its promotion and its manifest.
    APPROVED = 3
    # The clinic's rollback count, or None while it carries out a rollback or lacks its personal parts.
    ROLLBACKS = 4
    # The ledger's revocations of the clinic's API tokens.
    TOKEN_CUTOFFS = 5
    # The digests of the served weights and their personal parts, or None until those are fitted. False if the
    # trainer cannot be copied, in which case PERSONAL applies.
    SERVING_FIT = 6


def _get_expert_slot(expert: int) -> int:
    return len(Slot) + expert - FROZEN


class ModelPublisher:
    def __init__(self, node: ClinicNode) -> None:
        self._node = node
        self._slots: SharedSlots | None = None
        self._lock = threading.Lock()
        self._last_switches: dict[int, object] = {}
        # Those in SERVING_FIT.
        self._fitted_digests: Mapping[int, str] = {}
        node.weights.guard_switch = self._guard_version_switch
        node.approved.guard_switch = lambda: self._guard_switch(Slot.APPROVED, self._pack_approval)
        node.training.on_job_done = self._publish_personal
        node.training.serving_fit.on_change = self._publish_serving_fit
        node.model.on_rollback_change = self._publish_rollbacks
        node.context.link.on_token_cutoffs = self._publish_token_cutoffs

    async def publish_model(self) -> SharedSlots:
        """Start to mirror the model, once the clinic has caught up. Raises OSError."""
        context = self._node.context
        slot_bytes = max(context.packages.max_size, context.layout.max_file_size) + _EXTRA_SLOT_BYTES
        with self._lock:
            self._slots = slots = create_slots(_get_expert_slot(self._node.spec.expert_count), slot_bytes)
            slots.write_packed(Slot.APPROVED, self._pack_approval())
        self._publish_rollbacks()
        self._publish_token_cutoffs()
        self._publish_serving_fit()
        context.tasks.start_task(self._run_empty_job())
        await context.worker.run_function(self._publish_experts, slots)
        return slots

    async def _run_empty_job(self) -> None:
        with contextlib.suppress(RefusalError):
            await self._node.training.run_trainer(lambda: None)

    @contextlib.contextmanager
    def _guard_version_switch(
        self, expert: int, served: ServedVersion, load_package: Callable[[], Buffer]
    ) -> Iterator[None]:
        pack_version = functools.cache(partial(_pack_version, served, load_package))
        if self._slots:
            # Hashing releases the GIL, and readers of a pending slot would wait until this thread regains it.
            pack_version()
        with self._guard_switch(_get_expert_slot(expert), pack_version):
            if self._slots and self._fitted_digests and self._fitted_digests.get(expert) != served.digest:
                self._fitted_digests = {}
                self._slots.write_value(Slot.SERVING_FIT, None)
            yield

    @contextlib.contextmanager
    def _guard_switch(self, index: int, pack_slot: Callable[[], PackedValue]) -> Iterator[None]:
        with self._lock:
            self._last_switches[index] = switch = object()
            if slots := self._slots:
                slots.mark_pending(index)
            yield
        if slots:
            packed = pack_slot()
            with self._lock:
                if self._last_switches[index] is switch:
                    slots.write_packed(index, packed)

    def _publish_experts(self, slots: SharedSlots) -> None:
        weights = self._node.weights
        for expert, served, load_package in weights.list_replicas():
            packed = _pack_version(served, load_package)
            with self._lock:
                if weights.get_served(expert) is served:
                    slots.write_packed(_get_expert_slot(expert), packed)

    def _publish_rollbacks(self) -> None:
        model = self._node.model
        if self._slots:
            is_pending = model.is_rolling_back or self._node.training.is_unfitted
            self._slots.write_value(Slot.ROLLBACKS, None if is_pending else model.get_rollback_count())

    def _publish_token_cutoffs(self) -> None:
        if self._slots:
            self._slots.write_value(Slot.TOKEN_CUTOFFS, self._node.context.link.token_cutoffs_ms)

    def _pack_approval(self) -> PackedValue:
        channel = self._node.approved
        return pack_value(channel.served is not None and (channel.served.promotion, channel.served_manifest))

    def _publish_serving_fit(self) -> None:
        with self._lock:
            if not self._slots:
                return
            fit, weights = self._node.training.serving_fit.current, self._node.weights
            if fit and all(fit.digests.get(e) == served.digest for e, served, _ in weights.list_replicas()):
                self._fitted_digests = fit.digests
                self._slots.write_value(Slot.SERVING_FIT, (fit.digests, fit.trainer.export_personal()))
            else:
                self._fitted_digests = {}
                self._slots.write_value(Slot.SERVING_FIT, None if fit else False)

    def _publish_personal(self) -> None:
        """On the trainer's thread."""
        if not self._slots or self._node.training.serving_fit.current:
            return
        node, value, shared_digest = self._node, None, None
        # After a failure the clinic predicts itself, and reports whatever fails there.
        with contextlib.suppress(Exception):
            if len(node.spec.columns or ()) > 1:
                # Routing derives the units of the clinic's columns from its notes and the shared parts.
                shared = node.model.load_version(SHARED)
                node.training.trainer.route_texts([""], shared.tensors)
                shared_digest = shared.digest
            value = shared_digest, copy_personal_parts(node.training.trainer)
        self._slots.write_value(Slot.PERSONAL, value)


def _pack_version(served: ServedVersion, load_package: Callable[[], Buffer]) -> PackedValue:
    with contextlib.suppress(RefusalError):
        return pack_value((VersionId(*served[:3]), bytes(load_package())))
    return pack_value(None)


def _require_value(value: T | None) -> T:
    if value is None:
        raise RefusalError("catching_up", "the prediction process lacks a part of the model")
    return value


class MirroredModel:
    """Raises RefusalError `catching_up` wherever only the clinic can answer, wait or explain a refusal."""

    def __init__(self, slots: SharedSlots, storage: ModelStorage, config: ClinicConfig, name: str) -> None:
        self._create_trainer = partial(storage.definition.create_trainer, name)
        self.trainer = self._create_trainer()
        self._slots = slots
        self._storage = storage
        self._release_path = config.state_directory / RELEASE_DIRECTORY_NAME
        self._memory_bytes = _MEMORY_SHARE * config.expert_memory_mb * 1e6
        self._read_factored = create_factored_reader(storage.definition, storage.packages)
        cached_count = _MIN_CACHED_COUNT + int(self._memory_bytes // storage.layout.expert.file_size)
        self._get_reader = functools.lru_cache(cached_count)(self._create_reader)
        self._personal = SlotReader(slots, Slot.PERSONAL, self._import_personal)
        self._serving_fit: SlotReader[FittedTrainer | bool] = SlotReader(
            slots, Slot.SERVING_FIT, lambda value: value and self._import_fit(*value)
        )
        self._rollbacks = SlotReader(slots, Slot.ROLLBACKS, int)
        self._personal_lock = threading.Lock()
        # Versions never decrease, so these satisfy `min_versions` without a read of their experts.
        self._seen_versions: dict[int, int] = {}
        loader = ThreadPoolExecutor(1, "releases")
        self._approved: SlotReader[Future[ApprovedModel] | bool] = SlotReader(
            slots, Slot.APPROVED, lambda approval: approval and loader.submit(self._open_release, *approval)
        )

    async def select_model(self, channel: Channel | None) -> ApprovedModel | None:
        if channel == "latest" or ((loading := self._approved.read_value()) is False and channel is None):
            return None
        return _require_value(loading.result() if isinstance(loading, Future) and loading.done() else None)

    def get_rollback_count(self) -> int:
        """Return -1 during a rollback."""
        return -1 if (count := self._rollbacks.read_value()) is None else count

    async def check_versions(self, min_versions: Mapping[int, int]) -> None:
        _require_value(self._rollbacks.read_value())
        for expert, min_version in min_versions.items():
            if self._seen_versions.get(expert, -1) < min_version > self._read_version(expert).version:
                raise RefusalError("catching_up", f"expert {expert} is below version {min_version}")

    async def select_fitted_model(self) -> FittedModel | None:
        if isinstance(fit := self._serving_fit.read_value(), bool):
            return None
        trainer, digests = _require_value(fit)

        def load_fitted_version(expert: int) -> ServedVersion:
            served = self._read_version(expert)
            return _require_value(served if served.digest == digests.get(expert) else None)

        return FittedModel(trainer, Snapshot(load_fitted_version))

    def load_version(self, expert: int) -> ServedVersion:
        served = self._read_version(expert)
        if expert == SHARED:
            with self._personal_lock:
                if _require_value(self._personal.read_value()) not in ("", served.digest):
                    raise RefusalError("catching_up", "the personal parts belong to other shared parts")
        return served

    def _read_version(self, expert: int) -> ServedVersion:
        served = _require_value(self._get_reader(expert).read_value())
        self._seen_versions[expert] = served.version
        return served

    def _import_fit(self, digests: dict[int, str], personal: Tensors) -> FittedTrainer:
        trainer = _require_value(copy_trainer(self.trainer))
        with redact_trainer_errors():
            trainer.import_personal(personal)
        return FittedTrainer(trainer, digests)

    def _import_personal(self, value: tuple[str | None, Tensors]) -> str:
        shared_digest, personal = value
        with redact_trainer_errors():
            if personal:
                self.trainer.import_personal(personal)
        return shared_digest or ""

    def _create_reader(self, expert: int) -> SlotReader[ServedVersion]:
        def open_package(value: tuple[VersionId, bytes]) -> ServedVersion:
            (version_id, package), storage = value, self._storage
            load_weights = partial(storage.packages.materialise_weights, expert, package)
            tensors = self._read_factored(expert, package) if self._read_factored else None
            tensors = tensors or storage.layout.get_layout(expert).view_tensors(load_weights())
            if expert == SHARED and storage.definition.spec.frozen_shapes:
                tensors = {**self.load_version(FROZEN).tensors, **tensors}
            return ServedVersion(*version_id, load_weights, tensors)

        return SlotReader(self._slots, _get_expert_slot(expert), open_package)

    def _open_release(self, promotion: Promotion, manifest: Manifest) -> ApprovedModel:
        store, storage = ReleaseStore(self._release_path, CacheDirectory(self._release_path)), self._storage
        weights = ReleaseWeights(
            store,
            storage.layout,
            storage.packages,
            self._read_factored,
            manifest.blobs,
            self._memory_bytes,
            storage.initial_digests,
        )
        # A damaged blob is read again by each request, until the clinic has repaired it.
        with contextlib.suppress(RefusalError):
            weights.preload_experts()
        with redact_trainer_errors():
            trainer = self._create_trainer()
            if personal := manifest.load_personal():
                trainer.import_personal(personal)
        return ApprovedModel(
            promotion, ReleaseModel(trainer, weights.load_tensors, weights.versions, weights.initial_experts)
        )
