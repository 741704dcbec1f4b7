"""The synthetic model with rank-16 deltas, whose cohorts follow `script.json` beside a copy of this file."""

import json
import math
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from peermoe.model import synthetic
from peermoe.model.factors import Factors
from peermoe.model.protocol import ExpertUpdate, Signature

# With 256 rows this is a large model, so a clinic applies the steps of other experts only when they are read.
EXPERT_COUNT = 72
# No schedule changes a higher expert.
USED_EXPERT_COUNT = 20
COLUMN_COUNT = 256
# Trainers send random rank-16 deltas to the first, and rank-1 tracers to the second.
TRAINED_EXPERTS = (0, 1)
ROW_AMPLITUDE = 2.0**-7
# Only these experts have signatures, so only their lineages split.
MATCHED_EXPERTS = range(16)
# While this file exists, trainers do not finish personalising, and so delay the round's close.
BLOCKING_FILE_NAME = "block-personalisation"


def _read_script():
    return json.loads(Path(__file__).with_name("script.json").read_text())


def get_tracer_row(clinic):
    """Each of the clinic's updates of expert 1 adds ROW_AMPLITUDE to this row, and nothing elsewhere."""
    return -1 - int(clinic.rpartition("-")[2])


class GroupedTrainer(synthetic.SyntheticTrainer):
    def __init__(self, spec, clinic):
        super().__init__(spec, clinic)
        # The last clinic only follows expert 1, so it applies low-rank steps lazily.
        contributed = dict.fromkeys((0,) if clinic == _read_script()["last_clinic"] else TRAINED_EXPERTS, 40)
        self._experts = synthetic.ClinicExperts(dict.fromkeys(MATCHED_EXPERTS, 10) | contributed, contributed)
        self._label_indices, self._bias = [], np.zeros(len(spec.labels), np.float32)

    def set_notes(self, texts, label_indices):
        self._label_indices = list(label_indices)

    def personalise_model(self, round_number, shared, load_expert):
        """The bias depends on the notes and on expert 0, so every answer shows both."""
        while Path(__file__).with_name(BLOCKING_FILE_NAME).exists():
            time.sleep(0.05)
        counts = np.bincount(self._label_indices, minlength=self._bias.size)
        self._bias = (counts / 10 + load_expert(0)[synthetic.TENSOR_NAME].flat[: counts.size]).astype(
            np.float32
        )

    def export_personal(self):
        return {"bias": self._bias}

    def import_personal(self, tensors):
        self._bias = tensors["bias"]

    def predict_batch(self, batch, shared, experts):
        odds = super().predict_batch(batch, shared, experts) * np.exp(self._bias)
        return odds / odds.sum(axis=1, keepdims=True)

    def train_experts(self, round_number, shared, experts, load_expert):
        for update in super().train_experts(round_number, shared, experts, load_expert):
            if update.expert == 1:
                shape = self._spec.expert_shapes[synthetic.TENSOR_NAME]
                left = np.zeros((math.prod(shape) // COLUMN_COUNT, 1), np.float32)
                left[get_tracer_row(self._clinic)] = 1
                delta = Factors(left, np.full((1, COLUMN_COUNT), ROW_AMPLITUDE, np.float32))
                if len(shape) == 1:
                    delta = (delta.left @ delta.right).ravel()
                yield ExpertUpdate(1, {synthetic.TENSOR_NAME: delta}, update.example_count)
            else:
                yield update

    def compute_signatures(self, shared, load_expert):
        minority = _read_script()["minority"]
        values = np.array([0.5 if self._clinic in minority else -0.5], "<f2").tobytes()
        return dict.fromkeys(MATCHED_EXPERTS, Signature(1000, values, values)) if minority else {}


@dataclass(frozen=True)
class GroupedModel(synthetic.SyntheticModel):
    def create_trainer(self, clinic):
        return GroupedTrainer(self.spec, clinic)


def create_model(labels, expert_shape=None):
    """A matrix is trained on a basis. A vector is its own coordinates."""
    shape = expert_shape or _read_script()["expert_shape"]
    options = {
        "expert_count": EXPERT_COUNT,
        "experts_per_round": len(TRAINED_EXPERTS),
        "row_count": shape[0] if len(shape) == 2 else 0,
    }
    spec = synthetic.create_spec(labels, 4 * math.prod(shape), options=options)
    return GroupedModel(msgspec.structs.replace(spec, name="grouped"))
