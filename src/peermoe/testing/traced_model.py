"""A synthetic model whose trainers' contributions the history checker can recompute. See docs/checker.md."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Final

import msgspec
import numpy as np

from peermoe.model import synthetic
from peermoe.model.protocol import SHARED, ExpertLoader, ExpertUpdate, Signature, Tensors, Trainer
from peermoe.testing.checker import training_tracers
from peermoe.testing.checker.training_tracers import MATRIX_NAME, MATRIX_SHAPE

_ROW_LENGTH: Final = MATRIX_SHAPE[1]
# The matcher needs evidence from several experts.
_SIGNATURE_COUNT: Final = 8
# Every clinic trains expert 0. The others only raise the server's byte allowance.
_OPTIONS: Final = {"hot_clinic_fraction": 1.0}


class TracedTrainer(synthetic.SyntheticTrainer):
    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        example_count = training_tracers.BASE_EXAMPLE_COUNT + round_number
        for expert in experts:
            matrix = np.zeros(MATRIX_SHAPE, np.float32)
            tracer = training_tracers.generate_tracer(self._clinic, expert, example_count)
            matrix[tracer.row_indices] = tracer.rows
            delta = {MATRIX_NAME: matrix, synthetic.TENSOR_NAME: np.zeros(_ROW_LENGTH, np.float32)}
            yield ExpertUpdate(expert, delta, example_count)

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Clinics with odd and even numbers disagree, so that ten or more split."""
        residual = np.array([ord(self._clinic[-1]) % 2 - 0.5], "<f2").tobytes()
        return dict.fromkeys(range(_SIGNATURE_COUNT), Signature(self._experts.used[0], b"", residual))


@dataclass(frozen=True)
class TracedModel(synthetic.SyntheticModel):
    def create_initial_weights(self, expert: int) -> Tensors:
        tensors = super().create_initial_weights(expert)
        return tensors if expert == SHARED else {**tensors, MATRIX_NAME: np.zeros(MATRIX_SHAPE, np.float32)}

    def create_trainer(self, clinic: str) -> Trainer:
        return TracedTrainer(self.spec, clinic)


def create_model(labels: Sequence[str]) -> TracedModel:
    spec = synthetic.create_spec(labels, 4 * _ROW_LENGTH, options=_OPTIONS)
    return TracedModel(
        msgspec.structs.replace(
            spec,
            name=training_tracers.MODEL_NAME,
            expert_shapes={**spec.expert_shapes, MATRIX_NAME: MATRIX_SHAPE},
        )
    )
