"""Lists the parts of each note that a model did not use, and whether an answer can do without them."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from peermoe.columns.record import UNFITTED_COLUMN
from peermoe.model.filtering import Removal
from peermoe.model.protocol import Vector
from peermoe.text import Readability

AMBIGUOUS_NEGATION: Final = "ambiguous_negation"
NAME_OR_IDENTIFIER: Final = "name_or_identifier"
UNKNOWN_WORDS: Final = "unknown_words"
UNTRAINED_WORDS: Final = "untrained_words"
# Any word can tip two almost equally likely labels. Without an order of urgency, neither is the safer one.
_MIN_PROBABILITY_SHIFT: Final = 0.25


class UntrainedWords(NamedTuple):
    # row -> the clinical terms that pass the filter, but for which the model has no weights
    rows: Mapping[int, Sequence[str]] = {}
    # The rows whose terms may hide a finding. The others are answered from their remaining words.
    unsafe_rows: Set[int] = frozenset()


class ScoredReading(NamedTuple):
    """The model's output for a note whose author may have meant the opposite polarity of `words`."""

    row: int
    words: Sequence[str]
    # Whether this reading negates `words`.
    is_denial: bool
    probabilities: Vector
    untrained_emergencies: Sequence[str]

    def contradicts_label(self, probabilities: Vector, urgent_indices: Sequence[int]) -> bool:
        """`probabilities` are those of the note as the rules read it."""
        index, label_index = int(self.probabilities.argmax()), int(probabilities.argmax())
        # A negated finding can be the emergency, as in `no palpable femoral pulse`.
        is_different = index < label_index if urgent_indices and not self.is_denial else index != label_index
        if not urgent_indices:
            is_different &= np.abs(self.probabilities - probabilities).sum() / 2 >= _MIN_PROBABILITY_SHIFT
        return is_different or not set(self.words).isdisjoint(" ".join(self.untrained_emergencies).split())


@dataclass
class IgnoredInput:
    # The field and the reason of each part.
    entries: list[tuple[str, str]] = field(default_factory=list)
    is_text_unreadable: bool = False
    # Whether a part that could not be read may hold a finding.
    may_hide_finding: bool = False


def collect_ignored_input(
    removals: Sequence[Sequence[Removal]],
    ignored_cells: Mapping[int, Sequence[tuple[str, str]]],
    untrained: UntrainedWords,
    text_field: str,
) -> dict[int, IgnoredInput]:
    """Return an entry for each row that was not used in full. A name is never quoted."""
    rows: dict[int, IgnoredInput] = defaultdict(IgnoredInput)
    for row, note_removals in enumerate(removals):
        for field_name, is_cell, result, may_hide_finding in note_removals:
            ignored = rows[row]
            if result.unknown_words:
                ignored.entries.append((field_name, f"{UNKNOWN_WORDS}: {' '.join(result.unknown_words)}"))
            if result.has_removed_identifier:
                ignored.entries.append((field_name, NAME_OR_IDENTIFIER))
            ignored.is_text_unreadable |= result.readability is Readability.UNREADABLE and not is_cell
            ignored.may_hide_finding |= may_hide_finding
    for row, cells in ignored_cells.items():
        rows[row].entries += cells
        rows[row].may_hide_finding |= any(reason != UNFITTED_COLUMN for _, reason in cells)
    for row, words in untrained.rows.items():
        rows[row].entries.append((text_field, f"{UNTRAINED_WORDS}: {' '.join(words)}"))
        rows[row].may_hide_finding |= row in untrained.unsafe_rows
    return rows
