"""What a site holds of one expert."""

from collections.abc import Callable, Collection, Iterator, Mapping
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.model.basis import get_generation
from peermoe.model.protocol import FROZEN, SHARED, Tensors, Vector

# The version number of weights that no head has confirmed. It is below every minimum version.
UNCONFIRMED = -1


class StoredVersion(NamedTuple):
    lineage: int
    version: int
    digest: str
    blob_digest: str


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
    # Its package, if it is an installed version.
    blob_digest: str = ""
    load_package: Callable[[], Buffer] = bytes

    @property
    def weights(self) -> Buffer:
        return self.load_weights()


Versions = Mapping[int, ServedVersion]


class LazyTensors(Mapping[str, Vector]):
    """Calls `load_tensors` on every access, so that its holder keeps no values in memory."""

    def __init__(self, names: Collection[str], load_tensors: Callable[[], Tensors]) -> None:
        self._names = names
        self._load_tensors = load_tensors

    @property
    def generation(self) -> int:
        return get_generation(self._load_tensors())

    def __getitem__(self, name: str) -> Vector:
        if name not in self._names:
            raise KeyError(name)
        return self._load_tensors()[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


class Snapshot(dict[int, ServedVersion]):
    """Loads each expert on first use, so that one request or job reads one version of it."""

    def __init__(self, load_version: Callable[[int], ServedVersion]) -> None:
        self._load_version = load_version

    def __missing__(self, expert: int) -> ServedVersion:
        served = self[int(expert)] = self._load_version(int(expert))
        return served

    def load_tensors(self, expert: int) -> Tensors:
        return self[expert].tensors


def add_frozen_tensors(versions: Mapping[int, ServedVersion]) -> dict[int, ServedVersion]:
    """A trainer reads them as shared parts."""
    tensors = {**(versions[FROZEN].tensors if FROZEN in versions else {}), **versions[SHARED].tensors}
    return {**versions, SHARED: versions[SHARED]._replace(tensors=tensors)}


def list_digests(versions: Mapping[int, ServedVersion]) -> dict[int, str]:
    return {expert: served.digest for expert, served in versions.items()}
