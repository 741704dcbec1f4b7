import pytest

from peermoe.text import TextFilter, Vocabulary
from peermoe.text.vocabulary import VOCABULARY_FILE

TEXT_FILTER = TextFilter(Vocabulary())
filter_text = TEXT_FILTER.filter_text

# Each is one edit from a clinical word, or concatenates vocabulary words.
SURNAMES = [
    *("Feaver", "Rasch", "Hart", "Paine", "Pian", "Jain", "Gough", "Strok", "Lunger", "Tumer", "Armstrong"),
    *("Blackburn", "Goodheart", "Headley", "Hipp", "Legg", "Lipp", "Shinn", "Chinn", "Foote", "Colin"),
]
INVENTED_SURNAMES = [
    "Fevr",
    "Coughe",
    "Nausia",
    "Sepsys",
    "Asthmah",
    "Siezure",
    "Stridar",
    "Backpain",
    "Vertiga",
]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("no fevr severe chest pain", "no fever severe chest pain"),
        ("anaphalaxis after bee sting", "anaphylaxis after bee sting"),
        ("numonia, diarea, hemmorage, vomitting", "pneumonia, diarrhea, hemorrhage, vomiting"),
        ("chestpain nofever shortnessofbreath", "chest pain no fever shortness of breath"),
        ("painx3 days SpO2100%", "pain x3 days SpO2 100%"),
        ("Severe Chest Pian", "Severe Chest Pain"),
        ("Shortness Of Breth", "Shortness Of Breath"),
        ("Found Down Not Respnding", "Found Down Not Responding"),
        ("Pt Colapsed At Home", "Pt Collapsed At Home"),
        ("Head Injry After Fall", "Head Injury After Fall"),
        ("Back Pain Xqzv After Fall", "Back Pain After Fall"),
        ("PT UNRESPONSVE, CARDIAC AREST", "PT UNRESPONSIVE, CARDIAC ARREST"),
        ("john smith anaphalaxis", "anaphylaxis"),
        ("hyprtension today", "today"),
        ("BG 48151623, BG 1957-03-14, sugar 555 1234, cough 1200", "BG, BG, sugar, cough"),
    ],
)
def test_filtered_text(text, expected):
    assert filter_text(text) == expected


@pytest.mark.parametrize(
    "text", ["BG 1200", "BG1200.", "glucose was >1200", "CK of 25000, lipase: 3400", "SBP 62.0000 T 38.6667"]
)
def test_long_value_of_a_measurement_is_kept(text):
    assert filter_text(f"MRN 4815, {text}") == text


@pytest.mark.parametrize("change_case", [str, str.lower, str.upper])
@pytest.mark.parametrize(
    "template", ["Zebulon {}, MRN 12. cough", "Mrs {} fell", "{}, Zebulon. cough", "Name: {}. cough"]
)
def test_surname_near_a_clinical_word_does_not_change_the_result(template, change_case):
    names = ["Quarrington", *INVENTED_SURNAMES, *SURNAMES]
    results = {name: filter_text(change_case(template.format(name))) for name in names}
    assert results == dict.fromkeys(names, results["Quarrington"])


@pytest.mark.parametrize(
    "template", ["{} c/o cough", "cough, seen by {}", "cough, came with {}", "{}, 45F, fell"]
)
def test_context_marks_an_unlisted_surname(template):
    expected = filter_text(template.format("Quarrington"))
    assert [name for name in INVENTED_SURNAMES if filter_text(template.format(name)) != expected] == []


@pytest.mark.parametrize("change_case", [str.title, str.lower, str.upper])
def test_listed_name_is_removed_without_context(change_case):
    names = [*VOCABULARY_FILE.with_name("names.txt").read_text().split()[::40], *SURNAMES]
    # A particle is kept on its own, as any vocabulary word is.
    names = [name for name in names if name not in ("von", "der", "della", "ibn", "ben")]
    assert [name for name in names if filter_text(f"cough. {change_case(name)}") != "cough."] == []


def test_index_matches_the_vocabulary():
    entries = [line.split() for line in VOCABULARY_FILE.read_text().splitlines()]
    words = [word for word, kind in entries if kind == "c" and 11 < len(word) < 30]
    assert [filter_text(word + word[-1]) for word in words] == words


@pytest.mark.parametrize(
    "unit", ["fevr ", "Fevr ", "fevr,", "BG 1200 ", "no xqzv ", "Pain Xqzv ", "painx3 ", "l"]
)
def test_long_repetitive_text_is_read(unit):
    assert TEXT_FILTER.read_text(unit * 10_000 + ". with fever").text.endswith("with fever")
