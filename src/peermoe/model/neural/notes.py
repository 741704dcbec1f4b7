"""A clinic's notes with their embeddings, and the cached logits of the dense networks on them."""

import dataclasses
import re
import weakref
import zlib
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.notes import Notes, RoutedNotes, Texts
from peermoe.model.builtin.spec import Options
from peermoe.model.neural import gate
from peermoe.model.neural.dense import compute_dense_logits
from peermoe.model.neural.encoder import Embeddings
from peermoe.model.protocol import Tensors, Vector

# It ends at a clause's punctuation or at the first structured column.
_FIRST_PHRASE_PATTERN: Final = re.compile(r"^(?:[^.,;|?!\x1f]|[.,](?=\d))*")


@dataclasses.dataclass(frozen=True)
class EmbeddedNotes(RoutedNotes):
    # The dense networks' inputs, of shape (notes, dimensions).
    inputs: Vector


def route_embedded_notes(routed: RoutedNotes, embeddings: Embeddings, shared: Tensors) -> EmbeddedNotes:
    inputs = gate.compute_inputs(embeddings, shared)
    routes = gate.route_notes(routed.features.words, embeddings, shared)
    return EmbeddedNotes(routed.features, routed.measurements, routed.terms, routes, inputs)


class _DenseLogits(NamedTuple):
    hidden: weakref.ref[Vector]
    checksum: int
    # Sorted.
    rows: Indices
    # Of shape (labels, rows).
    values: Vector


class _Routing(NamedTuple):
    shared: Tensors
    by_words: RoutedNotes
    notes: EmbeddedNotes
    shortened_terms: HashRows
    # By the identity of the version's hidden layer.
    dense_logits: dict[int, _DenseLogits]


class NeuralNotes(Notes):
    def __init__(
        self,
        texts: Sequence[str],
        label_indices: Sequence[int],
        columns: Sequence[str],
        options: Options,
        embeddings: Embeddings,
    ) -> None:
        super().__init__(texts, label_indices, columns, options)
        self.embeddings = embeddings
        self._shortened = Texts([_FIRST_PHRASE_PATTERN.sub("", text) for text in texts], columns, options)
        # Every row has the bias term.
        has_text = self._shortened.features.terms.lengths > 1
        self.is_single_phrase = ~has_text & ~np.isfinite(self.measurements).any(axis=1)
        self._routing: _Routing | None = None

    def get_routed(self, shared: Tensors) -> EmbeddedNotes:
        return self._get_routing(shared).notes

    def get_dense_logits(self, rows: Indices, shared: Tensors, weights: Tensors) -> Vector:
        """A pass over an expert's weights is the main cost of a round, so each note takes one per version."""
        routing, hidden, output = self._get_routing(shared), weights["hidden"], weights["output"]
        # A served version's buffer can be updated in place. Every trained step changes every row.
        checksum = zlib.crc32(output[0].data)
        cached = routing.dense_logits.get(id(hidden))
        if cached is None or cached.hidden() is not hidden or cached.checksum != checksum:
            for key in [key for key, entry in routing.dense_logits.items() if entry.hidden() is None]:
                del routing.dense_logits[key]
            cached = _DenseLogits(weakref.ref(hidden), checksum, rows[:0], output[:, :0].copy())
        if len(missing := np.setdiff1d(rows, cached.rows)):
            values = np.hstack([cached.values, compute_dense_logits(routing.notes.inputs[missing], weights)])
            order = np.argsort(known_rows := np.append(cached.rows, missing))
            cached = cached._replace(rows=known_rows[order], values=values[:, order])
        routing.dense_logits[id(hidden)] = cached
        return cached.values[:, np.searchsorted(cached.rows, rows)]

    def get_shortened_terms(self, shared: Tensors) -> HashRows:
        """Return each note's terms without those of its first phrase."""
        return self._get_routing(shared).shortened_terms

    def _get_routing(self, shared: Tensors) -> _Routing:
        routing, by_words = self._routing, super().get_routed(shared)
        if routing and routing.shared is shared:
            return routing
        if routing and routing.by_words is by_words and gate.is_unchanged(routing.shared, shared):
            self._routing = routing._replace(shared=shared)
            return self._routing
        notes = route_embedded_notes(by_words, self.embeddings, shared)
        self._routing = _Routing(shared, by_words, notes, self._shortened.route_notes(shared).terms, {})
        return self._routing
