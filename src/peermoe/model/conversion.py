"""Decides which weights fit a replacing model, and moves them into its tensors."""

import zlib
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np

from peermoe.columns.declaration import Column
from peermoe.columns.quantities import remove_separators
from peermoe.errors import InputError
from peermoe.model.builtin import spec as builtin
from peermoe.model.builtin.column_statistics import TENSOR_PREFIX as COLUMN_PREFIX
from peermoe.model.builtin.known_words import resize_filter
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Tensors, Vector
from peermoe.model.ranks import find_ordinal_tensor
from peermoe.model.registry import PACKAGED_MODELS
from peermoe.model.transformer.options import MODEL_NAME as TRANSFORMER_MODEL
from peermoe.model.transformer.options import TERM_WEIGHTS
from peermoe.text import Vocabulary

# With another value, the same weight stands for another feature.
FEATURE_OPTIONS: Final = ("bigrams", "stems", "numbers", "negation", "encoder_digest", "shared_initial_codes")
# The shipped models' tensors whose first axis has a row for each label.
_LABEL_TENSORS: Final = (
    "linear",
    "output",
    "output_weight",
    "output_bias",
    "initial_head_weight",
    "initial_head_bias",
)
_MAX_VALUE_LENGTH: Final = 200
# Above every column's position, and small enough that 256 terms for each index fit in 32 bits.
_DERIVED_TERM_INDICES: Final = range(1 << 8, (1 << 24) - 1)


def keeps_weights(old: ModelSpec, new: ModelSpec) -> bool:
    """Whether tensors of one name mean the same. The transformer contains the built-in model."""
    if (old.name, new.name) == (builtin.MODEL_NAME, TRANSFORMER_MODEL):
        new = msgspec.structs.replace(new, name=old.name, options=msgspec.structs.asdict(builtin.Options()))
    # Only another label count shows which axes of a custom model's tensors belong to the labels.
    if new.name not in PACKAGED_MODELS and old.labels != new.labels and len(old.labels) == len(new.labels):
        return False
    is_same_input = all(old.options.get(name) == new.options.get(name) for name in FEATURE_OPTIONS)
    # The first release's built-in model has another gate.
    is_same_input &= ("word_frequencies" in old.shared_shapes) == ("word_frequencies" in new.shared_shapes)
    if old.fingerprint and new.fingerprint:
        is_same_input &= old.fingerprint.input_digest == new.fingerprint.input_digest
    return is_same_input and (old.name, old.seed) == (new.name, new.seed)


def assign_term_indices(old: ModelSpec, new: ModelSpec) -> ModelSpec:
    """Return `new`, in which each column of `old` keeps its terms, and every other column has new ones."""
    if new.name not in PACKAGED_MODELS:
        return new
    old_columns, indices = old.list_indexed_columns()[1:], list[int]()
    for column in new.get_columns()[1:]:
        index = next((item.term_index for item in old_columns if _is_same_column(item, column)), None)
        checksum = zlib.crc32(column.format_declaration().encode())
        while index is None:
            index = _DERIVED_TERM_INDICES[checksum % len(_DERIVED_TERM_INDICES)]
            if index in (*indices, *(item.term_index for item in old_columns)):
                index, checksum = None, checksum + 1
        indices.append(index)
    is_positional = indices == list(range(len(indices)))
    return msgspec.structs.replace(new, term_indices=msgspec.UNSET if is_positional else tuple(indices))


def _is_same_column(old: Column, new: Column) -> bool:
    is_same_type = old.type == new.type or old.is_migrated
    return is_same_type and remove_separators(old.name) == remove_separators(new.name)


def keeps_encoding(old: ModelSpec, new: ModelSpec, expert: int) -> bool:
    """Whether the expert's blobs mean the same under both, given equal initial weights."""
    fields = {SHARED: ("shared_shapes", "columns", "declarations"), FROZEN: ("frozen_shapes",)}.get(
        expert, ("expert_shapes", "exact_tensors", "update_rank", "ranks", "experts_per_round")
    )
    if find_ordinal_tensor(old, expert) != find_ordinal_tensor(new, expert):
        return False
    return keeps_weights(old, new) and all(
        getattr(old, name) == getattr(new, name) for name in ("name", "labels", "seeded", *fields)
    )


