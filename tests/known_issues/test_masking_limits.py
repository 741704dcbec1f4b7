"""What masks do not hide, and what they keep the coordinator from checking."""

import contextlib
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from peermoe.blobs.coordinates import scale_randomly
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.author import Author
from peermoe.errors import RefusalError
from peermoe.masking import norms
from peermoe.masking.contribution import Plaintext, create_plaintext
from peermoe.masking.ring import RingVector
from peermoe.model.aggregation import add_terms, decode_sums, plan_sums, quantise_update
from peermoe.model.layout import Layout
from peermoe.model.protocol import SharedUpdate
from peermoe.protocol.control import Declaration
from tests.ledger.builders import create_digest, create_genesis
from tests.masking.test_contributions import (
    BUFFERS,
    SHAPE,
    UNIT,
    create_reports,
    create_values,
    mask_plaintext,
    verify_reports,
)
from tests.masking.test_shared_parts import LAYOUT, MaskedRound
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def is_norm_accepted(plaintext, declared_norm, seed=0):
    _, blob = mask_plaintext(plaintext, seed=seed)
    try:
        return verify_reports(declared_norm, plaintext.unit, create_reports(blob, "ab")) is not None
    except RefusalError:
        return False


@mark_known_bug("The coordinator and one holder can test a guessed update")
def test_sketches_and_a_blob_do_not_tell_a_right_guess_from_a_wrong_one():
    update, other = (create_values("dense", seed) / 2 for seed in range(2))
    scale_randomly(values := update.astype(np.float32), b"secret")
    _, blob = mask_plaintext(create_plaintext(values.astype(np.int16), BUFFERS, UNIT))
    first, second = (np.frombuffer(sketch, "<i2").reshape(2, -1) for _, sketch in create_reports(blob, "ab"))
    measured = first[0] - second[1]

    def compute_correlation(guess):
        seed = blob.compute_projection_seed()
        return abs(np.corrcoef(measured, norms._project_vectors([guess.astype(np.int32)], seed))[0, 1])

    assert compute_correlation(other) < 0.5
    with expect_known_bug():
        assert compute_correlation(update) < 0.5


@mark_known_bug("Modified software can pass the norm check")
def test_no_choice_of_masks_hides_an_oversized_contribution():
    # In a 2 x 2 block of the projected matrix, these cancel whenever a factor's two entries add up to 0 or 2.
    values, side = np.zeros(SHAPE.value_count, np.uint32), int(SHAPE.value_count**0.5) + 1
    values[[0, 1, side, side + 1]] = 2**31
    plaintext = Plaintext(RingVector(values, [0] * SHAPE.buffer_count), UNIT)
    assert not is_norm_accepted(plaintext, 1.0)
    with expect_known_bug():
        assert not any(is_norm_accepted(plaintext, 1.0, seed) for seed in range(5000))


@mark_known_bug("Modified software can pass the norm check")
def test_buffers_count_towards_the_verified_norm():
    values = create_values("dense")
    plaintext = create_plaintext(values, BUFFERS, UNIT)
    declared_norm = UNIT * float(np.linalg.norm(values.astype(float)))
    assert np.linalg.norm(BUFFERS) > 1000 * declared_norm
    with expect_known_bug():
        assert not is_norm_accepted(plaintext, declared_norm)


@mark_known_bug("One clinic's noise discards every shared step")
def test_shared_step_survives_one_clinic_that_sends_noise():
    masked_round = MaskedRound(10)
    masked_round.masked[0] = np.random.default_rng(0).integers(
        2**32, size=LAYOUT.element_count, dtype=np.uint32
    )
    total, codes = masked_round.unmask_total([0, 1]), []
    try:
        decode_sums(LAYOUT, masked_round.plan, total)
    except RefusalError as error:
        codes.append(error.code)
    with expect_known_bug():
        assert codes == []


@mark_known_bug("One clinic's noise discards every shared step")
def test_noise_of_one_clinic_does_not_enter_a_private_sum():
    layout, zeros = Layout({"sums": (100,)}), np.zeros(100, np.int32)
    noise = np.random.default_rng(0).integers(-(2**31), 2**31, 100, np.int32)
    # A private trainer's updates are integers.
    updates = [SharedUpdate({"sums": values}, 1) for values in (zeros, zeros, noise)]
    headers, vectors = zip(*(quantise_update(layout, update) for update in updates), strict=True)
    plan, peak = plan_sums(layout, headers, {"sums": np.ones(3, np.uint32)}), 0
    with contextlib.suppress(RefusalError):
        peak = decode_sums(layout, plan, add_terms([100], plan.multipliers, vectors))["sums"].max()
    with expect_known_bug():
        assert peak < 2**30


@mark_known_bug("Dense updates are not masked")
@pytest.mark.parametrize(("encoding", "is_external"), [("lowrank", True), ("float32", False)])
async def test_author_offers_no_holder_a_clear_update(encoding, is_external):
    genesis = replace(create_genesis(expert_length=64), encoding=encoding)
    codec = UpdateCodec(genesis.model, encoding)
    author = Author(mock.Mock(genesis=genesis, codec=codec), mock.Mock())
    author.handle_event = mock.Mock()
    data = codec.encode_delta({"weight": np.linspace(0, 0.01, 64, dtype=np.float32)}, is_dense=is_external)
    declaration = Declaration(0, 0, create_digest(0), compute_digest(data), 10, is_external)
    submission = author.submit_contribution(declaration, data, 0)
    with expect_known_bug():
        assert author._blobs[submission].offer.transfer.data != data
