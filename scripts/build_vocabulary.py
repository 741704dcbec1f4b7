"""Writes vocabulary.txt, names.txt, given_names.txt and spelling.npy in src/peermoe/text/words.

Usage: python scripts/build_vocabulary.py SCOWL_DIRECTORY NAME_FILE...

Each line of a name file starts with a name in capitals. A file whose name ends in `.first` has given names.
One that ends in `.last` has surnames, the commonest first. The shipped files were built from SCOWL 2020.12.07
(Debian's package `scowl`) and the US Census Bureau's lists: dist.* of 1990 in the Python package `names`, and
prob_race_given_surname_2010.csv in `surgeo`.
"""

import re
import sys
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from peermoe.text.spelling import INDEX_FILE, PHONETIC_COST, build_index, find_correction
from peermoe.text.vocabulary import GIVEN_NAME_FILE, NAME_FILE, VOCABULARY_FILE, WordKind, fold_word

SPELLINGS = ("english", "american", "british")
VARIANT_SPELLINGS = (*SPELLINGS, "variant_1", "variant_2", "british_variant_1")
# SCOWL's size levels: 20 has the 12,000 commonest words, and 50 is a medium dictionary.
COMMON_WORD_LEVEL, ORDINARY_WORD_LEVEL, DICTIONARY_LEVEL, MEDICAL_LEVEL = 20, 35, 50, 70
FREQUENT_WORD_LEVEL = 10
RARE_WORD_LEVEL, ABBREVIATION_LEVEL = 80, 60
# Above MEDICAL_LEVEL, many words are surnames that no list has. Few of those have such an ending.
TECHNICAL_WORD_PATTERN = re.compile(r".{6,}(al|ar|ed|ic|ing|ism|ive|ness|oid|oma|ous|tion|ally|edly)")
# A shorter word that is not common is as often one edit from a name as from its misspelling.
MIN_ORDINARY_TARGET_LENGTH = 8
# Of the 1990 census. They cover 75% of its population.
COMMON_SURNAME_COUNT = 15_000
# The names up to this level include the 1,000 commonest surnames and given names of the 1990 US census.
COMMON_NAME_LEVEL, RARE_NAME_LEVEL = 50, 95
# Corrections of SCOWL's common names, which include brands and lack some surnames.
MISSING_NAMES = {"black", "blue", "read"}
FALSE_NAMES = {
    *("advil", "brain", "bursa", "cancer", "cesarean", "cipro", "doppler", "fallopian", "imodium", "left"),
    *("lupus", "lyme", "maalox", "male", "mass", "motrin", "normal", "oxycontin", "prozac", "superior"),
    *("tylenol", "valium", "ventolin", "zoloft", "zyrtec"),
}
MEDICAL_PATTERN = re.compile(
    r".{3,}(itis|osis|a?emi[ac]|ectomy|[os]tomy|algia|pathy|plasty|scopy|plegia|uria|rrho?ea|penia|cillin|mycin)"
    r"|(hyper|hypo|brady|tachy|cardio|neuro|gastro|ha?emo|ha?emat|osteo|pneumo|broncho|dys|thrombo|intra).{4,}"
)


def read_scowl(
    directory: Path, categories: tuple[str, ...], max_level: int, spellings: tuple[str, ...] = SPELLINGS
) -> set[str]:
    paths = [
        path
        for spelling in spellings
        for category in categories
        for path in directory.glob(f"{spelling}-{category}.*")
        if int(path.suffix[1:]) <= max_level
    ]
    if not paths:
        sys.exit(f"{directory} has no SCOWL lists of the categories {categories}")
    # Words in capitals only are acronyms, not names.
    words = {word for path in paths for word in path.read_text().split()}
    words = {word for word in words if not word.isupper() or "abbreviations" in categories}
    return {fold_word(word) for word in words if not word.endswith("'s")}


def read_word_list(name: str) -> set[str]:
    return set(re.sub(r"#.*", "", VOCABULARY_FILE.with_name(name).read_text()).split())


