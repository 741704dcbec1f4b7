import random

import numpy as np
import pytest

from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.builtin.features import extract_features
from peermoe.model.builtin.spec import Options
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import TextFilter, Vocabulary


def get_terms(text):
    filtered_text = TextFilter(Vocabulary()).filter_text(text)
    return set(extract_features([filtered_text], Options()).terms.hashes.tolist()) - {0}


@pytest.mark.parametrize(
    "text",
    [
        *(
            "denies cough, syncope",
            "Denies cough, nausea, rash, chills and syncope.",
            "denies: cough, syncope",
        ),
        *("no cough, syncope or rash", "no cough, rash, or syncope", "negative for cough, syncope"),
        *(
            "denies shortness of breath or syncope",
            "denies xqzv, syncope",
            "no xqzv or syncope",
            "w/o syncope",
        ),
        *("+cough -syncope", "+ cough, -syncope", "(+) cough (-) syncope", "cough (+) syncope (-)"),
        *("syncope (-) cough (+)", "syncope- cough+", "cough +, syncope -", "syncope -ve", "-ve syncope"),
        *(
            "syncope: no",
            "syncope: no cough: yes",
            "syncope? No.",
            "syncope=N",
            "syncope absent",
            "nosyncope",
        ),
        *(
            "syncope denied",
            "[x] cough [ ] syncope",
            "\u2611 cough \u2610 syncope",
            "no recent severe syncope",
        ),
        *("+ cough, - syncope", "dneies syncope"),
    ],
)
def test_finding_is_negated(text):
    assert get_terms("syncope").isdisjoint(get_terms(text))
    assert get_terms("no syncope") & get_terms("nil syncope") <= get_terms(text)


@pytest.mark.parametrize(
    "text",
    [
        *("no fevr sudden syncope", "no xqzv syncope", "denies any xqzv syncope", "no cough but syncope"),
        *(
            "denies cough. syncope",
            "denies cough, reports syncope",
            "denies cough, syncope x2",
            "no cough, syncope",
        ),
        *("denies cough, syncope since noon", "denies cough, sudden syncope", "denies cough c/o syncope"),
        *("no cough +syncope", "denies cough, +syncope", "-cough +syncope", "(-) cough (+) syncope"),
        *("cough (-) syncope (+)", "cough: no syncope: yes", "cough: no, syncope", "covid negative, syncope"),
        *(
            "syncope ECG neg",
            "-cough\n-syncope",
            "- cough\n- syncope",
            "near-syncope, +cough",
            "+cough - syncope",
        ),
        *("not eating and syncope", "syncope: no cough", "cough denied, syncope", "syncope: n/v"),
        *("syncope- cough", "syncope (-) cough", "no cough or rash, syncope"),
    ],
)
def test_finding_is_affirmed(text):
    assert get_terms("syncope") <= get_terms(text)


@pytest.mark.parametrize(
    ("affirmation", "negation"),
    [(("Reports ", ", "), ("Denies ", ", ")), (("", ", "), ("No ", ", ")), (("+", " +"), ("-", " -"))],
)
def test_network_learns_a_label_that_depends_on_one_item_of_a_list(affirmation, negation):
    generator = random.Random(0)

    def generate_note():
        symptoms = generator.sample(["cough", "nausea", "headache", "rash", "syncope"], 5)
        count = generator.randrange(5)
        groups = (affirmation, symptoms[:count]), (negation, symptoms[count:])
        clauses = [prefix + separator.join(items) for (prefix, separator), items in groups if items]
        return "Unwell. " + ". ".join(clauses), int("syncope" in symptoms[:count])

    spec = registry.create_spec("builtin", ("a", "b"))
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    for name in "abcd":
        network.add_clinic(name, *zip(*(generate_note() for _ in range(300)), strict=True))
    for _ in range(10):
        network.run_round()
    texts, labels = zip(*(generate_note() for _ in range(300)), strict=True)
    assert np.mean(network.answer_texts("a", texts).label_indices == labels) >= 0.95


@pytest.mark.parametrize(
    "prefix",
    ["no improvement in", "no relief from", "not walking due to", "no pmh here for", "no hx p/w", "no fever"],
)
def test_a_negation_does_not_reach_the_next_finding(prefix):
    assert get_terms("syncope") <= get_terms(f"{prefix} syncope")


@pytest.mark.parametrize(
    "text",
    [
        *("covid neg syncope", "COVID negative syncope", "PMH: nil syncope"),
        *("-syncope\n-cough\n-covid +", "syncope- started today. HIV+"),
    ],
)
def test_another_findings_result_negates_no_complaint(text):
    assert get_terms("syncope") <= get_terms(text)


@pytest.mark.parametrize(
    "delimiter",
    [
        *(" - ", " -- ", "--", "\u2014", " \u2013 ", " -> ", "->", "-->", " => ", " > ", "\u2192"),
        *("\t", "\\t", "</td><td>", " (", ") ", " [", "] ", "} ", " * ", " ~ ", " // ", " \u00b7 "),
        " \u26a0\ufe0f",
    ],
)
def test_delimiter_ends_the_scope_of_a_negation(delimiter):
    for negation in ("not witnessed", "denies vomiting", "no cough or phlegm"):
        assert get_terms("syncope") <= get_terms(f"{negation}{delimiter}syncope")
    for negation in ("trauma denied", "fever: no"):
        assert get_terms("syncope") <= get_terms(f"syncope{delimiter}{negation}")


