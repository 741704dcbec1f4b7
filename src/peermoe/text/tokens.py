"""Splits text into tokens, and gives each a one-letter class on which `spans` matches patterns.

    w  a word that is no name        N  capitalised, and unknown or a name     u  unknown, in lower case
    f  a negation                    A  capitalised, and possibly a name       b  a common name in lower case
    V  a verb that follows a name    B  a common name that is also a clinical word, or is in capitals
    T  a title (Mrs)                 i  a capital letter                       p  a particle (van)
    L  a role (patient, daughter)    K  a name's label (surname)               R  an identifier's label (MRN)
    M  a month                       S  a kind of street                       U  a unit (mg)
    d  a number of 1 or 2 digits     n  another short number                   m  letters with a short number
    D  4 to 6 digits                 X  a date, an address or a long number    o  other punctuation
    y  a month only beside a number (may)
    c  an unknown word that has a correction, in lower case                    C  the same, capitalised

The punctuation marks . , : - ( ) / # + are their own classes.
"""

import re
from collections.abc import Set
from typing import Final

from peermoe.text.derivation import is_derived_word
from peermoe.text.spelling import find_correction
from peermoe.text.vocabulary import LETTER, WORD_PATTERN, WordKind, find_word_kind, fold_word

# A longer word that is near or in the vocabulary is no name, even beside one.
MAX_NAME_LENGTH: Final = 9
_CLASS_WORDS: Final = {
    "f": "no not denies denied without neg negative nil never",
    "V": "c/o p/w is was has had presents presented presenting reports states complains arrived arrives aged",
    "T": "mr mrs ms mx dr prof sir madam madame mister",
    "L": "patient pt client nurse rn doctor miss daughter son wife husband mother father mom mum dad sister "
    "brother friend partner spouse by per named called",
    "K": "name surname forename firstname lastname signed attn nok",
    "R": "mrn urn nhs ssn dob id acct phone tel fax zip postcode born record chart encounter",
    "M": "january february march april may june july august september october november december "
    "jan feb mar apr jun jul aug sep sept oct nov dec",
    "U": "mg mcg ug \u03bcg g gm kg ml l cc dl iu u unit units meq mmol ng pg kcal mmhg mm cm lb lbs",
    "p": "van von de der den del della di da du dos la le al el bin ibn ben",
}
_WORD_CLASSES: Final = {word: name for name, words in _CLASS_WORDS.items() for word in words.split()}
# Spellings that are also mitral regurgitation, multiple sclerosis, milliseconds, a verb or "decreased".
_AMBIGUOUS_CLASSES: Final = {"MR": "L", "MS": "L", "ms": "L", "may": "y", "dec": "y", "Miss": "T"}
_STREET_WORDS: Final = frozenset(
    ["Street", "St", "Road", "Rd", "Avenue", "Ave", "Lane", "Ln", "Drive", "Court", "Blvd", "Way", "Place"]
)
# The classes of a word in lower case, capitalised and in capitals.
_CASE_CLASSES: Final = {
    WordKind.CLINICAL: "www",
    WordKind.CLINICAL_RARE_NAME: "wAw",
    WordKind.CLINICAL_COMMON_NAME: "bBB",
    WordKind.GENERAL: "wAw",
    WordKind.GENERAL_RARE_NAME: "wNA",
    WordKind.GENERAL_COMMON_NAME: "bNB",
    WordKind.RARE: "bNB",
    None: "uNN",
}
_ALPHANUMERIC: Final = rf"(?:{LETTER}|\d)"
# Each alternative starts only at a token's start, and the bounds keep the search linear in the length.
_TOKEN_PATTERN: Final = re.compile(
    rf"""(?P<address>[\w.+'-]{{1,64}}@[\w-]+\.[\w.-]*\w | (?i:https?://|www\.)\S*[\w/]
        | (?:[\w-]{{1,40}}+\.){{1,3}}(?:(?:co|nhs|org|gov)\.uk|com|org|net|gov|edu)\b(?:/\S*[\w/])?)
    | (?P<dose>[1-9]\d{{0,2}},\d00(?![\d,]\d)|[1-9]\d{{3,5}}(?=(?i:mg|mcg|ml|iu|units?|u|g|cc)\b))
    | (?P<identifier>(?:[A-Z]{{1,4}}-)?(?:
        \d{{1,9}}(?P<separator>[-/.])\d{{1,9}}(?:(?P=separator)\d+)+(?!\.?\d)(?:T[\d:.]+Z?)?
        | (?:{_ALPHANUMERIC}{{1,12}}[-/]){{1,4}}{_ALPHANUMERIC}{{0,12}}\d{{4}}
          (?!(?i:mg|mcg|ml)){_ALPHANUMERIC}*
        | \d{{4}}\d*[-/]{_ALPHANUMERIC}+
      )(?:-{_ALPHANUMERIC}+)*)
    | (?P<abbreviation>[A-Za-z]/[A-Za-z](?!{_ALPHANUMERIC}))
    | (?P<word>{WORD_PATTERN.pattern})(?!{_ALPHANUMERIC})
    | (?P<number>{_ALPHANUMERIC}+(?:(?<=\d)\.\d{_ALPHANUMERIC}*)?)
    | .""",
    re.VERBOSE,
)
_NUMBER_PATTERN: Final = re.compile(r"(\d+)(?:\.(\d+))?")
_ORDINAL_PATTERN: Final = re.compile(r"\d\d?(?:st|nd|rd|th)?", re.IGNORECASE)


