"""A clinic's copies of the releases that it serves or has evaluated.

v1.DIGEST.blob         an expert's weights as their holders store them, which can be fetched again
v1.KEY.ID.T.N.manifest copy N of a `Manifest` and its digest, fsynced; ID is the digest of the release's name,
                       and T its creation time in microseconds, if that is known
v1.KEY.NAME.pin        keeps the manifests of KEY while the release NAME exists; only its name is read
v1.adoption.json       what the clinic last served, for `export --offline`
"""

import contextlib
import os
import re
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

import msgspec
import safetensors.numpy

from peermoe.blobs.codec import Buffer
from peermoe.blobs.store import compute_digest
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.models import FOUNDING_MODEL_ID
from peermoe.ledger.promotions import Adoption
from peermoe.ledger.records import ModelDescription
from peermoe.model.personalisation import encode_personal_parts
from peermoe.model.protocol import Tensors
from peermoe.protocol.control import ReleaseBlob
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

RELEASE_DIRECTORY_NAME = "releases"
MANIFEST_FORMAT_VERSION = 2
_ADOPTION_NAME = "v1.adoption.json"
_UNDATED_NAME_PATTERN = re.compile(r"v1\.\w+\.\w+\.(unfitted-)?\d\.manifest")
_DIGEST_LENGTH = 64
# No peer has the personal parts, so one damaged file must not destroy them.
_MANIFEST_COPY_COUNT = 2
# The personal parts of this many releases are kept without a pin, in case their weights are released again.
_MAX_UNUSED_RELEASE_COUNT = 16
# `Manifest.created_at` of a release that was deleted before its creation time was known.
_DELETED_RELEASE_TIME = -1.0


class Manifest(msgspec.Struct, frozen=True):
    """Everything that determines a release's answers at one clinic."""

    blobs: dict[int, ReleaseBlob]
    # A safetensors file.
    personal: bytes
    # False if `personal` was fitted without notes. It does not enter the digest.
    has_notes: bool = True
    # The release's, which does not enter the digest either. None if a clinic or coordinator ran 0.2.0.
    created_at: float | None = None
    model_id: str = FOUNDING_MODEL_ID
    # Format 1 lacks these. `model` has the clinic's units, FHIR sources and vocabulary.
    model: ModelDescription | None = None
    # So that a clinic which has lost both its disk and one of those settings cannot repeat the digest.
    settings_digest: str = ""
    # Whether the clinic has served it. A return to the release is not compared, and so must serve this fit.
    is_approved: bool = False
    format_version: int = 1

    def matches_creation_time(self, created_at: float | None) -> bool:
        if created_at is None:
            return self.created_at != _DELETED_RELEASE_TIME
        return self.created_at in (None, created_at)

    def assign_creation_time(self, created_at: float | None) -> "Manifest":
        """Keep a known time. `created_at` is None if no release has this manifest's name."""
        if self.created_at is not None:
            return self
        return msgspec.structs.replace(
            self, created_at=_DELETED_RELEASE_TIME if created_at is None else created_at
        )

    def compute_digest(self) -> str:
        key = compute_release_key(self.blobs) + self.model_id + self.settings_digest
        return compute_digest(key.encode() + self.personal)

    def load_personal(self) -> Tensors:
        return safetensors.numpy.load(self.personal)


class _AdoptionFile(msgspec.Struct):
    adoption: Adoption


