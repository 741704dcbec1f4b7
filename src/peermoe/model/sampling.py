"""Bounds the notes that a trainer holds: the latest ones, and a rotating uniform sample of all.

See journal/large-sites.md.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note, count_characters
from peermoe.model.protocol import ExpertLoader, Tensors
from peermoe.progress import ProgressCallback, ignore_progress

Indices = NDArray[np.intp]

# The uniform sample has this many parts. Each increment of `rotation` replaces half of them.
PART_COUNT: Final = 8
_ROTATED_PART_COUNT: Final = 4
_MIN_PART_LENGTH: Final = 750
# With longer notes, a sample has fewer.
_MAX_MEAN_CHARACTER_COUNT: Final = 2000


@dataclass(frozen=True, eq=False)
class NoteSample:
    texts: Sequence[Note]
    labels: Indices
    # The ascending indices into all of the clinic's notes.
    rows: Indices
    # False for a note that is in the sample only because it is among the latest.
    is_uniform: NDArray[np.bool_]
    # The label of the note after each, if there is one.
    next_labels: Indices
    total_count: int

    @property
    def is_complete(self) -> bool:
        return len(self.rows) == self.total_count


class SamplingTrainer(ABC):
    """A trainer that holds a sample of the notes, and splits `set_notes` into a slow and an instant step."""

    # How many notes a round trains on.
    batch_length: int
    # The parts in the first sample of a process, for which its readiness waits.
    urgent_part_count = PART_COUNT
    # The personal parts follow from the weights and the current sample alone.
    has_stateless_fit = True

    @abstractmethod
    def prepare_sample(self, sample: NoteSample, on_progress: ProgressCallback) -> Any:
        """Runs concurrently with every other method, and changes none of their results."""

    def discard_earlier_samples(self) -> None:  # noqa: B027
        """Delete what is stored of the notes outside the last prepared sample."""

    @abstractmethod
    def precompute_round(
        self, notes: Any, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> Iterator[None]:
        """Fill the caches that a round on `notes` reads, in short steps. The caller may stop at any."""

    @abstractmethod
    def adopt_sample(self, notes: Any) -> None:
        """Replace the training notes with a result of `prepare_sample`."""


def draw_rows(total_count: int, row_count: int, seed: int) -> Indices:
    """Draw with replacement, by jump consistent hashing: 1% more notes change 1% of the result."""
    generator = np.random.default_rng(seed)
    rows, candidates = np.zeros(row_count), np.zeros(row_count)
    while (is_inside := candidates < total_count).any():
        rows = np.where(is_inside, candidates, rows)
        candidates = np.where(is_inside, (rows + 1) // (1 - generator.random(row_count)), candidates)
    return rows.astype(np.intp)


def read_rows(
    texts: Sequence[Note], rows: Iterable[int], max_character_count: int, on_progress: ProgressCallback
) -> dict[int, Note]:
    """Stop after the note that exceeds `max_character_count`."""
    notes: dict[int, Note] = {}
    for row in (distinct_rows := dict.fromkeys(rows)):
        if max_character_count < 0:
            break
        if len(notes) % 64 == 0:
            on_progress("sampling notes", len(notes), len(distinct_rows))
        notes[row] = texts[row]
        max_character_count -= count_characters(notes[row])
    return notes


def draw_sample(
    texts: Sequence[Note],
    label_indices: Sequence[int],
    batch_length: int,
    rotation: int = 0,
    part_count: int = PART_COUNT,
    on_progress: ProgressCallback = ignore_progress,
) -> NoteSample:
    """Return all notes if they fit the sample. `batch_length` is how many notes a round trains on."""
    total_count, part_length = len(texts), max(batch_length // 2, _MIN_PART_LENGTH)
    max_count = batch_length + part_count * part_length

    def read_notes(rows: Iterable[int], length: int) -> dict[int, Note]:
        return read_rows(texts, rows, length * _MAX_MEAN_CHARACTER_COUNT, on_progress)

    notes = uniform = read_notes(range(total_count), max_count) if total_count <= max_count else {}
    if len(notes) < total_count:
        uniform = {}
        for seed in range(first_seed := rotation * _ROTATED_PART_COUNT, first_seed + part_count):
            uniform |= read_notes(draw_rows(total_count, part_length, seed).tolist(), part_length)
        notes = uniform | read_notes(range(total_count)[::-1][:batch_length], batch_length)
    rows = sorted(notes)
    return NoteSample(
        [notes[row] for row in rows],
        np.array([label_indices[row] for row in rows], np.intp),
        np.array(rows, np.intp),
        np.array([row in uniform for row in rows], bool),
        np.array([label_indices[row + 1] for row in rows if row + 1 < total_count], np.intp),
        total_count,
    )
