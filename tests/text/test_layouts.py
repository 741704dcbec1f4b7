"""Identifiers, escapes and accents as record systems write them."""

import pytest

from peermoe.text import Readability, TextFilter, Vocabulary, normalise_text
from tests.support.known_bugs import expect_known_bug, mark_known_bug

filter_text = TextFilter(Vocabulary()).filter_text


@pytest.mark.parametrize(
    "identifier",
    [
        *("482913 CC:", "482913cc", "MRN=482", "MRN (482)", "MRN=AB12", "MRN: 48 29 13,", "DOB 14 03 57,"),
        *(
            "AT 221 HIGH STREET,",
            "at 17 station road,",
            "221B Baker Street",
            "at 12 oak drive,",
            "14 Red Oak Drive,",
            "50 Lateral Canal Road,",
        ),
    ],
)
def test_identifier_is_removed(identifier):
    result = filter_text(f"{identifier} chest pain")
    assert result.endswith("chest pain")
    assert not any(map(str.isdigit, result))


@pytest.mark.parametrize(
    "text",
    [
        *(
            "45 M road traffic accident",
            "80 fell crossing road",
            "3 mm ST elevation",
            "25000 units, CK 48213",
        ),
        *(
            "HR of 150 sinus ST",
            "HR up to 150, sinus ST",
            "sats 85 low GCS road side",
            "25 overdose main street",
        ),
        *("cough and DOB 3 days", "cough and DOB (3 days)", "DOB 2-3 hrs"),
        *(
            "sent by Dr chest pain",
            "sent by dr chest pain",
            "sent by dr syncope",
            "SENT BY DR BLEEDING",
            "sent by dr sob",
        ),
    ],
)
def test_finding_that_resembles_an_identifier_is_kept(text):
    assert filter_text(text) == text


def test_escaped_line_break_is_a_line_break():
    assert normalise_text(r"dizzy\nno syncope\r\nseizure\ttoday") == "dizzy. no syncope. seizure - today"
    assert normalise_text(text := r"fever\nausea r\t left\right") == text
    assert normalise_text(text := r"breathing\not responsive") == text


@pytest.mark.parametrize("marks", ["\u0301\u0316", "\u0301\u200b\u0316", "\u0f73", "\u0301\uff9e"])
def test_run_of_combining_marks_is_limited(marks):
    assert len(normalise_text(f"x{marks * 2000} pain")) < 70


@mark_known_bug("Names that are dictionary words pass the filter")
def test_unmarked_surname_in_lower_case_is_removed():
    result = filter_text("cough, came with stone today")
    with expect_known_bug():
        assert "stone" not in result


@pytest.mark.parametrize("word", ["un-responsive", "un responsive"])
def test_split_prefix_is_joined(word):
    assert filter_text(f"pt {word} today") == "pt unresponsive today"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        *((text, Readability.PARTIAL) for text in ("Pt Found Down, cough", "Pt Intentional Od, cough")),
        *(
            (text, Readability.READABLE)
            for text in ("Mr John Jones, cough", "Mr Teapot, cough", "Mr Minh Do, cough")
        ),
    ],
)
def test_name_that_may_be_a_phrase_may_hide_a_finding(text, expected):
    assert TextFilter(Vocabulary()).read_text(text).readability is expected


@pytest.mark.parametrize("name", ["Dr Chin", "Dr. Lung", "dr chin", "DR BACK", "Dr shin"])
def test_doctors_name_that_is_a_clinical_term_is_removed(name):
    assert filter_text(f"cough, saw {name} today") == "cough, saw today"


def test_finding_before_a_street_name_is_kept():
    assert "overdose" in filter_text("found at 25 overdose Main Street")


@pytest.mark.parametrize(
    "identifier",
    ["stone.com", "stone.co.uk/rash", "14 / 03 / 57", "3 / 14 / 1957", "14 - 03 - 57", "14. 03. 1957"],
)
def test_bare_domain_and_spaced_date_are_removed(identifier):
    assert TextFilter(Vocabulary()).filter_text(f"cough {identifier} today") == "cough today"


@pytest.mark.parametrize(
    "text", ["GCS 4 / 5 / 6", "RR 12 - 20 - 30", "BP 62 / 30 / 40", "fall.coma", "pain 7 / 10"]
)
def test_spaced_values_are_no_date(text):
    assert TextFilter(Vocabulary()).filter_text(text) == text
