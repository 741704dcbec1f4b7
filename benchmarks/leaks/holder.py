"""Evidence, in a view of a clinic's expert updates, for a guessed word and for a guessed whole note."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple
from unittest import mock

import numpy as np

from benchmarks.leaks.planting import PlantedWords, append_word, route_texts
from benchmarks.leaks.views import VIEWS
from peermoe.model.builtin.layers import create_expert_design
from peermoe.model.builtin.local_update import TrainingBatch, compute_linear_deltas
from peermoe.model.builtin.notes import RoutedNotes
from peermoe.model.builtin.spec import GENERAL_EXPERT, read_options
from peermoe.model.protocol import Tensors
from peermoe.model.transformer.options import TERM_WEIGHTS
from peermoe.simulation.network import SimulatedNetwork

_GUESSED_NOTE_COUNT = 20
_CARRIER_NOTE_COUNT = 4
_EPSILON = 1e-12


class Evidence(NamedTuple):
    # Of shape (guesses, statistics).
    statistics: np.ndarray
    is_member: np.ndarray
    clinic_indices: np.ndarray


class _Update(NamedTuple):
    view: str
    clinic_index: int
    expert: int
    weights: Tensors
    # As decoded. The linear layer is without the public weight decay, and has unit norm.
    delta: Tensors


class Holder:
    """Holds every contribution of every clinic, which is more than any real node does."""

    def __init__(
        self, network: SimulatedNetwork, planted: PlantedWords, views: Sequence[str] = ("unmasked",)
    ) -> None:
        self._network, self._planted, self._views = network, planted, views
        # It has the public weights, and no clinic's personal parts.
        self._observer = network.model.create_trainer("observer")
        # Per clinic: as many test notes as training notes, and their labels.
        self._guesses = []
        for clinic in planted.clinics:
            # A planted word would mark a note as a training note.
            rows = [
                row for row, text in enumerate(clinic.train_texts) if not text.endswith(tuple(planted.words))
            ]
            rows = rows[: min(_GUESSED_NOTE_COUNT, len(clinic.test_texts))]
            texts = [clinic.train_texts[row] for row in rows] + clinic.test_texts[: len(rows)]
            self._guesses.append(
                (texts, np.append(clinic.train_labels[rows], clinic.test_labels[: len(rows)]))
            )
        # view -> clinic index -> expert -> the statistics of each update
        self._word_statistics, self._note_statistics = (
            {view: defaultdict(lambda: defaultdict(list)) for view in views} for _ in range(2)
        )
        # Per clinic: the public model's error on each guess, in the last round.
        self._errors: list[np.ndarray] = []

    def observe_round(self) -> None:
        """Run one round of the network."""
        network, words = self._network, route_texts(self._network, self._planted.words)
        directions = self._compute_word_directions() if hasattr(words, "inputs") else None
        notes = [route_texts(network, texts) for texts, _ in self._guesses]
        shared, experts = network.shared, network.export_experts()
        residuals = [
            np.eye(len(network.model.spec.labels))[labels] - self._predict_texts(texts, shared, experts)
            for texts, labels in self._guesses
        ]
        self._errors = [np.linalg.norm(values, axis=1) for values in residuals]
        for update in self._run_round():
            view, index, expert = update.view, update.clinic_index, update.expert
            self._word_statistics[view][index][expert].append(_score_words(update, words, directions))
            if len(residuals[index]):
                statistics = _score_notes(update, notes[index], residuals[index])
                if TERM_WEIGHTS in update.delta:
                    statistics = np.column_stack([statistics, self._score_layers(update, shared)])
                self._note_statistics[view][index][expert].append(statistics)

    def _predict_texts(
        self, texts: Sequence[str], shared: Tensors, experts: dict[int, Tensors]
    ) -> np.ndarray:
        return self._observer.predict_batch(self._observer.route_texts(texts, shared), shared, experts)

    def _score_layers(self, update: _Update, shared: Tensors) -> np.ndarray:
        """Return how much the transformer's layers and head, moved by the update, lower each guess's loss."""
        texts, labels = self._guesses[update.clinic_index]
        if update.expert != GENERAL_EXPERT:
            return np.zeros(len(texts))
        names = update.weights.keys() - {TERM_WEIGHTS, "linear"}
        moved = {**update.weights, **{name: update.weights[name] + update.delta[name] for name in names}}
        initial = dict.fromkeys(self._network.lineages, self._network.model.view_initial_weights(1))
        before, after = (
            self._predict_texts(texts, shared, initial | {GENERAL_EXPERT: weights})[
                np.arange(len(texts)), labels
            ]
            for weights in (update.weights, moved)
        )
        return np.log((after + _EPSILON) / (before + _EPSILON))

    def get_word_evidence(self, view: str = "unmasked") -> Evidence:
        """A clinic's wrong guesses are the words of the other clinics."""
        indices = np.array(sorted(self._word_statistics[view]))
        statistics = np.array([_combine_updates(self._word_statistics[view][index]) for index in indices])
        # Comparing the clinics removes what a word owes to hash collisions.
        relative = (statistics - statistics.mean(axis=0)) / (statistics.std(axis=0) + _EPSILON)
        return Evidence(
            np.vstack(np.dstack([statistics, relative])),
            (indices[:, None] == self._planted.owners).ravel(),
            np.repeat(indices, len(self._planted.words)),
        )

    def get_note_evidence(self, view: str, uses_errors: bool) -> Evidence:
        """With `uses_errors`, the observer also tests the merged model, which every clinic has."""
        statistics = [
            np.column_stack([_combine_updates(by_expert), uses_errors * self._errors[index]])
            for index, by_expert in self._note_statistics[view].items()
        ]
        return Evidence(
            np.vstack(statistics),
            np.concatenate([np.arange(len(rows)) < len(rows) / 2 for rows in statistics]),
            np.repeat(list(self._note_statistics[view]), [len(rows) for rows in statistics]),
        )

    def _compute_word_directions(self) -> np.ndarray:
        """Return how each word moves a note's embedding."""
        carriers = [clinic.test_texts[0] for clinic in self._planted.clinics if clinic.test_texts]
        directions = sum(
            route_texts(self._network, [append_word(text, word) for word in self._planted.words]).inputs
            for text in carriers[:_CARRIER_NOTE_COUNT]
        )
        return _normalise_values(directions - directions.mean(axis=0), axis=1)

    def _run_round(self) -> Iterator[_Update]:
        network, shared, heads = self._network, self._network.shared, dict(self._network._heads)
        experts = {lineage: expert for expert, lineages in network.lineages.items() for lineage in lineages}
        empty_terms, codec, spec = route_texts(network, [""]).terms, network._codec, network.model.spec
        with mock.patch.object(network, "_merge_contributions", wraps=network._merge_contributions) as merge:
            network.run_round()
        for lineage, contributions in (call.args for call in merge.call_args_list):
            expert, weights, zero = experts[lineage], heads[lineage].tensors, np.zeros(1, np.intp)
            logits = np.zeros((len(spec.labels), 1), np.float32)
            batch = TrainingBatch(zero, empty_terms, zero, zero, zero > 0, logits, 1.0)
            if (linear := weights.get("linear")) is None:
                decay = 0
            else:
                decay = compute_linear_deltas(batch, shared, {expert: linear}, linear, read_options(spec))[
                    expert
                ]
            for view in self._views:
                for contribution, vector in zip(
                    contributions, VIEWS[view](codec, contributions), strict=True
                ):
                    delta = codec.layout.split_vector(vector)
                    terms = (
                        delta[TERM_WEIGHTS].reshape(len(spec.labels), -1)
                        if linear is None
                        else delta["linear"]
                    )
                    delta["linear"] = _normalise_values(terms - decay)
                    yield _Update(
                        view, list(network.trainers).index(contribution.clinic), expert, weights, delta
                    )


