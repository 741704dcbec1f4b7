"""The spec, initial weights and trainers of a declared PyTorch module."""

import msgspec
import torch

from peermoe.errors import InputError
from peermoe.model.mean_aggregator import SAMPLE_SIZE_OPTION
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Rank, Tensors, Trainer
from peermoe.model.pytorch.binding import BoundModule, match_pattern
from peermoe.model.pytorch.declaration import Declaration
from peermoe.model.pytorch.initial_weights import InitialWeights
from peermoe.model.pytorch.probe import (
    compute_fingerprint,
    detect_expert_aliases,
    detect_random_evaluation,
    detect_weight_normalisation,
)
from peermoe.model.pytorch.trainer import TorchTrainer
from peermoe.model.ranks import find_long_axis


def _resolve_ranks(declaration: Declaration, module: BoundModule) -> dict[str, Rank]:
    slots, ranks = module.list_slots(0), dict[str, Rank]()
    for pattern, rank in (declaration.ranks or {}).items():
        if not (names := [name for name, slot in slots.items() if match_pattern(pattern, slot.name)]):
            raise InputError(f"the ranks pattern {pattern!r} matches no trained tensor of expert 0")
        for name in names:
            ranks.setdefault(name, Rank(find_long_axis(tuple(slots[name].get_view().shape)), rank))
    return ranks


class TorchModel:
    def __init__(self, declaration: Declaration) -> None:
        self._declaration = declaration
        # The launcher forks after this point, and an OpenMP thread pool deadlocks in a forked child.
        torch.set_num_threads(1)
        module = BoundModule(declaration)
        # The first optimiser imports much of PyTorch. Here that happens once, before the fork and any round.
        torch.optim.Adam([torch.zeros(1)])
        if not module.get_shapes(0):
            raise InputError("every tensor of the experts is frozen")
        # The encoding error of a buffer, such as a variance, can exceed its value.
        buffer_names = sorted(name for name, slot in module.list_slots(0).items() if not slot.is_trainable)
        self.spec = ModelSpec(
            name=declaration.name,
            labels=tuple(declaration.labels),
            expert_count=module.expert_count,
            expert_shapes=module.get_shapes(0),
            shared_shapes=module.get_shapes(SHARED),
            frozen_shapes=module.get_shapes(FROZEN) or msgspec.UNSET,
            exact_tensors=tuple(buffer_names) or msgspec.UNSET,
            ranks=msgspec.UNSET if declaration.ranks is None else (_resolve_ranks(declaration, module),),
            fold_interval=msgspec.UNSET if declaration.fold_interval is None else declaration.fold_interval,
            fingerprint=compute_fingerprint(declaration, module) or msgspec.UNSET,
            # PyTorch's initialisers are not bit-reproducible across releases and processors.
            seeded=False,
            seed=declaration.seed,
            experts_per_round=declaration.experts_per_round,
            options={SAMPLE_SIZE_OPTION: declaration.shared_sample_size},
        )
        self._initial_weights = InitialWeights(declaration, self.spec)
        self._has_random_evaluation = detect_random_evaluation(declaration, module)
        self._normalises_weights = detect_weight_normalisation(declaration, module)

    def check_new_network(self) -> None:
        """Raises InputError if clinics would run another model than the declared one.

        An existing network has trained on what its clinics run, so it must still start.
        """
        self._initial_weights.check_personal_tensors()
        if detect_expert_aliases(self._declaration, self.spec.fingerprint or None):
            raise InputError(
                "an expert's tensor shares its storage with another tensor, which ends when experts are "
                "loaded; use one Parameter, and transpose or slice it in forward"
            )

    def create_initial_weights(self, expert: int) -> Tensors | None:
        return self._initial_weights.read_weights(expert)

    def create_trainer(self, clinic: str) -> Trainer:
        torch.set_num_threads(self._declaration.thread_count)
        return TorchTrainer(self._declaration, clinic, self._has_random_evaluation, self._normalises_weights)
