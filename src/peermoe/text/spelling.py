"""Finds the vocabulary words that a misspelt or run-together word stands for, regardless of its context.

The index maps each target word, the word without one letter, and its consonant key to the word's offset in
the vocabulary. It is built in advance and memory-mapped, so all processes share it at no start-up cost.
"""

import difflib
import functools
import re
import zlib
from collections.abc import Iterable, Set
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.text.vocabulary import FUNCTION_WORDS, VOCABULARY_FILE, WordKind, fold_word, map_word_file

INDEX_FILE: Final = VOCABULARY_FILE.with_name("spelling.npy")

# Edit costs, from the commonest kind of error. A phonetic edit confuses two letters of one sound.
TRANSPOSITION_COST, OMISSION_COST, PHONETIC_COST, ARBITRARY_COST = 1, 2, 4, 6
# Prefers a clinical word to a general one that is slightly nearer.
_GENERAL_WORD_COST: Final = 1.5
_SOUND_GROUPS: Final = ("aeiouy", "cksz", "cst", "mn", "fv", "gj")
_LENGTH_RANGE: Final = range(3, 33)
# Many names are within one arbitrary edit of a shorter word.
MIN_DISTINCTIVE_LENGTH: Final = 7
_MIN_PHONETIC_LENGTH: Final = 6
_MIN_PHONETIC_SIMILARITY: Final = 0.75
_MAX_PART_COUNT: Final = 4
_SHORT_PARTS: Final = FUNCTION_WORDS | {"bp", "cp", "dx", "hr", "hx", "pt", "rr", "sx", "yr", "l", "r", "x"}
_CONSONANT_KEY_RULES: Final = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        ("ph", "f"),
        ("c(?=[eiy])|z|t(?=io)", "s"),
        ("[cq]", "k"),
        ("^p(?=[ns])|[aeiouyh]", ""),
        (r"(.)(?=\1)", ""),
    )
]


class Correction(NamedTuple):
    # In lower case. Several words are the parts of a run-together one.
    words: tuple[str, ...]
    cost: int
    is_clinical: bool


def _compute_consonant_key(word: str) -> str:
    for pattern, replacement in _CONSONANT_KEY_RULES:
        word = pattern.sub(replacement, word)
    return f"~{word}"


def _list_edit_keys(word: str) -> list[str]:
    return [word, *(word[:index] + word[index + 1 :] for index in range(len(word)))]


def build_index(targets: Set[str], frequent_words: Set[str]) -> NDArray[np.uint64]:
    """Return sorted entries: a key's checksum in the high 32 bits, and a word's offset in the low ones."""
    entries = set()
    for match in re.finditer(rb"(\S+) (\S+)", VOCABULARY_FILE.read_bytes()):
        if (word := match[1].decode()) in targets:
            keys = [f"={word}", *_list_edit_keys(word), *[f"!{word}"] * (word in frequent_words)]
            if len(word) >= _MIN_PHONETIC_LENGTH and WordKind(match[2].decode()).is_clinical:
                keys.append(_compute_consonant_key(word))
            entries |= {zlib.crc32(key.encode()) << 32 | match.start() for key in keys}
    return np.array(sorted(entries), np.uint64)


@functools.cache
def _map_index() -> NDArray[np.uint64]:
    return np.asarray(np.load(INDEX_FILE, mmap_mode="r"))


def _find_targets(keys: Iterable[str]) -> dict[str, bool]:
    """Return the words with one of `keys`, and whether each is clinical."""
    index, vocabulary, targets = _map_index(), map_word_file(VOCABULARY_FILE), {}
    checksums = [zlib.crc32(key.encode()) << 32 for key in keys]
    bounds = np.array([checksums, [checksum | 0xFFFFFFFF for checksum in checksums]], np.uint64)
    for start, stop in index.searchsorted(bounds.T).tolist():
        for entry in index[start:stop].tolist() if start < stop else ():
            offset = entry & 0xFFFFFFFF
            word, kind = vocabulary[offset : vocabulary.find(b"\n", offset)].decode().split()
            targets[word] = WordKind(kind).is_clinical
    return targets


def _is_frequent(target: str) -> bool:
    return target in _find_targets([f"!{target}"])


