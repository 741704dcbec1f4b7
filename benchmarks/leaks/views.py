"""What an observer has of one lineage's contributions, as one flat delta for each author."""

import os
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.masking.contribution import MaskedBlob, create_plaintext, mask_contribution
from peermoe.masking.primitives import KEY_BYTES, KeyPair
from peermoe.masking.ring import Shape
from peermoe.model.aggregation import MIN_TERM_COUNT, SHARE_COUNT

# Gets the simulator's contributions.
View = Callable[[UpdateCodec, Sequence], list[np.ndarray]]


def read_unmasked(codec: UpdateCodec, contributions: Sequence) -> list[np.ndarray]:
    return [codec.decode_update(contribution.blob) for contribution in contributions]


def read_masked(codec: UpdateCodec, contributions: Sequence) -> list[np.ndarray]:
    """The holder removes the two masks of its key share, and scales the rest to the declared norm."""
    key_pairs, deltas = [KeyPair(os.urandom(KEY_BYTES)) for _ in range(SHARE_COUNT)], []
    for source in (codec.read_contribution(contribution.blob) for contribution in contributions):
        plaintext = create_plaintext(source.values, source.buffers, source.unit)
        masked = mask_contribution(plaintext, [pair.public_key for pair in key_pairs], os.urandom)
        blob = MaskedBlob(masked.blob, Shape(len(source.values), len(source.buffers)))
        # An author's values are in these bits.
        values = (blob.remove_masks(blob.decrypt_share(key_pairs[0])).values >> 8).astype(np.int16)
        delta = codec.decode_update(codec.encode_contribution(source._replace(values=values)))
        deltas.append(delta * np.float32(masked.norm / np.linalg.norm(delta)))
    return deltas


def draw_noise(codec: UpdateCodec, contributions: Sequence) -> list[np.ndarray]:
    """The control for `read_masked`: values that depend on no note, at the declared norm."""
    generator, deltas = np.random.default_rng(), []
    for source in (codec.read_contribution(contribution.blob) for contribution in contributions):
        norm = np.linalg.norm(codec.decode_update(codec.encode_contribution(source)))
        values = generator.integers(-(1 << 15), 1 << 15, len(source.values), np.int16)
        delta = codec.decode_update(codec.encode_contribution(source._replace(values=values)))
        deltas.append(delta * np.float32(norm / np.linalg.norm(delta)))
    return deltas


def read_sums(codec: UpdateCodec, contributions: Sequence, batch_size: int | None) -> list[np.ndarray]:
    """Each author's delta is the mean of its batch, weighted by example count."""
    count = max(len(contributions) // (batch_size or len(contributions)), 1)
    deltas = []
    for indices in np.array_split(np.arange(len(contributions)), count):
        batch = [contributions[index] for index in indices]
        total = sum(entry.example_count * codec.decode_update(entry.blob) for entry in batch)
        deltas += [total / sum(entry.example_count for entry in batch)] * len(batch)
    return deltas


VIEWS: dict[str, View] = {
    "unmasked": read_unmasked,
    "masked": read_masked,
    "noise": draw_noise,
    "smallest sums": partial(read_sums, batch_size=MIN_TERM_COUNT),
    "merged sums": partial(read_sums, batch_size=None),
}
