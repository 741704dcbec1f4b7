"""Every expert's package, and its weights on demand, in bounded memory.

A package that fits its expert's share of the memory stays there. A larger one, and the dense weights of a
large model, are cached. Whatever is read from a file or derived is checked against its digest.
"""

import contextlib
import itertools
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec, keeps_snapshot, read_generation, read_weights_digest
from peermoe.errors import RefusalError
from peermoe.ledger.records import NetworkCreated, format_expert
from peermoe.model.basis import VersionTensors
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Tensors
from peermoe.protocol.control import MAX_LEGACY_VERSION_COUNT, MAX_STEP_COUNT, Head
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.serving.factored import FactoredReader
from peermoe.serving.files import ExpertFiles, File, list_files
from peermoe.serving.loader import Package, PackageLoader
from peermoe.serving.memory import Entry
from peermoe.serving.updates import Update, get_package_id
from peermoe.serving.versions import LazyTensors, PackageId, ServedVersion, StoredVersion
from peermoe.storage.cache import CacheDirectory

# Shares of the memory limit: that which all dense experts of a small model fit in, and that of the packages.
_SMALL_MODEL_SHARE, _PACKAGE_SHARE = 0.1, 0.75
# Besides the served package, one is kept for each of this many lineages: the previous version of the clinic's
# own, and the heads that it has just left or scored.
_KEPT_LINEAGE_COUNT = 3
# A package is written after this many changes of its snapshot, which a restart or a rollback may repeat.
_WRITE_INTERVAL = 6
# The event loop installs a package up to this size, and its file is written after the round.
_MAX_DEFERRED_BYTES = 512 << 10


class _Replica(NamedTuple):
    package: Package
    served: ServedVersion


def has_small_experts(spec: ModelSpec, memory_bytes: float) -> bool:
    return spec.expert_count * ModelLayout(spec).expert.file_size <= _SMALL_MODEL_SHARE * memory_bytes


