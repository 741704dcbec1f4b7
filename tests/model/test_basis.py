import numpy as np
import pytest
from blake3 import blake3

from peermoe.model.basis import Basis, create_basis, project_matrix
from peermoe.model.factors import Factors


def test_basis_is_the_same_in_every_release():
    basis = create_basis(16, 384, 7, 3, "layers.5.output.dense.weight")
    assert blake3(basis.astype(np.int8).tobytes()).hexdigest(8) == "f1503ab0cf1ced25"


@pytest.mark.parametrize("key", [(1, 0, "a"), (0, 1, "a"), (0, 0, "b")])
def test_seed_expert_and_name_each_change_the_basis(key):
    assert not np.array_equal(create_basis(4, 64, *key), create_basis(4, 64, 0, 0, "a"))


@pytest.mark.parametrize(("rank", "column_count"), [(1, 5), (3, 100), (16, 384), (9, 9), (20, 9)])
def test_integer_coordinates_survive_expansion_and_projection(rank, column_count):
    basis = create_basis(rank, column_count, 0, 0, "weight")
    assert basis.shape == (min(rank, column_count), column_count)
    assert (np.abs(basis).sum(axis=0) == 1).all()
    coordinates = np.random.default_rng(0).integers(-(2**15), 2**15, (7, len(basis))).astype(np.float32)
    for matrix in (coordinates @ basis, Factors(coordinates, basis)):
        assert np.array_equal(np.rint(project_matrix(matrix, basis)), coordinates)


def test_projection_error_is_orthogonal_to_the_basis():
    basis, matrix = create_basis(3, 100, 0, 0, "weight"), np.random.default_rng(0).normal(size=(4, 100))
    error = matrix - project_matrix(matrix, basis) @ basis
    assert np.abs(error @ basis.T).max() < 1e-5 < np.abs(error).max()


@pytest.mark.parametrize("axis", [0, 1])
@pytest.mark.parametrize("rank", [1, 7, 30, 100])
def test_groups_and_signs_act_as_the_basis_matrix(axis, rank):
    basis, matrix = (
        Basis((30, 9, 5), axis, rank, 0, 0, "weight"),
        np.random.default_rng(0).normal(size=(30, 45)),
    )
    vectors, coordinates = basis.build_matrix(), basis.project_matrix(matrix)
    assert np.array_equal(np.abs(vectors).sum(axis=1), basis.counts)
    np.testing.assert_allclose(
        basis.sum_groups(matrix), matrix @ vectors.T if axis else vectors @ matrix, atol=1e-5
    )
    expected = coordinates @ vectors if axis else vectors.T @ coordinates
    assert np.array_equal(basis.expand_coordinates(coordinates), expected)


def test_the_bases_of_successive_generations_span_all_columns():
    vectors = np.vstack([create_basis(16, 384, 0, 0, "weight", generation) for generation in range(30)])
    assert np.linalg.matrix_rank(vectors) == 384
