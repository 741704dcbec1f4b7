import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.merge_rule import MergeInput, compute_coefficients


def get_values(inputs):
    return [
        coefficient.value for coefficient in compute_coefficients([MergeInput(*entry) for entry in inputs])
    ]


@settings(max_examples=200, derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(st.integers(0, 2**63), st.just(0.0) | st.floats(1e-30, 1e16), st.integers(0, 1000)),
        min_size=1,
        max_size=30,
    )
)
def test_coefficients_are_positive_and_bounded(inputs):
    values = get_values(inputs)
    assert all(0 < value <= 1 for value in values)
    assert sum(values) <= 2 + 1e-9


def test_the_mean_is_scaled_by_the_root_of_the_contributor_count_up_to_two():
    assert get_values([(10, 1.0, 0)]) == [1.0]
    assert get_values([(10, 1.0, 0)] * 2) == pytest.approx([0.5**0.5] * 2)
    assert get_values([(10, 1.0, 0)] * 100) == pytest.approx([0.02] * 100)


def test_coefficients_follow_example_counts_and_staleness():
    first, second, stale = get_values([(10, 1.0, 0), (30, 1.0, 0), (10, 1.0, 3)])
    assert (second / first, stale / first) == pytest.approx((3, 0.5))


def test_an_inflated_example_count_is_capped():
    values = get_values([(10**9, 1.0, 0)] + [(20, 1.0, 0)] * 9)
    assert values[0] / values[1] == pytest.approx(10)


def test_a_hundredfold_delta_is_clipped_and_reported():
    coefficients = compute_coefficients([MergeInput(10, norm, 0) for norm in (1.0, 100.0, 1.0)])
    assert [coefficient.clip_factor for coefficient in coefficients] == pytest.approx([1, 0.03, 1])
    assert 100 * coefficients[1].value == pytest.approx(3 * coefficients[0].value)
