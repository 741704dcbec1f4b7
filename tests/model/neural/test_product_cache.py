import numpy as np
import pytest

from peermoe.model.builtin.randomness import CODE_SCALE
from peermoe.model.factors import FactoredMatrix
from peermoe.model.neural import product_cache
from peermoe.model.neural.dense import compute_dense_logits
from peermoe.model.neural.products import ShiftedCodes, round_inputs

SHAPE = 700, 384
GENERATOR = np.random.default_rng(0)
CODES = ShiftedCodes(GENERATOR.integers(-128, 128, 700 * 384 + 64, np.int8), SHAPE, 64)
INPUTS = round_inputs(GENERATOR.normal(size=(60, 384)).astype("f") / 20)
OUTPUT = GENERATOR.normal(size=(3, 700)).astype("f")


class Expert:
    def __init__(self, shift):
        self.shift, self.row_count = shift, 0
        self.hidden = FactoredMatrix(SHAPE, None, CODE_SCALE, None, self.multiply_inputs)

    def multiply_inputs(self, inputs):
        self.row_count += len(inputs)
        return CODES.multiply_inputs(self.shift, inputs)

    def count_missing_rows(self, cache):
        """Also checks the logits."""
        weights = {"hidden": self.hidden, "output": OUTPUT}
        expected, self.row_count = compute_dense_logits(INPUTS, weights), 0
        assert compute_dense_logits(INPUTS, weights, cache) == pytest.approx(expected, abs=3e-4)
        return self.row_count


def test_only_the_stored_notes_of_the_same_expert_are_not_multiplied():
    cache, first, second = product_cache.ProductCache(), Expert(0), Expert(5)
    list(cache.replace_products([(first.hidden, INPUTS[10:]), (second.hidden, INPUTS[::3])]))
    assert (first.count_missing_rows(cache), second.count_missing_rows(cache)) == (10, 40)


def test_replacement_computes_only_new_notes_and_drops_the_others():
    cache, expert = product_cache.ProductCache(), Expert(0)
    for rows in (slice(0, 40), slice(30, 45)):
        list(cache.replace_products([(expert.hidden, INPUTS[rows])]))
    assert (expert.row_count, expert.count_missing_rows(cache)) == (45, 45)


def test_size_limit_keeps_the_first_notes(monkeypatch):
    monkeypatch.setattr(product_cache, "_MAX_CACHE_BYTES", 70 * 2 * SHAPE[0])
    cache, experts = product_cache.ProductCache(), [Expert(shift) for shift in range(3)]
    list(cache.replace_products([(expert.hidden, INPUTS) for expert in experts]))
    assert [expert.count_missing_rows(cache) for expert in experts] == [0, 50, 60]
