"""Which clinics' free space postpones a retention step."""

import pytest

from peermoe.coordinator.core.retention import RetentionLimiter
from peermoe.ledger.records import RoundOpened
from tests.coordinator.test_merges import Cohort


@pytest.mark.parametrize(
    ("condition", "expects_step"),
    [("usable", False), ("absent", False), ("isolated", True), ("leaving", True), ("disk_full", True)],
)
@pytest.mark.parametrize("full_names", ["a", "ab"])
def test_only_the_space_of_potential_roots_postpones_a_step(full_names, condition, expects_step):
    cohort = Cohort()
    fleet, limiter = cohort.context.fleet, RetentionLimiter(cohort.context)
    cohort.state.apply_record(RoundOpened(round=1, opened_at=0.0, run="", training=True))
    for name in full_names:
        fleet.record_problem(fleet.members[name], 1, "disk_full", "")
        fleet.members[name].is_at_limit = True
    for name in "cd":
        member = fleet.members[name]
        member.is_live, member.is_leaving = condition != "absent", condition == "leaving"
        if condition == "isolated":
            fleet.isolated_names.add(name)
        elif condition == "disk_full":
            fleet.record_problem(member, 1, "disk_full", "")
    limiter.adjust_limit(False, lambda: None)
    assert (cohort.state.retention_limit is not None) == expects_step