class WeightStore:
    """Any thread may call it. The `get_`, `list_`, `find_` and `is_` methods never wait."""

    def __init__(
        self,
        genesis: NetworkCreated,
        directory: CacheDirectory,
        memory_bytes: float,
        keeps_steps: bool,
        packages: PackageCodec,
        create_initial_weights: Callable[[int], Buffer | None],
        read_factored: FactoredReader | None = None,
    ) -> None:
        """With `keeps_steps`, recent steps of a large model stay on disk for peers."""
        self.layout, expert_count = ModelLayout(genesis.model), genesis.model.expert_count
        self.has_small_experts = has_small_experts(genesis.model, memory_bytes)
        # The experts whose served package has no files, oldest first. It stays in memory until it has.
        self.unsaved_experts: dict[int, None] = {}
        # Called from any thread, with the expert and the error.
        self.on_problem: Callable[[int, RefusalError], object] = lambda *_: None
        # Of the stored bundle and of the next one. Both keep their files, because a crash leaves either.
        self._saved_packages: dict[int, PackageId] = {}
        self._next_packages: dict[int, PackageId] = {}
        self._save_lock = threading.Lock()
        self._memory_bytes = memory_bytes
        self._max_resident_bytes = _PACKAGE_SHARE * memory_bytes / expert_count
        self._keeps_steps = keeps_steps
        files = list_files(directory)
        for expert, digest in genesis.initial_digests.items() if genesis.model.seeded else ():
            files.setdefault(expert, []).append(File("", 0, PackageId(digest, digest)))
        self._files = {e: ExpertFiles(directory, e, files.get(e, ())) for e in genesis.initial_digests}
        self._loader = PackageLoader(
            self.layout,
            self._files,
            packages,
            create_initial_weights,
            read_factored,
            self._count_cache_bytes,
            self._discard_package,
        )
        self.cache = self._loader.cache
        # Staggered, so that each round writes the same share of the packages.
        self._write_phases = {expert: itertools.count(expert + 1) for expert in self._files}
        self._replicas: dict[int, _Replica] = {}
        # expert -> lineage -> package
        self._kept: dict[int, dict[int, Package]] = {expert: {} for expert in self._files}
        self._pinned = {expert: weakref.WeakValueDictionary[int, Package]() for expert in self._files}

    def get_stored_versions(self) -> dict[int, int]:
        return {expert: files.get_version() for expert, files in self._files.items()}

    def list_legacy_versions(self, initial_digests: Mapping[int, str]) -> list[tuple[int, int, str]]:
        """Return `Hello.legacy_versions`. Initial weights are left out, because networks can share them."""
        versions = [
            (expert, number, digest)
            for expert, files in self._files.items()
            for number, digest in files.list_legacy_versions()
            if expert >= 0 and digest != initial_digests[expert]
        ]
        return sorted(versions, key=lambda version: -version[1])[:MAX_LEGACY_VERSION_COUNT]

    def get_served(self, expert: int) -> ServedVersion | None:
        replica = self._replicas.get(expert)
        return replica.served if replica else None

    def list_versions(self) -> dict[int, ServedVersion]:
        return {expert: replica.served for expert, replica in self._replicas.copy().items()}

    def list_packages(self, expert: int) -> list[PackageId]:
        """Return the packages that need no download, the cheapest first."""
        return [*(package.id for package in self._list_kept(expert)), *self._files[expert].packages[::-1]]

    def is_in_memory(self, update: Update) -> bool:
        """Whether `install_update` is quick and needs no file."""
        if not (replica := self._replicas.get(update.head.expert)):
            return False
        if self._is_small(update.head.expert):
            return update.base in (None, replica.package.id)
        is_package = update.base is None and bool(update.head.package_digest) and not update.is_prefetch
        return is_package and update.size <= min(_MAX_DEFERRED_BYTES, self._max_resident_bytes)

    def find_expert(self, digest: str) -> int | None:
        """Return an expert for which `read_blob` may find the package or step with `digest`."""
        for expert, (package, _) in self._replicas.copy().items():
            if digest == package.id.blob_digest or digest in self._files[expert].steps:
                return expert
        for expert, kept in () if self.has_small_experts else self._kept.items():
            if any(digest == package.id.blob_digest for package in kept.values()):
                return expert
        return None

    def find_resident_package(self, expert: int, digest: str) -> Buffer | None:
        entries = (package.entry for package in self._list_kept(expert) if package.id.blob_digest == digest)
        return next((entry.content for entry in entries if entry), None)

    def read_blob(self, expert: int, digest: str) -> Buffer | None:
        with contextlib.suppress(ValueError, RefusalError):
            if file := self._files[expert].steps.get(digest):
                return self._files[expert].read_file(file)
            for package in self._list_kept(expert):
                if package.id.blob_digest == digest:
                    return self._loader.load_package(package).content
        return None

    def install_update(self, update: Update, blobs: Sequence[Buffer]) -> ServedVersion:
        """Install the update's head, or only keep it if it is a prefetch. Raises RefusalError.

        `blobs` are the verified downloads of `update.list_blobs`.
        """
        head, expert = update.head, update.head.expert
        if self.is_in_memory(update):
            return self._set_package(update, self._derive_package(update, blobs), is_deferred=True)
        with self._loader.locks[expert]:
            package = self._derive_package(update, blobs)
            served = self._set_package(update, package, is_deferred=self._is_small(expert))
            if not self._is_small(expert):
                self._write_files(package, head.version, update, blobs)
            return served

    def save_expert(self, expert: int) -> None:
        """Write the files of one of `unsaved_experts`."""
        with self._loader.locks[expert]:
            is_unsaved = self.unsaved_experts.pop(expert, False) is None
            if (replica := self._replicas.get(expert)) and is_unsaved:
                self._write_files(replica.package, replica.served.version)

    def pin_versions(self, versions: Mapping[int, StoredVersion]) -> None:
        """Keep the files of an earlier process's bundle, until the next `save_versions`."""
        self._saved_packages = {expert: PackageId(*stored[2:]) for expert, stored in versions.items()}

    @contextlib.contextmanager
    def save_versions(self, versions: Mapping[int, ServedVersion]) -> Iterator[None]:
        """Write the packages, for a body that records `versions`. Raises OSError and RefusalError."""
        with self._save_lock:
            for expert, served in versions.items():
                with self._loader.locks[expert]:
                    self._next_packages[expert] = package_id = PackageId(served.digest, served.blob_digest)
                    if not self._files[expert].list_chain(package_id):
                        self._files[expert].write_package(served.version, package_id, served.load_package())
            yield
            self._saved_packages = dict(self._next_packages)

    def restore_versions(self, versions: Mapping[int, StoredVersion]) -> None:
        """Install those of `versions` that are intact, although no head has confirmed them."""
        for expert, (lineage, version, digest, blob_digest) in versions.items():
            head = Head(expert, lineage, version, digest, (), None, None, 0, package_digest=blob_digest)
            with contextlib.suppress(RefusalError):
                self.install_update(Update(head, get_package_id(head), (), 0), ())

    def evict_other_versions(self, versions: Mapping[int, ServedVersion]) -> None:
        """Keep in the cache only `versions` and the installed ones."""
        if not self.has_small_experts:
            packages = [Package(e, PackageId(item.digest, item.blob_digest)) for e, item in versions.items()]
            packages += [replica.package for replica in self._replicas.copy().values()]
            self.cache.retain_entries({(p.expert, key) for p in packages for key in (*p.id, p.factored_key)})

    def load_tensors(self, expert: int) -> None:
        """Prepare the served version for its next reader."""
        if replica := self._replicas.get(expert):
            with contextlib.suppress(RefusalError):
                self._loader.load_tensors(replica.package)

    def verify_expert(self, expert: int) -> None:
        """Report a damaged file that the served version depends on."""
        if replica := self._replicas.get(expert):
            self.read_blob(expert, replica.package.id.blob_digest)

    def delete_files(self, expert: int) -> None:
        """Call before the first head. A step must not be applied to a package of another model."""
        self._files[expert].delete_unused((), (), 0)

    def free_disk_space(self) -> bool:
        """Move one expert from the disk to memory. Return False if no expert has files."""
        experts = [expert for expert, files in self._files.items() if not files.is_empty]
        if not experts:
            return False
        # The files of a package that is in memory already serve only a restart.
        expert = min(experts, key=lambda e: any(package.entry is None for package in self._list_kept(e)[:1]))
        with self._loader.locks[expert]:
            if replica := self._replicas.get(expert):
                with contextlib.suppress(RefusalError):
                    replica.package.entry = self._loader.load_package(replica.package)
            self._kept[expert], self.unsaved_experts[expert] = {}, None
            self._files[expert].delete_unused((), (), 0)
        return True

    def _is_small(self, expert: int) -> bool:
        return expert == SHARED or (self.has_small_experts and expert != FROZEN)

    def _list_kept(self, expert: int) -> list[Package]:
        replica = self._replicas.get(expert)
        return [*([replica.package] if replica else ()), *self._kept[expert].values()]

    def _derive_package(self, update: Update, blobs: Sequence[Buffer]) -> Package:
        expert, expected = update.head.expert, get_package_id(update.head)
        if update.base is None:
            content = blobs[0]
        else:
            kept = (package for package in self._list_kept(expert) if package.id == update.base)
            base = next(kept, None) or Package(expert, update.base)
            is_served = expert in self._replicas and base in self._list_kept(expert)[:1]
            if not update.steps and (is_served or self._loader.is_initial(base)):
                return base
            if not (base.entry or is_served or self._files[expert].list_chain(base.id)):
                # Unused files were deleted after the update was planned. The caller plans it again.
                raise RefusalError(
                    "catching_up", f"the base package of expert {format_expert(expert)} is no longer stored"
                )
            content = self._loader.load_base(base, any(step.package_digest for step in update.steps[:1]))
        try:
            if update.steps:
                reach_crash_point("receiver.before_apply")
                content = self._loader.append_steps(
                    expert, content, list(map(get_package_id, update.steps)), blobs
                )
                reach_crash_point("receiver.after_apply")
            if (digest := read_weights_digest(content) or expected.blob_digest) != expected.digest:
                raise ValueError(f"its package has the weights {digest}, not {expected.digest}")
        except ValueError as error:
            subject = f"version {update.head.version} of expert {format_expert(expert)}"
            raise RefusalError("step_rejected", f"{subject} is rejected: {error}") from None
        return Package(expert, expected, Entry(content))

    def _set_package(self, update: Update, package: Package, is_deferred: bool) -> ServedVersion:
        head, expert, previous = update.head, package.expert, self._replicas.get(package.expert)
        if previous and previous.package.id == package.id:
            # Trainers use the identity of the tensors as a cache key.
            package, served = (
                previous.package,
                previous.served._replace(lineage=head.lineage, version=head.version),
            )
        else:
            load_package = partial(self._loader.load_compact_package, package)
            served = ServedVersion(
                head.lineage,
                head.version,
                head.digest,
                *self._open_package(package),
                head.blob_digest,
                load_package,
            )
        if update.is_prefetch:
            self._keep_package(head.lineage, package)
            return served
        self._replicas[expert] = _Replica(package, served)
        if previous and previous.package is not package:
            if self._is_small(expert) or self._files[expert].list_chain(previous.package.id):
                self._keep_package(previous.served.lineage, previous.package)
            self._release_memory(previous.package)
        if is_deferred and not self._loader.is_initial(package):
            self.unsaved_experts[expert] = None
        return served

    def _release_memory(self, package: Package) -> None:
        """A bundle may read a replaced package for long, so a large one must count towards the limit."""
        expert, entry = package.expert, package.entry
        if self._is_small(expert):
            self.cache.discard_entry((expert, package.id.blob_digest))
        elif entry and self._files[expert].list_chain(package.id):
            package.entry = None
            # The factored tensors are views of the entry, and were not charged for it.
            if factored := self.cache.find_entry((expert, package.factored_key)):
                self._loader.cache_entry(
                    expert, package.factored_key, replace(factored, content=entry.content)
                )
            else:
                self._loader.cache_entry(expert, package.id.blob_digest, entry)

    def _keep_package(self, lineage: int, package: Package) -> None:
        expert = package.expert
        others = [item for item in self._kept[expert].items() if item[0] != lineage]
        kept = package if self._is_small(expert) else Package(expert, package.id)
        self._kept[expert] = dict([(lineage, kept), *others][:_KEPT_LINEAGE_COUNT])

    def _write_files(
        self, package: Package, version: int, update: Update | None = None, blobs: Sequence[Buffer] = ()
    ) -> None:
        expert, files, entry = package.expert, self._files[package.expert], package.entry
        step_count = MAX_STEP_COUNT * self._keeps_steps
        if entry:
            is_resident = self._is_small(expert) or len(entry.content) <= self._max_resident_bytes
            try:
                # A step of a dense encoding costs a pass over the weights at every read of the files.
                has_cheap_steps = is_resident or package.id.digest != package.id.blob_digest
                if update and (parent := update.base) and (has_cheap_steps or self._keeps_steps):
                    for result, step in zip(map(get_package_id, update.steps), blobs, strict=True):
                        if not files.list_chain(result):
                            files.write_step(version, result, _skip_replaced_step(files, parent), step)
                        # No peer asks for steps that are larger than the package together.
                        parent, step_count = result, min(step_count, len(entry.content) // len(step))
                is_due = bool(blobs) and next(self._write_phases[expert]) % _WRITE_INTERVAL == 0
                max_chain_length = 1 if not has_cheap_steps else 2 if is_due else _WRITE_INTERVAL
                if not 0 < len(files.list_chain(package.id)) <= max_chain_length:
                    files.write_package(version, package.id, entry.content)
            except OSError as error:
                is_resident, self.unsaved_experts[expert] = True, None
                message = f"expert {format_expert(expert)} cannot be stored, and stays in memory"
                self.on_problem(expert, RefusalError("disk_full", f"{message}: {error.strerror}"))
            if is_resident:
                self.cache.discard_entry((expert, package.id.blob_digest))
            else:
                package.entry = None
                self._loader.cache_entry(expert, package.id.blob_digest, entry)
        kept = self._kept[expert].items()
        self._kept[expert] = {key: other for key, other in kept if other.entry or files.list_chain(other.id)}
        # `valuerefs` is atomic, and the event loop may be installing a package.
        pinned = [other.id for reference in self._pinned[expert].valuerefs() if (other := reference())]
        pinned += [saved[expert] for saved in (self._saved_packages, self._next_packages) if expert in saved]
        files.delete_unused([other.id for other in self._list_kept(expert)], pinned, step_count)

    def _open_package(self, package: Package) -> tuple[Callable[[], Buffer], Tensors]:
        layout = self.layout.get_layout(package.expert)
        if self._is_small(package.expert):
            package.entry = self._loader.load_package(package)
            # A clinic's notes and requests read only some of the experts before their next versions.
            load_weights = cache(partial(self._loader.materialise_weights, package))
            generation = read_generation(package.entry.content)
            load_tensors = cache(lambda: VersionTensors(layout.view_tensors(load_weights()), generation))
            is_lazy = package.expert != SHARED
            return load_weights, LazyTensors(layout.shapes, load_tensors) if is_lazy else load_tensors()
        self._pinned[package.expert][id(package)] = package
        tensors = LazyTensors(layout.shapes, partial(self._loader.load_tensors, package))
        return lambda: self._loader.load_weights(package).content, tensors

    def _count_cache_bytes(self) -> float:
        entries = [replica.package.entry for replica in list(self._replicas.values())]
        return self._memory_bytes - sum(entry.size for entry in entries if entry)

    def _discard_package(self, package: Package, error: RefusalError) -> None:
        expert, files = package.expert, self._files[package.expert]
        chain = files.list_chain(package.id)
        # Seeded initial weights are dropped only if they have failed by themselves.
        files.delete_files([file for file in chain if file.name] or chain)
        self._kept[expert] = {
            key: other for key, other in self._kept[expert].items() if other.id != package.id
        }
        if (replica := self._replicas.get(expert)) and replica.package.id == package.id:
            del self._replicas[expert]
        # The served package may have depended on the same files.
        self.unsaved_experts[expert] = None
        self.on_problem(expert, error)


def _skip_replaced_step(files: ExpertFiles, parent: PackageId) -> PackageId:
    """Return the package before `parent` if the next step replaces all that the step to `parent` changed."""
    chain = files.list_chain(parent)
    with contextlib.suppress(ValueError):
        if len(chain) > 1 and keeps_snapshot(files.read_file(chain[-1])):
            return chain[-2].package
    return parent
