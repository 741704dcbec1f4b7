"""A clinic's copies of the releases that it serves or has evaluated.

v1.DIGEST.blob         an expert's weights as their holders store them, which can be fetched again
v1.KEY.ID.N.manifest   copy N of a `Manifest` and its digest, fsynced; ID is the digest of the release's name
v1.KEY.NAME.pin        keeps the manifests of KEY while the release NAME exists; only its name is read
v1.adoption.json       what the clinic last served, for `export --offline`
"""

import contextlib
import os
from collections.abc import Collection, Mapping
from pathlib import Path

import msgspec
import safetensors.numpy

from peermoe.blobs.codec import Buffer
from peermoe.blobs.store import compute_digest
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.promotions import Adoption
from peermoe.model.layout import Layout
from peermoe.model.protocol import Tensors
from peermoe.protocol.control import ReleaseBlob
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

RELEASE_DIRECTORY_NAME = "releases"
_ADOPTION_NAME = "v1.adoption.json"
_DIGEST_LENGTH = 64
# No peer has the personal parts, so one damaged file must not destroy them.
_MANIFEST_COPY_COUNT = 2
# The personal parts of this many releases are kept without a pin, in case their weights are released again.
_MAX_UNUSED_RELEASE_COUNT = 16


class Manifest(msgspec.Struct, frozen=True):
    """Everything that determines a release's answers at one clinic."""

    blobs: dict[int, ReleaseBlob]
    # A safetensors file.
    personal: bytes
    # False if `personal` was fitted without notes. It does not enter the digest.
    has_notes: bool = True

    def compute_digest(self) -> str:
        return compute_digest(compute_release_key(self.blobs).encode() + self.personal)

    def load_personal(self) -> Tensors:
        return safetensors.numpy.load(self.personal)


class _AdoptionFile(msgspec.Struct):
    adoption: Adoption


def create_manifest(blobs: dict[int, ReleaseBlob], personal: Tensors, has_notes: bool = True) -> Manifest:
    layout = Layout({name: tensor.shape for name, tensor in personal.items()})
    return Manifest(blobs, bytes(layout.build_file(personal)), has_notes)


def compute_release_key(blobs: Mapping[int, ReleaseBlob]) -> str:
    """A release is identified by its weights, because its name can be deleted and used again."""
    return compute_digest(" ".join(blobs[expert].digest for expert in sorted(blobs)).encode())


def compute_manifest_key(release: str, blobs: Mapping[int, ReleaseBlob]) -> str:
    """Releases with equal weights may be fitted on different notes, so each name has its own manifest."""
    return f"{compute_release_key(blobs)}.{compute_digest(release.encode())}"


class ReleaseStore:
    """Every read is verified. The caller serialises writes, which raise RefusalError."""

    def __init__(self, path: Path, directory: CacheDirectory) -> None:
        self._path = path
        self._directory = directory
        self.blob_digests = {
            name.removeprefix("v1.").removesuffix(".blob") for name in self._list_names("v1.", ".blob")
        }

    def has_parent_directory(self) -> bool:
        return self._path.parent.is_dir()

    def read_blob(self, digest: str) -> bytes | None:
        content = self._read_file(f"v1.{digest}.blob")
        return content if compute_digest(content) == digest else None

    def write_blob(self, digest: str, content: Buffer) -> None:
        try:
            self._directory.write_file(f"v1.{digest}.blob", content)
        except OSError as error:
            raise RefusalError("disk_full", f"a release cannot be stored: {error.strerror}") from error
        self.blob_digests.add(digest)

    def delete_other_blobs(self, kept_digests: Collection[str]) -> None:
        for digest in self.blob_digests.difference(kept_digests):
            self.blob_digests.remove(digest)
            self._directory.delete_file(f"v1.{digest}.blob")

    def pin_release(
        self, name: str, blobs: Mapping[int, ReleaseBlob], release_names: Collection[str]
    ) -> None:
        """Keep the personal parts of `name`, and no longer those of releases outside `release_names`."""
        self._replace_file(pin := f"v1.{compute_release_key(blobs)}.{name}.pin", name.encode())
        for other in self._list_names("v1.", ".pin"):
            other_name = other.removesuffix(".pin").split(".", 2)[-1]
            if other != pin and (other_name == name or other_name not in release_names):
                self._directory.delete_file(other)

    def delete_old_manifests(self, kept_keys: Collection[str]) -> None:
        kept_keys = {*kept_keys, *(name.split(".")[1] for name in self._list_names("v1.", ".pin"))}
        names = self._list_names("v1.", ".manifest")
        paths = [self._path / name for name in names if name.split(".")[1] not in kept_keys]
        with contextlib.suppress(OSError):
            for path in sorted(paths, key=os.path.getmtime)[
                : -_MAX_UNUSED_RELEASE_COUNT * _MANIFEST_COPY_COUNT
            ]:
                self._directory.delete_file(path.name)

    def find_manifest(self, *, key: str = "", digest: str | None = None) -> Manifest | None:
        """Return an intact manifest with `key` from `compute_manifest_key`, or with the model `digest`."""
        for name in self._list_names(f"v1.{key}", ".manifest"):
            content = self._read_file(name)
            if content[:_DIGEST_LENGTH] == compute_digest(content[_DIGEST_LENGTH:]).encode():
                manifest = msgspec.msgpack.decode(content[_DIGEST_LENGTH:], type=Manifest)
                if digest in (None, manifest.compute_digest()):
                    return manifest
        return None

    def write_manifest(self, manifest: Manifest, release: str) -> None:
        key, content = compute_manifest_key(release, manifest.blobs), msgspec.msgpack.encode(manifest)
        # A manifest without notes stays adopted while a fit with notes is evaluated, which sorts first.
        prefix = "" if manifest.has_notes else "unfitted-"
        for index in range(_MANIFEST_COPY_COUNT):
            self._replace_file(
                f"v1.{key}.{prefix}{index}.manifest", compute_digest(content).encode() + content
            )

    def read_adoption(self) -> Adoption | None:
        """Raises InputError if the file is damaged."""
        if not (path := self._path / _ADOPTION_NAME).exists():
            return None
        return read_json_file(path, _AdoptionFile, "the clinic rewrites it when it joins").adoption

    def write_adoption(self, adoption: Adoption) -> None:
        self._replace_file(_ADOPTION_NAME, encode_json_file(_AdoptionFile(adoption)))

    def _list_names(self, prefix: str, suffix: str) -> list[str]:
        names = sorted(self._directory.list_names())
        return [name for name in names if name.startswith(prefix) and name.endswith(suffix)]

    def _read_file(self, name: str) -> bytes:
        with contextlib.suppress(OSError):
            return self._directory.read_file(name)
        return b""

    def _replace_file(self, name: str, content: bytes) -> None:
        try:
            if self._read_file(name) != content:
                replace_file(self._path / name, content)
        except InputError as error:
            raise RefusalError("disk_full", str(error)) from error
