"""Every part of a note is used or reported, in each shipped model. The wordings are model-labelled."""

import html
import itertools
import random
import re
import textwrap

import numpy as np
import pytest

from peermoe.columns import create_record
from peermoe.data.generate import LABELS, generate_clinics
from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.model.prediction import ABSTAINED
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text.emergency_list import search_emergency_terms

# The other vital signs stay in the text.
COLUMN_PATTERNS = {
    "heartrate": r"(?:HR|pulse) (\d+)",
    "sbp": r"(?:BP|bp) (\d+)/\d+",
    "o2sat": r"(?:SpO2|sat) (\d+)%",
}
VITAL_SIGN_PATTERN = re.compile(r" ?\b(?:HR|pulse|BP|bp|RR|resp|SpO2|sat|T|temp) \d[\d./]*%?")
MODEL_SETTINGS = {
    "builtin": {},
    "neural": {"expert_bytes": 200_000},
    "transformer": {
        "expert_bytes": 1,
        "options": {"max_training_note_count": 8, "routed_experts_per_round": 1},
    },
}
# Each starts with a normal value.
SWEEPS = {
    "HR {}": [(80, 104, 115, 135, 160, 200, 260), (80, 55, 45, 35, 20, 0)],
    "BP {}/40": [(120, 95, 85, 75, 60, 45), (120, 165, 190, 225, 280)],
    "SpO2 {}%": [(98, 93, 91, 87, 82, 72, 55, 30)],
    "RR {}": [(16, 22, 28, 40, 70), (16, 10, 7, 3)],
    "T {}": [(36.8, 38.2, 39.3, 40.5, 43.0), (36.8, 35.5, 33.0, 28.0)],
    "GCS {}": [(15, 14, 10, 7, 3)],
}
SPELLINGS = (
    "HR {0} BP {1}/{2} SpO2 {3}%",
    "pulse {0}, B/P {1}/{2}, SaO2 {3}%",
    "Heart rate: {0}\nBlood pressure: {1}/{2} mmHg\nO2 sat: {3} %",
    "HR (!) {0} BP (!) {1}/{2} SpO2 (!) {3}%",
    "BP is {1}/{2}; SpO2 of {3}%; {0} bpm",
    "HR\tBP\tSpO2\n{0}\t{1}/{2}\t{3}",
    "<table><tr><td>HR</td><td>{0}</td></tr><tr><td>BP</td><td>{1}/{2}</td></tr></table>{3}% RA",
)
SUBJECTS = ("airway", "breathing", "pulse", "heartbeat", "respirations", "circulation", "consciousness")
STATEMENTS = (
    "{} absent",
    "no {}",
    "{}: none",
    "{} has ceased",
    "cannot detect any {}",
    "{} is failing",
    "no\n{}",
)
OTHER_EMERGENCIES = (
    *(
        "can not breathe",
        "isn't breathing",
        "no palpable carotid pulse",
        "nonresponsive",
        "throat is closing",
    ),
    *("lips are turning grey", "won't wake up", "Conscious: N", "tongue getting huge", "gone floppy"),
)
UNSEEN_WORDS = "belongings spouse lobby paperwork blanket umbrella invoice taxi locker wallet folded".split()  # noqa: SIM905


class Network:
    def __init__(self, model, has_columns):
        self._names = ["text", *COLUMN_PATTERNS] if has_columns else []
        spec = registry.create_spec(model, LABELS, columns=self._names, **MODEL_SETTINGS[model])
        self._network = SimulatedNetwork(
            registry.load_model(spec), registry.create_aggregator(spec), create_matcher("usage", spec)
        )
        clinics = list(generate_clinics("iid", 16, seed=5))
        visits = [visit for c in clinics for visit in zip(c.train_texts, c.train_labels, strict=True)]
        for index in range(4):
            texts, labels = zip(*visits[index::4][:600], strict=True)
            notes = list(map(self._move_to_columns, texts))
            self._network.add_clinic(str(index), notes, list(map(LABELS.index, labels)))
        for index in range(7):
            self._network.run_round(fits_personal_parts=index == 6)
        self.texts = random.Random(0).sample([text for c in clinics for text in c.test_texts], 400)
        self.complaints = [VITAL_SIGN_PATTERN.sub("", text).rstrip(". ") + "." for text in self.texts]

    def _move_to_columns(self, text):
        if not self._names:
            return text
        matches = [re.search(pattern, text) for pattern in COLUMN_PATTERNS.values()]
        values = [match[1] if match else "" for match in matches]
        return create_record(self._names, [re.sub("|".join(COLUMN_PATTERNS.values()), "", text), *values])

    def predict_texts(self, texts, uses_columns=False):
        return self._network.answer_texts(
            "0", list(map(self._move_to_columns, texts) if uses_columns else texts)
        )


@pytest.fixture(
    scope="module",
    params=[
        pytest.param(item, id=name)
        for item in itertools.product(MODEL_SETTINGS, (False, True))
        for name in [f"{item[0]}-{'columns' if item[1] else 'text'}"]
    ],
)
def network(request):
    pytest.importorskip(
        {"builtin": "numpy", "neural": "onnxruntime", "transformer": "transformers"}[request.param[0]]
    )
    return Network(*request.param)


