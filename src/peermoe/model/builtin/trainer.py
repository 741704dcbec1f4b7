"""One clinic's side of the built-in model."""

import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np

from peermoe.errors import InputError
from peermoe.model.builtin import gate, layers, personal
from peermoe.model.builtin.features import HashRows, Indices, extract_features
from peermoe.model.builtin.local_update import TrainingBatch, compute_interaction_delta, compute_linear_deltas
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, parse_options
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

_PROXY_DIMENSION: Final = 32


@dataclass(frozen=True)
class _Batch:
    terms: HashRows
    routes: Indices

    @property
    def experts(self) -> list[tuple[int, ...]]:
        return [
            (route,) if route == GENERAL_EXPERT else (GENERAL_EXPERT, route) for route in self.routes.tolist()
        ]


class BuiltinTrainer:
    def __init__(self, spec: ModelSpec, clinic: str) -> None:
        self._spec = spec
        self._options = parse_options(spec.options)
        self._clinic = clinic
        self._offsets = np.zeros((EXPERT_COUNT, len(spec.labels)), np.float32)
        self.set_notes([], [])

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        self._features = extract_features(texts, self._options)
        self._labels = np.array(label_indices, np.intp)
        # A checksum keeps a note on its side of the split when other notes are appended. The index
        # spreads repeated texts over both sides.
        checksums = [zlib.crc32(text.encode(errors="replace"), index) for index, text in enumerate(texts)]
        self._is_held_out = np.array(checksums) < self._options.held_out_fraction * 2**32
        self._routes = np.zeros(len(texts), np.intp)
        self._gate_checksum: int | None = None
        self._shared_delta: tuple[int, Vector] | None = None
        # The general and routed experts' logits at the last personalisation, for `score_expert`.
        self._expert_logits = np.zeros((2, len(self._spec.labels), len(texts)), np.float32)

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        return _filter_counts(_count_routes(self._get_routes(shared)), 1)

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        counts = _filter_counts(self._count_training_notes(shared), self._options.min_note_count)
        # Sampling by the clinic's share of an expert's notes, rather than by count, feeds rare experts.
        noise = create_generator(self._spec.seed, self._clinic, round_number).exponential(size=EXPERT_COUNT)
        noise[GENERAL_EXPERT] = 0
        keys = noise * np.sqrt(shared["note_counts"] + 1)
        selected = sorted(counts, key=lambda expert: keys[expert] / counts[expert])
        return {expert: counts[expert] for expert in sorted(selected[: self._spec.experts_per_round])}

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        if not experts or not len(self._labels):
            return
        batch = self._create_batch(round_number, shared, load_expert)
        linear_layers = {expert: load_expert(expert)["linear"] for expert in experts}
        deltas = compute_linear_deltas(batch, shared, linear_layers, self._options)
        self._shared_delta = round_number, deltas[SHARED]
        counts = self._count_training_notes(shared)
        for expert in experts:
            delta = {"linear": deltas.pop(expert)}
            if "interaction" in self._spec.expert_shapes:
                weights = load_expert(expert)["interaction"]
                delta["interaction"] = compute_interaction_delta(batch, expert, shared, weights)
            yield ExpertUpdate(expert, delta, max(1, int(counts[expert])))

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        if len(self._labels) < self._options.min_note_count:
            return None
        if self._shared_delta is not None and self._shared_delta[0] == round_number:
            delta = self._shared_delta[1]
        else:
            batch = self._create_batch(round_number, shared, load_expert)
            delta = compute_linear_deltas(batch, shared, {}, self._options)[SHARED]
        terms = self._features.terms
        tensors = {
            "linear": delta,
            "linear_frequencies": layers.create_shared_design(terms, delta.shape[1]).count_columns(),
            "expert_frequencies": layers.create_expert_design(
                terms, len(shared["expert_frequencies"])
            ).count_columns(),
            "note_counts": _count_routes(self._get_routes(shared)).astype(np.float32),
        }
        if shared["update_count"][0] < self._options.gate_update_count:
            tensors["word_weights"] = gate.count_words(self._features.words)
            tensors["prototypes"] = self._sum_clusters(round_number, shared)
        return SharedUpdate(tensors, len(self._labels))

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        self._shared_delta = None
        if not len(self._labels):
            return
        terms, routes = self._features.terms, self._get_routes(shared)
        self._expert_logits[0] = layers.compute_expert_logits(terms, load_expert(GENERAL_EXPERT))
        self._expert_logits[1] = layers.compute_routed_logits(
            terms, routes, len(self._spec.labels), load_expert
        )
        if self._options.personalise:
            logits = layers.compute_shared_logits(terms, shared) + self._expert_logits.sum(axis=0)
            self._offsets = personal.fit_offsets(logits, self._labels, routes)

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Residuals leave out the experts, so that they are comparable between cohorts."""
        if not len(self._labels):
            return {}
        routes = self._get_routes(shared)
        probabilities = compute_probabilities(layers.compute_shared_logits(self._features.terms, shared))
        residuals = gate.sum_by_route(compute_residuals(probabilities, self._labels).T, routes)
        proxies = gate.sum_gate_inputs(self._features.words, routes, shared)
        # Folding a count sketch gives a shorter count sketch.
        proxies = np.stack([proxies[:, i::_PROXY_DIMENSION].sum(axis=1) for i in range(_PROXY_DIMENSION)], 1)
        for sums in (residuals, proxies):
            sums[GENERAL_EXPERT] = sums.sum(axis=0)
        return {
            expert: Signature(
                count,
                (proxies[expert] / count).astype("<f2").tobytes(),
                (residuals[expert] / count).astype("<f2").tobytes(),
            )
            for expert, count in _filter_counts(_count_routes(routes), 2).items()
        }

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        is_general = expert == GENERAL_EXPERT
        rows = np.flatnonzero(self._is_held_out & (is_general | (self._get_routes(shared) == expert)))
        if not len(rows):
            return HeldOutScore(0, 0.0)
        terms = self._features.terms.select_rows(rows)
        logits = layers.compute_shared_logits(terms, shared) + layers.compute_expert_logits(terms, weights)
        logits += self._expert_logits[int(is_general)][:, rows]
        return HeldOutScore(len(rows), float(compute_losses(logits, self._labels[rows]).sum()))

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        features = extract_features(texts, self._options)
        return _Batch(features.terms, gate.route_notes(features.words, shared))

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        assert isinstance(batch, _Batch)
        if not len(batch.routes):
            return np.zeros((0, len(self._spec.labels)), np.float32)
        logits = layers.compute_logits(batch.terms, batch.routes, shared, experts.__getitem__)
        return compute_probabilities(personal.apply_offsets(logits, batch.routes, self._offsets)).T

    def export_personal(self) -> Tensors:
        return {"offsets": self._offsets}

    def import_personal(self, tensors: Tensors) -> None:
        shapes = {name: tensor.shape for name, tensor in tensors.items()}
        if shapes and shapes != {"offsets": self._offsets.shape}:
            raise InputError(f"the personal tensors are {shapes}, expected offsets {self._offsets.shape}")
        self._offsets = np.array(tensors["offsets"], np.float32) if shapes else np.zeros_like(self._offsets)

    def _get_routes(self, shared: Tensors) -> Indices:
        checksum = zlib.crc32(shared["prototypes"].data, zlib.crc32(shared["word_weights"].data))
        if checksum != self._gate_checksum:
            self._routes = gate.route_notes(self._features.words, shared)
            self._gate_checksum = checksum
        return self._routes

    def _count_training_notes(self, shared: Tensors) -> Indices:
        return _count_routes(self._get_routes(shared)[~self._is_held_out])

    def _sample_rows(self, round_number: int) -> Indices:
        generator = create_generator(self._spec.seed, self._clinic, round_number, "rows")
        return generator.permutation(len(self._labels))[: self._options.max_training_note_count]

    def _create_batch(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> TrainingBatch:
        rows = self._sample_rows(round_number)
        terms, routes = self._features.terms.select_rows(rows), self._get_routes(shared)[rows]
        logits = layers.compute_logits(terms, routes, shared, load_expert)
        return TrainingBatch(terms, self._labels[rows], routes, self._is_held_out[rows], logits)

    def _sum_clusters(self, round_number: int, shared: Tensors) -> Vector:
        if shared["prototypes"].any():
            routes = self._get_routes(shared)
            sums = gate.sum_gate_inputs(self._features.words, routes, shared)
        else:
            words = self._features.words.select_rows(self._sample_rows(round_number))
            generator = create_generator(self._spec.seed, self._clinic, "clusters")
            sums, routes = gate.cluster_local_notes(words, shared["prototypes"].shape[1], generator)
        sums[np.bincount(routes, minlength=EXPERT_COUNT) < self._options.min_note_count] = 0
        return sums


def _count_routes(routes: Indices) -> Indices:
    counts = np.bincount(routes, minlength=EXPERT_COUNT)
    counts[GENERAL_EXPERT] = len(routes)
    return counts


def _filter_counts(counts: Indices, min_count: int) -> dict[int, int]:
    return {expert: count for expert, count in enumerate(counts.tolist()) if count >= min_count}
