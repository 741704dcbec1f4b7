"""A round's gradient steps on the public coordinates of the general expert, and of a routed one."""

from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
import torch

from peermoe.model.basis import Basis, get_generation
from peermoe.model.budget import TrainingBudget
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.solver import compute_probabilities
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.deltas import expand_change, find_bases
from peermoe.model.protocol import ModelSpec, Tensors, Vector
from peermoe.model.transformer.layer_weights import LayerWeights, Windows
from peermoe.model.transformer.options import HEAD_BIAS, HEAD_WEIGHT, read_options
from peermoe.model.transformer.weights import Expert, WeightComposer, read_change

_BATCH_LENGTH: Final = 16
# Multiples of the learning rate. The coordinates' is for a basis with rows of unit length.
_COORDINATE_RATE: Final = 25.0
_HEAD_RATE: Final = 3.5
_MOMENTUM: Final = 0.8
# Of Adam. Its own momentum would give the first of four batches seven times the weight of the last.
_SQUARE_DECAY, _EPSILON = 0.999, 1e-8
# A routed expert's share of the learning rate, and the share of its change that each contribution removes.
# What several clinics' gradients do not keep confirming therefore returns to zero.
_ROUTED_RATE_SHARE: Final = 0.15
_ROUTED_DECAY: Final = np.float32(0.1)


class Examples(NamedTuple):
    states: Sequence[Windows]
    labels: Indices
    # The weights of the centred features, of shape (labels, width).
    head: Vector
    # The part of the logits that the encoder does not compute, of shape (labels, notes).
    offsets: Vector
    feature_mean: Vector
    # It orders the batches.
    generator: np.random.Generator
    budget: TrainingBudget


class _Velocity(NamedTuple):
    round_number: int
    update_count: float
    generation: int
    values: Tensors

    def precedes_velocity(self, other: "_Velocity") -> bool:
        """`update_count` falls when the learning rate rises again, for many new notes or a new topic."""
        is_next = (self.round_number + 1, self.generation) == (other.round_number, other.generation)
        return is_next and self.update_count <= other.update_count


