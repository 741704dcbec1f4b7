"""Embeds requests and training notes, and encodes each training note once."""

import re
from collections.abc import Callable, Sequence
from typing import Final

import numpy as np
from blake3 import blake3

from peermoe.model.neural.embedding_cache import KEY_BYTES, EmbeddingCache
from peermoe.model.neural.encoder import Embeddings, Encoder
from peermoe.progress import ProgressCallback, ignore_progress

# Part of every key. It changes with `_prepare_text` and with the pooling.
_FORMAT_VERSION: Final = 1
_DIGIT_PATTERN: Final = re.compile(r"\d")


def _prepare_text(text: str) -> str:
    """Drop the numbers, which the terms represent better, and which would dominate a short note's mean."""
    return " ".join(chunk for chunk in text.lower().split() if not _DIGIT_PATTERN.search(chunk))


class Embedder:
    def __init__(
        self, encoder: Encoder, digest: str, dimension: int, open_cache: Callable[[], EmbeddingCache | None]
    ) -> None:
        """Only training notes call `open_cache`."""
        self._encoder = encoder
        self._key_prefix = f"{_FORMAT_VERSION} {digest} "
        self._dimension = dimension
        self._open_cache = open_cache
        # Those of the last training notes.
        self._keys: dict[str, bytes] = {}
        self._rows: dict[bytes, Embeddings] = {}

    def embed_requests(self, texts: Sequence[str]) -> Embeddings:
        """Nothing about a prediction request reaches the disk."""
        return self._stack_rows([self._encoder.encode_cached_text(_prepare_text(text)) for text in texts])

    def embed_notes(
        self, texts: Sequence[str], is_complete: bool = True, on_progress: ProgressCallback = ignore_progress
    ) -> Embeddings:
        """With `is_complete`, the clinic has no other notes, and the cache drops those of deleted ones."""
        if not texts:
            # A process that has had no notes may only have failed to read them.
            if self._keys and is_complete and (cache := self._open_cache()):
                cache.retain_keys(())
                self._keys, self._rows = {}, {}
            return self._stack_rows([])
        cache, keys = self._open_cache(), dict[str, bytes]()
        for index, text in enumerate(texts):
            if not (key := self._keys.get(text)):
                key = blake3((self._key_prefix + _prepare_text(text)).encode()).digest(KEY_BYTES)
                on_progress("hashing notes", index, len(texts))
            keys[text] = key
        rows = {key: self._rows[key] for key in keys.values() if key in self._rows}
        if cache:
            stored = cache.read_values(set(keys.values()) - rows.keys())
            rows |= {key: np.frombuffer(value, np.float16) for key, value in stored.items()}
        missing = {key: text for text, key in keys.items() if key not in rows}
        for index, (key, text) in enumerate(missing.items()):
            on_progress("encoding notes", index, len(missing))
            rows[key] = self._encoder.encode_text(_prepare_text(text))
            if cache:
                cache.append_value(key, rows[key].tobytes())
        if cache:
            if is_complete:
                cache.retain_keys(rows)
            # An evicted segment may have held notes that are still in use.
            for key in rows:
                if key not in cache and not cache.append_value(key, rows[key].tobytes()):
                    break
        embeddings = self._stack_rows([rows[keys[text]] for text in texts])
        self._keys, self._rows = keys, dict(zip(map(keys.__getitem__, texts), embeddings, strict=True))
        return embeddings

    def discard_other_notes(self) -> None:
        """Keep only the last training notes on disk."""
        if self._rows and (cache := self._open_cache()):
            cache.retain_keys(self._rows)

    def _stack_rows(self, rows: Sequence[Embeddings]) -> Embeddings:
        return np.array(rows, np.float16).reshape(len(rows), self._dimension)
