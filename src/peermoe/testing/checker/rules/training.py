"""Once its deferred remainders are drained, a version has each trainer's contribution of its ancestry once.

It must have no other, such as one of another lineage or one that a rollback has undone.
"""

import math

import numpy as np

from peermoe.testing.checker.history import TrainingSample
from peermoe.testing.checker.ledger_model import LedgerModel, Version
from peermoe.testing.checker.report import Report
from peermoe.testing.checker.rules.weights import VIOLATION_Z_SCORE
from peermoe.testing.checker.training_tracers import TRACED_ROW_COUNT, UPDATE_RANK, generate_tracer

# Each merge takes a remainder's strongest directions to 4 bits. This many take every direction twice.
DRAINING_MERGE_COUNT = 2 * TRACED_ROW_COUNT // UPDATE_RANK
MULTIPLICITY_TOLERANCE = 0.05
# Relative to the norm of all changes. No direction is weak enough for a snapshot to drop, and its 8-bit
# rounding leaves 0.01.
NORM_TOLERANCE = 0.03


class ExpertTrainingCheck:
    def __init__(self, expert: int, ledger: LedgerModel, report: Report) -> None:
        self.ledger, self.report = ledger, report
        self.tracers = {
            contribution_id: tracer
            for contribution_id, item in ledger.contributions.items()
            if item.record["expert"] == expert
            and not item.record.get("is_external")
            and (tracer := generate_tracer(item.record["clinic"], expert, item.record["example_count"]))
        }
        # By remainder id: the fewest merges through which any tracer in it has passed since its own.
        self.drain_counts: dict[str, float] = {}
        for version in ledger.versions[expert].values():
            added_counts = (self.drain_counts.get(key, math.inf) for key in version.added_remainder_ids)
            has_tracers = not self.tracers.keys().isdisjoint(version.coefficients)
            self.drain_counts[str(version.number)] = (
                0 if has_tracers else 1 + min(added_counts, default=math.inf)
            )
        self.confirmed: dict[str, set[str | int]] = {}

    def is_drained(self, version: Version) -> bool:
        return all(
            self.drain_counts.get(key, math.inf) >= DRAINING_MERGE_COUNT for key in version.remainder_ids
        )

    def check_version(self, version: Version, values: bytes) -> None:
        ancestry = list(version.iterate_ancestry())
        coefficients = {key: value for item in ancestry for key, value in item.coefficients.items()}
        saved = filter(None, map(self.ledger.contributions.get, coefficients))
        if not self.is_drained(version) or any(item.record.get("is_external") for item in saved):
            self.report.counts["undecided: traced versions with a remainder or an API contribution"] += 1
            return
        observed = np.frombuffer(values, "<f4").reshape(TRACED_ROW_COUNT, -1)
        expected = np.zeros(observed.shape)
        for contribution_id, (row_indices, rows) in self.tracers.items():
            expected[row_indices] += coefficients.get(contribution_id, 0) * rows
        residual, name = observed - expected, f"expert {version.expert} version {version.number}"
        if (error := np.linalg.norm(residual)) > NORM_TOLERANCE * (norm := np.linalg.norm(expected)):
            self.report.add_violation("P2 training_mismatch", f"{name} is off by {error:.3g} of {norm:.3g}")
        least_coefficient = min(coefficients.values(), default=1)
        for contribution_id, (row_indices, rows) in self.tracers.items():
            expected_count = int(contribution_id in coefficients)
            unit = coefficients.get(contribution_id, least_coefficient) * np.square(rows).sum()
            products = residual[row_indices] * rows / unit
            # The errors of other contributions correlate with this one's signs only by chance.
            surplus, deviation = products.sum(), np.linalg.norm(products)
            if abs(surplus) > MULTIPLICITY_TOLERANCE + VIOLATION_Z_SCORE * deviation:
                message = f"{name} has {contribution_id} {expected_count + surplus:.2f} times"
                self.report.add_violation("P2 trainer_count", f"{message}, expected {expected_count}")
            elif abs(surplus) <= MULTIPLICITY_TOLERANCE and expected_count:
                self._confirm_item("trainers' contributions confirmed once", contribution_id)
            elif abs(surplus) <= MULTIPLICITY_TOLERANCE and self._is_saved_before(contribution_id, version):
                self._confirm_item(
                    "trainers' contributions confirmed absent from other branches", contribution_id
                )
        for item in ancestry:
            if item.parent and not self.is_drained(item.restored or item.parent):
                if item.restored:
                    self._confirm_item("rollbacks whose remainder was traced", item.number)
                elif item.parent.lineage != item.lineage:
                    self._confirm_item("splits whose remainder was traced", item.number)

    def _is_saved_before(self, contribution_id: str, version: Version) -> bool:
        return bool(self.ledger.contributions[contribution_id].record["sequence"] < version.sequence)

    def _confirm_item(self, count_name: str, key: str | int) -> None:
        self.confirmed.setdefault(count_name, set()).add(key)


def check_training(samples: list[TrainingSample], ledger: LedgerModel, report: Report) -> None:
    for expert in sorted({sample.expert for sample in samples}):
        check = ExpertTrainingCheck(expert, ledger, report)
        for sample in samples:
            if sample.expert == expert and (version := ledger.versions[expert].get(sample.version)):
                check.check_version(version, sample.values)
        report.counts.update({name: len(keys) for name, keys in check.confirmed.items()})
