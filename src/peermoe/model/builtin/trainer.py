"""One clinic's side of the built-in model."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermoe.errors import InputError
from peermoe.model.builtin import gate, layers, personal
from peermoe.model.builtin.familiarity import FamiliarityTest
from peermoe.model.builtin.features import Features, Indices, extract_features
from peermoe.model.builtin.local_update import TrainingBatch, compute_interaction_delta, compute_linear_deltas
from peermoe.model.builtin.notes import Notes, count_routes
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, INITIAL_SCALE, parse_options
from peermoe.model.builtin.statistics import compute_statistics, detect_random_labels, measure_calibration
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


@dataclass(frozen=True)
class _Batch:
    features: Features
    routes: Indices

    @cached_property
    def experts(self) -> list[list[int]]:
        return [sorted({GENERAL_EXPERT, *routes}) for routes in self.routes.T.tolist()]


class BuiltinTrainer:
    def __init__(self, spec: ModelSpec, clinic: str) -> None:
        self._spec = spec
        self._options = parse_options(spec.options)
        self._clinic = clinic
        self._offsets = np.zeros((EXPERT_COUNT, len(spec.labels)), np.float32)
        self._familiarity: tuple[Tensors, FamiliarityTest] | None = None
        self.set_notes([], [])

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        self._notes = Notes(texts, label_indices, self._options)
        # The round, result and weight of the last joint solution, for `train_shared`.
        self._shared_delta: tuple[int, Vector, float] | None = None
        # The held-out notes' routes and each layer's logits at the last personalisation, for `score_expert`.
        self._held_out_state: tuple[Indices, Vector] | None = None

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        return _filter_counts(count_routes(self._notes.get_routes(shared)), 1)

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        counts = _filter_counts(self._count_training_notes(shared), self._options.min_note_count)
        # Weighted sampling without replacement. Dividing by an expert's popularity feeds rare experts.
        keys = self._create_generator(round_number, "experts").exponential(size=EXPERT_COUNT)
        keys *= np.sqrt(shared["note_counts"] + 1)
        keys[GENERAL_EXPERT] = 0
        ranked = sorted(counts, key=lambda expert: keys[expert] / counts[expert])
        return {expert: counts[expert] for expert in sorted(ranked[: self._spec.experts_per_round])}

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        if not experts or self._notes.is_validation.all():
            return
        batch = self._create_batch(round_number, shared, load_expert)
        linear_layers = {expert: load_expert(expert)["linear"] for expert in experts}
        deltas = compute_linear_deltas(batch, shared, linear_layers, self._options)
        self._shared_delta = round_number, deltas[SHARED], batch.weight
        counts = self._count_training_notes(shared)
        for expert in experts:
            delta = {"linear": deltas.pop(expert)}
            if "interaction" in self._spec.expert_shapes:
                weights = load_expert(expert)["interaction"]
                delta["interaction"] = compute_interaction_delta(batch, expert, shared, weights)
            yield ExpertUpdate(expert, delta, max(1, round(batch.weight * int(counts[expert]))))

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        if np.count_nonzero(~self._notes.is_validation) < self._options.min_note_count:
            return None
        if self._shared_delta is not None and self._shared_delta[0] == round_number:
            _, delta, weight = self._shared_delta
        else:
            batch = self._create_batch(round_number, shared, load_expert)
            delta, weight = compute_linear_deltas(batch, shared, {}, self._options)[SHARED], batch.weight
        statistics = compute_statistics(self._notes, shared, self._options)
        presence = statistics["presence"]
        scalars = measure_calibration(self._notes, shared, load_expert)
        # The sums over notes are scaled like the note count.
        return SharedUpdate(
            {name: weight * sums for name, sums in statistics.items()}
            | {"linear": delta, "presence": presence},
            max(1, round(weight * self._notes.count)),
            {name: weight * value for name, value in scalars.items()},
        )

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        self._shared_delta = None
        notes = self._notes
        if not notes.count:
            return
        routes = notes.get_routes(shared)
        logits = layers.compute_layer_logits(notes.features.terms, routes, shared, load_expert)
        self._held_out_state = routes[:, notes.is_held_out], logits[:, :, notes.is_held_out]
        if self._options.personalise:
            self._offsets = personal.fit_offsets(logits.sum(axis=0), notes.labels, routes[0])

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Residuals leave out the experts, so that they are comparable between cohorts.

        Held-out notes are left out too, because they must confirm what the signatures propose.
        """
        notes = self._notes
        rows = np.flatnonzero(~notes.is_held_out)
        if not len(rows):
            return {}
        routes = notes.get_routes(shared)[0, rows]
        logits = layers.compute_shared_logits(notes.features.terms, shared)[:, rows]
        basis = layers.get_label_basis(len(logits)) * np.sqrt(layers.get_label_variances(shared))
        residuals = compute_residuals(compute_probabilities(logits), notes.labels[rows]).T @ basis
        residuals = gate.sum_by_route(residuals, routes)
        proxies = gate.sum_by_route(gate.compute_gate_inputs(notes.features.words, shared)[rows], routes)
        for sums in (residuals, proxies):
            sums[GENERAL_EXPERT] = sums.sum(axis=0)
        return {
            expert: Signature(
                count,
                (proxies[expert] / count).astype("<f2").tobytes(),
                (residuals[expert] / count).astype("<f2").tobytes(),
            )
            for expert, count in _filter_counts(
                count_routes(routes), self._options.min_signature_note_count
            ).items()
            if expert != GENERAL_EXPERT or self._options.split_general_expert
        }

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        """The other layers are as at the last `personalise_model`. Without one, no note is scored."""
        if self._held_out_state is None:
            return HeldOutScore(0, 0.0)
        routes, layer_logits = self._held_out_state
        is_replaced = np.zeros((len(layer_logits), routes.shape[1]), bool)
        if expert == GENERAL_EXPERT:
            is_replaced[1] = True
        else:
            is_replaced[2:] = routes == expert
        is_scored = is_replaced.any(axis=0)
        rows = np.flatnonzero(self._notes.is_held_out)[is_scored]
        if not len(rows):
            return HeldOutScore(0, 0.0)
        logits = (layer_logits * ~is_replaced[:, None]).sum(axis=0)[:, is_scored]
        logits += layers.compute_expert_logits(self._notes.features.terms.select_rows(rows), weights)
        return HeldOutScore(len(rows), float(compute_losses(logits, self._notes.labels[rows]).sum()))

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        features = extract_features(texts, self._options)
        return _Batch(features, gate.route_notes(features.words, shared, self._options.routed_expert_count))

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        assert isinstance(batch, _Batch)
        if not batch.features.terms.row_count:
            return np.zeros((0, len(self._spec.labels)), np.float32)
        logits = layers.compute_logits(batch.features.terms, batch.routes, shared, experts.__getitem__)
        return compute_probabilities(personal.apply_offsets(logits, batch.routes[0], self._offsets)).T

    def find_abstain_reasons(
        self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> list[str | None]:
        assert isinstance(batch, _Batch)
        term_counts = batch.features.terms.lengths.tolist()
        if not term_counts:
            return []
        reasons: list[str | None]
        if shared["linear_frequencies"].any():
            cached = self._familiarity
            if cached is None or cached[0] is not shared:
                cached = self._familiarity = shared, FamiliarityTest(shared)
            is_unfamiliar = cached[1].detect_unfamiliar_texts(batch.features)
            reasons = [UNFAMILIAR_TEXT if value else None for value in is_unfamiliar.tolist()]
        else:
            # Without a shared update there is no gate, and only API contributions can have trained expert 0.
            is_trained = np.abs(experts[GENERAL_EXPERT]["linear"]).max() > 2 * INITIAL_SCALE
            reasons = [None if is_trained else UNTRAINED_MODEL] * len(term_counts)
        # Every row has the bias term.
        return [
            reason if count > 1 else EMPTY_TEXT for count, reason in zip(term_counts, reasons, strict=True)
        ]

    def export_personal(self) -> Tensors:
        return {"offsets": self._offsets}

    def import_personal(self, tensors: Tensors) -> None:
        shapes = {name: tensor.shape for name, tensor in tensors.items()}
        if shapes and shapes != {"offsets": self._offsets.shape}:
            raise InputError(f"the personal tensors are {shapes}, expected offsets {self._offsets.shape}")
        self._offsets = np.array(tensors["offsets"], np.float32) if shapes else np.zeros_like(self._offsets)

    def _create_generator(self, round_number: int, purpose: str) -> np.random.Generator:
        return create_generator(self._spec.seed, self._clinic, round_number, purpose)

    def _count_training_notes(self, shared: Tensors) -> Indices:
        return count_routes(self._notes.get_routes(shared)[:, ~self._notes.is_held_out])

    def _create_batch(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> TrainingBatch:
        notes = self._notes
        rows = self._create_generator(round_number, "rows").permutation(np.flatnonzero(~notes.is_validation))
        rows = rows[: self._options.max_training_note_count]
        terms, routes = notes.features.terms.select_rows(rows), notes.get_routes(shared)[:, rows]
        logits = layers.compute_layer_logits(terms, routes, shared, load_expert)
        labels = notes.labels[rows]
        # The routed experts are left out, since a cohort of clinics with random labels memorises them.
        weight = (
            self._options.random_label_weight if detect_random_labels(logits[0] + logits[1], labels) else 1
        )
        return TrainingBatch(terms, labels, routes, notes.is_held_out[rows], logits.sum(axis=0), weight)


def _filter_counts(counts: Indices, min_count: int) -> dict[int, int]:
    return {expert: count for expert, count in enumerate(counts.tolist()) if count >= min_count}
