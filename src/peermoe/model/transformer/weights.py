"""Adds experts, which are changes, to the encoder's pretrained upper layers."""

import threading
from collections import OrderedDict
from collections.abc import Mapping, Sequence
from typing import Any, Final

import numpy as np
import torch
from torch import Tensor

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.protocol import Vector
from peermoe.model.transformer.encoder import Encoder, FactorLists, LayerWeights, States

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


def _stack_factors(experts: Sequence[FactorLists]) -> FactorLists:
    """Each of `experts` has at most one product for a matrix. Zeros pad them to equal ranks."""
    stacked = {}
    for name in {name for factors in experts for name, pairs in factors.items() if pairs}:
        pairs = {index: pair for index, factors in enumerate(experts) for pair in factors.get(name, ())}
        left, right = max(pairs.values(), key=lambda pair: len(pair[1]))
        lefts, rights = (torch.zeros(len(experts), *factor.shape) for factor in (left, right))
        for index, (left, right) in pairs.items():
            lefts[index, :, : len(right)], rights[index, : len(right)] = left, right
        stacked[name] = [(lefts, rights)]
    return stacked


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
            elif change.any():
                parameters[name] = _add_change(self._get_general(general, False)[name], change)
        return LayerWeights(parameters, factors, uses_bfloat16)

    @torch.no_grad()
    def compute_features(
        self, states: Sequence[States], routes: Indices, experts: Mapping[int, Expert], uses_bfloat16: bool
    ) -> Vector:
        """Notes share batches whatever their routes, unless their routed expert has a dense change."""
        general = experts[GENERAL_EXPERT]
        base = self.compose_weights(general, None, uses_bfloat16)
        features, factored = np.empty((len(routes), self.encoder.width), np.float32), {}
        for expert in np.unique(routes).tolist():
            weights = (
                base
                if expert == GENERAL_EXPERT
                else self.compose_weights(general, experts[expert], uses_bfloat16)
            )
            if all(weights.parameters[name] is tensor for name, tensor in base.parameters.items()):
                factored[expert] = weights.factors
            else:
                rows = np.flatnonzero(routes == expert)
                features[rows] = self.encoder.compute_features(
                    [states[row] for row in rows.tolist()], weights
                )
        if len(rows := np.flatnonzero(np.isin(routes, list(factored)))):
            weights = base._replace(factors=_stack_factors(list(factored.values())))
            indices = torch.from_numpy(np.searchsorted(list(factored), routes[rows]))
            features[rows] = self.encoder.compute_features(
                [states[row] for row in rows.tolist()], weights, indices
            )
        return features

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
