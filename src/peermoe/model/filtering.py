"""The one point at which text enters a model, and therefore the one at which it is filtered."""

from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Final, NamedTuple, cast

from peermoe.columns import Note, count_characters
from peermoe.columns.note_filter import ImplicitCells, NoteFilter, NoteReport
from peermoe.model.personalisation import copy_trainer
from peermoe.model.protocol import ExpertLoader, Model, ModelSpec, RoutedBatch, Tensors, Trainer, Vector
from peermoe.model.repeated_notes import RepeatedNotes, compute_once
from peermoe.model.sampling import PART_COUNT, SamplingTrainer, draw_sample
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.text import Vocabulary
from peermoe.text.vocabulary import find_word_kind, fold_word

_PROGRESS_CHARACTER_COUNT: Final = 20_000


@dataclass(frozen=True)
class FilteredBatch:
    texts: Sequence[Note]
    trainer_batch: RoutedBatch
    # By row, for the notes that the filter could not pass on in full.
    reports: Mapping[int, NoteReport]
    # Removed words that other clinics' vocabularies keep. They may be findings, however long the note is.
    trained_words: Set[str]

    @property
    def experts(self) -> Sequence[Sequence[int]]:
        return self.trainer_batch.experts


class PreparedNotes(NamedTuple):
    # Replaces the trainer's notes. Both functions run on the trainer's thread.
    adopt_notes: Callable[[], None]
    precompute_round: Callable[[int, Tensors, ExpertLoader], Iterable[None]] | None
    # False for a sample of the clinic's notes.
    is_complete: bool


class FilteredTrainer:
    def __init__(self, trainer: Trainer, note_filter: NoteFilter, spec: ModelSpec) -> None:
        self.is_restored, self.urgent_indices = bool(spec.is_restored), spec.list_urgent_indices()
        self.text_field = note_filter.text_field
        self._trainer, self._note_filter = trainer, note_filter
        # The last training notes, each with its filtered form.
        self._filtered_notes: dict[Note, Note] = {}
        # All notes, as of the last full-size sample.
        self._sampled_texts: Sequence[Note] = ()

    def _filter_training_notes(self, notes: Sequence[Note], on_progress: ProgressCallback) -> list[Note]:
        previous, current, results = self._filtered_notes, dict[Note, Note](), list[Note]()
        character_count = 0
        for note in notes:
            filtered = current.get(note) or previous.get(note) or self._note_filter.filter_note(note)
            # Most notes pass unchanged, and then take memory once.
            current[filtered if filtered == note else note] = filtered
            results.append(filtered)
            if (character_count := character_count + count_characters(note)) > _PROGRESS_CHARACTER_COUNT:
                character_count = 0
                on_progress("filtering notes", len(results), len(notes))
        self._filtered_notes = current
        return results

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
        if not is_urgent and texts is not self._sampled_texts:
            # An earlier sample may have a note that has since been deleted.
            trainer.discard_earlier_samples()
            self._sampled_texts = texts
        return PreparedNotes(
            partial(trainer.adopt_sample, notes), partial(trainer.precompute_round, notes), sample.is_complete
        )

    def route_texts(self, texts: Sequence[Note], shared: Tensors) -> RoutedBatch:
        filtered, reports = compute_once(texts, self._note_filter, partial(self._read_notes, texts))
        words = {word for item in reports.values() for r in item.removals for word in r.result.unknown_words}
        trained_words = set()
        if select_words := getattr(self._trainer, "select_trained_words", None):
            trained_words = select_words(
                [word for word in words if not find_word_kind(fold_word(word))], shared
            )
        return FilteredBatch(filtered, self._trainer.route_texts(filtered, shared), reports, trained_words)

    def _read_notes(self, texts: Sequence[Note]) -> tuple[Sequence[Note], dict[int, NoteReport]]:
        notes, reports = self._note_filter.read_notes(texts)
        return RepeatedNotes(notes) if isinstance(texts, RepeatedNotes) else notes, reports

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
        self.check_new_network = getattr(model, "check_new_network", lambda: None)
        self._model = model
        implicit_cells = ImplicitCells.NONE
        if getattr(model, "reads_implicit_cells", False) and spec.options.get("numbers", True):
            is_moved = spec.options.get("revision", 1) != 1
            implicit_cells = ImplicitCells.MOVED if is_moved else ImplicitCells.COPIED
        self._note_filter = NoteFilter(
            spec.vocabulary or Vocabulary(),
            spec.get_columns(),
            getattr(model, "reads_records", False),
            implicit_cells,
        )

    def create_initial_weights(self, expert: int) -> Tensors | None:
        return self._model.create_initial_weights(expert)

    def create_trainer(self, clinic: str) -> Trainer:
        return cast(
            Trainer, FilteredTrainer(self._model.create_trainer(clinic), self._note_filter, self.spec)
        )


def filter_model(model: Model) -> Model:
    """Return `model` behind the vocabulary of its spec. A filtered model is returned as it is."""
    return model if isinstance(model, FilteredModel) else FilteredModel(model, model.spec)
