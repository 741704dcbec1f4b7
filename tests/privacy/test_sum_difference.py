"""The difference of two sums must not be the update of the clinic that one of them lacks."""

from unittest import mock

import numpy as np
import pytest

from peermoe.blobs.update_codec import UpdateCodec, randomise_shared_update
from peermoe.clinic.training import Training
from peermoe.model.basis import VersionTensors
from peermoe.model.builtin.trainer import BuiltinTrainer
from peermoe.model.protocol import ExpertUpdate, ModelSpec, SharedUpdate
from peermoe.serving.versions import ServedVersion, Snapshot

SHAPE = (64, 64)
SPEC = ModelSpec(
    name="custom", labels=("a", "b"), expert_count=1, expert_shapes={"weight": SHAPE}, shared_shapes={}
)
BASE = ServedVersion(0, 1, 64 * "0", bytes, VersionTensors({}, generation=0))


def create_encoder(trainer):
    """Return a function from a trainer's delta to what a clinic masks."""
    context = mock.Mock(codec=UpdateCodec(SPEC, "lowrank"), genesis=mock.Mock(model=SPEC, is_masked=True))
    context.environment.get_random_bytes = np.random.default_rng(0).bytes
    context.environment.open_cache().read_file.side_effect = FileNotFoundError
    model = mock.Mock(load_version=lambda _: BASE)
    training = Training(context, model, trainer, None, None, mock.MagicMock(), None)

    def encode_delta(delta):
        _, data = training._encode_update(ExpertUpdate(0, {"weight": delta}, 10), Snapshot(lambda _: BASE))
        contribution = context.codec.read_contribution(data)
        return contribution.unit * contribution.values

    return encode_delta


def compute_cosine(first, second):
    return first @ second / np.linalg.norm(first) / np.linalg.norm(second)


@pytest.mark.parametrize("author_count", [4, 6, 20])
async def test_other_authors_do_not_cancel_although_their_training_repeats_exactly(author_count):
    encode_delta = create_encoder(object())
    deltas = np.random.default_rng(1).normal(size=(author_count, *SHAPE)).astype(np.float32)
    updates, repeats = ([encode_delta(delta) for delta in deltas] for _ in range(2))
    cosine = compute_cosine(sum(updates) - sum(repeats[1:]), updates[0])
    # One sum alone has the cosine author_count ** -0.5.
    assert cosine < 1.4 * author_count**-0.5


async def test_noise_keeps_the_mean_and_gives_untrained_coordinates_no_weight():
    delta = np.random.default_rng(1).normal(size=SHAPE).astype(np.float32)
    delta[::2] = 0
    expected = create_encoder(mock.Mock(has_public_updates=True))(delta)
    encode_delta = create_encoder(object())
    mean = np.mean([encode_delta(delta) for _ in range(200)], axis=0)
    assert np.linalg.norm(mean - expected) < 0.06 * np.linalg.norm(expected)
    assert not mean[np.flatnonzero(delta.reshape(-1) == 0)].any()


def test_shared_weights_get_random_factors_and_shared_statistics_none():
    update = SharedUpdate(dict.fromkeys(("linear", "note_counts"), np.ones(SHAPE, np.float32)), 10)
    first, second = (randomise_shared_update(BuiltinTrainer, update, seed).tensors for seed in (b"1", b"2"))
    assert (first["note_counts"] == 1).all()
    assert first["linear"].mean() == pytest.approx(1, abs=0.05)
    assert (first["linear"] - second["linear"]).std() > 0.7
