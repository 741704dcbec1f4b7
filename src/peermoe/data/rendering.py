"""Draws synthetic patients for given complaints, and writes each one's triage note and acuity."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from peermoe.data.complaints import COMPLAINTS

Indices = NDArray[np.int64]
Strings = NDArray[np.object_]


@dataclass(frozen=True)
class Vital:
    """`normal` and `abnormal` hold the written values; `names` the spellings that clinics use."""

    names: tuple[str, ...]
    normal: tuple[str, ...]
    abnormal: tuple[str, ...]


def _format_values(template: str, start: int, stop: int, step: int = 1, scale: float = 1) -> tuple[str, ...]:
    return tuple(template.format(value * scale) for value in range(start, stop, step))


def _format_pressures(start: int, stop: int) -> tuple[str, ...]:
    return tuple(
        f"{systolic}/{2 * round(systolic * 0.31) + offset}"
        for systolic in range(start, stop, 2)
        for offset in (-4, 0, 4)
    )


VITALS = {
    "pulse": Vital(("HR", "pulse"), _format_values("{}", 60, 101, 2), _format_values("{}", 112, 141, 2)),
    "pressure": Vital(("BP", "bp"), _format_pressures(110, 151), _format_pressures(76, 93)),
    "breathing": Vital(("RR", "resp"), _format_values("{}", 12, 21), _format_values("{}", 26, 35, 2)),
    "oxygen": Vital(("SpO2", "sat"), _format_values("{}%", 95, 101), _format_values("{}%", 85, 92)),
    "temperature": Vital(
        ("T", "temp"),
        _format_values("{:.1f}", 362, 376, scale=0.1),
        _format_values("{:.1f}", 386, 399, scale=0.1),
    ),
    "pain": Vital(("pain", "pain score"), _format_values("{}/10", 0, 7), _format_values("{}/10", 8, 11)),
}

_INTRODUCTIONS = ("c/o", "presents with", "here for", "p/w", "w/", "brought in for")
_DURATIONS = ("", "", " x1h", " x3h", " x2 days", " since this am", " since last night", " today")
_AFFIRMATIONS = ("{}. ", "+{}. ", "with {}. ", "reports {}. ", "notable for {}. ")
_NEGATIONS = ("no {}. ", "denies {}. ", "without {}. ", "neg {}. ")
_REMARKS = (
    *("",) * 8,
    *("NKDA. ", "hx HTN. ", "smoker. ", "lives alone. ", "took ibuprofen. ", "family at bedside. "),
    *("seen by PCP last wk. ", "meds reviewed. ", "PCN allergy. ", "interpreter used. "),
)

_WARNING_PROBABILITY = 0.2
_NEGATION_PROBABILITY = 0.22
_WARNING_WEIGHTS = np.array([1.0, 1.0, 0.75])
_RELEVANT_ABNORMAL_PROBABILITY = 0.17
_IRRELEVANT_ABNORMAL_PROBABILITY = 0.1
_VITAL_RECORDED_PROBABILITY = 0.75
_VITAL_WEIGHT = 0.9
_ACUITY_NOISE = 0.17
_TYPO_PROBABILITY = 0.12

_BASE_ACUITIES = np.array([complaint.base_acuity for complaint in COMPLAINTS])
_PHRASES = np.array([complaint.phrases for complaint in COMPLAINTS], object)
_RELEVANCE = np.array([[name in complaint.relevant_vitals for name in VITALS] for complaint in COMPLAINTS])
# Axes: complaint, warning, wording. The affirmations precede the negations.
_FINDINGS = np.array(
    [
        [[template.format(warning) for template in _AFFIRMATIONS + _NEGATIONS] for warning in item.warnings]
        for item in COMPLAINTS
    ],
    object,
)
_PATIENTS = np.array(
    [[f"{age}{unit} " for age in range(18, 91)] for unit in ("yo", " y/o", " yr old")], object
)


def _choose_strings(generator: np.random.Generator, options: tuple[str, ...], count: int) -> Strings:
    chosen: Strings = np.array(options, object)[generator.integers(len(options), size=count)]
    return chosen


def _draw_findings(
    generator: np.random.Generator, complaints: Indices
) -> tuple[Strings, NDArray[np.float64]]:
    """Return each note's written findings, and the urgency that they add."""
    shape = (len(complaints), len(_WARNING_WEIGHTS))
    draws = generator.random(shape)
    is_present = draws < _WARNING_PROBABILITY
    wordings = np.where(
        is_present,
        generator.integers(len(_AFFIRMATIONS), size=shape),
        len(_AFFIRMATIONS) + generator.integers(len(_NEGATIONS), size=shape),
    )
    findings = _FINDINGS[complaints[:, None], np.arange(shape[1]), wordings]
    findings[draws >= _WARNING_PROBABILITY + _NEGATION_PROBABILITY] = ""
    return generator.permuted(findings, axis=1).sum(axis=1), is_present @ _WARNING_WEIGHTS


