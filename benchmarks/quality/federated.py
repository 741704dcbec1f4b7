"""The product in the simulator, and the baselines that are other configurations of the simulator."""

import functools
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from unittest import mock

import msgspec
import numpy as np

from benchmarks.quality.datasets import Clinic, Dataset
from benchmarks.quality.metrics import score_clinics, select_best
from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.blobs.merge_rule import compute_coefficients
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model.builtin import local_update, personal
from peermoe.model.deltas import expand_delta
from peermoe.model.factors import Coordinates
from peermoe.model.prediction import Predictions, compute_predictions
from peermoe.model.protocol import Change, ExpertUpdate, ModelSpec, SharedUpdate, Tensors, Trainer
from peermoe.model.registry import create_aggregator, create_spec, load_model
from peermoe.simulation.network import Settings, SimulatedNetwork

ROUND_COUNT = 40
_EARLY_CURVE_ROUNDS = (2, 4, 8)
_POOLED_SHARD_COUNT = 3
# Every note trains, every used expert is sent, and every clinic sends the shared parts.
FULL_PARTICIPATION = {"min_note_count": 1, "held_out_fraction": 0.0, "sample_size": 65536}
# The best of the settings in journal/quality-tuning.md, together with steps that are not annealed.
_FEDAVG_MOMENTUM = 0.5
_FINE_TUNING_FACTORS = (0, 0.4)


class _ScaledTrainer:
    """Multiplies a trainer's updates by `scale`, and adds Nesterov momentum to those of the experts.

    If all clinics take part with constant weights, their velocities add up to that of a server.
    """

    def __init__(self, trainer: Trainer, scale: float = 1.0, momentum: float = 0.0) -> None:
        self._trainer, self._scale, self._momentum = trainer, np.float32(scale), momentum
        self._velocities: dict[tuple[int, str], np.ndarray] = {}

    def __getattr__(self, name: str):
        return getattr(self._trainer, name)

    def train_experts(self, *arguments) -> Iterator[ExpertUpdate]:
        for update in self._trainer.train_experts(*arguments):
            delta = {
                name: self._transform_change((update.expert, name), c) for name, c in update.delta.items()
            }
            yield replace(update, delta=delta)

    def train_shared(self, *arguments) -> SharedUpdate | None:
        update = self._trainer.train_shared(*arguments)
        return update and replace(
            update, tensors={name: self._scale * t for name, t in update.tensors.items()}
        )

    def _transform_change(self, key: tuple[int, str], change: Change) -> Change:
        if isinstance(change, Coordinates):
            return Coordinates(self._transform_change(key, change.values))
        self._velocities[key] = change + self._momentum * self._velocities.get(key, np.float32(0))
        return self._scale * (change + self._momentum * self._velocities[key])