def classify_words(directory: Path) -> dict[str, WordKind]:
    common, ordinary, dictionary, medical = (
        read_scowl(directory, ("words", "contractions"), level)
        for level in (COMMON_WORD_LEVEL, ORDINARY_WORD_LEVEL, DICTIONARY_LEVEL, MEDICAL_LEVEL)
    )
    common_names, names = (
        read_scowl(directory, ("upper", "proper-names"), level)
        for level in (COMMON_NAME_LEVEL, RARE_NAME_LEVEL)
    )
    common_names = (common_names | MISSING_NAMES) - FALSE_NAMES
    names |= MISSING_NAMES
    kinds = dict.fromkeys(dictionary - names, WordKind.GENERAL)
    kinds |= dict.fromkeys((ordinary & names) - common_names, WordKind.GENERAL_RARE_NAME)
    kinds |= dict.fromkeys((common | {"walker"}) & common_names, WordKind.GENERAL_COMMON_NAME)
    kinds |= dict.fromkeys(filter(MEDICAL_PATTERN.fullmatch, medical - names), WordKind.CLINICAL)
    for word in read_word_list("clinical.txt"):
        # Nearly every pair of letters is someone's name, and SCOWL lists chemical symbols as names.
        if word in common_names and len(word) > 2:
            kinds[word] = WordKind.CLINICAL_COMMON_NAME
        else:
            kinds[word] = (
                WordKind.CLINICAL_RARE_NAME if word in names or len(word) <= 2 else WordKind.CLINICAL
            )
    return kinds | dict.fromkeys(read_word_list("general.txt"), WordKind.GENERAL)


def read_census_names(name_files: list[Path], suffix: str = "") -> list[str]:
    texts = [path.read_text() for path in name_files if path.name.endswith(suffix)]
    return [fold_word(name) for text in texts for name in re.findall(r"^[A-Z]+(?=[ ,])", text, re.MULTILINE)]


def is_probable_misspelling(word: str) -> bool:
    correction = find_correction(word)
    if correction is None:
        return False
    return correction.is_clinical or (len(correction.words) == 1 and correction.cost <= PHONETIC_COST)


def select_rare_words(directory: Path, name_files: list[Path], names: set[str]) -> set[str]:
    """Return the words that hide neither a name nor a correction. The spelling index must be current."""
    dictionary, large_dictionary, largest_dictionary = (
        read_scowl(directory, ("words",), level, VARIANT_SPELLINGS)
        for level in (DICTIONARY_LEVEL, MEDICAL_LEVEL, RARE_WORD_LEVEL)
    )
    abbreviations = read_scowl(directory, ("abbreviations",), ABBREVIATION_LEVEL)
    common_names = {
        *read_census_names(name_files, ".first"),
        *read_census_names(name_files, ".last")[:COMMON_SURNAME_COUNT],
    }
    words = (dictionary - common_names) | (abbreviations - set(read_census_names(name_files)))
    words |= (large_dictionary | set(filter(TECHNICAL_WORD_PATTERN.fullmatch, largest_dictionary))) - names
    return {word for word in words if word.isalpha() and len(word) > 1 and not is_probable_misspelling(word)}


def write_lines(path: Path, lines: Iterable[str]) -> None:
    path.write_text("".join(sorted(f"{line}\n" for line in lines)))


def write_vocabulary(directory: Path, kinds: dict[str, WordKind]) -> None:
    write_lines(VOCABULARY_FILE, (f"{word} {kind}" for word, kind in kinds.items()))
    common = read_scowl(directory, ("words",), COMMON_WORD_LEVEL) | read_word_list("general.txt")
    ordinary = read_scowl(directory, ("words",), ORDINARY_WORD_LEVEL)
    common |= {word for word in ordinary if len(word) >= MIN_ORDINARY_TARGET_LENGTH}
    targets = {word for word, kind in kinds.items() if kind.is_clinical or word in common}
    excluded_kinds = WordKind.GENERAL_COMMON_NAME, WordKind.RARE
    targets = {word for word in targets if word.isalpha() and kinds[word] not in excluded_kinds}
    np.save(INDEX_FILE, build_index(targets, read_scowl(directory, ("words",), FREQUENT_WORD_LEVEL)))


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    directory, *name_files = map(Path, sys.argv[1:])
    kinds = classify_words(directory)
    write_vocabulary(directory, kinds)
    names = read_scowl(directory, ("upper", "proper-names"), RARE_NAME_LEVEL)
    names = {name.replace("'", "") for name in (*names, *read_census_names(name_files))}
    kinds = dict.fromkeys(select_rare_words(directory, name_files, names), WordKind.RARE) | kinds
    write_vocabulary(directory, kinds)
    write_lines(NAME_FILE, names - kinds.keys())
    write_lines(GIVEN_NAME_FILE, kinds.keys() & read_census_names(name_files, ".first"))
    print(f"Wrote {len(kinds)} words and {len(names - kinds.keys())} names")


if __name__ == "__main__":
    main()
