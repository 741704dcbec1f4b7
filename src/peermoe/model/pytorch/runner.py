"""Routes, evaluates and optimises one instance of the module on given weights."""

from collections.abc import Collection, Iterable, Mapping
from contextlib import nullcontext
from typing import Final

import numpy as np
import torch

from peermoe.errors import InputError
from peermoe.model.protocol import SHARED, ExpertLoader, Tensors, Vector
from peermoe.model.pytorch.binding import PERSONAL, BoundModule, Slot, convert_tensor
from peermoe.model.pytorch.declaration import Declaration, Inputs
from peermoe.model.pytorch.isolation import redirect_buffers
from peermoe.model.pytorch.on_demand import OnDemandExperts, UnloadedExpertMask
from peermoe.model.pytorch.optimisation import TrainedTensors, step_optimizers

Routes = list[list[int]]

# A merge may double the mean delta. Halving keeps a running statistic between its old and new values.
_BUFFER_DELTA_SCALE: Final = np.float32(0.5)


class ModuleRunner(BoundModule):
    def __init__(self, declaration: Declaration, normalises_weights: bool = False) -> None:
        super().__init__(declaration)
        self._normalises_weights = normalises_weights
        self._declaration = declaration
        self.module.requires_grad_(False)
        self.clear_experts()
        expert_bytes = sum(slot.get_view().nbytes for slot in self.groups[0].values())
        self.max_resident_count = max(1, int(declaration.resident_expert_mb * 1e6 // expert_bytes))
        # The experts that may take memory, the least recently used first.
        self._resident_experts: dict[int, None] = {}

    def load_weights(self, group: int, weights: Tensors) -> None:
        if group >= 0:
            self._resident_experts[group] = self._resident_experts.pop(group, None)
        super().load_weights(group, weights)

    def load_common_weights(self, shared: Tensors, personal: Tensors) -> None:
        self.load_weights(SHARED, shared)
        self.load_weights(PERSONAL, personal)

    def load_experts(
        self, routes: Iterable[Iterable[int]], load_expert: ExpertLoader, trained: Collection[int] = ()
    ) -> None:
        experts = set[int]().union(*routes)
        others = [e for e in self._resident_experts if e not in experts and e not in trained]
        excess_count = len(others) + len(experts.difference(trained)) - self.max_resident_count
        for expert in others[: max(excess_count, 0)]:
            del self._resident_experts[expert]
            self.unload_expert(expert)
        for expert in sorted(experts):
            self.load_weights(expert, load_expert(expert))

    def route_inputs(self, inputs: Inputs, text_count: int) -> Routes:
        if self._declaration.route_inputs is None:
            return [list(range(self.expert_count))] * text_count
        self.set_mode(is_training=False)
        with torch.no_grad(), redirect_buffers(self.buffer_copies):
            indices = self._declaration.route_inputs(self.module, inputs)
        if (
            indices.shape[:1] != (text_count,)
            or indices.is_floating_point()
            or indices.max() >= self.expert_count
        ):
            raise InputError(
                f"route_inputs returned {indices.dtype} of shape {tuple(indices.shape)}; expected "
                f"{text_count} rows of expert indices below {self.expert_count}"
            )
        return [
            sorted({expert for expert in row if expert >= 0})
            for row in indices.reshape(text_count, -1).tolist()
        ]

    def compute_log_probabilities(self, inputs: Inputs, text_count: int) -> Vector:
        self.set_mode(is_training=False)
        mask = UnloadedExpertMask(self, self._loaded_weights) if self._normalises_weights else nullcontext()
        with torch.no_grad(), redirect_buffers(self.buffer_copies), mask:
            logits = self._declaration.compute_logits(self.module, inputs)
        if logits.shape != (expected_shape := (text_count, len(self._declaration.labels))):
            raise InputError(f"the logits have shape {tuple(logits.shape)}, expected {expected_shape}")
        return convert_tensor(logits.float().log_softmax(dim=1))

    def train_groups(
        self,
        bases: Mapping[int, Tensors],
        batches: Iterable[tuple[Inputs, torch.Tensor]],
        load_expert: ExpertLoader,
        round_number: int,
    ) -> dict[int, dict[str, Vector]]:
        """Train the groups in `bases` and return their new weights. Call `load_common_weights` first."""
        self.unfold_weights()
        # The optimiser steps float32 copies, because a small step is lost in rounding to bfloat16.
        masters: dict[tuple[int, str], tuple[Slot, torch.Tensor]] = {}
        for group, base in bases.items():
            self.load_weights(group, base)
            for name, slot in self.groups[group].items():
                if slot.is_trainable:
                    view = slot.get_view()
                    master = (
                        view if view.dtype == torch.float32 else torch.tensor(base[name], device=view.device)
                    )
                    masters[group, name] = slot, master
                    slot.tensor.requires_grad_(True)
        try:
            self._run_steps(list(masters.values()), batches, bases, load_expert, round_number)
            results = {group: self.read_weights(group) for group in bases}
        finally:
            self.module.requires_grad_(False).zero_grad()
            self.invalidate_weights()
        for (group, name), (_, master) in masters.items():
            results[group][name] = convert_tensor(master)
        return results

    def compute_delta(self, group: int, base: Tensors, result: Tensors) -> Tensors:
        delta = {}
        for name, slot in self.groups[group].items():
            if slot.is_trainable:
                delta[name] = np.asarray(result[name] - base[name])
            elif not slot.is_frozen:
                # Comparing with the rounded base gives a constant bfloat16 buffer a delta of exactly zero.
                rounded_base = convert_tensor(torch.tensor(base[name]).to(slot.tensor.dtype))
                is_changed = result[name] != rounded_base
                change = np.subtract(result[name], rounded_base, np.zeros_like(base[name]), where=is_changed)
                delta[name] = np.asarray(_BUFFER_DELTA_SCALE * change)
            elif name in base:
                delta[name] = np.zeros_like(base[name])
        return delta

    def _run_steps(
        self,
        masters: list[tuple[Slot, torch.Tensor]],
        batches: Iterable[tuple[Inputs, torch.Tensor]],
        bases: Mapping[int, Tensors],
        load_expert: ExpertLoader,
        round_number: int,
    ) -> None:
        load_expert = _pin_experts(bases, load_expert)
        tensors = TrainedTensors([(slot.name, master) for slot, master in masters], round_number)
        optimizers = self._declaration.create_optimizer(tensors) if masters else None
        for inputs, labels in batches:
            routes = self.route_inputs(inputs, len(labels))
            self.set_mode(is_training=True)
            # TorchScript code bypasses `on_demand`.
            self.load_experts(routes, load_expert, bases)
            on_demand = OnDemandExperts(self, lambda expert: self.load_weights(expert, load_expert(expert)))
            with on_demand, redirect_buffers(self.buffer_copies):
                loss = self._compute_loss(inputs, labels)
            if optimizers is None or not loss.requires_grad:
                continue
            self.module.zero_grad()
            torch.autograd.backward(loss)
            step_optimizers(optimizers, {master: slot.get_gradient() for slot, master in masters})
            for slot, master in masters:
                slot.get_view().copy_(master)

    def _compute_loss(self, inputs: Inputs, labels: torch.Tensor) -> torch.Tensor:
        if self._declaration.compute_loss:
            return self._declaration.compute_loss(self.module, inputs, labels)
        logits = self._declaration.compute_logits(self.module, inputs)
        return torch.nn.functional.cross_entropy(logits.float(), labels.to(logits.device))


def _pin_experts(bases: Mapping[int, Tensors], load_expert: ExpertLoader) -> ExpertLoader:
    """Return a loader that keeps to one version of each expert, so that no reload undoes a step."""
    experts = dict(bases)

    def load_pinned_expert(expert: int) -> Tensors:
        if expert not in experts:
            experts[expert] = load_expert(expert)
        return experts[expert]

    return load_pinned_expert
