"""Multiplies inputs by the experts' initial hidden layers, which are 8-bit codes, in integer arithmetic.

An input is a sum of one or three scaled vectors of 7-bit digits. See journal/integer-products.md.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model import kernels
from peermoe.model.builtin.randomness import CODE_SCALE
from peermoe.model.factors import Matrix
from peermoe.model.neural.encoder import create_session

# With larger digits, the 16-bit sums of a processor without VNNI would saturate.
_MAX_DIGIT: Final = 63
# In units of the first digit. The residual of three digits is smaller.
_MAX_RESIDUAL: Final = 4e-5
# ONNX's element types.
_FLOAT, _UINT8, _INT8 = 1, 2, 3


def _encode_field(number: int, value: int | bytes) -> bytes:
    """Return a protobuf field."""
    integer, payload = (value, b"") if isinstance(value, int) else (len(value), value)
    *low, high = (integer >> shift & 127 for shift in range(0, integer.bit_length() or 1, 7))
    return bytes([number << 3 | 2 * isinstance(value, bytes), *(part | 128 for part in low), high]) + payload


def _create_product_session(codes: NDArray[np.int8]) -> Any:
    """NumPy has no fast integer product, so this is an ONNX model of `(digits - offset) @ codes * scale`."""
    field, domain = _encode_field, b"com.microsoft"
    constants: dict[bytes, tuple[int, NDArray[Any]]] = {
        b"codes": (_INT8, codes),
        b"digit_scale": (_FLOAT, np.array(1, "<f4")),
        b"code_scale": (_FLOAT, np.array(CODE_SCALE, "<f4")),
        b"offset": (_UINT8, np.array(_MAX_DIGIT, np.uint8)),
    }
    node = b"".join(field(1, name) for name in (b"digits", *constants))
    node += field(2, b"product") + field(4, b"MatMulIntegerToFloat") + field(7, domain)
    graph = field(1, node) + field(2, b"product")
    for number, name, element_type in ((11, b"digits", _UINT8), (12, b"product", _FLOAT)):
        graph += field(number, field(1, name) + field(2, field(1, field(1, element_type))))
    for name, (element_type, values) in constants.items():
        shape = b"".join(field(1, length) for length in values.shape)
        graph += field(5, shape + field(2, element_type) + field(8, name) + field(9, values.tobytes()))
    operator_sets = field(8, field(2, 13)) + field(8, field(1, domain) + field(2, 1))
    return create_session(field(1, 8) + field(7, graph) + operator_sets)


def compute_scales(inputs: Matrix) -> Matrix:
    """Return the value of a first digit of 1 in each row."""
    scales: Matrix = np.maximum(np.abs(inputs).max(axis=1, keepdims=True), 1e-20) / _MAX_DIGIT
    return scales


def round_inputs(inputs: Matrix) -> Matrix:
    """Return rows of one digit, whose products take a third of the time. The relative error is about 1.5%."""
    scales = compute_scales(inputs)
    return np.asarray(np.rint(inputs / scales) * scales, np.float32)


class ShiftedCodes:
    """The matrices of one `shape` that start at the first `shift_count` indices of `codes`. Thread-safe."""

    def __init__(
        self, codes: NDArray[np.int8], shape: tuple[int, ...], shift_count: int, uses_kernels: bool = False
    ) -> None:
        self._codes, self._shape, self._uses_kernels = codes, shape, uses_kernels
        # With overlapping rows, a shift of the matrix becomes a shift of the input.
        self._width = shape[1] + shift_count
        windows = np.lib.stride_tricks.sliding_window_view(codes, self._width)
        self._session = _create_product_session(windows[:: shape[1]][: shape[0]].T)

    def multiply_inputs(self, shift: int, inputs: Matrix) -> Matrix:
        """Return `inputs @ matrix.T`. Each row of `inputs` must be divided by its `compute_scales`."""
        digits, residuals = [np.rint(inputs)], inputs
        is_rounded = not np.abs(inputs - digits[0]).max() > _MAX_RESIDUAL
        if self._uses_kernels and not is_rounded:
            codes = self._codes[shift:][: self._shape[0] * self._shape[1]].reshape(self._shape)
            return kernels.multiply_codes(inputs, codes, float(CODE_SCALE))
        for _ in range(0 if is_rounded else 2):
            residuals = (residuals - digits[-1]) * (2 * _MAX_DIGIT)
            digits.append(np.rint(residuals))
        padded = np.full((len(digits), len(inputs), self._width), _MAX_DIGIT, np.uint8)
        padded[:, :, shift : shift + inputs.shape[1]] = np.stack(digits) + _MAX_DIGIT
        *terms, product = self._session.run(["product"], {"digits": padded})[0]
        for term in terms[::-1]:
            product *= 1 / (2 * _MAX_DIGIT)
            product += term
        return np.asarray(product)
