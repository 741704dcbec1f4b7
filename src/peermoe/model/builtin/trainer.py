"""One clinic's side of the built-in model."""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note, join_words
from peermoe.columns.note_filter import TEXT_FIELD
from peermoe.columns.record import INCOMPATIBLE_UNIT, UNTRAINED_VALUE
from peermoe.errors import InputError
from peermoe.model.acuity import count_acuities
from peermoe.model.basis import Basis
from peermoe.model.builtin import (
    gate,
    implicit_cells,
    layers,
    personal,
    personal_terms,
    selection,
)
from peermoe.model.builtin.familiarity import FamiliarityTest
from peermoe.model.builtin.features import (
    FeatureCache,
    HashRows,
    Indices,
    ParsedFeatures,
    extract_other_readings,
)
from peermoe.model.builtin.label_order import (
    compute_scaled_basis,
    is_ordered,
)
from peermoe.model.builtin.layers import GENERAL_LAYER, ROUTED_LAYER
from peermoe.model.builtin.local_update import TrainingBatch, compute_linear_deltas
from peermoe.model.builtin.measurements import LocalColumn
from peermoe.model.builtin.monotonicity import Component
from peermoe.model.builtin.notes import Notes, RoutedNotes, Texts, count_routes
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.remarks import mix_without_remarks
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, INITIAL_SCALE, Options, read_options
from peermoe.model.builtin.statistics import (
    MAX_VALIDATION_NOTE_COUNT,
    build_update,
    detect_uninformative_labels,
    measure_calibration,
)
from peermoe.model.builtin.trained_terms import select_encoder_sentences
from peermoe.model.deltas import find_bases
from peermoe.model.factors import Coordinates
from peermoe.model.ignored import UNTRAINED_WORDS, ScoredReading, UntrainedWords
from peermoe.model.prediction import EMPTY_TEXT, UNFAMILIAR_TEXT, UNTRAINED_MODEL
from peermoe.model.protocol import (
    SHARED,
    Change,
    ExpertLoader,
    ExpertUpdate,
    HeldOutScore,
    ModelSpec,
    RoutedBatch,
    SharedUpdate,
    Signature,
    Tensors,
    Vector,
)
from peermoe.model.repeated_notes import compute_once
from peermoe.model.sampling import NoteSample, SamplingTrainer, draw_sample
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.text.parsed_text import Reading

# The weight, in merges, of a clinic whose labels look unrelated to its notes.
_UNINFORMATIVE_LABEL_WEIGHT: Final = 0.03
# A signature's precision saturates near 20 notes, for each of 63 experts.
_MIN_SIGNATURE_BATCH_LENGTH: Final = 1500
# A personal tensor is named this, then the unit, a line break and the column. It holds `is_compatible`.
_COLUMN_PREFIX: Final = "column."


class _Solution(NamedTuple):
    round_number: int
    batch: TrainingBatch
    # Of the linear layers. An expert in `bases` has coordinates.
    deltas: dict[int, Vector]
    bases: dict[int, Basis]
    validation_rows: Indices
    calibration: dict[str, float]


