import pytest

from peermoe.blobs.codec import get_encoding
from peermoe.data.links import Link, assign_links
from peermoe.protocol.reports import ClinicResult, LineageResult, RoundResult
from peermoe.testing.cluster.report import (
    FaultEvent,
    Report,
    Workload,
    compute_lower_bound,
    compute_percentile,
    compute_round_report,
    compute_summary,
)

MEGABIT_BYTES = 125_000


def create_workload(names, server_mbps=None):
    links = {name: Link(10 if name == "slow" else 100, 100, True) for name in names}
    return Workload(
        links=links, server_mbps=server_mbps, contribution_bytes=MEGABIT_BYTES, default_contribution_count=8
    )


def create_result(clinics, **fields):
    return RoundResult(round=7, opened_at=100, duration_s=10, training=True, clinics=clinics, **fields)


def test_reference_bound_is_the_rural_upload():
    links = {str(index): link for index, link in enumerate(assign_links("reference", 1200, seed=0))}
    bound = compute_lower_bound(links, dict.fromkeys(links, 8), get_encoding("int4").get_size(5_000_000))
    assert bound == pytest.approx(17.85, abs=0.01)


@pytest.mark.parametrize(
    ("link", "count", "expected_s"),
    [
        (Link(1, 4, False), 1, 8 / 1 + 1 / 4),  # The upload, then one step.
        (Link(100, 2, False), 1, 8 / 2),  # All steps.
        (Link(100, 100, False), 100, 100 * 8 * 2 / 50),  # The one inbound peer forwards and serves.
    ],
)
def test_bound_is_the_tightest_constraint(link, count, expected_s):
    counts = {str(index): 8 for index in range(count)}
    links = {"hub": Link(50, 1000, True), **dict.fromkeys(counts, link)}
    assert compute_lower_bound(links, counts, MEGABIT_BYTES) == pytest.approx(expected_s)


@pytest.mark.parametrize(("count", "expected"), [(1, 1), (99, 99), (100, 99), (101, 100), (1000, 990)])
def test_p99_is_when_99_percent_are_done(count, expected):
    assert compute_percentile(range(count, 0, -1), 99) == expected


def test_only_clinics_that_a_fault_touched_during_the_round_are_left_out():
    names = ["before", "overlap", "inside", "ongoing", "after"]
    clinics = {name: ClinicResult(contribution_count=4, included_count=0, done_s=9) for name in names}
    clinics["before"] = ClinicResult(contribution_count=4, included_count=4, done_s=1)
    clinics["after"] = ClinicResult(contribution_count=4, included_count=3, done_s=2)
    intervals = [(80, 99.9), (80, 100.1), (104, 105), (50, None), (110.1, None)]
    faults = [
        FaultEvent(action="pause", node=name, started_at=start, ended_at=end)
        for name, (start, end) in zip(names, intervals, strict=True)
    ]
    faults.append(FaultEvent(action="kill", node="coordinator", started_at=101))
    report = compute_round_report(create_result(clinics), create_workload(names), faults)
    assert (report.round_time_p50_s, report.round_time_p99_s, report.inclusion_rate) == (1, 2, 7 / 8)
    assert (report.measured_clinic_count, report.faulted_clinic_count, report.lower_bound_s) == (2, 3, None)


def test_absent_and_unfinished_clinics_count_with_the_whole_round_and_idle_ones_not_at_all():
    clinics = {
        "done": ClinicResult(contribution_count=4, included_count=4, done_s=1, accuracy=0.5, upload_bytes=30),
        "slow": ClinicResult(contribution_count=4, included_count=2, accuracy=1.0, upload_bytes=50),
        "idle-1": ClinicResult(done_s=0.1),
        "idle-2": ClinicResult(done_s=0.1),
    }
    lineages = [
        LineageResult(expert=3, lineage=3, deferral="too little weight"),
        LineageResult(expert=4, lineage=4, merged_count=6, clipped={"slow:4:0": 0.01}),
    ]
    result = create_result(clinics, lineages=lineages, server_bytes=1000)
    report = compute_round_report(result, create_workload([*clinics, "absent"], server_mbps=100), [])
    assert (report.round_time_p50_s, report.measured_clinic_count) == (10, 3)
    assert (report.inclusion_rate, report.slowest_tier_inclusion_rate) == (6 / 16, 0.5)
    assert (report.accuracy, report.peer_bytes, report.max_peer_upload_bytes) == (0.75, 80, 50)
    assert report.lower_bound_s == pytest.approx(4 / 10 + 1 / 100)
    assert [item.reason for item in report.deferrals] == ["too little weight"]
    assert report.clipped_contributions == {"slow:4:0": 0.01}


def test_summary_has_the_median_and_the_worst_round():
    rounds = [
        compute_round_report(
            create_result(
                {"a": ClinicResult(contribution_count=1, included_count=1, done_s=seconds)},
                server_bytes=seconds,
            ),
            create_workload(["a"], server_mbps=100),
            [],
        )
        for seconds in (3, 9, 6)
    ]
    summary = compute_summary(
        Report(full_model_exchange_bytes=100, rounds=rounds, clinic_count=1, encoding="int4")
    )
    assert (summary.median_p99_s, summary.worst_p99_s, summary.worst_server_share) == (6, 9, 0.09)
    assert summary.median_bound_ratio == pytest.approx(6 / 0.03)
