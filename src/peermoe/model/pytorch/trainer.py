"""The trainer protocol for a declared PyTorch module."""

import contextlib
import copy
import logging
import random
import threading
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Final, TypeVar

import numpy as np
import torch

from peermoe.errors import InputError
from peermoe.model.personalisation import MAX_PASS_COUNT
from peermoe.model.protocol import (
    SHARED,
    ExpertLoader,
    ExpertUpdate,
    HeldOutScore,
    RoutedBatch,
    SharedUpdate,
    Signature,
    Tensors,
    Vector,
)
from peermoe.model.pytorch.binding import PERSONAL
from peermoe.model.pytorch.declaration import Declaration, Inputs
from peermoe.model.pytorch.randomness import SeededGenerator, ThreadGenerator
from peermoe.model.pytorch.runner import ModuleRunner, Routes

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MIN_NOTE_COUNT: Final = 5
_HELD_OUT_FRACTION: Final = 0.15
# A masked sum has 16 bits per tensor, and loses the elements that are much smaller than its largest.
_MAX_DELTA_RATIO: Final = 1024
# A variance has converged if it changes by less than this share of its value, or than the absolute minimum.
_MIN_RELATIVE_CHANGE, _MIN_ABSOLUTE_CHANGE = 0.05, 1e-5
_UNCLIPPED_ROUND_INTERVAL: Final = 3


def _clip_variance_deltas(delta: Tensors, base: Tensors) -> Tensors:
    """Clip each running variance's delta so that rounding keeps every element that has not converged."""
    clipped = dict(delta)
    for name, values in delta.items():
        if name.endswith("running_var"):
            changes = np.abs(values)
            changes = changes[
                changes > np.maximum(_MIN_RELATIVE_CHANGE * np.abs(base[name]), _MIN_ABSOLUTE_CHANGE)
            ]
            if len(changes) and np.isfinite(values).all():
                limit = _MAX_DELTA_RATIO * changes.min()
                clipped[name] = values.clip(-limit, limit)
    return clipped


def _group_rows(routes: Routes, max_expert_count: int) -> list[list[int]]:
    """Divide the rows into groups that read at most `max_expert_count` experts, or those of one row."""
    groups, experts = [list[int]()], set[int]()
    for row in sorted(range(len(routes)), key=routes.__getitem__):
        if groups[-1] and len(experts.union(routes[row])) > max(max_expert_count, len(experts)):
            groups, experts = [*groups, []], set()
        groups[-1].append(row)
        experts.update(routes[row])
    return groups


def _order_rows(
    rows: list[int], routes: Routes, trained: Container[int], generator: random.Random
) -> list[int]:
    """Make the notes of each untrained expert consecutive, and spread the other notes between them."""
    ranks = defaultdict[int, float](generator.random)
    keys = {row: sorted(ranks[expert] for expert in routes[row] if expert not in trained) for row in rows}
    grouped = sorted(filter(keys.__getitem__, rows), key=keys.__getitem__)
    positions = {row: index / len(grouped) for index, row in enumerate(grouped)}
    return sorted(rows, key=lambda row: positions.get(row, generator.random()))


@dataclass(frozen=True)
class _Batch:
    texts: Sequence[str]
    inputs: Inputs
    experts: Routes
    # The personal weights that routed the batch. Newer ones could select experts that were not fetched.
    personal: Tensors


