"""The coordinator's side of the transformer. It needs no encoder."""

from collections.abc import Sequence

from peermoe.model.builtin.aggregator import BuiltinAggregator
from peermoe.model.protocol import ModelSpec, Shapes, Tensors, UpdateSummary
from peermoe.model.transformer import initial_head
from peermoe.model.transformer.options import read_options


class TransformerAggregator(BuiltinAggregator):
    """Fits the gate, the term frequencies, the columns' quantiles and the initial head."""

    def __init__(self, spec: ModelSpec) -> None:
        super().__init__(spec, read_options(spec).create_input_options())

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        shapes = super().get_update_shapes(shared) | initial_head.get_update_shapes(shared)
        return {name: shape for name, shape in shapes.items() if name != "linear"}

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        return {**super().apply_sums(round_number, shared, summaries, sums), **initial_head.fit_head(sums)}
