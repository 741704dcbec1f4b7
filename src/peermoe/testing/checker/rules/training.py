"""A version has each trainer's contribution of its ancestry once.

It must have no other, such as one of another lineage or one that a rollback has undone.
"""

import numpy as np

from peermoe.testing.checker.history import TrainingSample
from peermoe.testing.checker.ledger_model import LedgerModel, Version
from peermoe.testing.checker.rules.weights import VIOLATION_Z_SCORE
from peermoe.testing.checker.training_tracers import TRACED_ROW_COUNT, generate_tracer

MULTIPLICITY_TOLERANCE = 0.05
# Relative to the norm of all changes. A version's 8-bit rounding leaves under 0.01.
NORM_TOLERANCE = 0.03


class ExpertTrainingCheck:
    def __init__(self, expert: int, ledger: LedgerModel) -> None:
        self.ledger, self.report = ledger, ledger.report
        self.tracers = {
            contribution_id: generate_tracer(item.record["clinic"], expert, item.record["example_count"])
            for contribution_id, item in ledger.contributions.items()
            if item.record["expert"] == expert and not item.record.get("is_external")
        }
        # The name of a count, and an item that it counts.
        self.confirmed: set[tuple[str, str | int]] = set()

    def check_version(self, version: Version, values: bytes) -> None:
        ancestry = list(version.iterate_ancestry())
        coefficients = {key: value for item in ancestry for key, value in item.coefficients.items()}
        saved = filter(None, map(self.ledger.contributions.get, coefficients))
        if any(item.record.get("is_external") for item in saved):
            self.report.counts["undecided: traced versions with an API contribution"] += 1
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
                self.confirmed.add(("trainers' contributions confirmed once", contribution_id))
            elif abs(surplus) <= MULTIPLICITY_TOLERANCE and self._is_saved_before(contribution_id, version):
                self.confirmed.add(
                    ("trainers' contributions confirmed absent from other branches", contribution_id)
                )
        for item in ancestry:
            if item.restored:
                self.confirmed.add(("rollbacks that were traced", item.number))
            elif item.parent and item.parent.lineage != item.lineage:
                self.confirmed.add(("splits that were traced", item.number))

    def _is_saved_before(self, contribution_id: str, version: Version) -> bool:
        return bool(self.ledger.contributions[contribution_id].record["sequence"] < version.sequence)


def check_training(samples: list[TrainingSample], ledger: LedgerModel) -> None:
    for expert in sorted({sample.expert for sample in samples}):
        check = ExpertTrainingCheck(expert, ledger)
        for sample in samples:
            if sample.expert == expert and (version := ledger.versions[expert].get(sample.version)):
                check.check_version(version, sample.values)
        ledger.report.counts.update(name for name, _ in check.confirmed)
