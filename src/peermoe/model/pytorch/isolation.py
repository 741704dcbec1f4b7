"""Separates an instance of a module from the layers, tensors and storage that its factory reuses."""

import contextlib
import copy
import re
import weakref
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import torch

from peermoe.errors import InputError
from peermoe.model.fingerprint import PROBE_TEXTS
from peermoe.model.pytorch.adapted_layers import disable_repacking
from peermoe.model.pytorch.declaration import Declaration
from peermoe.model.pytorch.reused_buffers import BufferRedirection

# Each original buffer, with the copy that an instance has.
BufferCopies = list[tuple[torch.Tensor, torch.Tensor]]
_Member = TypeVar("_Member")
_CONVERSION_NAMES = ("item", "tolist", "numpy", "__array__", "__float__", "__int__", "__bool__", "__index__")
# These read only the type, the device or the shape of their arguments after the first.
_TEMPLATE_METHOD_NAMES = ("to", "type_as", "expand_as", "reshape_as", "view_as")
# By `id`, because tensors compare by element.
_used_members: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def create_isolated_module(declaration: Declaration) -> tuple[torch.nn.Module, BufferCopies]:
    """A write to the module, or a change of its mode, reaches no other instance. Raises InputError.

    The list is empty unless the module must run under a `BufferRedirection`.
    """
    module = declaration.create_module()
    disable_repacking(module)
    buffers = {name: buffer.detach() for name, buffer in module.named_buffers() if _has_storage(buffer)}
    persistent_names = module.state_dict(keep_vars=True).keys()
    # Keeping the storages keeps their addresses from being allocated again.
    originals = {
        name: tensor.untyped_storage()
        for name, tensor in [*module.named_parameters(), *module.named_buffers()]
        if name in persistent_names and _has_storage(tensor)
    }
    module = _copy_used_members(module, {})
    tensors = list(filter(_has_storage, [*module.parameters(), *module.buffers()]))
    _copy_foreign_storages(tensors)
    storages = [tensor.untyped_storage() for tensor in tensors]
    _used_members.update({id(member): member for member in (*module.modules(), *tensors, *storages)})
    addresses = {storage.data_ptr() for storage in storages}
    copied_names = {
        item.data_ptr(): name for name, item in originals.items() if item.data_ptr() not in addresses
    }
    if not (copied_names and _find_read_originals(declaration, module, copied_names, [])):
        return module, []
    copies = [(buffer, module.get_buffer(name)) for name, buffer in buffers.items()]
    if names := _find_read_originals(declaration, module, copied_names, copies):
        raise InputError(
            f"create_module reuses tensor {names[0]!r}, and forward reads it through a reference that "
            "the module has not registered; create or clone it inside create_module"
        )
    return module, copies


def _has_storage(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.layout == torch.strided and value.numel() > 0


def _copy_used_members(member: _Member, memo: dict[int, Any]) -> _Member:
    if id(member) in _used_members:
        return copy.deepcopy(member, memo)
    if isinstance(member, torch.nn.Module):
        # The public iterators omit a layer's second name.
        for name, child in [*member._modules.items(), *member._parameters.items(), *member._buffers.items()]:
            if child is not None and (replacement := _copy_used_members(child, memo)) is not child:
                setattr(member, name, replacement)
    return member


def _copy_foreign_storages(tensors: Sequence[torch.Tensor]) -> None:
    """Copy those of an earlier instance, and those that PyTorch has not allocated, such as a mapped file."""
    copies: dict[int, torch.UntypedStorage] = {}
    for tensor, storage in [(tensor, tensor.untyped_storage()) for tensor in tensors]:
        if id(storage) in _used_members or not storage.resizable():
            if id(storage) not in copies:
                copies[id(storage)] = copy.copy(storage)
            tensor.data = tensor.data.set_(
                copies[id(storage)], tensor.storage_offset(), tensor.shape, tensor.stride()
            )


class _ReadRecorder(torch.overrides.TorchFunctionMode):
    def __init__(self, addresses: set[int]) -> None:
        super().__init__()
        self._addresses = addresses

    def __torch_function__(
        self,
        func: Callable[..., object],
        types: object,
        args: Sequence[Any] = (),
        kwargs: dict[str, Any] | None = None,
    ) -> object:
        result = func(*args, **kwargs or {})
        # A query of the shape or type, and a new tensor of that type, depend on no weight.
        is_tensor = any(map(_has_storage, _list_items(result)))
        name = getattr(func, "__name__", "")
        if name in _CONVERSION_NAMES or (is_tensor and not re.fullmatch(r"new_\w+|\w+_like", name)):
            for argument in args[:1] if name in _TEMPLATE_METHOD_NAMES else (*args, *(kwargs or {}).values()):
                for tensor in filter(_has_storage, _list_items(argument)):
                    self._addresses.add(tensor.untyped_storage().data_ptr())
        return result


def _list_items(value: object) -> Sequence[Any]:
    return value if isinstance(value, list | tuple) else [value]


def redirect_buffers(copies: BufferCopies) -> contextlib.AbstractContextManager[object]:
    return BufferRedirection(copies) if copies else contextlib.nullcontext()


def _find_read_originals(
    declaration: Declaration, module: torch.nn.Module, copied_names: dict[int, str], copies: BufferCopies
) -> list[str]:
    """A list, closure or global variable still refers to the original, which no version is loaded into."""
    addresses: set[int] = set()
    module.eval()
    # Training reports a failure of the model's code.
    with torch.no_grad(), contextlib.suppress(Exception), _ReadRecorder(addresses):
        inputs = declaration.encode_texts(list(PROBE_TEXTS))
        with redirect_buffers(copies):
            declaration.compute_logits(module, inputs)
    return sorted(copied_names[address] for address in addresses & copied_names.keys())
