"""A PyTorch model with 64 experts of 20 MB, which Adam and weight decay change at full rank."""

import functools
import zlib
from collections.abc import Sequence

import torch
from torch import Tensor, nn

from peermoe.model.pytorch import Declaration, TorchModel

EXPERT_COUNT, WIDTH = 64, 2236


def encode_texts(texts: Sequence[str]) -> Tensor:
    counts = torch.zeros(len(texts), WIDTH)
    for row, text in zip(counts, texts, strict=True):
        row[[zlib.crc32(word.encode()) % WIDTH for word in text.split()]] = 1
    return counts


class FullRankMoe(nn.Module):
    def __init__(self, label_count: int) -> None:
        super().__init__()
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))
        self.head = nn.Linear(WIDTH, label_count)

    def select_experts(self, counts: Tensor) -> Tensor:
        return (counts.long() * torch.arange(WIDTH)).sum(dim=1, keepdim=True) % EXPERT_COUNT

    def forward(self, counts: Tensor) -> Tensor:
        routes, hidden = self.select_experts(counts)[:, 0], torch.zeros_like(counts)
        # The transform gives every weight a gradient.
        inputs = torch.fft.fft(counts, norm="ortho").real
        for expert in set(routes.tolist()):
            hidden[routes == expert] = self.experts[expert](inputs[routes == expert]).tanh()
        logits: Tensor = self.head(hidden)
        return logits


def _declare_model(labels: Sequence[str], experts_per_round: int) -> TorchModel:
    return TorchModel(
        Declaration(
            name="full-rank",
            labels=labels,
            create_module=lambda: FullRankMoe(len(labels)),
            encode_texts=encode_texts,
            route_inputs=FullRankMoe.select_experts,
            shared=["head.*"],
            experts=["experts.{expert}.*"],
            experts_per_round=experts_per_round,
            # The default with eight experts a round.
            ranks={"experts.*.weight": 145},
            create_optimizer=functools.partial(torch.optim.AdamW, lr=0.001, weight_decay=10),
        )
    )


def create_model(labels: Sequence[str]) -> TorchModel:
    """Every round changes all experts, which is the worst case for a catch-up."""
    return _declare_model(labels, EXPERT_COUNT)


def create_sparse_model(labels: Sequence[str]) -> TorchModel:
    """A clinic trains eight experts a round, as with the shipped models."""
    return _declare_model(labels, 8)
