import pytest

from peermoe.errors import InputError
from peermoe.text import TextFilter, Vocabulary, normalise_text, read_vocabulary
from peermoe.text.vocabulary import VOCABULARY_FILE, find_word_kind

filter_text = TextFilter(Vocabulary()).filter_text

# Invented, common, dictionary and clinical words; of one to four parts; with particles, initials and accents.
NAMES = [
    *("Zebulon Quarrington", "John Smith", "Hope Baker", "Mark Stone", "Frank Burns", "May Young"),
    *("Rose Head", "Will Long", "June White", "Ann Teapot", "Mary-Jo O'Brien-Hill", "Maria van der Berg"),
    *("J. R. Walker", "Smith, John", "Stone, Grace", "Ng Wei", "Li Na", "Jos\u00e9 Mu\u00f1oz", "Cher"),
    *("BAKER, JOHN", "\u738b\u4f1f", "John A. Ward"),
]
NAME_TEMPLATES = [
    "{} c/o chest pain. denies nausea",
    "Patient {}, 45F, fell",
    "Name: {}. cough x3 days",
    "Mrs. {} has a rash",
    "kidney stone, seen by Dr {} today",
    "daughter ({}) reports fever",
]
RECORD_NUMBERS = [
    "7",
    "482",
    "4815",
    "48151623420",
    "AB-123456",
    "A12B34",
    "12-34-56",
    "943 476 5919",
    "0042",
]
IDENTIFIERS = [
    *("48151623420", "zq57@example.org", "https://example.org/a?b=1", "123-45-6789", "H1234567", "90210"),
    *("1957-03-14", "14/03/1957", "3/14/57", "14.3.1957", "14-Mar-57", "March 14, 1957", "3rd of May 2020"),
    *("(555) 123-4567", "555-123-4567", "555 123 4567", "+44 20 7946 0958", "01 23 45 67 89", "555.123.4567"),
    *("12 Baker Street", "2024-01-05T10:30:00Z", "03/1957"),
]


@pytest.mark.parametrize("template", NAME_TEMPLATES)
def test_result_does_not_depend_on_the_name(template):
    results = {name: filter_text(template.format(name)) for name in NAMES}
    assert results == dict.fromkeys(NAMES, results[NAMES[0]])
    assert results[NAMES[0]].endswith(template.split()[-1])


@pytest.mark.parametrize("name", ["john smith", "mark young", "zebulon stone", "hope baker"])
@pytest.mark.parametrize("change_case", [str.lower, str.upper])
def test_name_is_removed_without_the_help_of_letter_case(name, change_case):
    assert filter_text(change_case(f"pt {name} c/o chest pain")) == change_case("pt c/o chest pain")


@pytest.mark.parametrize("surname", ["Stone", "Burns", "Head", "Teapot", "stone", "Baker"])
@pytest.mark.parametrize("template", ["Mr {} has a cough", "Surname: {} has a cough", "Dr. {} has a cough"])
def test_any_word_after_a_title_is_removed(template, surname):
    assert filter_text(template.format(surname)) == "has a cough"


@pytest.mark.parametrize("label", ["MRN ", "MRN: ", "mrn#", "NHS number ", "ID no. ", "#"])
def test_labelled_record_number_is_removed(label):
    assert {filter_text(f"{label}{number} 45yo F cough") for number in RECORD_NUMBERS} == {"45yo F cough"}


@pytest.mark.parametrize("identifier", IDENTIFIERS)
def test_unlabelled_identifier_is_removed(identifier):
    assert filter_text(f"cough {identifier} fever") == "cough fever"


@pytest.mark.parametrize(
    "text",
    [
        "kidney stone, burns to L arm, black stool, long lie",
        "Burns to both hands. Head injury, Back pain, s/p Fall",
        "NKDA. hx HTN, COPD, DM2, MS. r/o STEMI. n/v/d",
        "took 1000 mg acetaminophen, 1,000mg metformin, 5000 units heparin, 0.125 mg digoxin q4h",
        "HR 120 BP 120/80 SpO2 98%RA T 38.5 pain 8/10 GCS 15 G2P1 C5-C6 x3 days",
        "R FOOT ULCER/CELLULITIS",
        "Chest Pain With Shortness Of Breath",
        "I can't breathe and I'm dizzy; haematemesis, hematemesis",
    ],
)
def test_clinical_text_is_unchanged(text):
    assert filter_text(text) == text


def test_removed_word_keeps_the_clause_structure():
    assert filter_text("no xqzv bleeding. denies zzkw. with stridor") == "no; bleeding. denies. with stridor"


@pytest.mark.parametrize("text", ["", " \n", "asdf qwer zxcv", "\u80f8\u75db", "\u0431\u043e\u043b\u044c."])
def test_unknown_text_becomes_empty(text):
    assert filter_text(text) == ""


