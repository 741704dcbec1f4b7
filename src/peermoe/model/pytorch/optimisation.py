"""What `create_optimizer` receives, and the step of the optimisers that it returns."""

from collections.abc import Mapping, Sequence

import torch

Optimizers = torch.optim.Optimizer | Sequence[torch.optim.Optimizer]


class TrainedTensors(list[torch.Tensor]):
    """A list, so that an optimiser's class is a valid `create_optimizer`."""

    def __init__(self, named_tensors: Sequence[tuple[str, torch.Tensor]], round_number: int) -> None:
        super().__init__(tensor for _, tensor in named_tensors)
        # The `state_dict` name of each tensor. The parts of a stacked tensor share theirs.
        self.names = [name for name, _ in named_tensors]
        # 0 in a personal fit, which must not depend on when it runs.
        self.round_number = round_number


def step_optimizers(optimizers: Optimizers, gradients: Mapping[torch.Tensor, torch.Tensor | None]) -> None:
    """Each optimiser gets gradients in the layout that it accepts, whatever the module produced."""
    for optimizer in optimizers if isinstance(optimizers, Sequence) else [optimizers]:
        is_sparse = isinstance(optimizer, torch.optim.SparseAdam)
        for group in optimizer.param_groups:
            for tensor in group["params"]:
                if (gradient := gradients.get(tensor)) is not None and gradient.is_sparse != is_sparse:
                    gradient = gradient.to_sparse(min(gradient.ndim, 1)) if is_sparse else gradient.to_dense()
                tensor.grad = gradient
        optimizer.step()
