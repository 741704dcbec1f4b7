"""Binds a module's tensors to the shared, expert and personal groups, and copies them as float32."""

import ctypes
import dataclasses
import mmap
import operator
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Final

import torch

from peermoe.errors import InputError
from peermoe.model.frozen import format_frozen_name
from peermoe.model.protocol import FROZEN, SHARED, Shapes, Tensors, Vector
from peermoe.model.pytorch.adapted_layers import PartIndex, list_expert_parts
from peermoe.model.pytorch.declaration import Declaration
from peermoe.model.pytorch.isolation import create_isolated_module
from peermoe.model.pytorch.randomness import SeededGenerator

# Groups are numbered like experts.
PERSONAL: Final = FROZEN - 1
# float32 holds every integer up to this magnitude exactly.
_MAX_EXACT_INTEGER: Final = 1 << 24
_FIELDS: Final = ("personal", "experts", "stacked_experts", "shared")


@dataclasses.dataclass(frozen=True)
class Slot:
    """A tensor of the module, or one expert's part of a stacked tensor."""

    module: torch.nn.Module
    name: str
    is_trainable: bool
    is_frozen: bool
    part: PartIndex | None = None
    # An entry of `state_dict` that is no parameter or buffer, such as the scales of a quantised weight.
    unregistered_tensor: torch.Tensor | None = None
    # Whether `state_dict` computes that entry anew in each call, so that it cannot be written.
    is_derived: bool = False

    @property
    def row(self) -> int | None:
        return self.part if isinstance(self.part, int) else None

    @property
    def tensor(self) -> torch.Tensor:
        """Looked up on every use, because `forward` may assign a new tensor to a buffer."""
        if self.unregistered_tensor is not None:
            return self.unregistered_tensor
        tensor: torch.Tensor = operator.attrgetter(self.name)(self.module)
        return tensor

    def get_view(self) -> torch.Tensor:
        # Unlike `detach`, `data` lets one row be loaded while autograd holds another for the backward pass.
        return self.tensor.data if self.part is None else self.tensor.data[self.part]

    def get_gradient(self) -> torch.Tensor | None:
        if (gradient := self.tensor.grad) is None:
            return None
        return (gradient if self.part is None else gradient.to_dense()[self.part]).float()


def convert_tensor(tensor: torch.Tensor) -> Vector:
    return tensor.detach().to("cpu", torch.float32, copy=True).numpy()


def match_pattern(pattern: str, name: str) -> re.Match[str] | None:
    return re.fullmatch(re.escape(pattern).replace(r"\*", ".*?").replace(r"\{expert\}", r"(\d+)"), name)


def _is_frozen(declaration: Declaration, name: str, tensor: torch.Tensor) -> bool:
    if any(match_pattern(pattern, name) for pattern in declaration.frozen):
        return True
    if isinstance(tensor, torch.nn.Parameter):
        return not tensor.requires_grad
    # A mean of indices, counters or masks (which may hold -inf) has no meaning.
    return not tensor.is_floating_point() or not bool(tensor.isfinite().all())


def _assign_tensor(declaration: Declaration, slot: Slot) -> Iterator[tuple[int, str, Slot]]:
    """Yield the group, the name within the group and the slot of each part of the tensor in `slot`."""
    name, tensor = slot.name, slot.tensor
    matches = (
        (field, match)
        for field in _FIELDS
        for pattern in getattr(declaration, field)
        if (match := match_pattern(pattern, name))
    )
    field, match = next(matches, ("", None))
    if match is None:
        raise InputError(f"tensor {name!r} matches no pattern in {', '.join(_FIELDS)}")
    if tensor.is_complex() or (field == "stacked_experts" and not tensor.ndim):
        raise InputError(
            f"tensor {name!r} ({tensor.dtype}, shape {tuple(tensor.shape)}) cannot be in {field}"
        )
    if field == "stacked_experts":
        for expert, part in enumerate(list_expert_parts(slot.module, name, tensor)):
            yield expert, name, dataclasses.replace(slot, part=part)
    elif field == "experts" and match.lastindex:
        # Without its index, a tensor has the same name in every expert.
        local_name = name[: match.start(1)] + name[match.end(1) :].removeprefix(".")
        yield int(match[1]), local_name, slot
    elif field == "personal":
        yield PERSONAL, name, slot
    elif field == "experts" or not (declaration.experts or declaration.stacked_experts or slot.is_frozen):
        yield 0, name, slot
    else:
        yield SHARED, name, slot