class BuiltinTrainer(SamplingTrainer):
    has_short_training = True
    has_encoder = False
    shared_delta_names = ("linear",)

    def __init__(self, spec: ModelSpec, clinic: str, options: Options | None = None) -> None:
        self._spec = spec
        self._options = options or read_options(spec)
        self._columns = spec.list_indexed_columns()
        self._clinic = clinic
        self._offsets = np.zeros((EXPERT_COUNT, len(spec.labels)), np.float32)
        self._term_weights: Tensors = {}
        self._own_terms: Vector | None = None
        self.acuity_count = count_acuities(spec.labels) if spec.list_urgent_indices() else 0
        self._familiarity: tuple[Tensors, FamiliarityTest] | None = None
        # They are exported with the personal parts, for a trainer that has no notes to derive them from.
        self._local_columns: Mapping[str, LocalColumn] = {}
        self._feature_cache = FeatureCache(self._options)
        self.batch_length = self._options.max_training_note_count
        self.set_notes([], [])

    def set_notes(self, texts: Sequence[Note], label_indices: Sequence[int]) -> None:
        self.adopt_sample(
            self.prepare_sample(draw_sample(texts, label_indices, self.batch_length), ignore_progress)
        )

    def prepare_sample(self, sample: NoteSample, on_progress: ProgressCallback) -> Notes:
        features = self._feature_cache.extract_features(list(map(join_words, sample.texts)), on_progress)
        return Notes(sample, self._columns, self._options, features)

    def precompute_round(
        self, notes: Notes, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> Iterator[None]:
        notes.get_routed(shared)
        yield

    def adopt_sample(self, notes: Notes) -> None:
        self._notes = notes
        # Earlier notes follow a practice that the clinic has since changed.
        self._first_current_row = 0
        # The last joint solution, for `train_shared`.
        self._solution: _Solution | None = None
        # The held-out notes' routes and each layer's logits at the last personalisation, for `score_expert`.
        self._held_out_state: tuple[Indices, Vector] | None = None

    def copy_trainer(self) -> "BuiltinTrainer":
        """A fit replaces the attributes of the trainer and its notes, and changes none in place."""
        trainer = copy.copy(self)
        trainer.adopt_sample(self._notes.copy_notes())
        return trainer

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        sampled_counts = count_routes(self._notes.get_routed(shared).routes)
        return _filter_counts(np.maximum(self._notes.estimate_route_counts(shared), sampled_counts), 1)

    def list_incompatible_columns(self, shared: Tensors) -> list[str]:
        columns = self._update_local_columns(shared)
        return [name for name, column in columns.items() if not column.is_compatible]

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        return self._select_experts(self._notes, round_number, shared)

    def _select_experts(self, notes: Notes, round_number: int, shared: Tensors) -> dict[int, int]:
        counts, probabilities = self._count_examples(notes, shared)
        phase = self._create_generator(0, "experts").random()
        return {e: int(counts[e]) for e in selection.sample_experts(probabilities, phase, round_number)}

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        if not experts or self._notes.get_validation_mask(shared).all():
            return
        self._solution = solution = self._solve_round(round_number, shared, experts, load_expert)
        counts, _ = self._count_examples(self._notes, shared)
        for expert in experts:
            batch, deltas, count = solution.batch, solution.deltas, int(counts[expert])
            if batch.get_expert_mask(expert).sum() < (min_count := self._options.min_note_count):
                # Other clinics' saved work waits for this author, and a delta of zeros would not hide it.
                batch, count = batch.borrow_notes(expert, min_count), min_count
                if batch.get_expert_mask(expert).sum() < min_count:
                    continue
                deltas = self._solve_linear_layers(batch, shared, [expert], solution.bases, load_expert)
            linear = deltas.pop(expert)
            delta: dict[str, Change] = {"linear": Coordinates(linear) if expert in solution.bases else linear}
            delta |= self._compute_other_deltas(batch, expert, shared, load_expert(expert))
            yield ExpertUpdate(expert, delta, max(1, round(batch.weight * count)))

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        if np.count_nonzero(~self._notes.get_validation_mask(shared)) < self._options.min_note_count:
            return None
        solution = self._solution
        if solution is None or solution.round_number != round_number:
            solution = self._solve_round(round_number, shared, (), load_expert)
        weight, rows = solution.batch.weight, np.union1d(solution.batch.rows, solution.validation_rows)
        return SharedUpdate(
            build_update(self._notes, rows, shared, solution.deltas[SHARED], weight, self._options),
            max(1, round(weight * self._notes.total_count)),
            {name: weight * value for name, value in solution.calibration.items()} | {"row_count": len(rows)},
        )

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        notes = self._notes
        if not notes.count:
            return
        self._update_local_columns(shared)
        rows = notes.select_personal_rows(self.batch_length)
        routes, is_held_out = notes.get_routed(shared).routes[rows], notes.is_held_out[rows]
        logits = self._compute_training_logits(rows, shared, load_expert)
        self._held_out_state = routes[is_held_out], logits[:, :, is_held_out]
        logits, labels = logits.sum(axis=0), notes.labels[rows]
        start = personal.find_practice_change(logits, labels, routes) if notes.is_chronological else 0
        self._first_current_row = int(rows[start]) if start else 0
        if self._options.personalise:
            self._offsets = personal.fit_offsets(
                logits[:, start:], labels[start:], routes[start:], is_ordered(shared)
            )
            logits = personal.apply_offsets(logits[:, start:], routes[start:], self._offsets)
            self._fit_personal_weights(rows[start:], logits, shared, len(rows) < notes.total_count)

    def _fit_personal_weights(self, rows: Indices, logits: Vector, shared: Tensors, is_sample: bool) -> None:
        # In a sample of the notes, a repeated term can look like a single note's.
        if is_sample or not personal_terms.is_applicable(shared):
            self._term_weights, self._own_terms = {}, None
        else:
            routed = self._notes.get_routed(shared)
            if self._options.revision > 1:
                self._own_terms = personal_terms.list_own_terms(routed.terms.select_rows(rows))
            self._term_weights = personal_terms.fit_weights(
                routed.terms.select_rows(rows),
                routed.routes[rows],
                logits,
                self._notes.labels[rows],
                self._options.personalise_topics,
            )

    def _apply_personal_weights(self, batch: RoutedNotes, logits: Vector) -> Vector:
        logits = personal_terms.apply_weights(batch.terms, batch.routes, logits, self._term_weights)
        assert isinstance(batch.features, ParsedFeatures)
        if self._own_terms is None or not (terms := batch.features.untrained_terms):
            return logits
        return personal_terms.apply_own_weights(
            terms, batch.routes, logits, self._term_weights, self._own_terms
        )

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Residuals leave out the routed experts, so that they are comparable between cohorts.

        Held-out notes are left out too, because they must confirm what the signatures propose. The general
        expert has no signature and is never split, so that an exported model has no cohort's bias.
        """
        notes, routed = self._notes, self._notes.get_routed(shared)
        rows = notes.select_personal_rows(max(self.batch_length, _MIN_SIGNATURE_BATCH_LENGTH))
        rows = rows[~notes.is_held_out[rows] & (rows >= self._first_current_row)]
        if not len(rows):
            return {}
        routes = routed.routes[rows]
        logits = layers.compute_shared_logits(routed.terms.select_rows(rows), shared)
        logits += self._compute_expert_logits(rows, shared, load_expert(GENERAL_EXPERT))
        basis = compute_scaled_basis(shared)
        residuals = compute_residuals(compute_probabilities(logits), notes.labels[rows]).T @ basis
        residuals = gate.sum_by_route(residuals, routes)
        proxies = gate.sum_by_route(
            gate.compute_gate_inputs(notes.features.words.select_rows(rows), shared), routes
        )
        counts = _filter_counts(count_routes(routes), 1)
        return {
            expert: Signature(
                count,
                (proxies[expert] / count).astype("<f2").tobytes(),
                (residuals[expert] / count).astype("<f2").tobytes(),
            )
            for expert, count in counts.items()
            if expert != GENERAL_EXPERT
        }

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        """The other layers are as at the last `personalise_model`. Without one, no note is scored."""
        if self._held_out_state is None:
            return HeldOutScore(0, 0.0)
        routes, layer_logits = self._held_out_state
        is_scored = (routes == expert) | (expert == GENERAL_EXPERT)
        rows = np.flatnonzero(self._notes.is_held_out)[is_scored]
        if not len(rows):
            return HeldOutScore(0, 0.0)
        layer = GENERAL_LAYER if expert == GENERAL_EXPERT else ROUTED_LAYER
        logits = np.delete(layer_logits[:, :, is_scored], layer, axis=0).sum(axis=0)
        logits += self._compute_expert_logits(rows, shared, weights)
        return HeldOutScore(len(rows), float(compute_losses(logits, self._notes.labels[rows]).sum()))

    def route_texts(self, texts: Sequence[Note], shared: Tensors) -> RoutedNotes:
        batch = compute_once(texts, self._options, lambda: Texts(texts, self._columns, self._options))
        routed = self._route_request(batch, shared)
        if not (familiarity := self._get_familiarity(shared)):
            return routed
        ignored = dict(routed.ignored_cells)
        untrained_cells = {
            cell: f"{UNTRAINED_WORDS}: {cell.text}"
            for cell, quantiles in batch.measurements.list_cell_quantiles(shared)
            if familiarity.is_untrained_flag(cell, quantiles)
        }
        for cell, terms in batch.measurements.find_decisive_cells(shared).items():
            if cell not in untrained_cells and familiarity.is_rare_measurement(terms):
                untrained_cells[cell] = UNTRAINED_VALUE
        for row, note in enumerate(texts if untrained_cells else ()):
            for cell in () if isinstance(note, str) else note.cells:
                if cell in untrained_cells and (cell.column, INCOMPATIBLE_UNIT) not in ignored.get(row, ()):
                    ignored[row] = [*ignored.get(row, ()), (cell.column, untrained_cells[cell])]
        entry = self._columns[0].name if self._columns else TEXT_FIELD, UNTRAINED_VALUE
        for row in implicit_cells.find_untrained_rows(
            texts, familiarity, self._options, bool(self.acuity_count)
        ):
            ignored[row] = [*ignored.get(row, ()), entry]
        is_moved = self._options.revision > 1
        counts = [0 if isinstance(note, str) else len(note.implicit_cells) * is_moved for note in texts]
        return replace(routed, ignored_cells=ignored, moved_counts=counts)

    def _route_request(self, batch: Texts, shared: Tensors) -> RoutedNotes:
        local_columns, features = self._update_local_columns(shared), batch.features
        if self._options.revision == 1:
            return batch.route_notes(shared, local_columns)
        assert isinstance(features, ParsedFeatures)
        if familiarity := self._get_familiarity(shared):
            features = familiarity.trained_terms.select_features(features)
        paths = batch.measurements.list_paths(shared, local_columns) if self.acuity_count else None
        return replace(batch.route_notes(shared, local_columns, features), paths=paths)

    def list_encoder_texts(self, batch: RoutedNotes, notes: Sequence[Note], shared: Tensors) -> list[str]:
        """Return what an encoder reads of the `notes` of `batch`."""
        texts, features = list(map(join_words, notes)), batch.features
        assert isinstance(features, ParsedFeatures)
        if features.untrained_terms and (familiarity := self._get_familiarity(shared)):
            dropped = familiarity.trained_terms.list_dropped_words(features)
            return [select_encoder_sentences(text, dropped.get(row, ())) for row, text in enumerate(texts)]
        return texts

    def _update_local_columns(self, shared: Tensors) -> Mapping[str, LocalColumn]:
        if self._notes.count:
            self._local_columns = self._notes.measurements.check_columns(shared)
        return self._local_columns

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        assert isinstance(batch, RoutedNotes)
        assert isinstance(batch.features, ParsedFeatures)
        return mix_without_remarks(
            self.predict_component(batch, shared, experts),
            batch.paths,
            self.acuity_count,
            batch.features,
            partial(self._compute_part_logits, batch, shared, experts),
        )

    def predict_component(
        self, batch: RoutedNotes, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> Component:
        if not batch.terms.row_count:
            return Component(np.zeros((0, len(self._spec.labels)), np.float32), None)
        logits = self._compute_batch_logits(batch, shared, experts.__getitem__).sum(axis=0)
        logits = self._apply_personal_weights(batch, logits)
        probabilities = compute_probabilities(personal.apply_offsets(logits, batch.routes, self._offsets)).T
        if not batch.paths:
            return Component(probabilities, None)
        return Component(
            probabilities, self._compute_part_logits(batch, shared, experts, *batch.paths.split_terms())
        )

    def _compute_part_logits(
        self,
        batch: RoutedNotes,
        shared: Tensors,
        experts: Mapping[int, Tensors],
        terms: HashRows,
        rows: Indices,
    ) -> Vector:
        """Return what each row of `terms` adds to the logits of its note, which `rows` has."""
        routes, second_routes = (
            batch.routes[rows],
            None if batch.second_routes is None else batch.second_routes[rows],
        )
        logits = layers.compute_layer_logits(terms, routes, shared, experts.__getitem__, second_routes).sum(
            axis=0
        )
        return personal_terms.apply_weights(terms, routes, logits, self._term_weights)

    def find_abstain_reasons(
        self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> list[str | None]:
        assert isinstance(batch, RoutedNotes)
        if not batch.terms.row_count:
            return []
        # Every row has the bias term. Measurements without any text are a basis for an answer.
        is_measured, has_words = batch.is_measured, batch.features.words.lengths > 1
        is_empty = (batch.features.terms.lengths == 1) & ~(is_measured | has_words)
        if familiarity := self._get_familiarity(shared):
            is_filtered = self._spec.vocabulary.is_closed if self._spec.vocabulary else True
            is_unfamiliar = familiarity.detect_unfamiliar_texts(
                batch.features, is_filtered, batch.moved_counts
            )
            reason, is_refused = UNFAMILIAR_TEXT, is_unfamiliar & (has_words | ~is_measured)
        else:
            # Without a shared update there is no gate, and only API contributions can have trained expert 0.
            is_untrained = np.abs(experts[GENERAL_EXPERT]["linear"]).max() <= 2 * INITIAL_SCALE
            reason, is_refused = UNTRAINED_MODEL, np.full(len(is_empty), is_untrained)
        return [
            EMPTY_TEXT if empty else reason if refused else None
            for empty, refused in zip(is_empty.tolist(), is_refused.tolist(), strict=True)
        ]

    def find_untrained_words(
        self, batch: RoutedBatch, texts: Sequence[Note], shared: Tensors
    ) -> UntrainedWords:
        assert isinstance(batch, RoutedNotes)
        if not (familiarity := self._get_familiarity(shared)):
            return UntrainedWords()
        return familiarity.find_untrained_words(batch.features, texts, self.has_encoder)

    def score_other_readings(
        self,
        batch: RoutedBatch,
        texts: Sequence[Note],
        removal_neighbours: Sequence[str],
        shared: Tensors,
        experts: Mapping[int, Tensors],
        predict_readings: Callable[[RoutedNotes, Sequence[Reading]], Vector] | None = None,
    ) -> list[ScoredReading]:
        """`predict_readings` replaces this trainer's prediction, for a model that only reuses its rules."""
        assert isinstance(batch, RoutedNotes)
        if not (familiarity := self._get_familiarity(shared)):
            return []
        readings, features = extract_other_readings(
            batch.features, texts, removal_neighbours, familiarity.is_trained_phrase, self._options
        )
        if not features:
            return []
        notes = Texts([texts[reading.row] for reading in readings], self._columns, self._options, features)
        routed = self._route_request(notes, shared)
        probabilities = (
            predict_readings(routed, readings)
            if predict_readings
            else self.predict_batch(self._route_readings(routed, readings, batch, shared), shared, experts)
        )
        emergencies = defaultdict[int, list[str]](list)
        for index, term in familiarity.find_rare_emergencies(features):
            emergencies[index].append(term)
        return [
            ScoredReading(reading, probabilities[i], emergencies[i]) for i, reading in enumerate(readings)
        ]

    def select_trained_words(self, words: Sequence[str], shared: Tensors) -> set[str]:
        familiarity = self._get_familiarity(shared)
        return familiarity.select_trained_words(words) if words and familiarity else set()

    def _get_familiarity(self, shared: Tensors) -> FamiliarityTest | None:
        """Return None before the first shared update."""
        if not shared["linear_frequencies"].any():
            return None
        cached = self._familiarity
        if cached is None or cached[0] is not shared:
            is_acuity = bool(self._spec.list_urgent_indices())
            cached = self._familiarity = shared, FamiliarityTest(shared, self._options, is_acuity)
        return cached[1]

    def export_personal(self) -> Tensors:
        columns = _encode_columns(self._local_columns)
        own_terms = {} if self._own_terms is None else {personal_terms.OWN_TERMS: self._own_terms}
        return {"offsets": self._offsets, **self._term_weights, **own_terms, **columns}

    def import_personal(self, tensors: Tensors) -> None:
        shapes, columns = {}, {}
        for name, tensor in tensors.items():
            if name.startswith(_COLUMN_PREFIX):
                unit, _, column = name.removeprefix(_COLUMN_PREFIX).partition("\n")
                columns[column] = LocalColumn(unit, bool(tensor.any()))
            elif name != personal_terms.OWN_TERMS or tensor.ndim != 1 or not tensor.size:
                shapes[name] = tensor.shape
        term_shapes = dict.fromkeys(personal_terms.TENSOR_NAMES, (personal_terms.BUCKET_COUNT,))
        expected = {"offsets": self._offsets.shape, **term_shapes}
        if not shapes.items() <= expected.items():
            raise InputError(f"the personal tensors are {shapes}, expected a subset of {expected}")
        self._local_columns = columns
        own_terms = tensors.get(personal_terms.OWN_TERMS)
        self._own_terms = None if own_terms is None else np.array(own_terms, np.float32)
        self._offsets = np.array(tensors.get("offsets", np.zeros_like(self._offsets)), np.float32)
        self._term_weights = {
            name: np.array(tensors[name], np.float32) for name in term_shapes if name in tensors
        }

    # A model with further expert tensors overrides the next five methods.

    def _route_readings(
        self, routed: RoutedNotes, readings: Sequence[Reading], batch: RoutedNotes, shared: Tensors
    ) -> RoutedNotes:
        """Complete `routed`, which has the terms of other `readings` of `batch`, without a further expert."""
        rows = [reading.row for reading in readings]
        second_routes = None if batch.second_routes is None else batch.second_routes[rows]
        return replace(routed, routes=batch.routes[rows], second_routes=second_routes)

    def _compute_batch_logits(self, batch: RoutedNotes, shared: Tensors, load_expert: ExpertLoader) -> Vector:
        """Return each layer's logits, of shape (3, labels, notes)."""
        return layers.compute_layer_logits(
            batch.terms, batch.routes, shared, load_expert, batch.second_routes
        )

    def _compute_training_logits(self, rows: Indices, shared: Tensors, load_expert: ExpertLoader) -> Vector:
        """Return each layer's logits for `rows` of the clinic's notes."""
        routed = self._notes.get_routed(shared)
        second_routes = None if routed.second_routes is None else routed.second_routes[rows]
        return layers.compute_layer_logits(
            routed.terms.select_rows(rows), routed.routes[rows], shared, load_expert, second_routes
        )

    def _compute_expert_logits(self, rows: Indices, shared: Tensors, weights: Tensors) -> Vector:
        return layers.compute_expert_logits(self._notes.get_routed(shared).terms.select_rows(rows), weights)

    def _compute_other_deltas(
        self, batch: TrainingBatch, expert: int, shared: Tensors, weights: Tensors
    ) -> Mapping[str, Change]:
        """Return the delta of each tensor but `linear`. `batch.logits` includes the linear layers' step."""
        return {name: np.zeros_like(tensor) for name, tensor in weights.items() if name != "linear"}

    def _create_generator(self, round_number: int, purpose: str) -> np.random.Generator:
        return create_generator(self._spec.seed, self._clinic, round_number, purpose)

    def _count_examples(self, notes: Notes, shared: Tensors) -> tuple[Indices, NDArray[np.float64]]:
        """Return each expert's example count and its probability of being selected.

        A large clinic trains each expert in few rounds. Its counts are scaled up by the inverse probability's
        square root, a compromise between its notes' fair weight and the noise of one round.
        """
        counts = notes.count_training_notes(shared)
        # At a large site, one note of the sample stands for many.
        sampled_routes = notes.get_routed(shared).routes[notes.is_uniform & notes.get_training_mask(shared)]
        counts[count_routes(sampled_routes) < self._options.min_note_count] = 0
        probabilities = selection.compute_inclusion_probabilities(
            counts, shared["note_counts"], self._options.min_note_count, self._spec.experts_per_round
        )
        scales = np.sqrt(np.where(probabilities > 0, probabilities, 1))
        return np.rint(counts / scales).astype(np.intp), probabilities

    def _select_batch(self, notes: Notes, round_number: int, shared: Tensors) -> tuple[Indices, Indices]:
        """Return the round's training rows and validation rows."""
        is_validation = notes.get_validation_mask(shared)
        rows = np.flatnonzero(notes.is_uniform & ~is_validation)
        shuffled = self._create_generator(round_number, "rows").permutation(rows)
        is_selected = np.arange(len(rows)) < len(notes.limit_batch(shuffled, self.batch_length))
        if not is_selected.all():
            # A contribution must cover `min_note_count` notes, however rare its expert is in the batch.
            routes, is_trained = notes.get_routed(shared).routes[shuffled], ~notes.is_held_out[shuffled]
            for expert in self._select_experts(notes, round_number, shared):
                positions = np.flatnonzero(is_trained & ((routes == expert) | (expert == GENERAL_EXPERT)))
                is_selected[positions[: self._options.min_note_count]] = True
        return shuffled[is_selected], np.flatnonzero(is_validation)[-MAX_VALIDATION_NOTE_COUNT:]

    def _solve_linear_layers(
        self,
        batch: TrainingBatch,
        shared: Tensors,
        experts: Sequence[int],
        bases: Mapping[int, Basis],
        load_expert: ExpertLoader,
    ) -> dict[int, Vector]:
        linear_layers = {expert: load_expert(expert)["linear"] for expert in experts}
        general = load_expert(GENERAL_EXPERT)["linear"]
        return compute_linear_deltas(batch, shared, linear_layers, general, self._options, bases)

    def _solve_round(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> _Solution:
        notes, routed = self._notes, self._notes.get_routed(shared)
        rows, validation_rows = self._select_batch(notes, round_number, shared)
        logits, validation_logits = np.split(
            self._compute_training_logits(np.append(rows, validation_rows), shared, load_expert),
            [len(rows)],
            axis=2,
        )
        # The routed experts are left out, since a cohort of clinics with random labels memorises them.
        is_uninformative = detect_uninformative_labels(logits[:ROUTED_LAYER].sum(axis=0), notes.labels[rows])
        batch = TrainingBatch(
            rows,
            routed.terms.select_rows(rows),
            notes.labels[rows],
            routed.routes[rows],
            notes.is_held_out[rows],
            logits.sum(axis=0),
            _UNINFORMATIVE_LABEL_WEIGHT if is_uninformative else 1.0,
        )
        bases = {
            expert: basis
            for expert in experts
            if (basis := find_bases(self._spec, expert, load_expert(expert)).get("linear"))
        }
        deltas = self._solve_linear_layers(batch, shared, experts, bases, load_expert)
        available_count = notes.estimate_route_counts(shared, ~notes.get_validation_mask(shared))[
            GENERAL_EXPERT
        ]
        if len(rows) < (full_length := min(self.batch_length, available_count)):
            # Long notes make a small batch, and a full step would overfit it.
            for delta in deltas.values():
                delta *= np.float32(np.sqrt(len(rows) / full_length))
        return _Solution(
            round_number,
            batch,
            deltas,
            bases,
            validation_rows,
            measure_calibration(validation_logits.sum(axis=0), notes.labels[validation_rows]),
        )


def _filter_counts(counts: Indices, min_count: int) -> dict[int, int]:
    return {expert: count for expert, count in enumerate(counts.tolist()) if count >= min_count}


def _encode_columns(columns: Mapping[str, LocalColumn]) -> Tensors:
    return {
        f"{_COLUMN_PREFIX}{column.unit}\n{name}": np.array([column.is_compatible], np.float32)
        for name, column in columns.items()
    }
