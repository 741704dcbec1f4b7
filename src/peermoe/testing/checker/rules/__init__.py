"""Pure checks of a recorded history. docs/checker.md lists every rule."""

from peermoe.testing.checker import history
from peermoe.testing.checker.history import NO_RESPONSE, Event, select_events
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.batches import check_batches
from peermoe.testing.checker.rules.durability import check_final_state, check_holdings
from peermoe.testing.checker.rules.ledger import ObservedLedger
from peermoe.testing.checker.rules.reads import check_reads
from peermoe.testing.checker.rules.submissions import check_submissions
from peermoe.testing.checker.rules.traffic import check_traffic
from peermoe.testing.checker.rules.training import check_training
from peermoe.testing.checker.rules.weights import check_weights

DOCUMENTED_STATUSES = {NO_RESPONSE, 200, 201, 409, 422, 503}


def check_history(events: list[Event]) -> Report:
    ledger = ObservedLedger(select_events(events, history.LedgerPage))
    report = ledger.report
    for exchange in select_events(events, history.Exchange):
        name = type(exchange).__name__
        report.counts[f"{name} {exchange.status or 'no response'} {exchange.error or ''}".strip()] += 1
        if exchange.status not in DOCUMENTED_STATUSES:
            report.add_violation("API undocumented_status", str(exchange))
    submissions = select_events(events, history.Submission)
    check_reads(events, ledger)
    check_submissions(submissions, ledger)
    check_holdings(select_events(events, history.HoldingProbe), ledger)
    check_weights(select_events(events, history.WeightSample), submissions, ledger)
    check_training(select_events(events, history.TrainingSample), ledger)
    check_batches(ledger.records, report)
    check_traffic(events, ledger, report)
    check_final_state(next(iter(select_events(events, history.Footer)), None), ledger)
    return report
