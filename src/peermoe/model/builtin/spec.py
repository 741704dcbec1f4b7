"""The built-in model's options and tensor shapes."""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Final

import msgspec

from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec, Shapes

MODEL_NAME: Final = "builtin"
EXPERT_COUNT: Final = 64
# Every note reads this expert in addition to its routed one.
GENERAL_EXPERT: Final = 0
WORD_BUCKET_COUNT: Final = 2048

_DEFAULT_EXPERT_BUCKET_COUNT: Final = 3072
_MAX_EXPERT_BUCKET_COUNT: Final = 8192
_MIN_EXPERT_BUCKET_COUNT: Final = 2
_MAX_EXPERT_BYTES: Final = 256 << 20

Count = Annotated[int, msgspec.Meta(ge=1, le=65536)]
Positive = Annotated[float, msgspec.Meta(gt=0)]
Fraction = Annotated[float, msgspec.Meta(ge=0, lt=1)]


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A spec stores every value, so a later change of a default does not alter a running network."""

    bigrams: bool = True
    numbers: bool = True
    negation: bool = True
    shared_bucket_count: Annotated[int, msgspec.Meta(ge=2, le=65536)] = 8192
    gate_dimension: Count = 256
    gate_update_count: Count = 6
    min_note_count: Count = 5
    max_training_note_count: Count = 1500
    held_out_fraction: Fraction = 0.15
    iteration_count: Count = 4
    # Precisions of the Gaussian priors on the weights.
    shared_precision: Positive = 1.0
    general_precision: Positive = 10.0
    routed_precision: Positive = 10.0
    bias_precision: Positive = 0.5
    proximal_strength: Positive = 0.3
    proximal_floor: Positive = 0.003
    proximal_growth: Annotated[float, msgspec.Meta(ge=0)] = 0.1
    shared_momentum: Fraction = 0.8
    shared_rate: Positive = 1.0
    sample_size: Count = 128
    personalise: bool = True


def parse_options(values: Mapping[str, object]) -> Options:
    try:
        return msgspec.convert(dict(values), Options)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid built-in model options {dict(values)}: {error}") from None


def create_spec(
    labels: Sequence[str],
    expert_bytes: int | None = None,
    seed: int = 0,
    options: Mapping[str, object] | None = None,
) -> ModelSpec:
    """`expert_bytes` is the float32 size of one expert. By default it grows with the label count."""
    if len(labels) < 2 or len(set(labels)) != len(labels):
        raise InputError(f"labels must be at least two distinct values, got {list(labels)}")
    parsed = parse_options(options or {})
    expert_shapes = _compute_expert_shapes(len(labels), expert_bytes)
    return ModelSpec(
        name=MODEL_NAME,
        labels=tuple(labels),
        expert_count=EXPERT_COUNT,
        expert_shapes=expert_shapes,
        shared_shapes={
            "linear": (len(labels), parsed.shared_bucket_count),
            "linear_frequencies": (parsed.shared_bucket_count,),
            "expert_frequencies": (expert_shapes["linear"][1],),
            "word_weights": (WORD_BUCKET_COUNT,),
            "prototypes": (EXPERT_COUNT, parsed.gate_dimension),
            "note_counts": (EXPERT_COUNT,),
            "update_count": (1,),
        },
        seed=seed,
        options=msgspec.structs.asdict(parsed),
    )


def _compute_expert_shapes(label_count: int, expert_bytes: int | None) -> Shapes:
    if expert_bytes is None:
        return {"linear": (label_count, _DEFAULT_EXPERT_BUCKET_COUNT)}
    min_bytes = 4 * label_count * _MIN_EXPERT_BUCKET_COUNT
    if not min_bytes <= expert_bytes <= _MAX_EXPERT_BYTES:
        raise InputError(
            f"the expert size must be {min_bytes} to {_MAX_EXPERT_BYTES} bytes "
            f"for {label_count} labels, got {expert_bytes}"
        )
    column_count = expert_bytes // (4 * label_count)
    width = math.isqrt(max(0, column_count - _MAX_EXPERT_BUCKET_COUNT))
    shapes: Shapes = {"linear": (label_count, column_count - width * width)}
    if width:
        shapes["interaction"] = (label_count, width, width)
    return shapes
