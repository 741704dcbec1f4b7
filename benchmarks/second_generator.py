"""A second generator of synthetic triage notes, for checking that defaults do not depend on the first.

It shares no code, phrase list or labelling rule with `peermoe data generate`. A note describes a latent case
(complaint, findings, age, vital signs) in one of four documentation styles. The label is computed from the
latent case, and the note may omit part of it. The notes and labels have no clinical validity.
"""

import argparse
import csv
import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np

SCENARIOS = ("skew", "conflict", "hot-rare", "iid", "garbage")
PRACTICE_COUNT = 4
CONFLICT_FRACTION = 0.375
GARBAGE_FRACTION = 0.05
LABEL_NOISE = 0.05
MEDIAN_NOTE_COUNT = 150

# Columns: base acuity; phrasings; findings that raise urgency by one level; a finding that lowers it.
COMPLAINT_TABLE = """
2; chest tightness|pressure in chest|CP|retrosternal pain; diaphoresis|spread to jaw; tender on palpation
3; short of breath|SOB|dyspnoea|winded at rest; cyanosis|tripod posture; speaking full sentences
2; slurred speech|face droop|one sided weakness|?CVA; gaze deviation|drowsiness; fully resolved
2; seizure|fitting|convulsion|tonic clonic episode; ongoing jerking|apnoeic spells; known epilepsy
1; unresponsive|found down|not rousable|cardiac arrest; agonal breathing|mottling; woke on arrival
2; overdose|took pills|ingestion of tablets|OD; pinpoint pupils|drowsiness; single extra dose
2; suicidal thoughts|wants to self harm|SI|mental health crisis; ligature marks|weapon; safety plan agreed
3; allergic reaction|hives|urticaria|swollen after eating; stridor|tongue swelling; settled with cetirizine
3; belly pain|abdo pain|stomach cramps|RLQ ache; guarding|rigid abdomen; passing wind
3; flank pain|loin to groin pain|renal colic|kidney stone; rigors|single kidney; comfortable now
3; vomiting|throwing up|N+V|emesis; blood streaks|dry mucosa; tolerating fluids
4; diarrhoea|loose stools|gastro|watery bowel motions; dry mucosa|blood streaks; tolerating fluids
2; black stool|melaena|rectal bleeding|PR bleed; pallor|anticoagulant use; known haemorrhoids
3; headache|migraine|HA|pounding head; neck stiffness|thunderclap onset; usual pattern
3; dizzy|vertigo|lightheaded|room spinning; ataxia|double vision; only on standing
3; fainted|syncope|passed out|blackout; exertional onset|pallor; saw a needle
3; palpitations|racing heart|fluttering in chest|fast AF; diaphoresis|collapse; after energy drinks
3; high sugars|hyperglycaemia|BGL reads HI|diabetes out of control; ketones|drowsiness; missed one dose
3; fever|febrile|high temperature|pyrexia; chemotherapy|rigors; eating normally
4; cough|chesty cough|bringing up phlegm|URTI symptoms; haemoptysis|rigors; eating normally
3; wheeze|asthma flare|tight breathing|puffer failing; silent chest|tripod posture; speaking full sentences
5; sore throat|painful swallow|tonsillitis|scratchy throat; drooling|trismus; eating normally
5; earache|ear pain|otalgia|blocked ear; mastoid swelling|discharge; after swimming
4; red eye|gritty eye|something in eye|eye irritation; vision loss|chemical splash; itch only
5; toothache|dental pain|broken molar|gum abscess; facial swelling|trismus; dentist booked
4; nosebleed|epistaxis|bleeding nose|blood from nostril; anticoagulant use|pallor; stopped with pressure
4; twisted ankle|rolled ankle|ankle injury|inversion sprain; deformity|numbness; walked in
4; wrist injury|FOOSH|fell on hand|sore wrist; deformity|numbness; full range of motion
4; cut finger|laceration|lac to forearm|knife wound; pulsatile bleeding|numbness; stopped with pressure
4; back pain|lumbago|sore lower back|LBP; saddle numbness|incontinence; usual pattern
3; head knock|hit head|bump to scalp|head strike; anticoagulant use|amnesia; remembers event
2; car crash|MVC|motorbike accident|hit by vehicle; ejection|entrapment; walked in
3; hip pain after fall|fall at home|slipped in bathroom|NOF?; shortened leg|long lie; walked in
4; burn|scald|hot oil splash|blistered skin; singed nasal hair|circumferential area; coin sized
4; dog bite|cat bite|animal bite|bitten by pet; exposed tendon|tracking redness; skin intact
5; rash|itchy skin|eczema flare|spots on trunk; purpura|skin peeling; itch only
4; burning urine|dysuria|UTI symptoms|urinary frequency; rigors|pregnancy; usual pattern
3; bleeding in pregnancy|PV bleed|spotting at 9 weeks|?miscarriage; shoulder tip pain|clots; scan normal
5; repeat script|out of medication|needs refill|prescription request; withdrawal|insulin lapse; feels well
5; dressing change|suture removal|wound review|stitches out; pus|tracking redness; feels well
"""
ONSETS = ("since this morning", "x 2 days", "for an hour", "overnight", "3/7", "on and off for a week")
ASIDES = (
    *("came with daughter", "NKDA", "lives alone", "smoker", "hx HTN", "took paracetamol", "sent by GP"),
    *("interpreter requested", "own transport", "works night shift", "hx gout", "vaccinations current"),
)
NEGATIONS = ("no {}", "denies {}", "nil {}", "{} absent", "without {}")
AFFIRMATIONS = ("{}", "has {}", "with {}", "{} noted", "reports {}")
# Per documentation style: the opening, the vital signs, and the separator between clauses.
STYLES = (
    ("{age}{sex} {complaint} {onset}", "HR {0} BP {1}/{2} SpO2 {3}% T {4:.1f}", ", "),
    ("Patient aged {age} presents with {complaint} {onset}", "Pulse {0}, pressure {1}/{2}, sats {3}", ". "),
    ("PC: {complaint} | {onset} | age={age}", "obs: hr={0} sbp={1} o2={3} temp={4:.1f}", " | "),
    ("{complaint} {onset} ({age} y/o {sex})", "P{0} {1}/{2} {3}%RA {4:.1f}C", "; "),
)


