"""Initial weights and trainers of the built-in model."""

from dataclasses import dataclass

import numpy as np

from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.builtin.spec import INITIAL_SCALE
from peermoe.model.builtin.trainer import BuiltinTrainer
from peermoe.model.protocol import SHARED, Model, ModelSpec, Tensors, Trainer


@dataclass(frozen=True)
class BuiltinModel:
    spec: ModelSpec
    reads_records = True
    reads_implicit_cells = True

    def create_initial_weights(self, expert: int) -> Tensors:
        if expert == SHARED:
            return {name: np.zeros(shape, np.float32) for name, shape in self.spec.shared_shapes.items()}
        return {
            name: create_uniform_array(tuple(shape), self.spec.seed, expert, name) * INITIAL_SCALE
            for name, shape in self.spec.expert_shapes.items()
        }

    def create_trainer(self, clinic: str) -> Trainer:
        return BuiltinTrainer(self.spec, clinic)


def create_model(spec: ModelSpec) -> Model:
    return BuiltinModel(spec)
