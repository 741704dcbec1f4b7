"""The built-in model's options and tensor shapes."""

from collections.abc import Mapping, Sequence
from typing import Annotated, Final, Literal, TypeVar

import msgspec

from peermoe.errors import InputError
from peermoe.model.protocol import ModelSpec, Shapes
from peermoe.model.ranks import ORDINAL_OPTION, find_ordinal_tensor

MODEL_NAME: Final = "builtin"
EXPERT_COUNT: Final = 64
# Every note reads this expert in addition to its routed one.
GENERAL_EXPERT: Final = 0
# The largest initial weight. It affects no prediction, but gives each expert's first version its own digest.
INITIAL_SCALE: Final = 2.0**-12
# The thresholds of each numeric column.
QUANTILES: Final = (0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.65, 0.8, 0.9, 0.95, 0.98)
# A shared tensor with 24 bits in each element, by generation and part. A network from before 0.5.0 lacks it.
KNOWN_WORDS, KNOWN_WORDS_SHAPE = "known_words", (2, 6, 160)
WIDE_KNOWN_WORDS_SHAPE: Final = (2, 6, 640)

_DEFAULT_EXPERT_BUCKET_COUNT: Final = 3072
# Larger experts share a table of term frequencies of this size, which keeps the shared parts small.
_MAX_FREQUENCY_BUCKET_COUNT: Final = 8192
_MIN_EXPERT_BUCKET_COUNT: Final = 2
_MAX_EXPERT_BYTES: Final = 256 << 20
_WORD_BUCKET_COUNT: Final = 1536
_GATE_DIMENSION: Final = 24

