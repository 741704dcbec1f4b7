"""The presenting complaints of the synthetic notes. The rules are invented and are not clinical guidance."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Complaint:
    base_acuity: float
    phrases: tuple[str, ...]
    # Each warning that is present, and not negated, makes the note more urgent.
    warnings: tuple[str, ...]
    # Keys of `rendering.VITALS`. Abnormal values of the other vitals do not change this complaint's acuity.
    relevant_vitals: tuple[str, ...]


# Records of: base acuity | relevant vitals | phrases, then the warning findings on the second line.
_TABLE = """
3.0 | pressure oxygen | chest pain, CP, chest tightness, substernal chest pressure
    diaphoresis, radiation to jaw, cardiac hx
3.1 | oxygen breathing | shortness of breath, SOB, dyspnea, difficulty breathing
    accessory muscle use, cyanosis, orthopnea
3.6 | temperature pressure | abdominal pain, abd pain, belly pain, RLQ pain
    guarding, rebound tenderness, vomiting
4.1 | temperature pain | headache, HA, migraine, head pain
    neck stiffness, thunderclap onset, confusion
4.1 | pulse pressure | fever, febrile illness, fever and chills, high temps at home
    recent chemo, lethargy, neck stiffness
4.6 | oxygen temperature | cough, productive cough, cough and congestion, chest cold
    hemoptysis, wheezing, night sweats
4.5 | temperature | back pain, LBP, low back pain, lumbar strain
    saddle anesthesia, incontinence, leg weakness
3.8 | pressure | fall, s/p fall, mechanical fall, slip and fall
    head strike, LOC, blood thinners
4.5 | pulse | laceration, lac to hand, cut finger, forearm lac
    pulsatile bleeding, numbness, tendon exposure
4.0 | pulse pressure | nausea and vomiting, N/V, emesis, throwing up
    dry mucosa, hematemesis, diabetes
3.7 | pulse | dizziness, vertigo, lightheaded, feels dizzy
    ataxia, double vision, palpitations
4.9 | oxygen | sore throat, throat pain, pharyngitis, painful swallowing
    drooling, muffled voice, stridor
4.6 | pain | ankle injury, twisted ankle, ankle sprain, rolled ankle
    deformity, numbness, open wound
4.6 | temperature pulse | dysuria, UTI sx, painful urination, urinary frequency
    CVA tenderness, pregnancy, confusion
5.0 | temperature | rash, itchy rash, skin eruption, red spots
    petechiae, blistering, mouth sores
3.3 | pulse pressure | syncope, fainted, passed out, syncopal episode
    exertional onset, palpitations, head strike
3.4 | pulse pressure | palpitations, racing heart, afib, irregular heartbeat
    near syncope, diaphoresis, cardiac hx
2.4 | oxygen | stroke sx, facial droop, slurred speech, one sided weakness
    aphasia, gaze deviation, blood thinners
3.1 | oxygen temperature | seizure, sz, convulsions, witnessed seizure
    postictal state, repeat episodes, pregnancy
2.6 | pressure oxygen | altered mental status, AMS, acutely confused, hard to rouse
    gurgling respirations, unequal pupils, hypoglycemia
3.4 | pressure pulse | motor vehicle crash, MVC, car accident, MVA
    ejection, LOC, seatbelt sign
3.8 | oxygen pressure | allergic reaction, hives, allergic rxn, bee sting reaction
    lip swelling, stridor, wheezing
3.6 | oxygen breathing | asthma attack, asthma flare, asthma exacerbation, inhaler not helping
    prior intubation, retractions, silent chest
3.2 | pulse pressure | GI bleed, rectal bleeding, melena, BRBPR
    pallor, blood thinners, cirrhosis
3.7 | temperature pain | flank pain, kidney stone, renal colic, L flank ache
    solitary kidney, anuria, vomiting
4.5 | pulse pressure | diarrhea, loose stools, watery stools, gastro sx
    bloody stool, dry mucosa, recent antibiotics
5.1 | temperature | ear pain, earache, otalgia, blocked ear
    mastoid swelling, hearing loss, diabetes
4.3 | pain | eye pain, red eye, eye irritation, FB in eye
    vision loss, chemical splash, halos
5.1 | temperature | dental pain, toothache, broken tooth, gum swelling
    trismus, facial swelling, drooling
3.0 | pulse | suicidal ideation, SI, self harm thoughts, psych eval
    active plan, prior attempt, agitation
4.4 | oxygen | anxiety, panic attack, feeling anxious, nervousness
    hallucinations, agitation, stimulant use
2.6 | breathing oxygen | overdose, OD, pill ingestion, took too many tablets
    pinpoint pupils, somnolence, coingestants
3.9 | oxygen | alcohol intoxication, ETOH, intoxicated, found drunk
    head strike, tremors, somnolence
3.8 | breathing pulse | hyperglycemia, high blood sugar, elevated glucose, sugars running high
    ketones, vomiting, confusion
3.6 | pressure pulse | vaginal bleeding, vag bleed, heavy period, spotting
    pregnancy, large clots, near syncope
4.2 | temperature pulse | cellulitis, abscess, skin infection, infected wound
    crepitus, streaking, diabetes
4.1 | pain oxygen | burn, scald, grease burn, thermal burn
    singed nasal hair, blistering, circumferential injury
4.0 | oxygen pulse | leg swelling, swollen calf, r/o DVT, leg edema
    recent surgery, hemoptysis, prior clot
4.4 | pain | wrist injury, FOOSH, wrist pain, hurt wrist
    deformity, open wound, cool fingers
4.6 | pressure | nosebleed, epistaxis, bloody nose, nose bleeding
    blood thinners, failed packing, pallor
3.6 | pressure temperature | weakness, generalized weakness, fatigue, malaise
    missed dialysis, confusion, recent chemo
4.7 | temperature | animal bite, dog bite, cat bite, bitten by dog
    deep puncture, streaking, stray animal
5.5 | pulse | medication refill, med refill, rx refill, ran out of meds
    withdrawal sx, missed insulin, tremors
5.5 | temperature | suture removal, wound check, staple removal, dressing change
    purulent drainage, dehiscence, streaking
3.6 | pain | testicular pain, scrotal swelling, groin pain, testicle ache
    sudden onset, vomiting, high riding testis
3.7 | pulse | head injury, hit head, concussion, struck on head
    LOC, vomiting, blood thinners
3.3 | temperature pain | sickle cell crisis, sickle pain, SCD flare, vaso-occlusive pain
    pleuritic pain, priapism, pallor
2.0 | pressure oxygen | major trauma, GSW, stab wound, pedestrian struck
    uncontrolled bleeding, airway compromise, unresponsiveness
"""


def _parse_complaint(first_line: str, second_line: str) -> Complaint:
    base_acuity, vitals, phrases = first_line.split(" | ")
    warnings = second_line.strip().split(", ")
    return Complaint(float(base_acuity), tuple(phrases.split(", ")), tuple(warnings), tuple(vitals.split()))


_LINES = _TABLE.strip().splitlines()
COMPLAINTS = tuple(map(_parse_complaint, _LINES[::2], _LINES[1::2]))
