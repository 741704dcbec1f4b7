"""Lists the parts of each note that a model did not use, and whether an answer can do without them."""

from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from peermoe.columns.note_filter import Removal
from peermoe.model.protocol import Vector
from peermoe.text import Readability
from peermoe.text.parsed_text import Reading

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
    reading: Reading
    probabilities: Vector
    untrained_emergencies: Sequence[str]

    def contradicts_label(self, probabilities: Vector, urgent_indices: Sequence[int]) -> bool:
        """`probabilities` are those of the note as the rules read it."""
        index, label_index = int(self.probabilities.argmax()), int(probabilities.argmax())
        # A negated finding can be the emergency, as in `no palpable femoral pulse`.
        is_different = (
            index < label_index if urgent_indices and not self.reading.is_denial else index != label_index
        )
        if not urgent_indices:
            is_different &= np.abs(self.probabilities - probabilities).sum() / 2 >= _MIN_PROBABILITY_SHIFT
        return is_different or not set(self.reading.words).isdisjoint(
            " ".join(self.untrained_emergencies).split()
        )


@dataclass
class IgnoredInput:
    # The field and the reason of each part. A name is never quoted.
    entries: list[tuple[str, str]] = field(default_factory=list)
    # Whether a part that could not be read may hold a finding, and whether even an urgent label is withheld.
    may_hide_finding: bool = False
    is_unreadable: bool = False

    def add_entry(
        self, field_name: str, reason: str, may_hide_finding: bool, words: Iterable[str] = ()
    ) -> None:
        self.entries.append((field_name, f"{reason}: {' '.join(dict.fromkeys(words))}" if words else reason))
        self.may_hide_finding |= may_hide_finding

    def add_removal(self, removal: Removal, trained_words: Set[str]) -> None:
        result = removal.result
        if words := result.unknown_words:
            self.add_entry(removal.field, UNKNOWN_WORDS, not trained_words.isdisjoint(words), words)
        if result.has_removed_identifier:
            self.add_entry(removal.field, NAME_OR_IDENTIFIER, may_hide_finding=False)
        self.may_hide_finding |= removal.may_hide_finding
        self.is_unreadable |= result.readability is Readability.UNREADABLE and not removal.is_cell
