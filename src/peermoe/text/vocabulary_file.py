"""Reads the file of words and codes that a network or a clinic adds to the vocabulary."""

import re
from pathlib import Path
from typing import Final

from peermoe.errors import InputError
from peermoe.text.normalisation import normalise_text
from peermoe.text.tokens import classify_tokens, list_tokens
from peermoe.text.vocabulary import NO_VOCABULARY, WORD_PATTERN, Vocabulary, fold_word
from peermoe.text_files import read_text

# The additions are part of the genesis record, which every ledger snapshot repeats.
_MAX_ADDITION_BYTES: Final = 256 << 10


def read_vocabulary(source: Path | str) -> Vocabulary:
    """`source` is `none`, or a UTF-8 file of words in any layout, in which `#` starts a comment."""
    if str(source).lower() == NO_VOCABULARY:
        return Vocabulary(is_closed=False)
    content = read_text(Path(source))
    if "\0" in content:
        raise InputError(f"the vocabulary {source} has NUL bytes; expected UTF-8 text")
    content = normalise_text(re.sub(r"#[^\r\n]*", "", content))
    words = set(map(fold_word, WORD_PATTERN.findall(content)))
    # The filter would remove a code such as `09E01` as an identifier.
    words |= {
        fold_word(token)
        for token in set(list_tokens(content))
        if any(map(str.isdigit, token)) and classify_tokens(token, words) in ("D", "X")
    }
    if (byte_count := len(" ".join(words).encode())) > _MAX_ADDITION_BYTES:
        raise InputError(
            f"the vocabulary {source} has {byte_count} bytes of distinct words; "
            f"expected at most {_MAX_ADDITION_BYTES}"
        )
    return Vocabulary(additions=tuple(sorted(words)))
