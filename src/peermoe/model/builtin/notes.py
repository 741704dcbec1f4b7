"""A clinic's featurised notes, their split and their cached routes."""

import zlib
from collections.abc import Sequence

import numpy as np

from peermoe.model.builtin import gate
from peermoe.model.builtin.features import Indices, extract_features
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, Options
from peermoe.model.protocol import Tensors


class Notes:
    def __init__(self, texts: Sequence[str], label_indices: Sequence[int], options: Options) -> None:
        self.count = len(texts)
        self.features = extract_features(texts, options)
        self.labels = np.array(label_indices, np.intp)
        # A checksum keeps a note on its side of the split when other notes are appended. The index
        # spreads repeated texts over both sides.
        checksums = [
            zlib.crc32(text.encode(errors="replace") or b" ", index) for index, text in enumerate(texts)
        ]
        draws = np.array(checksums) / 2**32
        self.is_validation = draws < options.validation_fraction
        self.is_held_out = self.is_validation | (draws < options.held_out_fraction)
        self._routes = np.zeros((options.routed_expert_count, self.count), np.intp)
        self._gate_checksum: int | None = None

    def get_routes(self, shared: Tensors) -> Indices:
        # The shared version changes far more often than the gate in it.
        checksum = zlib.crc32(shared["prototypes"].tobytes(), zlib.crc32(shared["word_vectors"].tobytes()))
        if checksum != self._gate_checksum:
            self._routes = gate.route_notes(self.features.words, shared, len(self._routes))
            self._gate_checksum = checksum
        return self._routes


def count_routes(routes: Indices) -> Indices:
    """Return how many notes read each expert."""
    counts = np.bincount(routes.reshape(-1), minlength=EXPERT_COUNT)
    counts[GENERAL_EXPERT] = routes.shape[-1]
    return counts
