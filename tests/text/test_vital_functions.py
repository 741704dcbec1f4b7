"""Which statements about a vital function need training before a note gets a mild label."""

import pytest

from peermoe.text import TextFilter, Vocabulary
from peermoe.text.parsed_text import ParsedText
from peermoe.text.vital_functions import find_doubtful_statements
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def is_doubtful(statement):
    parsed = ParsedText(TextFilter(Vocabulary()).filter_text(f"45 yo M c/o cough. {statement}."))
    return any(find_doubtful_statements(parsed.tokens, parsed.polarities))


@pytest.mark.parametrize(
    "statement",
    [
        *("Vitals reviewed", "Vitals obtained", "Initial vitals charted", "BP rechecked", "Blood drawn"),
        *("Blood cultures sent", "Pulse ox applied", "Heart monitor attached", "Allergy alert band applied"),
        *("Hx heart failure", "History of heart problems", "No response to Tylenol", "Pain wakes her"),
        *("blood pressure normal", "needs blood pressure check", "hx of high blood pressure", "sat down"),
        *(
            "heart rate regular",
            "good air entry",
            "fell 1 hr ago",
            "alert, not confused",
            "c/o low back pain",
        ),
        *("talking, not eating", "not answering phone", "SpO2 normal"),
        *("Takes blood pressure pills", "Blood pressure slightly elevated", "Heart rate unchanged"),
        *("High blood pressure runs in family", "Chest rise symmetric", "Good air entry throughout"),
        *("Awake and alert, pain gone", "Breathing comfortably, cough gone", "Front of car crumpled"),
    ],
)
def test_routine_remark_is_harmless(statement):
    assert not is_doubtful(statement)


@pytest.mark.parametrize(
    "statement",
    [
        *("responds to pain", "Responsive to pain only", "responds to painful stimuli", "rousable to pain"),
        *("in PEA", "needs bagging", "chest compressions started", "no response to narcan", "heart failure"),
        *("BP not obtained", "no pulse noted", "no breathing noted", "Vitals unstable", "hx heart stopped"),
        *("pulse noted weak", "breathing noted to be shallow", "repeat BP unobtainable"),
        *("blood pressure noted very low", "low blood pressure", "heart rate very slow", "poor chest rise"),
        *("oxygen level very low", "O2 dropping", "SpO2 very low", "GCS falling", "code blue called"),
        *("was breathing, now not", "was talking but now is not", "awake earlier. Now not"),
        *("slumped over and silent", "not coming round"),
        *("very high pulse reading", "very high BP reading", "sats reading 0", "minimal response level"),
        *("pulse reading is not there", "blood pressure reading very low", "heart rate very fast"),
        *("air entry reduced", "crumpled to the floor"),
    ],
)
def test_possible_emergency_is_doubtful(statement):
    assert is_doubtful(statement)


@mark_known_bug("An indirect wording of an emergency can get a mild label")
@pytest.mark.parametrize(
    "statement", ["dropped like a stone", "face down in the bath", "blood pressure through the floor"]
)
def test_indirect_emergency_is_doubtful(statement):
    is_detected = is_doubtful(statement)
    with expect_known_bug():
        assert is_detected


@mark_known_bug("An unlisted remark about a vital function withholds mild labels")
def test_unlisted_routine_remark_is_harmless():
    is_detected = is_doubtful("Vitals faxed")
    with expect_known_bug():
        assert not is_detected
