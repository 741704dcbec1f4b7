"""One clinic's side of the neural model: the built-in trainer, plus each expert's dense network."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.label_order import get_label_basis, get_label_variances
from peermoe.model.builtin.layers import GENERAL_LAYER, ROUTED_LAYER, compute_layer_logits
from peermoe.model.builtin.local_update import TrainingBatch, compute_prior_scale
from peermoe.model.builtin.measurements import split_measurements
from peermoe.model.builtin.notes import RoutedNotes, Texts
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.builtin.trainer import BuiltinTrainer, _Solution
from peermoe.model.factors import Factors
from peermoe.model.neural import gate
from peermoe.model.neural.dense import compute_dense_deltas, compute_dense_logits, create_zero_deltas
from peermoe.model.neural.embeddings import Embedder
from peermoe.model.neural.notes import EmbeddedNotes, NeuralNotes, route_embedded_notes
from peermoe.model.neural.spec import read_options
from peermoe.model.protocol import SHARED, ExpertLoader, ModelSpec, RoutedBatch, SharedUpdate, Tensors, Vector

# For each expert and round. The step's time and memory grow with it.
_MAX_DENSE_NOTE_COUNT: Final = 192
# Of the Gaussian prior on an output layer.
_PRIOR_PRECISION: Final = 0.02
# Precisions of the proximal term, per note. The general expert's is divided by the squared label count: with
# many labels the loss is flatter, and the merge dilutes each label's step with clinics that lack the label.
_GENERAL_PROXIMAL: Final = 0.75
_ROUTED_PROXIMAL: Final = 0.01
# The share of notes whose first phrase's terms are hidden from the dense networks' loss.
_PHRASE_DROPOUT_RATE: Final = 0.5


def _iterate_readers(routes: Indices) -> Iterator[tuple[int, int, Indices]]:
    """Yield the layer, the expert and the positions of the notes that read it."""
    yield GENERAL_LAYER, GENERAL_EXPERT, np.arange(len(routes))
    for expert in np.unique(routes[routes != GENERAL_EXPERT]).tolist():
        yield ROUTED_LAYER, expert, np.flatnonzero(routes == expert)


class NeuralTrainer(BuiltinTrainer):
    _notes: NeuralNotes

    def __init__(self, spec: ModelSpec, clinic: str, embedder: Embedder) -> None:
        self._embedder = embedder
        self._is_dense_trained = read_options(spec).train_dense
        super().__init__(spec, clinic)

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        embeddings = self._embedder.embed_notes(split_measurements(texts, self._columns)[0])
        # This discards the state that depends on the old notes.
        super().set_notes([], [])
        self._notes = NeuralNotes(texts, label_indices, self._columns, self._options, embeddings)

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        update = super().train_shared(round_number, shared, load_expert)
        if update is None:
            return None
        sums = gate.sum_statistics(self._notes.embeddings, self._notes.get_routed(shared).routes, shared)
        # The same factor as on the note counts, by which the coordinator divides.
        weight = update.tensors["note_counts"][GENERAL_EXPERT] / np.float32(self._notes.count)
        tensors = {**update.tensors, **{name: weight * values for name, values in sums.items()}}
        return SharedUpdate(tensors, update.example_count, update.scalars)

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        embeddings = self._embedder.embed_requests(split_measurements(texts, self._columns)[0])
        by_words = Texts(texts, self._columns, self._options).route_notes(shared)
        return route_embedded_notes(by_words, embeddings, shared)

    def _solve_round(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> _Solution:
        solution = super()._solve_round(round_number, shared, experts, load_expert)
        if experts:
            self._drop_first_phrases(solution, shared, load_expert)
        return solution

    def _drop_first_phrases(self, solution: _Solution, shared: Tensors, load_expert: ExpertLoader) -> None:
        """Remove the first phrase's terms from the logits, whose residual the dense networks then fit.

        That phrase usually words the complaint. Its effect so moves from those words to the experts, which an
        unseen wording still reaches through its embedding.
        """

        def load_linear(expert: int) -> Tensors:
            linear = (shared if expert == SHARED else load_expert(expert))["linear"]
            return {"linear": linear + solution.deltas[expert] if expert in solution.deltas else linear}

        batch = solution.batch
        draws = self._create_generator(solution.round_number, "dropout").random(len(batch.rows))
        positions = np.flatnonzero(~self._notes.is_single_phrase[batch.rows] & (draws < _PHRASE_DROPOUT_RATE))
        if len(rows := batch.rows[positions]):
            terms = self._notes.get_shortened_terms(shared).select_rows(rows)
            logits = compute_layer_logits(terms, batch.routes[positions], load_linear(SHARED), load_linear)
            self._add_dense_logits(logits, rows, shared, load_expert)
            batch.logits[:, positions] = logits.sum(axis=0)

    def _compute_batch_logits(self, batch: RoutedNotes, shared: Tensors, load_expert: ExpertLoader) -> Vector:
        assert isinstance(batch, EmbeddedNotes)
        logits = super()._compute_batch_logits(batch, shared, load_expert)
        for layer, expert, positions in _iterate_readers(batch.routes):
            logits[layer][:, positions] += compute_dense_logits(batch.inputs[positions], load_expert(expert))
        return logits

    def _compute_training_logits(self, rows: Indices, shared: Tensors, load_expert: ExpertLoader) -> Vector:
        logits = super()._compute_training_logits(rows, shared, load_expert)
        self._add_dense_logits(logits, rows, shared, load_expert)
        return logits

    def _add_dense_logits(
        self, logits: Vector, rows: Indices, shared: Tensors, load_expert: ExpertLoader
    ) -> None:
        for layer, expert, positions in _iterate_readers(self._notes.get_routed(shared).routes[rows]):
            dense_logits = self._notes.get_dense_logits(rows[positions], shared, load_expert(expert))
            logits[layer][:, positions] += dense_logits

    def _compute_expert_logits(self, rows: Indices, shared: Tensors, weights: Tensors) -> Vector:
        dense_logits = self._notes.get_dense_logits(rows, shared, weights)
        return super()._compute_expert_logits(rows, shared, weights) + dense_logits

    def _compute_other_deltas(
        self, batch: TrainingBatch, expert: int, shared: Tensors, weights: Tensors
    ) -> Mapping[str, Vector | Factors]:
        positions = np.flatnonzero(batch.get_expert_mask(expert))[:_MAX_DENSE_NOTE_COUNT]
        if not (self._is_dense_trained and len(positions) and gate.is_centred(shared)):
            return create_zero_deltas(weights)
        rows, logits = batch.rows[positions], batch.logits[:, positions]
        if expert == GENERAL_EXPERT:
            # Where the embedding has seen all that the terms have, the general network must suffice alone.
            # Otherwise the terms memorise each note before it has learned from it.
            is_alone = self._notes.is_single_phrase[rows]
            logits[:, is_alone] = self._notes.get_dense_logits(rows[is_alone], shared, weights)
        initial_logits, variances = logits.copy(), get_label_variances(shared)
        deltas = compute_dense_deltas(
            self._notes.get_routed(shared).inputs[rows],
            batch.labels[positions],
            logits,
            weights,
            get_label_basis(len(logits))[:, : len(variances)] * np.sqrt(variances),
            _PRIOR_PRECISION * compute_prior_scale(expert, shared),
            _GENERAL_PROXIMAL / len(logits) ** 2
            if expert == GENERAL_EXPERT
            else _ROUTED_PROXIMAL * len(logits),
        )
        # The next expert fits what this one leaves.
        batch.logits[:, positions] += logits - initial_logits
        return deltas
