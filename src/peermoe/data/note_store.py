"""Holds millions of notes in a fraction of their file's size, and decodes each on demand."""

import copy
import operator
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar, cast

import msgspec
import zstandard

from peermoe.columns import Cell, Note, Record, get_text

T = TypeVar("T")

# Reading one note decompresses its block.
_BLOCK_CHARACTER_COUNT = 6000


class LazySequence(Sequence[T]):
    """A read-only list whose items are computed on access. A slice is a list."""

    def __init__(self, length: int, get_item: Callable[[int], T]) -> None:
        self._indices = range(length)
        self._get_item = get_item

    def __len__(self) -> int:
        return len(self._indices)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return list(map(self._get_item, self._indices[index]))
        return self._get_item(self._indices[index])

    def __iter__(self) -> Iterator[T]:
        return map(self._get_item, self._indices)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and len(self) == len(other) and all(map(operator.eq, self, other))


class _Block(NamedTuple):
    compressed_texts: bytes
    # The cells of all records, which have equally many.
    cells: tuple[Cell, ...]


def _decompress_texts(content: bytes) -> list[str]:
    return msgspec.msgpack.decode(zstandard.decompress(content), type=list[str])


class NoteStore:
    """An append-only list of one file's notes, which are all strings or all records."""

    def __init__(self) -> None:
        self._blocks: list[_Block] = []
        # The index of each block's first note, and of the tail's.
        self._starts = [0]
        self._tail: list[Note] = []
        self._tail_character_count = 0

    def __len__(self) -> int:
        return self._starts[-1] + len(self._tail)

    def __deepcopy__(self, memo: object) -> "NoteStore":
        """Blocks and notes are immutable."""
        store = NoteStore()
        vars(store).update({name: copy.copy(value) for name, value in vars(self).items()})
        return store

    def append_note(self, note: Note) -> None:
        self._tail.append(note)
        self._tail_character_count += len(note if isinstance(note, str) else note.text) + 1
        if self._tail_character_count >= _BLOCK_CHARACTER_COUNT:
            texts = self._tail if isinstance(note, str) else list(map(get_text, self._tail))
            records = [] if isinstance(note, str) else cast(list[Record], self._tail)
            cells = tuple(cell for record in records for cell in record.cells)
            # The copy frees the unused part of the compressor's output buffer.
            content = bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(texts), 1)))
            self._blocks.append(_Block(content, cells))
            self._starts.append(len(self))
            self._tail, self._tail_character_count = [], 0

    def view_notes(self) -> Sequence[Note]:
        """Notes that are appended later, by any thread, do not change the result."""
        blocks, starts, tail, tail_start = self._blocks, self._starts, self._tail, self._starts[-1]
        decompress_texts = lru_cache(maxsize=1)(_decompress_texts)

        def get_note(index: int) -> Note:
            if index >= tail_start:
                return tail[index - tail_start]
            block_index = bisect_right(starts, index) - 1
            block, row = blocks[block_index], index - starts[block_index]
            texts = decompress_texts(block.compressed_texts)
            if not (cell_count := len(block.cells) // len(texts)):
                return texts[row]
            return Record(texts[row], block.cells[row * cell_count : (row + 1) * cell_count])

        return LazySequence(len(self), get_note)
