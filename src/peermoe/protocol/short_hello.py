"""A Hello without the digests that the ledger already has. They would be nine tenths of its bytes."""

import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Annotated, Final

import msgspec
from msgspec.structs import replace

from peermoe.blobs.messages import Count
from peermoe.blobs.store import Digest, Pin, compute_digest
from peermoe.errors import RefusalError
from peermoe.protocol.control import Held, Hello

# In hexadecimal digits. A collision costs only a request, because `ShortHello.checksum` reveals it.
_PREFIX_LENGTH: Final = 4
# A contribution's report takes at most 500 bytes, so a page is far below the limit of a frame.
_PAGE_LENGTH: Final = 4096

_Prefix = Annotated[str, msgspec.Meta(max_length=_PREFIX_LENGTH)]


class ShortHello(msgspec.Struct, frozen=True, array_like=True):
    """`hello` lists only contributions. The lists are the columns of the other pins, which compress well."""

    hello: Hello
    experts: list[int]
    base_versions: list[int]
    lineages: list[int]
    prefixes: list[_Prefix]
    # 0 unless the clinic declares a capacity.
    sizes: list[Count]
    # Of the full digests.
    checksum: Digest


def _compute_checksum(digests: Iterable[str]) -> str:
    return compute_digest("".join(digests).encode())


def abbreviate_hello(hello: Hello) -> tuple[ShortHello, list[str]]:
    """Also return the digests that the prefixes stand for."""
    sizes = {held.pin: held.size for held in hello.held if not held.pin.clinic}
    pins = sorted(sizes, key=lambda pin: (pin.expert, pin.lineage, pin.base_version, pin.digest))
    digests = [pin.digest for pin in pins]
    return ShortHello(
        replace(hello, held=[held for held in hello.held if held.pin.clinic]),
        [pin.expert for pin in pins],
        [pin.base_version for pin in pins],
        [pin.lineage for pin in pins],
        [digest[:_PREFIX_LENGTH] for digest in digests],
        [sizes[pin] if hello.capacity_bytes else 0 for pin in pins],
        _compute_checksum(digests),
    ), digests


def split_hello(short: ShortHello) -> tuple[ShortHello, list[list[Held]]]:
    """Return `short` with at most one page of contributions, and the other pages."""
    held = short.hello.held
    pages = [held[start : start + _PAGE_LENGTH] for start in range(_PAGE_LENGTH, len(held), _PAGE_LENGTH)]
    return replace(short, hello=replace(short.hello, held=held[:_PAGE_LENGTH])), pages


class HelloExpansion:
    """Restores a Hello from the ledger's digests, and from those that the clinic sends on request."""

    def __init__(self, short: ShortHello, list_digests: Callable[[int], Iterable[str]]) -> None:
        """`list_digests` returns the digests of an expert's live blobs."""
        columns = short.base_versions, short.lineages, short.prefixes, short.sizes
        if any(len(column) != len(short.experts) for column in columns):
            raise RefusalError("bad_request", "the columns of the Hello's pins differ in length")
        known = {
            (expert, digest[:_PREFIX_LENGTH]): digest
            for expert in set(short.experts)
            for digest in sorted(list_digests(expert))
        }
        self._short = short
        self._digests = [known.get(key, "") for key in zip(short.experts, short.prefixes, strict=True)]
        self._discard_collisions()

    def list_missing_indices(self) -> list[int]:
        return [index for index, digest in enumerate(self._digests) if not digest]

    def add_digests(self, digests: Sequence[str]) -> None:
        """`digests` are those of `list_missing_indices`."""
        if len(digests) != len(indices := self.list_missing_indices()):
            raise RefusalError("bad_request", f"expected {len(indices)} digests, but got {len(digests)}")
        for index, digest in zip(indices, digests, strict=True):
            self._digests[index] = digest
        if len(indices) < len(self._digests):
            self._discard_collisions()

    def create_hello(self) -> Hello:
        short = self._short
        pins = map(
            Pin, short.experts, short.base_versions, self._digests, itertools.repeat(""), short.lineages
        )
        held = (Held(pin, size=size) for pin, size in zip(pins, short.sizes, strict=True))
        return replace(short.hello, held=[*short.hello.held, *held])

    def _discard_collisions(self) -> None:
        if all(self._digests) and _compute_checksum(self._digests) != self._short.checksum:
            self._digests = [""] * len(self._digests)
