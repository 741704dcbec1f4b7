"""Critical input gets no mild label, and a stored network keeps its trained phrases."""

import re
from types import SimpleNamespace

import numpy as np
import pytest

from peermoe.data.generate import LABELS, generate_clinics
from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.model.builtin.known_words import KnownTerms
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text.emergency_list import EMERGENCY_TERMS
from tests.support.known_bugs import expect_known_bug, mark_known_bug

MILD_INDEX = 2


@pytest.fixture(scope="module")
def clinics():
    return list(generate_clinics("iid", 60, seed=2))


def train_network(clinics, revision, label_order=LABELS):
    spec = registry.create_spec("builtin", LABELS, options={"revision": revision})
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher("usage", spec)
    )
    visits = [visit for c in clinics for visit in zip(c.train_texts, c.train_labels, strict=True)]
    for index in range(6):
        texts, labels = zip(*visits[index::6][:1500], strict=True)
        network.add_clinic(str(index), list(texts), list(map(label_order.index, labels)))
    for index in range(8):
        network.run_round(fits_personal_parts=index == 7)
    return network


@pytest.fixture(scope="module")
def network(clinics):
    return train_network(clinics, revision=3)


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


def measure_mild_share(clinics, network, template):
    """Return the share of the urgent notes that get a mild label in `template`."""
    texts = [text for clinic in clinics[:20] for text in clinic.test_texts]
    indices = network.answer_texts("0", texts).label_indices
    urgent = [template.format(text) for text, index in zip(texts, indices, strict=True) if index in (0, 1)]
    assert len(urgent) > 100
    return np.mean(network.answer_texts("0", urgent).label_indices >= MILD_INDEX)


@pytest.mark.parametrize(
    "template",
    [
        *("{}. Alert and oriented x3.", "{}. and", "{}. Denies recent travel"),
        *("{}. Wearing ID band on left wrist", "{}. Son will bring medication list to the desk later"),
        "{}. " + "lives alone. took ibuprofen. hx HTN. " * 8,
    ],
)
def test_harmless_remark_keeps_urgent_labels(clinics, network, template):
    assert measure_mild_share(clinics, network, template) <= 0.01


@pytest.mark.parametrize(
    ("template", "max_share"), [("Alert and oriented x3. {}", 0.03), ("{}. Sore throat", 0.2)]
)
def test_leading_remark_and_second_complaint_keep_most_urgent_labels(clinics, network, template, max_share):
    assert measure_mild_share(clinics, network, template) <= max_share


@mark_known_bug("A mild complaint or a remark can make an urgent note mild")
def test_leading_mild_complaint_keeps_urgent_labels(clinics, network):
    mild_share = measure_mild_share(clinics, network, "Sore throat. {}")
    with expect_known_bug():
        assert mild_share <= 0.01


def test_worse_vital_sign_beside_a_remark_is_never_milder(clinics, network):
    notes = [text.partition(". ")[0] for text in clinics[0].test_texts]
    labels = [
        network.answer_texts(
            "0", [f"{note}. Wearing ID band on wrist. SpO2 {value}%" for note in notes]
        ).probabilities.argmax(axis=1)
        for value in (98, 93, 91, 88, 84)
    ]
    assert (np.diff(labels, axis=0) <= 0).all()
    assert (labels[0] != labels[-1]).any()


@pytest.mark.parametrize("remark", ["Wearing ID band on left wrist", "Sore throat"])
def test_worse_vital_sign_beside_a_remark_keeps_acuity_1(clinics, network, remark):
    notes = [re.sub(r"(SpO2|sat) \d+%", "", text) for clinic in clinics[:20] for text in clinic.test_texts]
    labels = [
        network.answer_texts(
            "0", [f"{note}. {remark}. SpO2 {value}%" for note in notes]
        ).probabilities.argmax(axis=1)
        for value in (98, 91, 84, 78)
    ]
    assert (np.diff(labels, axis=0) <= 0).all()


@pytest.mark.parametrize("label_order", ["54321", "24153"])
def test_reversed_or_unordered_labels_are_not_scored_without_remarks(clinics, label_order):
    texts = [text for clinic in clinics[:20] for text in clinic.test_texts]
    expected = [label_order.index(label) for clinic in clinics[:20] for label in clinic.test_labels]
    old_accuracy, accuracy = (
        np.mean(
            train_network(clinics, revision, label_order).answer_texts("0", texts).label_indices == expected
        )
        for revision in (2, 3)
    )
    assert accuracy >= old_accuracy - 0.01


@mark_known_bug("A reversed scale from 1 to 5 can be taken as acuities")
def test_reversed_scale_without_emergency_words_is_not_scored_without_remarks(clinics):
    pattern = re.compile("|".join(EMERGENCY_TERMS), re.I)
    clinics = [
        SimpleNamespace(
            train_texts=[pattern.sub("", text) for text in c.train_texts], train_labels=c.train_labels
        )
        for c in clinics
    ]
    old_indices, indices = (
        train_network(clinics, revision, "54321").answer_texts("0", clinics[0].train_texts).label_indices
        for revision in (2, 3)
    )
    with expect_known_bug():
        assert np.mean(indices == old_indices) >= 0.97


def test_low_blood_pressure_in_words_gets_no_mild_label(network):
    assert list_mild_findings(network, ["blood pressure noted very low", "was breathing, now not"]) == []


def test_clause_with_one_untrained_word_keeps_its_expert(clinics, network):
    texts = [text for clinic in clinics[:20] for text in clinic.test_texts]
    routes, other_routes = (
        network.trainers["0"].route_texts(notes, network.shared).experts
        for notes in (texts, [text.replace(". ", " apparently. ", 1) for text in texts])
    )
    assert np.mean([route != other for route, other in zip(routes, other_routes, strict=True)]) < 0.02
