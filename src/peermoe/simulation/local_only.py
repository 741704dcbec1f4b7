"""Trains any model on one clinic's notes alone, as the baseline of what federation gains."""

import functools
from collections.abc import Sequence
from typing import Final

import numpy as np

from peermoe.columns import Note
from peermoe.errors import InputError
from peermoe.model.aggregation import MIN_TERM_COUNT, aggregate_updates
from peermoe.model.deltas import expand_delta
from peermoe.model.prediction import Predictions
from peermoe.model.protocol import FROZEN, SHARED, Model, Tensors
from peermoe.model.registry import create_aggregator

_BATCH_LENGTH: Final = 64


class LocalOnlyTraining:
    """Each update is applied whole and unencoded, as a clinic without peers would apply it."""

    def __init__(self, model: Model, texts: Sequence[Note], label_indices: Sequence[int]) -> None:
        self.round_number = 0
        self._model = model
        self._aggregator = create_aggregator(model.spec)
        self._trainer = model.create_trainer("offline")
        self._trainer.set_notes(texts, label_indices)
        self._load_initial_weights = functools.cache(self._create_initial_weights)
        self._trained_experts: dict[int, Tensors] = {}
        self._frozen = self._create_initial_weights(FROZEN) if model.spec.frozen_shapes else {}
        self._shared: Tensors = {**self._create_initial_weights(SHARED), **self._frozen}

    def run_round(self) -> None:
        self.round_number += 1
        trainer, number, shared = self._trainer, self.round_number, self._shared
        experts = sorted(trainer.select_experts(number, shared))
        updates = list(trainer.train_experts(number, shared, experts, self._load_expert))
        if self._aggregator.get_sample_size(number, shared) and (
            shared_update := trainer.train_shared(number, shared, self._load_expert)
        ):
            # An aggregator opens no sum of fewer terms.
            terms = [shared_update] * MIN_TERM_COUNT
            self._shared = {**aggregate_updates(self._aggregator, number, shared, terms), **self._frozen}
        for update in updates:
            base = self._load_expert(update.expert)
            delta = expand_delta(self._model.spec, update.expert, base, update.delta)
            self._trained_experts[update.expert] = {name: base[name] + delta[name] for name in base}
        trainer.personalise_model(number, self._shared, self._load_expert)

    def predict_texts(self, texts: Sequence[Note]) -> Predictions:
        """Never abstains: one clinic has seen few words, and its abstentions would flatter the network."""
        parts = []
        for start in range(0, len(texts), _BATCH_LENGTH):
            batch = self._trainer.route_texts(texts[start : start + _BATCH_LENGTH], self._shared)
            experts = {expert: self._load_expert(expert) for expert in set[int]().union(*batch.experts)}
            parts.append(self._trainer.predict_batch(batch, self._shared, experts))
        return Predictions(np.concatenate(parts), [None] * len(texts))

    def _load_expert(self, expert: int) -> Tensors:
        return self._trained_experts.get(expert) or self._load_initial_weights(expert)

    def _create_initial_weights(self, expert: int) -> Tensors:
        if (tensors := self._model.create_initial_weights(expert)) is None:
            raise InputError(
                f"local-only training starts from the initial weights of model {self._model.spec.name!r}; "
                "copy its checkpoint to this clinic"
            )
        return tensors
