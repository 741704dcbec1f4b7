"""A note with the class of each token. A token's characters are extracted only on demand, for speed."""

import functools
import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import Final, NamedTuple

from peermoe.text.capitals import find_ordinary_words, is_in_capitals
from peermoe.text.identifiers import BREATHING_PATTERN, find_identifiers
from peermoe.text.tokens import classify_tokens, list_tokens
from peermoe.text.vocabulary import WordKind, find_word_kind, fold_word

_CACHED_CHUNK_COUNT: Final = 16384
_MAX_CACHED_CHUNK_LENGTH: Final = 40
_LONG_NUMBER_PATTERN: Final = re.compile(
    r"\d(?<![-/.\d]\d)(?:(?<!0)\d{3}(?P<fifth_digit>\d)?(?:\.\d+)?|\d{0,2}\.\d{4,})(?![\w@]|[-/.]\d| \d{3})"
)
# A long number after one of these names is a value, not an identifier. Only `large` ones reach five digits.
_MEASUREMENT_PATTERN: Final = re.compile(
    r"""\b(?:
        bgl?|bsl?|bm|cbg|fs|fsb?g|glu|gluc|glucose|sugars?|fingerstick|creatinine|cr|anc|ebl|output|volume
        | residual|pvr|weight|wt|hr|pulse|[sd]?bp|map|rr|resp|spo2|o2|sats?|t|temp|temperature
        | (?P<large>cp?k|bnp|trop|troponin|lipase|amylase|hcg|wbc|wcc|platelets?|plt|dimer|alt|ast|ldh)
    )(?:[ :=<>~(]{1,3}(?:level|count|reading|of|is|was|at|over|above|now|high|elevated)){0,3}
    [ :=<>~(]{0,4}$""",
    re.VERBOSE,
)
_MAX_MEASUREMENT_NAME_LENGTH: Final = 40
_DAY_PATTERN: Final = re.compile(r"d[-/.w]?[My]")

_list_cached_tokens: Final = functools.lru_cache(maxsize=1024)(list_tokens)


class Replacement(NamedTuple):
    # Token indices.
    start: int
    stop: int
    text: str


class ChunkClasses(dict[str, str]):
    """Caches the token classes of each chunk, a run of characters between spaces."""

    def __init__(self, additions: frozenset[str]) -> None:
        self.additions = additions

    def __missing__(self, chunk: str) -> str:
        classes = classify_tokens(chunk, self.additions)
        if len(self) >= _CACHED_CHUNK_COUNT:
            self.clear()
        if len(chunk) <= _MAX_CACHED_CHUNK_LENGTH:
            self[chunk] = classes
        return classes