def _find_kind(word: str, additions: Set[str]) -> WordKind | None:
    return WordKind.CLINICAL if word in additions else find_word_kind(word)


def _classify_word(word: str, additions: Set[str]) -> str:
    folded = fold_word(word)
    if len(word) == 1 and folded.isascii() and word.isupper():
        return "i"
    if word in _STREET_WORDS:
        return "S"
    if folded in _WORD_CLASSES:
        name = _AMBIGUOUS_CLASSES.get(word, _WORD_CLASSES[folded])
        # A capitalised particle or unit is a name, such as Ben or Ng.
        if not (name == "p" and word != folded) and not (name == "U" and word.istitle()):
            return name
    if len(folded) == 1 and folded.isascii():
        return "w"
    kind = _find_kind(folded, additions)
    if kind is None and folded.endswith("'s"):
        kind = _find_kind(folded.removesuffix("'s"), additions)
    if kind is None and find_correction(word):
        return "C" if word[0].isupper() else "c"
    if kind is None and is_derived_word(folded):
        kind = WordKind.RARE
    if kind == WordKind.RARE and len(folded) > MAX_NAME_LENGTH:
        kind = WordKind.GENERAL
    return _CASE_CLASSES[kind][0 if word == word.lower() else 2 if word.isupper() else 1]


def _classify_number(token: str, additions: Set[str]) -> str:
    if _ORDINAL_PATTERN.fullmatch(token):
        return "d"
    numbers, words = _NUMBER_PATTERN.findall(token), WORD_PATTERN.findall(token)
    if token.isdecimal() and 4 <= len(token) <= 6:
        return "D"
    if (
        len(numbers) > 3
        or sum(len(whole) for whole, _ in numbers) > 3
        or any(len(fraction) > 3 or (whole[0] == "0" and len(whole) > 2) for whole, fraction in numbers)
        or any(_classify_word(word.lower(), additions) in "uc" for word in words)
    ):
        return "X"
    return "m" if words else "n"


def remove_corrections(classes: str) -> str:
    """Until it is corrected, a word is unknown."""
    return classes.replace("c", "u").replace("C", "N")


def list_tokens(chunk: str) -> list[str]:
    return [match[0] for match in _TOKEN_PATTERN.finditer(chunk)]


def classify_tokens(chunk: str, additions: Set[str]) -> str:
    """Return the class of each token of `chunk`, which has no white space."""
    classes = []
    for match in _TOKEN_PATTERN.finditer(chunk):
        token = match[0]
        if match["word"]:
            name = _classify_word(token, additions)
        elif match["number"]:
            name = _classify_number(token, additions)
        elif match["abbreviation"]:
            name = _WORD_CLASSES.get(token.lower(), "w")
        elif match["dose"]:
            name = "m"
        elif match["address"] or match["identifier"]:
            name = "X"
        else:
            name = token if token in ".,:-()/#+" else "o"
        classes.append("m" if additions and name in "DX" and fold_word(token) in additions else name)
    return "".join(classes)
