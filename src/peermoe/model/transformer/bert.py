"""Runs BERT's layers in the kernels, without padding. `Encoder` checks them against Hugging Face's."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from typing import Any, Final

import numpy as np
import torch
from torch import Tensor

from peermoe.model import kernels
from peermoe.model.protocol import Vector
from peermoe.model.transformer.layer_weights import LayerWeights, LossGradient, Windows
from peermoe.model.transformer.options import LAYER_PREFIX

_MODEL_TYPES: Final = ("bert", "roberta", "xlm-roberta")
# The activations of so many tokens stay in the cache. A longer note has a pass of its own.
_MAX_PASS_TOKEN_COUNT: Final = 128


def has_kernels(config: Any) -> bool:
    return bool(
        kernels.find_instruction_set()
        and config.model_type in _MODEL_TYPES
        and (config.hidden_act, config.is_decoder) == ("gelu", False)
        and config.hidden_size % kernels.WIDTH_STEP == config.intermediate_size % kernels.WIDTH_STEP == 0
        and config.hidden_size % (config.num_attention_heads * kernels.HEAD_WIDTH_STEP) == 0
    )


def _split_notes(notes: Sequence[Windows]) -> Iterator[slice]:
    start = token_count = 0
    for index, length in enumerate(sum(map(len, note)) for note in notes):
        if token_count and token_count + length > _MAX_PASS_TOKEN_COUNT:
            yield slice(start, index)
            start, token_count = index, 0
        token_count += length
    if token_count:
        yield slice(start, len(notes))


def _average_tokens(states: Vector, notes: Sequence[Windows]) -> tuple[Vector, list[int]]:
    """Return each note's mean and its token count."""
    counts = [sum(map(len, note)) for note in notes]
    ends = np.cumsum(counts).tolist()
    return np.array(
        [states[end - count : end].mean(axis=0) for end, count in zip(ends, counts, strict=True)]
    ), counts


class _Description:
    """The addresses of some layers' weights and of their gradients, which it keeps alive."""

    def __init__(
        self,
        indices: range,
        parameters: Mapping[str, Any],
        weights: LayerWeights,
        is_training: bool,
        first_layers: Sequence[kernels.Layer] = (),
    ) -> None:
        """`first_layers` are those of another description, and replace as many of `indices`."""
        self.is_training, self.max_rank = is_training, 0
        # A matrix's is that of its left factor, transposed.
        self.gradients: dict[str, Tensor] = {}
        self._parameters, self._factors = {**parameters, **weights.parameters}, weights.factors
        self._pretrained, self._arrays = parameters, list[object]()
        self.layers = (kernels.Layer * len(indices))()
        self.layers[: len(first_layers)] = list(first_layers)
        for position in range(len(first_layers), len(indices)):
            layer, prefix = self.layers[position], f"{LAYER_PREFIX}{indices[position]}."
            layer.linears[:] = [self._describe_linear(prefix + name) for name in kernels.LINEAR_NAMES]
            layer.norms[:] = [self._describe_norm(prefix + name) for name in kernels.NORM_NAMES]

    def _get_address(self, tensor: Tensor, shape: tuple[int, ...]) -> int:
        """The kernels check nothing."""
        if (tensor.dtype, tensor.shape) != (torch.float32, shape):
            raise ValueError(f"a weight has {tensor.dtype} and {tensor.shape}, expected float32 and {shape}")
        self._arrays.append(tensor := tensor.contiguous())
        return tensor.data_ptr()

    def _describe_vector(self, name: str) -> tuple[int, int]:
        shape = self._pretrained[name].shape
        return self._get_address(self._parameters[name], shape), self._allocate_gradient(name, shape)

    def _allocate_gradient(self, name: str, shape: tuple[int, ...]) -> int:
        if not self.is_training:
            return 0
        self.gradients[name] = torch.zeros(shape, dtype=torch.float32)
        return self.gradients[name].data_ptr()

    def _describe_linear(self, name: str) -> kernels.Linear:
        matrix = self._parameters[matrix_name := f"{name}.weight"]
        (row_count, width), linear = matrix.shape, kernels.Linear()
        self._arrays.append(packed := matrix.packed)
        linear.output_width, linear.input_width, linear.matrix = row_count, width, packed.ctypes.data
        linear.bias, linear.bias_gradient = self._describe_vector(f"{name}.bias")
        if self.is_training:
            transposed, linear.max_gradient_norm = matrix.transposed
            self._arrays.append(transposed)
            linear.transposed = transposed.ctypes.data
        if matrix_name in self._factors:
            left, right = self._factors[matrix_name]
            linear.rank = rank = right.shape[1]
            linear.left = self._get_address(left, (1, row_count, rank))
            linear.right = self._get_address(right, (1, rank, width))
            linear.left_gradient = self._allocate_gradient(matrix_name, (rank, row_count))
            self.max_rank = max(self.max_rank, rank)
        return linear

    def _describe_norm(self, name: str) -> kernels.Norm:
        weight, bias = self._describe_vector(f"{name}.weight"), self._describe_vector(f"{name}.bias")
        return kernels.Norm(weight[0], bias[0], weight[1], bias[1])