def convert_tensors(old: ModelSpec, new: ModelSpec, tensors: Tensors, initial: Tensors) -> dict[str, Vector]:
    """Return the new model's `initial` tensors, overwritten with those parts of `tensors` that fit.

    The first axis is matched by name if it has a row for each label or for each structured column.
    """
    converted = {name: np.array(tensor) for name, tensor in initial.items()}
    names = converted.keys() & tensors.keys()
    if old.labels != new.labels and new.name == TRANSFORMER_MODEL:
        # It has its labels on a flattened axis.
        names.discard(TERM_WEIGHTS)
    for name in names:
        source, target = tensors[name], converted[name]
        old_rows: Sequence[object] = ()
        new_rows: Sequence[object] = ()
        if name in _LABEL_TENSORS or new.name not in PACKAGED_MODELS:
            old_rows, new_rows = old.labels, new.labels
        elif name.startswith(COLUMN_PREFIX):
            old_rows, new_rows = old.get_columns()[1:], new.get_columns()[1:]
        elif name == builtin.KNOWN_WORDS:
            source = resize_filter(source, target.shape[2])
        if source.shape[1:] != target.shape[1:]:
            continue
        if (source.shape[:1], target.shape[:1]) == ((len(old_rows),), (len(new_rows),)):
            for index, row in enumerate(new_rows):
                if row in old_rows:
                    target[index] = source[old_rows.index(row)]
        elif source.shape == target.shape:
            target[...] = source
    return converted


def list_changes(old: ModelSpec, new: ModelSpec) -> list[str]:
    """Describe how `new` differs, in the terms of the command line."""
    old_values, new_values = _list_settings(old), _list_settings(new)
    names = old_values.keys() & new_values.keys() if old.name != new.name else old_values | new_values
    return [
        f"{name}: {_format_value(old_values.get(name))} -> {_format_value(value)}"
        for name, value in (dict.fromkeys(old_values) | new_values).items()
        if name in names and old_values.get(name) != value
    ]


def _list_settings(spec: ModelSpec) -> dict[str, object]:
    vocabulary = spec.vocabulary
    return {
        "model": spec.name,
        "labels": ",".join(spec.labels),
        "columns": ",".join(column.format_declaration() for column in spec.get_columns()),
        "expert bytes": 4 * sum(int(np.prod(shape)) for shape in spec.expert_shapes.values()),
        "vocabulary": (" ".join(vocabulary.additions) or "shipped" if vocabulary.is_closed else "none")
        if vocabulary
        else "shipped",
        "seed": spec.seed,
        **spec.options,
    }


def _format_value(value: object) -> str:
    text = "unset" if value is None else str(value).lower() if isinstance(value, bool) else str(value)
    return text if len(text) <= _MAX_VALUE_LENGTH else f"{text[:_MAX_VALUE_LENGTH]}..."


def check_units(old: ModelSpec, new: ModelSpec) -> None:
    """A clinic serves both models from the same exports and requests, whose numbers do not show a unit."""
    columns = {column.name: column for column in old.get_columns() if not column.is_migrated}
    for column in new.get_columns():
        previous = columns.get(column.name, column)
        has_unit = previous.unit or previous.quantity
        if has_unit and column.type == "number" and column.unit != previous.unit:
            raise InputError(
                f"--column is {column.format_declaration()!r}, but the current model or a release has "
                f"{previous.format_declaration()!r}, and clinics send their numbers in that unit; "
                "repeat that declaration. A clinic declares another unit in `columns` under [notes]"
            )


def check_filter(old: ModelSpec, new: ModelSpec) -> None:
    if (old.vocabulary or Vocabulary()).is_closed and not (new.vocabulary or Vocabulary()).is_closed:
        raise InputError(
            'only a clinic can turn its name filter off, with vocabulary = "none" in clinic.toml'
        )


def check_replaceable(*specs: ModelSpec) -> None:
    if any(spec.privacy for spec in specs):
        raise InputError(
            "a model with differential privacy is fixed by `init`, because its budget covers only that model"
        )
