"""The ledger never changes or drops a record that it has shown."""

from bisect import bisect_left
from dataclasses import dataclass, field

from peermoe.testing.checker.history import LedgerPage, hash_records
from peermoe.testing.checker.ledger_model import LedgerModel
from peermoe.testing.checker.report import Report


@dataclass
class LedgerTimeline:
    """Bounds on the ledger's last sequence at a given time, as sorted (time, sequence) pairs."""

    shown: list[tuple[float, int]] = field(default_factory=list)
    ends: list[tuple[float, int]] = field(default_factory=list)

    def get_lower_bound(self, time_s: float) -> int:
        index = bisect_left(self.shown, (time_s, -1))
        return self.shown[index - 1][1] if index else -1

    def get_upper_bound(self, time_s: float) -> int | None:
        """Return the last sequence of the first complete read that started after `time_s`, if any."""
        index = bisect_left(self.ends, (time_s, -1))
        return self.ends[index][1] if index < len(self.ends) else None


def replay_ledger(pages: list[LedgerPage], report: Report) -> tuple[LedgerModel, LedgerTimeline]:
    ledger, timeline = LedgerModel(report), LedgerTimeline()
    for page in pages:
        repeated = ledger.records[page.start_index : page.start_index + page.repeated_count]
        if page.start_index < len(ledger.records) and not repeated:
            message = f"at {page.end_s:.1f} s it ends before record {ledger.last_sequence}, shown earlier"
            report.add_violation("ledger truncated", message)
            continue
        if hash_records(repeated) != page.repeated_digest:
            message = f"records {repeated[0]['sequence']} to {repeated[-1]['sequence']} changed"
            report.add_violation("ledger rewritten", f"{message} at {page.end_s:.1f} s")
        report.counts["ledger records reread"] += len(repeated)
        for record in page.new_records:
            ledger.apply_record(record)
            report.counts[f"record {record['type']}"] += 1
        timeline.shown.append((page.end_s, ledger.last_sequence))
        # Pages are limited in bytes, so only an empty one proves where the ledger ended.
        if not repeated and not page.new_records:
            timeline.ends.append((page.start_s, ledger.last_sequence))
    return ledger, timeline
