"""Adds experts, which are changes, to the encoder's pretrained upper layers."""

import itertools
import threading
from collections import ChainMap
from collections.abc import Mapping, Sequence
from typing import Any, Final

import numpy as np
import torch
from torch import Tensor
from torch.nn.utils.rnn import pad_sequence

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.kernels import PackedMatrix
from peermoe.model.lazy import LockedProperty
from peermoe.model.protocol import Vector
from peermoe.model.transformer.encoder import Encoder
from peermoe.model.transformer.layer_weights import FactorPairs, LayerWeights, Windows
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
    return Factors(*(np.require(item, np.float32, ["C", "W"]) for item in (factors.left, factors.right)))


def _add_change(parameter: Tensor | PackedMatrix, change: Vector | Factors) -> Any:
    if isinstance(parameter, PackedMatrix):
        return parameter.add_change(change)
    if isinstance(change, Factors):
        return parameter.addmm(torch.from_numpy(change.left), torch.from_numpy(change.right))
    return torch.from_numpy(parameter.numpy() + change)


def _stack_factors(experts: Sequence[FactorPairs]) -> FactorPairs:
    """Zeros pad the factors to equal ranks."""
    stacked = {}
    for name, (left, right) in ChainMap(*map(dict, experts)).items():
        pairs = [factors.get(name, (left[:, :, :0], right[:, :0])) for factors in experts]
        lefts = pad_sequence([pair[0][0].T for pair in pairs], batch_first=True)
        stacked[name] = lefts.mT, pad_sequence([pair[1][0] for pair in pairs], batch_first=True)
    return stacked


class _Version:
    """The upper layers' parameters with one version of the general expert."""

    def __init__(self, encoder: Encoder, general: Expert, number: int) -> None:
        # The reference keeps its `id` in use.
        self._general, self._matrix_names, self.number = general, encoder.matrix_names, number
        self.float32 = {
            n: _add_change(item, read_change(general[n])) for n, item in encoder.parameters.items()
        }
        for name in () if encoder.has_kernels else self._matrix_names:
            pack_matrix(self.float32[name])

    def prepare_training(self) -> list[object]:
        """Pack the matrices for the kernels' backward pass."""
        return [item.transposed for item in self.float32.values() if isinstance(item, PackedMatrix)]

    @LockedProperty
    def bfloat16(self) -> dict[str, Tensor]:
        return self.float32 | {name: self.float32[name].bfloat16() for name in self._matrix_names}

    def compose_weights(self, routed: Expert | None, uses_bfloat16: bool) -> LayerWeights:
        parameters, factors = dict(self.bfloat16 if uses_bfloat16 else self.float32), {}
        for name, change in (
            {name: read_change(routed[name]) for name in parameters}.items() if routed else ()
        ):
            if isinstance(change, Factors):
                if len(change.right):
                    factors[name] = torch.from_numpy(change.left[None]), torch.from_numpy(change.right[None])
            elif change.any():
                parameters[name] = _add_change(self.float32[name], change)
        return LayerWeights(parameters, factors, uses_bfloat16)


class WeightComposer:
    """Thread-safe. An expert's identity is the cache key, since its tensors are read-only."""

    def __init__(self, encoder: Encoder) -> None:
        self.encoder = encoder
        self._lock = threading.Lock()
        # The least recently used one is the first.
        self._versions: dict[int, _Version] = {}
        self._numbers = itertools.count()

    def get_version(self, general: Expert) -> _Version:
        """Versions with equal numbers have equal weights, and a later version has a higher number."""
        with self._lock:
            cached = self._versions.pop(id(general), None)
            self._versions[id(general)] = cached or _Version(self.encoder, general, next(self._numbers))
            self._versions = dict(list(self._versions.items())[-_CACHED_VERSION_COUNT:])
            return self._versions[id(general)]

    def compose_weights(self, general: Expert, routed: Expert | None, uses_bfloat16: bool) -> LayerWeights:
        return self.get_version(general).compose_weights(routed, uses_bfloat16)

    @torch.no_grad()
    def compute_features(
        self, states: Sequence[Windows], routes: Indices, experts: Mapping[int, Expert], uses_bfloat16: bool
    ) -> Vector:
        """Without kernels, notes share batches whatever their routes, unless an expert has a dense change."""
        # Other threads may evict it meanwhile. A second copy would split the batch, and so round differently.
        version = self.get_version(experts[GENERAL_EXPERT])

        def compose_route(expert: int) -> LayerWeights:
            routed = None if expert == GENERAL_EXPERT else experts[expert]
            return version.compose_weights(routed, uses_bfloat16)

        if (routes == routes[0]).all():
            return self.encoder.compute_features(states, compose_route(routes[0])).numpy()
        base, factored = compose_route(GENERAL_EXPERT), {}
        features = np.empty((len(routes), self.encoder.width), np.float32)
        for expert in np.unique(routes).tolist():
            weights, rows = compose_route(expert), np.flatnonzero(routes == expert)
            if not self.encoder.has_kernels and all(
                weights.parameters[name] is tensor for name, tensor in base.parameters.items()
            ):
                factored[expert] = weights.factors
            else:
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
