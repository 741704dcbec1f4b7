"""The accounting and the noise of note-level differential privacy. See journal/differential-privacy.md."""

import math
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.errors import InputError

DELTA: Final = 1e-6
# The most that adding or removing one note changes the integers of a clinic's update, in L2 norm.
SENSITIVITY: Final = 2**14
# Within these limits, one clinic's noise has a scale above 20. Its sum with others then differs from one
# discrete Gaussian by less than exp(-3000); see Kairouz, Liu and Steinke (2021), theorem 1.
MIN_EPSILON, MAX_EPSILON, MAX_ROUND_COUNT, MAX_CLINIC_COUNT = 0.1, 32.0, 200, 10_000
# A clinic divides its noisy integers, so that their sum fits 32 bits. With this ratio of its noise's scale to
# the divisor, the remainders are uniform and the sum of the quotients can be simulated from the noisy sum,
# to within exp(-500); see Peikert (2010), theorem 3.1, and journal/differential-privacy.md.
_MAX_DIVISOR, _MIN_NOISE_RATIO = 16, 8


class PrivacySettings(msgspec.Struct, frozen=True):
    epsilon: float
    round_count: int
    # No sum of fewer updates is opened.
    min_clinic_count: int


class PrivacyBudget(PrivacySettings, frozen=True):
    """Rounds 1 to `round_count` open at most one sum each, and later rounds none."""

    # Of one clinic's noise.
    noise_scale: float
    # After each number of rounds, from 0 on.
    spent_epsilons: tuple[float, ...]
    # The typical norm of the encoder's features, measured on a public text.
    feature_norm: float


def create_budget(settings: PrivacySettings, feature_norm: float) -> PrivacyBudget:
    opendp = import_opendp()

    def compute_epsilon(scale: float, round_count: int) -> float:
        rounds = opendp.c.make_composition([_create_mechanism(scale)] * round_count)
        return float(opendp.c.make_zCDP_to_approxDP(rounds).map(SENSITIVITY).epsilon(DELTA))

    sum_scale = opendp.binary_search(
        lambda scale: compute_epsilon(scale, settings.round_count) <= settings.epsilon,
        bounds=(SENSITIVITY / 10, SENSITIVITY * 1e4),
    )
    epsilons = (compute_epsilon(sum_scale, count) for count in range(1, settings.round_count + 1))
    # A clinic can subtract its own noise, so the others of the smallest sum must add all of it.
    noise_scale = math.nextafter(sum_scale / math.sqrt(settings.min_clinic_count - 1), math.inf)
    return PrivacyBudget(
        settings.epsilon,
        settings.round_count,
        settings.min_clinic_count,
        noise_scale,
        (0.0, *epsilons),
        feature_norm,
    )


def draw_noise(budget: PrivacyBudget, count: int) -> NDArray[np.int32]:
    """Return exact discrete Gaussian samples, from OpenSSL's cryptographic generator."""
    return np.array(_create_mechanism(budget.noise_scale)(np.zeros(count, np.int32)), np.int32)


def compute_divisor(budget: PrivacyBudget) -> int:
    """Return the value of 1 in an update. It depends on no note."""
    return min(int(budget.noise_scale / _MIN_NOISE_RATIO), _MAX_DIVISOR)


def _create_mechanism(scale: float) -> Any:
    opendp = import_opendp()
    domain = opendp.vector_domain(opendp.atom_domain(T="i32"))
    return opendp.m.make_gaussian(domain, opendp.l2_distance(T="i32"), scale)


def import_opendp() -> Any:
    try:
        import opendp.prelude
    except ImportError as error:
        raise InputError("differential privacy needs opendp; run: pip install 'peermoe[privacy]'") from error
    opendp.prelude.enable_features("contrib")
    return opendp.prelude
