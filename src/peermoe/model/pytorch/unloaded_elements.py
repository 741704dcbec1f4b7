"""Tracks the elements that are zero only because their expert is not loaded."""

import functools
from collections.abc import Callable, Container, Sequence
from typing import Any, Final

import torch
from torch.utils.weak import WeakIdKeyDictionary

from peermoe.model.pytorch.binding import BoundModule

DIVISIONS: Final = (torch.div, torch.Tensor.div, torch.Tensor.div_, torch.Tensor.__truediv__)
_SELECTION_NAMES: Final = (
    "__getitem__",
    "unbind",
    "select",
    "unsqueeze",
    "squeeze",
    "transpose",
    "permute",
    "t",
)
# The result is zero if one whole operand is.
_PRODUCT_NAMES: Final = ("matmul", "mm", "bmm", "outer", "einsum", "linear")
# These keep a row of zeros in its position, unless they reduce the first dimension.
_ROW_FUNCTION_NAMES: Final = (
    *("norm", "linalg_norm", "linalg_vector_norm", "normalize", "_weight_norm", "sum", "mean", "std", "var"),
    *("amax", "abs", "pow", "__pow__", "square", "sqrt", "rsqrt", "reciprocal", "add", "sub"),
    *("flatten", "view", "reshape", "float", "detach", "clone", "contiguous"),
)


class UnloadedElements:
    """Follows the rows of a stacked tensor, and products with the input, to the divisor that they become."""

    def __init__(self, bound: BoundModule, loaded_groups: Container[int]) -> None:
        # tensor -> Booleans that broadcast to its shape
        self._masks: Any = WeakIdKeyDictionary()
        is_unloaded = torch.tensor([expert not in loaded_groups for expert in range(bound.expert_count)])
        for expert in is_unloaded.nonzero().flatten().tolist():
            for slot in bound.groups[expert].values():
                tensor = slot.tensor
                mask = is_unloaded[expert] if slot.row is None else _align_rows(is_unloaded, tensor)
                self._masks[tensor] = mask.to(tensor.device)

    def mask_result(
        self,
        function: Callable[..., Any],
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        operands: Sequence[torch.Tensor],
        result: Any,
    ) -> None:
        """Zero, in place, the non-finite elements of `result` that come from unloaded ones."""
        masks, name = [self._masks.get(operand) for operand in operands], getattr(function, "__name__", "")
        if all(mask is None for mask in masks):
            return
        is_transpose = getattr(function, "__self__", None) in (torch.Tensor.T, torch.Tensor.mT)
        if (is_transpose or name in _SELECTION_NAMES) and args and masks[0] is not None:
            selected = function(masks[0].expand_as(args[0]), *args[1:], **kwargs)
            for part, mask in (
                zip(result, selected, strict=True) if name == "unbind" else [(result, selected)]
            ):
                self._masks[part] = mask
            return
        if name == "__setitem__":
            self._masks.pop(args[0], None)
        if not (
            isinstance(result, torch.Tensor) and result.is_floating_point() and result.layout == torch.strided
        ):
            return
        # An in-place operation may have added other values.
        self._masks.pop(result, None)
        is_division = function in DIVISIONS
        if (mask := _propagate_masks("mul" if is_division else name, operands, masks, result)) is None:
            return
        # Any other non-finite value may come from the input.
        cause = masks[-1] if is_division else mask if all(item is not None for item in masks) else None
        if cause is not None and (is_invalid := cause & ~result.isfinite()).any():
            result.masked_fill_(is_invalid, 0)
        if not (mask & (result != 0)).any():
            self._masks[result] = mask


def _align_rows(rows: torch.Tensor, tensor: torch.Tensor) -> torch.Tensor:
    return rows.reshape(-1, *[1] * (tensor.ndim - 1))


def _propagate_masks(
    name: str, operands: Sequence[torch.Tensor], masks: Sequence[torch.Tensor | None], result: torch.Tensor
) -> torch.Tensor | None:
    known_masks = [mask for mask in masks if mask is not None]
    if name in ("mul", "mul_"):
        return functools.reduce(torch.logical_or, known_masks)
    if name in _PRODUCT_NAMES:
        return next(filter(None, (mask.all() for mask in known_masks)), None)
    if name not in _ROW_FUNCTION_NAMES or len(known_masks) < len(masks):
        return None
    if all(mask.all() for mask in known_masks):
        return known_masks[0].all()
    if not (
        result.ndim and all(operand.shape[:1] == result.shape[:1] and operand.numel() for operand in operands)
    ):
        return None
    rows = [
        mask.expand_as(operand).reshape(len(result), -1).all(dim=1)
        for mask, operand in zip(known_masks, operands, strict=True)
    ]
    return _align_rows(functools.reduce(torch.logical_and, rows), result)
