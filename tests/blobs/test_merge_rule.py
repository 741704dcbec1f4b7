import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.merge_rule import (
    NO_HISTORY,
    MergeInput,
    NormContext,
    NormHistory,
    advance_history,
    compute_coefficients,
    compute_present_share,
    measure_scale,
    summarise_histories,
)


def test_part_of_a_merge_has_the_same_coefficients_with_the_scale_of_the_whole():
    inputs = [MergeInput(f"clinic-{index // 2}", 3**index, 1.5**index, index % 2) for index in range(12)]
    context = NormContext(has_trainers=True, trainer_count=50)
    part = compute_coefficients(inputs[8:], context, scale=measure_scale(inputs, context))
    assert part == compute_coefficients(inputs, context)[8:] != compute_coefficients(inputs[8:], context)


def get_values(inputs):
    entries = [MergeInput(f"clinic-{index}", *entry) for index, entry in enumerate(inputs)]
    return [coefficient.value for coefficient in compute_coefficients(entries)]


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
    first, second, stale, *_ = get_values([(10, 1.0, 0), (30, 1.0, 0), (10, 1.0, 3)] + [(10, 1.0, 0)] * 100)
    assert (second / first, stale / first) == pytest.approx((3, 0.5))


def test_an_inflated_example_count_is_capped():
    values = get_values([(10**9, 1.0, 0)] + [(20, 1.0, 0)] * 300)
    assert values[0] / values[1] == pytest.approx(10)


@pytest.mark.parametrize(("clinic_count", "limit"), [(4, 0.5), (10, 0.2), (24, 0.1)])
def test_one_clinic_adds_a_bounded_norm_over_all_its_contributions(clinic_count, limit):
    faulty = [MergeInput("faulty", 10**9, 3.8, 0), MergeInput("faulty", 10**9, 3.8, 0, is_external=True)]
    others = [MergeInput(f"clinic-{index}", 20, 2.0, 0) for index in range(clinic_count - 1)]
    first, second, *_ = compute_coefficients(faulty + others)
    assert 3.8 * (first.value + second.value) == pytest.approx(limit * 2.0)


def test_large_clinic_keeps_more_weight_on_an_expert_that_few_train():
    inputs = [MergeInput(f"clinic-{index}", 20 if index else 200, 2.0, 0) for index in range(24)]
    values = [
        compute_coefficients(inputs, NormContext(trainer_count=count))[0].value for count in (24, 48, 200)
    ]
    assert values == pytest.approx([0.1, 0.2, 0.4])


def test_api_delta_on_an_untrained_expert_counts_as_one_of_all_trainers():
    context = NormContext(network=NormHistory(2.0, True), has_trainers=True, trainer_count=24)
    large, small = (
        compute_coefficients([MergeInput("a", 10**9, norm, 0, is_external=True)], context)[0].value
        for norm in (3.0, 0.05)
    )
    assert (3.0 * large, small) == pytest.approx((2.0 / 24, 1))


def test_a_hundredfold_delta_is_clipped_and_reported():
    coefficients = compute_coefficients(
        [MergeInput(name, 10, norm, 0) for name, norm in zip("abc", (1.0, 100.0, 1.0), strict=True)]
    )
    assert [coefficient.clip_factor for coefficient in coefficients] == pytest.approx([1, 0.03, 1])
    assert 100 * coefficients[1].value == pytest.approx(coefficients[0].value)


class Lineage:
    """Merges on one lineage of 10,000 weights, whose sibling lineages have the history `network`."""

    def __init__(self, network=NO_HISTORY):
        self.context = NormContext(network=network, element_count=10_000)

    def merge_norms(self, *norms, is_external=False):
        """Return the norm that remains of each contribution after clipping."""
        inputs = [MergeInput(str(index), 10, norm, 0, is_external) for index, norm in enumerate(norms)]
        coefficients = compute_coefficients(inputs, self.context)
        history = advance_history(inputs, self.context)
        network = summarise_histories([self.context.network] * 2 + [history])
        self.context = self.context._replace(lineage=history, network=network)
        return [norm * coefficient.clip_factor for norm, coefficient in zip(norms, coefficients, strict=True)]


