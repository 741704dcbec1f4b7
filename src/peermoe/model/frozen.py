"""Tensors that training never changes. A network distributes them once, as the only version of `FROZEN`.

An exported model, and a network whose spec has no `frozen_shapes`, keep them inline: in the shared parts or
the expert that they belong to.
"""

from collections.abc import Mapping
from typing import TypeVar

import msgspec

from peermoe.model.protocol import FROZEN, SHARED, Model, ModelSpec, Tensors, Trainer

T = TypeVar("T")


def format_frozen_name(expert: int, name: str) -> str:
    """Return the name in `FROZEN` of the tensor `name` of `expert`, which may be `SHARED`."""
    return f"{expert}/{name}"


def select_frozen(frozen: Mapping[str, T], expert: int) -> dict[str, T]:
    """Return the entries of `frozen` that belong to `expert`, under their inline names."""
    prefix = format_frozen_name(expert, "")
    return {name.removeprefix(prefix): value for name, value in frozen.items() if name.startswith(prefix)}


def inline_frozen_shapes(spec: ModelSpec) -> ModelSpec:
    frozen = spec.frozen_shapes or {}
    return msgspec.structs.replace(
        spec,
        expert_shapes=spec.expert_shapes | select_frozen(frozen, 0),
        shared_shapes=spec.shared_shapes | select_frozen(frozen, SHARED),
        frozen_shapes=msgspec.UNSET,
    )


class InlineModel:
    """`model`, with its frozen tensors inline."""

    def __init__(self, model: Model) -> None:
        self.spec = inline_frozen_shapes(model.spec)
        self._model = model

    def create_initial_weights(self, expert: int) -> Tensors | None:
        tensors, frozen = map(self._model.create_initial_weights, (expert, FROZEN))
        return None if tensors is None or frozen is None else {**tensors, **select_frozen(frozen, expert)}

    def create_trainer(self, clinic: str) -> Trainer:
        return self._model.create_trainer(clinic)
