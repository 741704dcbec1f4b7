"""The synthetic model with personal parts, whose answers show the weights that they were fitted to."""

import asyncio
import os

import numpy as np

from peermoe.model.protocol import Coordinates
from peermoe.model.synthetic import TENSOR_NAME, SyntheticModel, SyntheticTrainer

LABEL_COUNT = 5


def compute_logits(weights, has_notes):
    """Return the logits of a clinic whose personal parts are fitted to the expert's `weights`."""
    return weights.flat[:LABEL_COUNT] + has_notes * _fit_bias(weights)


def write_exports(directory):
    directory.mkdir(parents=True)
    rows = [f"chest pain for {index} days,{1 + index % LABEL_COUNT}" for index in range(15)]
    for path, part in ((directory / "train.csv", rows[:10]), (directory / "test.csv", rows[10:])):
        path.write_text("\n".join(["text,label", *part, ""]))
        # A clinic waits in real time for a file that has just changed.
        os.utime(path, (0, 0))


def _fit_bias(weights):
    return 4 * weights.flat[LABEL_COUNT : 2 * LABEL_COUNT]


class _PersonalTrainer(SyntheticTrainer):
    # The product's own rule then decides.
    find_abstain_reasons = None

    def __init__(self, spec, clinic):
        super().__init__(spec, clinic)
        self._biases, self._has_notes = np.zeros((spec.expert_count, LABEL_COUNT), np.float32), False

    def set_notes(self, texts, label_indices):
        self._has_notes = bool(texts)

    def train_experts(self, *arguments):
        scale = asyncio.get_running_loop().world.update_scale
        for update in super().train_experts(*arguments):
            change = update.delta[TENSOR_NAME]
            (change.values if isinstance(change, Coordinates) else change)[:] *= scale
            yield update

    def personalise_model(self, round_number, shared, load_expert):
        biases = [_fit_bias(load_expert(expert)[TENSOR_NAME]) for expert in range(len(self._biases))]
        self._biases = np.array(biases) * self._has_notes

    def predict_batch(self, batch, shared, experts):
        biased = {
            expert: {TENSOR_NAME: weights[TENSOR_NAME].flat[:LABEL_COUNT] + self._biases[expert]}
            for expert, weights in experts.items()
        }
        return super().predict_batch(batch, shared, biased)

    def export_personal(self):
        return {"biases": self._biases.copy()}

    def import_personal(self, tensors):
        self._biases = np.array(tensors["biases"])


class PersonalModel(SyntheticModel):
    def create_trainer(self, clinic):
        return _PersonalTrainer(self.spec, clinic)
