from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from peermoe.clinic.scoring import Scorer
from peermoe.data.generate import LABELS, generate_clinics
from peermoe.data.notes import Notes
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.repeated_notes import RepeatedNotes
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import TextFilter

CLINICS = generate_clinics("iid", 3, seed=0)
TEXTS = [*CLINICS[0].test_texts, "Mr Zebulon Quarrington has qwrtzy pain", "no daytime seizure", ""]


@pytest.fixture
def network():
    spec = registry.create_spec("builtin", LABELS)
    matcher = create_matcher(DEFAULT_STRATEGY, spec)
    network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
    for clinic in CLINICS:
        network.add_clinic(clinic.name, clinic.train_texts, list(map(LABELS.index, clinic.train_labels)))
    network.run_round()
    return network


def test_repeated_notes_are_filtered_once_and_answered_by_each_version(network, monkeypatch):
    repeated, name = RepeatedNotes(TEXTS), CLINICS[0].name
    first = network.answer_texts(name, repeated)
    network.run_round()
    expected = network.answer_texts(name, TEXTS)
    monkeypatch.setattr(TextFilter, "read_text", None)
    assert network.answer_texts(name, repeated).format_rows(LABELS) == expected.format_rows(LABELS)
    assert not np.allclose(first.probabilities, expected.probabilities)


def test_scoring_yields_after_each_step_and_follows_changed_notes(network):
    scorer, name = Scorer(len(LABELS), Mock()), CLINICS[0].name
    bundle = SimpleNamespace(
        trainer=SimpleNamespace(scoring_step_length=4),
        predict_notes=Mock(side_effect=lambda texts: (None, network.answer_texts(name, texts))),
    )
    for texts in (TEXTS[:10], TEXTS[-10:]):
        labels = network.answer_texts(name, texts).label_indices
        steps = scorer.score_bundle(bundle, Notes(texts, labels.clip(0).tolist()), None)
        bundle.predict_notes.reset_mock()
        assert [next(steps) or bundle.predict_notes.call_count for _ in range(2)] == [1, 2]
        with pytest.raises(StopIteration) as stop:
            next(steps)
        assert stop.value.value.accuracy == np.mean(labels >= 0)
