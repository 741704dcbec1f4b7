"""A bfloat16 PyTorch mixture of experts with a learned top-2 gate. See docs/pytorch.md.

peermoe data generate --scenario skew --clinics 24 --seed 1 --output data
peermoe cluster up --model examples/torch_moe.py:create_model --data data --state state --rounds 20
"""

import functools
import itertools
import os
import re
import zlib
from collections.abc import Sequence

import torch
from torch import Tensor, nn

from peermoe.model.pytorch import Declaration, TorchModel

BUCKET_COUNT = 4096
WIDTH = 16
EXPERT_COUNT = 16


def encode_texts(texts: Sequence[str]) -> Tensor:
    """Hash words and word pairs to buckets. Bucket 0 is padding."""
    rows = []
    for text in texts:
        words = re.findall(r"\w+", text.lower())[:256]
        terms = [*words, *map(" ".join, itertools.pairwise(words))] or [""]
        rows.append(torch.tensor([1 + zlib.crc32(term.encode()) % (BUCKET_COUNT - 1) for term in terms]))
    return nn.utils.rnn.pad_sequence(rows, batch_first=True)


def create_embedding() -> nn.EmbeddingBag:
    embedding = nn.EmbeddingBag(BUCKET_COUNT, WIDTH, mode="sum", padding_idx=0)
    nn.init.normal_(embedding.weight, std=0.02)
    return embedding


class Expert(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = create_embedding()
        self.layers = nn.Sequential(nn.Linear(WIDTH, 4 * WIDTH), nn.ReLU(), nn.Linear(4 * WIDTH, WIDTH))

    def forward(self, terms: Tensor, hidden: Tensor) -> Tensor:
        return self.layers(hidden + self.embedding(terms))


class TriageMoe(nn.Module):
    def __init__(self, label_count: int) -> None:
        super().__init__()
        self.embedding = create_embedding()
        self.gate = nn.Linear(WIDTH, EXPERT_COUNT, bias=False)
        self.experts = nn.ModuleList(Expert() for _ in range(EXPERT_COUNT))
        self.head = nn.Linear(WIDTH, label_count)
        self.label_bias = nn.Parameter(torch.zeros(label_count))

    def select_experts(self, terms: Tensor) -> Tensor:
        return self.gate(self.embedding(terms)).topk(2).indices

    def forward(self, terms: Tensor) -> Tensor:
        hidden = self.embedding(terms)
        scores, indices = self.gate(hidden).topk(2)
        weights = scores.softmax(dim=1)
        output = hidden
        for expert in indices.unique().tolist():
            rows, ranks = torch.where(indices == expert)
            contribution = weights[rows, ranks, None] * self.experts[expert](terms[rows], hidden[rows])
            output = output.index_add(0, rows, contribution)
        return self.head(output) + self.label_bias


def compute_loss(module: TriageMoe, terms: Tensor, labels: Tensor) -> Tensor:
    """Cross-entropy plus a balancing term, without which the gate abandons many of the experts."""
    mean_weights = module.gate(module.embedding(terms)).float().softmax(dim=1).mean(dim=0)
    imbalance = EXPERT_COUNT * mean_weights.square().sum()
    return nn.functional.cross_entropy(module(terms).float(), labels) + 0.1 * imbalance


def create_model(labels: Sequence[str]) -> TorchModel:
    return TorchModel(
        Declaration(
            name="triage-moe",
            labels=labels,
            create_module=lambda: TriageMoe(len(labels)).to(torch.bfloat16),
            encode_texts=encode_texts,
            route_inputs=TriageMoe.select_experts,
            shared=["embedding.*", "gate.*", "head.*"],
            experts=["experts.{expert}.*"],
            personal=["label_bias"],
            compute_loss=compute_loss,
            create_optimizer=functools.partial(torch.optim.Adam, lr=0.01),
            checkpoint=os.environ.get("TRIAGE_MOE_CHECKPOINT"),
        )
    )
