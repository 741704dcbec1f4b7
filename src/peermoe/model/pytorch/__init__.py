"""Adapts a `torch.nn.Module` mixture of experts to the trainer protocol. See docs/pytorch.md."""

from peermoe.model.pytorch.declaration import Declaration
from peermoe.model.pytorch.model import TorchModel
from peermoe.model.pytorch.optimisation import TrainedTensors

__all__ = ["Declaration", "TorchModel", "TrainedTensors"]
