"""Caches a function of a word. Notes repeat few words, so most of their parsing is a dictionary lookup."""

from collections.abc import Callable
from typing import Final, TypeVar

Word = TypeVar("Word", str, bytes)
Result = TypeVar("Result")

_MAX_WORD_COUNT: Final = 16384
_MAX_WORD_LENGTH: Final = 40


class WordCache(dict[Word, Result]):
    """Unlike `lru_cache`, it bounds the keys' length, and a hit runs no Python code. Thread-safe."""

    def __init__(self, compute_result: Callable[[Word], Result]) -> None:
        self._compute_result: Callable[[Word], Result] = compute_result

    def __missing__(self, word: Word) -> Result:
        result = self._compute_result(word)
        if len(self) >= _MAX_WORD_COUNT:
            self.clear()
        if len(word) <= _MAX_WORD_LENGTH:
            self[word] = result
        return result
