"""The filter of trained terms has a fixed size, which the vocabulary of real prose saturates."""

import numpy as np

from peermoe.model.builtin import known_words
from peermoe.model.builtin.spec import KNOWN_WORDS, KNOWN_WORDS_SHAPE
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def measure_false_positive_rate(term_count):
    terms = np.random.default_rng(0).integers(1 << 32, size=term_count + 10_000, dtype=np.uint32)
    shared = {KNOWN_WORDS: np.zeros(KNOWN_WORDS_SHAPE, np.float32)}
    for update_count in range(1, known_words.PART_COUNT + 1):
        shared["update_count"] = np.array([update_count], np.float32)
        shared |= known_words.update_filter(
            shared, {KNOWN_WORDS: known_words.mark_terms(terms[:term_count], shared)}
        )
    return known_words.KnownTerms(shared).confirm_terms(terms[term_count:]).mean()


@mark_known_bug("An unseen word can get another's weights in a large vocabulary")
def test_filter_refuses_unseen_terms_beside_those_of_35000_real_notes():
    assert measure_false_positive_rate(2000) < 0.01
    rate = measure_false_positive_rate(8000)
    with expect_known_bug():
        assert rate < 0.01
