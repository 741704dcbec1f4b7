"""One clinic's gradient steps on an expert's public coordinates."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np
import torch

from peermoe.model.basis import Basis
from peermoe.model.builtin.features import Indices
from peermoe.model.deltas import expand_change
from peermoe.model.protocol import Tensors, Vector
from peermoe.model.transformer.encoder import Encoder, LayerWeights, Windows
from peermoe.model.transformer.options import BUILTIN_WEIGHTS, HEAD_BIAS, HEAD_WEIGHT, TERM_WEIGHTS
from peermoe.model.transformer.weights import Expert, read_change

_BATCH_LENGTH: Final = 16
# Multiples of the learning rate. The coordinates' is for a basis with rows of unit length.
_COORDINATE_RATE: Final = 25.0
_HEAD_RATE: Final = 3.5


@dataclass(frozen=True)
class Examples:
    states: Sequence[Windows]
    labels: Indices
    # The part of the logits that the encoder does not compute, of shape (labels, notes).
    offsets: Vector
    # The weights of the centred features, of shape (labels, width).
    head: Vector
    feature_mean: Vector


def project_expert(expert: Expert, bases: Mapping[str, Basis]) -> dict[str, Vector]:
    """Return the coordinates of the layers and the head. A small tensor is its own coordinates."""
    return {
        name: bases[name].project_matrix(read_change(tensor))
        if name in bases
        else expand_change(read_change(tensor), None)
        for name, tensor in expert.items()
        if name not in (TERM_WEIGHTS, BUILTIN_WEIGHTS)
    }


def fine_tune_coordinates(
    encoder: Encoder,
    weights: LayerWeights,
    bases: Mapping[str, Basis],
    start: Tensors,
    examples: Examples,
    learning_rate: float,
    generator: np.random.Generator,
) -> dict[str, Vector]:
    """Make one pass with a new Adam optimiser, and return the change of the coordinates from `start`.

    `start` is added to `weights` and `examples.head`, and only its tensors are trained.
    """
    changes = {name: torch.tensor(values, requires_grad=True) for name, values in start.items()}
    rates = dict.fromkeys(changes, 1.0) | dict.fromkeys((HEAD_WEIGHT, HEAD_BIAS), _HEAD_RATE)
    rates |= {name: _COORDINATE_RATE * (basis.rank / basis.shape[1]) ** 0.5 for name, basis in bases.items()}
    groups = [{"params": [changes[name]], "lr": learning_rate * rate} for name, rate in rates.items()]
    optimiser = torch.optim.Adam(groups, fused=True)
    matrices = {name: torch.from_numpy(basis.build_matrix()[None]) for name, basis in bases.items()}
    vector_names = (changes.keys() & weights.parameters.keys()) - bases.keys()
    # Notes of similar length share a batch, which saves a third of the time on padding.
    order = np.argsort([sum(map(len, note)) for note in examples.states], kind="stable")
    batches = np.array_split(order, max(1, round(len(order) / _BATCH_LENGTH)))
    for rows in (batches[index] for index in generator.permutation(len(batches))):
        vectors = {name: weights.parameters[name] + changes[name] for name in vector_names}
        factors = {name: (changes[name][None], matrix) for name, matrix in matrices.items()}
        for name, (left, right) in weights.factors.items():
            trained = factors.get(name, (left[:, :, :0], right[:, :0]))
            factors[name] = torch.cat([left, trained[0]], 2), torch.cat([right, trained[1]], 1)
        features = encoder.compute_features(
            [examples.states[row] for row in rows],
            LayerWeights({**weights.parameters, **vectors}, factors, weights.uses_bfloat16),
        )
        features = features - torch.tensor(examples.feature_mean)
        logits = features @ (torch.tensor(examples.head) + changes[HEAD_WEIGHT]).T + changes[HEAD_BIAS]
        logits = logits + torch.tensor(examples.offsets[:, rows].T)
        optimiser.zero_grad()
        torch.nn.functional.cross_entropy(logits, torch.tensor(examples.labels[rows])).backward()  # type: ignore[no-untyped-call]
        optimiser.step()
    return {name: tensor.detach().numpy() - start[name] for name, tensor in changes.items()}
