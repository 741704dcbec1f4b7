"""Runs the default encoder's 8-bit weights in the kernels. See journal/neural-kernels.md."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model import kernels
from peermoe.model.protocol import Vector

_LAYER_COUNT, _HEAD_COUNT, _EPSILON = 6, 12, 1e-12
# The protobuf field numbers of ONNX's messages, and its element types.
_MODEL_GRAPH, _GRAPH_INITIALIZER = 7, 5
_DIMENSION, _ELEMENT_TYPE, _FLOAT_DATA, _INTEGER_DATA, _NAME, _RAW_DATA = 1, 2, 4, 5, 8, 9
_ELEMENT_TYPES: Final = {1: "<f4", 2: "u1", 3: "i1", 7: "<i8"}
_MATRIX_PREFIX, _CODES_SUFFIX = "onnx::MatMul_", "_quantized"


def _read_integer(content: memoryview, start: int) -> tuple[int, int]:
    """Return a protobuf varint, and the index after it."""
    stop = next(index for index in range(start, len(content)) if content[index] < 128) + 1
    return sum((byte & 127) << 7 * index for index, byte in enumerate(content[start:stop])), stop


def _iterate_fields(message: memoryview) -> Iterator[tuple[int, Any]]:
    """Yield each field's number and value. It must be an integer or have a length."""
    index = 0
    while index < len(message):
        key, index = _read_integer(message, index)
        value, index = _read_integer(message, index)
        yield key >> 3, message[index : index + value] if key & 7 else value
        index += value if key & 7 else 0


def _read_tensors(path: Path) -> dict[str, NDArray[Any]]:
    graph, tensors = dict(_iterate_fields(memoryview(path.read_bytes())))[_MODEL_GRAPH], {}
    for message in (value for number, value in _iterate_fields(graph) if number == _GRAPH_INITIALIZER):
        fields = dict(items := list(_iterate_fields(message)))
        element_type = _ELEMENT_TYPES[fields[_ELEMENT_TYPE]]
        if _INTEGER_DATA in fields:
            # Only zero points, whose first byte stands for all.
            values = np.array(_read_integer(fields[_INTEGER_DATA], 0)[0], element_type)
        else:
            values = np.frombuffer(fields.get(_RAW_DATA) or fields[_FLOAT_DATA], element_type).copy()
            values = values.reshape([value for number, value in items if number == _DIMENSION])
        tensors[bytes(fields[_NAME]).decode()] = values
    return tensors


class MiniLm:
    """Thread-safe. The file must have `DEFAULT_DIGEST`, since its graph is not read."""

    def __init__(self, path: Path) -> None:
        self._tensors = tensors = _read_tensors(path)
        self._positions = self._read_rows("position", slice(None)) + self._read_rows("token_type", 0)
        # The exporter has numbered the matrices in the order of their use.
        names = (name for name in tensors if name.startswith(_MATRIX_PREFIX) and name.endswith(_CODES_SUFFIX))
        matrices = iter(sorted(name.removesuffix(_CODES_SUFFIX) for name in names))
        self._layers = (kernels.Layer * _LAYER_COUNT)()
        for index, layer in enumerate(self._layers):
            prefix = f"encoder.layer.{index}."
            for linear, name in zip(layer.linears, kernels.LINEAR_NAMES, strict=True):
                codes = tensors.pop((matrix := next(matrices)) + _CODES_SUFFIX)
                tensors[matrix], linear.max_input_norm = kernels.pack_codes(
                    codes.T, tensors[f"{matrix}_scale"]
                )
                linear.input_width, linear.output_width = codes.shape
                linear.matrix, linear.bias = (
                    tensors[n].ctypes.data for n in (matrix, f"{prefix}{name}.bias")
                )
            # The key and the value read the inputs that were rounded for the query.
            layer.linears[0].max_input_norm = min(linear.max_input_norm for linear in layer.linears[:3])
            for norm, name in zip(layer.norms, kernels.NORM_NAMES, strict=True):
                norm.weight, norm.bias = (
                    tensors[f"{prefix}{name}.{n}"].ctypes.data for n in ("weight", "bias")
                )

    def _read_rows(self, table: str, rows: Any) -> Vector:
        prefix = f"embeddings.{table}_embeddings.weight_"
        values: Vector = self._tensors[f"{prefix}quantized"][rows].astype(np.float32)
        values -= self._tensors[f"{prefix}zero_point"]
        values *= self._tensors[f"{prefix}scale"]
        return values

    def compute_states(self, token_ids: list[int]) -> Vector:
        """Return the last layer's output, of shape (tokens, width)."""
        states = self._read_rows("word", token_ids) + self._positions[: len(token_ids)]
        states -= states.sum(axis=1, keepdims=True) / states.shape[1]
        states /= np.sqrt(np.vecdot(states, states)[:, None] / states.shape[1] + _EPSILON)
        states *= self._tensors["embeddings.LayerNorm.weight"]
        states += self._tensors["embeddings.LayerNorm.bias"]
        kernels.LayerPass(self._layers, [len(states)], _HEAD_COUNT, 0, _EPSILON, False).run_forward(states)
        return states
