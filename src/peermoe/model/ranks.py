"""Which part of each expert tensor a trainer's contribution can change under `lowrank`.

All nodes derive the ranks from the genesis record, so these rules are part of the stored format. See
journal/model-coordinates.md.
"""

import math
from typing import Final

import msgspec

from peermoe.model.acuity import find_urgent_indices
from peermoe.model.protocol import ModelSpec, Rank, Shapes

# A custom model's coordinates in one round of a clinic: 8 MB masked, and 22 MB as versions.
MAX_UPLOADED_COORDINATE_COUNT: Final = 8 * 327_680
MAX_DOWNLOADED_COORDINATE_COUNT: Final = 64 * 327_680
# Biases and normalisation layers.
_MAX_ALWAYS_DENSE_LENGTH: Final = 4096
# A projected delta loses most of its directions, so the next merge needs other ones.
_CUSTOM_FOLD_INTERVAL: Final = 1

ORDINAL_OPTION: Final = "ordinal_routed_experts"
_PACKAGED_MODELS: Final = ("builtin", "neural", "transformer", "synthetic")
# Each pair is for the general expert and for a routed one.
_BUILTIN_BUCKET_COUNTS: Final = (8192, 4096)
_NEURAL_HIDDEN_RANKS: Final = (32, 4)
_NEURAL_OUTPUT_RANKS: Final = (2048, 256)
# The linear layer of five labels. With more labels, a routed one has a strong prior and learns little.
_NEURAL_ROUTED_LINEAR_LENGTH: Final = 15_360
_SYNTHETIC_RANK: Final = 16


def choose_ranks(spec: ModelSpec, expert: int) -> dict[str, Rank]:
    """Return the rank of each tensor that is not dense. Tensors in `spec.exact_tensors` have none."""
    shapes: Shapes = {
        name: get_matrix_shape(shape)
        for name, shape in spec.expert_shapes.items()
        if name not in (spec.exact_tensors or ())
    }
    if spec.ranks:
        ranks = spec.ranks[min(expert, len(spec.ranks) - 1)]
    else:
        ranks = _choose_packaged_ranks(spec, shapes, is_routed=expert > 0) or _choose_default_ranks(
            spec, shapes
        )
    return {
        name: rank for name, rank in ranks.items() if name in shapes and rank.rank < shapes[name][rank.axis]
    }


def find_ordinal_tensor(spec: ModelSpec, expert: int) -> str | None:
    """Return the (labels, buckets) matrix whose buckets, except the bias, change along the label order."""
    is_ordinal = (
        spec.name == "builtin" and spec.options.get(ORDINAL_OPTION) and find_urgent_indices(spec.labels)
    )
    return "linear" if is_ordinal and expert > 0 and "linear" not in choose_ranks(spec, expert) else None


def choose_fold_interval(spec: ModelSpec) -> int:
    """Return the number of a lineage's merges between two folds, or 0 if it never folds."""
    if spec.fold_interval is not msgspec.UNSET:
        return spec.fold_interval
    is_projected = any(choose_ranks(spec, expert) for expert in range(len(spec.ranks or ()) or 1))
    # The packaged models train their coordinates, and gain nothing from another basis.
    return _CUSTOM_FOLD_INTERVAL if is_projected and spec.name not in _PACKAGED_MODELS else 0


def get_matrix_shape(shape: tuple[int, ...]) -> tuple[int, int]:
    return (shape[0], math.prod(shape[1:])) if len(shape) > 1 else (1, math.prod(shape))


def _choose_packaged_ranks(spec: ModelSpec, shapes: Shapes, is_routed: bool) -> dict[str, Rank]:
    if spec.name == "builtin":
        return {"linear": Rank(1, _BUILTIN_BUCKET_COUNTS[is_routed]), "interaction": Rank(1, 0)}
    if spec.name == "neural":
        label_count, bucket_count = shapes["linear"]
        return {
            "linear": Rank(1, _NEURAL_ROUTED_LINEAR_LENGTH // label_count if is_routed else bucket_count),
            "hidden": Rank(0, _NEURAL_HIDDEN_RANKS[is_routed]),
            "output": Rank(1, _NEURAL_OUTPUT_RANKS[is_routed]),
        }
    if spec.name == "synthetic" and spec.options.get("row_count"):
        return {name: Rank(find_long_axis(shape), _SYNTHETIC_RANK) for name, shape in shapes.items()}
    return {}


def _choose_default_ranks(spec: ModelSpec, shapes: Shapes) -> dict[str, Rank]:
    """The large tensors get equal shares of the coordinates that the smaller ones leave."""
    trained_count = max(1, min(spec.experts_per_round, spec.expert_count))
    available_count = min(
        MAX_UPLOADED_COORDINATE_COUNT // trained_count, MAX_DOWNLOADED_COORDINATE_COUNT // spec.expert_count
    )
    ranks = {}
    ascending = sorted(shapes.items(), key=lambda item: (math.prod(item[1]), item[0]))
    for index, (name, shape) in enumerate(ascending):
        length = math.prod(shape)
        if length > (share := max(available_count // (len(shapes) - index), _MAX_ALWAYS_DENSE_LENGTH)):
            ranks[name] = Rank(find_long_axis(shape), max(1, share // min(shape)))
            length = ranks[name].rank * min(shape)
        available_count -= length
    return ranks


def find_long_axis(shape: tuple[int, ...]) -> int:
    row_count, column_count = get_matrix_shape(shape)
    return int(column_count >= row_count)