class BertLayers:
    """Thread-safe. A note's result is the same, bit for bit, in any batch."""

    def __init__(self, model: Any, lower_layer_count: int) -> None:
        self._embeddings, self._head_count = model.embeddings, model.config.num_attention_heads
        self._epsilon = model.config.layer_norm_eps
        self.parameters: dict[str, Any] = {
            LAYER_PREFIX + name: kernels.PackedMatrix(tensor.numpy()) if tensor.ndim == 2 else tensor.data
            for name, tensor in model.encoder.layer.named_parameters()
        }
        self._lower = _Description(
            range(lower_layer_count), self.parameters, LayerWeights({}, {}, False), False
        )

    def compute_states(self, notes: Sequence[Windows]) -> list[Windows]:
        result = []
        for rows in _split_notes(notes):
            states, _ = self._run_forward(notes[rows], self._lower)
            windows = iter(torch.from_numpy(states).split([len(w) for note in notes[rows] for w in note]))  # type: ignore[no-untyped-call]
            result += [[next(windows) for _ in note] for note in notes[rows]]
        return result

    def compute_features(self, notes: Sequence[Windows], layers: range, weights: LayerWeights) -> Vector:
        description = self._describe_layers(layers, weights, False)
        parts = (notes[rows] for rows in _split_notes(notes))
        return np.vstack(
            [_average_tokens(self._run_forward(part, description)[0], part)[0] for part in parts]
        )

    def compute_gradients(
        self, notes: Sequence[Windows], layers: range, weights: LayerWeights, differentiate_loss: LossGradient
    ) -> dict[str, Vector]:
        description = self._describe_layers(layers, weights, True)
        for rows in _split_notes(notes):
            states, layer_pass = self._run_forward(notes[rows], description)
            features, counts = _average_tokens(states, notes[rows])
            gradients = differentiate_loss(rows, features) / np.array(counts)[:, None]
            layer_pass.run_backward(gradients.astype(np.float32).repeat(counts, axis=0))
        return {name: tensor.numpy().T for name, tensor in description.gradients.items()}

    def _describe_layers(self, layers: range, weights: LayerWeights, is_training: bool) -> _Description:
        first_layers = () if layers.start else self._lower.layers[:]
        return _Description(layers, self.parameters, weights, is_training, first_layers)

    def _run_forward(
        self, notes: Sequence[Windows], description: _Description
    ) -> tuple[Vector, kernels.LayerPass]:
        windows = list(chain.from_iterable(notes))
        if not windows[0].is_floating_point():
            windows = [self._embeddings(input_ids=token_ids[None])[0] for token_ids in windows]
        states = torch.cat(windows).float().numpy()
        layer_pass = kernels.LayerPass(
            description.layers,
            list(map(len, windows)),
            self._head_count,
            description.max_rank,
            self._epsilon,
            description.is_training,
        )
        layer_pass.run_forward(states)
        return states, layer_pass
