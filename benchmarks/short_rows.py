"""A generator of short, noisy triage rows with structured columns, as emergency departments export them.

A row has a complaint of about two words from a long-tailed list, vital signs with gaps and typing errors,
an age and an arrival mode. Its label follows a latent severity with much noise, so that the best accuracy is
about 70%. The rows and labels are synthetic and have no clinical validity.
"""

import argparse
import csv
from pathlib import Path

import numpy as np

from benchmarks.second_generator import COMPLAINTS

COLUMNS = (
    "complaint",
    "age",
    "arrival",
    "temperature",
    "heartrate",
    "resprate",
    "o2sat",
    "sbp",
    "dbp",
    "pain",
)
_BODY_PARTS = ("foot", "leg", "knee", "hip", "arm", "hand", "shoulder", "elbow", "rib", "eye", "toe", "neck")
_LOCAL_FINDINGS = {"pain": 3.6, "swelling": 3.3, "injury": 3.7, "numbness": 2.6, "infection": 3.1}
# Upper limits of the severity of acuity 1 to 4. Levels 2 and 3 hold most rows.
_THRESHOLDS = (0.7, 2.45, 3.75, 4.7)
_SEVERITY_NOISE = 0.42
_ZIPF_EXPONENT = 0.95

Row = tuple[list[str], int]


def _list_complaints(generator: np.random.Generator) -> list[tuple[str, float]]:
    """Return each wording and its base severity, commonest first."""
    complaints = [
        (phrasing, 1.2 + 0.6 * complaint.acuity)
        for complaint in COMPLAINTS
        for phrasing in complaint.phrasings
        if len(phrasing.split()) <= 3
    ]
    complaints += [
        (f"{side} {part} {finding}", severity)
        for side in "LR"
        for part in _BODY_PARTS
        for finding, severity in _LOCAL_FINDINGS.items()
    ]
    complaints += [(finding, 2.2) for complaint in COMPLAINTS for finding in complaint.urgent_findings[:1]]
    return [
        (complaints[index][0], complaints[index][1] + generator.normal(0, 0.15))
        for index in generator.permutation(len(complaints))
    ]


def _sample_row(generator: np.random.Generator, complaints: list[tuple[str, float]], mix: np.ndarray) -> Row:
    chosen = [complaints[i] for i in generator.choice(len(mix), 1 + (generator.random() < 0.3), False, mix)]
    severity = min(severity for _, severity in chosen)
    text = ", ".join(wording for wording, _ in chosen)
    if generator.random() < 0.08:
        text, severity = f"{text}, Transfer", severity - 0.5
    age = int(np.clip(generator.normal(52, 20), 18, 95))
    illness = generator.exponential(0.6 if severity > 3 else 1.0)
    is_ambulance = generator.random() < min(0.9, 0.15 + 0.2 * illness)
    direction = generator.choice([-1, 1], p=[0.2, 0.8])
    derangements = illness * (generator.random(5) < 0.5)
    temperature = generator.normal(98.1, 0.6) + direction * 1.1 * derangements[0]
    heart_rate = max(30, generator.normal(80, 12) + direction * 15 * derangements[1])
    breathing_rate = generator.normal(17, 1.5) + 2.5 * derangements[2]
    saturation = min(100, generator.normal(98.3, 1.3) - 2.5 * derangements[3])
    systolic = max(55, generator.normal(134, 18) - direction * 18 * derangements[4])
    pain = int(generator.integers(1, 11)) * (generator.random() < 0.65)
    severity += 0.55 - 0.25 * illness - 0.008 * (age - 52) - 0.3 * is_ambulance - 0.2 * (pain >= 8)
    severity -= 0.6 * (heart_rate > 110 or heart_rate < 50) + 0.7 * (saturation < 93) + 0.8 * (systolic < 95)
    severity -= 0.4 * (temperature > 100.4) + 0.5 * (breathing_rate > 22)
    label = int(np.searchsorted(_THRESHOLDS, severity + generator.normal(0, _SEVERITY_NOISE))) + 1
    diastolic = 0.45 * systolic + generator.normal(16, 9)
    vitals = [f"{temperature * (10 if generator.random() < 0.003 else 1):.1f}"]
    vitals += [f"{value:.0f}" for value in (heart_rate, breathing_rate, saturation, systolic, diastolic)]
    vitals.append("unable" if generator.random() < 0.03 else str(pain))
    # The sickest patients are often treated before their vital signs are recorded.
    missing_probability = 1.0 if label == 1 and generator.random() < 0.3 else 0.03
    vitals = ["" if generator.random() < missing_probability else value for value in vitals]
    text = text.upper() if generator.random() < 0.2 else text
    return [text, str(age), "ambulance" if is_ambulance else "walk in", *vitals], label


def generate_rows(clinic_count: int, row_count: int, seed: int) -> list[tuple[list[Row], list[Row]]]:
    """Return each clinic's training and test rows. The clinics have `row_count` training rows in all."""
    generator = np.random.default_rng(seed)
    complaints = _list_complaints(generator)
    popularity = np.arange(1, len(complaints) + 1) ** -_ZIPF_EXPONENT
    clinics = []
    for count in generator.multinomial(row_count, generator.dirichlet(np.full(clinic_count, 6))):
        mix = generator.dirichlet(300 * popularity / popularity.sum())
        rows = [_sample_row(generator, complaints, mix) for _ in range(count + 500)]
        clinics.append((rows[:count], rows[count:]))
    return clinics


def write_data_directory(clinic_count: int, row_count: int, seed: int, output_directory: Path) -> None:
    for index, parts in enumerate(generate_rows(clinic_count, row_count, seed)):
        (directory := output_directory / f"site-{index:04d}").mkdir(parents=True)
        for name, rows in zip(("train.csv", "test.csv"), parts, strict=True):
            with (directory / name).open("w", newline="", encoding="utf-8") as file:
                csv.writer(file).writerows([(*COLUMNS, "label"), *((*row, label) for row, label in rows)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clinics", type=int, default=6)
    parser.add_argument("--rows", type=int, default=1000, help="training rows of all clinics")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    write_data_directory(arguments.clinics, arguments.rows, arguments.seed, arguments.output)


if __name__ == "__main__":
    main()
