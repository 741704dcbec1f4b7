"""The narrow filter of trained terms, which the vocabulary of real prose saturates."""

from peermoe.model.builtin.spec import KNOWN_WORDS_SHAPE
from tests.model.builtin.test_known_words import measure_false_positive_rate
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("An unseen word can get another's weights in a large vocabulary")
def test_narrow_filter_refuses_unseen_terms_beside_those_of_35000_real_notes():
    assert measure_false_positive_rate(2000, KNOWN_WORDS_SHAPE) < 0.01
    rate = measure_false_positive_rate(8000, KNOWN_WORDS_SHAPE)
    with expect_known_bug():
        assert rate < 0.01
