"""FedMoE-DA (arXiv 2411.02115), from published descriptions, on the product's layers and local solver.

The server averages the shared layer. Gates and experts are private. Each expert is replaced by a
softmax-weighted average of itself and the `peer_count` experts, of any clinic and slot, whose gate columns
have the highest cosine with its own. Those neighbours are recomputed every `refresh_interval` rounds.

Two departures favour it: private gates start from the network's prototypes and adapt by k-means, where
the paper trains them from scratch; and an expert that its clinic never uses is not offered to peers.
"""

import msgspec
import numpy as np
from scipy import sparse

from benchmarks.quality.datasets import Dataset
from benchmarks.quality.federated import FULL_PARTICIPATION, ROUND_COUNT, is_curve_round, predict_labels
from benchmarks.quality.metrics import score_clinics
from peermoe.model.aggregation import aggregate_updates
from peermoe.model.builtin import create_aggregator, create_model, create_spec, gate
from peermoe.model.builtin.features import extract_features, normalise_rows
from peermoe.model.builtin.spec import read_options
from peermoe.model.protocol import SHARED

_GATE_ROUND = 4


def _create_mixing_matrix(
    proxies: np.ndarray, is_used: np.ndarray, peer_count: int, temperature: float
) -> sparse.csr_array:
    offered = np.flatnonzero(is_used)
    columns, weights = [], []
    for start in range(0, len(proxies), 1024):
        rows = np.arange(start, min(start + 1024, len(proxies)))
        cosines = np.where(rows[:, None] == offered, -1, proxies[rows] @ proxies[offered].T)
        nearest = np.argpartition(-cosines, peer_count, axis=1)[:, :peer_count]
        scores = np.column_stack([np.ones(len(rows)), np.take_along_axis(cosines, nearest, axis=1)])
        exponentials = np.exp((scores - 1) / temperature)
        columns.append(np.column_stack([rows, offered[nearest]]))
        weights.append(exponentials / exponentials.sum(axis=1, keepdims=True))
    offsets = np.arange(len(proxies) + 1) * (peer_count + 1)
    values = np.concatenate(weights).astype(np.float32).ravel()
    return sparse.csr_array((values, np.concatenate(columns).ravel(), offsets), (len(proxies),) * 2)


def run_fedmoe_da(
    dataset: Dataset,
    peer_count: int = 5,
    temperature: float = 1.0,
    refresh_interval: int = 5,
    **options: object,
) -> dict:
    # FedMoE-DA has no expert that every note reads, so the general expert is switched off.
    tuned_options = {"general_precision": 1e9, "routed_precision": 100.0}
    spec = create_spec(dataset.labels, options=FULL_PARTICIPATION | tuned_options | options)
    spec = msgspec.structs.replace(spec, experts_per_round=spec.expert_count)
    model, aggregator = create_model(spec), create_aggregator(spec)
    shared = model.create_initial_weights(SHARED)
    clinics, indices = dataset.clinics, {clinic.name: index for index, clinic in enumerate(dataset.clinics)}
    trainers = [model.create_trainer(clinic.name) for clinic in clinics]
    for trainer, clinic in zip(trainers, clinics, strict=True):
        trainer.set_notes(clinic.train_texts, clinic.train_labels.tolist())
    words = [extract_features(clinic.train_texts, read_options(spec)).words for clinic in clinics]
    weights = np.zeros((len(clinics), spec.expert_count, *spec.expert_shapes["linear"]), np.float32)
    gates = np.zeros((len(clinics), *spec.shared_shapes["prototypes"]), np.float32)
    is_used = np.zeros(gates.shape[:2], bool)

    def get_model(index: int) -> tuple[dict, dict]:
        experts = {expert: {"linear": linear} for expert, linear in enumerate(weights[index])}
        return {**shared, "prototypes": gates[index]}, experts

    curve = []
    for round_number in range(1, ROUND_COUNT + 1):
        updates = []
        for index, trainer in enumerate(trainers):
            private, experts = get_model(index)
            selected = sorted(trainer.select_experts(round_number, private))
            deltas = list(trainer.train_experts(round_number, private, selected, experts.__getitem__))
            updates.append(trainer.train_shared(round_number, private, experts.__getitem__))
            for update in deltas:
                weights[index, update.expert] += update.delta["linear"]
        shared = aggregate_updates(aggregator, round_number, shared, [u for u in updates if u is not None])
        if round_number <= _GATE_ROUND:
            gates[:] = shared["prototypes"]
        if round_number >= _GATE_ROUND:
            if (round_number - _GATE_ROUND) % refresh_interval == 0:
                for index, clinic_words in enumerate(words):
                    inputs = gate.compute_gate_inputs(clinic_words, shared)
                    sums = gate.sum_by_route(inputs, (inputs @ gates[index].T).argmax(axis=1))
                    is_used[index] = sums.any(axis=1)
                    gates[index] = normalise_rows(sums + 10 * shared["prototypes"])
                proxies = gates.reshape(is_used.size, -1)
                mixing = _create_mixing_matrix(proxies, is_used.ravel(), peer_count, temperature)
            weights = (mixing @ weights.reshape(is_used.size, -1)).reshape(weights.shape)
        if is_curve_round(round_number, ROUND_COUNT):
            score = score_clinics(
                dataset.scored_clinics,
                lambda c: predict_labels(trainers[indices[c.name]], *get_model(indices[c.name]), c),
            )
            curve.append([round_number, score["accuracy"]])
    return score | {"curve": curve}
