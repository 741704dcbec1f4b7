"""Version 0 of a declared module, without keeping the module in memory."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import safetensors
import safetensors.torch

from peermoe.errors import InputError
from peermoe.model.layout import ModelLayout
from peermoe.model.lazy import LockedProperty
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Tensors
from peermoe.model.pytorch.binding import PERSONAL, BoundModule, match_pattern
from peermoe.model.pytorch.declaration import Declaration


class InitialWeights:
    def __init__(self, declaration: Declaration, spec: ModelSpec) -> None:
        self._declaration = declaration
        self._layout = ModelLayout(spec)

    def read_weights(self, expert: int) -> Tensors | None:
        checkpoint = self._declaration.checkpoint
        if checkpoint is not None and not Path(checkpoint).exists():
            return None
        tensors = self._shared if expert == SHARED else self._mapped_groups[expert]
        return {name: np.array(tensor) for name, tensor in tensors.items()}

    def check_personal_tensors(self) -> None:
        """They are never sent, so a clinic without the checkpoint could not start from its values."""
        if self._declaration.checkpoint is None or not Path(self._declaration.checkpoint).exists():
            return
        bound = BoundModule(self._declaration)
        created = bound.read_weights(PERSONAL)
        self._load_checkpoint(bound)
        loaded = bound.read_weights(PERSONAL)
        bound.clear_experts()
        if names := [name for name in created if not np.array_equal(created[name], loaded[name])]:
            raise InputError(
                f"the checkpoint has other values of the personal tensors {names} than create_module, from "
                "which each clinic starts them; load them in create_module, declare them as shared, or "
                "remove them from the checkpoint"
            )

    @LockedProperty
    def _shared(self) -> Tensors:
        """Every start reads these, and most read nothing else."""
        with self._open_module() as bound:
            return bound.read_weights(SHARED)

    @LockedProperty
    def _mapped_groups(self) -> dict[int, Tensors]:
        """Experts are requested one by one, and building the module for each would take quadratic time."""
        with self._open_module() as bound, tempfile.TemporaryFile() as file:
            layouts = {
                group: self._layout.get_layout(group) for group in (FROZEN, *range(bound.expert_count))
            }
            for group, layout in layouts.items():
                file.write(layout.flatten_tensors(bound.read_weights(group)).data)
            file.flush()
            vector = np.memmap(file, np.float32, "r")
        ends = np.cumsum([layout.element_count for layout in layouts.values()])
        return {
            group: layout.split_vector(part)
            for (group, layout), part in zip(layouts.items(), np.split(vector, ends[:-1]), strict=True)
        }

    @contextlib.contextmanager
    def _open_module(self) -> Iterator[BoundModule]:
        bound = BoundModule(self._declaration)
        self._load_checkpoint(bound)
        yield bound
        # Reference cycles would keep the module until a later collection.
        bound.clear_experts()

    def _load_checkpoint(self, bound: BoundModule) -> None:
        if (checkpoint := self._declaration.checkpoint) is None:
            return
        try:
            missing, unexpected = safetensors.torch.load_model(bound.module, checkpoint, strict=False)
        except (OSError, RuntimeError, safetensors.SafetensorError) as error:
            raise InputError(f"cannot load safetensors checkpoint {checkpoint}: {error}") from None
        patterns = self._declaration.personal
        missing = [name for name in missing if not any(match_pattern(item, name) for item in patterns)]
        if missing or unexpected:
            raise InputError(
                f"cannot load safetensors checkpoint {checkpoint}: it lacks the tensors {sorted(missing)}, "
                f"and has the unknown tensors {sorted(unexpected)}"
            )
