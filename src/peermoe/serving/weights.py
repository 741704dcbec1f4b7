"""Every expert's weights, in bounded memory.

A small expert is always in memory. A large one is a mapped checkpoint plus step files, which are applied
when something reads it. Only the large experts that a round waits for are kept in memory.
"""

import threading
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.ledger.records import NetworkCreated, format_expert
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import FROZEN, SHARED
from peermoe.protocol.control import Step
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.serving.files import StepFile, list_expert_files
from peermoe.serving.versions import UNCONFIRMED, ServedVersion, VersionId
from peermoe.storage.cache import CacheDirectory

# Experts are small if all of them fit in this share of the memory limit.
_SMALL_MODEL_SHARE = 0.1
# An expert that training reads is compacted once 4 to 7 steps are pending. The spread staggers the writes.
_MIN_READ_LAG = 4


class _Replica(NamedTuple):
    # The newest weights that have been verified. None stands for the seeded initial ones.
    base: ServedVersion | None
    pending: tuple[StepFile, ...]
    # The result of applying `pending` to `base`.
    version_id: VersionId


class WeightStore:
    """Any thread may call it. Unless `is_in_memory`, a call for an expert may wait for the disk."""

    def __init__(
        self,
        genesis: NetworkCreated,
        directory: CacheDirectory,
        memory_bytes: float,
        keeps_steps: bool,
        create_initial_weights: Callable[[int], Buffer | None],
        apply_steps: Callable[[Buffer, Sequence[Buffer]], memoryview],
    ) -> None:
        """With `keeps_steps`, recent steps of large experts stay on disk for peers."""
        self.layout = ModelLayout(genesis.model)
        self.has_small_experts = (
            genesis.model.expert_count * self.layout.expert.file_size <= _SMALL_MODEL_SHARE * memory_bytes
        )
        # The large experts that may stay in memory.
        self.hot_experts: Collection[int] = ()
        # Those that the trainer reads, without applying their pending steps.
        self.read_experts: Collection[int] = ()
        # Called from any thread, with the expert and the error.
        self.on_problem: Callable[[int, RefusalError], object] = lambda *_: None
        self._genesis = genesis
        self._max_resident_count = int(memory_bytes // self.layout.expert.file_size)
        self._keeps_steps = keeps_steps
        self._create_initial_weights = create_initial_weights
        self._apply_steps = apply_steps
        self._files = list_expert_files(directory, genesis.initial_digests)
        self._locks = {expert: threading.Lock() for expert in self._files}
        self._replicas: dict[int, _Replica] = {}
        # The large experts whose base is in memory.
        self._resident: set[int] = set()
        # For a resident expert, the same version as a checkpoint and step files, if the disk has them all.
        self._stored: dict[int, _Replica] = {}
        # The newest version that has been verified, and so may have been served.
        self._verified_numbers = dict.fromkeys(self._files, UNCONFIRMED)
        # The experts that are newer than their checkpoint, in the order in which they became so.
        self._dirty: dict[int, None] = {}

    def get_stored_versions(self) -> dict[int, int]:
        return {expert: files.get_version() for expert, files in self._files.items()}

    def get_version_id(self, expert: int) -> VersionId | None:
        replica = self._replicas.get(expert)
        return replica.version_id if replica else None

    def is_in_memory(self, expert: int) -> bool:
        replica = self._replicas.get(expert)
        return bool(replica and replica.base and self._is_small(expert))

    def find_expert(self, digest: str) -> int | None:
        """Return an expert for which `read_blob` may find the version or step with `digest`."""
        for expert, (base, _, version_id) in list(self._replicas.items()):
            if digest in (version_id.digest, base and base.digest) or self._files[expert].find_step(digest):
                return expert
        return None

    def read_blob(self, expert: int, digest: str) -> Buffer | None:
        if step_file := self._files[expert].find_step(digest):
            return self._files[expert].read_step(step_file)
        served = self.get_verified_version(expert)
        if served is None or served.digest != digest:
            served = self.load_version(expert)
        return served.weights if served and served.digest == digest else None

    def get_verified_version(self, expert: int) -> ServedVersion | None:
        """Return the newest weights that need no step applied. It never waits."""
        replica = self._replicas.get(expert)
        return replica.base if replica else None

    def load_version(self, expert: int) -> ServedVersion | None:
        """Return the newest version, or the one before steps that prove wrong."""
        if (replica := self._replicas.get(expert)) and replica.base and not replica.pending:
            return replica.base
        with self._locks[expert]:
            self._materialise_pending(expert)
            return self.get_verified_version(expert)

    def restore_expert(self, expert: int) -> None:
        """Verify and adopt the files of an earlier process."""
        files, base = self._files[expert], None
        version_id = VersionId(expert, 0, self._genesis.initial_digests[expert])
        with self._locks[expert]:
            if checkpoint := files.restore_checkpoint(self.layout.get_layout(expert).file_size):
                version_id = VersionId(expert, UNCONFIRMED, checkpoint[0])
                base = self._create_version(expert, version_id, checkpoint[1])
            elif not self._genesis.model.seeded:
                files.delete_steps()
                return
            if pending := tuple(files.restore_steps(version_id.digest)):
                version_id, self._dirty[expert] = VersionId(expert, UNCONFIRMED, pending[-1].digest), None
            self._replicas[expert] = _Replica(base, pending, version_id)
            if pending and self._is_small(expert):
                self._materialise_pending(expert)

    def install_weights(self, expert: int, version_id: VersionId, weights: Buffer) -> None:
        """`weights` have the digest of `version_id`."""
        if self.is_in_memory(expert):
            self._set_base(expert, version_id, weights)
            return
        with self._locks[expert]:
            self._files[expert].delete_steps()
            self._stored.pop(expert, None)
            self._set_base(expert, version_id, weights)

    def install_steps(
        self,
        expert: int,
        version_id: VersionId,
        steps: Sequence[Step],
        blobs: Sequence[Buffer],
        is_urgent: bool,
    ) -> None:
        """Advance to `version_id`, by no step if only its number is new. Raises RefusalError.

        Unless `is_urgent`, a large expert's steps are only stored.
        """
        if self.is_in_memory(expert):
            self._advance_replica(expert, version_id, steps, blobs, True)
            return
        with self._locks[expert]:
            self._advance_replica(expert, version_id, steps, blobs, is_urgent)

    def evict_experts(self) -> None:
        """Free the memory of experts that are no longer hot, without a write if few steps lead to them."""
        for expert in self.list_evictions():
            with self._locks[expert]:
                stored = self._stored.get(expert)
                if stored and stored.base and not self._is_lagging(expert, stored):
                    self._replicas[expert] = self._stored.pop(expert)
                    self._resident.discard(expert)
                    continue
            self.compact_expert(expert)

    def list_evictions(self) -> list[int]:
        return sorted(self._resident.difference(self.hot_experts))

    def choose_compaction(self, is_due: bool, is_suspended: bool = False) -> int | None:
        """Return an expert that exceeds a limit, or if `is_due` the one with the oldest checkpoint.

        If `is_suspended`, only the limit on disk space counts.
        """
        dirty = list(self._dirty)
        for expert in () if self.has_small_experts else dirty:
            replica = self._replicas.get(expert)
            is_lagging = replica and expert in self.read_experts and self._is_lagging(expert, replica)
            if (is_lagging and not is_suspended) or 2 * self._files[
                expert
            ].uncompacted_bytes > self.layout.expert.file_size:
                return expert
        return dirty[0] if is_due and dirty and not is_suspended else None

    def compact_expert(self, expert: int) -> bool:
        """Verify the newest version and make it the checkpoint. Return False if it cannot be written."""
        with self._locks[expert]:
            self._materialise_pending(expert)
            if expert not in self._dirty:
                return True
            del self._dirty[expert]
            if (base := self.get_verified_version(expert)) is None:
                return True
            version_id = VersionId(base.lineage, base.version, base.digest)
            mapped = self._write_checkpoint(expert, version_id, base.weights)
            if mapped and not self._is_small(expert):
                self._replicas[expert] = _Replica(
                    self._create_version(expert, version_id, mapped), (), version_id
                )
                self._resident.discard(expert)
                self._stored.pop(expert, None)
            return mapped is not None

    def _is_small(self, expert: int) -> bool:
        return expert == SHARED or (self.has_small_experts and expert != FROZEN)

    @staticmethod
    def _is_lagging(expert: int, replica: _Replica) -> bool:
        return len(replica.pending) >= _MIN_READ_LAG + expert % _MIN_READ_LAG

    def _extend_stored(
        self, expert: int, version_id: VersionId, written: Sequence[StepFile]
    ) -> _Replica | None:
        """Return the expert at `version_id` as the disk has it, after `written` have been added."""
        stored = self._stored.get(expert) if expert in self._resident else self._replicas[expert]
        return _Replica(stored.base, (*stored.pending, *written), version_id) if stored else None

    def _advance_replica(
        self,
        expert: int,
        version_id: VersionId,
        steps: Sequence[Step],
        blobs: Sequence[Buffer],
        is_urgent: bool,
    ) -> None:
        replica = self._replicas.get(expert)
        if replica is None or replica.version_id.digest != (
            steps[0].parent_digest if steps else version_id.digest
        ):
            raise RefusalError("catching_up", f"expert {format_expert(expert)} changed during the download")
        base, pending, _ = replica
        if not steps:
            if base and not pending:
                base = base._replace(lineage=version_id.lineage, version=version_id.version)
                self._verified_numbers[expert] = version_id.version
            self._replicas[expert] = _Replica(base, pending, version_id)
            self._stored.pop(expert, None)
            return
        stored = None
        if not self._is_small(expert):
            try:
                written = self._files[expert].write_steps(version_id.version, steps, blobs)
            except OSError as error:
                self._report_disk_error(expert, error)
            else:
                self._dirty[expert] = None
                stored = self._extend_stored(expert, version_id, written)
                if not is_urgent:
                    self._replicas[expert] = _Replica(base, (*pending, *written), version_id)
                    self._set_stored(expert, stored)
                    return
        self._materialise_version(expert, version_id, blobs)
        self._set_stored(expert, stored)

    def _set_stored(self, expert: int, stored: _Replica | None) -> None:
        if stored and expert in self._resident:
            self._stored[expert] = stored
        else:
            self._stored.pop(expert, None)

    def _materialise_pending(self, expert: int) -> None:
        replica = self._replicas.get(expert)
        if replica and (replica.pending or replica.base is None):
            stored = self._extend_stored(expert, replica.version_id, ())
            try:
                self._materialise_version(expert, replica.version_id, ())
            except RefusalError as error:
                self.on_problem(expert, error)
            else:
                self._set_stored(expert, stored)

    def _materialise_version(self, expert: int, version_id: VersionId, new_blobs: Sequence[Buffer]) -> None:
        """Apply the pending steps and `new_blobs`. Raises RefusalError, after dropping the pending steps."""
        (base, pending, _), files = self._replicas[expert], self._files[expert]
        weights = base.weights if base else self._create_initial_weights(expert)
        blobs = [*map(files.read_step, pending), *new_blobs]
        digest = None
        if weights is not None and None not in blobs:
            if blobs:
                reach_crash_point("receiver.before_apply")
            try:
                weights = self._apply_steps(weights, list(filter(None, blobs))) if blobs else weights
                digest = compute_digest(weights)
            except ValueError:
                pass
        if weights is None or digest != version_id.digest:
            if not self._is_small(expert):
                files.delete_steps()
            self._stored.pop(expert, None)
            if base:
                if base.version < self._verified_numbers[expert]:
                    base = base._replace(version=UNCONFIRMED)
                self._replicas[expert] = _Replica(
                    base, (), VersionId(base.lineage, base.version, base.digest)
                )
            else:
                del self._replicas[expert]
            raise RefusalError(
                "step_rejected",
                f"the steps to version {version_id.version} of expert {format_expert(expert)} "
                f"gave {digest or 'no weights'}, not {version_id.digest}",
            )
        if blobs:
            reach_crash_point("receiver.after_apply")
        self._set_base(expert, version_id, weights)

    def _set_base(self, expert: int, version_id: VersionId, weights: Buffer) -> None:
        is_small, self._verified_numbers[expert] = self._is_small(expert), version_id.version
        is_kept = is_small or (
            expert in self.hot_experts
            and (expert in self._resident or len(self._resident) < self._max_resident_count)
        )
        if mapped := None if is_kept else self._write_checkpoint(expert, version_id, weights):
            weights = mapped
            self._resident.discard(expert)
            self._dirty.pop(expert, None)
        elif not is_small:
            self._resident.add(expert)
        self._replicas[expert] = _Replica(self._create_version(expert, version_id, weights), (), version_id)
        # Small seeded weights are cheaper to create again than to store.
        if not mapped and not (is_small and version_id.version == 0 and self._genesis.model.seeded):
            self._dirty[expert] = None

    def _write_checkpoint(self, expert: int, version_id: VersionId, weights: Buffer) -> memoryview | None:
        files = self._files[expert]
        version = files.get_version() if version_id.version == UNCONFIRMED else version_id.version
        try:
            return files.write_checkpoint(version, version_id.digest, weights, self._keeps_steps)
        except OSError as error:
            self._dirty[expert] = None
            self._report_disk_error(expert, error)
            return None

    def _report_disk_error(self, expert: int, error: OSError) -> None:
        message = f"expert {format_expert(expert)} cannot be stored, and stays in memory: {error.strerror}"
        self.on_problem(expert, RefusalError("disk_full", message))

    def _create_version(self, expert: int, version_id: VersionId, weights: Buffer) -> ServedVersion:
        return ServedVersion(*version_id, weights, self.layout.get_layout(expert).view_tensors(weights))
