"""Routed experts whose terms have one coordinate along the acuity scale."""

import msgspec
import numpy as np
import pytest

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.model.builtin.spec import create_spec
from peermoe.model.conversion import keeps_encoding
from peermoe.model.ordinal_basis import OrdinalBasis
from peermoe.model.ranks import ORDINAL_OPTION

ACUITIES = list("12345")


def list_lengths(spec):
    return [UpdateCodec(spec, "lowrank").get_layout(expert).length for expert in (0, 1)]


def remove_option(spec):
    options = {name: value for name, value in spec.options.items() if name != ORDINAL_OPTION}
    return msgspec.structs.replace(spec, options=options)


@pytest.mark.parametrize("label_count", [3, 4, 5])
def test_basis_is_orthonormal(label_count):
    basis = OrdinalBasis(label_count, 20)
    coordinates = np.random.default_rng(0).standard_normal(basis.coordinate_shape, np.float32)
    matrix = basis.expand_coordinates(coordinates)
    assert np.linalg.norm(matrix) == pytest.approx(np.linalg.norm(coordinates), rel=1e-5)
    assert basis.project_matrix(matrix) == pytest.approx(coordinates, abs=1e-5)


def test_contribution_keeps_slopes_and_biases():
    codec, generator = UpdateCodec(create_spec(ACUITIES), "lowrank"), np.random.default_rng(0)
    delta = np.outer([-2, -1, 0, 1, 2], generator.standard_normal(3072)).astype(np.float32)
    delta[:, 0] = [3, -1, 0, 5, -2]
    blob = codec.encode_delta({"linear": delta}, 1)
    assert len(blob) < 6300
    assert codec.decode_update(blob) == pytest.approx(delta.reshape(-1), abs=0.01)


def test_only_routed_experts_of_a_new_acuity_network_are_ordinal():
    assert list_lengths(spec := create_spec(ACUITIES)) == [15360, 3076]
    assert list_lengths(remove_option(spec)) == [15360, 15360]
    assert list_lengths(create_spec(ACUITIES, options={ORDINAL_OPTION: False})) == [15360, 15360]
    assert list_lengths(create_spec(list("abcde"))) == [15360, 15360]


def test_changed_option_converts_only_the_routed_experts():
    spec = create_spec(ACUITIES)
    assert [keeps_encoding(remove_option(spec), spec, expert) for expert in (0, 1)] == [True, False]