@pytest.mark.parametrize("is_external", [False, True])
@pytest.mark.parametrize("tiny_norm", [0.0, 1e-9, 1e-3])
def test_a_tiny_delta_never_clips_its_partner(tiny_norm, is_external):
    lineage = Lineage()
    for _ in range(20):
        assert lineage.merge_norms(tiny_norm, 1.0, is_external=is_external) == [tiny_norm, 1.0]


def test_tiny_api_deltas_leave_the_trainers_bound_unchanged():
    lineage = Lineage(NormHistory(1.0, True))
    for _ in range(20):
        lineage.merge_norms(1e-3, 1e-3, 1e-3, is_external=True)
    assert lineage.merge_norms(2.0) == [2.0]


@pytest.mark.parametrize("cohort_size", [1, 2, 9])
@pytest.mark.parametrize("norms", [[1e12] * 50, [4.0] * 50, [3 * 1.2**index for index in range(50)]])
def test_all_api_outliers_together_count_less_than_two_ordinary_deltas(norms, cohort_size):
    lineage = Lineage(NormHistory(1.0, True))
    assert sum(sum(lineage.merge_norms(*[norm] * cohort_size, is_external=True)) for norm in norms) < 2


def test_a_lone_diverging_trainer_is_bounded_by_the_network():
    lineage = Lineage(NormHistory(1.0, True))
    assert max(lineage.merge_norms(10.0**exponent)[0] for exponent in range(12)) == pytest.approx(9)


def test_the_bound_follows_a_cohort_whose_norms_all_change():
    lineage = Lineage(NormHistory(0.01, True))
    lineage.merge_norms(0.01, 0.01, 0.01)
    remaining_norms = [lineage.merge_norms(1.0, 1.0, 1.0)[0] for _ in range(4)]
    assert remaining_norms == pytest.approx([0.09, 0.27, 0.81, 1.0])


def test_without_trainers_the_bound_follows_api_deltas_of_ordinary_size():
    lineage = Lineage()
    assert lineage.merge_norms(0.1, is_external=True) == [0.1]
    assert lineage.merge_norms(1e4, is_external=True)[0] <= 0.1
    assert [lineage.merge_norms(50.0, is_external=True)[0] for _ in range(5)][-1] == 50.0


def test_without_history_no_delta_counts_for_more_than_one_per_weight():
    assert Lineage().merge_norms(1e4, is_external=True) == pytest.approx([100])


@pytest.mark.parametrize(("example_count", "norm"), [(10**9, 1.0), (1, 1.0), (20, 1e-3)])
@pytest.mark.parametrize("is_external", [False, True])
def test_contributions_on_nine_bases_count_as_one_clinic(example_count, norm, is_external):
    others = [
        MergeInput(clinic, count, 1.0, 0, is_external)
        for clinic, count in zip("abc", (20, 20, 90), strict=True)
    ]
    repeated = [MergeInput("d", example_count, norm, 0, is_external)] * 9
    single = [MergeInput("d", 9 * example_count, norm, 0, is_external)]
    values, expected = (
        [item.value for item in compute_coefficients(others + entries)] for entries in (repeated, single)
    )
    assert [*values[:3], sum(values[3:])] == pytest.approx(expected)
    assert sum(values[:3]) > 0.5


def test_absent_contributions_of_one_clinic_count_as_one_clinic():
    present = [(clinic, 20) for clinic in "abcde"]
    assert compute_present_share(present, [("f", 10**9)] * 9) == pytest.approx(1 / 3)
    assert compute_present_share([*present, ("f", 10**9)], [("f", 10**9)] * 8) == pytest.approx(0.6)


def test_api_deltas_cannot_raise_their_bound_before_the_trainers_first_merge():
    lineage = Lineage()
    lineage.context = lineage.context._replace(has_trainers=True)
    assert lineage.merge_norms(1.5, is_external=True) == [1.5]
    assert sum(lineage.merge_norms(3 * 1.2**index, is_external=True)[0] for index in range(50)) < 2
    assert lineage.merge_norms(40.0) == [40.0]
