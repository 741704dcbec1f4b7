"""The ledger never changes or drops a record that it has shown."""

from bisect import bisect_left

from peermoe.testing.checker.history import LedgerPage, hash_records
from peermoe.testing.checker.ledger_model import LedgerModel
from peermoe.testing.checker.report import Report


class ObservedLedger(LedgerModel):
    """The ledger that the pages show, with bounds on its last sequence at each time."""

    def __init__(self, pages: list[LedgerPage]) -> None:
        super().__init__(Report())
        # Sorted (time, sequence) pairs.
        self._shown: list[tuple[float, int]] = []
        self._ends: list[tuple[float, int]] = []
        for page in pages:
            self._apply_page(page)

    def get_lower_bound(self, time_s: float) -> int:
        index = bisect_left(self._shown, (time_s, -1))
        return self._shown[index - 1][1] if index else -1

    def get_upper_bound(self, time_s: float) -> int | None:
        """Return the last sequence of the first complete read that started after `time_s`, if any."""
        index = bisect_left(self._ends, (time_s, -1))
        return self._ends[index][1] if index < len(self._ends) else None

    def _apply_page(self, page: LedgerPage) -> None:
        repeated = self.records[page.start_index : page.start_index + page.repeated_count]
        if page.start_index < len(self.records) and not repeated:
            message = f"at {page.end_s:.1f} s it ends before record {self.last_sequence}, shown earlier"
            self.report.add_violation("ledger truncated", message)
            return
        if hash_records(repeated) != page.repeated_digest:
            message = f"records {repeated[0]['sequence']} to {repeated[-1]['sequence']} changed"
            self.report.add_violation("ledger rewritten", f"{message} at {page.end_s:.1f} s")
        self.report.counts["ledger records reread"] += len(repeated)
        for record in page.new_records:
            self.apply_record(record)
            self.report.counts[f"record {record['type']}"] += 1
        self._shown.append((page.end_s, self.last_sequence))
        # Pages are limited in bytes, so only an empty one proves where the ledger ended.
        if not repeated and not page.new_records:
            self._ends.append((page.start_s, self.last_sequence))
