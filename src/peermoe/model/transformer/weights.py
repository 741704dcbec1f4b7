"""Adds experts, which are changes, to the encoder's pretrained upper layers."""

import itertools
import threading
from collections import OrderedDict
from collections.abc import Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
import torch
from torch import Tensor

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.protocol import Vector
from peermoe.model.transformer.encoder import Encoder, FactorPairs, LayerWeights, Windows
from peermoe.model.transformer.linear import pack_matrix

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


def _stack_factors(experts: Sequence[FactorPairs]) -> FactorPairs:
    """Zeros pad the factors to equal ranks."""
    stacked = {}
    for name in {name for factors in experts for name in factors}:
        pairs = {index: factors[name] for index, factors in enumerate(experts) if name in factors}
        left, right = max(pairs.values(), key=lambda pair: pair[1].shape[1])
        lefts, rights = (torch.zeros(len(experts), *factor.shape[1:]) for factor in (left, right))
        for index, (left, right) in pairs.items():
            lefts[index, :, : right.shape[1]], rights[index, : right.shape[1]] = left[0], right[0]
        stacked[name] = lefts, rights
    return stacked


class _Version(NamedTuple):
    # The reference keeps its `id` in use.
    general: Expert
    number: int
    # With float32 (False) and with bfloat16 (True) matrices.
    parameters: dict[bool, dict[str, Tensor]]


class WeightComposer:
    """Thread-safe. An expert's identity is the cache key, since its tensors are read-only."""

    def __init__(self, encoder: Encoder) -> None:
        self.encoder = encoder
        self._lock = threading.Lock()
        self._versions: OrderedDict[int, _Version] = OrderedDict()
        self._numbers = itertools.count()

    def get_version_number(self, general: Expert) -> int:
        """Equal numbers mean equal weights, and a later version has a higher one."""
        return self._get_version(general, False).number

    def compose_weights(self, general: Expert, routed: Expert | None, uses_bfloat16: bool) -> LayerWeights:
        parameters, factors = dict(self._get_version(general, uses_bfloat16).parameters[uses_bfloat16]), {}
        for name in parameters if routed else ():
            assert routed
            change = read_change(routed[name])
            if isinstance(change, Factors):
                if len(change.right):
                    factors[name] = torch.from_numpy(change.left[None]), torch.from_numpy(change.right[None])
            elif change.any():
                parameters[name] = _add_change(
                    self._get_version(general, False).parameters[False][name], change
                )
        return LayerWeights(parameters, factors, uses_bfloat16)

    @torch.no_grad()
    def compute_features(
        self, states: Sequence[Windows], routes: Indices, experts: Mapping[int, Expert], uses_bfloat16: bool
    ) -> Vector:
        """Notes share batches whatever their routes, unless their routed expert has a dense change."""
        general = experts[GENERAL_EXPERT]
        if (routes == routes[0]).all():
            weights = self.compose_weights(general, experts[routes[0]] if routes[0] else None, uses_bfloat16)
            return self.encoder.compute_features(states, weights).numpy()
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

    def _get_version(self, general: Expert, uses_bfloat16: bool) -> _Version:
        with self._lock:
            if id(general) not in self._versions:
                pretrained = self.encoder.parameters
                summed = {
                    name: _add_change(pretrained[name], read_change(general[name])) for name in pretrained
                }
                for name in self.encoder.matrix_names:
                    pack_matrix(summed[name])
                self._versions[id(general)] = _Version(general, next(self._numbers), {False: summed})
            self._versions.move_to_end(id(general))
            if len(self._versions) > _CACHED_VERSION_COUNT:
                self._versions.popitem(last=False)
            variants = self._versions[id(general)].parameters
            if uses_bfloat16 not in variants:
                matrices = {name: variants[False][name].bfloat16() for name in self.encoder.matrix_names}
                variants[True] = variants[False] | matrices
            return self._versions[id(general)]
