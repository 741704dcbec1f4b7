"""With few labels, the transformer also contains the built-in model, and mixes their probabilities.

That model reads negations, vital signs and ordered labels far better from few notes. Validation notes, which
train neither, decide its share. See journal/transformer-model.md.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.layers import compute_layer_logits
from peermoe.model.builtin.monotonicity import Component
from peermoe.model.builtin.notes import Notes
from peermoe.model.builtin.solver import compute_losses
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.builtin.statistics import MAX_VALIDATION_NOTE_COUNT
from peermoe.model.protocol import (
    ExpertLoader,
    ExpertUpdate,
    HeldOutScore,
    SharedUpdate,
    Signature,
    Tensors,
    Vector,
)
from peermoe.model.transformer import personal, share
from peermoe.model.transformer.options import BUILTIN_WEIGHTS
from peermoe.model.transformer.trainer import TransformerBatch, TransformerTrainer


def _select_builtin_weights(load_expert: ExpertLoader) -> ExpertLoader:
    return lambda expert: {BUILTIN_WEIGHTS: load_expert(expert)[BUILTIN_WEIGHTS]}


class BlendedTrainer(TransformerTrainer):
    shared_delta_names = ("linear",)

    def _get_training_mask(self, notes: Notes, shared: Tensors) -> NDArray[np.bool_]:
        return notes.is_uniform & ~notes.get_validation_mask(shared)

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        return self._builtin.select_experts(round_number, shared)

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        loader = _select_builtin_weights(load_expert)
        updates = {u.expert: u for u in self._builtin.train_experts(round_number, shared, experts, loader)}
        for other in super().train_experts(round_number, shared, list(updates), load_expert):
            yield replace(updates[other.expert], delta={**other.delta, **updates[other.expert].delta})

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        if not (
            update := self._builtin.train_shared(round_number, shared, _select_builtin_weights(load_expert))
        ):
            return None
        tensors = {
            **update.tensors,
            **self._sum_features(shared, load_expert),
            **share.sum_evidence(self._compute_likelihoods(shared, load_expert)),
        }
        return SharedUpdate(tensors, update.example_count, update.scalars)

    def _compute_likelihoods(self, shared: Tensors, load_expert: ExpertLoader) -> Vector:
        """Return both models' probabilities of the validation notes' labels, with this clinic's bias.

        Without it, the built-in model would gain from its cohorts what the personal parts give both.
        """
        notes, is_validation = self._notes.parsed, self._notes.parsed.get_validation_mask(shared)
        if not (count := len(rows := np.flatnonzero(is_validation)[-MAX_VALIDATION_NOTE_COUNT:])):
            return np.zeros((2, 0), np.float32)
        texts, general = self._notes.select_texts(rows), load_expert(GENERAL_EXPERT)
        self._features.compute_features(self._features.list_inexact_texts(texts, general), general)
        if self._options.personalise:
            others = self._select_personal_rows(self._notes)
            rows = np.append(rows, others[~is_validation[others]])
        routed, labels, losses = notes.get_routed(shared), notes.labels[rows], []
        layers = compute_layer_logits(
            routed.terms.select_rows(rows), routed.routes[rows], shared, load_expert
        )
        for logits in layers.sum(axis=0), self._compute_training_logits(rows, shared, load_expert)[0]:
            bias = personal.fit_bias(logits[:, count:], labels[count:]) if len(rows) > count else 0
            losses.append(compute_losses(logits[:, :count] + bias, labels[:count]))
        return np.exp(-np.array(losses, np.float32))

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        self._builtin.personalise_model(round_number, shared, _select_builtin_weights(load_expert))
        super().personalise_model(round_number, shared, load_expert)

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        return self._builtin.compute_signatures(shared, _select_builtin_weights(load_expert))

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        return self._builtin.score_expert(expert, shared, weights)

    def _predict_components(
        self, batch: TransformerBatch, shared: Tensors, experts: Mapping[int, Tensors]
    ) -> list[Component]:
        builtin_share = float(share.get_builtin_share(shared))
        builtin = self._builtin.predict_component(batch.routed, shared, experts)
        (encoder,) = super()._predict_components(batch, shared, experts)
        return [builtin._replace(share=builtin_share), encoder._replace(share=1 - builtin_share)]
