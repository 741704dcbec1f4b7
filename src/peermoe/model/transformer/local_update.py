"""A round's delta of the general expert, and of a routed one."""

from typing import Final, NamedTuple

import numpy as np

from peermoe.model.basis import get_generation
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.deltas import find_bases
from peermoe.model.factors import Coordinates
from peermoe.model.protocol import Change, ModelSpec, Tensors, Vector
from peermoe.model.transformer.cohort import compute_head_step
from peermoe.model.transformer.fine_tuning import Examples, fine_tune_coordinates, project_expert
from peermoe.model.transformer.options import HEAD_BIAS, HEAD_WEIGHT, read_options
from peermoe.model.transformer.weights import Expert, WeightComposer

Delta = dict[str, Change]

# The learning rate falls linearly between these counts of shared updates, to this share. The count starts
# again when the network's notes have grown fourfold, and falls back when they have a new topic.
_ANNEALING_UPDATE_COUNTS: Final = (20, 40)
_FINAL_RATE_SHARE: Final = 0.1
# A merge of four or more contributions doubles their mean.
_MERGE_SCALE: Final = 2
_MOMENTUM: Final = 0.8
# A routed expert's share of the learning rate, and the share of its change that each contribution removes.
# What several clinics' gradients do not keep confirming therefore returns to zero.
_ROUTED_RATE_SHARE: Final = 0.15
_ROUTED_DECAY: Final = np.float32(0.1)


class _Velocity(NamedTuple):
    round_number: int
    update_count: float
    generation: int
    values: Tensors

    def precedes_velocity(self, other: "_Velocity") -> bool:
        """A rollback lowers `update_count`, and the steps that it removed must not be continued."""
        is_next = (self.round_number + 1, self.generation) == (other.round_number, other.generation)
        return is_next and self.update_count <= other.update_count


class LocalTraining:
    def __init__(self, spec: ModelSpec, composer: WeightComposer, uses_bfloat16: bool) -> None:
        self._spec = spec
        self._options = read_options(spec)
        self._composer = composer
        self._uses_bfloat16 = uses_bfloat16
        self._velocity: _Velocity | None = None

    def train_general(
        self,
        round_number: int,
        shared: Tensors,
        general: Expert,
        examples: Examples,
        generator: np.random.Generator,
    ) -> Delta:
        """Nesterov momentum without state in the merge: the authors' velocities add up to the network's.

        A velocity has only its author's own steps, so no other contribution is applied again.
        """
        bases = find_bases(self._spec, GENERAL_EXPERT, general)
        changes = fine_tune_coordinates(
            self._composer.encoder,
            self._composer.compose_weights(general, None, self._uses_bfloat16),
            bases,
            {name: np.zeros_like(values) for name, values in project_expert(general, bases).items()},
            examples,
            self._options.learning_rate * _compute_rate_share(shared),
            generator,
        )
        velocity = _Velocity(round_number, float(shared["update_count"][0]), get_generation(general), changes)
        if (previous := self._velocity) and previous.precedes_velocity(velocity):
            values: Tensors = {name: _MOMENTUM * previous.values[name] + changes[name] for name in changes}
            velocity = velocity._replace(values=values)
        self._velocity, values = velocity, velocity.values
        return _create_delta({name: changes[name] + _MOMENTUM * values[name] for name in changes})

    def train_routed(
        self,
        expert: int,
        general: Expert,
        routed: Expert,
        examples: Examples,
        generator: np.random.Generator,
    ) -> Delta:
        """`examples` has the whole model's head and offsets, so the expert fits what the others leave."""
        bases = find_bases(self._spec, expert, routed)
        coordinates = project_expert(routed, bases)
        names = *self._composer.encoder.matrix_names, HEAD_WEIGHT, HEAD_BIAS
        start = {name: np.multiply(coordinates[name], -_ROUTED_DECAY, dtype=np.float32) for name in names}
        changes = fine_tune_coordinates(
            self._composer.encoder,
            self._composer.compose_weights(general, routed, self._uses_bfloat16),
            bases,
            start,
            examples,
            self._options.learning_rate * _ROUTED_RATE_SHARE,
            generator,
        )
        return _create_delta({name: start[name] + changes[name] for name in start})

    def train_cohort(
        self, logits: Vector, features: Vector, labels: Indices, weights: Expert, shared: Tensors
    ) -> Delta:
        step, rate = (
            compute_head_step(logits, features, labels, weights, shared),
            _compute_rate_share(shared) ** 0.5,
        )
        return _create_delta({name: values * np.float32(rate) for name, values in step.items()})


def _create_delta(step: Tensors) -> Delta:
    """It lacks the tensors of rank 0."""
    return {
        name: Coordinates(np.divide(values, _MERGE_SCALE, dtype=np.float32)) for name, values in step.items()
    }


def _compute_rate_share(shared: Tensors) -> float:
    return float(np.interp(shared["update_count"][0], _ANNEALING_UPDATE_COUNTS, (1, _FINAL_RATE_SHARE)))
