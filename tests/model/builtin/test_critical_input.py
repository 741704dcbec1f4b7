"""Critical input gets no mild label, and a stored network keeps its trained phrases."""

import numpy as np
import pytest

from peermoe.data.generate import LABELS, generate_clinics
from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.model.builtin.known_words import KnownTerms
from peermoe.simulation.network import SimulatedNetwork
from tests.support.known_bugs import expect_known_bug, mark_known_bug

MILD_INDEX = 2


@pytest.fixture(scope="module")
def clinics():
    return list(generate_clinics("iid", 60, seed=2))


def train_network(clinics, revision):
    spec = registry.create_spec("builtin", LABELS, options={"revision": revision})
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher("usage", spec)
    )
    visits = [visit for c in clinics for visit in zip(c.train_texts, c.train_labels, strict=True)]
    for index in range(6):
        texts, labels = zip(*visits[index::6][:1500], strict=True)
        network.add_clinic(str(index), list(texts), list(map(LABELS.index, labels)))
    for index in range(8):
        network.run_round(fits_personal_parts=index == 7)
    return network


@pytest.fixture(scope="module")
def network(clinics):
    return train_network(clinics, revision=2)


def list_mild_findings(network, findings):
    indices = network.answer_texts("0", [f"45 yo M c/o cough. {text}" for text in findings]).label_indices
    return [text for text, index in zip(findings, indices, strict=True) if index >= MILD_INDEX]


def test_unused_value_on_the_other_side_of_normal_withholds_a_mild_label(network):
    assert list_mild_findings(network, ["RR 34. RR 8", "RR 7. RR 30", "HR 135. HR 38"]) == []
    assert list_mild_findings(network, ["RR 16. RR 18"]) == ["RR 16. RR 18"]


def test_network_without_the_filter_tells_trained_input_from_collisions(clinics, monkeypatch):
    """A network of 0.4.0 has revision 1 and an empty filter of trained terms."""
    monkeypatch.setattr(KnownTerms, "__init__", lambda self, _: setattr(self, "_parts", []))
    network = train_network(clinics, revision=1)
    critical = ["pulse 30", "RR 4", "RR 45", "sat 45%", "BP 120/80 -> 60/30", "airway swelling"]
    assert list_mild_findings(network, critical) == []
    trained = ["passed out", "irregular heartbeat"]
    assert network.answer_texts("0", [f"45 yo M c/o {text}" for text in trained]).ignored == {}


@mark_known_bug("A harmless remark can make an urgent note mild")
@pytest.mark.parametrize("remark", ["Alert and oriented x3.", "lives alone. took ibuprofen. hx HTN. " * 8])
def test_harmless_remark_keeps_urgent_labels(clinics, network, remark):
    texts = [text for clinic in clinics[:20] for text in clinic.test_texts]
    indices = network.answer_texts("0", texts).label_indices
    urgent = [f"{text}. {remark}" for text, index in zip(texts, indices, strict=True) if index in (0, 1)]
    assert len(urgent) > 100
    mild_share = np.mean(network.answer_texts("0", urgent).label_indices >= MILD_INDEX)
    with expect_known_bug():
        assert mild_share <= 0.01
