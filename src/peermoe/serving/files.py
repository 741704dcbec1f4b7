"""One expert's files: a checkpoint, and the steps around it. Their names are the whole index.

    v2.EXPERT.VERSION.DIGEST.safetensors
    v2.EXPERT.VERSION.INDEX.PARENT_DIGEST.DIGEST.STEP_DIGEST.step

The steps that lead from one served version to the next carry the later version's number.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.blobs.store import compute_digest
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import MAX_STEP_COUNT, Step
from peermoe.storage.cache import CacheDirectory

_CHECKPOINT_PATTERN = re.compile(r"v2\.(-?\d+)\.(\d+)\.(\w{64})\.safetensors")
_STEP_PATTERN = re.compile(r"v2\.(-?\d+)\.(\d+)\.(\d+)\.(\w{64})\.(\w{64})\.(\w{64})\.step")
# Format version 1 recorded neither the version nor the digest.
_VERSION_1_PATTERN = re.compile(r"(\d+|shared)\.safetensors")


class StepFile(NamedTuple):
    version: int
    position: int
    parent_digest: str
    digest: str
    step_digest: str
    name: str


class _Checkpoint(NamedTuple):
    version: int
    digest: str
    name: str


class ExpertFiles:
    """The caller serialises all calls but `read_step`."""

    def __init__(self, directory: CacheDirectory, expert: int) -> None:
        self.checkpoints: list[_Checkpoint] = []
        self.steps: list[StepFile] = []
        # The bytes of the steps that follow the checkpoint.
        self.uncompacted_bytes = 0
        self._step_size = 1
        self._directory = directory
        self._expert = expert

    def get_version(self) -> int:
        """Return the newest version that the files claim to hold."""
        return max([0, *(file.version for file in self.checkpoints), *(file.version for file in self.steps)])

    def find_step(self, step_digest: str) -> StepFile | None:
        return next((file for file in self.steps if file.step_digest == step_digest), None)

    def read_step(self, file: StepFile) -> memoryview | None:
        """Return None if the file is missing or damaged."""
        content, digest = self._read_file(file.name)
        return content if digest == file.step_digest else None

    def restore_checkpoint(self, size: int) -> tuple[str, memoryview] | None:
        """Return the digest and weights of the newest intact checkpoint, and delete all others."""
        for file in sorted(self.checkpoints, reverse=True):
            content, digest = self._read_file(file.name)
            if digest and len(content) == size and file.digest in ("", digest):
                self._replace_checkpoints([file])
                return digest, content
        self._replace_checkpoints([])
        return None

    def restore_steps(self, digest: str) -> list[StepFile]:
        """Return the intact steps that follow the checkpoint with `digest`, and delete unusable ones."""
        version = self.checkpoints[0].version if self.checkpoints else 0
        following = []
        for file in self.steps:
            if file.version > version and file.parent_digest == digest and (step := self.read_step(file)):
                following.append(file)
                digest = file.digest
                self.uncompacted_bytes += len(step)
        self._keep_steps([*(file for file in self.steps if file.version <= version), *following])
        return following

    def write_steps(self, version: int, steps: Sequence[Step], blobs: Sequence[Buffer]) -> list[StepFile]:
        """Raises OSError."""
        files = []
        for position, (step, blob) in enumerate(zip(steps, blobs, strict=True)):
            fields = version, position, step.parent_digest, step.digest, step.step_digest
            files.append(StepFile(*fields, ".".join(map(str, ("v2", self._expert, *fields, "step")))))
            self._directory.write_file(files[-1].name, blob)
            self.steps = [*self.steps, files[-1]]
            self.uncompacted_bytes += len(blob)
            self._step_size = len(blob)
        return files

    def write_checkpoint(self, version: int, digest: str, weights: Buffer, keeps_steps: bool) -> memoryview:
        """Return the weights as read from the new file. Raises OSError.

        With `keeps_steps`, the latest steps stay for peers that have fallen behind, as far as they are
        smaller than the weights.
        """
        name = f"v2.{self._expert}.{version}.{digest}.safetensors"
        self._directory.write_file(name, weights)
        self._replace_checkpoints([_Checkpoint(version, digest, name)])
        kept_count = min(MAX_STEP_COUNT, len(weights) // self._step_size) if keeps_steps else 0
        self._keep_steps(self.steps[-kept_count:] if kept_count else [])
        self.uncompacted_bytes = 0
        return self._directory.map_file(name)

    def delete_steps(self) -> None:
        self._keep_steps([])
        self.uncompacted_bytes = 0

    def _read_file(self, name: str) -> tuple[memoryview, str | None]:
        try:
            content = self._directory.map_file(name)
        except OSError:
            return memoryview(b""), None
        return content, compute_digest(content)

    def _replace_checkpoints(self, kept: list[_Checkpoint]) -> None:
        self._delete_files(self.checkpoints, kept)
        self.checkpoints = kept

    def _keep_steps(self, kept: list[StepFile]) -> None:
        self._delete_files(self.steps, kept)
        self.steps = kept

    def _delete_files(
        self, files: Iterable[_Checkpoint | StepFile], kept: Iterable[_Checkpoint | StepFile]
    ) -> None:
        for name in {file.name for file in files} - {file.name for file in kept}:
            self._directory.delete_file(name)


def list_expert_files(directory: CacheDirectory, experts: Iterable[int]) -> dict[int, ExpertFiles]:
    """Reads no file's content."""
    checkpoints, steps = defaultdict(list), defaultdict(list)
    for name in directory.list_names():
        if match := _CHECKPOINT_PATTERN.fullmatch(name):
            checkpoints[int(match[1])].append(_Checkpoint(int(match[2]), match[3], name))
        elif match := _STEP_PATTERN.fullmatch(name):
            steps[int(match[1])].append(
                StepFile(int(match[2]), int(match[3]), match[4], match[5], match[6], name)
            )
        elif match := _VERSION_1_PATTERN.fullmatch(name):
            checkpoints[SHARED if match[1] == "shared" else int(match[1])].append(_Checkpoint(0, "", name))
    files = {expert: ExpertFiles(directory, expert) for expert in experts}
    for expert, entry in files.items():
        entry.checkpoints, entry.steps = checkpoints[expert], sorted(steps[expert])
    return files
