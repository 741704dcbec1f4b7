"""One clinic's side of the transformer."""

import copy
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note, Record, join_words
from peermoe.errors import InputError
from peermoe.model.budget import UNLIMITED_BUDGET, TrainingBudget
from peermoe.model.builtin import gate
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.label_order import compute_scaled_basis, is_ordered
from peermoe.model.builtin.measurements import IgnoredCells
from peermoe.model.builtin.monotonicity import Component, mix_components
from peermoe.model.builtin.notes import Notes, RoutedNotes, count_routes
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.builtin.statistics import build_update, detect_uninformative_labels
from peermoe.model.builtin.trainer import BuiltinTrainer
from peermoe.model.factors import Coordinates
from peermoe.model.ignored import ScoredReading, UntrainedWords
from peermoe.model.prediction import UNTRAINED_MODEL
from peermoe.model.protocol import (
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
from peermoe.model.sampling import NoteSample, SamplingTrainer, draw_sample
from peermoe.model.transformer import denials, forward, initial_head, personal
from peermoe.model.transformer.activations import ActivationCache
from peermoe.model.transformer.cohort import COHORT_EXPERT, compute_head_step, list_common_experts
from peermoe.model.transformer.encoder import has_bfloat16_instructions
from peermoe.model.transformer.features import FeatureCache
from peermoe.model.transformer.local_update import Examples, LocalTraining
from peermoe.model.transformer.options import HEAD_WEIGHT, TERM_WEIGHTS, read_options
from peermoe.model.transformer.terms import compute_term_delta, create_design
from peermoe.model.transformer.weights import Expert, WeightComposer
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.text.parsed_text import Reading, remove_negated_words

# The general expert makes a pass over a clinic's notes in this many rounds, unless they are very few or many.
_ROUNDS_PER_PASS: Final = 8
_MIN_GENERAL_NOTE_COUNT: Final = 16
# Over all routed experts of a round.
_MAX_ROUTED_NOTE_COUNT: Final = 32
_MAX_PERSONAL_NOTE_COUNT: Final = 512
# The matcher counts no more of a clinic's held-out notes.
_MAX_SCORED_NOTE_COUNT: Final = 100
# For the term model, the signatures and the shared update, none of which runs the encoder.
_MAX_TERM_NOTE_COUNT: Final = 1024
# The encoder's time grows with the length of the notes, so it gets fewer of those above this mean.
_MAX_MEAN_CHARACTER_COUNT: Final = 150
# The learning rate falls linearly between these counts of shared updates, to this share. The count starts
# again when the network's notes have grown threefold, and falls back when they have a new topic.
_ANNEALING_UPDATE_COUNTS: Final = (20, 40)
_FINAL_RATE_SHARE: Final = 0.1
# A merge of four or more contributions doubles their mean.
_MERGE_SCALE: Final = np.float32(2)
# The weight, in merges, of a clinic whose labels look unrelated to its notes.
_UNINFORMATIVE_LABEL_WEIGHT: Final = 0.03
# A clinic's bias recurs in each topic's signature, and would outweigh the practices. Without any of it, the
# matcher finds no groups. See journal/transformer-model.md.
_SIGNATURE_BIAS_SHARE: Final = np.float32(0.5)
# Notes per step of `precompute_round`, for whose end an opening round waits, and per step of a prediction.
_PRECOMPUTATION_STEP_LENGTH: Final = 24
_PREDICTION_STEP_LENGTH: Final = 512
# It separates the exported personal tensors from those of the built-in model.
_PERSONAL_PREFIX: Final = "transformer."
_TEMPERATURE: Final = f"{_PERSONAL_PREFIX}temperature"


class TrainingNotes(NamedTuple):
    parsed: Notes
    # What the encoder reads.
    texts: Sequence[str]

    def select_texts(self, rows: Indices) -> list[str]:
        return [self.texts[row] for row in rows.tolist()]

    def limit_rows(self, rows: Indices, max_count: int, min_count: int, length_factor: int = 1) -> Indices:
        """Return the first `max_count` of `rows`, or as few as `min_count` if they are long notes."""
        lengths = np.cumsum([len(self.texts[row]) for row in rows[:max_count]])
        max_length = max_count * length_factor * _MAX_MEAN_CHARACTER_COUNT
        return rows[: max(np.count_nonzero(lengths <= max_length), min_count)]


@dataclass(frozen=True)
class TransformerBatch:
    routed: RoutedNotes
    texts: Sequence[str]
    notes: Sequence[Note]
    common_experts: tuple[int, ...]

    @cached_property
    def experts(self) -> Sequence[Sequence[int]]:
        return [[*self.common_experts, *experts[1:]] for experts in self.routed.experts]

    @property
    def ignored_cells(self) -> IgnoredCells:
        return self.routed.ignored_cells


def _replace_words(note: Note, text: str) -> Note:
    """Return `note` with its numbers and codes, and with `text` in place of all its words."""
    if isinstance(note, str):
        return text
    cells = tuple(msgspec.structs.replace(cell, words="") for cell in note.cells)
    return Record(text, cells, note.implicit_cells)


def _count_examples(selected: Mapping[int, Indices], term_rows: Indices) -> dict[int, int]:
    """The limit on a large clinic's time does not lower its weight."""
    return {
        expert: max(len(rows), len(term_rows) // _ROUNDS_PER_PASS * (expert == GENERAL_EXPERT))
        for expert, rows in selected.items()
    }


def _split_texts(texts: Sequence[str]) -> list[Sequence[str]]:
    """Texts of similar length share a step, and so need little padding."""
    ordered, length = sorted(texts, key=len), _PRECOMPUTATION_STEP_LENGTH
    return [ordered[start : start + length] for start in range(0, len(ordered), length)]


class TransformerTrainer(SamplingTrainer):
    scoring_step_length = 16

    def __init__(self, spec: ModelSpec, clinic: str, composer: WeightComposer) -> None:
        self._spec, self._clinic, self._composer = spec, clinic, composer
        self._options = options = read_options(spec)
        self._input_options = options.create_input_options()
        # It parses, routes and checks notes as in the other shipped models. Only a blend trains it.
        builtin_spec = msgspec.structs.replace(spec, experts_per_round=1 + options.routed_experts_per_round)
        self._builtin = BuiltinTrainer(builtin_spec, clinic, self._input_options)
        self._builtin.has_encoder = True
        self._uses_bfloat16 = (
            options.bfloat16 and has_bfloat16_instructions() and not composer.encoder.has_kernels
        )
        self.has_short_training = composer.encoder.has_kernels
        self._activations = ActivationCache(composer.encoder, self._uses_bfloat16)
        self._features = FeatureCache(composer, self._activations, self._uses_bfloat16)
        # Whether the last personal fit used estimated features, which `precompute_round` replaces.
        self.has_provisional_fit = False
        self._training = LocalTraining(spec, composer, self._uses_bfloat16)
        self._time_budget = UNLIMITED_BUDGET
        self._personal = personal.create_zero_parts(*spec.expert_shapes[HEAD_WEIGHT])
        # It divides the personalised logits, and so changes no label.
        self._temperature: Vector | None = None
        # As at the last `personalise_model`, for `score_expert`.
        self._common_experts: dict[int, Expert] = {}
        self.batch_length = _MAX_TERM_NOTE_COUNT
        self.set_notes([], [])

    # Notes

    def set_notes(self, texts: Sequence[Note], label_indices: Sequence[int]) -> None:
        sample = draw_sample(texts, label_indices, self.batch_length)
        self.adopt_sample(self.prepare_sample(sample, ignore_progress))

    def prepare_sample(self, sample: NoteSample, on_progress: ProgressCallback) -> TrainingNotes:
        return TrainingNotes(
            self._builtin.prepare_sample(sample, on_progress), list(map(join_words, sample.texts))
        )

    def precompute_round(
        self, notes: TrainingNotes, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> Iterator[None]:
        """Only what a round does not train is computed: the lower layers' output, and the heads' inputs."""
        (successor := self.copy_trainer()).adopt_sample(notes)
        selected = successor._list_rows(round_number, shared, successor.select_experts(round_number, shared))
        rows = [r for expert, r in selected.items() if expert not in list_common_experts(shared)[1:]]
        for part in _split_texts([text for expert_rows in rows for text in notes.select_texts(expert_rows)]):
            yield
            self._activations.load_states(part)
        general, texts = load_expert(GENERAL_EXPERT), notes.select_texts(self._select_personal_rows(notes))
        yield
        self._composer.get_version(general).prepare_training()
        for part in _split_texts(self._features.list_inexact_texts(texts, general)):
            yield
            self._features.compute_features(part, general)

    def adopt_sample(self, notes: TrainingNotes) -> None:
        self._builtin.adopt_sample(notes.parsed)
        self._notes = notes

    def copy_trainer(self) -> "TransformerTrainer":
        """A fit replaces the attributes of the trainer, and changes none in place."""
        trainer = copy.copy(self)
        trainer._builtin = self._builtin.copy_trainer()
        trainer.adopt_sample(self._notes._replace(parsed=self._notes.parsed.copy_notes()))
        return trainer

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        usage = self._builtin.count_usage(shared)
        return usage and usage | dict.fromkeys(list_common_experts(shared), usage[GENERAL_EXPERT])

    def list_incompatible_columns(self, shared: Tensors) -> list[str]:
        return self._builtin.list_incompatible_columns(shared)

    def _create_generator(self, *key: object) -> np.random.Generator:
        return create_generator(self._spec.seed, self._clinic, *key)

    def _get_training_mask(self, notes: Notes, shared: Tensors) -> NDArray[np.bool_]:
        return notes.is_uniform

    def _select_rows(self, notes: TrainingNotes, round_number: int, shared: Tensors, expert: int) -> Indices:
        """Return the notes on which the expert's layers train in this round: none, or `min_note_count`."""
        parsed, min_count = notes.parsed, self._options.min_note_count
        is_trained = self._get_training_mask(parsed, shared)
        if expert != GENERAL_EXPERT:
            is_trained = is_trained & ~parsed.is_held_out
        if expert in list_common_experts(shared)[1:]:
            # The personal fit has cached their features.
            rows = self._select_personal_rows(notes)
            is_trained = ~parsed.is_held_out[rows]
            return np.extract(is_trained & (is_trained.sum() >= min_count), rows)
        if expert == GENERAL_EXPERT:
            rows = self._create_generator("order").permutation(parsed.count)
            rows = rows[is_trained[rows]]
            count = max(len(rows) // _ROUNDS_PER_PASS, _MIN_GENERAL_NOTE_COUNT)
            count = len(notes.limit_rows(rows[:count], self._options.max_training_note_count, min_count))
            return np.roll(rows, -round_number * count)[: count * (len(rows) >= min_count)]
        rows = np.flatnonzero(is_trained)
        rows = self._create_generator(round_number, "rows", expert).permutation(rows)
        # Other clinics' saved work may wait for this author, so other topics' notes make up the minimum.
        is_other = parsed.get_routed(shared).routes[rows] != expert
        count = max(int(np.count_nonzero(~is_other)), min_count) * (len(rows) >= min_count)
        max_count = _MAX_ROUTED_NOTE_COUNT // max(self._options.routed_experts_per_round, 1)
        return notes.limit_rows(rows[np.argsort(is_other, kind="stable")[:count]], max_count, min_count)

    def _select_term_rows(self, round_number: int, shared: Tensors) -> Indices:
        parsed = self._notes.parsed
        rows = np.flatnonzero(self._get_training_mask(parsed, shared))
        rows = self._create_generator(round_number, "terms").permutation(rows)
        return np.sort(parsed.limit_batch(rows, _MAX_TERM_NOTE_COUNT))

    def _select_personal_rows(self, notes: TrainingNotes) -> Indices:
        """Return the latest notes, unless the export is sorted by label."""
        rows = np.arange(notes.parsed.count)[::-1]
        rows = rows if notes.parsed.is_chronological else self._create_generator("personal").permutation(rows)
        # Most of them are encoded between rounds, so they may be longer.
        return notes.limit_rows(rows, _MAX_PERSONAL_NOTE_COUNT, self._options.min_note_count, length_factor=2)

    # Training

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        experts = set(self._builtin.select_experts(round_number, shared))
        if self._options.routed_experts_per_round and shared[initial_head.FEATURE_MEAN].any():
            experts.add(COHORT_EXPERT)
        selected = self._list_rows(round_number, shared, sorted(experts))
        return _count_examples(selected, self._select_term_rows(round_number, shared))

    def _list_rows(self, round_number: int, shared: Tensors, experts: Iterable[int]) -> dict[int, Indices]:
        selected = {
            expert: self._select_rows(self._notes, round_number, shared, expert) for expert in experts
        }
        return {expert: rows for expert, rows in selected.items() if len(rows)}

    def limit_training_time(self, budget: TrainingBudget) -> None:
        """For the next `train_experts`, which still trains each expert on `min_note_count` notes."""
        self._time_budget = budget

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        notes, labels = self._notes, self._notes.parsed.labels
        budget, self._time_budget = self._time_budget, UNLIMITED_BUDGET
        # The notes may have changed since `select_experts`.
        if not (selected := self._list_rows(round_number, shared, experts)):
            return
        general, routed_notes = load_expert(GENERAL_EXPERT), notes.parsed.get_routed(shared)
        term_rows = self._select_term_rows(round_number, shared)
        counts = _count_examples(selected, term_rows)
        term_design = create_design(routed_notes, term_rows, shared)
        term_logits = term_design.multiply_weights(general[TERM_WEIGHTS])
        weight = (
            _UNINFORMATIVE_LABEL_WEIGHT if detect_uninformative_labels(term_logits, labels[term_rows]) else 1
        )
        bias = personal.fit_bias(term_logits, labels[term_rows])
        rate = float(np.interp(shared["update_count"][0], _ANNEALING_UPDATE_COUNTS, (1, _FINAL_RATE_SHARE)))

        def create_examples(expert: int, rows: Indices, head: Vector, offsets: Vector) -> Examples:
            generator = self._create_generator(round_number, expert)
            states = self._activations.load_states(notes.select_texts(rows))
            return Examples(
                states, labels[rows], head, offsets, shared[initial_head.FEATURE_MEAN], generator, budget
            )

        for expert, rows in selected.items():
            if expert not in list_common_experts(shared) and not budget.allows_step(0):
                rows = rows[: self._options.min_note_count]
            design, delta = create_design(routed_notes, rows, shared), dict[str, Change]()
            if expert == GENERAL_EXPERT:
                examples = create_examples(
                    expert, rows, *forward.compose_encoder_head(design, shared, general)
                )
                step = self._training.train_general(round_number, shared, general, examples, rate)
                delta[TERM_WEIGHTS] = compute_term_delta(
                    term_design, labels[term_rows], general[TERM_WEIGHTS], shared
                )
            elif expert in list_common_experts(shared):
                logits, features = self._compute_training_logits(rows, shared, load_expert)
                step = compute_head_step(logits + bias, features, labels[rows], load_expert(expert), shared)
                step = {name: values * np.float32(rate**0.5) for name, values in step.items()}
            else:
                head, offsets = forward.compose_head(design, shared, load_expert, expert)
                examples = create_examples(expert, rows, head, offsets + bias)
                step = self._training.train_routed(expert, general, load_expert(expert), examples)
            delta |= {name: Coordinates(values / _MERGE_SCALE) for name, values in step.items()}
            yield ExpertUpdate(expert, delta, max(1, round(weight * counts[expert])))

    def handle_rollback(self) -> None:
        """The momentum would apply the withdrawn steps again."""
        self._training.discard_momentum()

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        parsed, rows = self._notes.parsed, self._select_term_rows(round_number, shared)
        if len(rows) < self._options.min_note_count:
            return None
        tensors = build_update(parsed, rows, shared, shared["linear"], 1.0, self._input_options)
        tensors.pop("linear", None)
        tensors |= self._sum_features(shared, load_expert)
        return SharedUpdate(tensors, parsed.total_count, {"row_count": len(rows)})

    def _sum_features(self, shared: Tensors, load_expert: ExpertLoader) -> dict[str, Vector]:
        """Before the initial head is fitted, the mean by which features are centred is zero."""
        if not initial_head.get_update_shapes(shared):
            return {}
        rows = self._select_personal_rows(self._notes)
        _, features = self._compute_training_logits(rows, shared, load_expert)
        return initial_head.sum_features(features, self._notes.parsed.labels[rows], len(self._spec.labels))

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        self._common_experts = {expert: load_expert(expert) for expert in list_common_experts(shared)}
        self._builtin.list_incompatible_columns(shared)
        self.has_provisional_fit = False
        if self._options.personalise and len(rows := self._select_personal_rows(self._notes)):
            parsed = self._notes.parsed
            logits, features = self._compute_training_logits(rows, shared, load_expert)
            routes, texts = parsed.get_routed(shared).routes[rows], self._notes.select_texts(rows)
            self.has_provisional_fit = bool(
                self._features.list_inexact_texts(texts, load_expert(GENERAL_EXPERT))
            )
            self._personal = personal.fit_parts(
                logits,
                features,
                routes,
                parsed.labels[rows],
                is_ordered(shared),
                self._common_experts.get(COHORT_EXPERT),
            )
            if self._options.revision > 1 and COHORT_EXPERT in self._common_experts:
                factor = personal.measure_amplification(self._personal, logits, features, routes)
                self._temperature = np.array([factor], np.float32)

    def _compute_training_logits(
        self, rows: Indices, shared: Tensors, load_expert: ExpertLoader
    ) -> tuple[Vector, Vector]:
        """Return the logits and the centred features, without the routed experts' changes of the layers."""
        routed, texts = self._notes.parsed.get_routed(shared), self._notes.select_texts(rows)
        features = self._features.load_features(texts, load_expert(GENERAL_EXPERT))
        features -= shared[initial_head.FEATURE_MEAN]
        design = create_design(routed, rows, shared)
        return forward.compute_logits(features, design, routed.routes[rows], shared, load_expert), features

    # Matching

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Residuals are the term model's, which needs no encoder and is the same in every cohort.

        The general expert has no signature and is never split, so that an export has no cohort's bias.
        """
        parsed, rows = self._notes.parsed, self._select_term_rows(0, shared)
        if not len(rows := rows[~parsed.is_held_out[rows]]):
            return {}
        routed = parsed.get_routed(shared)
        logits = create_design(routed, rows, shared).multiply_weights(
            load_expert(GENERAL_EXPERT)[TERM_WEIGHTS]
        )
        logits += _SIGNATURE_BIAS_SHARE * personal.fit_bias(logits, parsed.labels[rows])
        residuals = compute_residuals(compute_probabilities(logits), parsed.labels[rows]).T
        inputs = gate.compute_gate_inputs(parsed.features.words.select_rows(rows), shared)
        routes = routed.routes[rows]
        sums = [
            gate.sum_by_route(values, routes) for values in (inputs, residuals @ compute_scaled_basis(shared))
        ]
        counts = count_routes(routes)
        counts[COHORT_EXPERT] = len(rows)
        for total in sums:
            total[COHORT_EXPERT] = total.sum(axis=0)
        return {
            expert: Signature(count, *((total[expert] / count).astype("<f2").tobytes() for total in sums))
            for expert, count in enumerate(counts.tolist())
            if count and expert != GENERAL_EXPERT
        }

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        """Without an earlier `personalise_model`, no note is scored."""
        parsed, routes = self._notes.parsed, self._notes.parsed.get_routed(shared).routes
        rows = np.flatnonzero(parsed.is_held_out & ((routes == expert) | (expert == COHORT_EXPERT)))[::-1]
        rows = self._notes.limit_rows(rows, _MAX_SCORED_NOTE_COUNT, 1)
        if not (self._common_experts and len(rows)):
            return HeldOutScore(0, 0.0)
        experts, texts = self._common_experts | {expert: weights}, self._notes.select_texts(rows)
        routes = np.where(routes[rows] == expert, expert, GENERAL_EXPERT)
        if expert == COHORT_EXPERT:
            features = self._features.load_features(texts, experts[GENERAL_EXPERT])
        else:
            states = self._activations.load_states(texts)
            features = self._composer.compute_features(states, routes, experts, self._uses_bfloat16)
        features -= shared[initial_head.FEATURE_MEAN]
        design = create_design(parsed.get_routed(shared), rows, shared)
        logits = forward.compute_logits(features, design, routes, shared, experts.__getitem__)
        return HeldOutScore(len(rows), float(compute_losses(logits, parsed.labels[rows]).sum()))

    # Prediction

    def route_texts(self, texts: Sequence[Note], shared: Tensors) -> RoutedBatch:
        routed = self._builtin.route_texts(texts, shared)
        encoder_texts = self._builtin.list_encoder_texts(routed, texts, shared)
        return TransformerBatch(routed, encoder_texts, texts, list_common_experts(shared))

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        assert isinstance(batch, TransformerBatch)
        components = self._predict_components(batch, shared, experts)
        result = mix_components(components, batch.routed.paths, self._builtin.acuity_count)
        if self._temperature is not None:
            result **= 1 / self._temperature
            result /= result.sum(axis=1, keepdims=True)
        return result

    def _predict_components(
        self, batch: TransformerBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> list[Component]:
        def predict_without_denials(rows: Indices) -> Vector:
            texts = [remove_negated_words(batch.texts[row]) for row in rows]
            notes: Sequence[Note] = texts
            if self._options.revision > 1:
                notes = [
                    _replace_words(batch.notes[row], text) for row, text in zip(rows, texts, strict=True)
                ]
            # `experts` has only those of the original notes.
            routed = replace(self._builtin.route_texts(notes, shared), routes=batch.routed.routes[rows])
            return self._compute_probabilities(replace(batch, routed=routed, texts=texts), shared, experts)

        probabilities = self._compute_probabilities(batch, shared, experts)
        result = denials.resolve_disagreements(
            batch.routed.features, probabilities, predict_without_denials, self._options.revision > 1
        )
        if not (paths := batch.routed.paths):
            return [Component(result, None)]
        terms, _ = paths.split_terms()
        return [Component(result, forward.compute_cell_logits(terms, shared, experts[GENERAL_EXPERT]))]

    def _compute_probabilities(
        self, batch: TransformerBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> Vector:
        """Return the mixture's probabilities and the term model's, of shape (2, notes, labels)."""
        encoder, parts, routes = self._composer.encoder, self._personal, batch.routed.routes
        probabilities = np.empty((2, len(routes), len(self._spec.labels)), np.float32)
        order = np.argsort(list(map(len, batch.texts)), kind="stable")
        for start in range(0, len(order), _PREDICTION_STEP_LENGTH):
            rows = order[start : start + _PREDICTION_STEP_LENGTH]
            windows = encoder.tokenize_texts([batch.texts[row] for row in rows])
            features = self._composer.compute_features(windows, routes[rows], experts, False)
            features -= shared[initial_head.FEATURE_MEAN]
            design = create_design(batch.routed, rows, shared)
            logits = forward.compute_logits(features, design, routes[rows], shared, experts.__getitem__)
            logits = parts.correct_logits(logits, features, routes[rows])
            by_terms = forward.replace_encoder_logits(
                logits, features, design, shared, experts[GENERAL_EXPERT]
            )
            probabilities[:, rows] = compute_probabilities(logits).T, compute_probabilities(by_terms).T
        return probabilities

    def find_abstain_reasons(
        self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> Sequence[str | None]:
        assert isinstance(batch, TransformerBatch)
        if batch.texts and not experts[GENERAL_EXPERT][HEAD_WEIGHT].any():
            return [UNTRAINED_MODEL] * len(batch.texts)
        if not shared["linear_frequencies"].any():
            return [None] * len(batch.texts)
        return self._builtin.find_abstain_reasons(batch.routed, shared, experts)

    def find_untrained_words(
        self, batch: RoutedBatch, texts: Sequence[Note], shared: Tensors
    ) -> UntrainedWords:
        assert isinstance(batch, TransformerBatch)
        return self._builtin.find_untrained_words(batch.routed, texts, shared)

    def score_other_readings(
        self,
        batch: RoutedBatch,
        texts: Sequence[Note],
        removal_neighbours: Sequence[str],
        shared: Tensors,
        experts: Mapping[int, Tensors],
    ) -> list[ScoredReading]:
        assert isinstance(batch, TransformerBatch)

        def predict_readings(routed: RoutedNotes, readings: Sequence[Reading]) -> Vector:
            # `experts` has only those of the original notes.
            rows = [reading.row for reading in readings]
            routed, notes = replace(routed, routes=batch.routed.routes[rows]), [batch.notes[r] for r in rows]
            return self.predict_batch(
                replace(batch, routed=routed, texts=[reading.text for reading in readings], notes=notes),
                shared,
                experts,
            )

        return self._builtin.score_other_readings(
            batch.routed, texts, removal_neighbours, shared, experts, predict_readings
        )

    def select_trained_words(self, words: Sequence[str], shared: Tensors) -> set[str]:
        return self._builtin.select_trained_words(words, shared)

    def export_personal(self) -> Tensors:
        parts = {_PERSONAL_PREFIX + name: tensor for name, tensor in self._personal._asdict().items()}
        temperature = {} if self._temperature is None else {_TEMPERATURE: self._temperature}
        return {**self._builtin.export_personal(), **parts, **temperature}

    def import_personal(self, tensors: Tensors) -> None:
        others, parts = dict(tensors), []
        for name, zeros in personal.create_zero_parts(*self._personal.head.shape)._asdict().items():
            parts.append(tensor := np.array(others.pop(_PERSONAL_PREFIX + name, zeros), np.float32))
            if tensor.shape != zeros.shape:
                raise InputError(
                    f"the personal tensor {name!r} has shape {tensor.shape}, expected {zeros.shape}"
                )
        temperature = others.pop(_TEMPERATURE, None)
        if temperature is not None and not (temperature.shape == (1,) and temperature[0] >= 1):
            raise InputError(
                f"the personal tensor {_TEMPERATURE!r} is {temperature}, expected one value of 1 or more"
            )
        self._builtin.import_personal(others)
        self._temperature = None if temperature is None else np.array(temperature, np.float32)
        self._personal = personal.PersonalParts(*parts)
