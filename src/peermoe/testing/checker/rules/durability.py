"""Holders hold what the ledger says, losses are repaired, and every saved contribution is merged."""

from peermoe.testing.checker.history import Footer, HoldingProbe
from peermoe.testing.checker.rules.ledger import ObservedLedger


def check_holdings(probes: list[HoldingProbe], ledger: ObservedLedger) -> None:
    unrepaired: set[tuple[str, int]] = set()
    for probe in probes:
        ledger.report.counts["holdings confirmed on a peer"] += len(probe.listed)
        unrepaired -= {(probe.clinic, sequence) for sequence in probe.listed}
        upper_bound = ledger.get_upper_bound(probe.end_s)
        for sequence in probe.missing:
            claim = ledger.claims[sequence]
            if upper_bound is None or (claim.release_sequence or upper_bound + 1) <= upper_bound:
                ledger.report.counts["undecided: holdings released before the probe ended"] += 1
            elif any(join_sequence > sequence for join_sequence, _ in ledger.joins.get(probe.clinic, [])):
                # The holder restarted, possibly with an old or empty disk. Repair must follow.
                ledger.report.counts["holdings lost in a restart"] += 1
                unrepaired.add((probe.clinic, sequence))
            else:
                message = f"{probe.clinic} lacks {claim.digest} of record {sequence} at {probe.end_s:.2f} s"
                ledger.report.add_violation("P1 not_held", message)
    for clinic, sequence in sorted(unrepaired):
        if ledger.claims[sequence].release_sequence is None:
            ledger.report.add_violation(
                "P1 not_repaired", f"{clinic} still lacks the blob of record {sequence}"
            )


def check_final_state(footer: Footer | None, ledger: ObservedLedger) -> None:
    if footer is None or not footer.is_ledger_reread:
        ledger.report.add_violation("progress incomplete_history", "the ledger was not read again at the end")
        return
    if ledger.open_round and ledger.open_round["sequence"] <= footer.cutoff_sequence:
        ledger.report.add_violation("progress round_never_closed", str(ledger.open_round))
    for head, remainder_id in ledger.list_overdue_remainders(footer.cutoff_sequence, footer.cutoff_sequence):
        message = f"expert {head.expert} version {head.number} lacks the remainder {remainder_id}"
        ledger.report.add_violation("progress remainder_never_added", message)
    for contribution in ledger.contributions.values():
        record = contribution.record
        if contribution.merged_version:
            ledger.report.counts["contributions merged"] += 1
        elif record["sequence"] <= footer.cutoff_sequence and record["contribution_id"] in ledger.unmerged:
            ledger.report.add_violation("progress never_merged", str(record))
