"""A clinic's notes with their embeddings, and the cached logits of the dense networks on them."""

import dataclasses
import re
import weakref
import zlib
from collections.abc import Sequence
from typing import Any, Final, NamedTuple, Self

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.columns import Column, Note, Record
from peermoe.model.builtin.features import Features, HashRows, Indices
from peermoe.model.builtin.notes import Notes, RoutedNotes, Texts
from peermoe.model.builtin.spec import Options
from peermoe.model.builtin.two_note_rule import find_repeated_terms
from peermoe.model.neural import gate
from peermoe.model.neural.dense import compute_dense_logits
from peermoe.model.neural.encoder import Embeddings
from peermoe.model.neural.product_cache import ProductCache
from peermoe.model.neural.products import round_inputs
from peermoe.model.protocol import Tensors, Vector
from peermoe.model.sampling import NoteSample

# One hash per embedding.
Keys = NDArray[np.int64]

# It ends at a clause's punctuation.
_FIRST_PHRASE_PATTERN: Final = re.compile(r"^(?:[^.,;|?!]|[.,](?=\d))*")


@dataclasses.dataclass(frozen=True)
class EmbeddedNotes(RoutedNotes):
    # The dense networks' inputs, of shape (notes, dimensions).
    inputs: Vector


def route_embedded_notes(routed: RoutedNotes, embeddings: Embeddings, shared: Tensors) -> EmbeddedNotes:
    inputs = gate.compute_inputs(embeddings, shared)
    routes = gate.route_notes(routed.features.get_gate_words(), embeddings, shared)
    return EmbeddedNotes(
        routed.features,
        routed.is_measured,
        routed.ignored_cells,
        routed.terms,
        routes,
        inputs,
        moved_counts=routed.moved_counts,
        paths=routed.paths,
    )


def remove_first_phrase(note: Note) -> Note:
    if isinstance(note, str):
        return _FIRST_PHRASE_PATTERN.sub("", note)
    return Record(_FIRST_PHRASE_PATTERN.sub("", note.text), note.cells, note.implicit_cells)


class _DenseLogits(NamedTuple):
    owner: weakref.ref[Any]
    checksum: int
    # Sorted.
    keys: Keys
    # Of shape (labels, keys).
    values: Vector


class DenseLogitCache:
    """A pass over an expert's weights is a round's main cost, so each embedding takes one per version."""

    def __init__(self) -> None:
        self.products = ProductCache()
        self._shared: Tensors | None = None
        # By the identity of the owner.
        self._entries: dict[int, _DenseLogits] = {}

    def copy_cache(self) -> "DenseLogitCache":
        cache = DenseLogitCache()
        cache.products, cache._shared, cache._entries = self.products, self._shared, dict(self._entries)
        return cache

    def get_logits(self, notes: "NeuralNotes", rows: Indices, shared: Tensors, weights: Tensors) -> Vector:
        if self._shared is not shared and not (self._shared and gate.is_unchanged(self._shared, shared)):
            self._entries = {}
        self._shared, output = shared, weights["output"]
        # A served version is one mapping whose values are reloaded. A dict supports no weak reference.
        owner = weights["hidden"] if isinstance(weights, dict) else weights
        # A caller may update the weights in place. Every trained step changes every row.
        checksum = zlib.crc32(output[0].data)
        cached = self._entries.get(id(owner))
        if cached is None or cached.owner() is not owner or cached.checksum != checksum:
            self._entries = {key: entry for key, entry in self._entries.items() if entry.owner() is not None}
            cached = _DenseLogits(weakref.ref(owner), checksum, notes.keys[:0], output[:, :0].copy())
        keys = notes.keys[rows]
        if len(missing := rows[cached.keys.searchsorted(keys) == cached.keys.searchsorted(keys, "right")]):
            keys, positions = np.unique(notes.keys[missing], return_index=True)
            values = compute_dense_logits(
                notes.get_routed(shared).inputs[missing[positions]], weights, self.products
            )
            # An expert that is never merged would otherwise collect the logits of every past sample.
            is_kept = np.isin(cached.keys, notes.keys) if len(cached.keys) > 2 * notes.count else slice(None)
            order = np.argsort(keys := np.append(cached.keys[is_kept], keys))
            values = np.hstack([cached.values[:, is_kept], values])
            cached = cached._replace(keys=keys[order], values=values[:, order])
        self._entries[id(owner)] = cached
        return cached.values[:, np.searchsorted(cached.keys, notes.keys[rows])]


class _Routing(NamedTuple):
    shared: Tensors
    by_words: RoutedNotes
    notes: EmbeddedNotes
    shortened_terms: HashRows


class NeuralNotes(Notes):
    def __init__(
        self,
        sample: NoteSample,
        columns: Sequence[Column | str],
        options: Options,
        features: Features,
        shortened: Texts,
        embeddings: Embeddings,
        logit_cache: DenseLogitCache,
    ) -> None:
        """`shortened` has the notes without their first phrase."""
        super().__init__(sample, columns, options, features)
        self.embeddings = embeddings
        self.keys = np.frombuffer(b"".join([blake3(row.tobytes()).digest(8) for row in embeddings]), np.int64)
        self._logit_cache = logit_cache
        # An embedding reveals its words, so under the two-note rule such a note trains no dense network.
        words = self.features.words
        self.has_unique_word = np.logical_or.reduceat(~find_repeated_terms(words), words.offsets[:-1])
        self._shortened = shortened
        # Every row has the bias term.
        has_text = self._shortened.features.terms.lengths > 1
        self.is_single_phrase = ~has_text & ~self.measurements.is_measured
        self._routing: _Routing | None = None

    def copy_notes(self) -> Self:
        notes = super().copy_notes()
        notes._logit_cache = self._logit_cache.copy_cache()
        return notes

    def get_routed(self, shared: Tensors) -> EmbeddedNotes:
        return self._get_routing(shared).notes

    def get_dense_logits(self, rows: Indices, shared: Tensors, weights: Tensors) -> Vector:
        return self._logit_cache.get_logits(self, rows, shared, weights)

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
        notes = dataclasses.replace(notes, inputs=round_inputs(notes.inputs))
        shortened = self._shortened.route_notes(shared, self.measurements.check_columns(shared))
        self._routing = _Routing(shared, by_words, notes, shortened.terms)
        return self._routing
