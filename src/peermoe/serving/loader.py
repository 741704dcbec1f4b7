"""Reads packages from their files, and weights from packages, verified and through the cache."""

import contextlib
import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec, read_generation
from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.ledger.records import format_expert
from peermoe.model.basis import VersionTensors
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import Tensors
from peermoe.serving.factored import FactoredReader
from peermoe.serving.files import ExpertFiles
from peermoe.serving.memory import Entry, MemoryCache
from peermoe.serving.versions import PackageId


@dataclass(eq=False)
class Package:
    """Its files stay while anything refers to it."""

    expert: int
    id: PackageId
    # Set if it stays in memory.
    entry: Entry | None = None
    # False once it is known to have no factored form.
    is_factored: bool = True
    # Set once a read has failed. A download of the same content creates another object.
    damage: RefusalError | None = None

    @property
    def factored_key(self) -> str:
        return f"{self.id.blob_digest}.factored"


class PackageLoader:
    """Any thread may call it. The `load_` methods raise RefusalError after a call of `on_damage`."""

    def __init__(
        self,
        layout: ModelLayout,
        files: Mapping[int, ExpertFiles],
        packages: PackageCodec,
        create_initial_weights: Callable[[int], Buffer | None],
        read_factored: FactoredReader | None,
        count_cache_bytes: Callable[[], float],
        on_damage: Callable[[Package, RefusalError], None],
    ) -> None:
        self.cache = MemoryCache()
        # Each guards one expert's files.
        self.locks = {expert: threading.RLock() for expert in files}
        # A write holds its expert's lock in `locks`, and may hang, so readers have their own.
        self._read_locks = {expert: threading.RLock() for expert in files}
        self._layout = layout
        self._files = files
        self._packages = packages
        self._create_initial_weights = create_initial_weights
        self._read_factored = read_factored
        self._count_cache_bytes = count_cache_bytes
        self._on_damage = on_damage

    def append_steps(
        self, expert: int, content: Buffer, results: Sequence[PackageId], steps: Sequence[Buffer]
    ) -> Buffer:
        """Raises ValueError unless the steps derive the last of `results`."""
        for result, step in zip(results, steps, strict=True):
            content = self._packages.append_step(expert, content, step, result.digest)
        if steps and (digest := compute_digest(content)) != results[-1].blob_digest:
            raise ValueError(f"its steps gave {digest}, not {results[-1].blob_digest}")
        return content

    def cache_entry(self, expert: int, digest: str, entry: Entry) -> None:
        self.cache.add_entry((expert, digest), entry, self._count_cache_bytes())

    def is_initial(self, package: Package) -> bool:
        return [file.name for file in self._files[package.expert].list_chain(package.id)] == [""]

    def load_tensors(self, package: Package) -> Tensors:
        if self._read_factored and package.is_factored:
            if (entry := self.cache.find_entry((package.expert, package.factored_key))) and entry.tensors:
                return entry.tensors
            content = self.load_base(package, accepts_package=package.expert >= 0)
            if tensors := self._read_factored(package.expert, content):
                copied_bytes = sum(getattr(tensor, "nbytes", 0) for tensor in tensors.values())
                entry = Entry(b"" if package.entry else content, tensors, copied_bytes)
                self.cache_entry(package.expert, package.factored_key, entry)
                return tensors
            package.is_factored = False
        entry = self.load_weights(package)
        if not entry.tensors:
            tensors = self._layout.get_layout(package.expert).view_tensors(entry.content)
            entry.tensors = VersionTensors(tensors, read_generation(self.load_package(package).content))
        return entry.tensors

    def load_weights(self, package: Package) -> Entry:
        if package.id.digest == package.id.blob_digest:
            return self.load_package(package)
        if entry := self.cache.find_entry((package.expert, package.id.digest)):
            return entry
        # Outside the read lock, because a damaged package takes the lock of the files.
        content = self.load_package(package).content
        return self._load_entry(
            package, package.id.digest, lambda: self._packages.materialise_weights(package.expert, content)
        )

    def materialise_weights(self, package: Package) -> Buffer:
        """Like `load_weights`, for a caller that keeps the result outside the cache."""
        content = self.load_package(package).content
        try:
            return self._packages.materialise_weights(package.expert, content)
        except ValueError as cause:
            raise self._report_damage(package, cause) from None

    def load_compact_package(self, package: Package) -> Buffer:
        return self.load_base(package, accepts_package=bool(self._read_factored) and package.expert >= 0)

    def load_base(self, package: Package, accepts_package: bool) -> Buffer:
        """With `accepts_package`, seeded initial weights are not generated."""
        if accepts_package and self.is_initial(package):
            return self._packages.create_initial_package(package.expert)
        return self.load_package(package).content

    def load_package(self, package: Package) -> Entry:
        def read_chain() -> Buffer:
            expert, files = package.expert, self._files[package.expert]
            if not (chain := files.list_chain(package.id)):
                raise ValueError("its files are gone")
            first, *steps = chain
            results = [file.package for file in steps]
            if first.name:
                content: Buffer | None = files.read_file(first)
            elif steps:
                content = self.load_base(
                    Package(expert, first.package), results[0].digest != results[0].blob_digest
                )
            else:
                content = self._create_initial_weights(expert)
            if content is None:
                raise ValueError("its initial weights have another digest")
            return self.append_steps(expert, content, results, list(map(files.read_file, steps)))

        return package.entry or self._load_entry(package, package.id.blob_digest, read_chain)

    def _load_entry(self, package: Package, digest: str, compute_content: Callable[[], Buffer]) -> Entry:
        expert = package.expert
        if entry := self.cache.find_entry((expert, digest)):
            return entry
        if package.damage:
            raise RefusalError("catching_up", f"{package.damage}; it is being downloaded again")
        with self._read_locks[expert]:
            entry = self.cache.find_entry((expert, digest))
            # A concurrent write may replace the files that the first attempt has listed.
            with contextlib.suppress(ValueError):
                entry = entry or Entry(compute_content())
            try:
                entry = entry or Entry(compute_content())
            except ValueError as error:
                cause = error
            else:
                self.cache_entry(expert, digest, entry)
                return entry
        raise self._report_damage(package, cause)

    def _report_damage(self, package: Package, cause: ValueError) -> RefusalError:
        subject = f"expert {format_expert(package.expert)}"
        with self.locks[package.expert]:
            package.damage = RefusalError("corrupt_blob", f"{subject} cannot be read: {cause}")
            self._on_damage(package, package.damage)
        return RefusalError("catching_up", f"{package.damage}; it is being downloaded again")