def _group_tensors(declaration: Declaration, module: torch.nn.Module) -> dict[int, dict[str, Slot]]:
    state = module.state_dict(keep_vars=True)
    tensors = {name: tensor for name, tensor in state.items() if isinstance(tensor, torch.Tensor)}
    # A misspelt personal pattern would let a broader one send the tensor to peers.
    for field in (*_FIELDS, "frozen"):
        for pattern in getattr(declaration, field):
            if not any(match_pattern(pattern, name) for name in tensors):
                raise InputError(f"the {field} pattern {pattern!r} matches no tensor of the module")
    groups: dict[int, dict[str, Slot]] = defaultdict(dict, {SHARED: {}, PERSONAL: {}})
    first_uses: dict[int, tuple[str, list[int]]] = {}
    registered_ids = {id(tensor) for tensor in (*module.parameters(), *module.buffers())}
    repeated_state = module.state_dict(keep_vars=True)
    for name, tensor in tensors.items():
        if id(tensor) in registered_ids:
            is_frozen = _is_frozen(declaration, name, tensor)
            slot = Slot(module, name, tensor.requires_grad and not is_frozen, is_frozen)
        else:
            is_derived = repeated_state[name] is not tensor
            slot = Slot(module, name, False, True, unregistered_tensor=tensor, is_derived=is_derived)
        parts = list(_assign_tensor(declaration, slot))
        indices = [group for group, _, _ in parts]
        first_name, first_indices = first_uses.setdefault(id(tensor), (name, indices))
        if indices != first_indices:
            raise InputError(
                f"tensors {first_name!r} and {name!r} are tied, but declared in different groups"
            )
        if name == first_name:
            for group, local_name, slot in parts:
                groups[group][local_name] = slot
    return dict(groups)


def _get_shapes(slots: dict[str, Slot]) -> Shapes:
    return {name: tuple(slot.get_view().shape) for name, slot in slots.items()}


