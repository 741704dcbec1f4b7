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


@pytest.mark.parametrize("suffix", ["edu", "gov", "net", "org"])
@pytest.mark.parametrize("finding", ["syncope", "Syncopy", "chest pain", "sats 82", "T 39.5", "fall.syncope"])
def test_missing_space_before_a_top_level_domain_changes_nothing(finding, suffix):
    read_text = TextFilter(Vocabulary()).read_text
    assert read_text(f"{finding}.{suffix} given") == read_text(f"{finding}. {suffix} given")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("not-breathing-1400", "not breathing"),
        ("seizure@10.30", "seizure @ 10.30"),
        ("1400-not breathing", "not breathing"),
        ("passed out-1400", "passed out"),
        ("14/03/2024-Syncope", "Syncope"),
        ("syncope/1400", "syncope"),
        ("fell-1400/unresponsive", "fell /unresponsive"),
    ],
)
def test_finding_that_is_attached_to_a_time_or_a_location_is_kept(text, expected):
    assert filter_text(text) == expected


@pytest.mark.parametrize(
    ("identifier", "expected"),
    [
        *(
            (identifier, Readability.PARTIAL)
            for identifier in (
                *("blue.edu", "down.net", "syncope.com", "syncope.nhs.uk", "syncope@work.no"),
                *("syncope.jo@x.com", "jo@x.com.syncope", "www.x.com,syncope"),
                *("Stone, 14 / 03 / 57", "Stone 14/03/57", "Burns, 14.03.1957"),
                *("Stone DOB 14/03/57", "Stone, MRN 12345", "Burns (NHS 482 193 1234)"),
                *("collapsed@home.now", "cath@live.ca", "ed@live.ie", "Cath@health.on.ca"),
                *("cancer.org/smith", "Stone@10.30", "Quarrington@10.30.fell"),
                *("MRI-2023-negative", "MRI-2023-negitive", "PCR-14/03/2024-neg", "ECG-1400-no"),
                *("1400-neg", "1400-absent", "1400-none", "neg-ECG-1400", "seizure-denied-1400"),
            )
        ),
        *(
            (identifier, Readability.READABLE)
            for identifier in (
                *("quarrington.edu", "stone.com", "jo.smith@example.org", "https://x.org/asthma"),
                *("EMS-4821", "smith-12345", "march-2024", "MRN pain-12345"),
                *("NO-482193", "No/482193"),
            )
        ),
    ],
)
def test_removed_identifier_that_may_include_a_finding_is_reported(identifier, expected):
    result = TextFilter(Vocabulary()).read_text(f"cough {identifier} today")
    assert (result.text.replace(",", ""), result.readability) == ("cough today", expected)


@pytest.mark.parametrize(
    "text", ["Kidney Stone, 14/03/24", "had TIA 14/03/24", "Burns 1400", "Burns, 03/2019"]
)
def test_finding_that_is_a_surname_is_kept_before_its_date(text):
    assert filter_text(text) == text.rpartition(" ")[0]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Visit-No-482193: syncope", "Visit: syncope"),
        ("482193-NO: syncope", "syncope"),
        ("seizure (MRI-2023-negative)", "seizure"),
    ],
)
def test_cue_without_an_object_is_removed_with_its_identifier(text, expected):
    assert filter_text(text) == expected
