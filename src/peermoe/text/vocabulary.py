"""The shipped word list, and a network's changes to it."""

import functools
import re
import unicodedata
from enum import StrEnum
from pathlib import Path
from typing import Final

import msgspec

from peermoe.errors import InputError
from peermoe.text.normalisation import normalise_text
from peermoe.text_files import read_text

# Sorted lines of `word kind`, written by scripts/build_vocabulary.py.
VOCABULARY_FILE: Final = Path(__file__).with_name("words") / "vocabulary.txt"
NO_VOCABULARY: Final = "none"
# The additions are part of the genesis record, which every ledger snapshot repeats.
_MAX_ADDITION_BYTES: Final = 256 << 10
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


class Vocabulary(msgspec.Struct, frozen=True, kw_only=True):
    # With False, text is only normalised, and names reach the model.
    is_closed: bool = True
    # Folded words that are kept besides the shipped ones.
    additions: tuple[str, ...] = ()

    def apply_override(self, override: "Vocabulary") -> "Vocabulary":
        additions = tuple(sorted({*self.additions, *override.additions}))
        return Vocabulary(additions=additions) if override.is_closed else override


def fold_word(word: str) -> str:
    """Remove letter case and accents."""
    if word.isascii():
        return word.lower()
    return "".join(c for c in unicodedata.normalize("NFKD", word.casefold()) if not unicodedata.combining(c))


@functools.cache
def _read_shipped_words() -> bytes:
    return b"\n" + VOCABULARY_FILE.read_bytes()


def find_word_kind(folded_word: str) -> WordKind | None:
    """Bisect the file's bytes. A set of its words would take ten times the memory in every process."""
    content, key = _read_shipped_words(), folded_word.encode() + b" "
    low, high = 1, len(content)
    while low < high:
        start = content.rindex(b"\n", 0, (low + high) // 2) + 1
        stop = content.index(b"\n", start)
        if content.startswith(key, start):
            return WordKind(content[start + len(key) : stop].decode())
        low, high = (stop + 1, high) if content[start:stop] < key else (low, start)
    return None


def read_vocabulary(source: Path | str) -> Vocabulary:
    """`source` is `none`, or a UTF-8 file of words in any layout, in which `#` starts a comment."""
    if str(source).lower() == NO_VOCABULARY:
        return Vocabulary(is_closed=False)
    content = read_text(Path(source))
    if "\0" in content:
        raise InputError(f"the vocabulary {source} has NUL bytes; expected UTF-8 text")
    words = set(map(fold_word, WORD_PATTERN.findall(normalise_text(re.sub(r"#.*", "", content)))))
    if (byte_count := len(" ".join(words).encode())) > _MAX_ADDITION_BYTES:
        raise InputError(
            f"the vocabulary {source} has {byte_count} bytes of distinct words; "
            f"expected at most {_MAX_ADDITION_BYTES}"
        )
    return Vocabulary(additions=tuple(sorted(words)))
