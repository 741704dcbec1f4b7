"""A template's layout, or a wrapped line, changes no finding's polarity."""

import pytest

from peermoe.text import TextFilter, Vocabulary, normalise_text
from peermoe.text.negation import NEGATED
from peermoe.text.parsed_text import ParsedText
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def list_negated_words(text):
    parsed = ParsedText(TextFilter(Vocabulary()).filter_text(text))
    pairs = zip(parsed.tokens, parsed.polarities, strict=True)
    return {token.decode() for token, polarity in pairs if polarity == NEGATED} & {"fever", "rash", "syncope"}


@pytest.mark.parametrize(
    "denial",
    [
        *("Denies:\nfever\nrash\n", "Denies:\r\n- fever\r\n- rash", "**Denies:**\n\n1. fever\n2. rash"),
        *("Pertinent negatives:\n\u2022 fever\n\u2022 rash", "ROS negative for:\nfever\nrash"),
        *("Denies any of the following: fever, rash", "denies\nfever or\nrash", "Absent: fever, rash"),
        "Walked in. Pt denies\nfever or rash\n",
        *("Fever: False\nRash: not present", "Fever\nNo\nRash\nNo", "\u00d8 fever, \u00f8 rash"),
        *("\u274c fever\n\u274c rash", "<h3>Denies</h3><ul><li>fever</li><li>rash</li></ul>"),
    ],
)
def test_template_denies_only_its_own_findings(denial):
    assert list_negated_words(f"Headache.\n{denial}\nSyncope") == {"fever", "rash"}


@pytest.mark.parametrize(
    "text",
    [
        *(
            "fever: no\nsyncope",
            "no fever\nsyncope",
            "fever\nno\nsyncope\nyes",
            "Denies:\n- fever\n+ syncope",
        ),
        *("Denies:\nfever\n\nsyncope", "Denies:\nfever\nReports:\nsyncope", "Denies:\nfever\nsyncope x2"),
        "45 M, fell off a ladder at noon. no fever\nsyncope",
    ],
)
def test_finding_on_a_later_line_stays_affirmed(text):
    assert list_negated_words(text) == {"fever"}


@pytest.mark.parametrize(
    "prefix",
    [
        *("- trauma denied\n- ", "1. trauma denied\n2. ", "- pt denies\n- ", "Smoking denied\n- "),
        *("<ul><li>trauma denied</li><li>", "Smoking:\nDenies\n- ", "- reflexes absent\n- "),
        *("Allergies\nDenied\n- ", "<h4>Allergies</h4><p>Denies</p><ul><li>"),
        *("Smoking: pt denies\n", "Allergies: denies any\n", "Asked about alcohol, denies\n"),
        *("Smoker: is not\n", "Walked in with his wife at noon, and trauma denied\n"),
        *("Covid: negative Symptoms: ", "Covid negative Symptoms: ", "Alcohol: denies\tSymptoms: "),
        *("Drugs: denies Symptoms:\n- ", "Pertinent positives and negatives: ", "Positives/negatives:\n- "),
    ],
)
@pytest.mark.parametrize("findings", ["syncope, rash", "Syncope, rash", "SYNCOPE"])
def test_complete_denial_does_not_negate_later_findings(prefix, findings):
    assert list_negated_words(f"58 yo M\n{prefix}{findings}") == set()


@pytest.mark.parametrize(
    "text", ["is not\nbreathing", "rash. no\npulse", "found\ndown", "unable to\nbreathe"]
)
def test_divided_phrase_is_joined(text):
    assert normalise_text(text) == text.replace("\n", " ")


def test_wrapped_prose_without_punctuation_is_joined():
    text = "81YOM FROM THE NURSING HOME\nROLLED OUT OF BED STRIKING HIS\nHEAD ON THE NIGHT STAND"
    assert normalise_text(text) == text.replace("\n", " ")


def test_hyphenated_word_is_joined():
    assert normalise_text("unrespon-\nsive") == "unresponsive"


@mark_known_bug("A note that is wrapped at under 60 characters can read differently")
def test_short_wrapped_note_is_joined():
    """`high sugars` above `overnight cough` has the same shape, and is a list."""
    with expect_known_bug():
        assert normalise_text("sudden tearing chest\npain") == "sudden tearing chest pain"