def create_manifest(
    blobs: dict[int, ReleaseBlob],
    personal: Tensors,
    has_notes: bool = True,
    model_id: str = FOUNDING_MODEL_ID,
) -> Manifest:
    return Manifest(blobs, encode_personal_parts(personal), has_notes, model_id=model_id)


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
        self.has_undated_manifests = bool(self._list_undated_names())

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
            other_name = _parse_pin_name(other)
            if other != pin and (other_name == name or other_name not in release_names):
                self._directory.delete_file(other)

    def list_pinned_releases(self) -> list[str]:
        return list(map(_parse_pin_name, self._list_names("v1.", ".pin")))

    def assign_creation_times(self, creation_times: Mapping[str, float]) -> None:
        """Bind each manifest without `created_at` to the release that has its name now, or to none."""
        times_by_id = {compute_digest(name.encode()): value for name, value in creation_times.items()}
        undated_names = self._list_undated_names()
        for name, manifest in self._read_manifests(undated_names):
            _, release_key, release_id, *_ = name.split(".")
            dated = manifest.assign_creation_time(times_by_id.get(release_id))
            dated_names = _list_manifest_names(dated, f"{release_key}.{release_id}")
            # A file from an old backup must not replace a later fit.
            if not any(self._read_manifests(dated_names)):
                self._write_copies(dated, dated_names)
        for name in undated_names:
            self._directory.delete_file(name)
        self.has_undated_manifests = False

    def delete_old_manifests(self, kept_keys: Collection[str]) -> None:
        kept_keys = {*kept_keys, *(name.split(".")[1] for name in self._list_names("v1.", ".pin"))}
        names = self._list_names("v1.", ".manifest")
        paths = [self._path / name for name in names if name.split(".")[1] not in kept_keys]
        with contextlib.suppress(OSError):
            for path in sorted(paths, key=os.path.getmtime)[
                : -_MAX_UNUSED_RELEASE_COUNT * _MANIFEST_COPY_COUNT
            ]:
                self._directory.delete_file(path.name)

    def find_manifest(
        self, *, key: str = "", digest: str | None = None, created_at: float | None = None
    ) -> Manifest | None:
        """Return an intact manifest with the model `digest`, or else of the release created at `created_at`.

        `key` is from `compute_manifest_key`. Of several matches, it is the most recently created release's.
        """
        matches = (
            manifest
            for _, manifest in self._read_manifests(self._list_names(f"v1.{key}", ".manifest"))
            if (manifest.compute_digest() == digest if digest else manifest.matches_creation_time(created_at))
        )
        return max(matches, key=lambda manifest: manifest.created_at or 0.0, default=None)

    def write_manifest(self, manifest: Manifest, release: str) -> None:
        self.has_undated_manifests |= manifest.created_at is None
        key = compute_manifest_key(release, manifest.blobs)
        self._write_copies(manifest, _list_manifest_names(manifest, key))

    def read_adoption(self) -> Adoption | None:
        """Raises InputError if the file is damaged."""
        if not (path := self._path / _ADOPTION_NAME).exists():
            return None
        return read_json_file(path, _AdoptionFile, "the clinic rewrites it when it joins").adoption

    def write_adoption(self, adoption: Adoption) -> None:
        self._replace_file(_ADOPTION_NAME, encode_json_file(_AdoptionFile(adoption)))

    def _read_manifests(self, names: list[str]) -> Iterator[tuple[str, Manifest]]:
        """Skip missing and damaged files."""
        for name in names:
            content = self._read_file(name)
            if content[:_DIGEST_LENGTH] == compute_digest(content[_DIGEST_LENGTH:]).encode():
                yield name, msgspec.msgpack.decode(content[_DIGEST_LENGTH:], type=Manifest)

    def _write_copies(self, manifest: Manifest, names: list[str]) -> None:
        content = msgspec.msgpack.encode(manifest)
        for name in names:
            self._replace_file(name, compute_digest(content).encode() + content)

    def _list_undated_names(self) -> list[str]:
        return list(filter(_UNDATED_NAME_PATTERN.fullmatch, self._list_names("v1.", ".manifest")))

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


def _list_manifest_names(manifest: Manifest, key: str) -> list[str]:
    prefix = "" if manifest.created_at is None else f"{round(manifest.created_at * 1e6)}."
    # A manifest without notes stays adopted while a fit with notes is evaluated, which sorts first.
    prefix += "" if manifest.has_notes else "unfitted-"
    return [f"v1.{key}.{prefix}{index}.manifest" for index in range(_MANIFEST_COPY_COUNT)]


def _parse_pin_name(file_name: str) -> str:
    return file_name.removesuffix(".pin").split(".", 2)[-1]
