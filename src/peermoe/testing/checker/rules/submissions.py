"""Receipts and refusals agree with each other and with the ledger."""

from collections import defaultdict

from peermoe.testing.checker.history import Receipt, Submission, Tracer
from peermoe.testing.checker.ledger_model import get_identity
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.ledger import ObservedLedger

REFUSAL_CODES = {
    409: {"unknown_base", "forked_base", "stale_base", "conflicting_contribution"},
    422: {"invalid_delta"},
}


def check_receipt(submission: Submission, receipt: Receipt, ledger: ObservedLedger) -> None:
    tracer = submission.tracer
    if tracer.is_malformed:
        ledger.report.add_violation("API accepted_invalid_delta", str(submission))
    if len(set(receipt.holders) - {tracer.clinic}) < 2:
        ledger.report.add_violation("P1 too_few_holders", str(submission))
    upper_bound = ledger.get_upper_bound(submission.end_s)
    if upper_bound is None:
        ledger.report.counts["undecided: receipts after the last ledger read"] += 1
        return
    base = ledger.versions[tracer.expert].get(tracer.base_version)
    if base is None or base.digest != tracer.base_digest:
        ledger.report.add_violation("P4 accepted_fork", f"the ledger has base {base} for {submission}")
    saved = ledger.contributions.get(receipt.contribution_id)
    if saved is None or saved.record["sequence"] > upper_bound:
        ledger.report.add_violation("P1 receipt_not_in_ledger", str(submission))
    elif (
        get_identity(saved.record) != tracer.identity
        or saved.record["sequence"] != receipt.sequence
        or set(saved.record["holders"]) != set(receipt.holders)
    ):
        ledger.report.add_violation("P1 receipt_differs", f"the ledger has {saved.record} for {submission}")


def check_refusal(submission: Submission, ledger: ObservedLedger) -> None:
    tracer = submission.tracer
    base = ledger.versions[tracer.expert].get(tracer.base_version)
    is_base_known = (
        base is not None
        and base.digest == tracer.base_digest
        and base.sequence <= ledger.get_lower_bound(submission.start_s)
    )
    if (
        submission.error not in REFUSAL_CODES[submission.status]
        or (submission.error == "invalid_delta" and not tracer.is_malformed)
        or (submission.error == "unknown_base" and is_base_known)
    ):
        ledger.report.add_violation("API wrong_refusal", str(submission))


def check_identity(submissions: list[Submission], is_saved_by_client: bool, report: Report) -> None:
    """Check the submissions of one (clinic, expert, base version), in the order in which they ended."""
    accepted = [submission for submission in submissions if submission.receipt]
    refused: dict[Tracer, Submission] = {
        submission.tracer: submission for submission in submissions if submission.status in REFUSAL_CODES
    }
    if len({submission.tracer for submission in accepted}) > 1:
        report.add_violation("P2 accepted_conflict", f"different deltas were accepted: {accepted}")
    for submission in accepted:
        if refusal := refused.get(submission.tracer):
            report.add_violation("P1 refused_but_saved", f"{refusal} contradicts {submission}")
        if submission.status == 201 and submission.start_s > accepted[0].end_s:
            report.add_violation("API repeat_not_200", f"{submission} repeats {accepted[0]}")
    if is_saved_by_client and all(submission.tracer in refused for submission in submissions):
        report.add_violation("P1 refused_but_saved", f"the ledger has the identity of {submissions[-1]}")


def check_submissions(submissions: list[Submission], ledger: ObservedLedger) -> None:
    by_identity = defaultdict(list)
    for submission in submissions:
        by_identity[submission.tracer.identity].append(submission)
        if submission.receipt:
            check_receipt(submission, submission.receipt, ledger)
        elif submission.status in REFUSAL_CODES:
            check_refusal(submission, ledger)
    # A trainer may save under an identity that was refused to the client, so only without trainers does
    # such a record contradict the refusal.
    has_trainers = not ledger.identities.keys() <= by_identity.keys()
    for identity, group in by_identity.items():
        check_identity(group, not has_trainers and identity in ledger.identities, ledger.report)
