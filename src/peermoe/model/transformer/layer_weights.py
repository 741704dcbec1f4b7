"""What both ways of running an encoder's layers take."""

from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from torch import Tensor

from peermoe.model.protocol import Vector

# For each window of a note: its token ids, or the lower layers' output of shape (tokens, width).
Windows = list[Tensor]
# The `left` and `right` of the product that is added to a matrix, as `compute_linear` takes them.
FactorPairs = Mapping[str, tuple[Tensor, Tensor]]
# Takes a range of the notes and their features, and returns the loss's gradient by those features.
LossGradient = Callable[[slice, Vector], Vector]


class LayerWeights(NamedTuple):
    """The upper layers' weights, by the names of an expert's tensors."""

    # Tensors, but with `BertLayers` a matrix is a PackedMatrix.
    parameters: Mapping[str, Any]
    factors: FactorPairs
    uses_bfloat16: bool

    def select_factors(self, indices: Tensor) -> "LayerWeights":
        factors = {name: (left[indices], right[indices]) for name, (left, right) in self.factors.items()}
        return self._replace(factors=factors)
