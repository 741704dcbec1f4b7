"""Accuracy and bytes of an encoding on PyTorch models that do not favour low rank. See docs/pytorch.md.

python -m benchmarks.encoding_quality {adam,sgd} {float32,int4,lowrank} SEED [BANKING77_DIRECTORY]

With `lowrank/8` as the encoding, the model declares an eighth of each matrix as its rank.
"""

import functools
import json
import sys
from collections.abc import Sequence
from pathlib import Path

import torch
from torch import Tensor, nn

from benchmarks.quality.datasets import generate_dataset, partition_banking77
from benchmarks.quality.metrics import score_clinics
from examples.torch_moe import BUCKET_COUNT, encode_texts
from peermoe.matching import create_matcher
from peermoe.model.pytorch import Declaration, TorchModel
from peermoe.model.registry import create_aggregator
from peermoe.simulation.network import Settings, SimulatedNetwork

WIDTH, EXPERT_COUNT, CLINIC_COUNT, ROUND_COUNT = 128, 2, 12, 20
OPTIMIZERS = {
    "adam": functools.partial(torch.optim.Adam, lr=0.005),
    "sgd": functools.partial(torch.optim.SGD, lr=0.1),
}


def create_experts() -> nn.ModuleList:
    return nn.ModuleList(
        nn.Sequential(
            nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 4 * WIDTH), nn.ReLU(), nn.Linear(4 * WIDTH, WIDTH)
        )
        for _ in range(EXPERT_COUNT)
    )


class TwoLayerMoe(nn.Module):
    """Each expert has an embedding table and an MLP in both layers. Only the head is shared."""

    def __init__(self, label_count: int) -> None:
        super().__init__()
        self.tables = nn.ModuleList(
            nn.EmbeddingBag(BUCKET_COUNT, WIDTH, mode="sum", padding_idx=0) for _ in range(EXPERT_COUNT)
        )
        for table in self.tables.parameters():
            nn.init.normal_(table, std=0.02)
        self.first, self.second = create_experts(), create_experts()
        self.head = nn.Linear(WIDTH, label_count)

    def select_experts(self, terms: Tensor) -> Tensor:
        return terms[:, :1] % EXPERT_COUNT

    def forward(self, terms: Tensor) -> Tensor:
        indices, output = self.select_experts(terms)[:, 0], torch.zeros(len(terms), WIDTH)
        for expert in indices.unique().tolist():
            (rows,) = torch.where(indices == expert)
            hidden = self.tables[expert](terms[rows])
            hidden = hidden + self.first[expert](hidden)
            output = output.index_add(0, rows, hidden + self.second[expert](hidden))
        return self.head(output)


def create_model(labels: Sequence[str], optimizer: str, seed: int, ratio: int) -> TorchModel:
    return TorchModel(
        Declaration(
            name="two-layer-moe",
            labels=labels,
            create_module=lambda: TwoLayerMoe(len(labels)),
            encode_texts=encode_texts,
            route_inputs=TwoLayerMoe.select_experts,
            shared=["head.*"],
            experts=["tables.{expert}.*", "first.{expert}.*", "second.{expert}.*"],
            create_optimizer=OPTIMIZERS[optimizer],
            ranks={"tables.*": BUCKET_COUNT // ratio, "*.weight": 4 * WIDTH // ratio},
            seed=seed,
        )
    )


def measure_encoding(optimizer: str, encoding: str, seed: int, banking77: Path | None) -> dict:
    dataset = (
        partition_banking77(banking77, CLINIC_COUNT, seed)
        if banking77
        else generate_dataset("first", "skew", CLINIC_COUNT, seed)
    )
    encoding, _, ratio = encoding.partition("/")
    model = create_model(dataset.labels, optimizer, seed, int(ratio or 1))
    matcher = create_matcher("usage", model.spec)
    network = SimulatedNetwork(model, create_aggregator(model.spec), matcher, Settings(encoding, seed))
    for clinic in dataset.clinics:
        network.add_clinic(clinic.name, clinic.train_texts, clinic.train_labels.tolist())
    accuracies = []
    for _ in range(ROUND_COUNT):
        network.run_round()
        score = score_clinics(
            dataset.scored_clinics, lambda c: network.predict_texts(c.name, c.test_texts).argmax(axis=1)
        )
        accuracies.append(round(score["accuracy"], 2))
    return {
        "last_five_rounds": round(sum(accuracies[-5:]) / 5, 2),
        "peer_mb": round(network.peer_bytes / 1e6),
        "every_fifth_round": accuracies[4::5],
    }


if __name__ == "__main__":
    optimizer, encoding, seed, *directory = sys.argv[1:]
    result = measure_encoding(optimizer, encoding, int(seed), Path(directory[0]) if directory else None)
    print(optimizer, encoding, seed, "banking77" if directory else "triage", json.dumps(result))
