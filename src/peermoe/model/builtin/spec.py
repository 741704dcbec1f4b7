"""The built-in model's options and tensor shapes."""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Final, Literal

import msgspec

from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec, Shapes

MODEL_NAME: Final = "builtin"
EXPERT_COUNT: Final = 64
# Every note reads this expert in addition to its routed one.
GENERAL_EXPERT: Final = 0
# The largest initial weight. It affects no prediction, but gives each expert's first version its own digest.
INITIAL_SCALE: Final = 2.0**-12

_DEFAULT_EXPERT_BUCKET_COUNT: Final = 3072
_MAX_EXPERT_BUCKET_COUNT: Final = 8192
_MIN_EXPERT_BUCKET_COUNT: Final = 2
_MAX_EXPERT_BYTES: Final = 256 << 20

Count = Annotated[int, msgspec.Meta(ge=1, le=65536)]
BucketCount = Annotated[int, msgspec.Meta(ge=2, le=65536)]
Positive = Annotated[float, msgspec.Meta(gt=0)]
NonNegative = Annotated[float, msgspec.Meta(ge=0)]
Fraction = Annotated[float, msgspec.Meta(ge=0, lt=1)]


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A spec stores every value, so a later change of a default does not alter a running network.

    docs/model.md describes each option, and the journal has its measured effect.
    """

    bigrams: bool = True
    stems: bool = True
    numbers: bool = True
    negation: bool = True
    shared_bucket_count: BucketCount = 4096
    detect_label_order: bool = True

    word_bucket_count: BucketCount = 1536
    gate_dimension: Annotated[int, msgspec.Meta(ge=2, le=1024)] = 24
    other_phrase_weight: NonNegative = 1.0
    own_phrase_weight: NonNegative = 0.1
    label_context_weight: NonNegative = 0.15
    gate_update_count: Count = 4
    # With 2, a note also reads its second-nearest expert. It gained nothing and cost 20% more peer bytes; try
    # it if notes mix topics. See journal/gate.md.
    routed_expert_count: Literal[1, 2] = 1
    # Above 0, prototypes keep moving along the loss's gradient after k-means. Its gain of 0.5 points was
    # within the noise and cost 13% more peer bytes; try it if topics drift. See journal/gate.md.
    gate_learning_rate: NonNegative = 0.0

    # Precisions of the Gaussian priors on the weights. A precision of 1e9 removes a layer.
    shared_precision: Positive = 0.1
    general_precision: Positive = 0.2
    routed_precision: Positive = 0.5
    # The bias's precision relative to its layer's.
    bias_precision: Positive = 0.5
    # How fast the priors follow the model's overconfidence on validation notes. 0 keeps them fixed.
    prior_adaptation_rate: NonNegative = 1.0
    proximal_strength: Positive = 0.08
    proximal_growth: NonNegative = 0.02
    iteration_count: Count = 3
    max_training_note_count: Count = 1500
    min_note_count: Count = 5
    min_signature_note_count: Count = 3
    # Held-out notes train no expert. Validation notes, a part of them, train no shared weight either.
    held_out_fraction: Fraction = 0.05
    validation_fraction: Fraction = 0.02

    sample_size: Count = 128
    shared_momentum: Fraction = 0.7
    max_rare_term_scale: Annotated[float, msgspec.Meta(ge=1, le=8)] = 6.0
    # Lets cohorts have their own general expert, which gains 0.2 points. It is off because the exported model
    # takes one cohort's bias; turn it on if no exported model is needed. See journal/matching.md.
    split_general_expert: bool = False
    # The weight, in merges, of a clinic whose labels look unrelated to its notes.
    random_label_weight: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.03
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
            "word_vectors": (parsed.gate_dimension, parsed.word_bucket_count),
            "prototypes": (EXPERT_COUNT, parsed.gate_dimension),
            "note_counts": (EXPERT_COUNT,),
            **dict.fromkeys(("update_count", "start_note_count", "log_prior_scale", "label_order"), (1,)),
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
