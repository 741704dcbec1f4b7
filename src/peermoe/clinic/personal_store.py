"""The last fit of the personal parts, for a restart that cannot repeat it: the file `personal/v1.fit`.

`personal/v1.units` has the units of the clinic's columns, which also a clinic that does not train has.
"""

from typing import Final

import msgspec
import safetensors.numpy

from peermoe.data.exports import LinkInodes
from peermoe.model.layout import Layout
from peermoe.model.protocol import Tensors
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.versions import VersionId
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import RecordWriter, read_record

PERSONAL_DIRECTORY_NAME: Final = "personal"
_FILE_NAME: Final = "v1.fit"
_UNITS_FILE_NAME: Final = "v1.units"

# The versions to which the personal parts were fitted, and those parts.
Fit = tuple[dict[int, VersionId], Tensors]


class _StoredFit(msgspec.Struct):
    network: str
    versions: dict[int, VersionId]
    # A safetensors file.
    personal: bytes
    # It outlasts the fit of those notes. 0.2.0 did not store it.
    has_had_notes: bool = False
    # Of the export directory that had those notes.
    directory_inode: int | None = None
    link_inodes: LinkInodes = {}


class PersonalStore:
    def __init__(self, directory: CacheDirectory, network: str, tasks: TaskOwner, worker: Worker) -> None:
        self._directory = directory
        self._network = network
        self._writer = RecordWriter(directory, _FILE_NAME, tasks, worker)
        self._units_writer = RecordWriter(directory, _UNITS_FILE_NAME, tasks, worker)

    def read_fit(self) -> Fit | None:
        return read_stored_fit(self._directory, self._network)

    def read_units(self) -> Tensors:
        return read_stored_units(self._directory, self._network)

    def has_had_notes(self) -> bool:
        stored = read_record(self._directory, _FILE_NAME, _StoredFit)
        return stored is not None and stored.network == self._network and stored.has_had_notes

    def read_directory_inode(self) -> int | None:
        stored = read_record(self._directory, _FILE_NAME, _StoredFit)
        return stored.directory_inode if stored else None

    def read_link_inodes(self) -> LinkInodes:
        stored = read_record(self._directory, _FILE_NAME, _StoredFit)
        return stored.link_inodes if stored else {}

    def save_fit(
        self, fit: Fit, has_had_notes: bool, directory_inode: int | None, link_inodes: LinkInodes
    ) -> None:
        self._writer.request_write(
            lambda: msgspec.structs.replace(
                self._create_record(*fit),
                has_had_notes=has_had_notes,
                directory_inode=directory_inode,
                link_inodes=link_inodes,
            )
        )

    def save_units(self, units: Tensors) -> None:
        self._units_writer.request_write(lambda: self._create_record({}, units))

    def _create_record(self, versions: dict[int, VersionId], personal: Tensors) -> _StoredFit:
        layout = Layout({name: tensor.shape for name, tensor in personal.items()})
        return _StoredFit(self._network, versions, bytes(layout.build_file(personal)))


def read_stored_fit(directory: CacheDirectory, network: str, file_name: str = _FILE_NAME) -> Fit | None:
    """Return None if the file is missing, damaged or from another network."""
    stored = read_record(directory, file_name, _StoredFit)
    if stored is None or stored.network != network:
        return None
    return stored.versions, safetensors.numpy.load(stored.personal)


def read_stored_units(directory: CacheDirectory, network: str) -> Tensors:
    """Return personal parts that include the columns' units. 0.2.0 stored those only with the fit."""
    fit = read_stored_fit(directory, network, _UNITS_FILE_NAME) or read_stored_fit(directory, network)
    return fit[1] if fit else {}
