"""Which weights, notes and answers carry over between a model and its replacement."""

from contextlib import nullcontext

import msgspec
import numpy as np
import pytest

from peermoe.clinic.earlier_notes import convert_labels, convert_predictions, select_columns
from peermoe.columns import Record, create_record
from peermoe.columns.declaration import parse_declaration
from peermoe.columns.record import Cell
from peermoe.config import NoteFormat
from peermoe.data.notes import Notes
from peermoe.data.schema import bind_columns
from peermoe.errors import InputError
from peermoe.model.builtin.column_statistics import FITTED
from peermoe.model.conversion import (
    assign_term_indices,
    check_units,
    convert_tensors,
    keeps_encoding,
    keeps_weights,
)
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


def list_column_terms(spec):
    """Return the terms that the trainer of `spec` derives from an extreme value of each column."""
    model, terms = load_model(spec), {}
    shared = dict(model.create_initial_weights(SHARED))
    shared["column_counts"] = np.full_like(shared["column_counts"], FITTED)
    shared["column_quantiles"] = shared["column_quantiles"] + np.linspace(4, 5, 11, dtype=np.float32)

    def route_record(cells):
        batch = model.create_trainer("").route_texts([Record("cough", cells)], shared)
        return set(batch.trainer_batch.terms.hashes.tolist())

    for cell in create_record(spec.get_columns(), ["cough", *["90" for _ in spec.columns[1:]]]).cells:
        terms[cell.column] = route_record((cell,)) - route_record(())
    return terms


@pytest.mark.parametrize("seed", range(5))
def test_terms_follow_a_column_through_any_changes(seed):
    generator, names = np.random.default_rng(seed), ["spo2", "troponin", "lactate", "distance", "crp"]
    spec = create_builtin_spec("ab", names[:3])
    for _ in range(6):
        old, columns = spec, generator.permutation(names)[: generator.integers(1, 6)].tolist()
        spec = assign_term_indices(old, create_builtin_spec("ab", columns))
        old_terms, new_terms = list_column_terms(old), list_column_terms(spec)
        for name, terms in new_terms.items():
            assert terms
            assert terms == old_terms.get(name, terms)
            assert all(terms.isdisjoint(old_terms[other]) for other in old_terms.keys() - {name})


def test_unchanged_columns_keep_the_spec_of_their_network():
    spec = create_builtin_spec("ab", "xyz")
    assert assign_term_indices(spec, spec) == spec
    assert [column.term_index for column in spec.list_indexed_columns()[1:]] == [0, 1, 2]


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
    formats = [bind_columns(NoteFormat(), spec.get_columns()) for spec in (current, earlier)]
    notes = select_columns(Notes([Record(text, (x, y)) for text in "cab"], [0, 1, 2]), *formats)
    notes = convert_labels(notes, current, earlier)
    assert (notes.texts[:], notes.label_indices) == ([Record("a", (y,)), Record("b", (y,))], [0, 1])
    predictions = convert_predictions(Predictions(np.eye(3, dtype=np.float32), [None] * 3), current, earlier)
    assert predictions.label_indices.tolist() == [1, 2, ABSTAINED]
