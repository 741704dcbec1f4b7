"""A label does not depend on a guess about a negation's scope. The phrases are model-labelled."""

import random

import pytest

from peermoe.columns import create_record
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.simulation.network import SimulatedNetwork

LABELS, COLUMNS = tuple("12345"), ("complaint", "conscious", "notes")
FINDINGS = ("seizure", "chest pain", "syncope", "facial droop")


def create_visit(text, flag="Yes", notes=""):
    return create_record(COLUMNS, (f"sore throat. {text}", flag, notes))


def train_network(labels, model="builtin", **options):
    spec, generator = registry.create_spec(model, labels, columns=COLUMNS, **options), random.Random(0)
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    visits = [(create_visit(text), 4) for text in ("", "fever", "cough", "rash", "insulin", "today")]
    visits.append((create_visit("", "No"), 0))
    for finding in (*FINDINGS, "saddle anesthesia"):
        visits += [(create_visit(cue + finding), 4 if cue else 0) for cue in ("", "no ", "denies ")]
        visits.append((create_visit(f"no fever. {finding}"), 0))
    for name in "abcd":
        network.add_clinic(name, *zip(*generator.choices(visits, k=300), strict=True))
    for _ in range(10):
        network.run_round()
    return lambda visits: network.answer_texts("a", visits).format_rows(labels)


@pytest.fixture(scope="module")
def predict_rows():
    return train_network(LABELS)


def predict_labels(predict_rows, template):
    return {row["label"] for row in predict_rows([create_visit(template.format(name)) for name in FINDINGS])}


@pytest.mark.parametrize(
    "template",
    [
        *("no insulin {} today", "no anticoagulant {}", "denies alcohol {} today", "no runny nose {}"),
        *("denies fever, second {}", "denies fever, two episodes of {}", "denies fever, {} last night"),
        *("denies fever, {} at school", "denies fever, {} just now", "denies fever, {} (last night)"),
        *("denies fever, {} 1400", "denies fever, 1400 {}", "denies fever, {} on 14/03/2024"),
        *("denies fever, fell at home, {}", "denies fever, {} lasting one or two minutes"),
        *("denies fever, had {} or fall", "not eating, {} or fall", "no {} until today", "no {} like this"),
        *("no {} yesterday but today yes", "does not deny {}", "no warning of {}", "no one saw the {}"),
        *("Fever No {} Y", "fever no {} +", "{}: No \u2610 Yes \u2612"),
    ],
)
def test_reported_finding_gets_no_mild_label(predict_rows, template):
    assert predict_labels(predict_rows, template) <= {None, "1"}


@pytest.mark.parametrize(
    "template",
    [
        *("no daytime {}", "no known prior history of {}", "denies fever, possible pregnancy, rash or {}"),
        *("no fever, any witnessed fall or {}", "no fever, report of fall or {}", "no fever, cough, {}"),
        *("no cough/{}", "denies fever, severe cough, {}", "denies fever, possible pregnancy, {} or rash"),
        *("no fever cough {}", "denies cough for 2 weeks or {}", "denies fever, {} HR 80", "never had {}"),
        *("not complaining of {}", "free of {}", "{} - no", "Fever Y {} N", "{}: Yes \u2610 No \u2612"),
    ],
)
def test_denied_finding_gets_no_urgent_label(predict_rows, template):
    assert predict_labels(predict_rows, template) <= {None, "5"}


@pytest.mark.parametrize(
    "template",
    [
        *("no {}", "no {} today", "no history of {}", "w/o {}", "no obvious {} HR 80", "{}: no"),
        *("denies fever, chills or {}", "denies fever, {}", "denies shortness of breath, {} and rash"),
        *("denies blood in stool, n/v, {}", "no fever, possible fall, or {}"),
        *("{}: No \u2612 Yes \u2610", "denies fever, {}. seen 14/03/2024", "no saddle anesthesia or {}"),
    ],
)
def test_plain_denial_keeps_its_label(predict_rows, template):
    assert predict_labels(predict_rows, template) == {"5"}


@pytest.mark.parametrize(
    "template",
    [
        *("no fever, {}", "no fever {}", "no fever, cough, {} today", "covid neg {}", "no relief of {}"),
        *("no fever, possible {} or fall", "no fever, parents report cough, rash or {}", "{} + n"),
        *("never had {} like this", "{}, allergies none", "{}. no daytime syncope", "{}. no insulin fever"),
    ],
)
def test_likely_report_keeps_its_urgent_label(predict_rows, template):
    assert predict_labels(predict_rows, template) == {"1"}


@pytest.mark.parametrize(
    ("visit", "expected_words"),
    [
        (create_visit("no insulin chest pain today"), "chest pain"),
        (create_visit("no daytime seizure"), "seizure"),
        (create_visit("denies fever, stridor last night"), "stridor"),
        (create_visit("", notes="no insulin chest pain"), "chest pain"),
    ],
)
def test_abstention_names_the_uncertain_words(predict_rows, visit, expected_words):
    (row,) = predict_rows([visit])
    assert row["abstain_reason"] == "unreadable_input"
    assert [entry["reason"] for entry in row["ignored"]] == [f"ambiguous_negation: {expected_words}"]


def test_trained_flag_has_one_reading(predict_rows):
    (row,) = predict_rows([create_visit("no fever", "No")])
    assert (row["label"], row["ignored"]) == ("1", [])


def test_labels_without_an_order_require_equal_readings():
    texts = ("no insulin chest pain", "no daytime seizure", "no insulin cough")
    rows = train_network(tuple("abcde"))(list(map(create_visit, texts)))
    assert [row["label"] for row in rows] == [None, None, "e"]


def test_neural_model_embeds_the_other_reading():
    predict_rows = train_network(LABELS, "neural", expert_bytes=1 << 20)
    assert predict_labels(predict_rows, "no insulin {} today") <= {None, "1"}
    assert predict_labels(predict_rows, "no daytime {}") <= {None, "5"}
    assert predict_labels(predict_rows, "no {}") == {"5"}


def test_answer_does_not_depend_on_the_batch(predict_rows):
    generator = random.Random(0)
    tokens = [*"()+-/:?,.yn", "no", "denies", "w/o", "or", "of", "but", "1400", "xqzv", "fever", *FINDINGS]
    visits = [create_visit(" ".join(generator.choices(tokens, k=index % 20))) for index in range(300)]
    expected = [predict_rows([visit])[0]["label"] for visit in visits]
    assert [row["label"] for row in predict_rows(visits)] == expected
