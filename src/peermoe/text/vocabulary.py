"""The shipped lists of words and of names, and a network's changes to the words."""

import functools
import mmap
import re
import unicodedata
from bisect import bisect_right
from enum import StrEnum
from pathlib import Path
from typing import Final

import msgspec

# Sorted lines of `word kind`, written by scripts/build_vocabulary.py.
VOCABULARY_FILE: Final = Path(__file__).with_name("words") / "vocabulary.txt"
# Sorted lines of given names and surnames that the vocabulary lacks, written by the same script.
NAME_FILE: Final = VOCABULARY_FILE.with_name("names.txt")
# Sorted lines of the vocabulary's words that are also given names.
GIVEN_NAME_FILE: Final = VOCABULARY_FILE.with_name("given_names.txt")
_CLINICAL_FILE: Final = VOCABULARY_FILE.with_name("clinical.txt")
_CONTEXT_SECTIONS: Final = ("Anatomy", "Care and course", "People and time")
_HISTORY_WORDS: Final = ("hx", "known", "pmh", "previous", "prior", "resolved", "usual")
# Any English text has these words, so they say nothing about its topic.
FUNCTION_WORDS: Final = frozenset(
    """a about after all am an and any are as at back be been before but by can could did do does for from get
    had has have how i if in is it me my need new no not of on one or our out should so still that the there
    this to up was we were what when where which why will with would you your""".split()  # noqa: SIM905
)
_BLOCK_BYTES: Final = 2048
NO_VOCABULARY: Final = "none"
# `\w` lacks the combining marks, which many scripts need.
LETTER: Final = r"[^\s!-@\[-`{-\xb4\xb6-\xbf\u2000-\u2bff\U0001f000-\U0001faff]"
WORD_PATTERN: Final = re.compile(rf"{LETTER}+(?:'{LETTER}+)*")


class WordKind(StrEnum):
    """Whether a word is clinical, and how often it is also a person's name."""

    CLINICAL = "c"
    CLINICAL_RARE_NAME = "cr"
    CLINICAL_COMMON_NAME = "cc"
    GENERAL = "g"
    GENERAL_RARE_NAME = "gr"
    GENERAL_COMMON_NAME = "gc"
    # A word or an abbreviation from a larger dictionary, which does not say whether it is clinical.
    RARE = "r"

    @property
    def is_clinical(self) -> bool:
        return self.startswith("c")


class Vocabulary(msgspec.Struct, frozen=True, kw_only=True):
    # With False, text is only normalised, and names reach the model.
    is_closed: bool = True
    # Folded words and codes that are kept besides the shipped words.
    additions: tuple[str, ...] = ()
    # The network's vocabulary, before a clinic's own setting. Set only at a clinic, and so in its exports.
    network: "Vocabulary | msgspec.UnsetType" = msgspec.UNSET

    def apply_override(self, override: "Vocabulary") -> "Vocabulary":
        additions = tuple(sorted({*self.additions, *override.additions}))
        return Vocabulary(additions=additions) if override.is_closed else override


def fold_word(word: str) -> str:
    """Remove letter case and accents."""
    if word.isascii():
        return word.lower()
    return "".join(c for c in unicodedata.normalize("NFKD", word.casefold()) if not unicodedata.combining(c))


@functools.cache
def map_word_file(path: Path) -> mmap.mmap:
    """All processes of a machine share the file's pages."""
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


@functools.cache
def _index_blocks(path: Path) -> tuple[mmap.mmap, list[bytes], list[int]]:
    """Return the content, and the first word of each later block with the offset of the newline before it."""
    content = map_word_file(path)
    offsets = [content.rfind(b"\n", 0, stop) for stop in range(_BLOCK_BYTES, len(content), _BLOCK_BYTES)]
    return (
        content,
        [content[offset + 1 : content.find(b"\n", offset + 1)].split()[0] for offset in offsets],
        offsets,
    )


def _find_line(path: Path, prefix: bytes) -> bytes | None:
    """Search one block of the sorted file. A set of its lines would take megabytes in every process."""
    content, first_words, offsets = _index_blocks(path)
    index = bisect_right(first_words, prefix)
    start = offsets[index - 1] if index else 0
    block = b"\n" + content[start : start + 2 * _BLOCK_BYTES]
    position = block.find(b"\n" + prefix) + 1
    return block[position : block.index(b"\n", position)] if position else None


def find_word_kind(folded_word: str) -> WordKind | None:
    line = _find_line(VOCABULARY_FILE, folded_word.encode() + b" ")
    return WordKind(line.split()[1].decode()) if line else None


@functools.cache
def _read_sections(titles: tuple[str, ...]) -> frozenset[str]:
    sections = re.split(r"^# (.+)$", _CLINICAL_FILE.read_text("utf-8"), flags=re.M)
    texts = (text for title, text in zip(sections[1::2], sections[2::2], strict=True) if title in titles)
    return frozenset(" ".join(texts).split())


def is_context_word(folded_word: str) -> bool:
    """Whether a word says where, when, how or to whom something happened, and so names no finding."""
    return folded_word in _read_sections(_CONTEXT_SECTIONS) or folded_word.endswith(
        ("ally", "rly", "ously", "tly")
    )


def is_complaint_word(folded_word: str) -> bool:
    return folded_word in _read_sections(("Complaints, findings and diagnoses",))


def is_qualifier_word(folded_word: str) -> bool:
    """Whether a finding beside it is no new complaint: `known epilepsy`, `tender on palpation`."""
    return folded_word in _HISTORY_WORDS or folded_word in _read_sections(("Care and course",))


def is_possible_finding(folded_word: str) -> bool:
    return find_word_kind(folded_word) is WordKind.CLINICAL and not is_context_word(folded_word)


def is_possible_name(folded_word: str) -> bool:
    kind = find_word_kind(folded_word)
    return kind not in (WordKind.CLINICAL, WordKind.GENERAL) if kind else is_listed_name(folded_word)


def is_given_name(folded_word: str) -> bool:
    return _find_line(GIVEN_NAME_FILE, folded_word.encode() + b"\n") is not None


def is_listed_name(folded_word: str) -> bool:
    return _find_line(NAME_FILE, folded_word.removesuffix("'s").replace("'", "").encode() + b"\n") is not None
