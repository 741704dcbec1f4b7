"""Separates an instance of a module from the layers, tensors and storage that its factory reuses."""

import copy
import weakref
from typing import Any, TypeVar

import torch

_Member = TypeVar("_Member")
# By `id`, because tensors compare by element.
_used_members: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def isolate_module(module: torch.nn.Module) -> torch.nn.Module:
    """Return `module` or its copy, such that a write or a change of mode reaches no other instance."""
    module = _copy_used_members(module, {})
    tensors = [*module.parameters(), *module.buffers()]
    _used_members.update({id(member): member for member in (*module.modules(), *tensors)})
    _copy_storages(tensors)
    return module


def _copy_used_members(member: _Member, memo: dict[int, Any]) -> _Member:
    if id(member) in _used_members:
        return copy.deepcopy(member, memo)
    if isinstance(member, torch.nn.Module):
        # The public iterators omit a layer's second name.
        for name, child in [*member._modules.items(), *member._parameters.items(), *member._buffers.items()]:
            if child is not None and (replacement := _copy_used_members(child, memo)) is not child:
                setattr(member, name, replacement)
    return member


def _copy_storages(tensors: list[torch.Tensor]) -> None:
    """Copy one storage at a time, so that the module is never in memory twice. Aliases stay aliases."""
    aliases: dict[int, list[torch.Tensor]] = {}
    for tensor in tensors:
        if tensor.layout == torch.strided and tensor.numel():
            aliases.setdefault(tensor.untyped_storage().data_ptr(), []).append(tensor)
    for group in aliases.values():
        storage = max((tensor.untyped_storage() for tensor in group), key=len).clone()  # type: ignore[no-untyped-call]
        for tensor in group:
            tensor.data = tensor.data.set_(storage, tensor.storage_offset(), tensor.shape, tensor.stride())
