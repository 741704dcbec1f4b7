"""The one point at which text enters a model, and therefore the one at which it is filtered."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Final, NamedTuple, cast

import msgspec

from peermoe.columns import Cell, Column, Note, Record, count_characters, format_note
from peermoe.columns.categories import is_capitalised_throughout, is_identifying_column
from peermoe.columns.cells import DESTROYED_TEXT, format_in_declared_unit
from peermoe.columns.mentions import MentionReader
from peermoe.columns.migration import resolve_column
from peermoe.model.emergency_list import search_emergency_terms
from peermoe.model.personalisation import copy_trainer
from peermoe.model.protocol import ExpertLoader, Model, ModelSpec, RoutedBatch, Tensors, Trainer, Vector
from peermoe.model.repeated_notes import RepeatedNotes, compute_once
from peermoe.model.sampling import PART_COUNT, SamplingTrainer, draw_sample
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.text import FilteredText, Readability, TextFilter, Vocabulary
from peermoe.text.vocabulary import find_word_kind, fold_word

# The name of the free text in a network without columns.
TEXT_FIELD: Final = "text"
_PROGRESS_CHARACTER_COUNT: Final = 20_000


class Removal(NamedTuple):
    field: str
    is_cell: bool
    result: FilteredText
    may_hide_finding: bool


@dataclass(frozen=True)
class FilteredBatch:
    texts: Sequence[Note]
    trainer_batch: RoutedBatch
    # For each note, the fields from which the filter removed something.
    removals: Sequence[Sequence[Removal]]
    # row -> the column and the problem of each cell without a usable measurement
    unusable_cells: Mapping[int, Sequence[tuple[str, str]]]
    # row -> the columns for which the free text may have a critical value that was not read
    unread_columns: Mapping[int, Sequence[str]]

    @property
    def experts(self) -> Sequence[Sequence[int]]:
        return self.trainer_batch.experts

    def list_removal_neighbours(self) -> list[str]:
        return [" ".join(item.result.removal_neighbours for item in items) for items in self.removals]


class PreparedNotes(NamedTuple):
    # Replaces the trainer's notes. Both functions run on the trainer's thread.
    adopt_notes: Callable[[], None]
    precompute_round: Callable[[int, Tensors, ExpertLoader], Iterable[None]] | None
    # False for a sample of the clinic's notes.
    is_complete: bool


class FilteredTrainer:
    def __init__(
        self,
        trainer: Trainer,
        text_filter: TextFilter,
        columns: Sequence[Column | str] = (),
        is_restored: bool = False,
        reads_records: bool = False,
        urgent_indices: Sequence[int] = (),
    ) -> None:
        self.is_restored = is_restored
        self.urgent_indices = urgent_indices
        self._trainer = trainer
        self._declarations = {column.name: column for column in map(resolve_column, columns)}
        self.text_field = next(iter(self._declarations), TEXT_FIELD)
        self._mention_reader = MentionReader(columns[1:]) if columns[1:] else None
        self._reads_records = reads_records and bool(columns[1:])
        self._text_filter = text_filter
        # The last training notes, each with its filtered form.
        self._filtered_notes: dict[Note, Note] = {}

    def _filter_training_notes(self, notes: Sequence[Note], on_progress: ProgressCallback) -> list[Note]:
        previous, current, results = self._filtered_notes, dict[Note, Note](), list[Note]()
        character_count = 0
        for note in notes:
            filtered = current.get(note) or previous.get(note) or self._filter_note(self._read_mentions(note))
            # Most notes pass unchanged, and then take memory once.
            current[filtered if filtered == note else note] = filtered
            results.append(filtered)
            if (character_count := character_count + count_characters(note)) > _PROGRESS_CHARACTER_COUNT:
                character_count = 0
                on_progress("filtering notes", len(results), len(notes))
        self._filtered_notes = current
        return results

    def _read_mentions(self, note: Note, unread_columns: list[str] | None = None) -> Note:
        return self._mention_reader.read_note(note, unread_columns) if self._mention_reader else note

    def _filter_note(self, note: Note, removals: list[Removal] | None = None) -> Note:
        """Column names are configuration and values are not prose, so only words are filtered."""
        if isinstance(note, str):
            return self._filter_field(note, None, removals)
        cells = [
            self._filter_cell(cell, removals) if cell.words or cell.problem else cell for cell in note.cells
        ]
        if self._mention_reader and not self._reads_records:
            cells = [format_in_declared_unit(cell, self._declarations[cell.column]) for cell in cells]
        record = Record(self._filter_field(note.text, None, removals), tuple(cells))
        return record if self._reads_records else format_note(record, bool(self._mention_reader))

    def _filter_field(self, text: str, cell: Cell | None, removals: list[Removal] | None) -> str:
        """Append to `removals`, if given. `cell` is None for the free text."""
        if removals is None:
            return self._text_filter.filter_text(text)
        result = self._text_filter.read_text(text)
        if text == DESTROYED_TEXT and cell is None:
            result = FilteredText(text, (text,), readability=Readability.UNREADABLE)
        if result.unknown_words or result.has_removed_identifier:
            may_hide_finding = result.readability is not Readability.READABLE
            # `Mr Jones Found down` may be a name, and so is removed.
            may_hide_finding |= bool(search_emergency_terms(text) - search_emergency_terms(result.text))
            is_ambiguous = result.unknown_words or result.readability is Readability.PARTIAL
            if cell and (is_identifying_column(cell.column) or not is_ambiguous):
                may_hide_finding = False
            may_hide_finding |= bool(cell and cell.is_category)
            field = cell.column if cell else self.text_field
            removals.append(Removal(field, cell is not None, result, may_hide_finding))
        return result.text

    def _filter_cell(self, cell: Cell, removals: list[Removal] | None) -> Cell:
        if cell.is_category and is_capitalised_throughout(cell.words):
            # `Orange` and `True` are also surnames.
            lower_case = cell.words.lower()
            if self._text_filter.filter_text(lower_case) == lower_case:
                return cell
        prose = cell.text if cell.problem else cell.words
        words = self._filter_field(prose, cell, None if cell.problem else removals)
        text = (cell.text.removesuffix(prose) + words).rstrip()
        # A category's code is its text, and so must not outlast a removal.
        codes = cell.codes if cell.is_prose or words == prose else ()
        return msgspec.structs.replace(cell, text=text, words=cell.words and words, codes=codes)

    def set_notes(self, texts: Sequence[Note], label_indices: Sequence[int]) -> None:
        self.prepare_notes(texts, label_indices).adopt_notes()

    def prepare_notes(
        self,
        texts: Sequence[Note],
        label_indices: Sequence[int],
        rotation: int = 0,
        is_urgent: bool = False,
        on_progress: ProgressCallback = ignore_progress,
    ) -> PreparedNotes:
        """Do the part of `set_notes` that may run on another thread than the trainer's."""
        trainer = self._trainer
        if not isinstance(trainer, SamplingTrainer):
            filtered = self._filter_training_notes(texts, on_progress)
            return PreparedNotes(partial(trainer.set_notes, filtered, list(label_indices)), None, True)
        part_count = trainer.urgent_part_count if is_urgent else PART_COUNT
        sample = draw_sample(texts, label_indices, trainer.batch_length, rotation, part_count, on_progress)
        sample = replace(sample, texts=self._filter_training_notes(sample.texts, on_progress))
        notes = trainer.prepare_sample(sample, on_progress)
        return PreparedNotes(
            partial(trainer.adopt_sample, notes), partial(trainer.precompute_round, notes), sample.is_complete
        )

    def route_texts(self, texts: Sequence[Note], shared: Tensors) -> RoutedBatch:
        filtered, removals, *cells = compute_once(texts, self._text_filter, lambda: self._read_notes(texts))
        batch = self._trainer.route_texts(filtered, shared)
        return FilteredBatch(filtered, batch, self._mark_trained_words(removals, shared), *cells)

    def _read_notes(self, texts: Sequence[Note]) -> tuple[Sequence[Note], list[list[Removal]], Any, Any]:
        """Return the fields of a FilteredBatch, but for `trainer_batch`."""
        removals: list[list[Removal]] = [[] for _ in texts]
        unread_columns: list[list[str]] = [[] for _ in texts]
        notes = list(map(self._read_mentions, texts, unread_columns))
        is_repeated = isinstance(texts, RepeatedNotes)
        filtered = (RepeatedNotes if is_repeated else list)(map(self._filter_note, notes, removals))
        unusable_cells = {
            row: cells
            for row, note in enumerate(notes)
            if isinstance(note, Record)
            and (cells := [(c.column, c.problem) for c in note.cells if c.problem])
        }
        return filtered, removals, unusable_cells, {row: c for row, c in enumerate(unread_columns) if c}

    def _mark_trained_words(self, removals: list[list[Removal]], shared: Tensors) -> list[list[Removal]]:
        """A word that other clinics' vocabularies keep may be a finding, however long the note is."""
        if not (select_words := getattr(self._trainer, "select_trained_words", None)):
            return removals
        words = {word for items in removals for item in items for word in item.result.unknown_words}
        trained = select_words([word for word in words if not find_word_kind(fold_word(word))], shared)

        def mark_removal(item: Removal) -> Removal:
            is_untrained = trained.isdisjoint(item.result.unknown_words)
            return item if is_untrained else item._replace(may_hide_finding=True)

        return [list(map(mark_removal, items)) for items in removals] if trained else removals

    def predict_batch(self, batch: FilteredBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        return self._trainer.predict_batch(batch.trainer_batch, shared, experts)

    def copy_trainer(self) -> "FilteredTrainer | None":
        if (trainer := copy_trainer(self._trainer)) is None:
            return None
        # `copy.copy` would call `__getattr__` before `_trainer` is set.
        copy = object.__new__(FilteredTrainer)
        vars(copy).update(vars(self), _trainer=trainer, _filtered_notes={})
        return copy

    def __getattr__(self, name: str) -> Any:
        """No other method of a trainer takes text."""
        return getattr(self._trainer, name)


class FilteredModel:
    def __init__(self, model: Model, spec: ModelSpec) -> None:
        self.spec = spec
        # Only a model whose trainers accept a FactoredMatrix has this method.
        self.view_initial_weights = getattr(model, "view_initial_weights", None)
        self._model = model
        self._text_filter = TextFilter(spec.vocabulary or Vocabulary())

    def create_initial_weights(self, expert: int) -> Tensors | None:
        return self._model.create_initial_weights(expert)

    def create_trainer(self, clinic: str) -> Trainer:
        return cast(
            Trainer,
            FilteredTrainer(
                self._model.create_trainer(clinic),
                self._text_filter,
                self.spec.get_columns(),
                bool(self.spec.is_restored),
                getattr(self._model, "reads_records", False),
                self.spec.list_urgent_indices(),
            ),
        )


def filter_model(model: Model) -> Model:
    """Return `model` behind the vocabulary of its spec. A filtered model is returned as it is."""
    return model if isinstance(model, FilteredModel) else FilteredModel(model, model.spec)