def is_curve_round(round_number: int, round_count: int) -> bool:
    return (
        round_number in (*_EARLY_CURVE_ROUNDS, round_count) or round_number % max(10, round_count // 8) == 0
    )


def create_network(
    spec: ModelSpec,
    clinics: Sequence[Clinic],
    strategy: str,
    settings: Settings,
    network_type: type[SimulatedNetwork] = SimulatedNetwork,
) -> SimulatedNetwork:
    matcher = create_matcher(strategy, spec)
    network = network_type(load_model(spec), create_aggregator(spec), matcher, settings)
    for clinic in clinics:
        network.add_clinic(clinic.name, clinic.train_texts, clinic.train_labels.tolist())
    return network


def predict_labels(
    trainer: Trainer, shared: Tensors, experts: Mapping[int, Tensors], clinic: Clinic
) -> Predictions:
    texts = clinic.test_texts
    return compute_predictions(trainer, texts, trainer.route_texts(texts, shared), shared, experts, {})


def score_network(network: SimulatedNetwork, clinics: Sequence[Clinic]) -> dict:
    return score_clinics(clinics, lambda clinic: network.answer_texts(clinic.name, clinic.test_texts))


def create_shared_predictor(network: SimulatedNetwork) -> functools.partial:
    trainer = network.model.create_trainer("offline")
    return functools.partial(predict_labels, trainer, network.shared, network.export_experts())


def _train_network(network: SimulatedNetwork, dataset: Dataset, round_count: int) -> dict:
    curve, cpu_seconds = [], 0.0
    for round_number in range(1, round_count + 1):
        start_time = time.process_time()
        network.run_round(is_last=round_number == round_count)
        cpu_seconds += time.process_time() - start_time
        if is_curve_round(round_number, round_count):
            score = score_network(network, dataset.scored_clinics)
            curve.append([round_number, score["accuracy"]])
    usage = sum(np.bincount(list(u), list(u.values()), 64) for u in _count_usage(network))[1:]
    shares = usage[usage > 0] / usage.sum()
    return score | {
        "curve": curve,
        "shared": dataset.unseen_clinics
        and score_clinics(dataset.unseen_clinics, create_shared_predictor(network)),
        "lineage_count": sum(map(len, network.lineages.values())),
        "clip_counts": dict(+network.clip_counts),
        "effective_expert_count": float(np.exp(-(shares * np.log(shares)).sum())),
        "personalised_fraction": float(
            np.mean([trainer.export_personal()["offsets"].any() for trainer in network.trainers.values()])
        ),
        "cpu_ms_per_clinic_round": 1000 * cpu_seconds / round_count / len(dataset.clinics),
    }


def _count_usage(network: SimulatedNetwork) -> list[dict[int, int]]:
    return [usage for trainer in network.trainers.values() if (usage := trainer.count_usage(network.shared))]


def run_product(
    dataset: Dataset,
    round_count: int = ROUND_COUNT,
    strategy: str = DEFAULT_STRATEGY,
    encoding: str = DEFAULT_ENCODING,
    expert_bytes: int | None = None,
    paused_fraction: float = 0.0,
    hundredfold_fraction: float = 0.0,
    trains_experts: bool = True,
    is_masked: bool = True,
    model: str = "builtin",
    **options: object,
) -> dict:
    """`hundredfold_fraction` of the clinics multiply all their updates by 100."""
    settings = Settings(encoding, is_masked=is_masked, paused_fraction=paused_fraction)
    spec = create_spec(model, dataset.labels, expert_bytes, options=options, columns=dataset.columns)
    if not trains_experts:
        spec = msgspec.structs.replace(spec, experts_per_round=0)
    network = create_network(spec, dataset.clinics, strategy, settings)
    for clinic in dataset.clinics[: round(hundredfold_fraction * len(dataset.clinics))]:
        network.trainers[clinic.name] = _ScaledTrainer(network.trainers[clinic.name], scale=100)
    return _train_network(network, dataset, round_count)


def _create_full_spec(
    dataset: Dataset, model: str = "builtin", expert_bytes: int | None = None, **options: object
) -> ModelSpec:
    spec = create_spec(
        model, dataset.labels, expert_bytes, options=FULL_PARTICIPATION | options, columns=dataset.columns
    )
    return msgspec.structs.replace(spec, experts_per_round=spec.expert_count)


def run_pooled_moe(dataset: Dataset, round_count: int = 30) -> dict:
    """The product's model with all notes in one place. A shared update needs three shards."""
    spec = _create_full_spec(dataset, max_training_note_count=65536)
    texts = [text for clinic in dataset.clinics for text in clinic.train_texts]
    labels = np.concatenate([clinic.train_labels for clinic in dataset.clinics])
    count = _POOLED_SHARD_COUNT
    shards = [Clinic(f"shard-{i}", texts[i::count], labels[i::count], [], labels[:0]) for i in range(count)]
    network, scores = create_network(spec, shards, "usage", Settings("float32")), []
    for round_number in range(1, round_count + 1):
        network.run_round()
        if round_number % 10 == 0:
            scores.append(score_clinics(dataset.scored_clinics, create_shared_predictor(network)))
    return select_best(scores)


@mock.patch.object(local_update, "_MIN_ANNEALING", 1.0)
def run_fedavg(
    dataset: Dataset,
    momentum: float = _FEDAVG_MOMENTUM,
    model: str = "builtin",
    expert_bytes: int | None = None,
    **options: object,
) -> dict:
    """Full-model FedAvg with server momentum, on the product's model and local solver.

    The score has the best fine-tuning. `without_shifts` has the best of those that do not use the product's
    shifts of single topics, and `untuned` has none.
    """
    spec = _create_full_spec(dataset, model, expert_bytes, personalise=False, **options)
    merge_rule = functools.partial(compute_coefficients, max_scale=1.0, limits_influence=False)
    # The neural model's dense updates would not fit in memory.
    encoding = "float32" if model == "builtin" else DEFAULT_ENCODING
    settings = Settings(encoding, is_masked=False, merge_rule=merge_rule)
    network = create_network(spec, dataset.clinics, "usage", settings)
    trainers = network.trainers
    network.trainers = {name: _ScaledTrainer(item, momentum=momentum) for name, item in trainers.items()}
    result, network.trainers = _train_network(network, dataset, ROUND_COUNT), trainers
    experts, scores = network.export_experts(), []
    for factor in _FINE_TUNING_FACTORS:
        variants = {c.name: _predict_fine_tuned(network, experts, factor, c) for c in dataset.scored_clinics}
        scores += [
            score_clinics(
                dataset.scored_clinics, lambda c, index=index, results=variants: results[c.name][index]
            )
            | {"setting": f"momentum {momentum}, factor {factor}, offsets {name}"}
            for index, name in enumerate(("none", "Newton", "shifts"))
        ]
    return (
        result
        | select_best([result, *scores])
        | {
            "untuned": scores[0],
            "without_shifts": select_best([s for s in scores if "shifts" not in s["setting"]]),
        }
    )


def _predict_fine_tuned(
    network: SimulatedNetwork, experts: Mapping[int, Tensors], factor: float, clinic: Clinic
) -> list[np.ndarray]:
    """Add `factor` x one local update to every expert. Predict without offsets, and with each kind."""
    trainer, shared, tuned = network.trainers[clinic.name], network.shared, dict(experts)
    trainer.import_personal({})
    selected = sorted(trainer.select_experts(0, shared)) if factor else []
    for update in trainer.train_experts(0, shared, selected, experts.__getitem__):
        base = experts[update.expert]
        delta = expand_delta(network.model.spec, update.expert, base, update.delta)
        tuned[update.expert] = {name: base[name] + factor * delta[name] for name in base}

    def compute_logits(texts: list[str]) -> tuple[np.ndarray, np.ndarray]:
        batch = trainer.route_texts(texts, shared)
        return np.log(trainer.predict_batch(batch, shared, tuned).T + 1e-30), np.array(
            [r[-1] for r in batch.experts]
        )

    (logits, routes), test = compute_logits(clinic.train_texts), compute_logits(clinic.test_texts)
    offsets = (
        personal.fit_offsets(logits, clinic.train_labels, routes, min_gain=0.0),
        personal.fit_offsets(logits, clinic.train_labels, routes, is_ordered=True),
    )
    return [
        test[0].argmax(axis=0),
        *(personal.apply_offsets(*test, values).argmax(axis=0) for values in offsets),
    ]
