"""Trainers' contributions under the default encoding, on a cluster that splits and is rolled back."""

import pytest

from benchmarks.faults.training import BUGS, check_traced_training
from tests.checker.histories import HistoryBuilder


def test_trainers_contributions_count_once_through_a_split_snapshots_and_a_rollback(tmp_path):
    report = check_traced_training(tmp_path)
    assert report["violations"] == []
    counts = report["counts"]
    assert counts["trainers' contributions confirmed once"] >= 50
    assert counts["trainers' contributions confirmed absent from other branches"] >= 5
    assert counts["splits whose remainder was traced"] > 0
    assert counts["rollbacks whose remainder was traced"] > 0


@pytest.mark.exhaustive
@pytest.mark.parametrize("bug", ["double-merge", "dropped-tail"])
def test_bug_in_low_rank_merges_is_reported(tmp_path, bug):
    assert BUGS[bug] in {item["rule"] for item in check_traced_training(tmp_path, bug)["violations"]}


@pytest.mark.parametrize(
    ("is_saved", "addition_count", "expected"),
    [
        (True, 1, set()),
        (True, 2, {"P2 remainder_added_twice"}),
        (True, 0, {"progress remainder_never_added"}),
        (False, 0, {"progress remainder_never_saved"}),
    ],
)
def test_deferred_remainder_is_saved_and_added_once(is_saved, addition_count, expected):
    builder = HistoryBuilder()
    merge = builder.commit_version([builder.append_save()], defers_remainder=True)
    if is_saved:
        builder.append_record("remainder_saved", expert=0, version=1, holders=["x", "y"])
    for index in range(5):
        added_ids = ["1"] if index < addition_count else []
        builder.commit_version([builder.append_save()], added_remainder_ids=added_ids)
    assert builder.get_violated_rules(merge["sequence"]) == expected
