"""The three seeds of an update's masks, and their 2-of-3 sharing.

Share `i` consists of seeds `i` and `i + 1`. Any two shares cancel the masks, and one alone reveals nothing.
A set of seeds is written as a bit mask.
"""

import functools
import operator
from collections.abc import Iterable, Mapping
from typing import Annotated, Final

import msgspec

from peermoe.model.aggregation import SHARE_COUNT

ALL_SEEDS: Final = (1 << SHARE_COUNT) - 1

SeedSet = Annotated[int, msgspec.Meta(ge=0, le=ALL_SEEDS)]
ShareIndex = Annotated[int, msgspec.Meta(ge=0, lt=SHARE_COUNT)]
# seed index -> seed
Seeds = dict[int, bytes]


def list_seed_indices(share_index: int) -> tuple[int, int]:
    return share_index, (share_index + 1) % SHARE_COUNT


def create_seed_set(seed_indices: Iterable[int]) -> int:
    return sum(1 << index for index in seed_indices)


def get_share_seeds(share_index: int) -> int:
    return 1 << share_index | 1 << (share_index + 1) % SHARE_COUNT


def select_seeds(seeds: Seeds, seed_set: int) -> Seeds:
    return {index: seed for index, seed in seeds.items() if seed_set >> index & 1}


def can_unmask(seed_sets: Iterable[int]) -> bool:
    return functools.reduce(operator.or_, seed_sets, 0) == ALL_SEEDS


def list_envelope_seeds(key_holders: Iterable[str]) -> dict[str, int]:
    """Return the seeds that the blob encrypts to each of its key holders."""
    return {name: get_share_seeds(position % SHARE_COUNT) for position, name in enumerate(key_holders)}


def get_key_hint(share_key: bytes) -> int:
    """Return a number that tells a clinic's current share key from its earlier ones."""
    return int.from_bytes(share_key[:2])


def order_key_holders(names: Iterable[str], domains: Mapping[str, str]) -> list[str]:
    """Position p gets the share p % 3. Return as many of `names` as fit, with one share for each domain."""
    remaining, ordered, indices = list(names), list[str](), dict[str, int]()
    while True:
        index = len(ordered) % SHARE_COUNT
        name = next((name for name in remaining if indices.get(domains.get(name, ""), index) == index), None)
        if name is None:
            return ordered
        remaining.remove(name)
        ordered.append(name)
        if domain := domains.get(name):
            indices[domain] = index
