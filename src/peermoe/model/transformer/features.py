"""Caches the general expert's features of a clinic's notes, from which its heads are fitted.

A merge mostly shifts all features alike, so the fit that a new version waits for measures that shift on a few
notes, instead of encoding all again. See journal/transformer-speed.md.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
import torch

from peermoe.model.protocol import Vector
from peermoe.model.transformer.activations import ActivationCache
from peermoe.model.transformer.weights import Expert, WeightComposer

_MAX_ENTRY_COUNT: Final = 2048
_PROBE_NOTE_COUNT: Final = 16
# Of the estimates' root-mean-square error, relative to the features' standard deviation.
_MAX_RELATIVE_ERROR: Final = 0.7


class _Entry(NamedTuple):
    features: Vector
    # The composer's numbers of the version that computed `features`, and of the one they were shifted to.
    computed_version: int
    estimated_version: int


class FeatureCache:
    def __init__(self, composer: WeightComposer, activations: ActivationCache, uses_bfloat16: bool) -> None:
        self._composer, self._activations, self._uses_bfloat16 = composer, activations, uses_bfloat16
        self._entries: dict[str, _Entry] = {}

    def list_inexact_texts(self, texts: Sequence[str], general: Expert) -> list[str]:
        version, entries = self._composer.get_version(general).number, self._entries
        return [t for t in texts if t not in entries or entries[t].computed_version != version]

    @torch.no_grad()
    def compute_features(self, texts: Sequence[str], general: Expert) -> None:
        if texts:
            weights = self._composer.compose_weights(general, None, self._uses_bfloat16)
            features = self._composer.encoder.compute_features(self._activations.load_states(texts), weights)
            version = self._composer.get_version(general).number
            for text, row in zip(texts, features.numpy(), strict=True):
                self._entries[text] = _Entry(row.copy(), version, version)

    def load_features(self, texts: Sequence[str], general: Expert) -> Vector:
        """Return an array of shape (notes, width). Those of `list_inexact_texts` are then estimates."""
        version, entries = self._composer.get_version(general).number, self._entries
        distinct = list(dict.fromkeys(texts))
        outdated = [t for t in distinct if t in entries and entries[t].estimated_version != version]
        if len(outdated) > 2 * _PROBE_NOTE_COUNT:
            self._shift_features(outdated, general)
        self.compute_features(
            [t for t in distinct if t not in entries or entries[t].estimated_version != version], general
        )
        entries |= {text: entries.pop(text) for text in distinct}
        features = np.array([entries[text].features for text in texts])
        for text in list(entries)[:-_MAX_ENTRY_COUNT]:
            del entries[text]
        return features

    def _shift_features(self, texts: Sequence[str], general: Expert) -> None:
        """The oldest estimates are the probe. After a large change, such as a rollback, none is shifted."""
        entries = self._entries
        texts = sorted(texts, key=lambda text: entries[text].computed_version)
        probe = texts[:_PROBE_NOTE_COUNT]
        previous = np.array([entries[text].features for text in probe])
        self.compute_features(probe, general)
        current = np.array([entries[text].features for text in probe])
        changes, version = current - previous, entries[probe[0]].computed_version
        if changes.var(axis=0).sum() <= _MAX_RELATIVE_ERROR**2 * current.var(axis=0).sum():
            shift = changes.mean(axis=0)
            for text in texts[_PROBE_NOTE_COUNT:]:
                entries[text] = _Entry(
                    entries[text].features + shift, entries[text].computed_version, version
                )