class TokenisedText:
    def __init__(self, normalised_text: str, cache: ChunkClasses) -> None:
        self.text = normalised_text
        self._chunks = normalised_text.split()
        self._chunk_classes = list(map(cache.__getitem__, self._chunks))
        self._chunk_tokens: dict[int, list[str]] = {}
        self._offsets: list[int] = []
        self.classes = "".join(self._chunk_classes)
        self._classify_identifiers(cache.additions)
        if "R" in self.classes:
            self._classify_complaints()
        if "T" in self.classes:
            self._classify_doctors()
        if "D" in self.classes or "X" in self.classes:
            self._classify_long_values()
        if ("A" in self.classes or "B" in self.classes or "i" in self.classes) and is_in_capitals(
            self._chunks
        ):
            self._classify_capitals()

    def get_token(self, index: int) -> str:
        """Return an empty string for an index outside the text."""
        if not 0 <= index < len(self.classes):
            return ""
        offsets = self._get_offsets()
        chunk_index = bisect_right(offsets, index) - 1
        return self._get_chunk_tokens(chunk_index)[index - offsets[chunk_index]]

    def get_tokens(self, start: int, stop: int) -> list[str]:
        return list(map(self.get_token, range(start, stop)))

    def replace_tokens(self, replacements: Iterable[Replacement]) -> str:
        """Only a chunk that keeps some of its tokens is split."""
        offsets, chunks = self._get_offsets(), self._chunks.copy()
        split_chunks: dict[int, list[str]] = {}
        for start, stop, text in replacements:
            for index in range(bisect_right(offsets, start) - 1, bisect_left(offsets, stop)):
                first, last = max(start - offsets[index], 0), min(stop, offsets[index + 1]) - offsets[index]
                if last - first == len(self._chunk_classes[index]):
                    chunks[index] = text
                else:
                    if index not in split_chunks:
                        split_chunks[index] = self._get_chunk_tokens(index).copy()
                    split_chunks[index][first:last] = [text, *[""] * (last - first - 1)]
                text = " "
        for index, tokens in split_chunks.items():
            chunks[index] = "".join(tokens)
        return " ".join(" ".join(chunks).split())

    def _get_offsets(self) -> list[int]:
        """Return the index of each chunk's first token, and the token count."""
        self._offsets = self._offsets or [0, *accumulate(map(len, self._chunk_classes))]
        return self._offsets

    def _get_chunk_tokens(self, index: int) -> list[str]:
        if len(self._chunk_classes[index]) == 1:
            return [self._chunks[index]]
        if index not in self._chunk_tokens:
            chunk = self._chunks[index]
            split_chunk = _list_cached_tokens if len(chunk) <= _MAX_CACHED_CHUNK_LENGTH else list_tokens
            self._chunk_tokens[index] = split_chunk(chunk)
        return self._chunk_tokens[index]

    def _locate_tokens(self) -> Iterator[tuple[int, str, int]]:
        """Yield each token's index, its characters, and its end in the text."""
        end = 0
        for index, token in enumerate(self.get_tokens(0, len(self.classes))):
            end = self.text.index(token, end) + len(token)
            yield index, token, end

    def _classify_identifiers(self, additions: frozenset[str]) -> None:
        spans = find_identifiers(self.text, "D" in self.classes or "m" in self.classes)
        if positions := set[int]().union(*(s for s in spans if self.text[s.start : s.stop] not in additions)):
            classes = list(self.classes)
            for index, token, end in self._locate_tokens():
                # A day beside a month's name is removed with that date.
                if end - len(token) in positions and not _DAY_PATTERN.match(self.classes, index):
                    classes[index] = "X"
            self.classes = "".join(classes)

    def _classify_capitals(self) -> None:
        classes = list(self.classes)
        for index in find_ordinary_words(self.classes, self.get_tokens(0, len(classes))):
            classes[index] = "w"
        self.classes = "".join(classes)

    def _classify_complaints(self) -> None:
        if ends := {match.end() for match in BREATHING_PATTERN.finditer(self.text)}:
            self.classes = "".join(
                "w" if end in ends else self.classes[index] for index, _, end in self._locate_tokens()
            )

    def _classify_doctors(self) -> None:
        """`Dr` is a noun too: in `sent by Dr chest pain`, no name follows it."""

        def classify_title(match: re.Match[str]) -> str:
            word = self.get_token(match.end() - 1)
            title, following = self.get_token(match.start()), self.get_token(match.end())
            # Short terms such as `Chin` are surnames too, and need more evidence.
            is_noun = (title == "Dr" and word.islower()) or (title.lower(), following.lower()) == (
                "dr",
                "pain",
            )
            is_noun |= title.lower() == "dr" and (len(word) > 4 or word.lower() in ("sob", "cp"))
            is_noun &= find_word_kind(fold_word(word)) == WordKind.CLINICAL
            return match[0].replace("T", "w") if is_noun else match[0]

        self.classes = re.sub(r"T\.?w", classify_title, self.classes)

    def _classify_long_values(self) -> None:
        # The end of each value, and its spellings as a token: alone, and joined to its name.
        values = {}
        for number in _LONG_NUMBER_PATTERN.finditer(self.text):
            context = self.text[max(0, number.start() - _MAX_MEASUREMENT_NAME_LENGTH) : number.start()]
            name = _MEASUREMENT_PATTERN.search(context.lower())
            if name and (name["large"] or not number["fifth_digit"]):
                values[number.end()] = number[0], name[0] + number[0]
        if not values:
            return
        classes = list(self.classes)
        for index, token, end in self._locate_tokens():
            if token.lower() in values.get(end, ()):
                classes[index] = "w"
        self.classes = "".join(classes)
