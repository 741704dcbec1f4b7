"""The speed benchmarks' workload: dense pseudo-random deltas at almost no CPU cost. It learns nothing."""

import math
import random
import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Annotated, Final

import msgspec
import numpy as np
from blake3 import blake3
from numpy.lib.stride_tricks import sliding_window_view

from peermoe.errors import InputError
from peermoe.model.factors import Coordinates
from peermoe.model.mean_aggregator import DEFAULT_SAMPLE_SIZE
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
    Trainer,
    Vector,
)
from peermoe.model.ranks import choose_ranks, get_matrix_shape

MODEL_NAME: Final = "synthetic"
TENSOR_NAME: Final = "weight"

_DEFAULT_EXPERT_BYTES: Final = 64 << 10
_MAX_EXPERT_BYTES: Final = 256 << 20
_MIN_SHARED_LENGTH: Final = 256
# With the default options, 70% of the clinics contribute to expert 0.
_ZIPF_EXPONENT: Final = 0.75
_BACKGROUND_NOTE_COUNT: Final = 10
_ROW_LENGTH: Final = 4096
_DELTA_RANK: Final = 16
# Powers of two, so that scaling is exact.
_INITIAL_SCALE: Final = 2.0**-4
_DELTA_SCALE: Final = 2.0**-10

Count = Annotated[int, msgspec.Meta(ge=1, le=4096)]


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    expert_count: Count = 64
    used_expert_count: Count = 24
    experts_per_round: Count = 8
    # The probability that a clinic uses expert 0 and no other. The hot-expert benchmark sets it to 1.
    hot_clinic_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    shared_sample_size: Annotated[int, msgspec.Meta(ge=0)] = DEFAULT_SAMPLE_SIZE
    # If positive, an expert is a matrix with this many rows, and its deltas have rank 16.
    row_count: Annotated[int, msgspec.Meta(ge=0)] = 0


@dataclass(frozen=True)
class ClinicExperts:
    """Example counts by expert. `contributed` is a subset of `used`, and the same in every round."""

    used: dict[int, int]
    contributed: dict[int, int]