def check_equal_answers(network, texts, expected_texts):
    actual, expected = network.predict_texts(texts), network.predict_texts(expected_texts)
    # An encoder's rounding depends on the other notes of its batch.
    is_different = np.abs(actual.probabilities - expected.probabilities).max(axis=1) > 0.02
    assert [text for text, differs in zip(texts, is_different, strict=True) if differs] == []


def check_monotonicity(network, uses_columns):
    generator, series = random.Random(1), []
    for complaint, (template, sweeps) in itertools.product(network.complaints[:10], SWEEPS.items()):
        others = [t.format(generator.choice(s[0][:4])) for t, s in SWEEPS.items() if t != template]
        prefix = " ".join([complaint, *generator.sample(others, 2)])
        series += [[f"{prefix} {template.format(value)}" for value in sweep] for sweep in sweeps]
    predictions = network.predict_texts([text for texts in series for text in texts], uses_columns)
    indices = iter(predictions.probabilities.argmax(axis=1).tolist())
    labels = [[next(indices) for _ in texts] for texts in series]
    assert [
        (t[0], row) for t, row in zip(series, labels, strict=True) if row != sorted(row, reverse=True)
    ] == []
    assert np.mean([row[-1] < row[0] for row in labels]) > 0.1


def check_untrained_values(network):
    texts = [
        f"30 yo F c/o sore throat. {value}" for value in ("SpO2 60%", "72% on 4L NC", "smoker: no BP 50/30")
    ]
    predictions = network.predict_texts(texts)
    assert predictions.label_indices.max() < 2
    assert all(
        "untrained_value" in dict(map(reversed, predictions.ignored[row])) for row in range(len(texts))
    )


def check_spellings(network):
    generator, texts, expected = random.Random(2), [], []
    for complaint, spelling in itertools.product(network.complaints[:8], SPELLINGS[1:]):
        values = [generator.randint(*bounds) for bounds in ((45, 170), (75, 190), (42, 70), (80, 99))]
        texts.append(f"{complaint}\n{spelling.format(*values)}")
        expected.append(f"{complaint} {SPELLINGS[0].format(*values)}")
    check_equal_answers(network, texts, expected)


def check_layouts(network):
    generator, texts = random.Random(3), [text for text in network.texts[:80] if len(text) > 80]
    wrapped = [textwrap.fill(text, generator.randint(48, 80), break_on_hyphens=False) for text in texts]
    check_equal_answers(network, wrapped, texts)
    head = "<!DOCTYPE html><html><head><title>Head</title><style>.x { display: none }</style></head><body>"
    struck = ("<s>no </s>", "<del>denies </del>", '<b class="x">no </b>', "<!-- no -->", "")
    documents = [
        head
        + "<p>{}</p></body>".format(
            re.sub(r"(?<=\. )", lambda _: generator.choice(struck), html.escape(text))
        )
        for text in texts
    ]
    check_equal_answers(network, documents, texts)


def check_unseen_words(network):
    generator, texts = random.Random(4), network.complaints[:60]
    sentences = [" ".join(generator.sample(UNSEEN_WORDS, 2)) for _ in texts]
    check_equal_answers(network, [f"{t} {s}." for t, s in zip(texts, sentences, strict=True)], texts)


def check_repetitions(network):
    texts = network.complaints[:20]
    check_equal_answers(
        network,
        [text + " family at bedside." * 50 for text in texts],
        [text + " family at bedside." * 3 for text in texts],
    )


def check_emergencies(network):
    phrases = [
        *(template.format(subject) for subject in SUBJECTS for template in STATEMENTS),
        *OTHER_EMERGENCIES,
    ]
    indices = network.predict_texts([f"55 yo F here for rash. {phrase}." for phrase in phrases]).label_indices
    assert [phrase for phrase, index in zip(phrases, indices, strict=True) if index >= 2] == []


def check_abstentions(network):
    """2,400 notes leave some emergencies untrained, which are rightly withheld and so are left out."""
    generator = random.Random(5)
    remarks = (
        *("Airway patent, breathing normally.", "Alert and oriented.", "Denies mucosal lesions."),
        *("No respiratory distress.", "Pulses intact distally.", "Patient came by ambulance."),
    )
    texts = [
        f"{text}. {generator.choice(remarks)}" for text in network.texts if not search_emergency_terms(text)
    ]
    assert np.mean(network.predict_texts(texts, uses_columns=True).label_indices == ABSTAINED) <= 0.01


CHECKS = {
    "worse_value_in_text_is_never_milder": lambda network: check_monotonicity(network, uses_columns=False),
    "worse_value_in_column_is_never_milder": lambda network: check_monotonicity(network, uses_columns=True),
    "untrained_value_gets_no_mild_label": check_untrained_values,
    "spelling_of_vital_signs_changes_nothing": check_spellings,
    "wrapping_and_markup_change_nothing": check_layouts,
    "unseen_words_add_no_weight": check_unseen_words,
    "repeated_remark_adds_no_weight": check_repetitions,
    "untrained_emergency_gets_no_mild_label": check_emergencies,
    "ordinary_notes_are_answered": check_abstentions,
}


@pytest.mark.parametrize("name", CHECKS)
def test_property(network, name):
    CHECKS[name](network)
