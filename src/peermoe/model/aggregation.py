"""Fixed-point weighted sums of shared updates, in the integers modulo 2^32 on which masks cancel."""

import contextlib
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.errors import RefusalError
from peermoe.model.layout import Layout
from peermoe.model.protocol import SharedAggregator, SharedUpdate, Tensors, UpdateSummary, Vector

Residues = NDArray[np.uint32]

MIN_TERM_COUNT: Final = 3
MAX_SCALAR_COUNT: Final = 16
# A mask and a sum's dither each consist of this many shares; see `peermoe.masking`.
SHARE_COUNT: Final = 3
SEED_BYTES: Final = 16
# A term that exceeds the third largest by more than this factor would be readable in the sum.
MAX_TERM_RATIO: Final = 256
# One share's dither adds this many uniform values, each as wide as the largest multiplier.
_DITHER_TERM_COUNT: Final = 4
# In units of the largest multiplier.
_MAX_DITHER: Final = SHARE_COUNT * _DITHER_TERM_COUNT // 2
# With the dither, their product is below 2^31, so a sum never overflows.
_MAX_VALUE: Final = 2**15 - 1 - _MAX_DITHER
_MAX_MULTIPLIER_SUM: Final = 2**16
# What an update of int32 declares. No vector of them has a larger norm.
_INTEGER_NORM: Final = 2.0**48


class UpdateHeader(NamedTuple):
    summary: UpdateSummary
    # In the layout's order: a tensor equals its integer values x 2^exponent.
    exponents: Sequence[int]


class SumPlan(NamedTuple):
    # Of shape (updates, tensors).
    multipliers: Residues
    # Per tensor, the value of 1 in the integer sum.
    units: Sequence[float]
    # Per tensor, the largest norm of the integer sum that the headers permit.
    max_norms: Sequence[float]


def quantise_update(layout: Layout, update: SharedUpdate) -> tuple[UpdateHeader, Residues]:
    """Raises ValueError if `update` differs from `layout` or is not finite."""
    if {tensor.dtype for tensor in update.tensors.values()} == {np.dtype(np.int32)}:
        summary = UpdateSummary(update.example_count, dict.fromkeys(layout.shapes, _INTEGER_NORM), {})
        integers = np.concatenate(
            [update.tensors[name].reshape(shape).ravel() for name, shape in layout.shapes.items()]
        )
        return UpdateHeader(summary, [0] * len(layout.shapes)), integers.view(np.uint32)
    vector = layout.flatten_tensors(update.tensors).astype(np.float64)
    scalars = {name: float(value) for name, value in update.scalars.items()}
    if update.example_count < 1 or len(scalars) > MAX_SCALAR_COUNT:
        raise ValueError(
            f"example_count is {update.example_count} and there are {len(scalars)} scalars, "
            f"expected at least 1 and at most {MAX_SCALAR_COUNT}"
        )
    norms, exponents = {}, []
    for name, indices in layout.slices.items():
        values = vector[indices]
        norms[name] = math.sqrt(values @ values)
        # A power of two keeps integer counts exact, and discloses less than the peak itself.
        exponents.append(math.frexp(np.abs(values).max(initial=0) / _MAX_VALUE)[1])
        values *= 2.0 ** -exponents[-1]
    for name, value in (*norms.items(), *scalars.items()):
        if not math.isfinite(value):
            raise ValueError(f"{name!r} is not finite")
    header = UpdateHeader(UpdateSummary(update.example_count, norms, scalars), exponents)
    return header, np.rint(vector).astype(np.int32).view(np.uint32)


def is_header_valid(layout: Layout, header: UpdateHeader) -> bool:
    """Whether `quantise_update` could have returned `header`. A tensor's peak is at most its norm."""
    summary = header.summary
    return (
        len(summary.norms) == len(header.exponents) == len(layout.shapes)
        and all(map(math.isfinite, (*summary.norms.values(), *summary.scalars.values())))
        and all(
            norm == 0 or norm >= 2.0**exponent * _MAX_VALUE / 4
            for norm, exponent in zip(summary.norms.values(), header.exponents, strict=True)
        )
    )


def plan_sums(
    layout: Layout, headers: Sequence[UpdateHeader], weights: Mapping[str, NDArray[np.float64]]
) -> SumPlan:
    """Round the aggregator's `weights` to integer multipliers that satisfy `is_sum_concealing`."""
    multipliers = np.zeros((len(headers), len(layout.shapes)), np.uint32)
    units, max_norms = [0.0] * len(layout.shapes), []
    for index, (name, size) in enumerate(zip(layout.shapes, list_tensor_sizes(layout), strict=True)):
        scales = [2.0 ** header.exponents[index] * (header.summary.norms[name] > 0) for header in headers]
        tensor_weights = np.asarray(weights[name], np.float64)
        terms = tensor_weights * scales
        if not (np.isfinite(terms).all() and terms.min() >= 0):
            raise ValueError(f"the weights of tensor {name!r} are negative or not finite")
        if np.asarray(weights[name]).dtype == np.uint32:
            multipliers[:, index], units[index] = weights[name], 1.0
        elif np.count_nonzero(terms) >= MIN_TERM_COUNT:
            terms = np.minimum(terms, MAX_TERM_RATIO * np.sort(terms)[-MIN_TERM_COUNT])
            # The largest weight times a power of two. Equal weights then stay exactly equal, whereas the
            # rounding error of a multiplier would identify its clinic's counts.
            max_weight = float(tensor_weights.max())
            min_unit = float(terms.sum()) / (_MAX_MULTIPLIER_SUM - len(headers))
            units[index] = max_weight * 2.0 ** math.frexp(min_unit / max_weight)[1]
            multipliers[:, index] = np.rint(terms / units[index])
        # Rounding moves each element by at most one half.
        norms = [
            header.summary.norms[name] / 2.0 ** header.exponents[index] + math.sqrt(size)
            for header in headers
        ]
        max_norms.append(float(multipliers[:, index] @ np.array(norms)))
    return SumPlan(multipliers, units, max_norms)