class TorchTrainer:
    """Predictions use their own instance of the module, so they neither await nor see a training step."""

    has_stateless_fit = True

    def __init__(
        self, declaration: Declaration, clinic: str, has_random_evaluation: bool, normalises_weights: bool
    ) -> None:
        self._has_random_evaluation = has_random_evaluation
        self._declaration = declaration
        self._clinic = clinic
        self._training = ModuleRunner(declaration, normalises_weights)
        self._serving = ModuleRunner(declaration, normalises_weights)
        self._serving_lock = threading.Lock()
        # Tokenisers are often not thread-safe.
        self._encoding_lock = threading.Lock()
        slots = self._training.list_slots(SHARED)
        self.shared_delta_names = [name for name, slot in slots.items() if slot.is_trainable]
        self._initial_personal: Tensors = self._training.read_weights(PERSONAL)
        # Replaced, never changed in place, because predictions read it concurrently.
        self._personal: Tensors = self._initial_personal
        self._merged_experts: dict[int, Tensors] = {}
        self.set_notes([], [])

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        self._texts = texts
        self._labels = np.array(label_indices, np.int64)
        # A checksum keeps a note on its side of the split when other notes are appended.
        checksums = np.array(
            [zlib.crc32(text.encode(errors="replace"), row) for row, text in enumerate(texts)]
        )
        self._is_held_out = checksums < _HELD_OUT_FRACTION * 2**32
        self._training_rows: list[int] = np.flatnonzero(~self._is_held_out).tolist()
        self._routing: tuple[Tensors, Tensors, Routes] | None = None
        self._shared_update: tuple[int, Tensors, SharedUpdate] | None = None

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        return dict(Counter(expert for route in self._get_routes(shared) for expert in route))

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        """Sample in proportion to the note counts, so that a rare expert does not starve."""
        counts = self._count_training_notes(shared)
        generator = self._create_generator(round_number, "experts")
        candidates = sorted(expert for expert, count in counts.items() if count >= _MIN_NOTE_COUNT)
        candidates.sort(key=lambda expert: generator.expovariate(counts[expert]))
        return {expert: counts[expert] for expert in candidates[: self._declaration.experts_per_round]}

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        """The experts and the shared parts train together, because a module's layers depend on each other."""
        counts = self._count_training_notes(shared)
        own_experts = [expert for expert in experts if counts[expert] >= _MIN_NOTE_COUNT]
        bases = {SHARED: shared} | {expert: load_expert(expert) for expert in own_experts}
        results = self._train_groups(round_number, shared, bases, load_expert)
        shared_delta = self._training.compute_delta(SHARED, shared, results.pop(SHARED))
        if round_number % _UNCLIPPED_ROUND_INTERVAL:
            shared_delta = _clip_variance_deltas(shared_delta, shared)
        self._shared_update = round_number, shared, SharedUpdate(shared_delta, len(self._training_rows))
        for expert in experts:
            if expert in bases:
                delta = self._training.compute_delta(expert, bases[expert], results.pop(expert))
                yield ExpertUpdate(expert, delta, counts[expert])
            elif max(counts.values(), default=0) >= _MIN_NOTE_COUNT:
                # A recruit's zeros would hide nothing in a masked sum. Only the module can route, so the
                # expert trains in the position of the busiest one.
                donor, base = counts.most_common(1)[0][0], load_expert(expert)
                result = self._train_groups(
                    round_number, shared, {donor: base}, load_expert, max_note_count=0
                )
                yield ExpertUpdate(
                    expert, self._training.compute_delta(donor, base, result[donor]), _MIN_NOTE_COUNT
                )

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        if len(self._training_rows) < _MIN_NOTE_COUNT:
            return None
        cached = self._shared_update
        if cached is None or cached[0] != round_number or cached[1] is not shared:
            list(self.train_experts(round_number, shared, [], load_expert))
        assert self._shared_update is not None
        return self._shared_update[2]

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        """Start from the initial tensors, so that a restart or a rollback reproduces the result."""
        if self._personal and len(self._training_rows) >= _MIN_NOTE_COUNT:
            personal: Tensors = self._initial_personal
            for pass_number in range(1, MAX_PASS_COUNT + 1):
                result = self._train_groups(pass_number, shared, {PERSONAL: personal}, load_expert)[PERSONAL]
                # A constant mask may hold infinities.
                if all(
                    (np.isfinite(tensor) | (tensor == personal[name])).all()
                    for name, tensor in result.items()
                ):
                    personal = result
            self._personal = personal
        self._merged_experts = {expert: load_expert(expert) for expert in self.count_usage(shared)}

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Residuals leave out the experts and personal training, so that cohorts stay comparable."""
        routes = self._get_routes(shared)
        self._training.clear_experts()
        self._training.load_common_weights(shared, self._initial_personal)
        residuals = np.exp(self._compute_log_probabilities(range(len(routes))))
        residuals[np.arange(len(routes)), self._labels] -= 1
        if not np.isfinite(residuals).all():
            logger.warning("experts of zeros give non-finite logits, so matching ignores their signatures")
        sums = np.zeros((self._training.expert_count, residuals.shape[1]))
        for route, residual in zip(routes, residuals, strict=True):
            sums[route] += residual
        return {
            expert: Signature(count, b"", (sums[expert] / count).astype("<f2").tobytes())
            for expert, count in self.count_usage(shared).items()
            if count >= _MIN_NOTE_COUNT
        }

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        routes = self._get_routes(shared)
        experts = self._merged_experts | {expert: weights}
        rows = [
            row
            for row in np.flatnonzero(self._is_held_out).tolist()
            if expert in routes[row] and experts.keys() >= set(routes[row])
        ]
        self._training.load_common_weights(shared, self._personal)
        self._training.load_experts((routes[row] for row in rows), experts.__getitem__)
        log_probabilities = self._compute_log_probabilities(rows)
        return HeldOutScore(
            len(rows), -float(log_probabilities[np.arange(len(rows)), self._labels[rows]].sum())
        )

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        personal = self._personal
        if not texts:
            return _Batch(texts, None, [], personal)
        with self._guard_evaluation():
            inputs = self._encode_texts(texts)
        with self._serving_lock:
            self._serving.load_common_weights(shared, personal)
            with self._guard_evaluation():
                return _Batch(texts, inputs, self._serving.route_inputs(inputs, len(texts)), personal)

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        assert isinstance(batch, _Batch)
        result = np.zeros((len(batch.texts), len(self._declaration.labels)), np.float32)
        for rows in filter(None, _group_rows(batch.experts, self._serving.max_resident_count)):
            inputs, rows = batch.inputs, sorted(rows)
            if len(rows) < len(result):
                with self._guard_evaluation():
                    inputs = self._encode_texts([batch.texts[row] for row in rows])
            with self._serving_lock:
                self._serving.load_common_weights(shared, batch.personal)
                self._serving.load_experts((batch.experts[row] for row in rows), experts.__getitem__)
                with self._guard_evaluation():
                    result[rows] = np.exp(self._serving.compute_log_probabilities(inputs, len(rows)))
        return result

    def copy_trainer(self) -> "TorchTrainer":
        """The copy shares the serving module, into which each prediction loads its own personal parts."""
        return copy.copy(self)

    def export_personal(self) -> Tensors:
        return self._personal

    def import_personal(self, tensors: Tensors) -> None:
        shapes = {name: tensor.shape for name, tensor in tensors.items()}
        if shapes != (expected_shapes := self._training.get_shapes(PERSONAL)):
            raise InputError(f"the personal tensors are {shapes}, expected {expected_shapes}")
        self._personal = dict(tensors)

    def _create_generator(self, round_number: int, purpose: str) -> random.Random:
        return random.Random(f"{self._declaration.seed}/{self._clinic}/{round_number}/{purpose}")

    def _guard_evaluation(self) -> contextlib.AbstractContextManager[object]:
        """An evaluation that draws random numbers must not take those of another thread's sequence."""
        return (
            ThreadGenerator(self._declaration.seed)
            if self._has_random_evaluation
            else contextlib.nullcontext()
        )

    def _encode_texts(self, texts: Sequence[str]) -> Inputs:
        with self._encoding_lock:
            return self._declaration.encode_texts(texts)

    def _iterate_batches(self, rows: Sequence[int]) -> Iterator[tuple[Inputs, torch.Tensor]]:
        """Batches are of even size, because batch normalisation fails on a remainder of one note."""
        batch_count = -(-len(rows) // self._declaration.batch_size)
        for index in range(batch_count):
            batch = list(rows[index * len(rows) // batch_count : (index + 1) * len(rows) // batch_count])
            yield self._encode_texts([self._texts[row] for row in batch]), torch.tensor(self._labels[batch])

    def _evaluate_batches(self, evaluate_batch: Callable[[Inputs, int], T], rows: Sequence[int]) -> list[T]:
        """Each batch draws the numbers that it would as a request."""
        batches, results = self._iterate_batches(rows), list[T]()
        while True:
            with self._guard_evaluation():
                if (batch := next(batches, None)) is None:
                    return results
                inputs, labels = batch
                results.append(evaluate_batch(inputs, len(labels)))

    def _get_routes(self, shared: Tensors, is_initial: bool = False) -> Routes:
        personal = self._initial_personal if is_initial else self._personal
        if self._routing is None or self._routing[0] is not shared or self._routing[1] is not personal:
            self._training.load_common_weights(shared, personal)
            parts = self._evaluate_batches(self._training.route_inputs, range(len(self._texts)))
            self._routing = shared, personal, [route for part in parts for route in part]
        return self._routing[2]

    def _count_training_notes(self, shared: Tensors) -> Counter[int]:
        routes = self._get_routes(shared)
        return Counter(expert for row in self._training_rows for expert in routes[row])

    def _compute_log_probabilities(self, rows: Sequence[int]) -> Vector:
        parts = self._evaluate_batches(self._training.compute_log_probabilities, rows)
        return np.concatenate([np.zeros((0, len(self._declaration.labels)), np.float32), *parts])

    def _train_groups(
        self,
        round_number: int,
        shared: Tensors,
        bases: Mapping[int, Tensors],
        load_expert: ExpertLoader,
        max_note_count: int | None = None,
    ) -> dict[int, dict[str, Vector]]:
        """Each expert in `bases` gets `_MIN_NOTE_COUNT` notes, even beyond `max_note_count`."""
        generator = self._create_generator(round_number, f"rows/{min(bases)}")
        row_count = min(len(self._training_rows), self._declaration.max_note_count)
        epoch_count = self._declaration.epoch_count if row_count >= _MIN_NOTE_COUNT else 0
        row_count = row_count if max_note_count is None else max_note_count
        experts = [expert for expert in bases if expert >= 0 and row_count < len(self._training_rows)]
        is_large = self._training.expert_count > self._training.max_resident_count
        routes = self._get_routes(shared, PERSONAL in bases) if experts or is_large else []

        def sample_rows() -> list[int]:
            """A sample may lack a rare expert's notes, and its update must cover `_MIN_NOTE_COUNT`."""
            rows = generator.sample(self._training_rows, row_count)
            for expert in experts:
                if (missing_count := _MIN_NOTE_COUNT - sum(expert in routes[row] for row in rows)) > 0:
                    others = sorted({row for row in self._training_rows if expert in routes[row]} - set(rows))
                    rows += generator.sample(others, min(missing_count, len(others)))
            # In random order, each batch would load most experts again.
            return _order_rows(rows, routes, bases, generator) if is_large else rows

        def iterate_batches() -> Iterator[tuple[Inputs, torch.Tensor]]:
            for _ in range(epoch_count):
                for batch in self._iterate_batches(sample_rows()):
                    yield batch
                    # A thread that creates a module waits for at most one step.
                    with torch_generator.release_generator():
                        pass

        def fetch_expert(expert: int) -> Tensors:
            with torch_generator.release_generator():
                return load_expert(expert)

        self._training.load_common_weights(shared, self._personal)
        # Seeding dropout makes a retrained contribution identical to the first.
        with SeededGenerator(generator.getrandbits(63)) as torch_generator:
            return self._training.train_groups(
                bases, iterate_batches(), fetch_expert, 0 if PERSONAL in bases else round_number
            )
