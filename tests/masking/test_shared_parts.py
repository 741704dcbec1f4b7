"""The arithmetic and the rules of secure aggregation."""

import itertools
import os

import numpy as np
import pytest
from msgspec.structs import replace

from peermoe.errors import RefusalError
from peermoe.masking.primitives import KeyPair
from peermoe.masking.shared_parts import SumTerms, Unmasker, assign_shares, mask_values
from peermoe.masking.shares import list_seed_indices
from peermoe.model import aggregation
from peermoe.model.layout import Layout
from peermoe.model.protocol import SharedUpdate

LAYOUT = Layout({"counts": (50,), "empty": (0,), "weights": (4, 500)})
SIZES = aggregation.list_tensor_sizes(LAYOUT)
ROUND = 7


class MaskedRound:
    def __init__(self, clinic_count=5, seed=0, is_sparse=False):
        generator = np.random.default_rng(seed)
        self.unmaskers = [Unmasker(KeyPair(os.urandom(32)), LAYOUT.element_count) for _ in range(3)]
        self.updates = [
            {
                "counts": generator.poisson(30, 50).astype(np.float32),
                "empty": np.zeros(0, np.float32),
                "weights": generator.normal(0, generator.uniform(0.2, 2), (4, 500)).astype(np.float32),
            }
            for _ in range(clinic_count)
        ]
        if is_sparse:
            for index, update in enumerate(self.updates):
                update["weights"] *= np.arange(500) % clinic_count == index
        self.weights = generator.uniform(0.1, 1, clinic_count)
        quantised = [aggregation.quantise_update(LAYOUT, SharedUpdate(update, 10)) for update in self.updates]
        self.headers, self.values = zip(*quantised, strict=True)
        keys = [unmasker.public_key for unmasker in self.unmaskers]
        masked = [mask_values(values, ROUND, keys, os.urandom) for values in self.values]
        self.masked, self.envelopes = map(list, zip(*masked, strict=True))
        self.plan = aggregation.plan_sums(LAYOUT, self.headers, dict.fromkeys(LAYOUT.shapes, self.weights))

    def create_terms(self, index, rows=slice(None)):
        envelopes = [envelopes[index] for envelopes in self.envelopes[rows]]
        return SumTerms(ROUND, envelopes, SIZES, self.plan.multipliers[rows].tolist())

    def unmask_total(self, unmasker_indices):
        total = aggregation.add_terms(SIZES, self.plan.multipliers, self.masked)
        for index, shares in assign_shares(range(3), unmasker_indices).items():
            seed_indices = [list_seed_indices(index).index(share) for share in shares]
            total -= self.unmaskers[index].sum_masks(self.create_terms(index), seed_indices)
        return total

    def compute_sums(self, unmasker_indices):
        return aggregation.decode_sums(LAYOUT, self.plan, self.unmask_total(unmasker_indices))


@pytest.mark.parametrize("clinic_count", [3, 128])
def test_any_two_unmaskers_give_the_same_weighted_sum(clinic_count):
    masked_round = MaskedRound(clinic_count)
    first, *others = (masked_round.compute_sums(pair) for pair in itertools.permutations(range(3), 2))
    for name in ("counts", "weights"):
        expected = np.tensordot(masked_round.weights, [update[name] for update in masked_round.updates], 1)
        assert np.linalg.norm(first[name] - expected) < 2e-3 * np.linalg.norm(expected)
        assert all(np.array_equal(first[name], other[name]) for other in others)
    assert assign_shares(range(3), [1]) == {}


def test_a_masked_update_is_uniform_even_without_the_shares_of_one_unmasker():
    masked_round = MaskedRound(3)
    terms = replace(masked_round.create_terms(0), multipliers=[[1, 1, 1]] * 3)
    remainder = sum(masked_round.masked) - masked_round.unmaskers[0].sum_masks(terms, [0, 1])
    for vector in (*masked_round.masked, remainder):
        assert np.abs(np.unpackbits(vector.view(np.uint8)).reshape(-1, 32).mean(axis=0) - 0.5).max() < 0.07


@pytest.mark.parametrize("clinic_count", [3, 10])
def test_no_multiplier_is_recognisable_in_the_elements_to_which_one_clinic_contributed(clinic_count):
    masked_round = MaskedRound(clinic_count, is_sparse=True)
    total = masked_round.unmask_total([0, 1]).view(np.int32)[LAYOUT.slices["weights"]].reshape(4, 500)
    for index, multiplier in enumerate(masked_round.plan.multipliers[:, 2]):
        phases = np.exp(2j * np.pi * total[:, index::clinic_count] / multiplier)
        # The mean has length 1 for exact multiples, and about 1 / sqrt(size) for uniform remainders.
        assert abs(phases.mean()) < 3 / np.sqrt(phases.size)