def _draw_vitals(generator: np.random.Generator, complaints: Indices) -> tuple[Strings, NDArray[np.float64]]:
    """Return each note's written vitals, and the urgency that they add. A clinic has one spelling of each."""
    count = len(complaints)
    is_relevant = _RELEVANCE[complaints]
    probabilities = np.where(is_relevant, _RELEVANT_ABNORMAL_PROBABILITY, _IRRELEVANT_ABNORMAL_PROBABILITY)
    is_abnormal = generator.random(is_relevant.shape) < probabilities
    is_recorded = is_relevant | (generator.random(is_relevant.shape) < _VITAL_RECORDED_PROBABILITY)
    texts = np.full(count, "", object)
    for index, vital in enumerate(VITALS.values()):
        name = vital.names[generator.integers(len(vital.names))]
        abnormal, normal = (
            _choose_strings(generator, item, count) for item in (vital.abnormal, vital.normal)
        )
        values = np.where(is_abnormal[:, index], abnormal, normal)
        texts += np.where(is_recorded[:, index], f"{name} " + values + " ", "")
    return texts, _VITAL_WEIGHT * (is_abnormal & is_relevant).sum(axis=1)


def _add_typos(generator: np.random.Generator, texts: Strings) -> None:
    """Drop, double or transpose one pair of letters in some of `texts`."""
    for index in np.flatnonzero(generator.random(len(texts)) < _TYPO_PROBABILITY):
        text = texts[index]
        start, kind = divmod(int(generator.integers(3 * (len(text) - 1))), 3)
        pair = text[start : start + 2]
        if pair.isalpha():
            texts[index] = text[:start] + (pair[0], pair[0] + pair, pair[::-1])[kind] + text[start + 2 :]


def render_notes(generator: np.random.Generator, complaints: Indices) -> tuple[list[str], Indices]:
    """Return one clinic's note and acuity (1, most urgent, to 5) for each index into `COMPLAINTS`."""
    count = len(complaints)
    patients = generator.choice(_PATIENTS[generator.integers(len(_PATIENTS))], count)
    sexes = _choose_strings(generator, ("F ", "M "), count)
    introductions = _choose_strings(generator, _INTRODUCTIONS, count)
    phrases = _PHRASES[complaints, generator.choice(4, count, p=generator.dirichlet([4, 3, 2, 1]))]
    durations = _choose_strings(generator, _DURATIONS, count)
    findings, finding_urgency = _draw_findings(generator, complaints)
    vitals, vital_urgency = _draw_vitals(generator, complaints)
    narratives = introductions + " " + phrases + durations + ". " + findings
    narratives += _choose_strings(generator, _REMARKS, count)
    _add_typos(generator, narratives)
    scores = _BASE_ACUITIES[complaints] - finding_urgency - vital_urgency
    acuities = np.rint(scores + generator.normal(0, _ACUITY_NOISE, count)).clip(1, 5).astype(np.int64)
    return [text.rstrip() for text in patients + sexes + narratives + vitals], acuities
