"""The last fit of the personal parts, for a restart that cannot repeat it: the file `personal/v1.fit`."""

from typing import Final

import msgspec
import safetensors.numpy

from peermoe.model.layout import Layout
from peermoe.model.protocol import Tensors
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.versions import VersionId
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import RecordWriter, read_record

PERSONAL_DIRECTORY_NAME: Final = "personal"
_FILE_NAME: Final = "v1.fit"

# The versions to which the personal parts were fitted, and those parts.
Fit = tuple[dict[int, VersionId], Tensors]


class _StoredFit(msgspec.Struct):
    network: str
    versions: dict[int, VersionId]
    # A safetensors file.
    personal: bytes


class PersonalStore:
    def __init__(self, directory: CacheDirectory, network: str, tasks: TaskOwner, worker: Worker) -> None:
        self._directory = directory
        self._network = network
        self._writer = RecordWriter(directory, _FILE_NAME, tasks, worker)

    def read_fit(self) -> Fit | None:
        """Return None if the file is missing, damaged or from another network."""
        stored = read_record(self._directory, _FILE_NAME, _StoredFit)
        if stored is None or stored.network != self._network:
            return None
        return stored.versions, safetensors.numpy.load(stored.personal)

    def save_fit(self, fit: Fit) -> None:
        def create_record() -> _StoredFit:
            versions, personal = fit
            layout = Layout({name: tensor.shape for name, tensor in personal.items()})
            return _StoredFit(self._network, versions, bytes(layout.build_file(personal)))

        self._writer.request_write(create_record)
