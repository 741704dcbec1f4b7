"""The coordinator's side of the transformer. It needs no encoder."""

from peermoe.model.builtin.aggregator import BuiltinAggregator
from peermoe.model.protocol import ModelSpec, Shapes, Tensors
from peermoe.model.transformer.options import read_options


class TransformerAggregator(BuiltinAggregator):
    """Fits the gate, the term frequencies and the columns' quantiles. No classifier is a shared part."""

    def __init__(self, spec: ModelSpec) -> None:
        super().__init__(spec, read_options(spec).create_input_options())

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        return {name: shape for name, shape in super().get_update_shapes(shared).items() if name != "linear"}