def test_an_element_to_which_no_clinic_contributed_is_zero_and_the_largest_sum_does_not_overflow():
    layout = Layout({"values": (4000,)})
    for peak in range(2**15 - 10, 2**15 + 1):
        values = np.resize(np.array([0, peak, 0, -peak], np.float32), 4000)
        header, vector = aggregation.quantise_update(layout, SharedUpdate({"values": values}, 1))
        plan = aggregation.SumPlan(
            np.full((4, 1), 2**14, np.uint32), [2.0 ** (header.exponents[0] - 16)], [np.inf]
        )
        total = aggregation.add_terms([4000], plan.multipliers, [vector] * 4)
        for seed in aggregation.derive_dither_seeds(vector, ROUND):
            total -= aggregation.create_dither([4000], plan.multipliers, [seed])
        assert np.allclose(aggregation.decode_sums(layout, plan, total)["values"], values, rtol=1e-3, atol=0)


def test_an_unmasker_answers_for_one_set_in_a_round_even_after_a_restart():
    masked_round = MaskedRound()
    unmasker, terms = masked_round.unmaskers[0], masked_round.create_terms(0)
    assert np.array_equal(unmasker.sum_masks(terms, [0]), unmasker.sum_masks(terms, [0]))
    subset = masked_round.create_terms(0, slice(1, None))
    for other in (subset, replace(terms, multipliers=terms.multipliers[::-1])):
        with pytest.raises(RefusalError, match="another sum was disclosed"):
            unmasker.sum_masks(other, [0])
    with pytest.raises(RefusalError, match="not for this process and round 8"):
        unmasker.sum_masks(replace(subset, round=ROUND + 1), [0])
    with pytest.raises(RefusalError, match="not for this process"):
        Unmasker(KeyPair(os.urandom(32)), LAYOUT.element_count).sum_masks(subset, [0])


@pytest.mark.parametrize(
    ("rows", "column"),
    [([0, 1], [9, 9]), ([0, 1, 1], [9, 9, 9]), ([0, 1, 2], [9, 9, 0]), ([0, 1, 2], [60_000, 1, 1]), ([], [])],
)
def test_an_unmasker_refuses_a_sum_that_would_show_one_update(rows, column):
    masked_round = MaskedRound()
    envelopes = [masked_round.envelopes[row][0] for row in rows]
    with pytest.raises(RefusalError, match="three distinct updates"):
        masked_round.unmaskers[0].sum_masks(
            SumTerms(ROUND, envelopes, SIZES, [[9, 0, m] for m in column]), [0]
        )


def test_planned_multipliers_are_accepted_for_any_weights():
    generator, masked_round = np.random.default_rng(1), MaskedRound(40)
    for _ in range(300):
        count = generator.integers(3, 41)
        weights = np.exp(generator.normal(0, 8, count)) * (generator.random(count) < 0.8)
        plan = aggregation.plan_sums(
            LAYOUT, masked_round.headers[:count], dict.fromkeys(LAYOUT.shapes, weights)
        )
        assert aggregation.is_sum_concealing(plan.multipliers)


def test_a_clinic_cannot_hide_a_large_update_behind_its_mask():
    masked_round = MaskedRound()
    masked_round.masked[0] = masked_round.masked[0] + np.uint32(10**6)
    with pytest.raises(RefusalError, match="exceeds its terms' declared norms"):
        masked_round.compute_sums([0, 1])
    header = masked_round.headers[0]
    assert aggregation.is_header_valid(LAYOUT, header)
    assert not aggregation.is_header_valid(LAYOUT, header._replace(exponents=[20, 0, 20]))


def test_a_clinic_refuses_repeated_unmasking_keys():
    key = Unmasker(KeyPair(os.urandom(32)), 1).public_key
    with pytest.raises(ValueError, match="3 distinct unmasking keys"):
        mask_values(np.zeros(4, np.uint32), ROUND, [key] * 3, os.urandom)


def test_an_unmasker_cannot_confirm_a_guessed_update():
    """It would mask its guess, and compare the content of the two envelopes."""
    key_pair, values = KeyPair(os.urandom(32)), MaskedRound().values[0]
    keys = [key_pair.public_key, KeyPair(os.urandom(32)).public_key]
    unmasker = Unmasker(key_pair, len(values))

    def read_seeds():
        content = b"".join(unmasker._open_envelope(mask_values(values, ROUND, keys, os.urandom)[1][0], ROUND))
        return set(np.frombuffer(content, f"S{aggregation.SEED_BYTES}"))

    assert not read_seeds() & read_seeds()
