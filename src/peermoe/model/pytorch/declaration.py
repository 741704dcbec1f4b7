"""What the adapter must know about a module."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch

from peermoe.errors import InputError
from peermoe.model.mean_aggregator import DEFAULT_SAMPLE_SIZE
from peermoe.model.pytorch.optimisation import Optimizers, TrainedTensors

# Whatever `encode_texts` returns. The adapter only passes it on.
Inputs = Any


@dataclass(frozen=True, kw_only=True)
class Declaration:
    name: str
    labels: Sequence[str]
    create_module: Callable[[], torch.nn.Module]
    encode_texts: Callable[[Sequence[str]], Inputs]

    # Patterns of state_dict names, in which `*` matches any text. Every tensor must match one, so that
    # none leaves a clinic by default. The first match counts: personal, experts, stacked_experts, shared.
    personal: Sequence[str] = ()
    # `{expert}` matches the expert's index; a model with one expert omits it. Without `experts` and
    # `stacked_experts`, the `shared` tensors that are not frozen form one expert.
    experts: Sequence[str] = ()
    # Tensors whose first dimension is the expert's index.
    stacked_experts: Sequence[str] = ()
    shared: Sequence[str] = ()
    # Shared or expert tensors that never change, such as a table of positions in a floating-point buffer.
    # Parameters without `requires_grad`, and buffers of integers or with infinities, need not be listed.
    frozen: Sequence[str] = ()
    # Under `lowrank`: a pattern of expert tensors -> their rank along the longer side. The first match
    # counts, and other tensors are dense. With None, the ranks follow from the experts' size and number.
    ranks: Mapping[str, int] | None = None
    # Merges between two changes of the basis; 0 means never. None is the network's default.
    fold_interval: int | None = None

    # Returns the indices of the experts that each text reads, with one row per text; negative values are
    # padding. It must not depend on expert weights. With None, every text reads every expert.
    route_inputs: Callable[[Any, Inputs], torch.Tensor] | None = None
    compute_logits: Callable[[Any, Inputs], torch.Tensor] = lambda module, inputs: module(inputs)
    # Takes the module, inputs and label indices. With None, the loss is the logits' cross-entropy.
    compute_loss: Callable[[Any, Inputs, torch.Tensor], torch.Tensor] | None = None
    create_optimizer: Callable[[TrainedTensors], Optimizers] = torch.optim.Adam

    # A safetensors state_dict. Only a clinic that has this file offers the initial weights.
    checkpoint: Path | str | None = None
    seed: int = 0
    batch_size: int = 32
    epoch_count: int = 1
    max_note_count: int = 2000
    experts_per_round: int = 8
    shared_sample_size: int = DEFAULT_SAMPLE_SIZE
    thread_count: int = 1
    # Of the experts that stay in each instance of the module. Further ones are unloaded after their batch.
    resident_expert_mb: float = 128

    def __post_init__(self) -> None:
        for field in ("personal", "experts", "stacked_experts", "shared", "frozen"):
            if isinstance(patterns := getattr(self, field), str):
                raise InputError(f"{field} is the string {patterns!r}; expected a list of patterns")
        if self.route_inputs and not (self.experts or self.stacked_experts):
            raise InputError("route_inputs is set, but no tensor is declared in experts or stacked_experts")
        is_numbered = self.stacked_experts or any("{" in pattern for pattern in self.experts)
        for pattern in self.experts if is_numbered else ():
            if pattern.count("{expert}") != 1:
                raise InputError(f"the experts pattern {pattern!r} must contain {{expert}} exactly once")
        for field in ("batch_size", "epoch_count", "max_note_count", "experts_per_round", "thread_count"):
            if (value := getattr(self, field)) < 1:
                raise InputError(f"{field} is {value}; expected 1 or more")
        for pattern, rank in (self.ranks or {}).items():
            if rank < 1:
                raise InputError(f"ranks[{pattern!r}] is {rank}; expected 1 or more")
        if (self.fold_interval or 0) < 0:
            raise InputError(f"fold_interval is {self.fold_interval}; expected 0 or more")
