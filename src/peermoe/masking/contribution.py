"""A masked contribution: the one blob that all of its holders store. See journal/masked-contributions.md.

The author adds three masks to its integers, and keeps the top 24 of each sum's 32 bits. What the masks leave
is therefore the contribution plus a uniform error below half a step, which only all three seeds determine.
Without that dither, the distinct multipliers of a sum would let its terms be decoded.
"""

import math
import struct
from collections.abc import Callable, Sequence
from typing import Final, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.masking.primitives import HASH_BYTES, KEY_BYTES, NONCE_BYTES, TAG_BYTES, KeyPair, compute_hash
from peermoe.masking.ring import BUFFER_BYTES, RingVector, Shape, decode_buffers, encode_buffers
from peermoe.masking.shares import Seeds, list_seed_indices
from peermoe.model.aggregation import SEED_BYTES, SHARE_COUNT
from peermoe.model.protocol import Vector

FORMAT_VERSION: Final = 2
# Its author's key is used once, so its envelopes have no nonce. Its projections follow from SHA-256.
_RELEASED_FORMAT_VERSION: Final = 1
MAX_ENVELOPE_COUNT: Final = 8
# One step, which is worth the contribution's `unit`, is 2^FRACTION_BITS in the ring.
FRACTION_BITS: Final = 8
BUFFER_FRACTION_BITS: Final = 40
# In steps, as is the norm. The rest of the 24 bits is for the multipliers.
MAX_VALUE: Final = 2**11 - 1
MAX_NORM: Final = 2**15
MAX_MULTIPLIER_SUM: Final = 2**12 - 1

_MAGIC: Final = b"PMSK"
# magic, format version, envelope count, value count, buffer count, the author's key
_HEADER: Final = struct.Struct(f"<4sHHII{KEY_BYTES}s")
# the recipient's key, its two seeds
_ENVELOPE: Final = struct.Struct(f"{KEY_BYTES}s{2 * SEED_BYTES + TAG_BYTES}s")
_ENVELOPES_OFFSET: Final = _HEADER.size + SHARE_COUNT * HASH_BYTES
_VALUE_BYTES: Final = 3
_MAX_BUFFER: Final = 2.0 ** (8 * BUFFER_BYTES - 1) / MAX_MULTIPLIER_SUM
_ENVELOPE_CONTEXT: Final = b"peermoe contribution seeds 1"
_COMMITMENT_CONTEXT: Final = b"peermoe seed commitment 1"
_PROJECTION_CONTEXT: Final = "peermoe norm sketch 1"


class Plaintext(NamedTuple):
    vector: RingVector
    # A power of two.
    unit: float


class MaskedContribution(NamedTuple):
    blob: bytes
    seeds: Seeds
    # Of the coordinates that the masks leave, and the buffers.
    norm: float


def get_blob_size(shape: Shape, envelope_count: int = MAX_ENVELOPE_COUNT) -> int:
    payload_size = _VALUE_BYTES * shape.value_count + BUFFER_BYTES * shape.buffer_count
    return _ENVELOPES_OFFSET + envelope_count * _ENVELOPE.size + payload_size


def is_masked(blob: bytes | memoryview) -> bool:
    return blob[: len(_MAGIC)] == _MAGIC


