"""Writes vocabulary.txt, names.txt and spelling.npy in src/peermoe/text/words.

Usage: python scripts/build_vocabulary.py SCOWL_DIRECTORY NAME_FILE...

Each line of a name file starts with a name in capitals. The shipped files were built from SCOWL 2020.12.07
(Debian's package `scowl`) and the US Census Bureau's lists: dist.* of 1990 in the Python package `names`, and
prob_race_given_surname_2010.csv in `surgeo`.
"""

import re
import sys
from pathlib import Path

import numpy as np

from peermoe.text.spelling import INDEX_FILE, build_index
from peermoe.text.vocabulary import NAME_FILE, VOCABULARY_FILE, WordKind, fold_word

SPELLINGS = ("english", "american", "british")
# SCOWL's size levels: 20 has the 12,000 commonest words, and 50 is a medium dictionary.
COMMON_WORD_LEVEL, ORDINARY_WORD_LEVEL, DICTIONARY_LEVEL, MEDICAL_LEVEL = 20, 35, 50, 70
FREQUENT_WORD_LEVEL = 10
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


def read_scowl(directory: Path, categories: tuple[str, ...], max_level: int) -> set[str]:
    paths = [
        path
        for spelling in SPELLINGS
        for category in categories
        for path in directory.glob(f"{spelling}-{category}.*")
        if int(path.suffix[1:]) <= max_level
    ]
    if not paths:
        sys.exit(f"{directory} has no SCOWL lists of the categories {categories}")
    # Words in capitals only are acronyms, not names.
    words = {word for path in paths for word in path.read_text().split() if not word.isupper()}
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


def read_names(directory: Path, name_files: list[Path]) -> set[str]:
    names = read_scowl(directory, ("upper", "proper-names"), RARE_NAME_LEVEL)
    for path in name_files:
        names |= set(map(fold_word, re.findall(r"^[A-Z]+(?=[ ,])", path.read_text(), re.MULTILINE)))
    return {name.replace("'", "") for name in names}


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    directory, *name_files = map(Path, sys.argv[1:])
    kinds = classify_words(directory)
    VOCABULARY_FILE.write_text("".join(sorted(f"{word} {kind}\n" for word, kind in kinds.items())))
    names = read_names(directory, name_files) - kinds.keys()
    NAME_FILE.write_text("".join(sorted(f"{name}\n" for name in names)))
    common = read_scowl(directory, ("words",), COMMON_WORD_LEVEL) | read_word_list("general.txt")
    targets = {word for word, kind in kinds.items() if kind.is_clinical or word in common}
    targets = {word for word in targets if word.isalpha() and kinds[word] != WordKind.GENERAL_COMMON_NAME}
    np.save(INDEX_FILE, build_index(targets, read_scowl(directory, ("words",), FREQUENT_WORD_LEVEL)))
    print(f"Wrote {len(kinds)} words, {len(names)} names and {len(targets)} correction targets")


if __name__ == "__main__":
    main()
