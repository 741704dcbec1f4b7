"""Masked contributions merge only in disjoint batches of three clinics, and no clinic gets two shares."""

from peermoe.testing.checker.history import Record
from peermoe.testing.checker.report import Report

MIN_CLINIC_COUNT = 3


class BatchCheck:
    def __init__(self, report: Report) -> None:
        self._report = report
        # By the id of a masked contribution.
        self._saves: dict[str, Record] = {}
        self._key_holders: dict[str, set[str]] = {}
        self._batches: dict[str, Record] = {}

    def apply_record(self, record: Record) -> None:
        match record["type"]:
            case "contribution_saved" if record.get("masking"):
                self._saves[record["contribution_id"]] = record
                self._key_holders[record["contribution_id"]] = {record["clinic"]}
                for name in record["masking"]["key_holders"]:
                    self._add_key_holder(record, name)
            case "key_share_assigned":
                self._add_key_holder(record, record["clinic"])
            case "batch_sealed":
                self._seal_batch(record)
            case "version_committed":
                self._check_merge(record)
            case "node_revoked" if not self._batches.keys().isdisjoint(record["retired_contributions"]):
                self._reject_record(record, "P5 batch_changed", "retires a sealed contribution")

    def _reject_record(self, record: Record, rule: str, reason: str) -> None:
        self._report.add_violation(rule, f"record {record['sequence']} ({record['type']}) {reason}")

    def _add_key_holder(self, record: Record, name: str) -> None:
        names = self._key_holders.setdefault(record["contribution_id"], set())
        if name in names:
            self._reject_record(record, "P5 second_share", f"gives {name} a further key share")
        names.add(name)

    def _seal_batch(self, record: Record) -> None:
        identities = record["contribution_ids"]
        if repeated := sorted(self._batches.keys() & identities):
            self._reject_record(record, "P5 sealed_twice", f"repeats {repeated}")
        summed = [
            key for key, multiplier in zip(identities, record["multipliers"], strict=True) if multiplier
        ]
        clinics = {self._saves[identity]["clinic"] for identity in summed if identity in self._saves}
        if len(clinics) < MIN_CLINIC_COUNT:
            self._reject_record(record, "P5 small_batch", f"has masked contributions of {sorted(clinics)}")
        self._batches.update(dict.fromkeys(identities, record))

    def _check_merge(self, record: Record) -> None:
        coefficients = {entry["contribution_id"]: entry["coefficient"] for entry in record["contributions"]}
        batches = {}
        for identity in filter(self._saves.__contains__, coefficients):
            if batch := self._batches.get(identity):
                batches[batch["sequence"]] = batch
            else:
                self._reject_record(record, "P5 merged_unsealed", f"lists {identity}, which is in no batch")
        for sequence, batch in batches.items():
            for identity, multiplier in zip(batch["contribution_ids"], batch["multipliers"], strict=True):
                unit = self._saves[identity]["masking"]["unit"] if identity in self._saves else 0
                # A multiplier of 0 has a negligible coefficient.
                if (
                    identity not in coefficients
                    or round(coefficients[identity] * unit / batch["unit"], 6) != multiplier
                ):
                    self._reject_record(record, "P5 batch_changed", f"alters {identity} of batch {sequence}")
            self._report.counts["batches merged whole"] += 1


def check_batches(records: list[Record], report: Report) -> None:
    check = BatchCheck(report)
    for record in records:
        check.apply_record(record)