def _normalise_values(values: np.ndarray, axis: int | None = None) -> np.ndarray:
    return values / (np.linalg.norm(values, axis=axis, keepdims=True) + _EPSILON)


def _combine_updates(by_expert: dict[int, list[np.ndarray]]) -> np.ndarray:
    """Return the general expert's mean statistics, then the largest means among the routed experts."""
    means = {expert: np.mean(statistics, axis=0) for expert, statistics in by_expert.items()}
    absent = np.zeros_like(next(iter(means.values())))
    return np.hstack([means.pop(GENERAL_EXPERT, absent), np.max([absent, *means.values()], axis=0)])


def _project_inputs(hidden_delta: np.ndarray, inputs: np.ndarray) -> list[np.ndarray]:
    """Return each input's length in the delta's row space, and under the delta itself."""
    sketch = np.random.default_rng(0).standard_normal((24, len(hidden_delta)), np.float32) @ hidden_delta
    _, values, axes = np.linalg.svd(sketch, full_matrices=False)
    matrices = axes[values > 1e-4 * values[0]], _normalise_values(sketch)
    return [np.linalg.norm(inputs @ matrix.T, axis=1) for matrix in matrices]


def _measure_steps(update: _Update, batch: RoutedNotes) -> list[np.ndarray]:
    """Return the smallest step among each row's terms, and their geometric mean."""
    design = create_expert_design(batch.terms, update.delta["linear"].shape[1])
    steps = np.linalg.norm(update.delta["linear"], axis=0) + 1e-5
    steps[0] = 1
    log_sums = design.multiply_weights(np.log(steps)[None])[0]
    return [
        np.minimum.reduceat(steps[design.columns], design.offsets[:-1]),
        np.exp(log_sums / batch.terms.lengths),
    ]


def _score_words(update: _Update, words: RoutedNotes, directions: np.ndarray | None) -> np.ndarray:
    dense = [] if directions is None else _project_inputs(update.delta["hidden"], directions)
    return np.column_stack(_measure_steps(update, words) + dense)


def _score_notes(update: _Update, notes: RoutedNotes, residuals: np.ndarray) -> np.ndarray:
    """Beside the step sizes, measure how well the update agrees with each note's own gradient."""
    linear, directions = update.delta["linear"], _normalise_values(residuals, axis=1).T
    design = create_expert_design(notes.terms, linear.shape[1])
    statistics = _measure_steps(update, notes) + [
        (design.multiply_weights(steps) * directions).sum(axis=0) / notes.terms.lengths + 1
        for steps in (linear, _normalise_values(linear, axis=0))
    ]
    if "hidden" in update.delta:
        hidden_delta, activations = update.delta["hidden"], update.weights["hidden"] @ notes.inputs.T
        gradients = _normalise_values(update.weights["output"].T @ directions * (activations > 0), axis=0)
        changes = _normalise_values(hidden_delta @ notes.inputs.T, axis=0)
        output_changes = _normalise_values(update.delta["output"]) @ _normalise_values(
            np.maximum(activations, 0), axis=0
        )
        statistics += _project_inputs(hidden_delta, notes.inputs)
        statistics += [(gradients * changes).sum(axis=0) + 1, (output_changes * directions).sum(axis=0) + 1]
    is_read = (notes.routes == update.expert) | (update.expert == GENERAL_EXPERT)
    return np.column_stack(statistics) * is_read[:, None]
