"""Binds kernels.c, whose structures have the same fields. See journal/transformer-kernels.md."""

import ctypes
import threading
import zlib
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any, Final

import numpy as np
from numpy._core._multiarray_umath import __cpu_features__  # type: ignore[import-not-found]
from numpy.typing import NDArray

from peermoe.errors import InputError
from peermoe.model.factors import Factors
from peermoe.model.lazy import LockedProperty
from peermoe.model.protocol import Vector

# A layer's parts by BERT's names, in the order of `Layer`.
LINEAR_NAMES: Final = (
    *("attention.self.query", "attention.self.key", "attention.self.value", "attention.output.dense"),
    *("intermediate.dense", "output.dense"),
)
NORM_NAMES: Final = ("attention.output.LayerNorm", "output.LayerNorm")
_CACHE_LINE_BYTES: Final = 64
_MAX_CODE, _CODE_CHUNK_LENGTH = 64, 64
# A layer's widths, and an attention head's, must be multiples of these.
WIDTH_STEP, HEAD_WIDTH_STEP = 32, 16
# In floats, for each thread. A new array of this size would cost a page fault every 4 kB.
_RETAINED_WORKSPACE_LENGTH: Final = 2 << 20

_Size, _Address = ctypes.c_int64, ctypes.c_void_p
_workspaces = threading.local()


def _declare_fields(field_type: Any, names: str) -> list[tuple[str, Any]]:
    return [(name, field_type) for name in names.split()]


class Linear(ctypes.Structure):
    _fields_ = _declare_fields(
        _Size, "input_width output_width rank max_input_norm max_gradient_norm"
    ) + _declare_fields(_Address, "matrix transposed bias left right bias_gradient left_gradient")


class Norm(ctypes.Structure):
    _fields_ = _declare_fields(_Address, "weight bias weight_gradient bias_gradient")


class Layer(ctypes.Structure):
    _fields_ = (("linears", Linear * 6), ("norms", Norm * 2))


class _Pass(ctypes.Structure):
    _fields_ = (
        ("layers", ctypes.POINTER(Layer)),
        ("window_lengths", ctypes.POINTER(_Size)),
        *_declare_fields(_Size, "layer_count window_count token_count head_count max_rank is_training"),
        ("epsilon", ctypes.c_double),
        ("workspace", _Address),
    )


class _Strided(ctypes.Structure):
    _fields_ = (("values", _Address), *_declare_fields(_Size, "row_stride column_stride"))


def find_instruction_set() -> str | None:
    """Return None on a processor for which there are no kernels."""
    if all(__cpu_features__.get(name) for name in ("AVX512_SKX", "AVX512VNNI")):
        return "avx512"
    return "avx2" if all(__cpu_features__.get(name) for name in ("AVX2", "FMA3")) else None


@cache
def _load_library() -> ctypes.CDLL:
    # In a checkout, the library of an earlier source could misread the structures.
    source = Path(__file__).with_suffix(".c")
    path = source.with_name(f"kernels-{find_instruction_set()}-{zlib.crc32(source.read_bytes()):08x}.so")
    if not path.exists():
        raise InputError(
            f"the encoder needs {path}, which the installation compiles; install a C compiler "
            "(gcc or clang), and then peermoe again. In a checkout, run: python scripts/build_kernels.py"
        )
    library = ctypes.CDLL(str(path))
    library.pack_matrix.argtypes = [*[_Address] * 4, *[_Size] * 3, _Address]
    library.pack_codes.argtypes = [*[_Address] * 3, _Size, _Size]
    library.multiply_codes.argtypes = [*[_Address] * 3, *[_Size] * 3, ctypes.c_float, _Address]
    library.measure_workspace.restype = library.pack_codes.restype = _Size
    return library


def _allocate_words(count: int) -> NDArray[np.uint8]:
    """The result begins at a cache line."""
    array = np.empty(4 * count + _CACHE_LINE_BYTES, np.uint8)
    return array[-array.ctypes.data % _CACHE_LINE_BYTES :]


