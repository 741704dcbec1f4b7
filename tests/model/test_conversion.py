"""Which weights, notes and answers carry over between a model and its replacement."""

from contextlib import nullcontext

import msgspec
import numpy as np
import pytest

from peermoe.clinic.earlier_notes import convert_notes, convert_predictions
from peermoe.columns import Record
from peermoe.columns.declaration import parse_declaration
from peermoe.columns.record import Cell
from peermoe.data.notes import Notes
from peermoe.errors import InputError
from peermoe.model.conversion import check_units, convert_tensors, keeps_encoding, keeps_weights
from peermoe.model.prediction import ABSTAINED, Predictions
from peermoe.model.protocol import SHARED
from peermoe.model.registry import create_spec, load_model, set_training_options


def create_builtin_spec(labels, columns="", **keywords):
    declarations = ["text", *(parse_declaration(f"{name}:number") for name in columns)]
    return create_spec("builtin", labels, columns=declarations, **keywords)


def test_rows_follow_the_names_of_labels_and_of_columns():
    old, new = create_builtin_spec("abc", "xyz"), create_builtin_spec("cda", "zwx")
    generator = np.random.default_rng(0)
    tensors = {name: generator.random(shape, np.float32) + 1 for name, shape in old.shared_shapes.items()}
    converted = convert_tensors(old, new, tensors, load_model(new).create_initial_weights(SHARED))
    for name in ("linear", "column_quantiles", "column_counts"):
        np.testing.assert_array_equal(converted[name][[0, 2]], tensors[name][[2, 0]])
        assert not converted[name][1].any()
    np.testing.assert_array_equal(converted["prototypes"], tensors["prototypes"])


@pytest.mark.parametrize("label_count", [24, 64])
def test_gate_stays_although_it_has_as_many_rows_as_there_are_labels(label_count):
    labels = list(map(str, range(label_count)))
    old, new = create_builtin_spec(labels), create_builtin_spec(labels[::-1])
    generator = np.random.default_rng(0)
    tensors = {name: generator.random(shape, np.float32) for name, shape in old.shared_shapes.items()}
    converted = convert_tensors(old, new, tensors, load_model(new).create_initial_weights(SHARED))
    np.testing.assert_array_equal(converted["linear"], tensors["linear"][::-1])
    for name in ("word_vectors", "prototypes", "note_counts"):
        np.testing.assert_array_equal(converted[name], tensors[name])


@pytest.mark.parametrize(("labels", "expected"), [("ab", True), ("ba", False), ("ac", False), ("bac", True)])
def test_custom_model_keeps_no_weights_whose_label_axis_is_unknown(labels, expected):
    old = msgspec.structs.replace(create_builtin_spec("ab"), name="custom", expert_shapes={"head": (8, 2)})
    new = msgspec.structs.replace(old, labels=tuple(labels), expert_shapes={"head": (8, len(labels))})
    assert keeps_weights(old, new) == expected


@pytest.mark.parametrize(
    ("new", "expected"),
    [
        (create_builtin_spec("ab", options={"sample_size": 9}), (True, True, True)),
        (create_builtin_spec("ab", "x"), (True, True, False)),
        (create_builtin_spec("ba"), (True, False, False)),
        (create_builtin_spec("ab", options={"bigrams": False}), (False, False, False)),
        (create_builtin_spec("ab", seed=1), (False, False, False)),
    ],
)
def test_only_weights_with_the_same_meaning_are_kept(new, expected):
    old = create_builtin_spec("ab")
    assert (
        keeps_weights(old, new),
        keeps_encoding(old, new, 0),
        keeps_encoding(old, new, SHARED),
    ) == expected


@pytest.mark.parametrize("values", [{"bigrams": False}, {"shared_bucket_count": 8}, {"sample_size": 0}])
def test_only_valid_training_settings_can_be_set(values):
    with pytest.raises(InputError, match=next(iter(values))):
        set_training_options(create_builtin_spec("ab"), values)


@pytest.mark.parametrize(
    ("old", "new", "is_refused"),
    [
        ("glucose:number:mg/dL", "glucose:number:mmol/L", True),
        ("lactate:number:mg/dL", "lactate:number", True),
        ("age:number", "age:number:months", True),
        ("glucose:number:mg/dL", "glucose:number:MG/DL", False),
        ("glucose:number:mg/dL", "glucose:category", False),
        ("distance:number", "distance:number:km", False),
    ],
)
def test_numbers_keep_their_unit(old, new, is_refused):
    specs = [create_spec("builtin", "ab", columns=["text", parse_declaration(text)]) for text in (old, new)]
    with pytest.raises(InputError, match="in that unit") if is_refused else nullcontext():
        check_units(*specs)


def test_earlier_model_reads_only_its_own_labels_and_columns():
    current, earlier = create_builtin_spec("cab", "xy"), create_builtin_spec("abd", "y")
    x, y = Cell("x", "1"), Cell("y", "2")
    notes = convert_notes(Notes([Record(text, (x, y)) for text in "cab"], [0, 1, 2]), current, earlier)
    assert (notes.texts[:], notes.label_indices) == ([Record("a", (y,)), Record("b", (y,))], [0, 1])
    predictions = convert_predictions(Predictions(np.eye(3, dtype=np.float32), [None] * 3), current, earlier)
    assert predictions.label_indices.tolist() == [1, 2, ABSTAINED]
