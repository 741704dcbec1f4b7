"""Embeds notes, and caches the embeddings of a clinic's training notes on its disk."""

import contextlib
import logging
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import numpy as np
import safetensors
import safetensors.numpy
from blake3 import blake3

from peermoe.errors import InputError
from peermoe.model.neural.encoder import Embeddings, Encoder
from peermoe.storage.files import replace_file

logger = logging.getLogger(__name__)

# Part of every key. It changes with `_prepare_text` and with the pooling.
_FORMAT_VERSION: Final = 1
_KEY_LENGTH: Final = 16
_DIGIT_PATTERN: Final = re.compile(r"\d")


def _prepare_text(text: str) -> str:
    """Drop the numbers, which the terms represent better, and which would dominate a short note's mean."""
    return " ".join(chunk for chunk in text.lower().split() if not _DIGIT_PATTERN.search(chunk))


class Embedder:
    def __init__(self, encoder: Encoder, digest: str, dimension: int, cache_file: Path | None) -> None:
        self._encoder = encoder
        self._key_prefix = f"{_FORMAT_VERSION} {digest} "
        self._dimension = dimension
        self._cache_file = cache_file

    def embed_requests(self, texts: Sequence[str]) -> Embeddings:
        """Nothing about a prediction request reaches the disk."""
        return self._stack_rows([self._encoder.encode_cached_text(_prepare_text(text)) for text in texts])

    def embed_notes(self, texts: Sequence[str]) -> Embeddings:
        """Afterwards the cache holds exactly these notes."""
        if not texts:
            return self._stack_rows([])
        prepared = list(map(_prepare_text, texts))
        keys = [blake3((self._key_prefix + text).encode()).digest(_KEY_LENGTH) for text in prepared]
        cached = self._read_cache()
        rows = {
            key: cached[key] if key in cached else self._encoder.encode_text(text)
            for key, text in dict(zip(keys, prepared, strict=True)).items()
        }
        if rows.keys() != cached.keys():
            self._write_cache(rows)
        return self._stack_rows([rows[key] for key in keys])

    def _stack_rows(self, rows: Sequence[Embeddings]) -> Embeddings:
        return np.array(rows, np.float16).reshape(len(rows), self._dimension)

    def _read_cache(self) -> dict[bytes, Embeddings]:
        if self._cache_file:
            # A missing or damaged cache costs only time.
            with contextlib.suppress(OSError, KeyError, safetensors.SafetensorError):
                tensors = safetensors.numpy.load_file(self._cache_file)
                if tensors["checksum"].tobytes() == _compute_checksum(tensors["keys"], tensors["embeddings"]):
                    return dict(zip(map(bytes, tensors["keys"]), tensors["embeddings"], strict=True))
        return {}

    def _write_cache(self, rows: dict[bytes, Embeddings]) -> None:
        if not self._cache_file:
            return
        keys = np.frombuffer(b"".join(rows), np.uint8).reshape(-1, _KEY_LENGTH)
        embeddings = self._stack_rows(list(rows.values()))
        checksum = np.frombuffer(_compute_checksum(keys, embeddings), np.uint8)
        content = safetensors.numpy.save({"keys": keys, "embeddings": embeddings, "checksum": checksum})
        try:
            replace_file(self._cache_file, content)
        except InputError as error:
            logger.warning("cannot write the embedding cache, so a restart will encode again: %s", error)


def _compute_checksum(keys: np.ndarray, embeddings: np.ndarray) -> bytes:
    return blake3(keys.tobytes()).update(embeddings.tobytes()).digest()