@pytest.mark.parametrize(
    "text",
    [
        "denies drooling.\u00a0with stridor - can't swallow 38.5",
        "denies drooling\nwith stridor \u2013 can\u2019t swallow 38.5",
        " denies\tdrooling.\r\n\r\nwith\u2003stridor - can't swallow \uff13\uff18\uff0e\uff15\n",
        "\ufeffdenies droo\u00adling\u2028with stri\u200bdor - can't\x00swallow \u0663\u0668.\u0665",
        "\u2022 denies drooling \u2022 with stridor - can't\ud800swallow 38.5",
    ],
)
@pytest.mark.parametrize("is_closed", [True, False])
def test_typographic_variants_give_one_text(text, is_closed):
    result = TextFilter(Vocabulary(is_closed=is_closed)).filter_text(text)
    assert result == "denies drooling. with stridor - can't swallow 38.5"


def test_fraction_does_not_join_the_preceding_digit():
    assert normalise_text("1\u00bd tablets") == "1 1/2 tablets"


@pytest.mark.parametrize("unit", ["a", "1", "1 ", "a-", "A ", "1-", "Mr ", "a.", "a'", "( ", ". ", "120 "])
def test_long_repetitive_text_is_filtered(unit):
    assert filter_text(unit * 30_000 + "1 Quarrington with fever").endswith("with fever")


def test_every_shipped_word_is_found():
    entries = [line.split() for line in VOCABULARY_FILE.read_text().splitlines()]
    assert all(find_word_kind(word) == kind for word, kind in entries)
    assert [find_word_kind(word) for word in ("", "aaaa", "zzzz", "quarrington")] == [None] * 4


def test_additions_are_kept_in_any_letter_case(tmp_path):
    path = tmp_path / "words.txt"
    path.write_text("# Quarrington\nDolor, TOR\u00c1CICO\r\n\r\n\u0926\u0930\u094d\u0926\n", "utf-16")
    text_filter = TextFilter(read_vocabulary(path))
    text = "Dolor tor\u00e1cico toracico \u0926\u0930\u094d\u0926"
    assert text_filter.filter_text(f"{text} Quarrington") == text
    assert text_filter.measure_kept_share(["dolor Quarrington"]) == 0.5


def test_none_turns_the_filter_off():
    assert TextFilter(read_vocabulary("none")).filter_text("Mr Smith\u00a0123456") == "Mr Smith 123456"


def test_unusable_vocabulary_file_is_refused(tmp_path):
    with pytest.raises(InputError, match="cannot read"):
        read_vocabulary(tmp_path / "absent.txt")
    (tmp_path / "large.txt").write_text("a" * 300_000)
    with pytest.raises(InputError, match="expected at most 262144"):
        read_vocabulary(tmp_path / "large.txt")


@pytest.mark.parametrize(
    "text",
    [
        "14MOF FELL OFF ATV AT 20MPH, 3 WOM PTA",
        "UNHELMETED RIDER HYPEREXTENDED PT'S KNEE ANTERIORLY",
        "SWALLOWED A SMALL BALL, KICKED BY ANOTHER PLAYER",
        "HIS HEAD WAS STRUCK AND HE MAY HAVE FAINTED",
        "baseline mentation, reinjured thenar eminence",
    ],
)
def test_shorthand_and_text_in_capitals_are_unchanged(text):
    assert filter_text(text) == text


@pytest.mark.parametrize(
    ("text", "expected"),
    [("FELL HTTING HEAD", "FELL HITTING HEAD"), ("FELL XQZV HEAD FIRST", "FELL HEAD FIRST")],
)
def test_clinical_word_in_capitals_is_kept_beside_an_unknown_word(text, expected):
    assert filter_text(text) == expected


@pytest.mark.parametrize(
    "name",
    [
        "JOHN HEAD",
        "MARK STONE",
        "STONE, MARK",
        "APRIL BROWN",
        "HELEN MAY",
        "XQZV BIRD",
        "TOM HAWTHORN",
        "SIENNA SMITH",
        "TURNER, KAURI",
    ],
)
def test_name_inside_a_sentence_in_capitals_is_removed(name):
    assert filter_text(f"FELL AT HOME WITH {name} AND HIT HEAD") == "FELL AT HOME WITH AND HIT HEAD"


def test_comment_in_a_vocabulary_file_ends_at_a_carriage_return(tmp_path):
    (path := tmp_path / "words.txt").write_bytes(b"# local words\rqsofapos\r")
    assert read_vocabulary(path).additions == ("qsofapos",)


def test_numero_sign_is_no_negation():
    assert normalise_text("seizure: \u2116 2") == "seizure: number 2"
