"""A note with the class of each token. A chunk is a run of characters between spaces."""

import re
from collections.abc import Iterable, Iterator, Set
from itertools import accumulate, chain
from typing import Final, NamedTuple

from peermoe.text.capitals import find_ordinary_words, is_in_capitals
from peermoe.text.identifiers import BREATHING_PATTERN, IdentifierSearch, select_searches
from peermoe.text.tokens import classify_tokens, list_tokens
from peermoe.text.vocabulary import WordKind, find_word_kind, fold_word
from peermoe.text.word_cache import WordCache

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


class Replacement(NamedTuple):
    # Token indices.
    start: int
    stop: int
    text: str


class Chunk(NamedTuple):
    classes: str
    tokens: tuple[str, ...]
    searches: tuple[IdentifierSearch, ...]


def parse_chunk(chunk: str, additions: Set[str]) -> Chunk:
    return Chunk(classify_tokens(chunk, additions), tuple(list_tokens(chunk)), select_searches(chunk))


class TokenisedText:
    def __init__(self, text: str, chunk_cache: WordCache[str, Chunk], additions: Set[str]) -> None:
        """`text` is normalised."""
        self.text = text
        chunks = list(map(chunk_cache.__getitem__, words := text.split())) or [Chunk("", (), ())]
        chunk_classes, self._chunk_tokens, searches = zip(*chunks, strict=True)
        self._tokens: list[str] = []
        self.classes = "".join(chunk_classes)
        if any(searches):
            spans = (span for search in set().union(*searches) for span in search(text))
            self._classify_identifiers(
                span for span in spans if text[span.start : span.stop] not in additions
            )
        if "R" in self.classes:
            ends = {match.end() for match in BREATHING_PATTERN.finditer(self.text)}
            self._set_class("w", (index for index, _, end in self._locate_tokens() if end in ends))
        if "T" in self.classes:
            self._classify_doctors()
        if "D" in self.classes or "X" in self.classes:
            self._classify_long_values()
        if ("A" in self.classes or "B" in self.classes or "i" in self.classes) and is_in_capitals(
            text, words
        ):
            self._set_class("w", find_ordinary_words(self.classes, self.tokens))

    @property
    def tokens(self) -> list[str]:
        """Most notes need only their classes."""
        self._tokens = self._tokens or list(chain.from_iterable(self._chunk_tokens))
        return self._tokens

    def get_token(self, index: int) -> str:
        """Return an empty string for an index outside the text."""
        return self.tokens[index] if 0 <= index < len(self.classes) else ""

    def get_tokens(self, start: int, stop: int) -> list[str]:
        return list(map(self.get_token, range(start, stop)))

    def replace_tokens(self, replacements: Iterable[Replacement]) -> str:
        tokens = self.tokens.copy()
        for start, stop, text in replacements:
            tokens[start:stop] = [text, *[""] * (stop - start - 1)]
        for stop in accumulate(map(len, self._chunk_tokens)):
            tokens[stop - 1] += " "
        return " ".join("".join(tokens).split())

    def _locate_tokens(self) -> Iterator[tuple[int, str, int]]:
        """Yield each token's index, its characters, and its end in the text."""
        end = 0
        for index, token in enumerate(self.tokens):
            end = self.text.index(token, end) + len(token)
            yield index, token, end

    def _set_class(self, name: str, indices: Iterable[int]) -> None:
        classes = list(self.classes)
        for index in indices:
            classes[index] = name
        self.classes = "".join(classes)

    def _classify_identifiers(self, spans: Iterable[range]) -> None:
        if not (positions := set[int]().union(*spans)):
            return
        indices = (index for index, token, end in self._locate_tokens() if end - len(token) in positions)
        # A day beside a month's name is removed with that date.
        self._set_class("X", (index for index in indices if not _DAY_PATTERN.match(self.classes, index)))

    def _classify_doctors(self) -> None:
        """`Dr` is a noun too: in `sent by Dr chest pain`, no name follows it."""

        def classify_title(match: re.Match[str]) -> str:
            title, word, following = map(self.get_token, (match.start(), match.end() - 1, match.end()))
            # Short terms such as `Chin` are surnames too, and need more evidence.
            is_finding = len(word) > 4 or word.lower() in ("sob", "cp") or following.lower() == "pain"
            is_noun = (title == "Dr" and word.islower()) or (title.lower() == "dr" and is_finding)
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
        self._set_class(
            "w", (i for i, token, end in self._locate_tokens() if token.lower() in values.get(end, ()))
        )
