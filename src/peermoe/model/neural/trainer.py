"""One clinic's side of the neural model: the built-in trainer, plus each expert's dense network."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note, join_words
from peermoe.errors import InputError
from peermoe.model.builtin.features import FeatureCache, Indices
from peermoe.model.builtin.label_order import compute_scaled_basis
from peermoe.model.builtin.layers import GENERAL_LAYER, ROUTED_LAYER, compute_layer_logits
from peermoe.model.builtin.local_update import TrainingBatch, compute_prior_scale
from peermoe.model.builtin.notes import Notes, RoutedNotes, Texts
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.builtin.trainer import BuiltinTrainer, _Solution
from peermoe.model.deltas import find_bases
from peermoe.model.neural import gate, personal_head
from peermoe.model.neural.dense import (
    compute_dense_deltas,
    compute_dense_logits,
    create_zero_deltas,
)
from peermoe.model.neural.embeddings import Embedder
from peermoe.model.neural.notes import (
    DenseLogitCache,
    EmbeddedNotes,
    NeuralNotes,
    remove_first_phrase,
    route_embedded_notes,
)
from peermoe.model.neural.spec import read_options
from peermoe.model.protocol import (
    SHARED,
    Change,
    ExpertLoader,
    ExpertUpdate,
    ModelSpec,
    SharedUpdate,
    Tensors,
    Vector,
)
from peermoe.model.sampling import NoteSample
from peermoe.progress import ProgressCallback
from peermoe.text.parsed_text import Reading

# For each expert and round. The step's time and memory grow with it.
_MAX_DENSE_NOTE_COUNT: Final = 192
# In notes. A round that opens waits for one step.
_PRECOMPUTE_STEP_LENGTH: Final = 256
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


def _is_dense_note(notes: NeuralNotes, rows: Indices) -> NDArray[np.bool_]:
    return np.asarray(~(notes.is_held_out[rows] | notes.has_unique_word[rows]), bool)


class NeuralTrainer(BuiltinTrainer):
    _notes: NeuralNotes
    has_encoder = True
    # Encoding a part takes 3 s, or 15 s with long notes.
    urgent_part_count = 1

    def __init__(self, spec: ModelSpec, clinic: str, embedder: Embedder) -> None:
        self._embedder = embedder
        self._is_dense_trained = read_options(spec).train_dense
        self._shortened_feature_cache = FeatureCache(read_options(spec))
        self._logit_cache = DenseLogitCache()
        self._head: Vector | None = None
        super().__init__(spec, clinic)

    def prepare_sample(self, sample: NoteSample, on_progress: ProgressCallback) -> NeuralNotes:
        texts, shortened = list(map(join_words, sample.texts)), list(map(remove_first_phrase, sample.texts))
        shortened_features = self._shortened_feature_cache.extract_features(
            list(map(join_words, shortened)), on_progress
        )
        return NeuralNotes(
            sample,
            self._columns,
            self._options,
            self._feature_cache.extract_features(texts, on_progress),
            Texts(shortened, self._columns, self._options, shortened_features),
            self._embedder.embed_notes(texts, sample.is_complete, on_progress),
            self._logit_cache,
        )

    def discard_earlier_samples(self) -> None:
        self._embedder.discard_other_notes()

    def precompute_round(
        self, notes: Notes, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> Iterator[None]:
        assert isinstance(notes, NeuralNotes)
        yield from super().precompute_round(notes, round_number, shared, load_expert)
        rows, routed = np.append(*self._select_batch(notes, round_number, shared)), notes.get_routed(shared)
        yield from self._logit_cache.products.replace_products(
            [
                (load_expert(expert)["hidden"], routed.inputs[part[positions]])
                for part in (notes.select_personal_rows(self.batch_length), rows)
                for _, expert, positions in _iterate_readers(routed.routes[part])
            ]
        )
        for _, expert, positions in _iterate_readers(routed.routes[rows]):
            for start in range(0, len(positions), _PRECOMPUTE_STEP_LENGTH):
                step_rows = rows[positions[start : start + _PRECOMPUTE_STEP_LENGTH]]
                notes.get_dense_logits(step_rows, shared, load_expert(expert))
                yield

    def _trains_dense(self, shared: Tensors) -> bool:
        return self._is_dense_trained and gate.is_centred(shared)

    def _lacks_dense_notes(self, notes: Notes, rows: Indices, shared: Tensors) -> bool:
        """A dense delta of zeros would count as a batch's third term, and not hide the other two."""
        assert isinstance(notes, NeuralNotes)
        count = int(np.count_nonzero(_is_dense_note(notes, rows)))
        return self._trains_dense(shared) and count < self._options.min_note_count

    def _select_experts(self, notes: Notes, round_number: int, shared: Tensors) -> dict[int, int]:
        if self._lacks_dense_notes(notes, np.flatnonzero(notes.get_training_mask(shared)), shared):
            return {}
        return super()._select_experts(notes, round_number, shared)

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        rows, _ = self._select_batch(self._notes, round_number, shared)
        if not self._lacks_dense_notes(self._notes, rows, shared):
            yield from super().train_experts(round_number, shared, experts, load_expert)

    def _select_dense_positions(self, rows: Indices, is_own: NDArray[np.bool_]) -> Indices:
        """Return the positions in `rows` of an expert's own notes, and of others up to `min_note_count`."""
        positions = np.flatnonzero(_is_dense_note(self._notes, rows))
        count = max(np.count_nonzero(is_own[positions]), self._options.min_note_count)
        return positions[np.argsort(~is_own[positions], kind="stable")][: min(count, _MAX_DENSE_NOTE_COUNT)]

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

    def route_texts(self, texts: Sequence[Note], shared: Tensors) -> RoutedNotes:
        routed = super().route_texts(texts, shared)
        embeddings = self._embedder.embed_requests(self.list_encoder_texts(routed, texts, shared))
        return route_embedded_notes(routed, embeddings, shared)

    def export_personal(self) -> Tensors:
        return {**super().export_personal(), **({} if self._head is None else {"head": self._head})}

    def import_personal(self, tensors: Tensors) -> None:
        head, shape = tensors.get("head"), (len(self._spec.labels), self._spec.expert_shapes["hidden"][1])
        if head is not None and head.shape != shape:
            raise InputError(f"the personal tensor 'head' has shape {head.shape}, expected {shape}")
        super().import_personal({name: tensor for name, tensor in tensors.items() if name != "head"})
        self._head = None if head is None else np.array(head, np.float32)

    def _fit_personal_weights(self, rows: Indices, logits: Vector, shared: Tensors, is_sample: bool) -> None:
        super()._fit_personal_weights(rows, logits, shared, is_sample)
        if personal_head.is_applicable(shared):
            inputs = self._notes.get_routed(shared).inputs[rows]
            self._head = personal_head.fit_weights(inputs, logits, self._notes.labels[rows])
        else:
            self._head = None

    def _apply_personal_weights(self, batch: RoutedNotes, logits: Vector) -> Vector:
        assert isinstance(batch, EmbeddedNotes)
        logits, head = super()._apply_personal_weights(batch, logits), self._head
        return logits if head is None else logits + head @ batch.inputs.T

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
            if (delta := solution.deltas.get(expert)) is None:
                return {"linear": linear}
            basis = solution.bases.get(expert)
            return {"linear": linear + (basis.expand_coordinates(delta) if basis else delta)}

        batch = solution.batch
        draws = self._create_generator(solution.round_number, "dropout").random(len(batch.rows))
        positions = np.flatnonzero(~self._notes.is_single_phrase[batch.rows] & (draws < _PHRASE_DROPOUT_RATE))
        if len(rows := batch.rows[positions]):
            terms = self._notes.get_shortened_terms(shared).select_rows(rows)
            logits = compute_layer_logits(terms, batch.routes[positions], load_linear(SHARED), load_linear)
            self._add_dense_logits(logits, rows, shared, load_expert)
            batch.logits[:, positions] = logits.sum(axis=0)

    def _route_readings(
        self, routed: RoutedNotes, readings: Sequence[Reading], batch: RoutedNotes, shared: Tensors
    ) -> RoutedNotes:
        embeddings = self._embedder.embed_requests([reading.text for reading in readings])
        routes = batch.routes[[reading.row for reading in readings]]
        return replace(route_embedded_notes(routed, embeddings, shared), routes=routes)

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
    ) -> Mapping[str, Change]:
        bases = find_bases(self._spec, expert, weights)
        if not self._trains_dense(shared):
            return create_zero_deltas(weights, bases)
        is_own = (self._notes.get_routed(shared).routes[batch.rows] == expert) | (expert == GENERAL_EXPERT)
        positions = self._select_dense_positions(batch.rows, is_own)
        rows, logits = batch.rows[positions], batch.logits[:, positions]
        if expert == GENERAL_EXPERT:
            # Where the embedding has seen all that the terms have, the general network must suffice alone.
            # Otherwise the terms memorise each note before it has learned from it.
            is_alone = self._notes.is_single_phrase[rows]
            logits[:, is_alone] = self._notes.get_dense_logits(rows[is_alone], shared, weights)
        initial_logits = logits.copy()
        inputs = self._notes.get_routed(shared).inputs[rows]
        deltas = compute_dense_deltas(
            inputs,
            batch.labels[positions],
            logits,
            weights,
            bases,
            compute_scaled_basis(shared),
            _PRIOR_PRECISION * compute_prior_scale(expert, shared),
            _GENERAL_PROXIMAL / len(logits) ** 2
            if expert == GENERAL_EXPERT
            else _ROUTED_PROXIMAL * len(logits),
            self._logit_cache.products,
        )
        # The next expert fits what this one leaves.
        batch.logits[:, positions] += (logits - initial_logits) * is_own[positions]
        return deltas