def create_plaintext(values: NDArray[np.int16], buffers: Vector, unit: float) -> Plaintext:
    """`values` are multiples of `unit`, with a norm up to MAX_NORM. Raises ValueError for a huge buffer."""
    scaled = values.astype(np.int32)
    shift = (int(np.abs(scaled).max(initial=0)) // (MAX_VALUE + 1)).bit_length()
    scaled <<= FRACTION_BITS - shift
    unit = math.ldexp(unit, shift)
    if buffers.any() and not values.any():
        unit = math.ldexp(1.0, math.frexp(float(np.abs(buffers).max()) / MAX_VALUE)[1])
    fixed_point = np.ldexp(buffers.astype(np.float64) / unit, BUFFER_FRACTION_BITS)
    if not (np.abs(fixed_point) < _MAX_BUFFER).all():
        raise ValueError(f"a buffer's change is not finite, or too large for the unit {unit:g}")
    return Plaintext(RingVector(scaled.view(np.uint32), list(map(round, fixed_point.tolist()))), unit)


def mask_contribution(
    plaintext: Plaintext,
    holder_keys: Sequence[bytes],
    get_random_bytes: Callable[[int], bytes],
    key_pair: KeyPair | None = None,
) -> MaskedContribution:
    """`holder_keys[position]` gets the share `position % 3`. Raises ValueError for unusable keys.

    An author that passes the same `key_pair` in every call saves itself and its holders the key exchanges.
    """
    if not len(set(holder_keys)) == len(holder_keys) <= MAX_ENVELOPE_COUNT:
        raise ValueError(f"expected at most {MAX_ENVELOPE_COUNT} distinct holder_keys")
    shape = Shape(len(plaintext.vector.values), len(plaintext.vector.buffers))
    seeds = {index: get_random_bytes(SEED_BYTES) for index in range(SHARE_COUNT)}
    key_pair = key_pair or KeyPair(get_random_bytes(KEY_BYTES))
    commitments = b"".join(compute_hash(_COMMITMENT_CONTEXT, seed) for seed in seeds.values())
    parts = [_HEADER.pack(_MAGIC, FORMAT_VERSION, len(holder_keys), *shape, key_pair.public_key), commitments]
    # It is the hash of a new random seed.
    nonce = commitments[:NONCE_BYTES]
    for position, key in enumerate(holder_keys):
        content = b"".join(seeds[index] for index in list_seed_indices(position % SHARE_COUNT))
        parts.append(_ENVELOPE.pack(key, key_pair.encrypt_content(key, _ENVELOPE_CONTEXT, content, nonce)))
    masks = sum_masks(seeds, shape)
    masked = RingVector(masks.values.copy(), masks.buffers)
    masked.add_vector(plaintext.vector)
    # Rounding half to even, because a biased error would add up over the merges.
    steps = masked.values >> FRACTION_BITS
    steps &= 1
    steps += masked.values
    steps += (1 << FRACTION_BITS - 1) - 1
    steps >>= FRACTION_BITS
    parts += [steps.astype("<u2").tobytes(), (steps >> 16).astype(np.uint8).tobytes()]
    steps <<= FRACTION_BITS
    steps -= masks.values
    remaining = steps.view(np.int32).astype(np.float64)
    buffer_norm = math.hypot(*decode_buffers(encode_buffers(plaintext.vector.buffers)))
    norm = plaintext.unit * math.hypot(
        math.ldexp(math.sqrt(remaining @ remaining), -FRACTION_BITS),
        math.ldexp(buffer_norm, -BUFFER_FRACTION_BITS),
    )
    return MaskedContribution(b"".join([*parts, encode_buffers(masked.buffers)]), seeds, norm)


def sum_masks(seeds: Seeds, shape: Shape) -> RingVector:
    masks = (RingVector.create_mask(seed, shape) for seed in seeds.values())
    total = next(masks, None) or RingVector.create_zeros(shape)
    for mask in masks:
        total.add_vector(mask)
    return total


class MaskedBlob:
    def __init__(self, data: bytes | memoryview, shape: Shape) -> None:
        """Raises ValueError unless `data` is a masked contribution of `shape`."""
        if len(data) < _HEADER.size:
            raise ValueError(f"{len(data)} bytes are too few for a masked contribution")
        magic, version, envelope_count, value_count, buffer_count, self._author_key = _HEADER.unpack_from(
            data
        )
        self._is_released = version == _RELEASED_FORMAT_VERSION
        if magic != _MAGIC or not (version == FORMAT_VERSION or self._is_released):
            raise ValueError(f"expected a masked contribution of format version 1 to {FORMAT_VERSION}")
        if Shape(value_count, buffer_count) != shape or len(data) != get_blob_size(shape, envelope_count):
            raise ValueError(
                f"expected {shape.value_count} values and {shape.buffer_count} buffers, "
                f"found {value_count} and {buffer_count} in {len(data)} bytes"
            )
        self.data, self.shape = memoryview(data), shape
        self._values_offset = _ENVELOPES_OFFSET + envelope_count * _ENVELOPE.size
        # the recipient's key -> its envelope
        self._envelopes = dict(_ENVELOPE.iter_unpack(self.data[_ENVELOPES_OFFSET : self._values_offset]))

    def list_holder_keys(self) -> list[bytes]:
        return list(self._envelopes)

    def decrypt_share(self, key_pair: KeyPair) -> Seeds:
        """Return {} if no envelope is for `key_pair`. Raises ValueError if its envelope is invalid."""
        if (envelope := self._envelopes.get(key_pair.public_key)) is None:
            return {}
        nonce = b"" if self._is_released else bytes(self.data[_HEADER.size : _HEADER.size + NONCE_BYTES])
        content = key_pair.decrypt_content(self._author_key, _ENVELOPE_CONTEXT, envelope, nonce)
        first, second = list_seed_indices(self.list_holder_keys().index(key_pair.public_key) % SHARE_COUNT)
        seeds = {first: content[:SEED_BYTES], second: content[SEED_BYTES:]}
        self.check_seeds(seeds)
        return seeds

    def check_seeds(self, seeds: Seeds) -> None:
        """Raises ValueError. With different seeds for one mask, roots would not agree on a sum."""
        for index, seed in seeds.items():
            offset = _HEADER.size + index * HASH_BYTES
            if len(seed) != SEED_BYTES or (
                compute_hash(_COMMITMENT_CONTEXT, seed) != self.data[offset : offset + HASH_BYTES]
            ):
                raise ValueError(f"seed {index} does not match the contribution's commitment")

    def compute_projection_seed(self) -> bytes:
        """It is unrelated to the digest and the access key, which the coordinator knows."""
        if self._is_released:
            return compute_hash(_PROJECTION_CONTEXT.encode(), self.data)
        return blake3(self.data, derive_key_context=_PROJECTION_CONTEXT).digest()

    def read_vector(self) -> RingVector:
        count, offset = self.shape.value_count, self._values_offset
        values = np.frombuffer(self.data, np.uint8, count, offset + 2 * count).astype(np.uint32)
        values <<= 16
        values |= np.frombuffer(self.data, "<u2", count, offset)
        values <<= FRACTION_BITS
        return RingVector(values, decode_buffers(self.data[offset + _VALUE_BYTES * count :]))

    def remove_masks(self, seeds: Seeds) -> RingVector:
        """With all three seeds, the result is the contribution."""
        vector = self.read_vector()
        vector.add_vector(sum_masks(seeds, self.shape), -1)
        return vector
