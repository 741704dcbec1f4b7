import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.model.builtin.features import extract_features
from peermoe.model.builtin.spec import Options


def get_terms(text, **options):
    return set(extract_features([text], Options(**options)).terms.hashes.tolist()) - {0}


def test_hashes_are_stable():
    # Trained weights are indexed by these hashes, so a change invalidates every stored model.
    assert extract_features(["No fever"], Options()).terms.hashes.tolist() == [
        0,
        2125853987,
        328787918,
        473943222,
        1004598667,
        4215060662,
    ]


def test_letter_case_and_spacing_do_not_matter():
    assert get_terms("Chest  PAIN, HR:120") == get_terms("chest pain, hr 120")


def test_negation_ends_with_its_sentence():
    assert get_terms("fever").isdisjoint(get_terms("denies fever"))
    assert get_terms("fever") <= get_terms("denies cough. fever")
    assert get_terms("fever") <= get_terms("denies fever", negation=False)


def test_close_numbers_share_more_terms_than_distant_ones():
    assert len(get_terms("HR 120") & get_terms("HR 124")) > len(get_terms("HR 120") & get_terms("HR 60"))
    assert get_terms("HR 120") & get_terms("HR 60") == get_terms("HR")


def test_number_terms_depend_on_their_context():
    assert get_terms("HR 90").isdisjoint(get_terms("sat 90"))
    assert get_terms("BP 120/80") != get_terms("BP 80/120")


def test_inflections_share_a_stem():
    assert len(get_terms("vomiting") & get_terms("vomited")) == 1
    assert get_terms("vomiting", stems=False).isdisjoint(get_terms("vomited", stems=False))


@settings(max_examples=60, derandomize=True, deadline=None)
@given(
    st.lists(st.text(st.sampled_from("no a1.5,/\n\xff\ud800é") | st.characters(), max_size=30), max_size=6)
)
def test_a_note_has_the_same_features_in_any_batch(texts):
    batch = extract_features(texts, Options())
    assert batch.terms.row_count == batch.words.row_count == len(texts)
    for index, text in enumerate(texts):
        single = extract_features([text], Options())
        assert np.array_equal(batch.terms.select_rows(np.array([index])).hashes, single.terms.hashes)
        assert np.array_equal(batch.words.slice_rows(index, index + 1).hashes, single.words.hashes)


def test_only_the_bias_maps_to_bucket_zero():
    terms = extract_features([f"word{index} value {index}" for index in range(600)], Options()).terms
    buckets = terms.get_buckets(7)
    assert np.array_equal(np.flatnonzero(buckets == 0), terms.offsets[:-1])
    assert set(buckets.tolist()) == set(range(7))
