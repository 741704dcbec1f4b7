"""The coordinator decides each fold, and the ledger knows every version's generation."""

import pytest
from msgspec.structs import replace

from peermoe.blobs.plan import compute_plan_hash
from peermoe.ledger.records import VersionRolledBack
from peermoe.protocol import control
from tests.coordinator.test_merges import Cohort
from tests.ledger.builders import create_digest


def create_cohort(fold_interval):
    cohort = Cohort()
    genesis = cohort.state.genesis
    cohort.state.genesis = replace(genesis, model=replace(genesis.model, fold_interval=fold_interval))
    return cohort


def merge_contribution(cohort, is_external=False):
    """Return whether the roots were told to fold."""
    (author,), head = cohort.announce_authors(1), cohort.state.get_head(0)
    cohort.save_contribution(author, cohort.roots[:2], is_external=is_external)
    plan = cohort.seal_lineage()[cohort.roots[0]].plan
    result = control.MergeResult(digest := create_digest(head.number), digest, None)
    for root in cohort.roots:
        cohort.context.holdings.add_report(root, plan.create_pin(digest), 0.0)
        cohort.tracker.handle_merged(root, control.Merged(compute_plan_hash(plan), result))
    assert cohort.state.get_head(0).generation == head.generation + plan.folds
    assert cohort.state.get_head(0).number == head.number + 1
    cohort.take_messages()
    return plan.folds


@pytest.mark.parametrize(("interval", "expected"), [(0, "000000"), (1, "111111"), (3, "001001")])
def test_a_lineage_folds_at_its_interval(interval, expected):
    cohort = create_cohort(interval)
    assert "".join(str(int(merge_contribution(cohort))) for _ in range(6)) == expected


def test_a_merge_of_api_deltas_does_not_fold():
    assert not merge_contribution(create_cohort(1), is_external=True)


def test_a_rollback_restores_the_generation():
    cohort = create_cohort(1)
    for _ in range(3):
        merge_contribution(cohort)
    target = cohort.state.versions[0][1]
    cohort.state.apply_record(
        VersionRolledBack(
            expert=0,
            lineage=0,
            version=4,
            parent_version=3,
            restored_version=1,
            digest=target.digest,
            round=0,
            holders=target.holders,
            retired_contributions=(),
        )
    )
    assert cohort.state.get_head(0).generation == 1
