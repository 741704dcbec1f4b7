"""Served weights contain each tracer exactly once, with the ledger's coefficient.

Each sampled version is compared with its nearest sampled ancestor; the versions between them are a segment.
The residual is the observed change minus the sum of coefficient x tracer over the segment. If the segment
merged only tracers, every element of the residual must lie within the encoding's error bound. If it also
merged unknown deltas, the residual must be uncorrelated with the signs of every tracer that their authors
had not seen. A trainer that has seen a tracer in its base pulls the weights back, so those are excluded.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from peermoe.testing.checker.history import Submission, Tracer, WeightSample
from peermoe.testing.checker.ledger_model import LedgerModel, Version
from peermoe.testing.checker.tracers import BLOCK_SIZE, SLOT_SIZE, generate_signs, get_level_count

Slots = NDArray[np.float64]  # by (slot, offset)
FLOAT32_ROUNDING = 2.0**-22  # per addition, with a factor of four to spare
INT16_ROUNDING = 2.0**-14  # of partial sums and the carried error under a lossy encoding, likewise
SCALE_ROUNDING = 2.0**-7  # a block's scale is rounded up to bfloat16
# By Hoeffding's inequality, random signs exceed this many standard deviations with probability under 5e-11.
VIOLATION_Z_SCORE = 7
CONFIRMATION_Z_SCORE = 3
MULTIPLICITY_TOLERANCE = 0.25


def get_block_maxima(values: Slots) -> Slots:
    maxima = np.abs(values).reshape(-1, BLOCK_SIZE).max(axis=1)
    return np.repeat(maxima, BLOCK_SIZE).reshape(values.shape)


def find_segment(version: Version, samples: dict[int, Slots]) -> list[Version]:
    """Return the versions from the nearest sampled ancestor to `version`, if there is one."""
    segment = []
    for ancestor in version.iterate_ancestry():
        segment.append(ancestor)
        if ancestor is not version and ancestor.number in samples:
            return segment[::-1]
    return []


class ExpertWeightCheck:
    def __init__(self, samples: dict[int, Slots], submissions: list[Submission], ledger: LedgerModel) -> None:
        self.samples = samples
        self.ledger = ledger
        self.report = ledger.report
        level_count = get_level_count(ledger.encoding)
        self.error_ratio = (1 + 2 * SCALE_ROUNDING) / (2 * level_count) if level_count else 0.0
        self.saved = {item.receipt.contribution_id: item.tracer for item in submissions if item.receipt}
        # A tracer without a definite answer may have been saved, so it counts as an unknown delta.
        self.tracers = list(dict.fromkeys(item.tracer for item in submissions if 0 < item.status < 500))
        self.rows = {tracer: row for row, tracer in enumerate(self.tracers)}
        self.signs = np.array([generate_signs(tracer.seed) for tracer in self.tracers]).reshape(-1, SLOT_SIZE)
        self.slots = np.array([tracer.slot for tracer in self.tracers], dtype=int)
        self.merged_amplitudes = np.zeros(len(self.tracers))
        self.merged_numbers = np.full(len(self.tracers), np.inf)
        for contribution_id, tracer in self.saved.items():
            if (saved := ledger.contributions.get(contribution_id)) and saved.merged_version:
                coefficient = saved.merged_version.coefficients[contribution_id]
                self.merged_amplitudes[self.rows[tracer]] = coefficient * tracer.amplitude
                self.merged_numbers[self.rows[tracer]] = saved.merged_version.number
        # By version: a bound on the rounding error that it carries into the next step.
        self.carried_errors = {0: np.zeros_like(next(iter(samples.values())))}
        # By remainder id: the same bound for an error that a merge has left to a later one, if it is known.
        self.deferred_errors: dict[str, Slots | None] = {}
        self.confirmed: set[Tracer] = set()

    def sum_tracers(self, step: Version, shape: tuple[int, ...]) -> tuple[Slots, Slots]:
        """Return the sum of coefficient x tracer, and the sum of its terms' magnitudes."""
        total, magnitude = np.zeros(shape), np.zeros(shape)
        for contribution_id, coefficient in step.coefficients.items():
            if tracer := self.saved.get(contribution_id):
                total[tracer.slot] += coefficient * tracer.amplitude * self.signs[self.rows[tracer]]
                magnitude[tracer.slot] += coefficient * tracer.amplitude
        return total, magnitude

    def check_segment(self, segment: list[Version]) -> None:
        ancestor, *steps = segment
        before, after = self.samples[ancestor.number], self.samples[steps[-1].number]
        merged_ids = [contribution_id for step in steps for contribution_id in step.coefficients]
        initial_error = self.carried_errors.get(ancestor.number) if self.error_ratio else before * 0
        carried_error = np.zeros_like(before) if initial_error is None else initial_error
        residual, tolerance = after - before, carried_error.copy()
        for step in steps:
            total, magnitude = self.sum_tracers(step, before.shape)
            residual -= total
            tolerance += FLOAT32_ROUNDING * (abs(before) + abs(after) + magnitude * len(step.coefficients))
            if self.error_ratio:
                tolerance += INT16_ROUNDING * get_block_maxima(magnitude + carried_error)
            if (source := step.restored or step.parent) and source.is_remainder_lost:
                tolerance += carried_error  # it is dropped here
            if step.coefficients and (remainder_id := f"{step.number}-parent") in step.remainder_ids:
                self.deferred_errors[remainder_id] = None if initial_error is None else carried_error
                tolerance += carried_error
            for remainder_id in (key for key in step.added_remainder_ids if key.endswith("-parent")):
                if (added_error := self.deferred_errors.get(remainder_id)) is None:
                    initial_error = None
                else:
                    tolerance += added_error
                    carried_error = carried_error + added_error
            if step.coefficients:
                carried_error = self.error_ratio * get_block_maxima(abs(total) + carried_error)
        is_exact = initial_error is not None and all(item in self.saved for item in merged_ids)
        if not is_exact:
            # The last step is bounded by the observed change, with a margin if several steps may cancel.
            observed_error = self.error_ratio * get_block_maxima(after - before) * min(len(steps), 2)
            carried_error = np.maximum(carried_error, observed_error)
        if initial_error is not None or merged_ids:
            self.carried_errors[steps[-1].number] = carried_error
        if initial_error is None:
            self.report.counts["undecided: weight segments with an unknown carried error"] += 1
            return
        tolerance += carried_error
        self.report.counts[f"weight segments checked {'by element' if is_exact else 'by correlation'}"] += 1
        if is_exact and (excess := abs(residual) - tolerance).max() > 0:
            index = np.unravel_index(excess.argmax(), excess.shape)
            detail = f"slot {index[0]} is off by {residual[index]:.3g}; the bound is {tolerance[index]:.3g}"
            self.reject_segment("P2 weights_mismatch", segment, detail)
        self.check_correlations(segment, residual, tolerance, merged_ids)

    def check_correlations(
        self, segment: list[Version], residual: Slots, tolerance: Slots, merged_ids: list[str]
    ) -> None:
        surplus = np.einsum("ij,ij->i", self.signs, residual[self.slots]) / SLOT_SIZE
        deviation = np.linalg.norm(residual, axis=1)[self.slots] / SLOT_SIZE
        threshold = np.maximum(VIOLATION_Z_SCORE * deviation, MULTIPLICITY_TOLERANCE * self.merged_amplitudes)
        threshold += tolerance.mean(axis=1)[self.slots]
        unknown = [self.ledger.contributions.get(item) for item in merged_ids if item not in self.saved]
        newest_base = max((item.record["base_version"] for item in unknown if item), default=-1)
        is_unseen = self.merged_numbers > newest_base
        for row in np.flatnonzero(is_unseen & (abs(surplus) > threshold)).tolist():
            detail = f"{self.tracers[row]}, merged at {self.merged_amplitudes[row]:.3g},"
            self.reject_segment("P2 tracer_count", segment, f"{detail} has a surplus of {surplus[row]:.3g}")
        for tracer in filter(None, map(self.saved.get, merged_ids)):
            row = self.rows[tracer]
            uncertainty = abs(surplus[row]) + CONFIRMATION_Z_SCORE * deviation[row]
            # Confirmed means nearer to once than to never or twice.
            if is_unseen[row] and uncertainty < self.merged_amplitudes[row] / 2:
                self.confirmed.add(tracer)

    def reject_segment(self, rule: str, segment: list[Version], detail: str) -> None:
        versions = f"versions {segment[0].number} to {segment[-1].number}"
        self.report.add_violation(rule, f"expert {segment[0].expert}, {versions}: {detail}")


def check_weights(samples: list[WeightSample], submissions: list[Submission], ledger: LedgerModel) -> None:
    by_expert: dict[int, dict[int, Slots]] = defaultdict(dict)
    for sample in samples:
        values = np.frombuffer(sample.values, "<f4").astype(np.float64)
        by_expert[sample.expert][sample.version] = values.reshape(-1, SLOT_SIZE)
    for expert, expert_samples in by_expert.items():
        expert_submissions = [item for item in submissions if item.tracer.expert == expert]
        check = ExpertWeightCheck(expert_samples, expert_submissions, ledger)
        for number, version in ledger.versions[expert].items():
            if number in expert_samples and (segment := find_segment(version, expert_samples)):
                check.check_segment(segment)
        ledger.report.counts["tracers confirmed once in served weights"] += len(check.confirmed)
        undecided_count = len(check.saved) - len(check.confirmed)
        ledger.report.counts["undecided: saved tracers not isolated in served weights"] += undecided_count
