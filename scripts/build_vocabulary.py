"""Writes src/peermoe/text/words/vocabulary.txt from SCOWL and the two word lists beside it.

Usage: python scripts/build_vocabulary.py [SCOWL_DIRECTORY]. The default directory is that of Debian's package
`scowl`; the shipped file was built from version 2020.12.07.
"""

import re
import sys
from pathlib import Path

from peermoe.text.vocabulary import VOCABULARY_FILE, WordKind, fold_word

SPELLINGS = ("english", "american", "british")
# SCOWL's size levels: 20 has the 12,000 commonest words, and 50 is a medium dictionary.
COMMON_WORD_LEVEL, ORDINARY_WORD_LEVEL, DICTIONARY_LEVEL, MEDICAL_LEVEL = 20, 35, 50, 70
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


def main() -> None:
    kinds = classify_words(Path(sys.argv[1] if len(sys.argv) > 1 else "/usr/share/dict/scowl"))
    VOCABULARY_FILE.write_text("".join(sorted(f"{word} {kind}\n" for word, kind in kinds.items())))
    print(f"Wrote {len(kinds)} words to {VOCABULARY_FILE}")


if __name__ == "__main__":
    main()
