"""The last fit of the personal parts, for a restart that cannot repeat it: the file `personal/v1.fit`.

It holds a digest, and the content that has this digest.
"""

import contextlib
import logging
from typing import Final

import msgspec
import safetensors.numpy

from peermoe.blobs.store import compute_digest
from peermoe.model.layout import Layout
from peermoe.model.protocol import Tensors
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.versions import VersionId
from peermoe.storage.cache import CacheDirectory

logger = logging.getLogger(__name__)

PERSONAL_DIRECTORY_NAME: Final = "personal"
_FILE_NAME: Final = "v1.fit"
_DIGEST_LENGTH: Final = 64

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
        self._tasks = tasks
        self._worker = worker
        self._unsaved: Fit | None = None
        self._is_writing = False

    def read_fit(self) -> Fit | None:
        """Return None if the file is missing, damaged or from another network."""
        with contextlib.suppress(OSError):
            content = self._directory.read_file(_FILE_NAME)
            if content[:_DIGEST_LENGTH] == compute_digest(content[_DIGEST_LENGTH:]).encode():
                stored = msgspec.msgpack.decode(content[_DIGEST_LENGTH:], type=_StoredFit)
                if stored.network == self._network:
                    return stored.versions, safetensors.numpy.load(stored.personal)
        return None

    def save_fit(self, fit: Fit) -> None:
        """Write in the background, so that a hung disk stops neither training nor predictions."""
        self._unsaved = fit
        if not self._is_writing:
            self._is_writing = True
            self._tasks.start_task(self._write_unsaved_fits())

    async def _write_unsaved_fits(self) -> None:
        while fit := self._unsaved:
            self._unsaved = None
            await self._worker.run_function(self._write_fit, *fit)
        self._is_writing = False

    def _write_fit(self, versions: dict[int, VersionId], personal: Tensors) -> None:
        layout = Layout({name: tensor.shape for name, tensor in personal.items()})
        content = msgspec.msgpack.encode(
            _StoredFit(self._network, versions, bytes(layout.build_file(personal)))
        )
        try:
            self._directory.write_file(_FILE_NAME, compute_digest(content).encode() + content)
        except OSError as error:
            logger.warning("the personal parts cannot be stored: %s", error.strerror)
            self._directory.delete_file(_FILE_NAME)
