"""The coordinator's side of the neural model. It needs no encoder."""

from collections.abc import Sequence

from peermoe.model.builtin.aggregator import BuiltinAggregator
from peermoe.model.neural import gate
from peermoe.model.protocol import Shapes, Tensors, UpdateSummary


class NeuralAggregator(BuiltinAggregator):
    def get_update_shapes(self, shared: Tensors) -> Shapes:
        return super().get_update_shapes(shared) | gate.get_update_shapes(shared)

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        result = super().apply_sums(round_number, shared, summaries, sums)
        return {**result, **gate.fit_gate(shared, sums, result["prototypes"])}