def _compute_edit_cost(word: str, target: str) -> int | None:
    """Return None unless one edit turns `target` into `word`."""
    index, length = 0, min(len(word), len(target))
    while index < length and word[index] == target[index]:
        index += 1
    typed, expected = word[index:], target[index:]
    if typed == expected[1:]:
        return OMISSION_COST if index else PHONETIC_COST
    if typed[1:] == expected:
        return TRANSPOSITION_COST if word[:index].endswith(typed[0]) else ARBITRARY_COST
    if typed[1:] == expected[1:]:
        is_phonetic = any(typed[0] in group and expected[0] in group for group in _SOUND_GROUPS)
        return PHONETIC_COST if is_phonetic else ARBITRARY_COST
    return TRANSPOSITION_COST if typed == expected[1::-1] + expected[2:] else None


def _list_near_misses(word: str) -> list[Correction]:
    return [
        Correction((target,), cost, is_clinical)
        for target, is_clinical in _find_targets(_list_edit_keys(word)).items()
        if (cost := _compute_edit_cost(word, target))
        # An unknown abbreviation is one letter from many others, which mean something else.
        and (len(word) > 4 or cost <= OMISSION_COST or (cost == PHONETIC_COST and len(word) == 4))
        and (
            cost < ARBITRARY_COST
            or is_clinical
            or len(word) >= MIN_DISTINCTIVE_LENGTH
            or _is_frequent(target)
        )
        and (len(word) > 3 or len(target) > 3 or target in FUNCTION_WORDS)
    ]


def _bound_similarity(word: str, target: str) -> float:
    """Return an upper bound of `SequenceMatcher.ratio`, without the cost of building the matcher."""
    match_count = min(sum(map(target.__contains__, word)), sum(map(word.__contains__, target)))
    return 2 * match_count / (len(word) + len(target))


def _list_homophones(word: str) -> list[Correction]:
    if len(word) < _MIN_PHONETIC_LENGTH:
        return []
    similarities = {
        target: difflib.SequenceMatcher(None, word, target).ratio()
        for target in _find_targets([_compute_consonant_key(word)])
        if _bound_similarity(word, target) >= _MIN_PHONETIC_SIMILARITY
    }
    threshold = max([_MIN_PHONETIC_SIMILARITY, *similarities.values()])
    return [
        Correction((target,), ARBITRARY_COST, True)
        for target, similarity in similarities.items()
        if similarity >= threshold
    ]


def _split_word(word: str, max_part_count: int) -> list[tuple[str, bool]]:
    """Return the fewest target words that `word` concatenates, the shortest first, and which are clinical."""
    prefixes = [word[:length] for length in range(1, len(word) + 1)] if max_part_count > 1 else [word]
    parts = _find_targets(f"={prefix}" for prefix in prefixes if len(prefix) >= 3)
    parts |= {prefix: False for prefix in prefixes[:2] if len(prefix) < 3 and prefix in _SHORT_PARTS}
    if word in parts:
        return [(word, parts[word])]
    best_parts = []
    for prefix in filter(parts.__contains__, prefixes):
        if max_part_count > 1 and (rest := _split_word(word[len(prefix) :], max_part_count - 1)):
            best_parts, max_part_count = [(prefix, parts[prefix]), *rest], len(rest)
    return best_parts


def _list_splits(word: str) -> list[Correction]:
    parts = _split_word(word, min(_MAX_PART_COUNT, (len(word) + 3) // 4))
    if not parts:
        return []
    words = tuple(part for part, _ in parts)
    is_clinical = all(is_clinical or part in _SHORT_PARTS for part, is_clinical in parts)
    return [Correction(words, OMISSION_COST + 1 if min(map(len, words)) > 1 else ARBITRARY_COST, is_clinical)]


def _rank_correction(correction: Correction) -> float:
    is_general = not correction.is_clinical and correction.words[0] not in FUNCTION_WORDS
    return correction.cost + _GENERAL_WORD_COST * is_general


@functools.lru_cache(maxsize=2048)
def find_correction(word: str) -> Correction | None:
    """Return None if the unknown `word` is near no target, or equally near unrelated ones."""
    word = fold_word(word)
    if len(word) not in _LENGTH_RANGE or not (word.isascii() and word.isalpha()):
        return None
    candidates = _list_near_misses(word)
    if all(candidate.cost > OMISSION_COST for candidate in candidates):
        candidates += _list_splits(word)
    if not (candidates := candidates or _list_homophones(word)):
        return None
    best = min(candidates, key=lambda item: (_rank_correction(item), len(item.words), item.words))
    # Inflections of one word share their first letters, and so do opposites such as hypo- and hypertension.
    prefixes = {"".join(c.words)[:4] for c in candidates if _rank_correction(c) == _rank_correction(best)}
    has_opposites = {"hype", "hypo"} <= {candidate.words[0][:4] for candidate in candidates}
    return None if has_opposites or (best.is_clinical and len(prefixes) > 1) else best
