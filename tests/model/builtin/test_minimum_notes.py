"""A contribution covers at least five notes, also where one sampled note stands for many."""

import numpy as np

from peermoe.model import registry
from peermoe.model.builtin import gate
from peermoe.model.builtin.trainer import BuiltinTrainer
from peermoe.model.protocol import SHARED


def test_contribution_of_a_large_site_covers_five_notes(monkeypatch):
    def route_notes(words, _):
        routes = np.zeros(words.row_count, np.intp)
        # Expert `e` gets about `3 * e` notes of the sample.
        routes[:84] = np.repeat(np.arange(8), 3 * np.arange(8))
        return routes

    note_counts = []

    class CountingTrainer(BuiltinTrainer):
        def _compute_other_deltas(self, batch, expert, shared, weights):
            note_counts.append(batch.get_expert_mask(expert).sum())
            return super()._compute_other_deltas(batch, expert, shared, weights)

    monkeypatch.setattr(gate, "route_notes", route_notes)
    spec = registry.create_spec("builtin", "12")
    load_expert, trainer = registry.load_model(spec).create_initial_weights, CountingTrainer(spec, "hospital")
    trainer.set_notes(["cough", "chest pain"] * 50_000, [0, 1] * 50_000)
    experts = list(trainer.select_experts(1, shared := load_expert(SHARED)))
    assert len(list(trainer.train_experts(1, shared, experts, load_expert))) == len(experts) > 3
    assert min(note_counts) >= 5
