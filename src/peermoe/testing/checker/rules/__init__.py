"""Pure checks of a recorded history. docs/checker.md lists every rule."""

from peermoe.testing.checker.history import (
    NO_RESPONSE,
    Event,
    Exchange,
    Footer,
    HoldingProbe,
    LedgerPage,
    Submission,
    TrainingSample,
    WeightSample,
    select_events,
)
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.batches import check_batches
from peermoe.testing.checker.rules.durability import check_final_state, check_holdings
from peermoe.testing.checker.rules.ledger import replay_ledger
from peermoe.testing.checker.rules.reads import check_reads
from peermoe.testing.checker.rules.submissions import check_submissions
from peermoe.testing.checker.rules.traffic import check_traffic
from peermoe.testing.checker.rules.training import check_training
from peermoe.testing.checker.rules.weights import check_weights

DOCUMENTED_STATUSES = {NO_RESPONSE, 200, 201, 409, 422, 503}


def check_history(events: list[Event]) -> Report:
    report = Report()
    ledger, timeline = replay_ledger(select_events(events, LedgerPage), report)
    for exchange in select_events(events, Exchange):
        name = type(exchange).__name__
        report.counts[f"{name} {exchange.status or 'no response'} {exchange.error or ''}".strip()] += 1
        if exchange.status not in DOCUMENTED_STATUSES:
            report.add_violation("API undocumented_status", str(exchange))
    submissions = select_events(events, Submission)
    check_reads(events, ledger, timeline, report)
    check_submissions(submissions, ledger, timeline, report)
    check_holdings(select_events(events, HoldingProbe), ledger, timeline, report)
    check_weights(select_events(events, WeightSample), submissions, ledger, report)
    check_training(select_events(events, TrainingSample), ledger, report)
    check_batches(ledger.records, report)
    check_traffic(events, ledger, report)
    check_final_state(next(iter(select_events(events, Footer)), None), ledger, report)
    return report
