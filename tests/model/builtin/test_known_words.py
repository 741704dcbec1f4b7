"""The filter of trained terms widens for a large vocabulary, and never loses a term."""

import numpy as np
import pytest

from peermoe.model.builtin import create_spec
from peermoe.model.builtin.known_words import PART_LENGTH, KnownTerms, count_marks, mark_terms, update_filter
from peermoe.model.builtin.spec import KNOWN_WORDS
from peermoe.model.conversion import convert_tensors

SPECS = {revision: create_spec("12345", options={"revision": revision}) for revision in (2, 3)}
SHAPE = create_spec("12345").shared_shapes[KNOWN_WORDS]
TERMS, UNSEEN_TERMS = np.random.default_rng(0).integers(1 << 32, size=(2, 10_000), dtype=np.uint32)


def train_filter(term_count, shape):
    shared = {KNOWN_WORDS: np.zeros(shape, np.float32)}
    for update_count in range(1, 16):
        shared["update_count"] = np.array([update_count], np.float32)
        shared |= update_filter(shared, {KNOWN_WORDS: mark_terms(TERMS[:term_count], shared)})
        assert KnownTerms(shared).confirm_terms(TERMS[:term_count]).all()
    return shared


def measure_false_positive_rate(term_count, shape):
    return KnownTerms(train_filter(term_count, shape)).confirm_terms(UNSEEN_TERMS).mean()


@pytest.mark.parametrize("term_count", [500, 1900, 2100, 8000])
def test_new_network_refuses_unseen_terms(term_count):
    assert measure_false_positive_rate(term_count, SHAPE) < 0.01


def test_only_a_large_vocabulary_enlarges_the_shared_update():
    assert [count_marks(train_filter(count, SHAPE)) // PART_LENGTH for count in (1000, 8000)] == [1, 4]


@pytest.mark.parametrize(("old", "new"), [(SPECS[2], SPECS[3]), (SPECS[3], SPECS[2])])
def test_change_of_the_revision_keeps_the_filter(old, new):
    shared = train_filter(1000, old.shared_shapes[KNOWN_WORDS])
    initial = {name: np.zeros(shape, np.float32) for name, shape in new.shared_shapes.items()}
    known_terms = KnownTerms(convert_tensors(old, new, shared, initial))
    assert known_terms.confirm_terms(TERMS[:1000]).all()
    assert known_terms.confirm_terms(UNSEEN_TERMS).mean() < 0.01