@pytest.mark.parametrize(
    "text",
    [
        *(
            "not eating syncope",
            "not eating-syncope",
            "syncope - denied (L) arm pain",
            "syncope - **denied** injury",
            "syncope: no #NOF",
            "syncope - (neg) ECG",
            "[x] syncope [ ] (L) weakness",
            "syncope - denied - fever",
            "not witnessed-syncope",
            "not tolerating fluids/syncope",
            "no phlegm / syncope",
            "no phlegm & syncope",
        ),
        *("denies vomiting had syncope", "fever - no syncope - yes", "fever - denies - syncope"),
        *("no cough (syncope) or rash", "denies cough / syncope today"),
        *(
            "can not rule out syncope",
            "not sure if syncope",
            "not first syncope",
            "no warning before syncope",
            "denies fever-syncope today",
        ),
    ],
)
def test_statement_after_a_negated_item_is_affirmed(text):
    assert get_terms("syncope") <= get_terms(text)


@pytest.mark.parametrize(
    "text",
    [
        *("denies - cough, syncope", "denies\tsyncope", "no\tsyncope", "denies (cough, syncope)"),
        *("syncope - denied", "syncope (denied)", "denies cough (dry), syncope", "no cough (dry) or syncope"),
        *("denies cough / rash / syncope", "denies cough & syncope", "no near-syncope", "no **syncope**"),
        *("fall (no syncope)", "fall - no syncope", "fall - denies syncope", "has not had syncope"),
        *("no prior syncope", "denies any prior syncope", "no clear syncope", "denies having had syncope"),
        *("denies pain when walking or syncope", "no # or syncope", "no signs / symptoms of syncope"),
        *("w / o syncope", "denies syncope today", "has not experienced syncope", "not had any syncope"),
    ],
)
def test_delimiter_inside_a_negation_keeps_its_scope(text):
    assert get_terms("syncope").isdisjoint(get_terms(text))


@pytest.mark.parametrize("separator", [" ", "-"])
@pytest.mark.parametrize(
    ("negation", "finding"),
    [
        *((negation, "syncope") for negation in ("no phlegm", "no insulin", "denies phlegm", "nil alcohol")),
        *(
            (negation, "chest pain")
            for negation in ("no palpitations", "no dysuria", "without numbness", "no fever or chills")
        ),
    ],
)
def test_finding_of_a_run_on_clause_is_affirmed(negation, separator, finding):
    assert get_terms(finding) <= get_terms(f"{negation}{separator}{finding} today")


@pytest.mark.parametrize(
    "text",
    [
        *("no palpitations/syncope", "no shortness of breath", "no seizure-like activity", "no h/o syncope"),
        *(
            "no exertional syncope",
            "no frank syncope",
            "no longer unresponsive",
            "did not become unconscious",
        ),
        *("no fever or breathing difficulty", "no tibia fracture", "no alcohol withdrawal seizure"),
        *("denies phlegm palpitations syncope", "no cough nor syncope"),
        *("no prev seizure", "no childhood seizure", "no complete syncope", "denies fever or prev seizure"),
        *("no coughing blood", "no coughing up blood"),
    ],
)
def test_last_word_of_one_negated_phrase_is_negated(text):
    assert get_terms(text.replace("/", " ").split()[-1]).isdisjoint(get_terms(text))


@pytest.mark.parametrize(
    "text",
    [
        *("denied fever, reported seizure", "denied fever and complained of seizure"),
        *("denies fever, wife witnessed seizure", "denies fever, parents report cough, seizure"),
        *("denies fever, active seizure", "denies fever, new seizure", "denies fever, suspected seizure"),
        *("no fever, possible seizure or syncope", "no fever, possible syncope or seizure"),
        *("not eating, seizure or syncope this morning", "denies fever, witnessed seizure"),
    ],
)
def test_reported_finding_after_a_negated_item_is_affirmed(text):
    assert get_terms("seizure") <= get_terms(text)


@pytest.mark.parametrize(
    "text",
    [
        *("denies fever, witnessed seizure, or syncope", "denies fever, new weakness or seizure"),
        *("denies fever, possible pregnancy, cough, or seizure", "denies new weakness, new seizure"),
        *("denies fever, new medications, seizure", "denies fever, blurred vision, seizure"),
        *("no fever or witnessed seizure", "no fever, cough or seizure reported"),
        *("no LOC, witnessed seizure or vomiting", "not vomiting, diarrhea or seizure"),
        *("not associated with fever, seizure or syncope", "not experiencing fever, seizure or syncope"),
    ],
)
def test_qualified_item_does_not_end_a_negated_list(text):
    assert get_terms("seizure").isdisjoint(get_terms(text))
