"""Lets a global variable that names a registered buffer mean the buffer of the running instance."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import torch


def _get_memory_key(tensor: torch.Tensor) -> object:
    return tensor.layout == torch.strided and (tensor.data_ptr(), tensor.shape, tensor.stride(), tensor.dtype)


class BufferRedirection(torch.overrides.TorchFunctionMode):
    """Replaces each original with its copy in the arguments of this thread's operations."""

    def __init__(self, pairs: Iterable[tuple[torch.Tensor, torch.Tensor]]) -> None:
        super().__init__()
        self._copies = {_get_memory_key(original): copy for original, copy in pairs}

    def __torch_function__(
        self,
        func: Callable[..., object],
        types: object,
        args: Sequence[Any] = (),
        kwargs: dict[str, Any] | None = None,
    ) -> object:
        keywords = {name: self._replace_originals(value) for name, value in (kwargs or {}).items()}
        return func(*map(self._replace_originals, args), **keywords)

    def _replace_originals(self, value: Any) -> Any:
        if isinstance(value, torch.Tensor):
            return self._copies.get(_get_memory_key(value), value)
        return type(value)(map(self._replace_originals, value)) if type(value) in (list, tuple) else value
