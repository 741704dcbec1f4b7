"""Intercepts operations on an unloaded expert's tensors: training loads it, and evaluation masks it."""

from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import suppress
from typing import Any
from weakref import WeakValueDictionary

import torch
from torch.overrides import TorchFunctionMode

from peermoe.model.pytorch.binding import BoundModule
from peermoe.model.pytorch.unloaded_elements import DIVISIONS, UnloadedElements


class OnDemandExperts(TorchFunctionMode):
    """In training mode, dropout or a noisy gate can select experts that `route_inputs` did not name."""

    def __init__(self, bound: BoundModule, load_expert: Callable[[int], None]) -> None:
        super().__init__()
        self._load_expert = load_expert
        # id of a tensor -> the experts in it that are not loaded yet. Only a stacked tensor has several.
        self._unloaded: dict[int, set[int]] = {}
        self._stacked_ids: set[int] = set()
        # Keeping the tensors alive keeps their ids unique, should `forward` replace a buffer.
        self._slots = [
            (expert, slot, slot.tensor)
            for expert in range(bound.expert_count)
            for slot in bound.groups[expert].values()
        ]
        for expert, slot, tensor in self._slots:
            self._unloaded.setdefault(id(tensor), set()).add(expert)
            if slot.row is not None:
                self._stacked_ids.add(id(tensor))

    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        for tensor in _iterate_tensors((*args, *kwargs.values())):
            if unloaded := self._unloaded.get(id(tensor)):
                experts = set(unloaded)
                if function is torch.Tensor.__getitem__ and id(tensor) in self._stacked_ids:
                    experts &= _list_indexed_rows(len(tensor), args[1])
                for expert in sorted(experts):
                    self._load_expert(expert)
                unloaded -= experts
        return function(*args, **kwargs)


class UnloadedExpertMask(TorchFunctionMode):
    """An unloaded expert is all zeros. This keeps it so in a layer that divides by its weight's norm.

    A non-finite value that arises from a loaded expert or from the input still reaches the logits.
    """

    def __init__(self, bound: BoundModule, loaded_groups: Container[int]) -> None:
        super().__init__()
        tensors = [
            (expert in loaded_groups, slot.tensor)
            for expert in range(bound.expert_count)
            for slot in bound.groups[expert].values()
        ]
        loaded_ids = {id(tensor) for is_loaded, tensor in tensors if is_loaded}
        # By id: the tensors of unloaded experts, and those computed from them alone.
        self._masked = WeakValueDictionary(
            {id(tensor): tensor for _, tensor in tensors if id(tensor) not in loaded_ids}
        )
        self._elements = UnloadedElements(bound, loaded_groups)

    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        result = function(*args, **kwargs)
        operands = list(_iterate_tensors((*args, *kwargs.values())))
        # Under `vmap`, no value can be inspected.
        with suppress(RuntimeError):
            self._elements.mask_result(function, args, kwargs, operands, result)
        if not (isinstance(result, torch.Tensor) and result.is_floating_point()):
            return result
        are_masked = [id(tensor) in self._masked for tensor in operands]
        # `new_full` and `full_like` read no values from their tensor.
        name = getattr(function, "__name__", "")
        is_factory = name.startswith("new_") or name.endswith("_like")
        is_derived = bool(are_masked) and all(are_masked) and not is_factory
        has_masked_divisor = function in DIVISIONS and are_masked == [False, True]
        if (is_derived or has_masked_divisor) and not result.isfinite().all():
            result = result.nan_to_num(0, 0, 0)
        if is_derived:
            self._masked[id(result)] = result
        else:
            # An in-place operation may have added other values.
            self._masked.pop(id(result), None)
        return result


def _iterate_tensors(values: Iterable[Any]) -> Iterator[torch.Tensor]:
    for value in values:
        if isinstance(value, torch.Tensor):
            yield value
        elif isinstance(value, list | tuple):
            yield from _iterate_tensors(value)


def _list_indexed_rows(row_count: int, index: Any) -> set[int]:
    """Return the rows that `tensor[index]` may read."""
    first = index[0] if isinstance(index, tuple) and index else index
    if type(first) is int:
        return {first % row_count}
    if isinstance(first, torch.Tensor) and first.dtype in (torch.int32, torch.int64):
        return set((first % row_count).flatten().tolist())
    return set(range(row_count))