@dataclass(frozen=True)
class Complaint:
    acuity: int
    phrasings: list[str]
    urgent_findings: list[str]
    benign_finding: str


@dataclass(frozen=True)
class ClinicProfile:
    complaint_weights: np.ndarray
    acuity_offsets: np.ndarray
    style_weights: np.ndarray
    phrasing_weights: np.ndarray
    typo_rate: float


def parse_complaints() -> list[Complaint]:
    rows = [line.split("; ") for line in COMPLAINT_TABLE.strip().splitlines()]
    return [Complaint(int(row[0]), row[1].split("|"), row[2].split("|"), row[3]) for row in rows]


COMPLAINTS = parse_complaints()


def sample_practice_offsets(rng: np.random.Generator) -> np.ndarray:
    """Return acuity offsets by (practice, complaint). On a disputed complaint two practices are shifted."""
    offsets = np.zeros((PRACTICE_COUNT, len(COMPLAINTS)), dtype=int)
    for index in rng.choice(len(COMPLAINTS), round(CONFLICT_FRACTION * len(COMPLAINTS)), replace=False):
        shifts = [shift for shift in (-1, 1) if 1 <= COMPLAINTS[index].acuity + shift <= 5]
        offsets[rng.choice(PRACTICE_COUNT, 2, replace=False), index] = rng.choice(shifts, 2)
    return offsets


def sample_prevalence(rng: np.random.Generator, scenario: str) -> np.ndarray:
    """Return the network-wide complaint distribution."""
    weights = rng.lognormal(0, 0.5, len(COMPLAINTS))
    if scenario == "hot-rare":
        order = rng.permutation(len(COMPLAINTS))
        weights[order[1:9]] *= 0.06
        weights[order[0]] = weights[order[1:]].sum()
    return np.asarray(weights / weights.sum())


def sample_profile(
    rng: np.random.Generator, scenario: str, prevalence: np.ndarray, acuity_offsets: np.ndarray
) -> ClinicProfile:
    is_iid = scenario == "iid"
    concentration = {"iid": 2000, "hot-rare": 25}.get(scenario, 12)
    return ClinicProfile(
        complaint_weights=rng.dirichlet(concentration * prevalence),
        acuity_offsets=acuity_offsets,
        style_weights=rng.dirichlet(np.full(len(STYLES), 50 if is_iid else 0.4)),
        phrasing_weights=rng.dirichlet(np.full(4, 50 if is_iid else 1.5), len(COMPLAINTS)),
        typo_rate=rng.uniform(0.005, 0.04),
    )


def sample_vital_signs(rng: np.random.Generator, is_unstable: bool) -> tuple[int, int, int, int, float]:
    """Return pulse, systolic and diastolic pressure, oxygen saturation and temperature."""
    pulse, systolic, saturation = rng.normal(80, 10), rng.normal(128, 13), rng.integers(95, 101)
    if is_unstable:
        deranged = rng.permutation([True, rng.random() < 0.5, False])
        pulse = rng.normal(134, 8) if deranged[0] else pulse
        systolic = rng.normal(80, 6) if deranged[1] else systolic
        saturation = rng.integers(83, 91) if deranged[2] else saturation
    return int(pulse), int(systolic), int(systolic * 0.62), int(saturation), rng.normal(37, 0.5)


def add_typos(rng: np.random.Generator, text: str, typo_rate: float) -> str:
    words = text.split(" ")
    for index in np.flatnonzero(rng.random(len(words)) < typo_rate):
        word = words[index]
        if len(word) > 4 and word.isalpha():
            cut = rng.integers(1, len(word) - 1)
            replacement = (word[cut + 1], word[cut + 1] + word[cut], word[cut] * 2 + word[cut + 1])
            words[index] = word[:cut] + replacement[rng.integers(3)] + word[cut + 2 :]
    return " ".join(words)


