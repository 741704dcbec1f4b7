"""A masked contribution needs the current bases, even if its training began before a fold."""

from types import SimpleNamespace

import numpy as np
import pytest

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.training import Training
from peermoe.model.basis import VersionTensors
from peermoe.model.factors import Coordinates
from peermoe.model.protocol import ExpertUpdate, ModelSpec, Rank
from peermoe.serving.versions import ServedVersion, Snapshot

SPEC = ModelSpec(
    name="custom",
    labels=("a", "b"),
    expert_count=1,
    expert_shapes={"weight": (8, 16)},
    shared_shapes={},
    ranks=({"weight": Rank(1, 4)},),
)


def create_version(number):
    return ServedVersion(0, number, f"{number:064}", bytes, VersionTensors({}, generation=number))


@pytest.mark.parametrize(
    ("change", "expected_generation"),
    [(np.ones((8, 16), np.float32), 5), (Coordinates(np.ones((8, 4), np.float32)), 3)],
)
def test_only_a_projected_delta_takes_the_newest_bases(change, expected_generation):
    codec = UpdateCodec(SPEC, "lowrank")
    training = SimpleNamespace(
        _context=SimpleNamespace(codec=codec, genesis=SimpleNamespace(model=SPEC, is_masked=True)),
        _model=SimpleNamespace(load_version=lambda _: create_version(5)),
        has_public_updates=True,
    )
    update, bases = ExpertUpdate(0, {"weight": change}, 10), Snapshot(lambda _: create_version(3))
    declaration, data = Training._encode_update(training, update, bases)
    assert (declaration.base_version, codec.read_contribution(data).generation) == (3, expected_generation)
