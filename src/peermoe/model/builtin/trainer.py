"""One clinic's side of the built-in model."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.errors import InputError
from peermoe.model.builtin import gate, layers, personal, selection
from peermoe.model.builtin.familiarity import FamiliarityTest
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.label_order import get_label_basis, get_label_variances, is_ordered
from peermoe.model.builtin.layers import GENERAL_LAYER, ROUTED_LAYER
from peermoe.model.builtin.local_update import TrainingBatch, compute_linear_deltas
from peermoe.model.builtin.notes import Notes, RoutedNotes, Texts, count_routes
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, INITIAL_SCALE, Options, read_options
from peermoe.model.builtin.statistics import build_update, detect_broken_labels, measure_calibration
from peermoe.model.factors import Factors
from peermoe.model.prediction import EMPTY_TEXT, UNFAMILIAR_TEXT, UNTRAINED_MODEL
from peermoe.model.protocol import (
    SHARED,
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

_MAX_VALIDATION_NOTE_COUNT: Final = 200
# The weight, in merges, of a clinic whose labels look unrelated to its notes.
_BROKEN_LABEL_WEIGHT: Final = 0.03


class _Solution(NamedTuple):
    round_number: int
    batch: TrainingBatch
    deltas: dict[int, Vector]
    calibration: dict[str, float]


class BuiltinTrainer:
    def __init__(self, spec: ModelSpec, clinic: str, options: Options | None = None) -> None:
        self._spec = spec
        self._options = options or read_options(spec)
        self._columns = spec.columns or ()
        self._clinic = clinic
        self._offsets = np.zeros((EXPERT_COUNT, len(spec.labels)), np.float32)
        self._familiarity: tuple[Tensors, FamiliarityTest] | None = None
        self.set_notes([], [])

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        self._notes = Notes(texts, label_indices, self._columns, self._options)
        # Earlier notes follow a practice that the clinic has since changed.
        self._first_current_row = 0
        # The last joint solution, for `train_shared`.
        self._solution: _Solution | None = None
        # The held-out notes' routes and each layer's logits at the last personalisation, for `score_expert`.
        self._held_out_state: tuple[Indices, Vector] | None = None

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        return _filter_counts(count_routes(self._notes.get_routed(shared).routes), 1)

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        counts, probabilities = self._count_examples(shared)
        phase = self._create_generator(0, "experts").random()
        return {e: int(counts[e]) for e in selection.sample_experts(probabilities, phase, round_number)}

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        if not experts or self._notes.get_validation_mask(shared).all():
            return
        self._solution = solution = self._solve_round(round_number, shared, experts, load_expert)
        counts, _ = self._count_examples(shared)
        for expert in experts:
            delta: dict[str, Vector | Factors] = {"linear": solution.deltas.pop(expert)}
            delta |= self._compute_other_deltas(solution.batch, expert, shared, load_expert(expert))
            yield ExpertUpdate(expert, delta, max(1, round(solution.batch.weight * int(counts[expert]))))

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        if np.count_nonzero(~self._notes.get_validation_mask(shared)) < self._options.min_note_count:
            return None
        solution = self._solution
        if solution is None or solution.round_number != round_number:
            solution = self._solve_round(round_number, shared, (), load_expert)
        weight = solution.batch.weight
        return SharedUpdate(
            build_update(self._notes, shared, solution.deltas[SHARED], weight),
            max(1, round(weight * self._notes.count)),
            {name: weight * value for name, value in solution.calibration.items()},
        )

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        self._solution = None
        notes = self._notes
        if not notes.count:
            return
        rows = np.union1d(
            notes.select_sample(self._options.max_training_note_count), np.flatnonzero(notes.is_held_out)
        )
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

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Residuals leave out the routed experts, so that they are comparable between cohorts.

        Held-out notes are left out too, because they must confirm what the signatures propose. The general
        expert has no signature and is never split, so that an exported model has no cohort's bias.
        """
        notes, routed = self._notes, self._notes.get_routed(shared)
        rows = np.flatnonzero(~notes.is_held_out & (np.arange(notes.count) >= self._first_current_row))
        if not len(rows):
            return {}
        routes = routed.routes[rows]
        logits = layers.compute_shared_logits(routed.terms, shared)[:, rows]
        logits += self._compute_expert_logits(rows, shared, load_expert(GENERAL_EXPERT))
        variances = get_label_variances(shared)
        basis = get_label_basis(len(logits))[:, : len(variances)] * np.sqrt(variances)
        residuals = compute_residuals(compute_probabilities(logits), notes.labels[rows]).T @ basis
        residuals = gate.sum_by_route(residuals, routes)
        proxies = gate.sum_by_route(gate.compute_gate_inputs(notes.features.words, shared)[rows], routes)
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

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        return Texts(texts, self._columns, self._options).route_notes(shared)

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        assert isinstance(batch, RoutedNotes)
        if not batch.terms.row_count:
            return np.zeros((0, len(self._spec.labels)), np.float32)
        logits = self._compute_batch_logits(batch, shared, experts.__getitem__).sum(axis=0)
        return compute_probabilities(personal.apply_offsets(logits, batch.routes, self._offsets)).T

    def find_abstain_reasons(
        self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> list[str | None]:
        assert isinstance(batch, RoutedNotes)
        if not batch.terms.row_count:
            return []
        # Every row has the bias term. A measurement is a basis for an answer, whatever the text is.
        is_measured = np.isfinite(batch.measurements).any(axis=1)
        is_empty = (batch.features.terms.lengths == 1) & ~is_measured
        if shared["linear_frequencies"].any():
            cached = self._familiarity
            if cached is None or cached[0] is not shared:
                cached = self._familiarity = shared, FamiliarityTest(shared)
            reason, is_refused = (
                UNFAMILIAR_TEXT,
                cached[1].detect_unfamiliar_texts(batch.features) & ~is_measured,
            )
        else:
            # Without a shared update there is no gate, and only API contributions can have trained expert 0.
            is_untrained = np.abs(experts[GENERAL_EXPERT]["linear"]).max() <= 2 * INITIAL_SCALE
            reason, is_refused = UNTRAINED_MODEL, np.full(len(is_empty), is_untrained)
        return [
            EMPTY_TEXT if empty else reason if refused else None
            for empty, refused in zip(is_empty.tolist(), is_refused.tolist(), strict=True)
        ]

    def export_personal(self) -> Tensors:
        return {"offsets": self._offsets}

    def import_personal(self, tensors: Tensors) -> None:
        shapes = {name: tensor.shape for name, tensor in tensors.items()}
        if shapes and shapes != {"offsets": self._offsets.shape}:
            raise InputError(f"the personal tensors are {shapes}, expected offsets {self._offsets.shape}")
        self._offsets = np.array(tensors["offsets"], np.float32) if shapes else np.zeros_like(self._offsets)

    # A model with further expert tensors overrides the next four methods.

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
    ) -> Mapping[str, Vector | Factors]:
        """Return the delta of each tensor but `linear`. `batch.logits` includes the linear layers' step."""
        return {name: np.zeros_like(tensor) for name, tensor in weights.items() if name != "linear"}

    def _create_generator(self, round_number: int, purpose: str) -> np.random.Generator:
        return create_generator(self._spec.seed, self._clinic, round_number, purpose)

    def _count_examples(self, shared: Tensors) -> tuple[Indices, NDArray[np.float64]]:
        """Return each expert's example count and its probability of being selected.

        A large clinic trains each expert in few rounds. Its counts are scaled up by the inverse probability's
        square root, a compromise between its notes' fair weight and the noise of one round.
        """
        counts = self._notes.count_training_notes(shared)
        probabilities = selection.compute_inclusion_probabilities(
            counts, shared["note_counts"], self._options.min_note_count, self._spec.experts_per_round
        )
        scales = np.sqrt(np.where(probabilities > 0, probabilities, 1))
        return np.rint(counts / scales).astype(np.intp), probabilities

    def _solve_round(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> _Solution:
        notes, routed = self._notes, self._notes.get_routed(shared)
        is_validation = notes.get_validation_mask(shared)
        rows = self._create_generator(round_number, "rows").permutation(np.flatnonzero(~is_validation))
        rows = rows[: self._options.max_training_note_count]
        validation_rows = np.flatnonzero(is_validation)[-_MAX_VALIDATION_NOTE_COUNT:]
        logits, validation_logits = np.split(
            self._compute_training_logits(np.append(rows, validation_rows), shared, load_expert),
            [len(rows)],
            axis=2,
        )
        # The routed experts are left out, since a cohort of clinics with random labels memorises them.
        is_broken = detect_broken_labels(logits[:ROUTED_LAYER].sum(axis=0), notes.labels[rows])
        batch = TrainingBatch(
            rows,
            routed.terms.select_rows(rows),
            notes.labels[rows],
            routed.routes[rows],
            notes.is_held_out[rows],
            logits.sum(axis=0),
            _BROKEN_LABEL_WEIGHT if is_broken else 1.0,
        )
        linear_layers = {expert: load_expert(expert)["linear"] for expert in experts}
        general = load_expert(GENERAL_EXPERT)["linear"]
        return _Solution(
            round_number,
            batch,
            compute_linear_deltas(batch, shared, linear_layers, general, self._options),
            measure_calibration(validation_logits.sum(axis=0), notes.labels[validation_rows]),
        )


def _filter_counts(counts: Indices, min_count: int) -> dict[int, int]:
    return {expert: count for expert, count in enumerate(counts.tolist()) if count >= min_count}
