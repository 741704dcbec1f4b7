"""Layers of PEFT and bitsandbytes whose tensors are not laid out as `state_dict` suggests."""

from typing import Final

import torch

# What selects one expert's part of a stacked tensor.
PartIndex = int | tuple[slice, ...]

_REPACKING_SWITCH: Final = "support_avx512bf16_for_cpu"


def list_expert_parts(module: torch.nn.Module, name: str, tensor: torch.Tensor) -> list[PartIndex]:
    """Return each expert's part of the stacked tensor `name`, which is usually its row.

    For `target_parameters`, PEFT concatenates the experts' rows of A, and interleaves their columns of B.
    """
    layer_name, separator, factor_name = name.rpartition(".lora_")
    if separator and tensor.ndim == 2 and factor_name.startswith(("A.", "B.")):
        expert_count = getattr(module.get_submodule(layer_name), "num_experts", 0)
        if expert_count and factor_name.startswith("B."):
            return [(slice(None), slice(expert, None, expert_count)) for expert in range(expert_count)]
        if expert_count:
            rank = len(tensor) // expert_count
            return [(slice(expert * rank, (expert + 1) * rank),) for expert in range(expert_count)]
    return list(range(len(tensor)))


def disable_repacking(module: torch.nn.Module) -> None:
    """On some processors, a 4-bit layer's first prediction reorders its weight and rounds its scales.

    A version that is loaded afterwards would be misread, and answers would depend on the processor.
    """
    for layer in module.modules():
        if hasattr(layer, _REPACKING_SWITCH):
            setattr(layer, _REPACKING_SWITCH, False)
