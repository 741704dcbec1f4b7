"""A module whose deltas are projected on the public basis."""

import functools

import numpy as np
import pytest

from peermoe.errors import InputError
from peermoe.matching import create_matcher
from peermoe.model.protocol import Rank
from peermoe.model.registry import create_aggregator
from peermoe.simulation.network import SimulatedNetwork
from tests.support.known_bugs import expect_known_bug, mark_known_bug

torch = pytest.importorskip("torch")
pytorch = pytest.importorskip("peermoe.model.pytorch")

WORD_COUNT = 64
TEXTS = [str(word) for word in range(WORD_COUNT)]
LABEL_INDICES = np.random.default_rng(0).integers(2, size=WORD_COUNT).tolist()


def create_model(**fields):
    return pytorch.TorchModel(
        pytorch.Declaration(
            name="table",
            labels=("a", "b"),
            create_module=lambda: torch.nn.Embedding(WORD_COUNT, 2),
            encode_texts=lambda texts: torch.tensor([int(text) if text.isdigit() else 0 for text in texts]),
            shared=["weight"],
            create_optimizer=functools.partial(torch.optim.Adam, lr=0.1),
            **fields,
        )
    )


def measure_accuracy(model, round_count=30):
    network = SimulatedNetwork(model, create_aggregator(model.spec), create_matcher("usage", model.spec))
    for clinic in "abc":
        network.add_clinic(clinic, TEXTS * 3, LABEL_INDICES * 3)
    for _ in range(round_count):
        network.run_round()
    return np.mean(network.predict_texts("a", TEXTS).argmax(axis=1) == LABEL_INDICES)


def test_folds_let_an_eighth_of_the_coordinates_learn_the_whole_table():
    assert create_model(ranks={"weight": 8}).spec.ranks == ({"weight": Rank(0, 8)},)
    assert measure_accuracy(create_model(ranks={"weight": 8})) > 0.95
    assert measure_accuracy(create_model(ranks={"weight": 8}, fold_interval=0)) < 0.8


@mark_known_bug("A projected custom model learns more slowly")
def test_projected_table_learns_as_fast_as_a_dense_one():
    dense, projected = (measure_accuracy(create_model(ranks=ranks), 3) for ranks in ({}, {"weight": 8}))
    assert dense > 0.95
    with expect_known_bug():
        assert projected > dense - 0.005


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"ranks": {"wieght": 8}}, "'wieght' matches no"),
        ({"ranks": {"weight": 0}}, "is 0; expected 1 or more"),
        ({"fold_interval": -1}, "fold_interval is -1"),
    ],
)
def test_invalid_ranks_are_named(fields, message):
    with pytest.raises(InputError, match=message):
        create_model(**fields)
