"""The default encoder's bytes, and its answers under the built-in model's rules for negations."""

import pytest

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.masking.contribution import get_blob_size
from peermoe.masking.ring import Shape
from peermoe.model import registry
from tests.model.builtin.test_uncertain_scopes import LABELS, create_visit, predict_labels, train_network

pytest.importorskip("transformers")


@pytest.fixture(scope="module")
def predict_rows():
    options = {"routed_experts_per_round": 0, "max_training_note_count": 16}
    return train_network(LABELS, "transformer", expert_bytes=1, options=options)


@pytest.mark.parametrize(
    ("template", "expected_labels"),
    [
        *(("no insulin {} today", {None, "1"}), ("denies fever, {} last night", {None, "1"})),
        *(("no {} until today", {None, "1"}), ("no warning of {}", {None, "1"})),
        *(("no daytime {}", {None, "5"}), ("never had {}", {None, "5"}), ("free of {}", {None, "5"})),
        *(("no {}", {"5"}), ("no fever. {}", {"1"})),
    ],
)
def test_label_does_not_depend_on_a_guessed_scope(predict_rows, template, expected_labels):
    assert predict_labels(predict_rows, template) <= expected_labels


def test_abstention_names_the_uncertain_words(predict_rows):
    (row,) = predict_rows([create_visit("no insulin chest pain today")])
    assert row["abstain_reason"] == "unreadable_input"
    assert [entry["reason"] for entry in row["ignored"]] == ["ambiguous_negation: chest pain"]


@pytest.mark.parametrize("label_count", [2, 5, 6, 17])
def test_a_round_fits_the_link_of_a_rural_clinic(label_count):
    spec = registry.create_spec("transformer", [f"label {index}" for index in range(label_count)])
    lengths = [UpdateCodec(spec, "lowrank").get_layout(expert).length for expert in range(spec.expert_count)]
    assert sum(get_blob_size(Shape(length, 0)) for length in lengths[: spec.experts_per_round]) <= 1_500_000
    assert 2.04 * sum(lengths) <= 6_000_000
