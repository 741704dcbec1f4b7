"""What a site holds of one expert."""

from collections.abc import Callable, Collection, Iterator, Mapping
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.model.export import stream_model_file
from peermoe.model.layout import Layout, ModelLayout
from peermoe.model.protocol import SHARED, ModelSpec, Tensors, Vector
from peermoe.model.tensor_file import FileContent

# The version number of weights that no head has confirmed. It is below every minimum version.
UNCONFIRMED = -1


class VersionId(NamedTuple):
    lineage: int
    version: int
    digest: str


class PackageId(NamedTuple):
    # Of the weights file, and of the package. They are equal if the package is that file.
    digest: str
    blob_digest: str


class ServedVersion(NamedTuple):
    """It never changes, so any thread may keep reading it. A read of a large expert may wait for the disk."""

    lineage: int
    version: int
    digest: str
    # Returns the weights file, which has been hashed to `digest`.
    load_weights: Callable[[], Buffer]
    tensors: Tensors

    @property
    def weights(self) -> Buffer:
        return self.load_weights()


class LazyTensors(Mapping[str, Vector]):
    """Calls `load_tensors` on every access, so that its holder keeps no values in memory."""

    def __init__(self, names: Collection[str], load_tensors: Callable[[], Tensors]) -> None:
        self._names = names
        self._load_tensors = load_tensors

    def __getitem__(self, name: str) -> Vector:
        if name not in self._names:
            raise KeyError(name)
        return self._load_tensors()[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def find_initial_experts(digests: Mapping[int, str], initial_digests: Mapping[int, str]) -> set[int]:
    """Version numbers cannot tell, because a rollback gives the initial weights a higher one."""
    return {expert for expert, digest in digests.items() if digest == initial_digests.get(expert)}


def stream_dense_model(
    spec: ModelSpec,
    layout: ModelLayout,
    weights: Mapping[int, tuple[int, Callable[[], Buffer]]],
    personal: Tensors | None,
    initial_experts: Collection[int],
    promotion: tuple[str, int] | None = None,
) -> FileContent:
    """Return an export. `weights` has each expert's version number and the loader of its weights file."""
    tensors = {e: _view_dense_tensors(layout.get_layout(e), load) for e, (_, load) in weights.items()}
    versions = {expert: version for expert, (version, _) in weights.items()}
    return stream_model_file(
        spec, tensors.pop(SHARED), tensors, personal, versions, promotion, initial_experts
    )


def _view_dense_tensors(layout: Layout, load_weights: Callable[[], Buffer]) -> Tensors:
    return LazyTensors(layout.shapes, lambda: layout.view_tensors(load_weights()))