def is_sum_concealing(multipliers: Residues) -> bool:
    """Whether every non-empty sum has three terms of comparable scale, and cannot overflow."""
    if len(multipliers) < MIN_TERM_COUNT:
        return False
    ordered = np.sort(multipliers.astype(np.int64), axis=0)
    # The factor of 2 covers the rounding of the third largest multiplier, and still rejects 0.
    is_balanced = ordered[-1] <= 2 * MAX_TERM_RATIO * ordered[-MIN_TERM_COUNT]
    return bool(is_balanced.all() and (ordered.sum(axis=0) <= _MAX_MULTIPLIER_SUM).all())


def add_terms(sizes: Sequence[int], multipliers: Residues, vectors: Iterable[Residues]) -> Residues:
    """Return the sum of multiplier x vector, per tensor of `sizes[index]` elements, modulo 2^32."""
    total = np.zeros(sum(sizes), np.uint32)
    product = np.empty_like(total)
    stops = np.cumsum(sizes).tolist()
    for row, vector in zip(multipliers, vectors, strict=True):
        for multiplier, size, stop in zip(row, sizes, stops, strict=True):
            np.multiply(vector[stop - size : stop], multiplier, out=product[stop - size : stop])
        total += product
    return total


def derive_dither_seeds(values: Residues, round_number: int, secret: bytes = b"") -> list[bytes]:
    """Return an update's seed for each share.

    Without a `secret` a seed confirms a guess of `values`, so only simulations and public updates omit it.
    """
    hasher = blake3(secret + values.tobytes(), derive_key_context=f"peermoe dither 1 {round_number}")
    return [hasher.digest(SEED_BYTES, seek=share * SEED_BYTES) for share in range(SHARE_COUNT)]


def create_dither(sizes: Sequence[int], multipliers: Residues, seeds: Iterable[bytes]) -> Residues:
    """Return one share's noise, from every update's seed: about one rounding step of the coarsest term.

    In an exact sum, an element to which one clinic contributed is divisible by that clinic's multiplier. With
    the dither its remainder is uniform to within 0.5%. See journal/sum-attribution.md.
    """
    widths = np.repeat(multipliers.max(axis=0).astype(np.int64), sizes)
    stream = blake3(b"".join(sorted(seeds))).digest(4 * _DITHER_TERM_COUNT * len(widths))
    totals = np.frombuffer(stream, "<i4").reshape(_DITHER_TERM_COUNT, -1).sum(axis=0, dtype=np.int64)
    dither: Residues = ((totals * widths + 2**31) >> 32).astype(np.uint32)
    return dither


def list_tensor_sizes(layout: Layout) -> list[int]:
    return [math.prod(shape) for shape in layout.shapes.values()]


def decode_sums(layout: Layout, plan: SumPlan, total: Residues) -> dict[str, Vector]:
    """Raises RefusalError if a sum is larger than its terms' declared norms allow.

    Masks hide a false norm, so this is what bounds the influence of a faulty clinic or unmasker.
    """
    vector = total.view(np.int32).astype(np.float64)
    for (name, indices), unit, max_norm, max_multiplier in zip(
        layout.slices.items(), plan.units, plan.max_norms, plan.multipliers.max(axis=0).tolist(), strict=True
    ):
        values, max_dither = vector[indices], _MAX_DITHER * max_multiplier
        # An element to which no clinic contributed must be exactly zero.
        values[np.abs(values) <= max_dither] = 0
        if np.linalg.norm(values) > max_norm + max_dither * math.sqrt(len(values)):
            raise RefusalError("invalid_shared_sum", f"the sum of {name!r} exceeds its terms' declared norms")
        values *= unit
    return layout.split_vector(vector.astype(np.float32))


def aggregate_updates(
    aggregator: SharedAggregator, round_number: int, shared: Tensors, updates: Sequence[SharedUpdate]
) -> Tensors:
    """Return the shared weights that a network computes from `updates`, with a dither without secrets."""
    layout = Layout(aggregator.get_update_shapes(shared))
    quantised = []
    for update in updates:
        with contextlib.suppress(ValueError):
            quantised.append(quantise_update(layout, update))
    if len(quantised) < MIN_TERM_COUNT:
        return shared
    headers, vectors = zip(*quantised, strict=True)
    summaries = [header.summary for header in headers]
    plan = plan_sums(layout, headers, aggregator.weigh_updates(round_number, shared, summaries))
    sizes = list_tensor_sizes(layout)
    total = add_terms(sizes, plan.multipliers, vectors)
    for seeds in zip(*(derive_dither_seeds(vector, round_number) for vector in vectors), strict=True):
        total -= create_dither(sizes, plan.multipliers, seeds)
    return aggregator.apply_sums(round_number, shared, summaries, decode_sums(layout, plan, total))
