"""Which sums of masked contributions may be opened, and how the keepers of their seeds open one.

The opener cancels the masks whose seeds it has, and responders supply the sum of the others. Several
responders blind their answers with pads that cancel only in the total. So whoever holds which share, the
opener learns the whole batch's sum and nothing else, however often it asks.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.masking.contribution import BUFFER_FRACTION_BITS, FRACTION_BITS, MAX_NORM
from peermoe.masking.contribution import MAX_MULTIPLIER_SUM as MAX_MULTIPLIER_SUM
from peermoe.masking.primitives import KeyPair
from peermoe.masking.ring import RingVector, Shape, decode_buffers, encode_buffers
from peermoe.masking.shares import ALL_SEEDS
from peermoe.model.aggregation import MIN_TERM_COUNT

MAX_BATCH_SIZE: Final = 256
# Of the largest clinic's weighted norm to the third largest's. The sum would resemble a larger term.
MAX_NORM_RATIO: Final = 3
# Likewise of their multipliers, which holders can check. A unit is not proportional to its term's norm.
MAX_MULTIPLIER_RATIO: Final = 16
# In steps. An honest term has at least twice that norm, and the norm check cannot verify a smaller one.
_MIN_NORM: Final = 512

_PAD_CONTEXT: Final = b"peermoe batch pad 1"
_NORM_SHIFT: Final = 12

# clinic -> the seeds that it has of one contribution
Keepers = Mapping[str, int]


class OpenedSum(NamedTuple):
    """The coordinates are `values` x `unit`."""

    values: NDArray[np.int32]
    unit: float
    buffers: NDArray[np.float64]

    def encode_sum(self) -> bytes:
        return np.array([self.unit, *self.buffers], "<f8").tobytes() + self.values.tobytes()


def read_opened_sum(data: bytes | memoryview, shape: Shape) -> OpenedSum:
    """Raises ValueError unless `data` is a finite sum of `shape`."""
    floats = np.frombuffer(data, "<f8", 1 + shape.buffer_count)
    values = np.frombuffer(data, "<i4", offset=floats.nbytes)
    if len(values) != shape.value_count or not np.isfinite(floats).all():
        raise ValueError(f"expected a finite sum of {shape.value_count} values, found {len(values)}")
    return OpenedSum(values, float(floats[0]), floats[1:])


def limit_coefficients(
    clinics: Sequence[str], coefficients: Sequence[float], units: Sequence[float], norms: Sequence[float]
) -> list[float]:
    """Lower the coefficients of dominant clinics. `clinics` has at least three distinct names."""
    norms = [max(norm, _MIN_NORM * unit) for norm, unit in zip(norms, units, strict=True)]
    limited = _limit_terms(clinics, coefficients, norms, MAX_NORM_RATIO)
    return _limit_terms(clinics, limited, units, MAX_MULTIPLIER_RATIO)


def _limit_terms(
    clinics: Sequence[str], coefficients: Sequence[float], scales: Sequence[float], max_ratio: float
) -> list[float]:
    totals: dict[str, float] = dict.fromkeys(clinics, 0.0)
    for clinic, coefficient, scale in zip(clinics, coefficients, scales, strict=True):
        totals[clinic] += coefficient * scale
    ordered = sorted(totals.values())
    if ordered[-1] <= (limit := max_ratio * ordered[-MIN_TERM_COUNT]):
        return list(coefficients)
    return [
        coefficient * min(1.0, limit / totals[clinic])
        for clinic, coefficient in zip(clinics, coefficients, strict=True)
    ]


def is_batch_concealing(clinics: Sequence[str], multipliers: Sequence[int]) -> bool:
    """Whether the sum has three clinics of comparable weight, and cannot overflow. Zeros do not count."""
    totals = dict.fromkeys(clinics, 0)
    for clinic, multiplier in zip(clinics, multipliers, strict=True):
        totals[clinic] += multiplier
    ordered = sorted(filter(None, totals.values()))
    return (
        len(ordered) >= MIN_TERM_COUNT
        and min(multipliers) >= 0
        and sum(ordered) <= MAX_MULTIPLIER_SUM
        # The factor of 2 covers the rounding of coefficients to multipliers.
        and ordered[-1] <= 2 * MAX_MULTIPLIER_RATIO * ordered[-MIN_TERM_COUNT]
    )


def choose_responders(terms: Sequence[Keepers], opener: str, candidates: Sequence[str]) -> list[str] | None:
    """Return few of `candidates` that have all seeds which `opener` lacks, or None. Earlier ones win ties."""
    missing = [ALL_SEEDS & ~keepers.get(opener, 0) for keepers in terms]
    responders = []

    def count_supplied_seeds(name: str) -> int:
        return sum(
            (seeds & keepers.get(name, 0)).bit_count() for seeds, keepers in zip(missing, terms, strict=True)
        )

    while any(missing):
        name = max(candidates, key=count_supplied_seeds, default=None)
        if name is None or not count_supplied_seeds(name):
            return None
        responders.append(name)
        missing = [seeds & ~keepers.get(name, 0) for seeds, keepers in zip(missing, terms, strict=True)]
    return responders


def assign_seeds(terms: Sequence[Keepers], participants: Sequence[str], name: str) -> list[int]:
    """Return, for each term, the seeds of which `name` is the first keeper among `participants`.

    Raises ValueError unless they are distinct and have every seed, because a partial sum would leak.
    """
    if name not in participants or len(set(participants)) < len(participants):
        raise ValueError(f"the participants must be distinct, and include {name}")
    assigned = []
    for keepers in terms:
        missing = ALL_SEEDS
        for participant in participants:
            if participant == name:
                assigned.append(missing & keepers.get(name, 0))
            missing &= ~keepers.get(participant, 0)
        if missing:
            raise ValueError("the participants lack a seed of the batch")
    return assigned


def create_pad(
    key_pair: KeyPair, responder_keys: Sequence[bytes], context: bytes, shape: Shape
) -> RingVector:
    """Return this responder's pad. The pads of all responders with one `context` add up to zero.

    Each responder shares a secret with its neighbours in the list, none of which the opener knows.
    """
    pad, index = RingVector.create_zeros(shape), responder_keys.index(key_pair.public_key)
    for sign in (-1, 1):
        if 0 <= index + sign < len(responder_keys):
            secret = key_pair.derive_secret(responder_keys[index + sign], _PAD_CONTEXT + context)
            pad.add_vector(RingVector.create_mask(secret, shape), sign)
    return pad


def decode_sum(total: RingVector, multiplier_sum: int, unit: float) -> OpenedSum:
    """`total` has no mask left. A sum beyond what honest authors can produce is scaled down."""
    values = total.values.view(np.int32)
    coarse = values.astype(np.int64) >> _NORM_SHIFT
    norm = math.ldexp(math.sqrt(coarse @ coarse), _NORM_SHIFT - FRACTION_BITS)
    # The dither adds half a step to an element of each term, and the shift an error to their sum.
    max_norm = multiplier_sum * MAX_NORM + (multiplier_sum + 2 ** (_NORM_SHIFT - FRACTION_BITS)) * math.sqrt(
        len(values)
    )
    excess_bits = max(math.frexp(norm / max_norm)[1], 0)
    buffers = np.array(decode_buffers(encode_buffers(total.buffers)), np.float64)
    return OpenedSum(
        values,
        math.ldexp(unit, -FRACTION_BITS - excess_bits),
        buffers * math.ldexp(unit, -BUFFER_FRACTION_BITS),
    )
