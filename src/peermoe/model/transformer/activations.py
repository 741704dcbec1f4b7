"""Caches the frozen lower layers' output for a clinic's training notes."""

import threading
from collections.abc import Sequence
from typing import Final

from peermoe.model.transformer.encoder import Encoder
from peermoe.model.transformer.layer_weights import Windows

# About 3,200 notes of 25 tokens with MiniLM. A clinic with more encodes the others again when it needs them.
_MAX_CACHE_BYTES: Final = 64 << 20


class ActivationCache:
    """Thread-safe. It evicts the least recently used notes."""

    def __init__(self, encoder: Encoder, uses_bfloat16: bool) -> None:
        self._encoder = encoder
        self._uses_bfloat16 = uses_bfloat16
        self._lock = threading.Lock()
        self._entries: dict[str, Windows] = {}
        self._byte_count = 0

    def load_states(self, texts: Sequence[str]) -> list[Windows]:
        with self._lock:
            missing = [text for text in dict.fromkeys(texts) if text not in self._entries]
            computed = self._encoder.compute_states(
                self._encoder.tokenize_texts(missing), self._uses_bfloat16
            )
            for text, states in zip(missing, computed, strict=True):
                self._entries[text] = [window.bfloat16() for window in states]
                self._byte_count += _count_bytes(self._entries[text])
            for text in texts:
                self._entries[text] = self._entries.pop(text)
            result = [self._entries[text] for text in texts]
            while self._byte_count > _MAX_CACHE_BYTES:
                self._byte_count -= _count_bytes(self._entries.pop(next(iter(self._entries))))
            return result


def _count_bytes(states: Windows) -> int:
    return sum(window.nbytes for window in states)
