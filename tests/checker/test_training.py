"""Trainers' contributions under the default encoding, on a cluster that splits and is rolled back."""

import pytest

from benchmarks.faults.training import BUGS, check_traced_training
from tests.checker.histories import HistoryBuilder


def test_trainers_contributions_count_once_through_a_split_and_a_rollback(tmp_path):
    report = check_traced_training(tmp_path)
    assert report["violations"] == []
    counts = report["counts"]
    assert counts["trainers' contributions confirmed once"] >= 50
    assert counts["trainers' contributions confirmed absent from other branches"] >= 5
    assert counts["splits that were traced"] > 0
    assert counts["rollbacks that were traced"] > 0


@pytest.mark.exhaustive
@pytest.mark.parametrize("bug", ["double-merge", "split-drops-remainder"])
def test_bug_in_low_rank_merges_is_reported(tmp_path, bug):
    assert BUGS[bug] in {item["rule"] for item in check_traced_training(tmp_path, bug)["violations"]}


@pytest.mark.parametrize(
    ("addition_count", "expected"),
    [(1, set()), (2, {"P2 remainder_added_twice"}), (0, {"progress remainder_never_added"})],
)
def test_deferred_rounding_error_is_added_once(addition_count, expected):
    builder = HistoryBuilder()
    merge = builder.commit_version([builder.append_save()], defers_parent_remainder=True)
    for index in range(5):
        added_ids = ["1-parent"] if index < addition_count else []
        builder.commit_version([builder.append_save()], added_remainder_ids=added_ids)
    assert builder.get_violated_rules(merge["sequence"]) == expected


@pytest.mark.parametrize(("digest", "expected"), [("rounding", set()), (None, {"P2 remainder_dropped"})])
def test_empty_version_keeps_its_parents_remainder(digest, expected):
    builder = HistoryBuilder()
    merge = builder.commit_version([builder.append_save()], remainder_digest="rounding")
    builder.commit_version([], digest=merge["digest"], remainder_digest=digest)
    assert builder.get_violated_rules(merge["sequence"]) == expected