def pack_codes(codes: NDArray[np.int8], scales: Vector) -> tuple[NDArray[np.uint8], int]:
    """Return the matrix `codes * scales[:, None]` for 8-bit products, and its `Linear.max_input_norm`."""
    (row_count, width), codes = codes.shape, np.ascontiguousarray(codes, np.int8)
    scales = np.ascontiguousarray(scales, np.float32).reshape(row_count)
    if (
        row_count % WIDTH_STEP
        or width % _CODE_CHUNK_LENGTH
        or max(-int(codes.min()), codes.max()) > _MAX_CODE
    ):
        raise ValueError(f"codes of shape {codes.shape} exceed {_MAX_CODE} or do not fill whole chunks")
    packed = _allocate_words(row_count * (width // 4 + width // _CODE_CHUNK_LENGTH + 1))
    addresses = (array.ctypes.data for array in (packed, codes, scales))
    return packed, _load_library().pack_codes(*addresses, row_count, width)


def multiply_codes(inputs: Vector, codes: NDArray[np.int8], code_scale: float) -> Vector:
    """Return `inputs @ codes.T * code_scale`. Each row of `inputs` is rounded to 16 bits."""
    (unit_count, width), inputs = codes.shape, np.ascontiguousarray(inputs, np.float32)
    if not (codes.flags.c_contiguous and unit_count >= 4 and inputs.shape[1] == width in range(16, 513, 16)):
        raise ValueError(f"the kernels cannot multiply the shapes {inputs.shape} and {codes.shape}")
    products, workspace = np.empty((len(inputs), unit_count), np.float32), np.empty(width, np.int16)
    addresses = (array.ctypes.data for array in (products, inputs, codes))
    _load_library().multiply_codes(*addresses, *products.shape, width, code_scale, workspace.ctypes.data)
    return products


def _describe_matrix(matrix: Vector) -> Any:
    return ctypes.byref(_Strided(matrix.ctypes.data, *(size // matrix.itemsize for size in matrix.strides)))


def _pack_matrix(matrix: Vector, left: Vector, right: Vector) -> NDArray[np.uint8]:
    (row_count, width), right = matrix.shape, np.ascontiguousarray(right)
    packed = _allocate_words(row_count * (width // 2 + 1))
    workspace = _allocate_words((WIDTH_STEP + 1) * width)
    operands = _describe_matrix(matrix), _describe_matrix(left), right.ctypes.data
    _load_library().pack_matrix(
        packed.ctypes.data, *operands, row_count, width, len(right), workspace.ctypes.data
    )
    return packed


class PackedMatrix:
    """A pretrained matrix plus its changes. Its first use rounds it to 16 bits and packs it."""

    def __init__(self, pretrained: Vector, changes: Sequence[Vector | Factors] = ()) -> None:
        self.shape = pretrained.shape
        self._pretrained, self._changes = pretrained, changes

    def add_change(self, change: Vector | Factors) -> "PackedMatrix":
        if change.shape != self.shape:
            raise ValueError(f"the change has shape {change.shape}, expected {self.shape}")
        return PackedMatrix(self._pretrained, (*self._changes, change))

    @LockedProperty
    def packed(self) -> NDArray[np.uint8]:
        return _pack_matrix(*self._combine_changes())

    @LockedProperty
    def transposed(self) -> tuple[NDArray[np.uint8], int]:
        """Also return `Linear.max_gradient_norm`. A gradient's noise exceeds the error of 8-bit products."""
        matrix, left, right = self._combine_changes()
        if len(matrix) % _CODE_CHUNK_LENGTH:
            return _pack_matrix(matrix.T, right.T, left.T), 0
        values = left @ right
        values += matrix
        scales = np.maximum(np.maximum(values.max(axis=0), -values.min(axis=0)) / _MAX_CODE, 1e-20)
        values /= scales
        # A value that is not finite reaches the gradients through its scale.
        return pack_codes(np.rint(np.nan_to_num(values, copy=False), out=values).astype(np.int8).T, scales)

    def _combine_changes(self) -> tuple[Vector, Vector, Vector]:
        matrix, left, right = self._pretrained, self._pretrained[:, :0], self._pretrained[:0]
        for change in self._changes:
            if isinstance(change, Factors):
                left = np.hstack([left, change.left], dtype=np.float32)
                right = np.vstack([right, change.right], dtype=np.float32)
            else:
                matrix = np.add(matrix, change, dtype=np.float32)
        return matrix, left, right


class LayerPass:
    """One pass of windows through `layers`. A thread must finish it before it creates another."""

    def __init__(
        self,
        layers: "ctypes.Array[Layer]",
        lengths: Sequence[int],
        head_count: int,
        max_rank: int,
        epsilon: float,
        is_training: bool,
    ) -> None:
        counts = len(layers), len(lengths), sum(lengths), head_count, max_rank
        self._pass = _Pass(layers, (_Size * len(lengths))(*lengths), *counts, is_training, epsilon)
        if (length := _load_library().measure_workspace(ctypes.byref(self._pass))) > (
            _RETAINED_WORKSPACE_LENGTH
        ):
            self._workspace = _allocate_words(length)
        else:
            if not hasattr(_workspaces, "array"):
                _workspaces.array = _allocate_words(_RETAINED_WORKSPACE_LENGTH)
            self._workspace = _workspaces.array
        self._pass.workspace = self._workspace.ctypes.data

    def run_forward(self, states: Vector) -> None:
        """`states` is a contiguous array of shape (tokens, width), and is replaced with the outputs."""
        _load_library().run_forward(ctypes.byref(self._pass), _Address(states.ctypes.data))

    def run_backward(self, gradients: Vector) -> None:
        """Add to the gradients in `layers`. Overwrites `gradients`, which are those of the outputs."""
        _load_library().run_backward(ctypes.byref(self._pass), _Address(gradients.ctypes.data))
