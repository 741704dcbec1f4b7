import math

import msgspec
import pytest

from peermoe.model.protocol import ModelSpec, Rank
from peermoe.model.ranks import choose_fold_interval, choose_ranks, get_matrix_shape


def create_spec(shapes, name="custom", **fields):
    return ModelSpec(
        name=name, labels=("a", "b"), expert_count=64, expert_shapes=shapes, shared_shapes={}, **fields
    )


def count_coordinates(spec, expert):
    ranks = choose_ranks(spec, expert)
    return sum(
        ranks[name].rank * get_matrix_shape(shape)[1 - ranks[name].axis]
        if name in ranks
        else math.prod(shape)
        for name, shape in spec.expert_shapes.items()
    )


def test_small_custom_expert_is_dense():
    assert choose_ranks(create_spec({"weight": (500, 500), "bias": (500,), "scale": ()}), 0) == {}


def test_custom_model_with_few_experts_keeps_larger_ones_dense():
    spec = create_spec({"table": (4096, 128), "first": (512, 512)})
    assert choose_ranks(spec, 0)
    assert not choose_ranks(msgspec.structs.replace(spec, expert_count=2), 0)


@pytest.mark.parametrize("shape", [(2236, 2236), (5_000_000,), (30_000, 128), (128, 64, 9, 9)])
def test_large_custom_expert_fills_the_coordinate_limit_and_keeps_small_tensors_dense(shape):
    shapes = {"first": shape, "second": shape, "bias": (2236,), "variance": (400_000,)}
    spec = create_spec(shapes, exact_tensors=("variance",))
    assert choose_ranks(spec, 1).keys() == {"first", "second"}
    assert 0.95 < (count_coordinates(spec, 1) - 400_000) / 327_680 <= 1


def test_last_declared_ranks_apply_to_all_further_experts_after_a_round_trip():
    ranks = {"weight": Rank(1, 8)}, {"weight": Rank(0, 2), "bias": Rank(1, 0)}
    spec = create_spec({"weight": (16, 8), "bias": (16,)}, ranks=ranks)
    spec = msgspec.json.decode(msgspec.json.encode(spec), type=ModelSpec)
    assert [choose_ranks(spec, expert) for expert in (0, 1, 63)] == [{}, ranks[1], ranks[1]]


def test_neural_model_fits_a_rural_link():
    spec = create_spec({"linear": (5, 3072), "hidden": (12_813, 384), "output": (5, 12_813)}, "neural")
    general_count, routed_count = count_coordinates(spec, 0), count_coordinates(spec, 1)
    assert 4 * (general_count + 8 * routed_count) < 750_000
    assert 2 * (general_count + 63 * routed_count) < 3_000_000


def test_only_a_projected_custom_model_folds_unless_it_declares_otherwise():
    shapes = {"linear": (5, 1_000_000)}
    specs = [
        create_spec(shapes),
        create_spec(shapes, fold_interval=0),
        create_spec(shapes, "builtin"),
        create_spec(shapes, "builtin", fold_interval=7),
        create_spec({"linear": (5, 1000)}),
    ]
    assert list(map(choose_fold_interval, specs)) == [1, 0, 0, 7, 0]
