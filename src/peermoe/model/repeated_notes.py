"""Notes that are predicted again with each version, such as a clinic's test notes."""

from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Any, TypeVar, cast

from peermoe.columns import Note

T = TypeVar("T")


class RepeatedNotes(list[Note]):
    """Keeps the results that depend on no weights. It must not be changed."""

    def __init__(self, notes: Iterable[Note]) -> None:
        super().__init__(notes)
        self.results: dict[Hashable, Any] = {}


def compute_once(notes: Sequence[Note], key: Hashable, compute_result: Callable[[], T]) -> T:
    """`key` identifies all that the result depends on besides `notes`. The caller must not change it."""
    if not isinstance(notes, RepeatedNotes):
        return compute_result()
    if key not in notes.results:
        notes.results[key] = compute_result()
    return cast(T, notes.results[key])
