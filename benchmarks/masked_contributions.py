"""The bytes, CPU time and error of masked contributions, and of the other widths that a value could have.

python -m benchmarks.masked_contributions
"""

import argparse
import os
import time
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from peermoe.blobs.coordinates import MAX_INTEGER_NORM, MIN_UNIT, choose_multipliers, round_vector
from peermoe.masking.contribution import MaskedBlob, create_plaintext, mask_contribution, sum_masks
from peermoe.masking.norms import compute_sketch, estimate_norms, verify_norm
from peermoe.masking.primitives import KEY_BYTES, KeyPair
from peermoe.masking.ring import RingVector, Shape
from peermoe.masking.shares import create_seed_set, select_seeds

# The bits of a masked value, and of a contribution's peak. The multipliers get the rest, less the sign.
_WIDTHS = ((16, 7), (16, 6), (24, 11), (32, 15))


def _measure_ms(function: Callable[[], object]) -> float:
    durations = []
    for _ in range(15):
        started_at = time.thread_time()
        function()
        durations.append(time.thread_time() - started_at)
    return 1000 * float(np.median(durations))


def _create_delta(generator: np.random.Generator, length: int) -> NDArray[np.float32]:
    """Heavy-tailed, as trained coordinates are."""
    return generator.standard_t(5, length).astype(np.float32)


def measure_cpu(length: int) -> None:
    shape, key_pairs = Shape(length, 0), [KeyPair(os.urandom(KEY_BYTES)) for _ in range(4)]
    unit, values = round_vector(_create_delta(np.random.default_rng(0), length), MAX_INTEGER_NORM, MIN_UNIT)
    keys, buffers = [key_pair.public_key for key_pair in key_pairs], np.empty(0, np.float32)
    masked = mask_contribution(create_plaintext(values, buffers, unit), keys, os.urandom)
    blob, total = MaskedBlob(masked.blob, shape), RingVector.create_zeros(shape)

    def add_term() -> None:
        total.add_vector(blob.read_vector(), 3)
        total.add_vector(sum_masks(select_seeds(masked.seeds, 0b011), shape), 3)

    durations = (
        _measure_ms(lambda: mask_contribution(create_plaintext(values, buffers, unit), keys, os.urandom)),
        _measure_ms(lambda: compute_sketch(blob, blob.decrypt_share(key_pairs[0]))),
        _measure_ms(add_term),
        _measure_ms(lambda: total.add_vector(sum_masks(select_seeds(masked.seeds, 0b100), shape), 3)),
    )
    print(f"| {length:,} | {len(masked.blob):,} | " + " | ".join(f"{item:.2f}" for item in durations) + " |")


def measure_width(width: int, peak_bits: int, author_count: int, length: int) -> str:
    """Return the relative error of the weighted sum, and the median error of a coefficient."""
    generator = np.random.default_rng(author_count)
    weights = np.minimum(generator.lognormal(0, 1, author_count), 10)
    deltas = [_create_delta(generator, length) for _ in weights]
    units = [2.0 ** np.ceil(np.log2(np.abs(delta).max() / 2**peak_bits)) for delta in deltas]
    multipliers, unit = choose_multipliers(weights.tolist(), units, 2 ** (width - 1 - peak_bits) - 1)
    applied = np.array(multipliers) * unit / units
    exact = np.tensordot(applied, deltas, 1)
    dither = np.tensordot(applied * units, generator.uniform(-0.5, 0.5, (author_count, length)), 1)
    return (
        f"{np.linalg.norm(dither) / np.linalg.norm(exact):.2%}; {np.median(abs(applied / weights - 1)):.1%}"
    )


def measure_norm_check(trial_count: int, length: int) -> None:
    """Print how often a contribution passes, and at which multiple of its declared norm it then counts."""
    key_pairs, shape = [KeyPair(os.urandom(KEY_BYTES)) for _ in range(2)], Shape(length, 0)
    unit, values = round_vector(_create_delta(np.random.default_rng(0), length), MAX_INTEGER_NORM, MIN_UNIT)
    plaintext, ratios = create_plaintext(values, np.empty(0, np.float32), unit), []
    for _ in range(trial_count):
        masked = mask_contribution(plaintext, [key_pair.public_key for key_pair in key_pairs], os.urandom)
        blob = MaskedBlob(masked.blob, shape)
        shares = [blob.decrypt_share(key_pair) for key_pair in key_pairs]
        (estimate,) = estimate_norms([{create_seed_set(item): compute_sketch(blob, item) for item in shares}])
        assert estimate is not None
        norms = [verify_norm(masked.norm / factor, plaintext.unit, estimate) for factor in (1, 2.5)]
        ratios.append(np.array(norms) / masked.norm)
    honest, understated = np.array(ratios).T
    print(
        f"An honest norm is raised in {np.mean(honest > 1):.2%} of trials, by at most {honest.max():.2f} x."
    )
    print(f"One declared 2.5 times too small counts as {np.median(understated):.2f} of the truth (median).")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3000)
    arguments = parser.parse_args()
    print("| Values | Bytes | Author, ms | Holder's check | Opener | Responder |")
    for length in (15_000, 110_000, 436_000):
        measure_cpu(length)
    print("| Width; peak | Error of the sum; of a coefficient: 3 authors | 24 | 128 |")
    for width, peak_bits in _WIDTHS:
        cells = (measure_width(width, peak_bits, count, 110_000) for count in (3, 24, 128))
        print(f"| {width}; {peak_bits} | {' | '.join(cells)} |")
    measure_norm_check(arguments.trials, 15_000)


if __name__ == "__main__":
    main()