def _parse_options(values: Mapping[str, object]) -> Options:
    try:
        return msgspec.convert(dict(values), Options, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid synthetic model options {dict(values)}: {error}") from None


def create_spec(
    labels: Sequence[str],
    expert_bytes: int | None = None,
    seed: int = 0,
    options: Mapping[str, object] | None = None,
) -> ModelSpec:
    parsed = _parse_options(options or {})
    expert_bytes = _DEFAULT_EXPERT_BYTES if expert_bytes is None else expert_bytes
    if expert_bytes % 4 or not 4 * len(labels) <= expert_bytes <= _MAX_EXPERT_BYTES:
        raise InputError(
            f"the expert size is {expert_bytes} bytes; expected a multiple of 4 "
            f"from {4 * len(labels)} to {_MAX_EXPERT_BYTES}"
        )
    length, stored_options = expert_bytes // 4, msgspec.structs.asdict(parsed)
    if parsed.row_count > length:
        raise InputError(f"row_count is {parsed.row_count}, but an expert has only {length} weights")
    if not parsed.row_count:
        # Networks that were created without this option compare their spec with this one.
        del stored_options["row_count"]
    return ModelSpec(
        name=MODEL_NAME,
        labels=tuple(labels),
        expert_count=parsed.expert_count,
        expert_shapes={
            TENSOR_NAME: (parsed.row_count, length // parsed.row_count) if parsed.row_count else (length,)
        },
        shared_shapes={TENSOR_NAME: (max(_MIN_SHARED_LENGTH, length // 64),)},
        update_rank=_DELTA_RANK if parsed.row_count else msgspec.UNSET,
        seed=seed,
        experts_per_round=parsed.experts_per_round,
        options=stored_options,
    )


def compute_clinic_experts(spec: ModelSpec, clinic: str) -> ClinicExperts:
    """Return the workload of `clinic`, which depends only on its name and on `spec`."""
    options = _parse_options(spec.options)
    generator = random.Random(f"{spec.seed}/{clinic}")
    if generator.random() < options.hot_clinic_fraction:
        ranking = [0]
    else:
        # Sorting exponential draws samples without replacement, in proportion to their rates.
        draws = [
            generator.expovariate((expert + 1) ** -_ZIPF_EXPONENT) for expert in range(spec.expert_count)
        ]
        ranking = sorted(range(spec.expert_count), key=draws.__getitem__)[: options.used_expert_count]
    contributed = {expert: 40 + int(21 * generator.random()) for expert in ranking[: spec.experts_per_round]}
    return ClinicExperts(dict.fromkeys(ranking, _BACKGROUND_NOTE_COUNT) | contributed, contributed)


def create_noise(length: int, scale: float, *key: object) -> Vector:
    """Return values in [-scale, scale] that depend only on `key`, on every machine and NumPy release.

    Row i is one random vector shifted by i, plus a second one. That costs one addition per element, far
    less than a random number, and repeats no run of values that a compressor could use.
    """
    row_length = min(length, _ROW_LENGTH)
    row_count = -(-length // row_length)
    random_bytes = blake3(repr(key).encode()).digest(length=4 * (2 * row_length + row_count - 1))
    values = np.frombuffer(random_bytes, "<i4").astype(np.float32) * np.float32(scale * 2.0**-32)
    rows: Vector = sliding_window_view(values[row_length:], row_length) + values[:row_length]
    return rows.reshape(-1)[:length]


def _create_tensors(spec: ModelSpec, expert: int, scale: float, *key: object) -> Tensors:
    shape = (spec.shared_shapes if expert == SHARED else spec.expert_shapes)[TENSOR_NAME]
    return {TENSOR_NAME: create_noise(math.prod(shape), scale, spec.seed, expert, *key).reshape(shape)}


def _create_delta(spec: ModelSpec, expert: int, *key: object) -> Mapping[str, Change]:
    if (rank := choose_ranks(spec, expert).get(TENSOR_NAME)) is None:
        return _create_tensors(spec, expert, _DELTA_SCALE, *key)
    shape = list(get_matrix_shape(spec.expert_shapes[TENSOR_NAME]))
    shape[rank.axis] = rank.rank
    values = create_noise(math.prod(shape), _DELTA_SCALE, spec.seed, expert, *key)
    return {TENSOR_NAME: Coordinates(values.reshape(shape))}


@dataclass(frozen=True)
class _Batch:
    experts: Sequence[Sequence[int]]


class SyntheticTrainer:
    # No note determines them, so they get no noise, and a checker can recompute them.
    has_public_updates = True

    def __init__(self, spec: ModelSpec, clinic: str) -> None:
        self._spec = spec
        self._clinic = clinic
        self._experts = compute_clinic_experts(spec, clinic)

    def set_notes(self, texts: Sequence[str], label_indices: Sequence[int]) -> None:
        """The workload does not depend on notes."""

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        return dict(self._experts.used)

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        return dict(self._experts.contributed)

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        for expert in experts:
            load_expert(expert)  # A real trainer waits for its base weights too.
            delta = _create_delta(self._spec, expert, self._clinic, round_number)
            yield ExpertUpdate(expert, delta, self._experts.used.get(expert, 1))

    def train_shared(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> SharedUpdate:
        delta = _create_tensors(self._spec, SHARED, _DELTA_SCALE, self._clinic, round_number)
        return SharedUpdate(delta, sum(self._experts.used.values()))

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        """There are no personal parts."""

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        return {}

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        return HeldOutScore(0, 0.0)

    def route_texts(self, texts: Sequence[str], shared: Tensors) -> RoutedBatch:
        used = list(self._experts.used)
        return _Batch([(used[zlib.crc32(text.encode(errors="replace")) % len(used)],) for text in texts])

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        """Return the softmax of the routed expert's first weights, so that an answer shows its version."""
        label_count = len(self._spec.labels)
        rows = {expert: weights[TENSOR_NAME].flat[:label_count] for expert, weights in experts.items()}
        logits = np.array([rows[expert] for (expert,) in batch.experts], np.float32).reshape(-1, label_count)
        odds = np.exp(logits - logits.max(axis=1, keepdims=True))
        probabilities: Vector = odds / odds.sum(axis=1, keepdims=True)
        return probabilities

    def find_abstain_reasons(
        self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> list[str | None]:
        """Version 0 is answered too, because an answer only shows which weights are served."""
        return [None] * len(batch.experts)

    def export_personal(self) -> Tensors:
        return {}

    def import_personal(self, tensors: Tensors) -> None:
        """There are no personal parts."""


@dataclass(frozen=True)
class SyntheticModel:
    spec: ModelSpec

    def create_initial_weights(self, expert: int) -> Tensors:
        return _create_tensors(self.spec, expert, _INITIAL_SCALE)

    def create_trainer(self, clinic: str) -> Trainer:
        return SyntheticTrainer(self.spec, clinic)
