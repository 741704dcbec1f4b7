"""The one point at which text enters a model, and therefore the one at which it is filtered."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, cast

from peermoe.model.columns import join_columns, split_columns
from peermoe.model.protocol import Model, ModelSpec, RoutedBatch, Tensors, Trainer, Vector
from peermoe.text import TextFilter, Vocabulary


@dataclass(frozen=True)
class FilteredBatch:
    texts: Sequence[str]
    trainer_batch: RoutedBatch

    @property
    def experts(self) -> Sequence[Sequence[int]]:
        return self.trainer_batch.experts


class FilteredTrainer:
    def __init__(
        self,
        trainer: Trainer,
        text_filter: TextFilter,
        columns: Sequence[str] = (),
        is_restored: bool = False,
    ) -> None:
        self.is_restored = is_restored
        self._trainer = trainer
        self._columns = columns
        self._text_filter = text_filter

    def filter_texts(self, texts: Sequence[str]) -> list[str]:
        filter_text = self._text_filter.filter_text
        if not self._columns[1:]:
            return list(map(filter_text, texts))
        # The names of the columns belong to the network and pass. Their values are filtered like text.
        return [
            join_columns(self._columns, [filter_text(text), *(cell and filter_text(cell) for cell in cells)])
            for text, cells in (split_columns(self._columns, note) for note in texts)
        ]

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        self._trainer.set_notes(self.filter_texts(texts), label_indices)

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        filtered = self.filter_texts(texts)
        return FilteredBatch(filtered, self._trainer.route_texts(filtered, shared))

    def predict_batch(self, batch: FilteredBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        return self._trainer.predict_batch(batch.trainer_batch, shared, experts)

    def __getattr__(self, name: str) -> Any:
        """No other method of a trainer takes text."""
        return getattr(self._trainer, name)


class FilteredModel:
    def __init__(self, model: Model, spec: ModelSpec) -> None:
        self.spec = spec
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
                self.spec.columns or (),
                bool(self.spec.is_restored),
            ),
        )


def filter_model(model: Model) -> Model:
    """Return `model` behind the vocabulary of its spec. A filtered model is returned as it is."""
    return model if isinstance(model, FilteredModel) else FilteredModel(model, model.spec)
