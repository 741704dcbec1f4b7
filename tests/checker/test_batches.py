import pytest

from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.batches import check_batches

SAVES = [
    {
        "type": "contribution_saved",
        "contribution_id": name,
        "clinic": name,
        "masking": {"key_holders": ["x", "y"], "unit": 0.5},
    }
    for name in "abcd"
]


def build_seal(identities):
    multipliers = [1] * len(identities)
    return {
        "type": "batch_sealed",
        "contribution_ids": list(identities),
        "multipliers": multipliers,
        "unit": 0.25,
    }


def build_merge(identities, coefficient=0.5):
    contributions = [{"contribution_id": name, "coefficient": coefficient} for name in identities]
    return {"type": "version_committed", "contributions": contributions}


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ([build_seal("abc"), build_merge("abc")], set()),
        ([{"type": "key_share_assigned", "contribution_id": "a", "clinic": "z"}], set()),
        ([{"type": "key_share_assigned", "contribution_id": "a", "clinic": "x"}], {"P5 second_share"}),
        ([build_seal("abc") | {"multipliers": [1, 1, 0]}], {"P5 small_batch"}),
        ([build_seal("ab")], {"P5 small_batch"}),
        ([build_seal("abc"), build_seal("bcd")], {"P5 sealed_twice"}),
        ([build_seal("abc"), build_merge("abcd")], {"P5 merged_unsealed"}),
        ([build_seal("abc"), build_merge("ab")], {"P5 batch_changed"}),
        ([build_seal("abc"), build_merge("abc", 0.25)], {"P5 batch_changed"}),
        ([build_seal("abc"), {"type": "node_revoked", "retired_contributions": ["a"]}], {"P5 batch_changed"}),
    ],
)
def test_batch_rules(records, expected):
    report = Report()
    check_batches([{"sequence": index, **item} for index, item in enumerate(SAVES + records)], report)
    assert {violation.rule for violation in report.violations} == expected
