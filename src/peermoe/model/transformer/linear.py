"""A linear layer with a low-rank change of its matrix. See journal/transformer-speed.md."""

from typing import Any, Final

import torch
from torch import Tensor

_HAS_ONEDNN: Final[bool] = torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]
_HAS_FBGEMM: Final = torch.backends.quantized.engine in ("x86", "fbgemm") and hasattr(
    torch.ops.quantized, "linear_dynamic_fp16"
)
# oneDNN chooses a packed layout for this many tokens. It serves any number.
_TYPICAL_TOKEN_COUNT: Final = 64


def pack_matrix(matrix: Tensor) -> None:
    """Attach copies in the kernels' layouts, into which each product would otherwise convert `matrix`."""
    if _HAS_FBGEMM:
        vars(matrix)["packed_float16"] = torch.ops.quantized.linear_prepack_fp16(matrix, None)
    if _HAS_ONEDNN:
        vars(matrix)["packed"] = torch.ops.mkldnn._reorder_linear_weight(matrix, _TYPICAL_TOKEN_COUNT)


def _multiply_matrix(inputs: Tensor, matrix: Tensor, bias: Tensor | None = None) -> Tensor:
    """PyTorch's default for float32 is MKL, which has half of oneDNN's speed on AMD's processors."""
    if not _HAS_ONEDNN:
        return torch.nn.functional.linear(inputs, matrix, bias)
    matrix = getattr(matrix, "packed", matrix)
    product: Tensor = torch.ops.mkldnn._linear_pointwise.default(inputs, matrix, bias, "none", [], "")
    return product


def _add_product(outputs: Tensor, hidden: Tensor, factor: Tensor) -> None:
    outputs.view(hidden.shape[0], -1, outputs.shape[-1]).baddbmm_(hidden, factor)


def compute_linear(
    inputs: Tensor,
    matrix: Tensor,
    bias: Tensor | None,
    left: Tensor | None = None,
    right: Any = None,
    allows_float16: bool = False,
) -> Tensor:
    """Return `inputs @ (matrix + left @ right).T + bias`. `matrix` and `right` get no gradient.

    The factors' first axis has one entry or, without gradients, one for each along that of `inputs`.
    `allows_float16` rounds only `matrix`. A single note then reads half the bytes, and needs no kernel that
    oneDNN generates for its token count.
    """
    if torch.is_grad_enabled():
        return _FactoredLinear.apply(inputs, matrix, bias, left, right)  # type: ignore[no-untyped-call,no-any-return]
    if allows_float16 and (packed := getattr(matrix, "packed_float16", None)) is not None:
        outputs: Tensor = torch.ops.quantized.linear_dynamic_fp16.default(inputs, packed)
        outputs = outputs if bias is None else outputs.add_(bias)
    else:
        outputs = _multiply_matrix(inputs, matrix, bias)
    if left is not None:
        _add_product(outputs, inputs.reshape(left.shape[0], -1, inputs.shape[-1]).bmm(right.mT), left.mT)
    return outputs


class _FactoredLinear(torch.autograd.Function):
    """Autograd would allocate and add a further array of the output's size in each direction."""

    @staticmethod
    def forward(
        context: Any, inputs: Tensor, matrix: Tensor, bias: Tensor | None, left: Tensor | None, right: Any
    ) -> Tensor:
        outputs, hidden = _multiply_matrix(inputs, matrix, bias), None
        if left is not None:
            hidden = _multiply_matrix(inputs.flatten(0, -2), right[0])
            _add_product(outputs, hidden[None], left.mT)
        context.save_for_backward(matrix, left, right, hidden)
        return outputs

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        matrix, left, right, hidden = context.saved_tensors
        needs_inputs, _, needs_bias, needs_left, _ = context.needs_input_grad
        rows, input_gradient = output_gradients[0].flatten(0, -2), None
        if needs_inputs:
            input_gradient = _multiply_matrix(rows, matrix.T).view(*output_gradients[0].shape[:-1], -1)
            if left is not None:
                _add_product(input_gradient, _multiply_matrix(rows, left[0].T)[None], right)
        return (
            input_gradient,
            None,
            rows.sum(0) if needs_bias else None,
            # The transposed product is four times as fast.
            _multiply_matrix(hidden.T, rows.T).T[None] if needs_left else None,
            None,
        )
