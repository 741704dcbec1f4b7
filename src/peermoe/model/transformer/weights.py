"""Adds experts, which are changes, to the encoder's pretrained upper layers."""

import threading
from collections import OrderedDict
from collections.abc import Mapping
from typing import Any, Final

import numpy as np
import torch
from torch import Tensor

from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.protocol import Vector
from peermoe.model.transformer.encoder import Encoder, LayerWeights

# A matrix may be a FactoredMatrix, whose initial weights are zero.
Expert = Mapping[str, Any]

# The approved and the newest version.
_CACHED_VERSION_COUNT: Final = 2


def read_change(tensor: Vector | FactoredMatrix) -> Vector | Factors:
    if not isinstance(tensor, FactoredMatrix):
        return tensor
    if tensor.decode_factors is None:
        return Factors(np.zeros((len(tensor), 0), np.float32), np.zeros((0, tensor.shape[1]), np.float32))
    factors = tensor.decode_factors()
    return Factors(factors.left.astype(np.float32), factors.right.astype(np.float32))


def _add_change(parameter: Tensor, change: Vector | Factors) -> Tensor:
    if isinstance(change, Factors):
        return parameter.addmm(torch.from_numpy(change.left), torch.from_numpy(change.right))
    return torch.from_numpy(parameter.numpy() + change)


class WeightComposer:
    """Thread-safe. An expert's identity is the cache key, since its tensors are read-only."""

    def __init__(self, encoder: Encoder) -> None:
        self.encoder = encoder
        self._lock = threading.Lock()
        # The expert, which keeps its `id` in use, and the parameters with float32 and with bfloat16 matrices.
        self._versions: OrderedDict[int, tuple[Expert, dict[bool, dict[str, Tensor]]]] = OrderedDict()

    def compose_weights(self, general: Expert, routed: Expert | None, uses_bfloat16: bool) -> LayerWeights:
        parameters, factors = dict(self._get_general(general, uses_bfloat16)), {}
        for name in parameters if routed else ():
            assert routed
            change = read_change(routed[name])
            if isinstance(change, Factors):
                pair = torch.from_numpy(change.left), torch.from_numpy(change.right)
                factors[name] = [pair] if len(change.right) else []
            else:
                parameters[name] = _add_change(self._get_general(general, False)[name], change)
        return LayerWeights(parameters, factors, uses_bfloat16)

    def _get_general(self, general: Expert, uses_bfloat16: bool) -> dict[str, Tensor]:
        with self._lock:
            if id(general) not in self._versions:
                pretrained = self.encoder.parameters
                summed = {
                    name: _add_change(pretrained[name], read_change(general[name])) for name in pretrained
                }
                self._versions[id(general)] = general, {False: summed}
            self._versions.move_to_end(id(general))
            if len(self._versions) > _CACHED_VERSION_COUNT:
                self._versions.popitem(last=False)
            variants = self._versions[id(general)][1]
            if uses_bfloat16 not in variants:
                matrices = {name: variants[False][name].bfloat16() for name in self.encoder.matrix_names}
                variants[True] = variants[False] | matrices
            return variants[uses_bfloat16]