class LocalTraining:
    def __init__(self, spec: ModelSpec, composer: WeightComposer, uses_bfloat16: bool) -> None:
        self._spec, self._composer, self._uses_bfloat16 = spec, composer, uses_bfloat16
        self._learning_rate = read_options(spec).learning_rate
        self._min_note_count = read_options(spec).min_note_count
        self._velocity: _Velocity | None = None

    def discard_momentum(self) -> None:
        self._velocity = None

    def train_general(
        self, round_number: int, shared: Tensors, general: Expert, examples: Examples, rate_share: float
    ) -> Tensors:
        """Nesterov momentum without state in the merge: the authors' velocities add up to the network's.

        A velocity has only its author's own steps, so no other contribution is applied again.
        """
        bases = find_bases(self._spec, GENERAL_EXPERT, general)
        start = {
            name: np.zeros(bases[name].coordinate_shape if name in bases else general[name].shape, np.float32)
            for name in (*self._composer.encoder.parameters, HEAD_WEIGHT, HEAD_BIAS)
        }
        weights = self._composer.compose_weights(general, None, self._uses_bfloat16)
        changes = self._fine_tune(weights, bases, start, examples, rate_share)
        velocity = _Velocity(round_number, float(shared["update_count"][0]), get_generation(general), changes)
        if (previous := self._velocity) and previous.precedes_velocity(velocity):
            values: Tensors = {name: _MOMENTUM * previous.values[name] + changes[name] for name in changes}
            velocity = velocity._replace(values=values)
        self._velocity = velocity
        return {name: changes[name] + _MOMENTUM * velocity.values[name] for name in changes}

    def train_routed(self, expert: int, general: Expert, routed: Expert, examples: Examples) -> Tensors:
        """`examples` has the whole model's head and offsets, so the expert fits what the others leave."""
        bases, start = find_bases(self._spec, expert, routed), {}
        for name in (*self._composer.encoder.matrix_names, HEAD_WEIGHT, HEAD_BIAS):
            change = read_change(routed[name])
            coordinates = bases[name].project_matrix(change) if name in bases else expand_change(change, None)
            start[name] = -_ROUTED_DECAY * coordinates
        weights = self._composer.compose_weights(general, routed, self._uses_bfloat16)
        return self._fine_tune(weights, bases, start, examples, _ROUTED_RATE_SHARE)

    def _fine_tune(
        self,
        weights: LayerWeights,
        bases: Mapping[str, Basis],
        start: Tensors,
        examples: Examples,
        rate_share: float,
    ) -> Tensors:
        """Make up to one pass with a new Adam, and return the change of `weights` and `examples.head`.

        The change begins as `start`, and only its tensors are trained.
        """
        changes = {name: np.array(values, np.float32) for name, values in start.items()}
        squares = {name: np.zeros_like(values) for name, values in changes.items()}
        rates = dict.fromkeys(changes, 1.0) | dict.fromkeys((HEAD_WEIGHT, HEAD_BIAS), _HEAD_RATE)
        rates |= {name: _COORDINATE_RATE * (item.rank / item.shape[1]) ** 0.5 for name, item in bases.items()}
        matrices = {
            name: bases[name].build_matrix().copy()
            if name in bases
            else np.eye(changes[name].shape[1], dtype=np.float32)
            for name in self._composer.encoder.matrix_names
        }
        # Notes of similar length share a batch, which saves a third of the time on padding.
        order = np.argsort([sum(map(len, note)) for note in examples.states], kind="stable")
        batches = np.array_split(order, max(1, round(len(order) / _BATCH_LENGTH)))
        note_count, started_s = 0, examples.budget.measure_elapsed_s()
        for step, index in enumerate(examples.generator.permutation(len(batches)), 1):
            gradients = self._compute_gradients(weights, matrices, changes, examples, batches[index])
            share = (1 - _SQUARE_DECAY) / (1 - _SQUARE_DECAY**step)
            for name, values in changes.items():
                squares[name] += share * (np.square(gradients[name]) - squares[name])
                rate = self._learning_rate * rate_share * rates[name]
                values -= rate * gradients[name] / (np.sqrt(squares[name]) + _EPSILON)
            note_count += len(batches[index])
            step_s = (examples.budget.measure_elapsed_s() - started_s) / step
            if note_count >= self._min_note_count and not examples.budget.allows_step(step_s):
                break
        return changes

    def _compute_gradients(
        self, weights: LayerWeights, matrices: Tensors, changes: Tensors, examples: Examples, rows: Indices
    ) -> Tensors:
        """Return those of `changes`, for the mean cross-entropy. `matrices` are the coordinates' bases."""
        names = [name for name in changes if name in weights.parameters]
        parameters, factors = dict(weights.parameters), {}
        for name in names:
            if name not in matrices:
                parameters[name] = torch.from_numpy(parameters[name].numpy() + changes[name])
                continue
            left, right = changes[name][None], matrices[name][None]
            if fixed := weights.factors.get(name):
                left, right = np.dstack([left, fixed[0].numpy()]), np.hstack([right, fixed[1].numpy()])
            factors[name] = torch.from_numpy(left), torch.from_numpy(right)
        head = examples.head + changes[HEAD_WEIGHT]
        head_gradients = {name: np.zeros_like(changes[name]) for name in (HEAD_WEIGHT, HEAD_BIAS)}

        def differentiate_loss(part: slice, features: Vector) -> Vector:
            centred = features - examples.feature_mean
            logits = head @ centred.T + changes[HEAD_BIAS][:, None] + examples.offsets[:, rows[part]]
            residuals = compute_probabilities(logits)
            residuals[examples.labels[rows[part]], np.arange(len(features))] -= 1
            residuals /= len(rows)
            head_gradients[HEAD_WEIGHT] += residuals @ centred
            head_gradients[HEAD_BIAS] += residuals.sum(axis=1)
            return np.asarray(residuals.T @ head, np.float32)

        gradients = self._composer.encoder.compute_gradients(
            [examples.states[row] for row in rows],
            LayerWeights(parameters, factors, weights.uses_bfloat16),
            names,
            differentiate_loss,
        )
        # The routed expert's own factors follow the trained columns.
        return head_gradients | {
            name: np.ascontiguousarray(gradients[name][..., : changes[name].shape[-1]]) for name in names
        }
