"""Evidence, in the sums of shared updates and in the published shared parts, for which clinic used a word."""

import contextlib
from collections.abc import Callable
from typing import NamedTuple
from unittest import mock

import numpy as np

from benchmarks.leaks.planting import PlantedWords, route_texts
from peermoe.model import aggregation
from peermoe.model.builtin.notes import RoutedNotes
from peermoe.simulation.network import SimulatedNetwork

_WORD_TENSORS = ("word_counts", "word_vectors")
# Any tensor with a last axis this long is taken to be indexed by a hash.
_MIN_BUCKET_COUNT = 1024


class _Sum(NamedTuple):
    """The coordinator's view of one tensor in one round. The first three have an element per clinic."""

    multipliers: np.ndarray
    # The integer that a value of 1 adds to the sum.
    scales: np.ndarray
    norms: np.ndarray
    unit: float
    # The unmasked integers at the planted words' buckets, of shape (words, elements).
    values: np.ndarray


def collect_evidence(
    network: SimulatedNetwork, planted: PlantedWords, round_count: int
) -> dict[str, np.ndarray]:
    """Train `network`, and return each method's scores, of shape (words, clinics)."""
    words, rounds, steps = route_texts(network, planted.words), [], []
    for _ in range(round_count):
        previous = network.shared["linear"]
        rounds.append(_observe_round(network, words))
        steps.append(_gather_buckets("linear", network.shared["linear"] - previous, words))
    sums = [item for by_name in rounds for item in by_name.values()]
    deltas = [by_name["linear"] for by_name in rounds if "linear" in by_name]
    note_counts = np.array([len(clinic.train_texts) for clinic in planted.clinics])
    return {
        "divisibility": sum(map(_score_divisibility, sums)),
        "lookup": sum(map(_score_lookup, sums)),
        "delta size": _match_ranks(deltas[0].values, deltas[0].scales * deltas[0].norms),
        "published step size": _match_ranks(sum(steps), -note_counts),
        "participation": sum(
            _score_participation([by_name[name] for by_name in rounds])
            for name in ("linear_frequencies", "expert_frequencies", "word_counts")
        ),
    }


def measure_attribution(scores: np.ndarray, owners: np.ndarray) -> np.ndarray:
    """Return, for each word, the probability that a clinic with the highest score is its owner."""
    is_best = scores == scores.max(axis=1, keepdims=True)
    return is_best[np.arange(len(owners)), owners] / is_best.sum(axis=1)


def _observe_round(network: SimulatedNetwork, words: RoutedNotes) -> dict[str, _Sum]:
    senders = []

    def record_sender(index: int, train_shared: Callable) -> Callable:
        def train_and_record(*arguments: object) -> object:
            if (update := train_shared(*arguments)) is not None:
                senders.append(index)
            return update

        return train_and_record

    with contextlib.ExitStack() as stack:
        for index, trainer in enumerate(network.trainers.values()):
            stack.enter_context(
                mock.patch.object(trainer, "train_shared", record_sender(index, trainer.train_shared))
            )
        plan_sums, decode_sums = (
            stack.enter_context(mock.patch.object(aggregation, name, wraps=getattr(aggregation, name)))
            for name in ("plan_sums", "decode_sums")
        )
        network.run_round()
    headers, (layout, plan, total), sums = plan_sums.call_args.args[1], decode_sums.call_args.args, {}
    for index, (name, shape) in enumerate(layout.shapes.items()):
        if shape[-1] >= _MIN_BUCKET_COUNT:
            rows = np.zeros((3, len(network.trainers)))
            for sender, header, multiplier in zip(senders, headers, plan.multipliers[:, index], strict=True):
                rows[:, sender] = (
                    multiplier,
                    multiplier / 2.0 ** header.exponents[index],
                    header.summary.norms[name],
                )
            tensor = total.view(np.int32)[layout.slices[name]].reshape(shape).astype(np.float64)
            sums[name] = _Sum(*rows, plan.units[index], _gather_buckets(name, tensor, words))
    return sums


def _gather_buckets(name: str, tensor: np.ndarray, words: RoutedNotes) -> np.ndarray:
    hashes = words.features.words if name in _WORD_TENSORS else words.terms
    buckets = hashes.get_buckets(tensor.shape[-1], 16 if name == "expert_frequencies" else 0)
    # A row has the bias, the word, and among the terms its stem.
    buckets = buckets[np.column_stack([hashes.offsets[:-1] + 1, hashes.offsets[1:] - 1])]
    return np.atleast_2d(tensor).T[buckets].reshape(hashes.row_count, -1)


def _score_divisibility(item: _Sum) -> np.ndarray:
    values, multipliers = item.values[:, :, None], np.maximum(item.multipliers, 1)
    return ((values != 0) & (values % multipliers == 0)).sum(axis=1) * np.log(multipliers)


def _score_lookup(item: _Sum) -> np.ndarray:
    """Compare with each clinic's integer for the values that a single note gives: 1, and 1/3."""
    distances = np.abs(item.values[:, :, None, None] - np.outer(item.scales, [1, 1 / 3])).min(axis=3)
    return np.exp(-np.square(distances / (2 * item.multipliers.max()))).sum(axis=1) * (item.scales > 0)


def _match_ranks(word_values: np.ndarray, clinic_values: np.ndarray) -> np.ndarray:
    """Pair the words that have the largest values with the clinics that have the largest."""
    word_ranks, clinic_ranks = (
        (values.argsort().argsort() + 0.5) / len(values)
        for values in (np.linalg.norm(word_values, axis=1), clinic_values)
    )
    return -np.abs(word_ranks[:, None] - clinic_ranks)


def _score_participation(items: list[_Sum]) -> np.ndarray:
    """Regress each bucket's counts on the clinics that took part, and count the buckets that a clinic has."""
    is_sampled = np.array([item.multipliers > 0 for item in items], np.float64)
    counts = np.array([item.values * item.unit for item in items])
    return (np.einsum("cr,rwe->wec", np.linalg.pinv(is_sampled, 1e-6), counts) > 0.5).sum(axis=1)
