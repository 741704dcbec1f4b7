"""The checker does not sum a round's bytes across a takeover."""

from peermoe.testing.checker.history import Header, TrafficSample
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.traffic import check_traffic
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("The checker does not sum a round's bytes across a takeover")
def test_round_that_exceeds_the_allowance_over_two_epochs_is_a_violation():
    events, report = [Header(1, 5, 0)], Report()
    # Each epoch uses 8% of a full-model exchange in round 1.
    for index, (epoch, byte_count) in enumerate([(1, 0), (1, 8_000_000), (2, 0), (2, 8_000_000)]):
        events.append(TrafficSample(index, 1, epoch, 0, 10**8, byte_count))
    check_traffic(events, None, report)
    with expect_known_bug():
        assert report.violations