class BoundModule:
    """One instance of the declared module. It is not thread-safe.

    Tensors are read and written in training mode only. A layer may derive state from them in `eval()`, as a
    LoRA layer does that folds its factors into its weight.
    """

    def __init__(self, declaration: Declaration) -> None:
        # The seed gives every clinic the same personal tensors and non-persistent buffers.
        with SeededGenerator(declaration.seed):
            self.module, self.buffer_copies = create_isolated_module(declaration)
        self.module.train()
        self._is_training = True
        self._has_mode_hooks = any(
            type(layer).train is not torch.nn.Module.train for layer in self.module.modules()
        )
        self.groups = _group_tensors(declaration, self.module)
        self.expert_count = max(self.groups) + 1
        self._loaded_weights: dict[int, Tensors] = {}
        # The last shared weights, which include the frozen tensors unless those are inline.
        self._shared: Tensors = {}
        if not self.expert_count:
            raise InputError("every tensor is frozen or personal, so the network has nothing to train")
        shapes = [_get_shapes(self.groups.get(expert, {})) for expert in range(self.expert_count)]
        for expert in range(self.expert_count):
            if not shapes[expert] or shapes[expert] != shapes[0]:
                raise InputError(
                    f"experts must be numbered from 0 and have equal shapes, but expert {expert} has "
                    f"{shapes[expert]} and expert 0 has {shapes[0]}"
                )

    def list_slots(self, group: int) -> dict[str, Slot]:
        """Return the slots that a version of `group` holds."""
        if group == FROZEN:
            return {
                format_frozen_name(expert, name): slot
                for expert in range(SHARED, self.expert_count)
                for name, slot in self.groups[expert].items()
                if self._is_frozen(expert, name)
            }
        return {name: slot for name, slot in self.groups[group].items() if not self._is_frozen(group, name)}

    def get_shapes(self, group: int) -> Shapes:
        return _get_shapes(self.list_slots(group))

    def set_mode(self, *, is_training: bool) -> None:
        if is_training != self._is_training:
            (self.module.train if is_training else self.module.eval)()
            self._is_training = is_training

    def unfold_weights(self) -> None:
        """Enter training mode, without the rounding error that a layer's own unfolding leaves."""
        if not self._is_training:
            self.set_mode(is_training=True)
            if self._has_mode_hooks:
                loaded_weights, self._loaded_weights = self._loaded_weights, {}
                for group, weights in loaded_weights.items():
                    self.load_weights(group, weights)

    def read_weights(self, group: int) -> dict[str, Vector]:
        weights = {}
        for name, slot in self.list_slots(group).items():
            view = slot.get_view()
            if not view.is_floating_point() and (view.double().abs() > _MAX_EXACT_INTEGER).any():
                raise InputError(
                    f"tensor {slot.name!r} has an integer of magnitude over {_MAX_EXACT_INTEGER}, which "
                    "float32 cannot hold; register the buffer with persistent=False"
                )
            weights[name] = convert_tensor(view)
        return weights

    def load_weights(self, group: int, weights: Tensors) -> None:
        """Copy `weights` into the module, unless this same object was the last one loaded."""
        if self._loaded_weights.get(group) is weights:
            return
        # A read can fail midway, and must not leave a partly overwritten group marked as loaded.
        self._loaded_weights.pop(group, None)
        self.unfold_weights()
        if group == SHARED:
            self._shared = weights
        for name, slot in self.groups[group].items():
            array = weights[name] if name in weights else self._shared[format_frozen_name(group, name)]
            view, values = slot.get_view(), torch.tensor(array)
            # An API delta, or rounding without `exact_tensors`, can take a variance below zero. Its
            # magnitude is of the right order, whereas zero would multiply the layer's output by 300.
            if name.endswith("running_var"):
                values.abs_()
            if slot.is_derived and not torch.equal(view.float(), values):
                raise InputError(
                    f"tensor {slot.name!r} differs from the network's and cannot be loaded, because "
                    "state_dict computes it; create_module must load the same layer at every clinic"
                )
            view.copy_(values if view.is_floating_point() else values.round())
        self._loaded_weights[group] = weights

    def invalidate_weights(self) -> None:
        """Call after the module's tensors have been changed in place."""
        self._loaded_weights.clear()

    def clear_experts(self) -> None:
        """Set every expert to zeros that take no memory until the expert is loaded."""
        self.set_mode(is_training=True)
        slots = [slot for expert in range(self.expert_count) for slot in self.groups[expert].values()]
        for tensor in {slot.tensor for slot in slots if slot.unregistered_tensor is None}:
            # calloc would reuse and touch the memory just freed; a new mapping is always untouched.
            pages = mmap.mmap(-1, max(tensor.nbytes, mmap.PAGESIZE), mmap.MAP_PRIVATE)
            zeros = torch.frombuffer(pages, dtype=tensor.dtype)
            tensor.data = zeros[: tensor.numel()].view(tensor.shape).to(tensor.device)
        # glibc keeps freed blocks of up to 32 MiB in its heap, and they would stay resident.
        ctypes.CDLL(None).malloc_trim(0)
        self.invalidate_weights()

    def unload_expert(self, expert: int) -> None:
        """Like `clear_experts`, for one expert. Call that first."""
        self.unfold_weights()
        self._loaded_weights.pop(expert, None)
        for view in (s.get_view() for s in self.groups[expert].values() if s.unregistered_tensor is None):
            view.zero_()
            start = view.data_ptr() + -view.data_ptr() % mmap.PAGESIZE
            length = (view.data_ptr() + view.nbytes - start) // mmap.PAGESIZE * mmap.PAGESIZE
            if view.is_cpu and view.is_contiguous() and length > 0:
                ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(length), mmap.MADV_DONTNEED)

    def _is_frozen(self, group: int, name: str) -> bool:
        """All experts have one layout, so a tensor leaves it only if it is frozen in each of them."""
        groups = range(self.expert_count) if group >= 0 else [group]
        return group != PERSONAL and all(self.groups[other][name].is_frozen for other in groups)
