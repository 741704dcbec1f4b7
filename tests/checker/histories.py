"""Builds histories of a correct one-expert network, which tests then corrupt."""

import numpy as np

from peermoe.testing.checker import history, tracers
from peermoe.testing.checker.rules import check_history

ELEMENT_COUNT = 2048


def quantise_int4(values):
    """Apply the documented int4 rounding: integers -7..7 times a block scale rounded up to bfloat16."""
    blocks = values.reshape(-1, 64)
    bits = (np.abs(blocks).max(axis=1, keepdims=True) / 7).astype(np.float32).view(np.uint32)
    scales = ((bits + 0xFFFF) & 0xFFFF0000).view(np.float32)
    return (np.rint(blocks / np.where(scales > 0, scales, 1)) * scales).astype(np.float32).ravel()


def expand_tracer(tracer):
    delta = np.zeros(ELEMENT_COUNT, np.float32)
    indices = tracers.get_slot_indices(ELEMENT_COUNT)[tracer.slot]
    delta[indices] = tracer.amplitude * tracers.generate_signs(tracer.seed)
    return delta


class HistoryBuilder:
    def __init__(self, encoding="int4"):
        self.encoding = encoding
        self.events = [history.Header(history.FORMAT_VERSION, 5, 0)]
        self.records = []
        self.time_s = 0.0
        self.head = 0
        self.deltas = {}
        self.weights = np.random.default_rng(0).normal(0, 0.1, ELEMENT_COUNT).astype(np.float32)
        self.carried_error = np.zeros(ELEMENT_COUNT, np.float32)
        self.append_record("network_created", encoding=encoding, initial_digests={"0": "d0", "-1": "s0"})
        self.sample_weights()

    def advance_clock(self):
        self.time_s += 2
        return {"start_s": self.time_s - 1, "end_s": self.time_s}

    def read_ledger(self, start_index, repeated, new_records=()):
        page = history.LedgerPage(
            **self.advance_clock(),
            start_index=start_index,
            repeated_count=len(repeated),
            repeated_digest=history.hash_records(repeated),
            new_records=list(new_records),
        )
        self.events.append(page)

    def read_ledger_end(self):
        self.read_ledger(len(self.records), [])

    def append_record(self, record_type, **fields):
        record = {"sequence": len(self.records) + 1, "type": record_type, **fields}
        self.read_ledger(max(0, len(self.records) - 1), self.records[-1:], [record])
        self.records.append(record)
        return record

    def append_save(self, clinic="a", **overrides):
        contribution_id = f"c{len(self.records)}"
        fields = {"expert": 0, "lineage": 0, "base_version": self.head, "holders": ["x", "y"], **overrides}
        return self.append_record(
            "contribution_saved", contribution_id=contribution_id, clinic=clinic, digest="blob", **fields
        )

    def create_tracer(self, clinic="a", **overrides):
        seed = len(self.events)
        fields = {"base_version": self.head, "base_digest": f"d{self.head}", "slot": seed % 16, **overrides}
        amplitude = tracers.get_amplitude(self.encoding)
        return history.Tracer(clinic, 0, example_count=1, seed=seed, amplitude=amplitude, **fields)

    def record_submission(self, tracer, status, record=None, error=None):
        receipt = record and history.Receipt(record["contribution_id"], record["holders"], record["sequence"])
        fields = {"clinic": tracer.clinic, "status": status, "error": error, **self.advance_clock()}
        self.events.append(history.Submission(tracer=tracer, receipt=receipt, **fields))

    def save_tracer(self, clinic="a", **overrides):
        tracer, record = self.create_tracer(clinic, **overrides), self.append_save(clinic)
        self.record_submission(tracer, 201, record)
        self.deltas[record["contribution_id"]] = expand_tracer(tracer)
        return tracer, record

    def commit_version(self, records, coefficients=None, extra_delta=0.0, is_sampled=True, **overrides):
        coefficients = [1 / len(records) for _ in records] if coefficients is None else coefficients
        entries = [
            {"contribution_id": record["contribution_id"], "coefficient": float(coefficient)}
            for record, coefficient in zip(records, coefficients, strict=True)
        ]
        total = self.carried_error + extra_delta
        for entry in entries:
            total = total + entry["coefficient"] * self.deltas.get(entry["contribution_id"], 0)
        step = quantise_int4(total) if self.encoding == "int4" else total
        self.weights, self.carried_error = (self.weights + step).astype(np.float32), total - step
        fields = {"lineage": 0, "version": self.head + 1, "parent_version": self.head, **overrides}
        self.head = fields["version"]
        fields = {"expert": 0, "digest": f"d{self.head}", "holders": ["x", "y"], **fields}
        record = self.append_record("version_committed", contributions=entries, **fields)
        if is_sampled:
            self.sample_weights()
        return record

    def sample_weights(self):
        self.events.append(history.WeightSample(0, self.head, ELEMENT_COUNT, self.weights.tobytes()))

    def read_expert(self, clinic, version, **overrides):
        fields = {"digest": f"d{version}", **self.advance_clock(), **overrides}
        self.events.append(history.ExpertRead(clinic=clinic, status=200, expert=0, version=version, **fields))

    def probe_holder(self, clinic, listed=(), missing=()):
        end_s = self.advance_clock()["end_s"]
        self.events.append(history.HoldingProbe(clinic, end_s, list(listed), list(missing)))

    def check_history(self, cutoff_sequence=0):
        self.read_ledger_end()
        return check_history([*self.events, history.Footer(cutoff_sequence, True)])

    def get_violated_rules(self, cutoff_sequence=0):
        return {violation.rule for violation in self.check_history(cutoff_sequence).violations}