Count = Annotated[int, msgspec.Meta(ge=1, le=65536)]
Positive = Annotated[float, msgspec.Meta(gt=0)]
Revision = Literal[1, 2, 3]


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A spec stores every value, so a later change of a default does not alter a running network.

    docs/model.md describes each option, and the journal has its measured effect.
    """

    bigrams: bool = True
    stems: bool = True
    numbers: bool = True
    negation: bool = True
    shared_bucket_count: Annotated[int, msgspec.Meta(ge=2, le=65536)] = 4096
    # With 2, a note also reads the expert of its second nearest prototype, and trains only the nearest. It is
    # not the default, because it gains nothing; see journal/builtin-model.md.
    routed_expert_count: Literal[1, 2] = 1

    # Precisions of the Gaussian priors on the weights. A precision of 1e9 removes a layer.
    shared_precision: Positive = 0.1
    general_precision: Positive = 0.2
    routed_precision: Positive = 0.5
    max_training_note_count: Count = 1500
    # With 15, a network of 30 clinics gains about a point, for 70% more contributions. It is not the default,
    # because a large clinic's upload takes twice as long. See journal/small-network-accuracy.md.
    routed_experts_per_round: Annotated[int, msgspec.Meta(ge=0, lt=EXPERT_COUNT)] = 7
    min_note_count: Count = 5
    min_signature_note_count: Count = 3
    # Held-out notes train no expert.
    held_out_fraction: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.03
    sample_size: Count = 256
    # With True, the masked shared update is exempt from the two-note rule, which gains up to 3 points with
    # 6 clinics. It is off, because comparing the sums of rounds with and without a clinic then reveals the
    # words of its single notes. Set it only for notes that are not private. See journal/sum-attribution.md.
    reveal_single_note_terms: bool = False
    personalise: bool = True
    # True in a new network. One of an earlier release stored no value, and must reproduce its promoted fits.
    personalise_topics: bool = False
    # From 2, the text's vital signs have the terms of columns, and untrained terms no weight. A new network
    # has 3, in which a remark makes no urgent note mild.
    revision: Revision = 1
    # True in a new `builtin` network. With acuity labels, a routed expert's term then has one coordinate,
    # along the scale, instead of one for each label. See journal/default-round.md.
    ordinal_routed_experts: bool = False


NEW_NETWORK_OPTIONS: Final = {"personalise_topics": True, "revision": 3}


OptionsT = TypeVar("OptionsT", bound=msgspec.Struct)


def parse_options(values: Mapping[str, object], options_type: type[OptionsT]) -> OptionsT:
    try:
        return msgspec.convert(dict(values), options_type)
    except msgspec.ValidationError as error:
        raise InputError(
            f"invalid model options {dict(values)}: {error}; "
            f"the options are {', '.join(options_type.__struct_fields__)}"
        ) from None


def parse_stored_options(spec: ModelSpec, options_type: type[OptionsT]) -> OptionsT:
    """Ignores stored options that have since been removed."""
    fields = options_type.__struct_fields__
    return parse_options({k: v for k, v in spec.options.items() if k in fields}, options_type)


def read_options(spec: ModelSpec) -> Options:
    is_ordinal = find_ordinal_tensor(spec, GENERAL_EXPERT + 1) is not None
    return msgspec.structs.replace(parse_stored_options(spec, Options), ordinal_routed_experts=is_ordinal)


def compute_shared_shapes(
    label_count: int, options: Options, expert_bucket_count: int, columns: Sequence[str]
) -> Shapes:
    shapes: Shapes = {
        "linear": (label_count, options.shared_bucket_count),
        "linear_frequencies": (options.shared_bucket_count,),
        "expert_frequencies": (min(expert_bucket_count, _MAX_FREQUENCY_BUCKET_COUNT),),
        "word_vectors": (_GATE_DIMENSION, _WORD_BUCKET_COUNT),
        "word_frequencies": (_WORD_BUCKET_COUNT,),
        KNOWN_WORDS: WIDE_KNOWN_WORDS_SHAPE if options.revision > 2 else KNOWN_WORDS_SHAPE,
        "prototypes": (EXPERT_COUNT, _GATE_DIMENSION),
        "note_counts": (EXPERT_COUNT,),
        **dict.fromkeys(
            ("update_count", "start_note_count", "log_prior_scale", "label_order", "has_new_words"), (1,)
        ),
    }
    if column_count := len(columns[1:]):
        shapes |= {"column_counts": (column_count,), "column_quantiles": (column_count, len(QUANTILES))}
    return shapes


def create_spec(
    labels: Sequence[str],
    expert_bytes: int | None = None,
    seed: int = 0,
    options: Mapping[str, object] | None = None,
    columns: Sequence[str] = (),
) -> ModelSpec:
    """`expert_bytes` is the float32 size of one expert. By default it grows with the label count."""
    if len(labels) < 2 or len(set(labels)) != len(labels):
        raise InputError(f"labels must be at least two distinct values, got {list(labels)}")
    parsed = parse_options({**NEW_NETWORK_OPTIONS, ORDINAL_OPTION: True, **(options or {})}, Options)
    bucket_count = _compute_bucket_count(len(labels), expert_bytes)
    return ModelSpec(
        name=MODEL_NAME,
        labels=tuple(labels),
        expert_count=EXPERT_COUNT,
        expert_shapes={"linear": (len(labels), bucket_count)},
        shared_shapes=compute_shared_shapes(len(labels), parsed, bucket_count, columns),
        columns=tuple(columns) or msgspec.UNSET,
        seed=seed,
        experts_per_round=1 + parsed.routed_experts_per_round,
        options=msgspec.structs.asdict(parsed),
    )


def _compute_bucket_count(label_count: int, expert_bytes: int | None) -> int:
    if expert_bytes is None:
        return _DEFAULT_EXPERT_BUCKET_COUNT
    min_bytes = 4 * label_count * _MIN_EXPERT_BUCKET_COUNT
    if not min_bytes <= expert_bytes <= _MAX_EXPERT_BYTES:
        raise InputError(
            f"the expert size must be {min_bytes} to {_MAX_EXPERT_BYTES} bytes "
            f"for {label_count} labels, got {expert_bytes}"
        )
    return expert_bytes // (4 * label_count)