def choose_text(rng: np.random.Generator, options: tuple[str, ...] | list[str]) -> str:
    return options[rng.integers(len(options))]


def sample_note(rng: np.random.Generator, profile: ClinicProfile) -> tuple[str, int]:
    index = rng.choice(len(COMPLAINTS), p=profile.complaint_weights)
    complaint = COMPLAINTS[index]
    age = int(np.clip(rng.normal(47, 22), 2, 98))
    is_urgent = rng.random() < 0.18
    is_benign = not is_urgent and rng.random() < 0.22
    is_unstable = rng.random() < 0.03 * (5 - complaint.acuity)
    acuity = complaint.acuity + profile.acuity_offsets[index] - is_urgent + is_benign - is_unstable
    if age >= 85 and acuity >= 4:
        acuity -= 1
    if rng.random() < LABEL_NOISE:
        acuity += rng.choice([-1, 1])

    opening, vital_signs, separator = STYLES[rng.choice(len(STYLES), p=profile.style_weights)]
    present, other = rng.permutation(complaint.urgent_findings)
    clauses = [choose_text(rng, ASIDES) for _ in range(rng.integers(3))]
    if is_urgent and rng.random() < 0.95:
        clauses.append(choose_text(rng, AFFIRMATIONS).format(present))
    if rng.random() < 0.35:
        clauses.append(choose_text(rng, NEGATIONS).format(other))
    if is_benign:
        clauses.append(complaint.benign_finding)
    if is_unstable and rng.random() < 0.5:
        clauses.append(choose_text(rng, ("looks unwell", "clammy and grey", "poorly perfused")))
    if rng.random() < 0.85:
        clauses.append(vital_signs.format(*sample_vital_signs(rng, is_unstable)))
    first_clause = opening.format(
        age=age,
        sex=choose_text(rng, ("F", "M")),
        complaint=complaint.phrasings[rng.choice(4, p=profile.phrasing_weights[index])],
        onset=choose_text(rng, ONSETS),
    )
    text = separator.join([first_clause, *rng.permutation(clauses)])
    text = add_typos(rng, text.upper() if rng.random() < 0.04 else text, profile.typo_rate)
    return text, int(np.clip(acuity, 1, 5))


def write_notes(path: Path, notes: list[tuple[str, int]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([("text", "label"), *notes])


def write_data_directory(scenario: str, clinic_count: int, seed: int, output_directory: Path) -> None:
    rng = np.random.default_rng(seed)
    prevalence = sample_prevalence(rng, scenario)
    practice_offsets = sample_practice_offsets(rng)
    practices = np.zeros(clinic_count, dtype=int)
    if scenario == "conflict":
        practices = rng.permutation(np.arange(clinic_count) % PRACTICE_COUNT)
    garbage_count = max(1, round(GARBAGE_FRACTION * clinic_count)) if scenario == "garbage" else 0
    garbage_indices = set(rng.permutation(clinic_count)[:garbage_count].tolist())

    truth = {}
    for index, practice in enumerate(practices.tolist()):
        # One stream per clinic, so that `garbage` differs from `skew` only in the corrupted labels.
        clinic_rng = np.random.default_rng([seed, index + 1])
        profile = sample_profile(clinic_rng, scenario, prevalence, practice_offsets[practice])
        train_count = int(np.clip(clinic_rng.lognormal(np.log(MEDIAN_NOTE_COUNT), 0.9), 15, 4000))
        train = [sample_note(clinic_rng, profile) for _ in range(train_count)]
        test = [sample_note(clinic_rng, profile) for _ in range(max(40, train_count // 4))]
        if index in garbage_indices:
            train = [(text, int(clinic_rng.integers(1, 6))) for text, _ in train]
        name = f"site-{index:04d}"
        (output_directory / name).mkdir(parents=True)
        write_notes(output_directory / name / "train.csv", train)
        write_notes(output_directory / name / "test.csv", test)
        truth[name] = {"practice": practice, "is_garbage": index in garbage_indices}
    (output_directory / "truth.json").write_text(json.dumps({"clinics": truth}, indent=1), encoding="utf-8")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, required=True)
    parser.add_argument("--clinics", type=int, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, required=True, help="a new or empty directory")
    arguments = parser.parse_args()
    if arguments.clinics < 1:
        parser.error(f"--clinics must be at least 1, got {arguments.clinics}")
    if arguments.seed < 0:
        parser.error(f"--seed must not be negative, got {arguments.seed}")
    if arguments.output.exists() and (arguments.output.is_file() or any(arguments.output.iterdir())):
        parser.error(f"--output {arguments.output} exists and is not an empty directory")
    write_data_directory(arguments.scenario, arguments.clinics, arguments.seed, arguments.output)


if __name__ == "__main__":
    main()
