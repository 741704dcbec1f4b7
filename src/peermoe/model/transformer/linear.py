"""A linear layer with a low-rank change of its matrix. See journal/transformer-speed.md."""

from typing import Any

import torch
from torch import Tensor


def _multiply_matrix(inputs: Tensor, matrix: Tensor, bias: Tensor | None = None) -> Tensor:
    """PyTorch's default for float32 is MKL, which has half of oneDNN's speed on AMD's processors."""
    if not torch.backends.mkldnn.is_available():  # type: ignore[no-untyped-call]
        return torch.nn.functional.linear(inputs, matrix, bias)
    product: Tensor = torch.ops.mkldnn._linear_pointwise(inputs, matrix, bias, "none", [], "")
    return product


def _add_product(outputs: Tensor, hidden: Tensor, factor: Tensor) -> None:
    outputs.view(len(hidden), -1, outputs.shape[-1]).baddbmm_(hidden, factor)


class FactoredLinear(torch.autograd.Function):
    """`inputs @ (matrix + left @ right).T + bias`, without a gradient for `right`.

    The factors' first axis has one entry, or one for each entry along the first axis of `inputs`.
    Autograd would allocate and add a further array of the output's size in each direction.
    """

    @staticmethod
    def forward(
        context: Any, inputs: Tensor, matrix: Tensor, bias: Tensor | None, left: Tensor | None, right: Any
    ) -> Tensor:
        outputs, hidden = _multiply_matrix(inputs, matrix, bias), None
        if left is not None:
            hidden = inputs.reshape(len(left), -1, inputs.shape[-1]) @ right.mT
            _add_product(outputs, hidden, left.mT)
        # Only a matrix of full rank is trained itself.
        context.save_for_backward(inputs if matrix.requires_grad else None, matrix, left, right, hidden)
        return outputs

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        (gradient,), (inputs, matrix, left, right, hidden) = output_gradients, context.saved_tensors
        needs_inputs, _, needs_bias, needs_left, _ = context.needs_input_grad
        rows = gradient.reshape(1 if left is None else len(left), -1, gradient.shape[-1])
        input_gradient = None
        if needs_inputs:
            input_gradient = _multiply_matrix(rows, matrix.T).view(*gradient.shape[:-1], -1)
            if left is not None:
                _add_product(input_gradient, rows @ left, right)
        matrix_gradient = None if inputs is None else rows.flatten(0, 1).T @ inputs.flatten(0, -2)
        bias_gradient = rows.sum((0, 1)) if needs_bias else None
        return input_gradient, matrix_gradient, bias_gradient, rows.mT @ hidden if needs_left else None, None
