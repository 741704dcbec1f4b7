"""Served versions are committed, respect `min_version` and the heads at a restart, and never go backwards."""

import math
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from typing import NamedTuple

from peermoe.testing.checker.history import Delivery, Event, Exchange, ExpertRead, Prediction, select_events
from peermoe.testing.checker.ledger_model import SHARED
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.ledger import ObservedLedger


class ServedVersion(NamedTuple):
    exchange: Exchange
    expert: int
    version: int
    min_version: int
    digest: str | None

    def __str__(self) -> str:
        clinic, start_s = self.exchange.clinic, self.exchange.start_s
        return f"{clinic} served expert {self.expert} version {self.version} at {start_s:.2f} s"


def collect_served_versions(events: list[Event]) -> list[ServedVersion]:
    served = [
        ServedVersion(read, read.expert, read.version, read.min_version or 0, read.digest)
        for read in select_events(events, ExpertRead)
        if read.version is not None
    ]
    return served + [
        ServedVersion(prediction, expert, version, prediction.min_versions.get(expert, 0), None)
        for prediction in select_events(events, Prediction)
        for expert, version in prediction.versions
    ]


def check_served_version(served: ServedVersion, ledger: ObservedLedger) -> None:
    if served.version < served.min_version:
        ledger.report.add_violation("P2 below_min_version", f"{served} for min_version {served.min_version}")
    committed = ledger.versions.get(served.expert, {}).get(served.version)
    upper_bound = ledger.get_upper_bound(served.exchange.end_s)
    if upper_bound is not None and (committed is None or committed.sequence > upper_bound):
        ledger.report.add_violation(
            "P4 uncommitted_version", f"{served}; it is not in records 0 to {upper_bound}"
        )
    elif committed and served.digest not in (None, committed.digest):
        ledger.report.add_violation("P4 wrong_digest", f"{served} as {served.digest}, not {committed.digest}")
    lower_bound = ledger.get_lower_bound(served.exchange.start_s)
    for sequence, min_versions in reversed(ledger.joins.get(served.exchange.clinic, [])):
        if sequence <= lower_bound:
            if served.version < (min_version := min_versions.get(served.expert, 0)):
                ledger.report.add_violation(
                    "P2 below_floor", f"{served}; record {sequence} set the minimum version {min_version}"
                )
            break


def check_monotonicity(served_versions: list[ServedVersion], report: Report) -> None:
    """Compare each response of one clinic and expert with those that ended before its request started."""
    ordered = sorted(served_versions, key=lambda served: served.exchange.end_s)
    end_times = [served.exchange.end_s for served in ordered]
    highest = list(accumulate((served.version for served in ordered), max))
    for served in ordered:
        if earlier_count := bisect_left(end_times, served.exchange.start_s):
            report.counts["served versions compared with an earlier one"] += 1
            if (version := highest[earlier_count - 1]) > served.version:
                earlier = ordered[bisect_left(highest, version)]
                report.add_violation("P2 went_backwards", f"{served}, after {earlier}")


def check_default_channel(predictions: list[Prediction], ledger: ObservedLedger) -> None:
    """`approved` serves only adopted promotions, and a clinic returns to no earlier one, nor to `latest`."""
    adoptions = {
        (record["clinic"], record["version"]): record["sequence"]
        for record in ledger.records
        if record["type"] == "promotion_adopted"
    }
    groups = defaultdict(list)
    for item in predictions:
        if item.status == 200 and not item.min_versions:
            groups[item.clinic].append(served := ServedVersion(item, SHARED, item.promotion or 0, 0, None))
            upper_bound = ledger.get_upper_bound(item.end_s)
            sequence = adoptions.get((item.clinic, served.version), math.inf)
            if served.version and upper_bound is not None and sequence > upper_bound:
                ledger.report.add_violation(
                    "P4 uncommitted_version", f"{served}; it has not adopted that promotion"
                )
    for group in groups.values():
        if any(served.version for served in group):
            check_monotonicity(group, ledger.report)


def check_reads(events: list[Event], ledger: ObservedLedger) -> None:
    groups = defaultdict(list)
    for served in collect_served_versions(events):
        check_served_version(served, ledger)
        groups[served.exchange.clinic, served.expert].append(served)
    for group in groups.values():
        check_monotonicity(group, ledger.report)
    check_default_channel(select_events(events, Prediction), ledger)
    for read in select_events(events, ExpertRead):
        if read.body_digest not in (None, read.digest):
            ledger.report.add_violation("P4 wrong_weights", f"the body does not hash to X-Digest: {read}")
    for delivery in select_events(events, Delivery):
        ledger.report.counts["authors checked for their merge"] += 1
        if delivery.served_version < delivery.merged_version:
            ledger.report.add_violation("progress merge_not_delivered", str(delivery))
